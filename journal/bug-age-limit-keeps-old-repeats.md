# The age limit kept old repeats

**Found by** a review of the code (by a model).

**Symptom.** In a log with the newest rows first, a query's score from 100 days ago stayed in the upload under `--max-age-days 30`.

**Cause.** An evaluation was as old as the first row read, but its value is the mean of all its rows.

**Fix.** The ledger also keeps the time of the oldest row, and the limit applies to that. Lowering the existing time was rejected: it
selects the price factor that bounds a row's weight. The first pass after the upgrade fills in the new field.

**Test.** `test_age_limit_reaches_an_old_repeat_in_any_order` in `tests/unit/client/test_withdrawn_rows.py`.
