# No alert fired for a store that could not commit

**Found by** an independent tester (a model), with a real Prometheus.

| How it showed | Cause | Fix |
|---|---|---|
| With four workers and PostgreSQL down, `StoreUnavailable` stayed pending for 4 minutes | Each scrape reaches any worker, so each `worker` series went stale before the alert's `for` had passed | The rule drops that label |
| On a full SQLite disk, a round was open 380 s after its deadline, and no alert was pending | `store_up` reflects only reads | The counter `store_failures_total`, and the alert `StoreWritesFailing` |
| Each change of a price or the pool reset `TableOutdated`, although no round had published | It used the age of the latest version | It uses `table_round_age_seconds` (`test_pool_change_does_not_reset_the_age_of_the_estimates`) |

A failed write does not set `store_up` to 0: an idle coordinator makes no write that would set it back.

**Cost.** None.

**Tests.** `test_alerts_on_the_metrics_of_a_coordinator_worker_drop_its_label` in `tests/integration/test_deploy.py`, and `test_writes_that_fail_on_a_full_disk_are_counted` in `tests/unit/coordinator/test_server.py`.
