# A large usage history could never join a store

**Found by** an independent tester (a model).

**How it showed.** The totals exceeded PostgreSQL's limit of 256 MiB for one value. The gateway refused every request with a budget, and the report showed 0 without a
gap.

**Cause.** All totals moved in one statement, and all conversations through one list in memory.

**Fix.** They move in pages of 2,000. The store keeps the import's cursor in the same transaction as each page, so any process continues it, and none counts twice. An
unfinished import is a gap in the report.

On a loaded machine, `python -m benchmarks.gateway.store_join` moved 7.2 million totals, ten times the earlier limit, in 459 s with a peak of 94 MiB. The report of one month
with 600,000 of them took 27 s and 1.4 GiB, which is [a bug of its own](bug-report-memory.md).

**Cost.** Requests with a budget on the joining node wait until its totals have moved.

**Test.** `test_join_counts_each_record_once_and_is_a_gap_until_then` in `tests/unit/integrations/test_usage_recovery.py`.
