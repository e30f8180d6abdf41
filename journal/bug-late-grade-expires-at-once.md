# A late grade was deleted within seconds

**Found by** an independent tester (a model), who read the code.

**How it showed.** With `--feedback-retention-days 30`, a grade on a decision of 40 days ago was acknowledged, and deleted by the
next grade that started a new file.

**Cause.** Files are named by the day of the decision, and expired by their name. The deletion also took no lock, so a row could
be acknowledged in a file that had just been unlinked.

**Fix.** A file expires only if its latest write is older than the retention too. The deletion takes the file's lock, a writer
refuses an unlinked file with 503, and an erasure keeps the modification time.

**Cost.** A late grade keeps the other rows of its day for longer.

**Test.** `test_late_grade_is_kept_for_the_whole_retention`.
