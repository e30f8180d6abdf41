# A small Parquet log with a repeated long text took gigabytes of memory

**Found by** an independent tester.

**How it showed.** A row group of short texts and then 5,000 repeats of one text of 300 KB took 4,708 MiB in `client upload`, against 804 MiB with the long texts first.

**Cause.** The batch size came from the column chunk's size, which counts a repeated text once, and from the first 128 rows.

**Fix.** The reader also takes the longest entry of the chunk's dictionary page, and limits a batch to 32 MiB even if every row repeats it. That upload now takes 1,582 MiB. A limit of 128 MiB left 2,901. The small batches of a log with one long text [are joined again](bug-one-long-text-slows-parquet.md).

**What remains.** After version 20, PyArrow reads a column of Parquet's JSON type without its dictionary. `arrow_extensions_enabled=False` passed the test, but PyArrow 20 lacks that option, and 21 cannot measure a batch of string views.
`test_long_text_that_repeats_in_a_json_column_is_read_in_bounded_batches` is a strict `xfail`.

**Cost.** One more read of the dictionary page. On 200,000 texts of 350 bytes, the reader took 1.0 against 1.0 µs of CPU per row in one row group, 1.8 against 1.3 in groups of 10,000 rows, and 3.4 against 2.3 in groups of 1,000 (medians of three).

**Test.** `test_long_text_that_repeats_after_the_first_rows_is_read_in_bounded_batches`.
