# A failed upload made an erasure read the wrong log

**Found by** a review.

**How it showed.** After an upload, the log got five rows of a client. A run with another log, or without its `--log-config`, then failed. `client erase` for that client missed the five texts,
so the judge could get a repeat of one. With another log, the erasure's record for a backup was also written beside that log.

**Cause.** A run replaced `log-location.json` before it had read anything.

**Fix.** A run writes a new location to `pending-log-location.json`, and the commit of its pass renames that file. An erasure reads both logs.
Recording the location only after the pass was the first idea. It loses a log that has moved while no round is open, because such a run fails too.

**Cost.** Until the next upload, an erasure reads two logs, and warns if it cannot read one of them.

**Test.** `test_erasure_reads_the_log_although_the_latest_run_has_failed`.
