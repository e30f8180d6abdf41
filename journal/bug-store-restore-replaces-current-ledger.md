# After a restore of the firm store, a second machine's fork replaced the current ledger

**Found by** an independent tester.

**How it showed.** Machine A answered a hold and erased a client, and the store was restored. Machine B ran `client history`, which applied the returned erasure to the old ledger. A's next upload was refused, and so was every later one.

**Cause.** If each ledger had only erasures or answers that the other lacked, the store's replaced the directory's. But the coordinator had recorded A's, and accepts no other.

**Fix.** A client with a store records in `checkpoint.json` which release the coordinator has. In such a tie, the ledger with that release prevails, and the other's erasures follow from the erasure logs.
Rejected: the copy in memory-backed storage, which a reboot deletes and `history` cannot name without credentials; and always preferring the directory, which loses the ledger if B's fork is the recorded one.

**What remains.** If no state directory has the recorded release, because it is lost or the erasure ran without one, the ledger is current again only if the returned erasures give the same releases.

**Cost.** One small file and `fsync` for each upload or erasure with a store.

**Test.** `test_ledger_that_the_coordinator_has_recorded_prevails_after_a_restore_of_the_store`.
