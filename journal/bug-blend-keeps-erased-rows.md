# An erasure left a client's rows in the blend

**Found by** an independent tester (a model).

**How it showed.** With both `client_id` and `client_name` in the log, `erase --client` exited 0 and removed none of 50 rows that
had been logged after the last upload.

**Cause.** A blend has room for one client per row, and marked a row with several. Such rows were found by their embedding, which
neither the ledger nor a node knew.

**Fix.** A row with two labels stores 28 bits of each hash, so either finds it. A row with more, or from an earlier blend, still
has the mark, and goes with any erasure of that kind of label, provided that the ledger or a node knows one of the identifiers. A
misspelling therefore changes nothing and exits 1. The first attempt had only this second rule. The tester pointed out that every
erasure then emptied the blend of a firm with both columns. An erasure now also deletes the temporary files that killed writes of
a blend have left.

**Cost.** Marked rows of other clients are missing from the blend until it is made again.

**Test.** `test_erasure_by_either_of_two_labels_takes_exactly_its_rows_from_a_blend`,
`test_blend_loses_the_rows_with_several_matters_unless_nothing_matches` and `test_erasure_deletes_the_blends_of_killed_writes`.
