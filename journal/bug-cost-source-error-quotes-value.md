# The error for an invalid cost_source quoted its value

**Found by** an independent tester (a model), on real processes.

**How it showed.** Whatever a caller put into that field came back in the error, although no error may quote a request.

**Cause.** The decoder's message for an enumeration names the value.

**Fix.** The message names only the field.

**Cost.** None.

**Test.** `test_key_with_default_labels_grades_its_answer_by_the_short_id`.
