# An erasure after a move of the log does not reach a backup (open)

**Found by** an independent tester.

**How it showed.** The log moved, `client erase` ran before any `upload`, and an older backup of the ledger was restored. We ran these histories against a coordinator, with logs of vectors, where `erase` gave no warning.

| History | Erasure with `--credentials` | Without |
|---|---|---|
| The log's old parent directory remains, and the backup lacks no upload | The backup catches up | The same |
| That directory remains, and the backup also lacks an upload | The backup is refused, and needs `reset-ledger` | The backup gets the erasure |
| That directory is gone, or has lost the record | The backup is refused | The erasure is lost unnoticed: the backup uploaded all 300 evaluations, in place of 231 |
| As the last, but `upload` ran after the move, although no round was open | The backup catches up | The same |
| As the third, and the firm repeats its `erase` on the backup, without `--credentials` | The backup uploads the 231 | The same |

**Cause.** `client erase` is not given the log, so it writes its [record](bug-backup-lacks-erasure-or-answer.md) by the location of the latest run. A log that is missing there passes for a file, and the record goes into its
old parent directory, if that exists. A failure to write it is only logged at the level `info`. A backup from before the move looks there too, but follows a chain of several releases only beside the log that it is given.

**No fix was built.** These options were only considered:

| Option | Drawback |
|---|---|
| Refuse the erasure while the log is missing | An unreadable log must not stop an erasure |
| Write the missing record at the next run | The ledger can be lost before that run |
| Also follow the chain through the old location | Does not help once that directory is gone |
| Give `erase` the log's location | A new option, which helps only a firm that remembers it. One `upload` already records the location |

**Workaround.** Run `client upload` after a move, even if no round is open, and take a backup after each erasure.

**Tests.** The strict xfail `test_backup_gets_an_erasure_that_directly_follows_a_move_of_the_log`, and `test_backup_gets_an_erasure_once_a_run_has_recorded_the_new_log_location`.
