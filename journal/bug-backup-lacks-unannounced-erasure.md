# A restored ledger uploaded and blended the rows of an erasure that the coordinator had not learned of

**Found by** a review, and by an independent tester.

**How it showed.** `client erase` ran without `--credentials`, or while the coordinator was down, and the disk was lost before the next upload. The backup passed as current, and its uploads and blends had the erased rows.
An answer to a hold was lost in the same way.

A second symptom: `client run` on a backup that was behind, started between two rounds, refreshed the blend first. That refused the ledger, so the client exited and advised `reset-ledger`, although an upload would have caught up.

**Cause.** The catch-up only followed the records back from the coordinator's digest, and only an upload started it. The first guess, that the blend did not compare the ledger with the coordinator, was wrong.

**Fix.** Each command with the lock, and `evaluate`, `blend` and `calibrate` without it, append the recorded erasures that the ledger lacks to the erasure log. An erasure only removes, so this is safe on any copy.
The catch-up goes on past the coordinator's digest, while one erasure or answer follows. `client run` catches up before a blend. The refusal now names `upload` before `reset-ledger`.

**Cost.** An erasure in a copy of a state directory reaches the original. A read-only log has no records, so there the erasure is still lost; the README lists that.

**Test.** `test_backup_repeats_an_erasure_that_the_coordinator_has_not_learned_of`, `test_backup_repeats_an_answer_that_the_coordinator_has_not_learned_of`, `test_running_client_catches_up_before_it_blends_between_rounds`,
`test_blend_of_a_backup_omits_the_rows_of_an_erasure_without_credentials`, `test_command_without_the_lock_gets_the_erasure_that_a_backup_lacks`.
