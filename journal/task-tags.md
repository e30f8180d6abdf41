# Task tags

Figures are 1,000 times the regret on varied legal text, seed 1, with 14 tasks, unless stated. The prototypes used plain
k-means, true costs and no atoms. `python -m benchmarks.alternatives.task_tags` runs the coordinates and the pure cells with the real client.

## The problem

In an earlier experiment on three public data sets, the caller's tag changed the spend at equal quality by factors of 0.99, 0.67 and 1.02
with 60 firms, and of 1.05, 0.63 and 1.17 with ten. So a tag can save a third, and must earn its weight. It must also cost nothing where it is
uninformative, and where a request has none although the logs do.

## Options

| Design, 400 firms | True tags | A request without one | Random tags |
|---|---|---|---|
| No tags | | 31.5 | |
| The tag as 14 more coordinates of length 0.15 | 24.8 | 34.1 | 31.6 |
| Of length 0.4 | 26.3 | 41.6 | 39.1 |
| Cells split by task, if both parts keep the floor | 25.0 | 31.5 | 31.5 |
| Each cell counts every tag | 24.4 | 31.5 | 31.5 |
| **Each cell counts the tag of one member** | **23.2** | **31.5** | **31.5** |

**Coordinates** need almost no new code, and did better than we expected. But the linear term then learns the task from the tag and no
longer from the words, so an untagged request loses 8%. Longer coordinates split the clusters by tag, whether or not it matters. A change to
the list would also be a change of the embedding space.

**Split cells** work for large first logs only. We tested two harder cases. *Hidden* tags have an effect of 0.35 logits and are independent of the text,
which gives 73.8 without tags. In a *stream*, rows arrive a few at a time, so each cell is frozen with its first five rows.

| Design | Hidden | Stream | Hidden, in a stream | 60 firms (42.3 without tags) |
|---|---|---|---|---|
| Cells split by task | 41.9 | 28.2 | 73.8 | 37.0 |
| Each cell counts every tag | 30.5 | 23.3 | 29.0 | 37.0 |
| One member's tag | 33.3 | 24.8 | 32.0 | 36.1 |

A federation that starts to tag after its first round has only a stream, so split cells would learn nothing. Counting every tag needs a
record of variable size in the ledger and in the upload. One member's tag is a key and a count, and keeps nine tenths of that gain.

## The design

- **The client's clusters and totals ignore tags.** Within a cluster and model, rows are ordered by tag before they are cut into cells, so a
  large log gets nearly pure cells. A cell names the tag of its middle member, and counts the members that have it. The middle member is an unbiased
  draw, whereas the most frequent tag would hide rare tasks.
- **The ledger stores a hash**, and the list applies only at a release. An unlisted value never leaves the firm, and a longer list uses old cells.
- **The builder fits the tags last**, to the finished table's residuals. The table's other terms already hold what the words show of the task, so the
  covariate is the tag less its linear prediction from the embedding. A tagged query gets the tag's score, less slopes that take that prediction back.
- **That prediction must be shrunk** like the linear term. With penalties of 1, 10, 50 and 150 evaluations, counting every tag gave 27.1, 26.1, 25.1 and 24.7.
- **A test across firms decides** whether the table has effects at all. Its statistic sums the products of different firms' gradients, so it
  needs no model of the noise, and two firms cannot pass it by their weight. Three firms could never reach significance, so below 8 firms each is split by centroid.
- **Routed rows** have offsets that include the tag's effect. Without that, a model that gets its best tasks would seem to improve. Each cell records what
  the table attributed to its tag, so the next fit can add that back.

## Privacy

A count of a tag is a sum over a whole cell of at least 5 queries, like a sum of binary scores. It can be 1, and then shows that some query of that
cell had the tag. No centroid is split. A tag belongs to its query, so two models' cells with overlapping queries could be subtracted. Such cells
send no tag, by the rule that already guards their prompt tokens. The test of linear combinations finds that leak when the rule is off.

## Results

With the real client and builder and without atoms:

| Firms | Seed 1 | With tags | Seed 2 | With tags |
|---|---|---|---|---|
| 40 | 44.9 | 36.0 | 85.0 | 54.0 |
| 150 | 36.0 | 26.9 | 49.4 | 35.9 |
| 400 | 31.3 | 22.5 | 42.8 | 31.0 |

With 100 firms, dollar sums and the real client, the alternatives give:

| Design | True tags | A request without one | Random tags |
|---|---|---|---|
| One member's tag | 30.1 | 39.5 | 39.5 |
| Only the cells of a single tag | 34.0 | 39.5 | 39.5 |
| Coordinates of length 0.15 | 34.6 | 39.9 | 38.5 |
| Of length 0.4 | 29.6 | 42.1 | 44.9 |

On RouterBench, with the names of its data sets as tags, 18 splits of ten firms change the score by -0.0003 ± 0.0002: -0.0005 from
the effects on quality, and +0.0001 from those on cost. Its embeddings already tell the data sets apart. `docs/policy-results.md` has the reported seeds.

## Wrong guesses

- We first gave all firms the same order of tags in equally numbered clusters. Neighboring tags then shared cells too often, and one estimate in a test was
  0.05 too high. The order now depends on the firm too.
- We expected that counting every tag would be an upper bound. It loses to one member's tag in a first log, because an upload merges a centroid's
  cells with equal keys, and the merged shares hardly vary.

## Fitting the effects in 0.4.0

A [tag's](../docs/decisions.md) effect on each model's quality and cost is fitted last, to what the table leaves unexplained.
The table holds it only if different firms agree on it. Flagged firms are left out, and the limit for two sources applies.
