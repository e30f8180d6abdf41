# The builder reversed an honest firm in a federation of three or four

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** In 2 of 60 generated federations of three or four firms, one was flagged as inverted. The table's regret was 175 against the own routers' 75, and 132 against 64.

**Cause.** Such a table has about ten regions, in which each firm has other topics. All of a firm's scores in a region then share a large error, which the likelihood ratio took for independent and small.
The expected slope was also the median firm's absolute one, so two firms that disagreed by chance supplied it.

**Fix.** A jackknife over the firm's regions scales the ratio. The other firms must then show the pattern among themselves, without the suspects. These are reversals among three constructed firms with ten regions:

| Deviation of a region's difficulty: shared, and the firm's own | Before | With the jackknife | And without the suspects |
|---|---|---|---|
| 0 and 0.9 logits, all honest, of 100 | 60 | 25 | 1 |
| 0.6 and 0.6, all honest, of 60 | 7 | 0 | 0 |
| 0.8 and 0.3, one inverted, of 30 | 30 | 30 | 27 |

None of the tester's three worlds has a reversal now. The test is still statistical, and [an earlier case](bug-quality-drop-reverses-small-firm.md) of it was not measured again.

**Cost.** An inverted firm of three is missed more often, if its models also have equal quality.

**Test.** `test_firms_with_other_subjects_in_the_same_regions_are_not_reversed`.
