# One long text made the Parquet reader seven times slower

**Found by** an independent tester (a model), on real processes. It was a regression of the [limit on repeated texts](bug-parquet-repeated-text-exhausts-memory.md).

**How it showed.** The log had 200,000 short texts, and one document in row 500. These are the CPU seconds of one `client preview` each, with one thread:

| Document | Before the limit | With the limit | Now |
|---|---|---|---|
| None | 6.8 | 6.1 | 8.1 |
| 100 KB | 5.9 | 11.1 | 7.5 |
| 1 MB | 6.3 | 44.2 | 8.3 |

The last column is from a busier moment: its first row runs the same code as the column before it.

**Cause.** The limit assumes that every row repeats the longest text of the dictionary page. The whole row group was then converted in batches of 33 rows, and each batch has a fixed cost.

**Fix.** The reader still decodes such small batches, but joins them by their real size, up to 32 MiB. Not built: counting the repeats first, which reads the column twice.

**Cost.** One more copy of those rows. The log of the earlier bug takes 1,568 MiB, against 1,582.

**Test.** `test_long_text_that_occurs_once_leaves_the_batches_large`.
