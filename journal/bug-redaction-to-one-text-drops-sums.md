# A redaction to one placeholder dropped the rows' sums

**Found by** an independent tester.

**How it showed.** With `row_identity = "query_id"`, a retention job overwrote 1,500 of 2,000 texts with `[removed]`. The next upload had 513 evaluations.

**Cause.** The text's digest was tried before the declared key, so all those rows became repeats of one query.

**Fix.** A known declared key decides first. That alone would have let waiting rows join a group with the placeholder's vector, under their old signatures, so that half a group could be one known vector. Only the first such row now gives its vector.

**Cost.** A waiting query that is redacted to a placeholder joins no centroid. Its scores still count.

**Test.** `test_rows_are_conserved`, which failed in all 32 histories before. `test_waiting_rows_that_are_redacted_to_one_vector_fill_no_group`.
