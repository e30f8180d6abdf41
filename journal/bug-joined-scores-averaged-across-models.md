# A score join gave every model the mean of all models' scores

**Found by** a review of the docs (by a model), and then reproduced.

**How it showed.** An offline evaluation asks several models one query, and logs the answers under one `query_id`. With
`[scores]`, each model got the mean of all scores of that ID, even if the scores had a column `model`. The upload then said that
all models are equally good.

**Cause.** The join key was the ID alone, and several scores of one key are averaged as repeated grades.

**Fix.** A first pass finds the IDs that several models share, in the log or in the scores. Those are joined on the ID and the
model, through the aliases. Without a model in the scores, such a row is skipped as `ambiguous_score`. A failed call does not
share the ID of its fallback.

Joining on the model in every case was rejected: score files spell models differently, and a log with one answer per ID
would then lose its scores.

The first version trusted any column `model`. An independent tester (a model) showed a file in which it names the judges: one model lost all its rows, and the
other got only its own grade. The second ignored the column unless it named every model with a scored ID, and another tester (a model) showed that one
ungraded answer then voided all scores. The column is now ignored if it has one value, or if over a tenth of the scored answers are the only one of their ID and have
scores under other names only (`test_model_column_that_names_the_judges_is_ignored`, `test_ungraded_answer_leaves_the_other_models_their_scores`).

The last test also showed that the first version hashed a model's index as it hashed an ID, and combined the two by XOR. The IDs 0 and 1 therefore mixed the scores
of the first two models. The model's hash now has a prefix.

**Twin.** An ID that a spreadsheet or pandas has rounded, such as `1.23457E+18`, matches the rows of other IDs. Both joins
now stop at one. IDs of mixed types (`7`, `"7"`, `7.0`) already matched.

**Cost.** A log with `[scores]` is read once more, for its IDs and models only. A new file can make an old row ambiguous, so a
change to any file of such a log has all of them read again.

**Tests.** In `tests/unit/logs/test_misreads.py`: `test_each_model_that_answered_a_query_gets_its_own_score`,
`test_score_of_an_id_that_several_models_share_is_not_used`, `test_answer_in_a_later_file_makes_a_joined_score_ambiguous` and
`test_join_refuses_an_id_that_was_rounded`.
