# Feedback outlived its retention

**Found by** an independent tester (a model).

**How it showed.** A node that got no further grade kept expired rows.

**Cause.** Only a write deleted them.

**Fix.** Each node deletes expired files and rows of the store in the background.

**Cost.** One listing of the feedback directory an hour.

**Test.** `test_feedback_expires_without_a_further_grade`.
