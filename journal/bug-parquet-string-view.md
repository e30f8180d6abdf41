# A Parquet log with string views was called damaged

**Found by** an independent tester (a model), with the real client.

**How it showed.** If the column `query` had Arrow's type `string_view`, every command failed with "truncated, damaged or not a .parquet file".

**Cause.** Arrow has no `take` for that type, and every error of the library passed for damage.

**Fix.** The Parquet reader casts such columns to strings.

**Test.** `test_parquet_text_of_type_string_view_is_read`.
