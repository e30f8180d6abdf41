# A Langfuse trace's score went to the one generation that did not fail

**Found by** a review of the docs (by a model), and then reproduced.

**How it showed.** A trace has two generations, one of which fails, and the user scores the trace 0. The model of the good
generation got that 0, although the docs say that a trace's score applies only to a sole generation.

**Cause.** The first pass did not count generations of level `ERROR`. That suits a retry, but an export cannot tell a retry
from a later step.

**Fix.** Failed generations count, which removes a special case. The row is skipped as `ambiguous_score`.

**Cost.** A trace's score is also unused when the failure was a plain retry. A score on the generation itself still applies.

**Test.** `test_score_of_a_trace_with_a_failed_generation_is_not_used` in `tests/unit/logs/test_misreads.py`.
