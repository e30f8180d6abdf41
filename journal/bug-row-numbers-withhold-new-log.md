# A new export with row numbers as IDs was withheld

**Found by** an independent tester (a model).

**Symptom.** A monthly export had 2,000 new queries, one cost and a pass rate of 96%. The upload failed with
`too_few_queries`.

**Cause.** 92% of the reused IDs had their earlier row's values by chance, and 90% counted as proof of a redaction.

**Fix.** The share must also be at least halfway from chance to 100%. If all rows have one score and one cost, they are
still withheld, because the values then cannot show that the rows are new.

A date as the timestamp had [the same effect](bug-rotation-during-a-date.md).

**Test.** `test_new_export_with_row_numbers_a_flat_cost_and_few_failures_is_released` in
`tests/unit/client/test_relocated_rows.py`.
