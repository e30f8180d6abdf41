# Repeated long prompts made Parquet batches too large

**Found by** an independent tester (a model), on real processes.

**How it showed.** 12,000 rows that repeat 200 prompts of 50 kB took 2.1 GiB to read, and distinct prompts 0.7 GiB.

**Cause.** The batch size came from the dictionary-encoded size.

**Fix.** The decoded size of the first 128 rows of each row group also limits it.

**Cost.** Those rows are decoded twice. If long repeats start only after them, a batch is still limited only by its 4,096 rows.

**Test.** `test_repeated_texts_count_with_their_decoded_size` in `tests/unit/logs/test_parquet.py`.
