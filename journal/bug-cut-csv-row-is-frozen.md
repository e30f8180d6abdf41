# A half-written last CSV row was uploaded

**Found by** an independent tester.

**How it showed.** A buffered writer left the file inside its last cell. `gpt-4o-mini` was read as `gpt-4o`, or `0.9` as `0.`, and the value stayed in a frozen sum. A cut text later counted as a departed row, which held all new ones.

**Cause.** A last row without a line break was skipped only if exclusions or erasures were in force.

**Fix.** It is always skipped and reported, also in a file of joined scores. Only a reset still reads it. The file's age was rejected as evidence, because a buffered writer can idle for hours, and so was a last cell that equals an earlier one, which `gpt-4o` does. My first version also skipped a row that the ledger already held, as after the upgrade or a new sort order. An independent tester showed that it then counted as departed, which held all new rows of an undated log. Such a row now stays if its query, model and values are those of an evaluation without a row.

**Cost.** A finished file without a final line break lacks its last row until the line break is added.

**Test.** `test_csv_that_ends_at_any_byte_of_its_last_row_gives_only_whole_rows`, `test_cut_last_row_of_joined_scores_gives_no_score`, `test_known_row_that_becomes_the_last_of_a_csv_file_without_a_line_break_stays_in_the_log`.
