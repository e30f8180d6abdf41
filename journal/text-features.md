# Other features for the static embedder

Legal figures are 1,000 times the regret, so lower is better. RouterBench figures are 1,000 times the score, so higher is better.
`python -m benchmarks.alternatives.text_features` has every option. None of them is in the product.
`matching-pursuit.md` later found that a nonlinear function of the same embedding has half the limit that this entry starts from.

## The problem

On generated legal text, even a noise-free linear fit on the default embedding had regret 31.6 (`linear-term.md`), and the
target for the table is about 13. We looked for features that lower this limit with a static embedder, without uploading
per-query data or word counts, and without using the generator's word lists.

## The figure 31.6 lacks the firm's word list

On seed 301, `linear-term.md` reports 34.6 for the limit, 40.8 for the pooled ridge and 43.6 for the table. With only the
public allowlist we get 34.6, 41.3 and 43.7. With each [firm's own word list](firm-word-list.md), which is the default, we get
41.8, 49.5 and 51.3. `benchmarks.policy.legal_text` now gives exactly the latter's vectors (three firms compared). So its
first figures came from a client without that list. `linear-term.md` has both runs.

## Decomposition

Each row is a fit to all models' true logits on the 100,000 test queries themselves, with true costs.

| The router knows | Seeds 1 and 2 | Seed 301 |
|---|---|---|
| Task, subject and difficulty | 0, by construction | 0 |
| The same, but no difficulty for the tenth of the texts that state none | 0.8 | 0.6 |
| The same, additive | 6.1 | 6.9 |
| Token counts, no filter | 7.9 | 9.7 |
| Token counts, public allowlist | 8.6 | 10.3 |
| Token counts, the firm's list (1,624 distinct tokens) | 20.8 | 23.2 |
| Embedding, no filter | 34.5 | 41.3 |
| Embedding, public allowlist | 29.7 | 34.6 |
| **Embedding, the firm's list** | **36.5** | **41.8** |
| The same with the true difficulty | 34.3 | 40.0 |
| The same with the true task | 26.1 | 30.3 |
| The same with the true subject | 15.5 | 16.9 |
| The same with a nonlinear head on its 14 scores | 32.0 | 35.8 |
| The same with linearly estimated costs | 36.6 | 41.4 |
| True quality with those costs | 1.2 | 0.7 |
| Nothing about the query's quality | 71.8 | 77.6 |

So on seed 301, the 34.6 consists of 0.6 that is irreducible, 6.3 for an additive model, 3.4 for reading words instead of
factors, and 24.3 for compressing them into 256 dimensions. Cost is no part of it. The firm's list adds 7.2, and 12.9 to the
token counts. What is lost is mostly the subject. A matter has one subject, so probably its terms count as concentrated. In 12
firms, that rule removed 10.1% of all word uses, and all other rules together 0.8%.

## Each option alone

Legal text: seeds 1 and 2, the logs of 150 firms, the firm's list. The ridges have true costs and the best of nine penalties on
the test queries. "Centroids" is the ridge on k-means centroids of 40 queries, and "Builder" the real builder on those, without
the ledger. RouterBench: the paper's ten firms, four splits, the public allowlist, and the real client and builder. Its columns
are changes from 718.0 and 730.8, with standard errors of 0.1 to 1.2 for the ridge, and 0.4 to 3.0 for the builder.

| Option | Limit | Pooled | Centroids | Builder | RouterBench, pooled | RouterBench, builder |
|---|---|---|---|---|---|---|
| Default | 36.4 | 48.9 | 59.8 | 52.0 | | |
| The model's published norms | 37.3 | 49.6 | 59.4 | 51.3 | -2.2 | -3.0 |
| Unit norms | 35.5 | 48.2 | 63.4 | 55.3 | +2.8 | -0.4 |
| Each distinct token once | 36.5 | 48.8 | 58.7 | 51.1 | -0.5 | -0.5 |
| The question rule's request words doubled | 35.9 | 48.3 | 58.2 | 51.1 | +0.3 | +0.8 |
| Its boilerplate words halved | 36.5 | 49.0 | 59.9 | 52.6 | +0.1 | +0.3 |
| The 1,500 tokens nearest to six legal words doubled | 36.4 | 49.5 | 60.3 | 53.3 | +0.1 | 0.0 |
| First sentence doubled | 36.5 | 49.3 | 59.3 | 51.5 | -0.3 | -0.4 |
| Last sentence doubled | 39.8 | 52.0 | 66.0 | 62.8 | +0.4 | +0.4 |
| No normalization, which summaries refuse | 36.6 | 49.0 | 60.8 | | -2.0 | |
| No length feature | 36.4 | 48.9 | 59.3 | 51.6 | -0.3 | -0.8 |
| Whitened token vectors | 36.8 | 48.9 | 58.9 | 51.5 | +0.9 | 0.0 |
| Random token vectors instead of the model's | 37.7 | 49.8 | 60.2 | 52.4 | -0.8 | -0.2 |
| Second round: token weights from the first round's slopes | 37.3 | 48.9 | 59.0 | 56.0 | +0.8 | +0.3 |
| Second round: the slopes' subspace doubled | 36.4 | 48.5 | 58.2 | 50.4 | +0.3 | -0.2 |
| Second round: 128 nonlinear features of the scores | 35.6 | 48.2 | 57.7 | 52.7 | +0.2 | -0.1 |
| 512 dimensions: max pooling added | 32.0 | 47.6 | 58.2 | 52.3 | -0.3 | +0.3 |
| 512: hashed bigrams added | 30.3 | 46.1 | 59.9 | 51.5 | +2.6 | +0.4 |
| 512: nonlinear token features added | 28.0 | 44.5 | 57.3 | 50.4 | +0.3 | -1.6 |
| 512: hashed tokens added | 28.1 | 43.9 | 56.4 | 48.9 | +1.7 | 0.0 |
| 512: random token vectors added | 28.0 | 43.8 | 56.2 | 49.9 | +2.0 | +0.4 |
| 1,024: hashed tokens added | 23.0 | 40.9 | 55.2 | 47.7 | +2.7 | +0.8 |
| 1,024: random token vectors added | 22.3 | 40.7 | 55.0 | 47.8 | +2.8 | +1.2 |
| 1,024: nonlinear token features added | Not run | | | | +0.6 | +0.6 |
| 1,024: hashed bigrams added | Not run | | | | +3.3 | +0.9 |
| No firm's list | 29.6 | 42.2 | 55.6 | 45.2 | | |
| No firm's list, and 1,024, random | 9.8 | 29.1 | 49.7 | 39.8 | | |

The second round's slopes are those of the ridge on centroids, which stands in for the published table. The builder's
changes differ between the two seeds, so those below about 2 mean little.

## Confirmation

Seed 301 with 400 firms. RouterBench has ten new splits, with changes from 721.1 and 731.5.

| Option | Limit | Pooled | Centroids | Builder | RouterBench, pooled | RouterBench, builder |
|---|---|---|---|---|---|---|
| Default | 41.7 | 49.5 | 59.1 | 51.3 | | |
| 512, random | 31.0 | 40.7 | 54.6 | 47.2 | +1.3 ± 0.3 | +0.1 ± 0.8 |
| 1,024, random | 24.6 | 36.1 | 52.5 | 45.1 | Timed out | Timed out |
| The firm's list keeps the allowlist's terms even if concentrated | 38.1 | 45.4 | 56.4 | 48.6 | | |
| No firm's list | 34.5 | 41.3 | 52.9 | 43.7 | | |
| No firm's list, and 1,024, random | 11.2 | 21.8 | 41.5 | 34.1 | | |

The row with the allowlist's terms ran on this seed only.

**No table comes near 13, and no option clearly improves the table on real text.** More dimensions lower the limit, but the table
gets only 25% to 41% of that gain. The builder's linear term still has only 256 directions, and we did not raise that. The generator's
1,624 tokens almost fit in 1,024 dimensions, which a real vocabulary would not. So treat that gain as specific to the generator.
RouterBench cannot confirm the cost of the firm's list either: it has no matters, and with random ones the list costs nothing.

## What the options would disclose

We ran no decoder on them.

- Token weights keep the number of equations per centroid, but a word with a higher weight is easier to decode. Max pooling
  favors a query's rare words. Learned weights let the coordinator choose which words are amplified.
- Each further dimension is one more linear equation about a centroid's word frequencies. A centroid of 40 queries has at most
  a few hundred distinct tokens, so 1,024 dimensions probably give a sparse decoder all of them. That is an upload of word counts.
- Hashed tokens are word counts up to collisions, and bigrams add word order. Both break the constraint outright.
- Without the firm's list, a guessed fact beats a decoy 88% of the time in a large matter (`firm-word-list.md`).

## Wrong guesses

- We expected token weights to matter. None lowers the limit by more than 0.9: weights rescale 1,624 vectors that still share
  256 dimensions. Even random vectors come within 1.3 of the model's, so this benchmark hardly rewards knowledge of meaning.
- We expected token counts to come near the additive fit. They were three times worse, which is how we found the list's cost.
- We expected a nonlinear head to carry over. It gains 4.5 on noise-free scores, and nothing in the builder.
- We expected the ridge on centroids to stand in for the builder. It is 5 to 9 worse in most rows, and ranks the second-round
  options differently.

## Decision

Keep the embedder. Measure the published legal figures again with the firm's list. Then work on the concentration rule, which costs
the table up to 7.6. Exempting the allowlist's existing terms recovers 2.7, and a larger public legal glossary may recover more.
Another way is to remove a concentrated word only from its own matters' rows, which needs labels wherever a text is embedded.
Either needs the disclosure measurement first.
