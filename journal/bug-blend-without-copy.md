# On a nearly full disk a node recorded decisions that could never be replayed

**Found by** an independent tester (a model).

**How it showed.** There was space for a new blend, but not for its copy in `blends/`. After `router block` the workers served it
and recorded the decisions, also with `--on-audit-failure block`. Once the blend was replaced, `audit replay` failed for good.

**Cause.** Only the follower's refresh insisted on the copy. A worker that loaded the table by itself, and a new table, ignored
the failed write.

**Fix.** The audit writer opens a segment for a blend only once the copy exists. Until then the decisions count as unrecorded, so
they are a gap or are refused. Serving the shared table instead would have dropped the firm's prices.

**Test.** `test_decision_is_not_recorded_without_the_copy_of_its_blend`.
