# A backup applied a lost answer to other rows of the same number

**Found by** an independent tester (a model), on real processes. It was a regression of the [repeat of unannounced answers](bug-backup-lacks-held-pass.md).

**How it showed.** Each export replaced the log with 500 rows. The firm answered one hold with `--new`, and lost the disk before its next upload. The backup held the next export's rows, as it should.
Its second run then uploaded them without an answer.

**Cause.** The first run had committed its own hold, with the ID and the size of the answered one. The answer's digest covered nothing else, and its record still followed the latest release.

**Fix.** The digest covers the scores and costs of the held evaluations. Rejected: their signatures, which a hosted embedder need not repeat, so that a backup could no longer catch up.

**Cost.** Two holds with the same scores and costs in the same order still share an answer.

**Test.** `test_lost_answer_does_not_release_other_rows_of_the_same_number` now runs the upload twice.
