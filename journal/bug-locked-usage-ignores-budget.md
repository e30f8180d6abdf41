# A locked usage record turned the budget off

**Found by** an independent tester (a model).

**How it showed.** One of two workers was paused inside its commit. With a budget of $1.50 and `refuse`, the other spent $6.65 in 45 s.

**Cause.** A request whose read of the spend timed out was admitted on the last known state.

**Fix.** Without a readable spend, a process uses at most 1/128 of the budget that remained at its last read. Then its requests wait, and
get 503 after 60 s. Refusing at once was rejected: a long query on the database would stop a gateway that is far from its budget.

**Cost.** A gateway with `refuse` and a damaged database stops answering. With `cheapest`, which sets no ceiling, the weight stays as it
is until the database is readable.

**Test.** `test_locked_database_admits_only_a_share_of_the_remaining_budget`.

## The second fix: a spend that needs no lock

That rule left three faults, each reproduced with release 0.3.1, two workers and answers of $1.

| Trigger | Before | After |
|---|---|---|
| `cheapest`, $15 left, the database locked for 12 s | 39 answers of the expensive model | 20, and then the cheapest |
| `refuse`, the same | 2 answers, then no reply | 15 answers, then 402 |
| `refuse`, $3 left, a start on a full disk without a database | No reply | 3 answers, then 402 |

**Cause.** Only the database had the month's sum. The thread that sets the weight also waited 30 s for its lock.

**Fix.** Inside each transaction, the writer saves the monthly sums and the IDs of the spooled records that they include, by a rename.
Every later record is in a spool file, so the two give the exact spend, whether or not that transaction commits. Without a database,
the sums are zero. The thread now waits 1 s for the lock, and tries again. The limit of 1/128 remains for `refuse` if the snapshot is
lost too. WAL mode was not built: its log would keep erased labels, and its index needs disk space.

On a full disk, workers also exited if no gateway had used the data directory before, because `shared-memory-id` could not be written.
The file then stays empty, and its inode and time are the ID.

**Cost.** One small file per commit, which is not flushed. A request waits 50 ms for the database before it uses the snapshot. An earlier
release in the same directory saves none, so a lock can hide its last second of spend.

**Test.** `test_spent_budget_raises_the_weight_while_the_database_is_locked`,
`test_locked_database_admits_requests_until_all_processes_have_spent_the_budget`,
`test_budget_applies_if_a_full_disk_has_no_space_for_the_database` and `test_data_directories_get_their_own_maps_on_a_full_disk`.
