# The age limit kept the embeddings of rows that got their timestamps later

**Found by** an independent tester (a model), on real processes.

**How it showed.** A log was uploaded without timestamps, and then exported again with them. `--max-age-days 365` dropped the cells of its 600 old rows, but the centroids still held their queries.

**Cause.** A query kept the time of its first row, which for a row without a timestamp is that of the pass.

**Fix.** After a pass, a known query whose rows were all read is no newer than the newest of them. A newer row that returns undoes that. The first upload after the upgrade reads the whole log.

**A fault of the first version.** It also aged a query whose recent row was in an unchanged file, which a pass does not read, and nothing undid that. A second tester (a model) added an archive with old repeats of 200 of 2,000
queries, and the uploads kept 131 for good. It was never released.

**Rejected.** The time of the oldest row, which [cells use](bug-age-limit-keeps-old-repeats.md), is known only after the groups are cut. In a log with the newest rows first, each recent query with an old repeat would then take its whole group out of the upload.

**Cost.** 5 bytes per known query during a pass.

**Tests.** `test_age_limit_reaches_the_embeddings_of_rows_that_got_their_timestamps_later`, `test_archive_with_old_repeats_does_not_age_the_queries_of_another_file` and `test_age_limit_keeps_the_embedding_of_a_recent_row_with_an_old_repeat`.
