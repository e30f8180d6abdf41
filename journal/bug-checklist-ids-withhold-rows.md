# A checklist's later matters were withheld for good (partly open)

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** `query_id` is a question's number in a checklist, and each question has a typical cost. If the first upload
held one matter, every later matter was withheld, and nothing said so. After `reset-ledger`, uploads failed because no row
could be released. Without IDs, the questions' fixed order had the same effect. Release 0.3.0 released those rows.

**Cause.** A new row with the ID or the neighbors of an earlier one, and a cost in the same bin of 10%, counted as that row,
redacted and regraded. IDs that several queries have are ignored, but no barred query counted toward that, whatever had barred it.

**Fix.** Values must be equal up to rounding: they differ by less than one unit of the last decimal digit of either, or by the
precision of float16. The ledger records why a query is barred, and only relocated ones leave an ID unshared. `preview`, `upload`
and `run` count every withheld evaluation by its cause.

**Comparison.** We ran 216 seeded histories of four rounds with the code before and after: 18 kinds (append, rotation, sliding
window, price changes, corrections, checklists, redactions), each with three kinds of ID, with and without timestamps, and with
continuous or binary scores. Of the growing checklists' 19,200 rows, the last uploads lacked 6,774 before and 2,806 after. With
0.3.0 they lack 2,730, which wait for a floor. The kinds without a checklist had equal totals, also of rows released twice.

**Cost.** Rows that are redacted, regraded and repriced by under 5% at once were caught by the bins. They now need their timestamps,
as they always did after a larger change.

**Still open.** If each question has exactly the same cost, or nearly always the same score, in every matter, the second matter is
byte for byte a redacted and edited copy of the first. One must be released and the other withheld. Later timestamps do not decide it,
because an export can date a row by its last change, and waiting adds no evidence, because a third matter equals a second redaction.
The rows are withheld and counted as `relocated`. A first upload with two matters avoids it.

**Test.** The tests of checklists and rounded costs in `tests/unit/client/test_relocated_rows.py`, of which
`test_second_matter_of_a_checklist_with_fixed_costs_is_released` is expected to fail, and `test_withheld_counts.py`.
