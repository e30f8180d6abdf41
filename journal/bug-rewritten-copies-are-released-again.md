# Copies that rewrite their keys are released again (open)

**Found by** a review.

**How it showed.** Without `row_identity`, 281 of 2,000 generated histories with copies release one again, against 287 in 0.4.0 (`python -m benchmarks.client.copies`).

**Cause.** In each of them, the copies have a new ID or none, and a new timestamp or none. In 237 they stand beside their originals, where the log looks like any that has grown.

**Fix.** None. Requiring the declaration does not help: each of these histories rewrites its keys, so a declared key would call its copies new, and would switch off the search for repeated values. Holding every appended row stops all of them, but stops every firm in every round. Holding new rows after any deletion that is no rotation would stop at most the other 44, and would ask every dated log that deletes a row.

**Cost.** None.

**Test.** `test_few_redacted_copies_with_rounded_costs_and_new_ids_beside_an_undeclared_log_are_withheld`, a strict `xfail`.
