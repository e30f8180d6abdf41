# The upgrade to the name filter could show a name better than the old upload had

**Found by** CI, when another word list gave the noise another seed.

**How it showed.** In the old upload minus the new one, a party scored 19.3, against 15.4 in the old upload alone. The test's bound was first eased to the old score plus 5, as if only its seed had been wrong.

**Cause.** The noise was the least at which the difference equals the old upload on average. A firm gets one draw of it. These are the scores of the test's two names in 12 draws:

| Noise per coordinate and query | First name, old score 15.4 | Second name, old score 22.9 |
|---|---|---|
| None | 28.1 | 35.7 |
| 0.1 | 14.2 ± 3.0, at most 19.3 | 17.1 ± 3.1, at most 23.1 |
| 0.125 | 11.9 ± 2.6, at most 15.9 | 14.5 ± 2.6, at most 17.9 |
| 0.15 | 10.2 ± 3.0, at most 15.8 | 12.5 ± 3.0, at most 15.7 |
| **0.2** | 7.9 ± 2.8, at most 10.9 | 9.5 ± 3.7, at most 17.2 |

**Fix.** The noise is doubled, and the test bounds each name by its own old score again. Comparing the mean of several draws would have passed with the old noise, and left the leak to the firms with a bad draw.

**Cost.** Only groups that were released before a move into a filtered space get noise. A table of nothing but those had a regret of 64.6 instead of 62.8 ([measurement](name-filter-upgrade.md#the-difference)).

**Test.** `test_federation_of_release_0_3_4_continues_with_the_filter`.
