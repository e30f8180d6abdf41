# Erasing a decision left the request's failed attempts, and its usage labels

**Found by** an independent tester (a model).

**How it showed.** Two providers failed, and a third answered. After an erasure of the reply's decision ID, `audit explain` still showed the other two attempts with their query.
The spend report still listed the request under its client and matter.

**Cause.** Each attempt is a decision of its own, and the caller learns only one ID. Usage records were erased only by their labels.

**Fix.** The command adds the other attempts from the audit log: a record with the reason `fallback` joins the latest request of the same stream, query and labels that has neither tried its model nor an answer. Usage records with
those IDs move to the totals without labels. A request ID in each record would be exact, but needs a new format and helps no stored record.

**Failed attempt.** The first version joined each fallback to the latest request. A second tester (a model) sent eight equal requests at once, and erasing one deleted the grades of all
(`test_erasure_of_a_decision_keeps_the_answers_of_simultaneous_equal_requests`).

**Decisions in groups** broke an assumption: a record without an eligible model was no longer directly followed by its own request's answer. Of three equal requests,
two such records survived the erasure of all three answers. Consecutive ones now join the next answer together.

**Cost.** The named decisions' streams are read twice more. If one worker has two simultaneous requests with the same query and labels, their failed attempts can be exchanged.
After 31 days only a request's monthly totals remain, which an ID cannot select.

**Test.** `test_erasure_of_a_decision_covers_all_attempts_of_its_request`.
