# Moving existing federations to the name filter

## Problem

The filter must be the default for federations that have uploaded unfiltered centroids. A change of the embedder releases
each group again with exactly its members, so the old mean minus the new one is the mean of the removed words, without the
background that hid the smaller matters.

## The difference

`python -m benchmarks.embedders.upgrade_difference`, 48 firms of 2,000 to 10,000 rows, seed 301. The operator decodes
`old - weight * new` and gets the best of four weights and two decoders, which lifts every later row by a few points.
Shares are for matters of 1, 5, 25 and 100 queries. Noise is per coordinate and query, so a mean of n gets it over √n.

| The operator holds | Names decoded | A guess beats a decoy | Regret x 1,000 |
|---|---|---|---|
| The old upload alone | 5%, 5%, 7%, 91% | 52%, 52%, 59%, 98% | 61.5 |
| And exact new means | 6%, 8%, 18%, 96% | 52%, 55%, 68%, 99% | 62.0 |
| And their 16 principal axes | 6%, 7%, 12%, 93% | 52%, 55%, 64%, 98% | 69.9 |
| And noise of 0.05 | 8%, 9%, 13%, 92% | 54%, 55%, 60%, 98% | 60.8 |
| And noise of 0.1 | 5%, 8%, 10%, 90% | 52%, 56%, 57%, 97% | 62.8 |
| **And noise of 0.2** | 4%, 5%, 9%, 88% | 51%, 54%, 59%, 96% | 64.6 |

On seed 1, where it was first chosen, 0.1 was the least noise at which matters of 25 returned to the old upload's level: 10%
against 11%, and 26% with exact means. I expected the exact difference to show every name. It does not, because it also
holds all other matters' names, numbers and rare words. The regrets are of a table without a linear term, which is more
sensitive to noise.

That held only on average, so the noise is now 0.2: see [the bug](bug-upgrade-difference-shows-a-name.md).

The noise applies to released groups whenever a ledger moves into a filtered space, because the firm's list has changed
since they were frozen. Its seed is a hash of the members' vectors, so a preview has the same bytes as the upload. Later
groups are exact.

Not built: dropping all old evidence, after which no round reaches 60% until the logs have grown again; sending the old
means on, which repeats the names in every upload; and new groups, whose differences from the old ones break the floors.

## Without a step for anybody

- **The store's migration** changes the space in the change log's baseline. As a command, the migration of an old disk
  would have outranked a later `set-embedder`. It refuses an unfinished round, and no table reuses an old upload.
- **The table is published again under the new space**, once the coordinator has caught up. It routes filtered vectors as
  well (-0.0002 on RouterBench). Waiting for a round would deadlock a federation that uploads feedback: its nodes would
  filter only after a round that their unfiltered rows cannot enter.
- **Clients need no consent for the default list**, and only for that one. An operator's list of one word would show that
  word better than no filter does.
- **Old uploads are deleted on command**, not by the migration, because that cannot be undone.

A live run from release 0.3.4, with a node, a blend and feedback, kept all 2,000 text rows, and its 180 audit records
replayed.

## What went wrong

- A log in another language lost every word, so its groups became near copies and were retired for good. A conversion that
  would lose over half of them is now refused.
- Earlier ledgers have no text digests. A query whose row was erased, excluded or archived at the first upload was
  forgotten, and 173 to 186 of 300 such rows were released again when they returned. Each later text is now also embedded
  without the filter, and compared with those queries' old signatures. A transformer would run twice for that, and an
  endpoint would receive the names, so their cached vectors of the old space are kept instead, if such a query exists.
- A firm with only old feedback could build no blend, so its `party_list` never reached its nodes. Nodes
  [no longer need the list](feedback-excerpts.md).

Old feedback has no text to embed again, so its sums end. Ready vectors are not touched.
