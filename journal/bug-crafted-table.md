# A crafted table tests whether a known query is in a sum

**Found by** a review. It is open. [An earlier attempt](bug-what-sums-still-reveal.md) limited each member's offset, and [the limit is not inherent](privacy-limits.md#second-opinion), because noise is right in both histories.

**Attempt.** `benchmarks/alternatives/noisy_offsets.py` adds Gaussian noise to each cell's offsets when the ledger freezes it. These are six rounds of 12 firms whose models do not change, with two draws of the noise.
The second column is calculated for one cell of 5, in which a member moves the offset by 0.3.

| Standard deviation | A member beats another query | Regret x 1,000 | Changes that were falsely reported |
|---|---|---|---|
| 0 | 100% | 0.9 | 0 |
| 0.3 | 76% | 0.8, 0.9 | 0, 0 |
| 0.8 | 60% | 1.5, 1.3 | 0, 0 |
| 1.7 | 55% | 2.7, 8.4 | 3, 2 |

Noise that brings the test down to that of a centroid, 54% to 57%, multiplies the regret and makes the coordinator report changes that did not happen. Noise that costs nothing here leaves a good test. So none was adopted.
A deviation of 0.3 may be worth its cost, but was not tried on the larger simulations.

**Test.** `test_crafted_table_does_not_show_whether_a_known_query_is_in_a_sum` is a strict `xfail`.
