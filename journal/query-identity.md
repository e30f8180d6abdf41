# Recognizing a query again

## Problem

The ledger is only as good as its notion of "the same query". If a log is exported as text with four decimals, or embedded
again on another GPU, an exact hash sees only new queries. The old groups retire, new ones form, and the old total minus
the new total is whichever row was deleted meanwhile. `query_id` does not solve it: it is optional, gateways give each
request a new one, and row numbers repeat after a rotation. Storing embeddings would cost 512 bytes or more per query.

## Design

A signature is the signs of 256 random projections, 32 bytes. Its four words are keys of a hash table, and a candidate
matches within 6 bits. Rejected without building:

- Signs of the coordinates themselves need no product, but any two sparse embeddings differ in a few bits only.
- Subtracting the firm's full mean separates anisotropic embeddings best. But if the first rows are noisy copies of one
  query, the residuals are pure noise and every copy looks distinct. The origin's norm is capped at 0.6.

## Measurements

`python -m benchmarks.client.reembedding`: 200,000 queries, and the share of noisy copies recognized, by their cosine to
the original. Measured with hyperplane weights up to 124; they were later limited to 62.

| World | Search | 0.99999 | 0.9999 | 0.999 | 0.997 | 0.99 | 0.9 |
|---|---|---|---|---|---|---|---|
| default | four words, 6 bits | 99.9% | 99.2% | 80% | 38% | 3% | 0% |
| default | + missing queries: eight half words, 12 bits | 100% | 100% | 99.9% | 97% | 52% | 0% |
| default | same `query_id`, 64 bits | 100% | 100% | 100% | 100% | 100% | 100% |
| anisotropic | four words, 6 bits | 99.3% | 94% | 34% | 3% | 0% | 0% |
| anisotropic | + missing queries | 100% | 100% | 96% | 56% | 2% | 0% |
| anisotropic | same `query_id` | 100% | 100% | 100% | 100% | 100% | 52% |

No distinct queries were merged in the default world, and 0.53% in the anisotropic one, where 30% of the queries come from
templates.

The expectation from the 6-bit threshold was 93% at cosine 0.999. It ignored that a whole word must survive, and that
subtracting the origin magnifies the angle. 34% was not acceptable for the one case that leaks, a replaced log. Eight keys
for every query would double the table and the cache misses of the first round. The leak needs queries that vanish while
near copies appear, so the wider search runs only for unmatched rows against queries that have no row yet in this pass.

A copy that is missed while its original stays in the log gets a second vote. The first version assumed that this isolates
nothing, because of the cosine rule. That was wrong.

## Two leaks that a review reproduced

**Noisy copies filled a floor.** Cells have no cosine rule: 40 copies of one query at cosine 0.999 were released as a
model's only evaluations. In a group, 12 copies at 0.995 and 12 other queries passed the cosine rule. Now only members
that are far from each other count toward a floor. The copies kept their votes, so that an unchanged log gives an unchanged
upload; [privacy-defaults.md](privacy-defaults.md) later limited them. Groups compare embeddings, after a filter on signatures. Cells can only compare signatures, and their limit
depends on the cluster, because the origin magnifies angles by up to 2.5.

| Limit between two members | Result |
|---|---|
| Groups 0.975; cells 0.98 plus 3 standard deviations | Stops copies at 0.99 to the query, but withheld 7.5% of 200 distinct queries with a large shared mean |
| Groups 0.98; cells 0.99 plus 2 | Released 195 of 600 distinct queries in compact topics of dimension 16 |
| Groups 0.985; cells 0.99 plus 2 | 10 to 200 copies at 0.995 filled a cell in 6 of 120 trials, but compact topics (0.975 between queries) released 286 of 600 evaluations |
| The same with 1, or 0.5 | 29 and 53 of 120 trials; 488 and 567 evaluations |
| The same with 3, capped at 0.7 of the cluster's typical distance (chosen) | 4 of 120 trials, all with 200 copies, and none of 240 from 0.997 on; 592 evaluations |

Copies at 0.99 to a query are at 0.98 to each other, as are the distinct queries of a compact topic, so no limit separates
the two. The default world releases exactly as much as before. The anisotropic world releases 1% fewer queries at 500,000
rows and 4% fewer at 20,000.

**A log embedded again was released twice.** At cosine 0.99 the half words found 52% of the queries, and 2% in the
anisotropic world. The old sums retired and the same queries formed new ones, so the floors no longer held for
differences. With 200 rows less one, the difference was at cosine 0.62 to the deleted query, though the rows that were
left waiting hid its exact cost.

Now 16 unmatched rows of each window are compared with every missing query. If 2 of them have a nearest query that is 1.5
times nearer than the second, all rows are. A replaced log is then recognized to 100% at cosine 0.99 and 99.3% at 0.9; in
the anisotropic world, to 99.8% and 0%. Rejected without building: matching on equal scores and costs fails for pass/fail
scores at fixed prices, and refusing the log would stop a firm whose recurring jobs differ only in a date.

The first run of that search on 100,000 queries did not end in 10 minutes. The distance function cleared one bit at a time,
and its docstring claimed that LLVM makes a popcount of it. The assembly had none: 80 ns for unrelated signatures. The
parallel bit count does compile to popcount and takes 1.2 ns, and the search takes 11 to 15 s. It remains quadratic, which
extrapolates to over an hour for 2 million queries without a `query_id`.

## How much noise a real embedder has

The limits above came from synthetic noise. These are cosines between two embeddings of one text by all-MiniLM-L6-v2, over
194 paragraphs:

| Difference | Minimum | Median |
|---|---|---|
| Float32 model, other batches | 1.0 | 1.0 |
| Stored as float16, or with three decimals | 0.99998 | 0.99998 or more |
| Int8 model, other batches | 0.984 | 0.993 |
| Int8 model against float32 | 0.982 | 0.991 |

The guess was that a real embedder never comes near the limits. The int8 model does, because it scales its activations per
batch. So 24 texts were each embedded in 100 different batches and logged without a `query_id`, as the only evaluations of
one model. With 20 copies and with 100, none of the 48 trials released a group or a cell.

## Searching a whole log

The missing queries are now partitioned by the nearest of about sqrt(n) of their own signatures. A row scans the partitions
in the order of their pivots' distance, and stops once it has a match. A row without one still scans them all, so exactly
the same rows are recognized: on 100,000 queries the shares agreed to five digits, in 0.3 to 0.5 s on 4 cores in place of 8
to 14 s on one. The signatures are stored by word, so the distances vectorize, and 2,048 rows share each block while it is
in the cache.

`python -m benchmarks.client.reembedding --rows 2000000 --whole-log`, shuffled, on 4 busy Zen 5 cores:

| World | Cosine | Seconds | Recognized |
|---|---|---|---|
| default | 0.99 | 19 | 100% |
| default | 0.9 | 44 | 98.8% |
| anisotropic | 0.99 | 35 | 99.77% |

Stopping by the triangle inequality, which always finds the nearest query, took 123 s in the second row and recognized no
more. The anisotropic share is below the 99.8% measured on smaller logs, and was 99.80% with other noise. New rows in such a
log remain quadratic.

Rejected without building: predicting the next match from the log's order fails for a shuffled export. Hashing on sampled
bits needs over 100 tables, 1 GB or more, to reach 99.8% at 29 bits. Sixteen keys of 16 bits find only 92%.

## Cost

The table lookups take 0.14 microseconds per row at 2 million rows. For a small increment, building the table would
dominate the round, so the known signatures are scanned for the new rows' keys instead: 0.03 s against about 0.5 s.
