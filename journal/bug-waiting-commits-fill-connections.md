# Commits that waited for a standby used up PostgreSQL's connections

**Found by** an independent tester (a model), as a lead, and reproduced on a real server.

**How it showed.** Without a synchronous standby, 8 transactions that timed out left 8 backends behind. Only the 256 rows of `commit_barriers` limited their number, which is above `max_connections`. An outage of some minutes would thus lock the operator and other applications out of a shared server.

**Cause.** A backend that waits for a standby does not read its socket, so it does not notice that the coordinator has closed it.

**Fix.** Each timeout is followed by a new connection, which first terminates the role's backends that wait for a standby beyond their own transaction's timeout. Their rows become visible without being replicated. That is safe for the reason that a cancelled wait is: every transaction writes a barrier row, and reports what it has read only once a standby has that row.

**Cost.** One more query for each new connection.

**Test.** `test_commits_that_time_out_without_a_standby_do_not_accumulate_backends`, in `tests/integration/test_postgres_transactions.py`.
