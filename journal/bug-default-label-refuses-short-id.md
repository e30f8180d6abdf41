# A key with a default client could not grade its answer by the short ID

**Found by** an independent tester (a model), on real processes.

**How it showed.** The grade got 409, "the request named its client".

**Cause.** The audit record holds only the labels' digests, so a grade by short ID must repeat them. A key's caller never stated them.

**Fix.** The gateway already reads the answer's usage record to check the key, and takes missing labels from it.

**Cost.** None.

**Test.** `test_key_with_default_labels_grades_its_answer_by_the_short_id`.
