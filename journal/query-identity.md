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

A copy that is missed while its original stays in the log gets a second vote. That isolates nothing unless many copies meet
in one group, which the cosine rule prevents.

## Cost

The table lookups take 0.24 microseconds per row at 2 million rows. For a small increment, building the table would
dominate the round, so the known signatures are scanned for the new rows' keys instead: 0.03 s against about 0.5 s.
