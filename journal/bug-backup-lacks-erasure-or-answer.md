# A backup from before an erasure or an answered hold could not catch up

**Found by** a review.

**How it showed.** After `client erase` or `holds resolve`, a restored backup was refused, and only `reset-ledger` remained, which bars every earlier row.

**Cause.** Only the lost ledger had the erasure or the answer. An erasure's hashes confirm a guess of a name, so they could not lie beside the log as the other inputs do.

**Fix.** Each release now leaves an encrypted record there, with the digest of the release before it. The key is derived from the ledger's text key and its first release, which every backup has.
The catch-up follows the records back from the coordinator's digest to the backup's, and applies them in order. Each upload must still match its receipt.

| Option | Outcome |
|---|---|
| Records named by sequence number | A command on the restored backup would replace the lost erasure of that number, which would then be skipped unnoticed |
| Put the erasures into the next upload's record | Misses an erasure that no upload follows, although the coordinator already refuses the backup |
| Record only the indices of the erased queries | Later rows of that client would be released |

An independent tester then found four ways to spoil a restored backup. Two are fixed: `erase` now refuses a backup that lacks only an erasure, and an answer's digest is derived from the answer, so giving it
again does not fork the ledger (`test_other_erasure_is_refused_until_the_backup_has_its_lost_answer`, `test_backup_that_gets_the_same_answer_again_catches_up`). The others have their own files:
[a backup that is copied over the directory](bug-backup-copied-over-state-directory.md), and [a pass that held every row](bug-backup-lacks-held-pass.md).

**What remains.** An upload from before a lost erasure is not repeated with a hosted embedder, which would get the erased texts. Nor can it be repeated once the erased rows are deleted from the log or the feedback.
A backup after each upload avoids both. A read-only log has no records, and nothing else outlives the lost disk: nothing of the ledger may go to the coordinator. A firm store covers that case. `test_backup_of_a_read_only_log_from_before_an_erasure_catches_up` is a strict `xfail`.

| Attempt for a read-only log | Outcome |
|---|---|
| The firm repeats its `erase` on the backup | Works if no lost upload precedes the erasure, and is documented (`test_backup_of_a_read_only_log_catches_up_after_the_firm_repeats_its_erasure`) |
| Repeat the lost uploads up to a gap in the sequence numbers, and let the firm fill it | Not built. A gap does not say whether it is an erasure or an answer, and equal bytes do not prove the same erasure: that of a client without rows changes no upload, and its later rows would be released |
| Take the entries from a node's erasure log | Not built. It has no answers and no positions among the uploads, and a firm may have no node |

**Cost.** One more small file and `fsync` for each release.

**Test.** `test_backup_repeats_a_generated_history_of_uploads_erasures_and_answers`, `test_backup_from_before_an_erasure_catches_up`, `test_upload_from_before_an_erasure_is_not_repeated_with_a_hosted_embedder`, and the fault `client:old_disk_after_erasure`.
