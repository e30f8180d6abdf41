# A backup of the ledger could not catch up after a rotation of the signing key

**Found by** an independent tester.

**How it showed.** Upload, backup, upload, `coordinator rotate-key`, restore. The backup was refused as "old or diverged", and only `reset-ledger` remained.

**Cause.** An upload holds the previous receipt with its signature. The coordinator signs each receipt when it is asked, so with the new key, and the catch-up put that one into the repeated upload. Behind that was a second
cause: a client that knows the new key refuses the lost round's table.

**Fix.** The record of an upload (version 3) has the receipt that it held and the digest of its table. A table with that digest needs no signature. A stored receipt is no longer replaced, which covers one lost upload
of a read-only log. Rejected: accepting any table of a superseded key during a catch-up, because that key may have leaked.

**Cost.** About 400 bytes for each record.

**Test.** `test_backup_repeats_uploads_from_before_a_rotation_of_the_signing_key`, `test_backup_repeats_an_upload_from_a_record_of_version_2`.
