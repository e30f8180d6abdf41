# One coordinator could use every build attempt, and its worker kept old uploads

**Found by** an independent tester (a model), by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A coordinator whose builds fail refused a round that another could have built | It claimed the build again at once, three times | After a failure it waits for the time of one lease |
| With refused rounds back to back, the build process grew by every upload | It is stopped only between rounds, and never dropped what it had prefetched | It drops the uploads that the latest manifest lacks |

**Cost.** A build that fails on a lone coordinator is repeated after 3 s.

**Tests.** `test_build_that_exceeds_its_timeout_refuses_the_round` in `tests/unit/coordinator/test_server.py`, and `test_build_worker_forgets_the_uploads_of_a_refused_round` in `test_store_members.py`.
