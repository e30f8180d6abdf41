# Copies that rewrite their keys were released again

**Found by** a review.

**How it showed.** Without `row_identity`, 281 of 2,000 generated histories with copies released one again, against 287 in 0.4.0 (`python -m benchmarks.client.copies`).

**Cause.** In each of them, the copies have a new ID or none, and a new timestamp or none. In 237 they stand beside their originals, where the log looks like any that has grown. The client guessed that such rows are new.

**Fix.** [Added rows are held](append-only-logs.md) until the firm states `append_only` or `row_identity`. An earlier attempt had rejected that, because a declared key would call these copies new, and because
holding every appended row seemed to stop every firm in every round. But a firm whose copies get new keys can make neither statement truthfully, and for any other firm one statement ends all holds.

**Cost.** A firm whose log grows must add one line to its log config. Until then its added rows wait. The ledger has version 8, for the new cause.

**Test.** `tests/unit/client/test_undeclared_logs.py`, `test_added_rows_wait_until_the_log_config_states_append_only`, and `test_few_redacted_copies_with_rounded_costs_and_new_ids_beside_an_undeclared_log_are_withheld`, which was an `xfail`.
