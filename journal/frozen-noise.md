# Noise on a group's sum

**Problem.** The [name filter](name-filter.md) removes words by rule, so it misses some. Noise hides every word, and might also close three known
leaks of single rows. It costs accuracy, above all for a linear estimator, whose regressors are the centroids. How much do we need?

**Decision: none,** apart from the noise that a [group gets when it is embedded again](name-filter-upgrade.md). The filter alone meets the targets on default logs, and
what it misses is too large for affordable noise to hide. We claim no epsilon.

## The design that lost

`benchmarks/alternatives/frozen_noise.py` adds Gaussian noise to each group's embedding sum when the ledger freezes it. Every later upload repeats the
same noisy sum, so averaging rounds gains nothing, and a difference of uploads has only the new groups' noise. Its level is the standard deviation per
coordinate. One occurrence of a word adds about 0.2 along one direction.

| Level | Regret x 1,000 | Change | A logged query beats a held-out one, in 2,000 and 20,000 rows |
|---|---|---|---|
| 0 | 47.6 | | 54%, 57% |
| 0.16 | 48.0 | +1% | |
| 0.33 | 49.4 | +4% | 54%, 50% |
| 0.65 | 52.6 | +11% | 53%, 49% |
| 1.3 | | | 52%, 49% |

Regret is that of the first table with the linear term, for 100 firms of 2,000 to 5,000 rows and seeds 301 and 302, with the first
version of the firm's word list. It was 51.9 without any filter, so
0.65 costs more than the filter gains. These firms are small, and sampling error dominates their regret. A prototype ridge on centroids lost 5% to 9% at
0.16, about 30% at 0.33 and 76% to 95% at 0.65, so the cost grows as the estimator gets more data. We did not correct for the noise's known variance.
The test for a logged query is one whitened correlation, so its figures are lower bounds. There, noise does remove a small advantage.

To see what noise hides, we took a case that the first version of the firm's word list missed: the facts of matters without labels (24 firms, seed 2).

| Queries in the matter | 20 | 50 | 200 | 1,000 |
|---|---|---|---|---|
| A place or fact beats a decoy, best decoder, no noise | 55% | 61% | 76% | 88% |
| The same with noise of 0.65 | 51% | 51% | 58% | 82% |
| Decoded blindly, no noise (control 3%) | 3% | 2% | 19% | 50% |
| The same with noise of 0.65 (control 6%) | 6% | 6% | 9% | 30% |

A word's signal grows with its count, and the noise only with the square root of the number of groups. So noise hides the small matters, which were
nearly hidden anyway, and not the large ones. A rule in the filter closed this case (55% at 1,000 queries). With the filter's other
fixes, it raised regret by 7%.

## Other cures, from a prototype on the builder of release 0.3.4

Regret is the change for 100 simulated firms of 20,000 rows, and of 20,000 to 2 million. Differential privacy (DP) is for one release, with delta 1e-6.

| Cure | Hides | Regret |
|---|---|---|
| Frozen noise of 0.65 | Most matters of up to 10 queries | +12%, +6% |
| A floor of 200 queries | Matters of 200, not of 1,000 | +62% |
| 10 matters per centroid | Failed on the example | +18%, unstable |
| Projection to 64 dimensions | Blind decoding, not guesses | +14%, +8% |
| The nearest public codeword | Names, not subjects | +86%, +146% |
| DP per query, epsilon 4 | Single queries, not matters | +63%, +4% |
| DP per matter, epsilon 4, on a public codebook | Names and subjects | +444%, +114% |
| A secure sum over all firms | Which firm | +175%, +160%, and no screening |

## It closes none of the three leaks of single rows

We expected it to. With noise of 0.65, all four tests in `tests/unit/client/test_known_leaks.py` still fail, because they read a cell's scores, costs or
offsets, and not a group's embeddings. [Earlier attempts](bug-what-sums-still-reveal.md) on the cells failed too. For three of the four, the client
cannot tell apart two histories that need different answers:

| Leak | One history | Another, with the same bytes |
|---|---|---|
| Copies at cosine 0.99 without `query_id` outweigh a sum | 200 ready vectors are noisy copies of one query, and must count once | They are 200 distinct queries of a compact topic, and must count 200 times |
| A crafted table shows whether a known query is in a sum | The operator made up a region with an extreme cost, and the offset must ignore it | The model does cost that much there, and an offset that ignores it leaves the selection bias in the table |
| Backdated prices show a row's time | The operator moves a price's date to bisect, and the cost sum must not follow | The operator corrects a wrong date, and the sum must follow, or it is wrong by the price's factor |

A second model accepts neither of the first two. [The copies](bug-noisy-copies-fill-a-cell.md) are known to the log's writer. The crafted table's histories do not have the same bytes,
because the client holds the row's logged cost, which is extreme only in the second. And [a bound on the leak](bug-what-sums-still-reveal.md) is a matter of noise, which we decline for its regret.

The third was wrong: the sum must follow the date, but need not follow each row. [Token sums](token-sums.md) closed it and the fourth.

The fourth, two models' cost sums with answers of one length, is not of that kind: the client could see that the costs are proportional. Noise with the
variance of four rows, on the cost of each cell that partly overlaps another, would make the difference as uninformative as a sum of five. By that
arithmetic it adds 80% to the variance of a cell of 5, in every calibration run. We did not build it. Token sums would close it for logs with token
counts, because input tokens already follow the rule for overlapping cells.
