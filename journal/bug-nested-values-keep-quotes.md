# Nested decimals and UUIDs kept their JSON quotes

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `columns.matter = "billing.matter_id"` on a decimal or UUID member of a Parquet struct, an exclusion matched nothing. Its 100 rows were uploaded, and their texts went to the hosted embedder.
A Langfuse export in Parquet could not be read at all if one row, such as a span, had no `total_cost`.

**Cause.** Nested values, and columns that a second candidate fills in, became JSON text. JSON writes a decimal, a UUID, a time and bytes as quoted strings.

**Fix.** Only objects, lists, numbers and Booleans become JSON text. Other values become plain text, and bytes stay bytes, so a member is read like a column of its type. The next upload reads the whole log again, and
withdraws the sums of rows that are excluded or erased.

**Cost.** A nested label or ID whose bytes are not UTF-8 now stops the read, as such a column does. The error names that cause; it used to call the file damaged.

**Tests.** `test_exclusion_finds_a_nested_label_of_any_type`, `test_nested_label_that_is_not_utf_8_stops_the_read`, `test_nested_decimals_and_times_are_read_like_columns` and `test_decimal_column_with_a_null_is_filled_from_the_next_candidate`.
