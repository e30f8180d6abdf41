# Feedback in the log's directory was read with the log's units

**Found by** a review of the docs (by a model), and separately by an independent tester (a model) with a real node and client.

**How it showed.** A firm links or copies a node's `feedback` directory into its log directory. With
`score_range = [0, 10]`, a grade of 0.75 was read as 0.075, and `cost_factor` scaled its cost. With a preset, a score join or
`columns.quality`, the feedback was refused or skipped. In the other direction, `[aliases]` did not reach files in
`feedback_paths`, so feedback on a renamed model was dropped.

**Cause.** Whether a file had the standard layout followed from how it was named on the command line, not from who wrote it.

**Fix.** `client/logs/feedback_files.py` recognizes a node's file by its date name and by the order of keys in its first row,
which every release has kept. Such a file joins the feedback part of the log. Aliases apply to that part.

Deciding by the directory was rejected: a link or a copy can put the file anywhere. A marker in each row would not cover the
files that firms already have.

**Cost.** One line is read from each file named like a date. The reader's version rose, so each client reads its whole log
once more. A feedback file that is renamed or compressed is not recognized, and belongs in `feedback_paths`.

**Tests.** In `tests/unit/logs/test_misreads.py`: `test_feedback_in_the_log_directory_keeps_its_own_units`,
`test_feedback_of_format_version_1_keeps_its_own_units_after_an_erased_row` and
`test_alias_of_a_replaced_model_also_covers_feedback`.
