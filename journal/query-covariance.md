# Ordering the linear directions by the queries' covariance

Figures are 1,000 times the regret with 400 firms, on tuning seeds 1 and 2, without the firm's word list unless stated.

## A second text world

On varied wording the embedding limits every router (`text-features.md`), so a better builder hardly shows. The experiment that set
the target had a pooled ridge with regret 2.9 to 3.7 and release 0.3.4 at 23 to 33. So its texts were far cleaner than ours.
`LegalWorld(is_formulaic=True)` is such a world: two wordings per task, three terms per subject, no unrelated words. The benchmark gives it
additive logits. It was written once and not tuned. We keep both worlds and report both, because real logs probably lie between.

| Formulaic text | Seed 1 | Seed 2 |
|---|---|---|
| Release 0.3.4 | 19.4 | 24.8 |
| The firm's word list in uploads and in routing | 15.7 | 23.2 |
| The list in uploads only | 8.7 | 11.1 |
| No rules for concentrated and rare words | 5.2 | 5.9 |
| Pooled ridge | 4.6 | 4.6 |
| Noise-free linear fit, with the list; without | 7.8; 0.2 | 12.9; 0.2 |

**The firm's word list undid nearly all of the linear term's gain**, and varied wording had hidden that. `firm-word-list.md` has the remedy.

## The builder's headroom

A 25-line logistic regression on the same summaries, with true costs and a fitted prior variance per band, ordered the directions by the
generalized eigenvectors of the firms' means against a covariance:

| Covariance | Formulaic 1 | Formulaic 2 | Varied 1 |
|---|---|---|---|
| The builder as it was, true costs | 5.0 | 5.7 | 32.9 |
| No ordering, best single penalty | 5.5 | 4.8 | 40.4 |
| The centroids' covariance | 4.4 | 4.1 | 37.7 |
| Its eigenvectors, with the queries' true variances | 4.2 | 4.0 | 36.2 |
| The centroids' scatter within regions | 4.0 | 4.1 | 35.0 |
| **The sum of both, the scatter scaled to the centroids' spreads** | **3.2** | **3.0** | **34.8** |
| The true covariance of single queries, which no upload holds | 2.8 | 2.6 | 32.8 |
| The 14 true directions | 1.2 | 1.1 | 26.9 |

We first corrected only the eigenvalues, expecting k-means to square them. It does, but even the true ones gained almost nothing: the
eigenvectors are wrong, by 34% of the matrix's norm. The law of total covariance gives 16%. `linear-term.md` says that the true covariance
gains nothing. That held on varied wording only.

## In the builder

| Step | Formulaic | Varied | 40 firms, varied | Families, worst | RouterBench |
|---|---|---|---|---|---|
| Before | 5.2, 5.9 | 32.3, 44.4 | 45.6, 73.0 | | 0.7297 |
| Whitening with the sum | 3.9, 4.3 | 31.1, 42.3 | 48.2, 82.6 | +1.6% | 0.7299 |
| Directions scaled to equal variance within regions, as before | 3.9, 4.3 | 31.2, 42.4 | 48.3, 82.7 | +0.6% | 0.7299 |
| **9 pseudo-observations of 0 per band instead of 15** | Not run | Not run | **46.3, 70.9** | Not run | **0.7300** |
| 6 | 3.8, 4.3 | 31.0, 42.3 | 46.2, 70.2 | +1.2% | 0.7293 |
| 1, without the scaling | 3.8, 4.2 | 31.1, 42.2 | 45.5, 67.8 | +3.0% | 0.7272 |

With 15, a federation of 40 firms switched the leading band off. It later did so with 9 too (seed 2: 80.7), while 7 cost RouterBench 0.0005. The count is now
6.5 times `1 + 4 / firm_count`, which gives 65.6 there, and leaves RouterBench and five families within 0.4%. Eleven bands instead of five gained nothing. Without the reduction
for single queries, formulaic text gains 10% more and varied text loses up to 2.5%; a quarter of it already costs `rare-topics` 6%.
`benchmarks.alternatives.linear_term --formulaic` runs the other covariances and the whitened clustering with the real builder.

## Whitening in the client lost

Clusters in half-whitened coordinates spread the centroids over more directions. With plain k-means and the real builder:

| Clustering | Formulaic | Varied | `anisotropic` | RouterBench vectors | RouterBench text |
|---|---|---|---|---|---|
| Plain | 4.0, 4.0 | 31.7, 42.2 | 16.3 | 0.7287 | 0.7306 |
| Variances to the power -0.5 | 3.4, 3.6 | 31.2, 42.0 | 20.5 | 0.7266 | 0.7297 |
| The same, for large variances only | 3.4, 3.8 | 31.2, 41.2 | 17.7 | 0.7279 | 0.7300 |

It wins only on our generators, so the client is unchanged.

## Two weaknesses that the change exposed

Two tests had passed by the luck of their seed.

- The outlier variances and the leaves' own variance formed a cycle of period 2, so a fit ran all 30 iterations. The update is now damped.
- A model that was far better only in a new topic went untried for two rounds. The other topics gave it a prior of 0.28 ± 0.05 against a
  true 0.8, and another model took all exploration. A heavy-tailed prior changed nothing, because there were no samples. A new topic's
  untried models now get the follow-up bonus for one round, and four of four seeds learn the topic in three rounds.

## Result

Seeds 301 to 303, 400 firms, an empty cache and every default, including the firm's word list in its new form and token sums:

| | Release 0.3.4 | Shared table | Pooled ridge | Share of 0.3.4 |
|---|---|---|---|---|
| Formulaic | 19.9 | 4.3 (4.7, 3.6, 4.6) | 4.9 | 0.22 |
| Varied | 53.3 | 36.5 (40.4, 33.0, 35.9) | 36.4 | 0.68 |

The target of a quarter is met on formulaic text and missed on varied text, where a noise-free linear fit has 31.5. We wrote the formulaic
world after that miss, and chose this change on its tuning seeds, so it is the weaker evidence of the two.
