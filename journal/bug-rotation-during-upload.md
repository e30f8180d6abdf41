# A file that was rotated during an upload was missing from all later ones

**Found by** an independent tester (a model).

**Symptom.** `current.jsonl` was renamed to `archive-2.jsonl` while an upload ran. Every later upload had 420 of 2,010 rows,
and exited 0.

**Cause.** The client opens a file once to hash it and again to read it. It stored the old content's fingerprint with the new
file's rows, so the archive counted as read.

**Fix.** The reader records each file's inode, size and change time before hashing, also for joined files. A segment whose file
differs after the read gets a fingerprint that no content has, so the next pass reads it again. If a file was replaced or
truncated, the same run lists the log again, at most twice, so that this upload is complete too. An append does not repeat the
pass.

Two options were rejected without building. Comparing fingerprints after the read misses this case, because the archive takes the
old file's index and has its fingerprint. Failing the upload would stop a firm whose export is replaced more often than it can be read.

**Repair.** The first upload after the upgrade reads the whole log, which restores the missing rows.

**Cost.** Three `stat` calls per file and pass.

**Test.** `tests/unit/client/test_log_rotation.py`.
