# Rows from before a loss undid it in the changed topics

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model lost 0.35 in 2 of 12 topics. A firm that scored it lower in the other topics expected 0.78 in the changed ones, against a true 0.54, and sent it 24% of that
traffic.

**Cause.** A regression of the fix in `bug-change-elsewhere-voids-own-grades.md`. My argument that kept rows only understate a preference holds for their mean, but the blend also learns
preferences by topic from them.

**Fix.** Rows from before a change count only toward the model's mean preference.

**Cost.** None beyond the earlier fix's.

**Test.** `test_earlier_rows_that_are_kept_do_not_undo_a_loss_in_some_topics`.
