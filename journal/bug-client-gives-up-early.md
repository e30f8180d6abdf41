# A routing client gave up after 1.5 s, with a timeout of 10 s

**Found by** a review of the docs (by a model).

**How it showed.** If all nodes were overloaded or restarting for more than 1.5 s, calls failed with `RetryLaterError`, although they had
8.5 s left.

**Cause.** Retries had their own fixed limit, meant to keep them from adding to an overload.

**Fix.** A call retries until `timeout_seconds`. The interval is a quarter of the call's age, from 50 ms to 0.5 s, so a call makes about as
many attempts in 10 s as it made in 1.5 s. The error keeps the code of the last refusal.

**Cost.** When every node is down, or none has `min_table_version`, the error comes after the timeout and not sooner.

`test_clients_lose_no_request_when_a_node_fails` had once failed for an unknown reason. This limit is one possible cause. With the fix, it
passed 12 times in a row on two cores beside eight busy processes.

**Test.** `test_call_outlasts_a_failure_of_all_nodes_that_ends_before_its_timeout`.
