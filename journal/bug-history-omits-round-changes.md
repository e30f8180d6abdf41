# `admin history` omitted who ended a round or deleted uploads

**Found by** an independent tester (a model).

**How it showed.** `round open`, `close`, `cancel` and `delete-uploads` left no entry.

**Cause.** The history was the change log, which has no command for them.

**Fix.** The table `round_actions` records them, and `recover`, and the history merges both. New commands would have
grown every member's log with each manual round, and woken every poll.

**Cost.** Like a round, an action after the last backup does not return after a restore, and it is deleted with the
rounds of its time.

**Test.** `test_history_names_the_operator_of_each_action_on_a_round`.
