# Requests in both the feedback and the log counted twice

**Found by** an independent tester (a model), on real processes.

**Symptom.** 1,500 requests were in a node's feedback, and in the firm's log under its own IDs. 13 to 30 of them had two votes.

**Cause.** Feedback holds an int8 embedding. For 1% to 2% of the queries, the index does not find the exact embedding's signature from it.

**Fix.** After reading, a wider search compares new routed evaluations with unrouted ones, and the reverse. If the model, score and cost agree too, the
later one gets no vote and counts as `relocated`. Cells that are already frozen stay as they are.

**The embedding.** In 0.3.2, groups were cut before that search, so the copy's embedding stayed in one. The search now also runs for each window of rows, before they are clustered.
Its index is kept in parts of doubling size, so a pass does not sort all signatures for each window. Retiring those groups would have dropped 20 embeddings for each copy, so groups that 0.3.2 froze stay.

**The erasure.** A developer (a model) found a related fault. If the feedback came first and only the logged row had the client's label, an erasure barred the copy, and the feedback's sums stayed in
the uploads. An erasure, and an exclusion of uploaded rows, now cover both records. Repeat an earlier erasure to apply that. That search also [took other clients' requests](bug-erasure-takes-similar-requests.md).

**Logged rows with a `table_version`.** Another tester (a model) copied that field into the log, as the docs ask. Both records were then routed, so 15 of 3,000 requests were released twice, and 8 of 8 erasures missed the feedback's sums.
The ledger now marks whether an evaluation has a feedback row and a logged one, in two spare bits that earlier releases keep and ignore. The first upload after the upgrade sets them. Two routed evaluations are a pair if they share no source and have one `table_version`.
The first version had no mark, and compared all routed evaluations with each other. A further tester (a model) showed that it withheld 291 of a node's 1,309 templated
requests, mostly passes. The second marked only feedback, and withheld 94 of 2,396 if the log had those requests too. Now 11 are withheld there, and the mean quality is 0.668 against 0.670 in 0.3.3; we did not check how many of those are true copies. Neither version was released. The tests are `test_logged_row_is_no_copy_of_the_feedback_on_another_request`, `test_request_that_is_both_feedback_and_a_routed_row_is_released_once_and_erased_whole` and `test_similar_routed_requests_of_one_source_are_no_copies`.

**Cost.** A copy is barred as a query. If a later window evaluates it on another model, that evaluation is withheld too, as it already was in a later round.

**Test.** Four tests in `tests/unit/client/test_near_copies.py`, from `test_request_that_is_both_feedback_and_a_logged_row_has_one_vote` on.
