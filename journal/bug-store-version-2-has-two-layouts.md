# Version 2 of the firm store had two layouts

**Found by** a review.

**How it showed.** A store that commit bb7984d2 had written opened without an error. It lacked
`conversation_turns.decision_id` and `grades.is_time_disputed`, so each write of a turn or a grade failed.

**Cause.** Both columns were added to version 2, and its fixture was written again. A topic is upgraded only if its
version is lower, or if a whole table is missing.

**Fix.** Version 3. The general step of `firm_store/schema.py` adds each missing table, column and index, so it opens
both layouts. `tests/support/firm_fixtures.py` no longer replaces a fixture, so a column without a new version now fails
the schema test. Comparing the columns at each start was rejected: it costs a catalog query for each table, and an
earlier commit would still accept the later layout.

**Cost.** Commits that write version 2 refuse an upgraded store.

**Test.** `test_upgraded_store_has_the_schema_of_a_new_one`, on `firm-v2-early` (bb7984d2) and `firm-v2` (4dc92f69), in
SQLite and PostgreSQL. Both cases of `firm-v2-early` failed before.
