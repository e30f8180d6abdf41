# The judge got requests whose client was `N/A`

**Found by** an independent tester (a model), on real processes.

**How it showed.** With exclusions, requests whose client was a space, `None`, `N/A` or `[]` were graded, although requests without a client are withheld.

**Cause.** The judge took any nonempty string for a label.

**Fix.** It uses the log reader's spellings of a missing value, and its splitter.

**Cost.** None.

**Test.** `test_judge_gets_no_text_that_it_may_not_see_or_cannot_grade` in `tests/integration/gateway/test_judge.py`.
