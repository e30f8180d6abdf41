# An erasure that the coordinator refused changed the ledger, but no node

**Found by** an independent tester (a model), on real processes. Release 0.4.0 does not have it.

**How it showed.** A firm with a store ran `client erase --credentials` after a restore of the coordinator, and before `confirm-ledger`. The command exited 1 with the text of `ledger_unconfirmed`.
The ledger had the erasure, and the gateway still took grades of that client. A replaced token had the same effect.

**Cause.** The command tells the coordinator after the ledger's commit and before the nodes' redaction. It deferred only the error of a coordinator that does not answer.

**Fix.** It defers each error of that step, says that the rows are erased, and exits with the status of the cause.

**Cost.** None.

**Test.** `test_erasure_that_the_coordinator_refuses_reaches_the_node`.
