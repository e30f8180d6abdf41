# A log of several files could not follow a change of the embedder

**Found by** an independent tester (a model).

**Symptom.** Two files of vectors had no `query_id`, and the first had grown. After the change every upload failed with "900 of 900
rows cannot be linked", and advised a reset, which discards all evidence.

**Cause.** Rows were linked by their position in the whole log, but the ledger lists the unchanged files first. A file that grew in the
round of the change shifted the positions too.

**Fix.** If the log does not start like the last pass, rows are linked by runs of scores that are too long to be equal by chance. A
row on which two runs disagree is not linked, and is withheld. Storing the files in log order was rejected, because it helps neither
a stored ledger nor a file that grows.

The test for this found a second fault: row numbers that had shifted linked rows to the wrong queries, so a group got a mean over
other members. IDs are now ignored if they mostly contradict the positions.

**Cost.** The conversion reads the log three times in place of twice. With binary scores, a row at the end of a file can be ambiguous,
and takes its group with it.

**Test.** `test_vectors_in_several_files_are_linked_by_position` and `test_shifted_row_numbers_link_no_wrong_query` in
`tests/unit/client/test_space_change.py`.
