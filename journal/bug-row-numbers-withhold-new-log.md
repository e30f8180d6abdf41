# A new export with row numbers as IDs was withheld

**Found by** an independent tester (a model).

**Symptom.** A monthly export had 2,000 new queries, one cost and a pass rate of 96%. The upload failed with
`too_few_queries`.

**Cause.** 92% of the reused IDs had their earlier row's values by chance, and 90% counted as proof of a redaction.

**Fix.** The share must also be at least halfway from chance to 100%. If all rows have one score and one cost, they are
still withheld, because the values then cannot show that the rows are new.

**Still open.** The same holds for a date as the timestamp. If a log with binary scores and one cost is rotated during a day, that day's
later rows equal its earlier ones, redacted and shuffled. They are withheld and counted as `relocated`, and no fix was built.
`test_rotation_during_one_date_withholds_no_row_with_a_binary_score_and_a_flat_cost` is expected to fail.

**Test.** `test_new_export_with_row_numbers_a_flat_cost_and_few_failures_is_released` in
`tests/unit/client/test_relocated_rows.py`.
