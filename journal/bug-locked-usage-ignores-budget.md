# A locked usage record turned the budget off

**Found by** an independent tester (a model).

**How it showed.** One of two workers was paused inside its commit. With a budget of $1.50 and `refuse`, the other spent $6.65 in 45 s.

**Cause.** A request whose read of the spend timed out was admitted on the last known state.

**Fix.** Without a readable spend, a process uses at most 1/128 of the budget that remained at its last read. Then its requests wait, and
get 503 after 60 s. Refusing at once was rejected: a long query on the database would stop a gateway that is far from its budget.

**Cost.** A gateway with `refuse` and a damaged database stops answering. With `cheapest`, which sets no ceiling, the weight stays as it
is until the database is readable.

**Test.** `test_locked_database_admits_only_a_share_of_the_remaining_budget`.

**Open.** With `cheapest`, a budget that is spent during the lock applies late. The same rule was not built for it, because a damaged database would
then send every request to the cheapest model without an error. `test_spent_budget_raises_the_weight_while_the_database_is_locked` is expected to fail.
