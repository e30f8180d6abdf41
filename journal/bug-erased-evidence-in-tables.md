# Erased evidence stayed in later tables

**Found by** a review of the docs (by a model), and reproduced on a real cluster. **Partly fixed.**

**How it showed.** Three firms erased a client whose questions made up one topic. Every firm then uploaded, and the next table still had the topic's region.

**Cause.** The builder saw only the number of uploads. It took any region that had lost half of its evidence for one of absent firms, and carried it for 3 rounds.

**Fix.** The coordinator tells the builder whether any firm of the round is absent. If none is, nothing is carried over.

**Still open.** If a firm is absent, a carried region can hold erased evidence for 3 rounds, and a sequential table holds it until a firm is removed. A table names
no firm, so it cannot give back one firm's part. Discarding the previous table after each erasure would end the protection of absent firms, because among 400
firms one may erase in every round. A fix would build from the absent firms' last uploads instead of carrying estimates; we did not attempt that redesign.

The same conflict is why a carried region expires: an absent firm that has erased rows and one that has not look the same, and the expiry bounds how long its
erased rows have an effect.

**Cost.** After `reset-ledger` or a revocation, a firm's regions leave a complete round's table at once.

**Tests.** `test_erased_topic_leaves_the_next_table` in `tests/integration/test_policy_safeguards.py`. Its case with an absent firm, and
`test_erased_topic_leaves_a_sequential_table` in `tests/unit/policy/test_learning.py`, are expected to fail.
