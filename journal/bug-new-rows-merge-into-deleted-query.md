# New rows were merged into one deleted query

**Found by** an independent tester.

**How it showed.** A log with `row_identity = "query_id"` lost one row of a templated job, by deletion, exclusion or erasure. The job's next 600 rows had new texts, IDs and timestamps, and were in no sum and no count.

**Cause.** The search for a log that was embedded again matched every row within 48 bits of the only missing query, and a match was a merge.

**Fix.** A new declared key or a new text is a new row. A wide match is the old row only if it takes that row's place with the same model, values and timestamp. See [row-conservation.md](row-conservation.md).

**Cost.** About 10% more CPU in a first pass, for all changes of identity together.

**Test.** `test_rows_are_conserved`, which failed in all 32 histories before.
