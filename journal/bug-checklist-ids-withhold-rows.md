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

## Fixed costs or scores

**Symptom.** If each question had exactly the same cost, or nearly always the same score, 0.3.1 still withheld every later matter.

**Cause.** One equal column, with the ID or the order, counted as proof of a copy. Nothing counted against it, because each other difference
alone has an innocent cause: an export can date a row by its last change, and a redaction can replace the labels.

**First fix.** The differences add up. A matched row is new if it shows three of six, among them a later time, another label and another ID. One must be an unrelated
value in the other column, or a second such matter beside the original. A row with an earlier row's own timestamp stays withheld.

**Comparison.** We ran 2,000 seeded histories of four rounds. Each draws its values, IDs, timestamps, labels, order, rotation and edits.

| Rows wrongly withheld in checklists that nobody edited | 0.3.1 | First fix |
|---|---|---|
| The log grows | 74,112 | 12,928 |
| It slides | 25,991 | 8,840 |
| It holds one matter at a time | 28,020 | 22,687 |

**Cost.** A copy with three differences is released twice, for example one that is redacted, regraded and given new IDs beside its original.
Matters that were lost before can now be released twice if they are later redacted and also regraded or shuffled. In the histories that
regrade or reprice a redacted log, rows released twice rose from 27,050 to 35,508. Over all histories, with the
[histogram rule](bug-reordered-rows-released-twice.md), they fell from 101,091 to 82,276.

**Faults of the first version.** An independent tester (a model) found two before the release. Shifted row numbers linked redacted rows to unrelated
ones, because a flat cost for each model seemed to agree above chance; the agreement must now be significant. And two turns of one conversation
passed for two copies; copies are now counted for each original.

**Second rule.** A reviewer (a model) showed that 300 of 300 redacted and regraded copies with new IDs or timestamps were released, and none by 0.3.1. A client that cannot
tell must withhold, so a second matter needed another label, a later time and other values together. Only a copy with all of those, or
two edited copies, still passed. Over all histories, 204,821 rows are then wrongly withheld (276,279 in 0.3.1) and 70,146 released twice (101,091). Release 0.3.2 has that rule.

**Why it was removed.** [Those copies were released twice](bug-edited-copies-pass-for-checklists.md).

**Why no rule can fix it.** Take one log of a checklist with fixed costs, whose second matter has other texts, scores, labels, IDs and timestamps. A firm that
anonymizes and regrades its first matter, and dates each row by its last change, can write the same bytes. The first history needs a release and the second forbids it. Later
logs can be equal too, so waiting does not help. The client withholds both, and counts them as `relocated`. Rows stay withheld after an upgrade: the ledger keeps only the first cause of a bar,
so lifting it could undo a later erasure.

**Test.** The tests of checklists, rounded costs and redacted copies in `tests/unit/client/test_relocated_rows.py`, and `test_withheld_counts.py`.
`test_second_matter_of_a_checklist_without_labels_or_timestamps_is_released` is expected to fail, as are `test_second_matter_of_a_checklist_with_fixed_costs_is_released`,
`test_checklist_with_fixed_costs_and_no_question_numbers_is_released`, `test_checklist_without_labels_or_timestamps_is_released_from_its_third_matter` and `test_rotated_checklist_with_labels_and_timestamps_is_released`.
