# A change of the embedder mislinked a log that was sorted by score

**Found by** an independent tester (a model).

**Symptom.** Rows of equal score changed their order when the vectors were computed again. Although each kept its
`query_id`, all 17 centroids got other members.

**Cause.** Equal sequences of models and scores counted as equal positions, and positions outranked IDs.

**Fix.** If no run of scores identifies a position, IDs come first, and a position counts only if the row's cost is
unchanged too, or the scores are in [a random order](bug-embedder-change-with-corrected-costs.md). Links that
were made wrongly cannot be detected afterwards.

**Test.** `test_rows_of_equal_score_in_another_order_link_no_wrong_query` in `tests/unit/client/test_space_change.py`.
