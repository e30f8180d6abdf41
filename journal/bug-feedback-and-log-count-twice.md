# Requests in both the feedback and the log counted twice (partly open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** 1,500 requests were in a node's feedback, and in the firm's log under its own IDs. 13 to 30 of them had two votes.

**Cause.** Feedback holds an int8 embedding. For 1% to 2% of the queries, the index does not find the exact embedding's signature from it.

**Fix.** After reading, a wider search compares new routed evaluations with unrouted ones, and the reverse. If the model, score and cost agree too, the
later one gets no vote and counts as `relocated`. Cells that are already frozen stay as they are.

**Still open.** Groups are cut while the log is read, so the copy's embedding stays in one. Every group still has 20 distinct queries. Retiring those
groups would drop 20 embeddings for each copy. Finding the copy while reading needs a second stored key for every query, which was not built. Logging
the decision ID as `query_id` avoids it.

**Test.** `test_request_that_is_both_feedback_and_a_logged_row_has_one_vote` in `tests/unit/client/test_near_copies.py`, and the expected failure after it.
