# A refused erasure kept a backup from catching up

**Found by** an independent tester.

**How it showed.** `client erase --credentials` on a backup that lacked one upload exited 1. Afterwards `upload` refused the ledger too, and advised a reset.

**Cause.** The erasure took the sequence number of the lost upload before the ledger was checked.

**Fix.** `erase` first asks the coordinator once. If the ledger can catch up, it refuses without a change and names the command that does so. If the coordinator is down, it erases as before, because an erasure must not wait.

**Cost.** Up to three more requests. Without credentials or a coordinator, an erasure on a backup still leaves only another restore or a reset.

**Test.** `test_refused_erasure_leaves_a_backup_able_to_catch_up`.
