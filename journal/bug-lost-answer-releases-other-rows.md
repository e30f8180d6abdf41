# A backup applied a lost answer to other rows of the same number

**Found by** an independent tester (a model), on real processes. It was a regression of the [repeat of unannounced answers](bug-backup-lacks-held-pass.md).

**How it showed.** Each export replaced the log with 500 rows. The firm answered one hold with `--new`, and lost the disk before its next upload. The backup held the next export's rows, as it should.
Its second run then uploaded them without an answer.

**Cause.** The first run had committed its own hold, with the ID and the size of the answered one. The answer's digest covered nothing else, and its record still followed the latest release.

**Fix.** The digest covers the queries and models of the held evaluations, in any order. A query counts by its text's digest, and by its signature only if it has no text, because a hosted embedder need not repeat that.
The first fix took the scores and costs instead, and [stopped a backup's catch-up](bug-changed-held-rows-break-backup.md).

**Cost.** An answer takes 8 bytes of memory for each query of the ledger.

**Tests.** `test_lost_answer_does_not_release_other_rows_of_the_same_number` runs the upload twice, and so does `test_lost_answer_does_not_release_other_models_rows_of_the_same_queries`.
