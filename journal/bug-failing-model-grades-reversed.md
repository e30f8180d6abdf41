# The blend reversed the true grades of a failing model

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model scored 0.12 for a firm that had not tried it before, against 0.85 in the table. After 100 such grades, one firm of four had an expected quality of 0.84, sent it
all traffic, and had a regret of 0.67.

**Cause.** The blend reversed a source's scores if that fitted the table far better. Routed rows are mostly of one model, so any score near one minus the table's estimate passed for an
inverted grader.

**Fix.** No score is reversed. The comparison moved from the node to the client, where it gives a warning, and a log with an inverted scale states `score_range = [1, 0]`. Reversing only if
the evidence holds without the most graded model was considered and not built: it moves the error to two failing models, and nothing in the rows tells those from an inverted grader.

**Cost.** A firm whose grader really is inverted, and who ignores the warning, now routes by those grades. Five tests that expected such a log to change no choice now expect the warning.
[A later fix](bug-inverted-grader-is-followed.md) refuses such scores if three models show them. The builder still reverses such a firm's upload, which protects the others.

**Test.** `test_only_routed_model_whose_grades_mirror_the_table_is_avoided`, of whose 24 cases 18 failed before.
