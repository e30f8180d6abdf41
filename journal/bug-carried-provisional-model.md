# A carried model lost its provisional mark, and a revoked firm's estimates were carried

**Found by** an independent tester (a model), on real processes.

**Symptom.** Both sources of a model missed a round. It kept 36% of the traffic, with no mark and a `sample_count` of 0.
After `firm revoke` of a model's only, false source, its estimate stayed for 3 rounds while any other firm was absent.

**Cause.** The mark and the cooperative-wide row came from this round's fit alone. The build did not tell revoked firms from
absent ones.

**Fix.** A carried model stays provisional until it has more sources, and keeps its cooperative-wide row unless evidence was
erased. A firm that uploaded to the previous table's round and is no participant of this one counts as having erased
everything. The regret after the revocation is now 0 instead of 0.05.

**Cost.** In the round after a revocation, absent firms lose the carry-over of regions that they share with the revoked firm.
The regret before and after is in [bug-carried-estimates-replaced.md](bug-carried-estimates-replaced.md#regret).

**Tests.** `test_model_of_absent_sources_stays_provisional_until_it_expires` in `tests/unit/policy/test_carry_over.py`, and
`test_absent_firm_does_not_keep_a_revoked_firms_evidence` in `tests/integration/test_policy_safeguards.py`.
