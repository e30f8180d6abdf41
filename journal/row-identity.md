# The firm states row identity, and doubtful rows are held

## Problem

A released row can return with an unrelated vector, because its text was redacted or it missed a change of the embedder. Released again, it is in two groups and two cells. Release 0.3.4 looked for such rows with about ten statistical rules (value runs, histograms, five rounding modes, 64 random splits), and withheld a match for good. 37 of the journal's 368 bug files were about those rules (model-labelled).

They could not converge. A checklist with fixed costs and a regraded copy give equal bytes, so each patch moved the error from one to the other. An append-only log with unique IDs, later timestamps and fixed costs lost its whole second matter. The firm knew the answer all along.

## Design

| Fact | Who records it |
|---|---|
| A text is this query, whatever its vector is now | The ledger, as a keyed digest of the unfiltered text |
| This column is unique and never rewritten | The firm, with `row_identity`. The client verifies that it is complete and unique |
| A feedback row is new | The node: it is never held |
| These doubtful rows are new, or rewritten | The firm, with `holds resolve` |

The reasons for withholding a query are independent bits, so that ending a hold cannot undo an erasure.

Rows are grouped while the log streams, but a hold needs the whole pass, to know which rows have left. So a pass with a hold dissolves the groups that it has just made, and reads the log again if they had other members. A false match used to retire its group, and 19 other queries with it.

A pass that holds every row has nothing to release, and used to be discarded. It is now committed, or there would be no hold to answer.

## Options

| Option | Result |
|---|---|
| Trust `query_id` without a declaration | Rejected earlier in `query-identity.md`: row numbers repeat, and anonymizing can renumber |
| A prototype of 20 lines: hold without a later timestamp if rows left or a key is reused, or if most rows repeat a rare value exactly | Of the 80 test histories with copies it released 2, both beside their originals, with rounded or binary values. Without the rule for departed rows it released about 20 more |
| That, and one search for repeated runs over seven forms of the values | Chosen. It holds the copies of all 80 |
| Exempt short runs with one change of value, to spare sorted logs | It held about a third fewer honest rows, but released 2 histories that 0.3.4 withheld. Dropped: a hold is reversible, and a release is not |
| Exempt rows with a fresh `query_id` from the rule for departed rows | Not built. It is the guess that the declaration replaces |
| Merge texts that share a vector into one query | Simplest, but a checklist would give evidence only from its first matter. They stay distinct, unless the new text replaces the old one, and the rule for near copies keeps them from filling a floor |

At a change of the embedder, rows of a vector log were linked by runs of scores. They are now linked by the declared key, a unique ID, their exact values or the whole log's order, and the others are held.

## Against release 0.3.4

4,000 generated histories of two passes, with 100 to 1,000 rows. They vary the precision of scores and costs, IDs, timestamps and sorting. In 2,396, a part of the log returns with new vectors: beside or in place of its originals, possibly edited, shuffled, renumbered and with new timestamps. No log declares its identity, and no hold is answered.

| | 0.3.4 | Holds |
|---|---|---|
| Copies released again, of 480,850 | 120,888, in 822 histories | 54,457, in 307 |
| Unsorted honest logs without row numbers that had a row withheld, of 605 | 0 | 2, until answered |
| Honest logs that are sorted by a value, or reuse row numbers, of 999 | 30, for good | 598, until answered or declared |

In 3 histories, 0.3.4 withheld copies that are now released. In each, it had withheld every honest new row as well, because two sorted logs looked alike. The copies were 2 to 30 rows with flat costs beside their originals.

These are not held-out figures. Each of four sets of 4,000 histories showed one to four real gaps, which I closed before the next: a run length sized for the whole ledger instead of the departed rows, a key without the model, and too few rows for a significant match. So other rare histories that only the old rules caught probably exist.

My wrong guess: that a sample without two equal values shows that they never collide. With 100 rows of rounded values it held a row in 24 of 642 unsorted honest logs. Estimating the chance of a pair from its two columns removed those, and lost shuffled copies with one exact column, until a count of exact matches brought them back.

A round that adds 5,000 rows to 500,000, in CPU seconds on one thread, three alternating runs:

| 0.3.4 | First version of the holds | With hashes of runs by doubling, a filter in place of sorting, and chance estimated from 50,000 rows | With `row_identity` |
|---|---|---|---|
| 3.0 to 4.1 | 5.0 to 5.7 | 1.0 to 1.3 | 0.8 to 1.0 |

The digest first folded only case and spacing. An overlapping export in another Unicode form then had new digests and equal vectors, and 741 of its 1,000 rows were released again. It now covers only the words, and texts that share a vector are held if they also share their values.

## What nobody recorded

| History | The log | Right answer |
|---|---|---|
| A few rows were copied with a new text, a new ID and a later timestamp | New rows with ordinary values | Withhold them |
| The firm asked new questions | The same | Release them |

Holding every new row would stop every firm, so the client releases them. The same holds for a copy without ID or timestamp beside its original. A firm that anonymizes rows must rewrite them in place, and keep their key.

## A false alarm

The linear-combination test once isolated two queries. Its histories answered `--new` to every hold, and 53 held rows were copies that had missed a change of the embedder. The client had held them correctly. A wrong `--new` is a leak, which is why it cannot be undone and the command says what it means.

## Sorted logs, again

The 3 remaining histories were no accident of one set. On the 6,400 or so sorted histories of all four sets, 14 released copies that 0.3.4 had withheld, and half of the honest sorted logs without row numbers were held.

| Rule for the length of a run | Histories that only 0.3.4 withheld | Honest logs held, of 1,776 |
|---|---|---|
| Double it until the old rows repeat no run | 14 | 891 |
| The shortest such length | 2 | 1,322 |
| That, with chance taken from neighbors, as two sorted logs are aligned | 11 | 203 |
| The shortest length only for a column of two or three values; chance from neighbors only if every new row has its own key and no row has left, or the run has 96 rows and 5 changes | 2 | 486 |
| That, with three quarters of the old rows in one run in place of the 96 (chosen) | 2 | 343 |

Doubling had stepped from a length that was too short to one that exceeded the log. The 96 rows were counted over overlapping runs of different alignments, which any two sorted logs have.

On 4,000 new histories, with the rules fixed beforehand, none releases a copy that 0.3.4 withheld. Copies are released in 285 of their 2,363 histories with copies, against 810. Of 441 honest sorted logs without row numbers 84 are held, none of them with a timestamp for each row, and of 643 unsorted ones none.

The two that remain among the 16,000 have 6 copies each, with new IDs, beside their originals. In one they are shuffled, repriced and restamped, with binary scores, which is the case under "What nobody recorded"; 0.3.4 withheld all 300 honest new rows with them. In the other they keep their order, their date and their grades, and have rounded costs. At a chance of 1 in 1,000 for a hold, a run of grades needs 7 rows there.

## Sorted logs without keys are always held

| History | The log | Right answer |
|---|---|---|
| A second export of new queries is appended, sorted by cost like the first | Rows whose costs rise as the earlier ones do, each close to an earlier cost | Release them |
| Some of those rows are redacted copies, with rounded costs and new grades | The same | Withhold them |

In a sorted log, the sorted column of any few rows repeats an earlier run, so it shows nothing. The search then held about half of the honest logs and missed short runs of copies, and
each change of its lengths moved one error into the other. The search now does not run if the earlier rows are sorted and not every row has its own key: all new rows are held, and one
declaration ends that for good. This holds the copies of the second history above, the one with a date and grades. The generator of the 16,000 histories was not kept, so they were not run again.

A column is sorted if it changes 8 times as often in one direction, in parts of at least 50 rows. The second condition spares conversations, whose costs rise with each turn. A column with
fewer than 9 values is left to the search.

The first of those two histories remains, as does a single rounded copy with a new key beside any log. It is the case under "What nobody recorded": the same bytes are an ordinary
appended row, which must need no answer. `test_one_rounded_copy_beside_its_original_is_withheld_only_if_it_keeps_its_key` has both. A [third opinion](privacy-limits.md#third-opinion) did not accept that as inherent, so it is a known issue.

## A reused key always holds

From 32 rows on, rows with the keys of earlier queries were released if they had later timestamps and other values, as restarted row numbers do. Regraded, repriced and restamped copies have the same
bytes, and were released although they kept their IDs. The exemption and its comparison of rounded values are deleted. A log whose row numbers restart is now held until the firm answers or declares `timestamp`.

## Held rows lost their clusters

A held query kept the cluster of its first read. That cluster had no live member, so the next pass merged it, and the rows were released under another topic's centroid: after an erasure, 1,998 queries
under one. A query that is released from a hold is now assigned again, as a new one is.

## What could still be deleted

The client's target was 12,037 lines, its size in 0.3.4. It has about 15,900. Vulture finds no unused function in it, and a search for repeated runs of 4 lines finds only parameter lists and declarations. Each large part
that remains has a price:

| Part | Lines, about | Without it |
|---|---|---|
| The partial ledger and its totals | 800 | Every round loads the whole ledger. It is no second copy of the rules: both passes run the same code |
| The search for repeated values | 230 | Either copies beside their originals are released, or every undeclared log is held in each round |
| The search at any distance, for a log that is embedded again | 170 | A log without keys loses its evidence to a noisy embedder, and is released twice if it also gets new timestamps |
| Corrections | 200 | A corrected log loses its cells for good. No recorded fact replaces them, because they decide what a difference of sums reveals |
| Renamed models | 170 | A new alias loses the model's evidence |
| The Bloom filter of the query index | 41 | Tried: with the partial ledger's filter in its place, 20,000 new rows against 2 million took 0.15 CPU s in place of 0.023, and 200,000 took 1.0 in place of 0.2. Reverted |

All of these together are 1,600 of the 3,800 lines.

## The causes of a hold

| `cause` | The row |
|---|---|
| `departed_rows` | Has no later `timestamp` or `table_version` than rows that have left the log |
| `reused_key` | Has the `query_id` or `timestamp` of one earlier query, or the `query_id` and the unique score of an absent one |
| `repeated_values` | Is among rows that repeat earlier scores or costs, as a checklist with fixed costs or a sorted export without unique keys does |
| `near_copies` | Has no ID or text, and is the third or later of queries within [about cosine 0.98](bug-noisy-copies-fill-a-cell.md) that would share a cell |
| `replaced_model` | Replaces its query's row of another model, with other values. This also applies with a declaration, unless the row's key is new |
| `before_upgrade` | Was withheld as a copy by an earlier release. Without timestamps, its range is that of the passes |

## The tracer and copied cells

The privacy test skipped a history in which the client took two models for aliases, because its tracer could not decode a copied cell. The test now states the cells of such a model to the tracer, which
requires each sum to be one of whole cells. `TokenHistory` also replays one model's queries on another: with the rule for overlapping cells removed, 34 of 60 histories show a leak, against 1 before.

Together they found a bug at once. A cell was live under two names of a model, and a raised floor merged one of the two with a cell of 7. The difference of the two models' sums was that cell, below the new floor of 8. Such
cells no longer merge. The test runs without the rounding of costs, which the tracer cannot decode; exact sums show at least as much.
