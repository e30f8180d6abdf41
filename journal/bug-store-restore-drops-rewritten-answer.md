# A restore of the firm store dropped a `--rewritten` answer (narrowed)

**Found by** an independent tester (a model), on real processes.

**How it showed.** One machine answered an `undeclared` hold with `--rewritten`, and the firm then set `append_only`. The store was restored from before the answer, and another machine erased a client.
The first machine's next upload had all 495 rewritten rows, without a message.

**Cause.** Each ledger had a release that the other lacked, so one replaced the other. Erasures outlast that in the erasure logs, but answers did not. The declaration then released the pending hold.

**Fix.** After either ledger has replaced the other, the client repeats the replaced one's `--rewritten` answers for the holds that are pending. A hold is known by its ID and its time.
A lost `--new` is not repeated: its rows stay held, and each upload reports that.

**What remains.** That does not help if another machine uploads first, or if the run is killed between the replacement and the repeat. The coordinator cannot refuse the restored ledger, because it learns of an answer only with the next upload.
`holds resolve` would have to take credentials and announce it, as `erase` does.

**Tests.** `test_rewritten_answer_outlasts_a_restore_and_an_erasure_on_another_machine` and `test_rewritten_answer_in_a_restored_store_outlasts_the_ledger_that_replaces_it`.
`test_rewritten_answer_outlasts_a_restore_and_an_upload_of_another_machine` is a strict `xfail`.
