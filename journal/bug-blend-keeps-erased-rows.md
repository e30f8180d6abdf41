# An erasure left a client's rows in the blend

**Found by** an independent tester (a model).

**How it showed.** With both `client_id` and `client_name` in the log, `erase --client` exited 0 and removed none of 50 rows that
had been logged after the last upload.

**Cause.** A blend has room for one client per row, and marks a row with several. Such rows were found by their embedding, which
neither the ledger nor a node knew.

**Fix.** The erasure of a client takes every row with several clients, and likewise for matters, provided that the ledger or a
node knows one of the identifiers. A misspelling still changes nothing and exits 1. Storing all labels would be exact, but needs a
new blend format for data that the next round makes again.

**Cost.** A firm whose rows all have two labels routes without its own rows from an erasure until its next blend.

**Test.** `test_blend_loses_the_rows_with_several_matters_unless_nothing_matches`.
