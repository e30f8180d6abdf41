# Learning from routed rows

## The problem

On one frozen log, the table of release 0.2.1 was good. In a closed loop, where each table routes the next rows, it was
not. These figures are from another simulator: 60 firms, 244,000 rows, 10% more per round, and a change in round 4.
They are regret x 1,000, as the mean of rounds 4 to 16.

| Change | 0.2.1 | With 2% exploration | Prototype |
|---|---|---|---|
| None | 5.6 | 5.3 | 5.3 |
| The most used model gets worse | 8.1 | 8.2 | 6.4 |
| A little-used model gets better | 14.2 | 14.2 | 6.8 |
| A good model joins | 31.8 | 26.6 | 7.6 |
| New topics take 30% of the traffic | 13.8 | 14.7 | 15.4 |

Old rows outweighed a change, and explored rows scattered over clusters, so that few cells reached 5. The prototype sent
one sum of residuals per model and round, and gave a changed model one offset. Its sums overlapped the frozen cells, so
subtraction could isolate single rows. It could not locate a change, and new topics caused false alarms. Discarding a
changed model's history was worse than doing nothing (16.4).

## The design

**Each evaluation is still in one frozen cell.** A cell now also has a period, a flag for routed rows and two offsets.
The privacy argument is therefore unchanged, and the linear-combination test covers every new sum.

**Offsets remove the selection.** The client predicts each new row with the shared table, and subtracts the prediction
for its cluster's center. The builder uses the cell's mean as a known offset of its regression. The row's
`expected_quality` is not used, because it may come from the firm's blend and has no reference point. Offsets are frozen
with the cell: recomputing them under each table would give an observer ever more projections of 5 embeddings. They are
rounded, because an exact sum of 5 known region scores could be decoded.

**Routed rows are pooled at once.** Those that fill no cell in their cluster are pooled along a Ward tree of the firm's
centroids, and the cell is credited to its members' medoid, with an offset relative to that. Naming all member clusters
would reveal counts under 5.

**A change shifts the old evidence.** Residuals against the previous table, net of firm effects, are averaged over 64
topics before and after each recent period. A Bayesian spatial scan weighs a common shift in all topics against one in
each neighborhood. The table stores only the period at which a change began, so that clients keep that boundary when
they merge old periods. Its size and place are estimated anew each round. A change below the reporting threshold, a log
Bayes factor of 6, is applied in proportion to its probability; for an improvement, that brings the traffic which
settles it. Such a step is limited to 0.35 logits. Without that limit, ten near-perfect cells from five firms once raised
a model by almost a logit, and the second table's regret rose to 23.8 from 21.0; with it, and with two evaluations at the
prediction added to each residual, it fell to 14.7.

## What each part gains

All runs below have 60 firms at a hundredth of the full size, 2% of the requests offered for exploration, and no blend.
Cells are the mean regret x 1,000 of rounds 5 to 8, for seed 1 and, where given, seed 2.

| Variant | Unchanged | Worse | Better | Good model |
|---|---|---|---|---|
| All parts | 10.8, 10.6 | 12.1 | 13.5 | 11.7 |
| No offsets | 20.7, 20.9, with false alarms | | | |
| No pooling | 12.0, 13.3 | | 23.5 | 19.9, never adopted |
| No change detection | | 16.5 | 24.4 | |

## What did not work

| Option | Result |
|---|---|
| Always leave out the two most deviating firms | A model with 100 rows a round has them from 7 firms, and its improvement was missed for 6 rounds. Those firms may now add 3 to the log Bayes factor and 30% to the size. |
| Give pooled cells 0.6 of their weight | 11.6, 13.2 and 10.9 against 10.6, 10.4 and 10.5 (three seeds, rounds 5 to 9) |
| Let a busy model's leftover rows wait for a narrower pool | 10.8, 11.0 and 10.3: no gain, and older cells |
| Offsets for the first log too, once a table exists | 3% to 5% lower regret in round 2 and none later, for a second pass over the whole log |
| Clusters of 30 queries instead of 40 | Better on one seed of three |
| Withhold rows of a new topic that fall into an old cluster | 16.7 against 16.8 on new topics (four seeds) |
| Shrink a thin topic's earlier level toward the others, also for a known change | The table already reflects that change, so the area came out too wide. It now applies only to a new change. |

## Two mistakes with new topics

A row of a new topic was predicted from the table's overall row, and its cluster's center from the nearest, unrelated
region. The offset was then pure error: a model with 2,600 samples was underrated by 0.09. Such clusters now get no
offsets, which lowered the regret of rounds 5 to 8 from 16.8 to 14.7 (four seeds).

A new topic's first cells mix subtopics that later tables route differently, which looked like a change of a model in
about one run of five. Such topics now have four times the tolerance.

## Calibrating the detector

The first version missed improvements in one practice area, measured one logit as 0.6 to 0.8, and had false alarms in 12
of 512 small rounds. [Exploration](routing-exploration.md) has the closed-loop figures of the changes below.

**It was too cautious and too credulous at once.** In unchanged worlds, the standard scores of recent periods had a root
mean square of 0.6, which wastes over half of the rows. Lower caps on a firm's weight gave 0.7, and a factor of 0.6 on the
variance gave 1.0. That factor was wrong for binary scores: RouterBench had 1.1 to 1.3, and one false step there raised a
round's regret by 18. The factor now follows the fitted dispersion, and is 1 for purely binary noise.

**Windows are the nodes of a tree.** There were about 600 neighborhoods with equal priors. An average-linkage tree has 127
nodes, and with priors by traffic and branch length, the busiest area has 0.09 to 0.17.

**False alarms had two causes.**

- One cell of 5 rows with a heavy-tailed cost was reported as a rise of 440%. The two trimmed firms were those that
  deviated most over all topics, and two others had larger outliers elsewhere. They are now chosen within the best window.
  Trimming only when there is evidence also saves most of its time.
- In `confounded`, the first logs really are biased for the cheapest model, so all routed periods differ from them. That
  gives log Bayes factors of 5 to 9.5. The threshold is now 9 instead of 6. In 300 rounds, the largest factor of an
  unchanged model exceeded 4 in 21, 6 in 8, and 8 in one.

A doubtful change is still applied, with a limit that grows from 0.2 logits to 1.1 at a log Bayes factor of 7. With prior
odds of 0.1, such steps cost 0.2 in rounds 5 to 8 of 12 unchanged worlds (11.3 against 11.1), so the odds stay at 0.05. A
sequential table takes no doubtful step, because it would keep it.

**Steps are underestimated even with thousands of rows**, at 0.79 to 0.98 of a logit. We suspect the graders' additive
offsets and the averaging of unlike queries, but did not isolate the cause. Traffic corrects an overrated model and not an
underrated one, so the latest improvement is applied two standard errors higher. The reported size includes that.

**On fresh seeds**, 3 of 279 small rounds and 1 of 186 others had a false alarm. Three were in `confounded`. We did not
inspect them, but the bias of its first logs is the likely cause, and it is not removed.

## Offsets as a channel

A table with a different extreme cost for each of 100 candidate queries read from one cost offset which of them a cell held,
in 20 of 20 cells. Winsorizing the members around their median failed: two decoy regions make the target the median, which
named it in 35 of 100 cells. Each member's offset is now clipped against its cluster's center, which no member moves. We did
not measure the clip alone. The run before it had regrets of 12.8, 12.4 and 11.7 in rounds 4 to 6, and the one after it,
whose exploration cost 0.16 less, had 12.5, 11.8 and 11.3.

## Without a previous table

The coordinator discards the previous table when a firm is removed. That also discarded the recorded changes, and a
model that had got worse regained its estimates. The builder now fits twice in that case, and finds the changes again
against its first fit.

## When a change is reported

A *period* is the time during which one table was in force. Each round compares every model's quality and cost before
and after each recent period, overall and by topic, and shifts the older evidence to the new level where they differ.
[Small rounds](../docs/learning.md) add up like one large round.

A change is reported once its Bayes factor reaches 1,000. Before that, an improvement or a new cost applies in part. A loss
of quality does not, because it would take away the traffic that settles it. Reports appear in
`fedrouter admin round show`, the console and `table.header.model_changes`:

From 8 firms on, a report must also hold without the two firms that deviate most, and from 4 on without one.

A price that the operator [sets](../docs/operations.md) applies at once. With token counts, one that nobody enters shows in the next
round's bills if it differs by 10%, and a cut only if fewer than three firms still pay in full. Without `output_tokens`, it
is detected like any other change. A large cut then takes two rounds, and only a request of typical length gets the right cost.
A retired model's changes apply again if it is added back.

## Which models are explored

A node offers 2% of its requests for exploration. An offered request goes to the allowed model with the highest utility
plus *bonus*, which is often the usual choice. The table has a bonus for each region and model:

| Model | Explored |
|---|---|
| A model without evidence | On every offered request, until the next table has its results |
| A model whose estimate is uncertain, as in a new topic or for this firm | Where the uncertainty could make it the best choice |
| A model with few recent evaluations, overall or in a busy practice area | Where it would win after a silent improvement of up to about 0.2 in quality |
| Such a model, if its latest results suggest an improvement | Up to about 0.35 behind the best, in the topics concerned |
| A model with almost no evaluations, in a cooperative with at least 125,000 graded rows per round | In a few regions, even if it is far behind |

## A cause of false reports

- Routed rows whose centroid mixes topics count toward no change if their firm has deleted its first logs. If they are most of
  the routed rows, they count toward a loss or a cost, but [not toward a gain](bug-mixed-centroids-report-false-gains.md).
