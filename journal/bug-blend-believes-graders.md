# The blend believed a small inverted log, and placeholders after one real grade

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 1,000 inverted binary grades, 81% to 100% of a firm's traffic went to the worst model. With 20,000 scores of 0.9
and one real grade, the best model's share fell to at most 13%. A grader at its ceiling, and constant feedback, did less harm.

**Cause.** The test for inversion used only the variation within each model, so the reversed order of the models passed for a
preference. Placeholders were ignored only if every score was equal.

**Fix.** Blend format version 4 screens routed rows and the others separately (`blend/graders.py`). It omits placeholders, and then
fits the slope of the scores against the table, with the firms' covariance as the prior of the preferences. The order of the models
thus counts only where firms are alike. On seeds 1 and 2, all eleven of the tester's graders now have a regret of at most 0.0007.

In rounds 1 and 3 of six worlds of 60 firms, screening changed none of the 720 blends. The first world was for choosing, and no
constant changed after it. The table has 1,000 times the first round's regret, for 20 firms per world, before and after the fix.

| Family and seed | Own grades, true or inverted | Placeholders and one grade |
|---|---|---|
| `heterogeneous`, 1 | 56.1, 56.1 | 109.2, 71.3 |
| `heterogeneous`, 401 | 44.5, 44.5 | 104.0, 73.4 |
| `heterogeneous`, 402 | 54.9, 54.9 | 129.5, 92.3 |
| `heterogeneous`, 403 | 60.7, 60.7 | 124.6, 104.8 |
| `graders`, 401 | 21.1, 21.1 | 48.8, 20.9 |
| `discrete`, 401 | 18.6, 18.6 | 34.4, 18.2 |

**Cost.** An older node cannot read version 4, and serves the shared table, without the firm's prices. The client therefore writes
version 3 unless screening changes a score, for which it predicts its sample once. Where the other firms are alike and queries are
equally hard, a firm whose true quality is 1 minus the table's is taken for inverted.

**Open.** A placeholder of 0 or 1 among many real grades of the same part still counts, as does any placeholder in under half of a
part. Real graders give such scores too, and omitting them would truncate the sample.

**Tests.** `tests/unit/evaluation/test_blend_graders.py`, with the strict `xfail`
`test_placeholder_of_1_among_many_grades_causes_no_preference`, and the fixture `blend-v4.blend`.
