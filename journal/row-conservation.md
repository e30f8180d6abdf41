# Keys and digests identify a row, and similarity only holds one

## Problem

Three searches merged a row into an earlier query: a signature within 6 bits, an equal `query_id` within 64, and a missing query at any clear distance. They ran before the declared key and beside the text's digest. A merged row is a repeat, and a repeat of a frozen evaluation changes nothing, so templated rows vanished without a count.

The same merges kept edited copies from being released twice. So they could not simply be deleted.

## Design

| The row | Result |
|---|---|
| Has a known declared key | That key's query |
| Has a known text, or without a text a vector within 6 bits | A repeat of that query. With a new declared key, the signature must be equal |
| Has a new declared key, or a new text under `row_identity = "embedding"` | New |
| Has a new text with exactly the vector of a present one | New: texts that differ only in names share a vector |
| Is similar to an absent row, and has its model, values and timestamp | That row, one for one. The sums are the same either way |
| Has no text, and the ID and a similar vector of a query that lacks its model | That query, with a new evaluation |
| Is feedback, or similar only to feedback | The same query with an equal ID, and otherwise new |
| Is similar in any other way that used to merge it | New, and held as `similar_rows` |

The searches stay, but only propose a query. Rows of one window are compared through a small second table, because the insertion used to merge them unseen. A doubtful row is withheld before it is grouped, so its hold needs no second read of the log, and no load of the whole ledger.

## Options

| Option | Result |
|---|---|
| Release every new text | Not built. It releases an edited copy with a later timestamp, which the merge had stopped |
| Hold every wide match | Not built. A vector log that is embedded again would lose all its sums until the firm answers, and afterwards too |
| A new text replaces an absent one if their values agree up to rounding | 1 of 20 generated seeds merged two different rows by chance. Texts now need their timestamp, or two of: the ID, the exact score, the exact cost |
| A wide match of a missing query may add a model without an equal ID | That is similarity alone. Removed |
| Stop holding once the firm has explained the absent row | Not built. An excluded row that returns edited would be released |

## Measurements

`test_rows_are_conserved` failed in all 32 histories before, and passes. In 2,000 histories with rewritten copies (`python -m benchmarks.client.copies`), none releases a copy that 0.4.0 withheld, and 6 withhold one that it released. 191 of them hold a new row, against 91.

A first pass over 500,000 rows of dimension 256 in memory, in CPU seconds on one thread of a busy machine. Three runs each, with both versions at the same time. This includes the recorded [periods and prices](row-periods.md).

| Rows have | Before | After |
|---|---|---|
| Only vectors | 3.04 to 3.20 | 3.23 to 3.39 |
| IDs and timestamps | 2.87 to 3.47 | 3.50 to 3.69 |
| Also texts, and a declaration | 3.06 to 3.55 | 3.66 to 3.91 |

## What remains

- Rows that 0.4.0 has merged stay merged, because the ledger recorded their digests under the wrong query.
- Feedback and a logged row with similar vectors and equal values still count as one request.
- With a declared key, a noisy repeat of a vector under a new key is its own query. An erasure of the first does not cover one that was logged before it without the erased label.
- [Copies that rewrite their keys](bug-rewritten-copies-are-released-again.md) are released again.
