# An interrupted `erase --unattributed erase` could not be completed

**Found by** an independent tester (a model).

**How it showed.** The command was stopped after it had overwritten a labeled audit record. Its repeat said that nothing matched,
and an unlabeled record of the same query stayed.

**Cause.** The labeled records were the only link to the unlabeled ones, and one pass erased both in file order.

**Fix.** A first pass erases the unattributed records and syncs them, and a second the attributed ones.

**Cost.** One more read of the logs, with `--unattributed erase` only.

**Test.** `test_erasure_that_stops_at_any_record_can_be_completed`.
