# The release ledger

## Problem

"Every centroid summarizes at least 20 queries" does not survive a second round. In an experiment before this code
existed, the centroids of 20 queries and of the same 20 plus one gave back the added vector to within 1e-7, and float16
did not hide it. Fifteen copies of one query and five others gave a centroid at cosine 0.99 to that query.
`test_client_without_its_ledger_leaks` shows the first leak with this summarizer: two fresh ledgers over 200 and 201
rows leak in the embeddings, the quality sums and the cost sums.

The starting design froze disjoint groups (20 queries) and cells (5 evaluations) and sent only sums of whole ones. This
entry records where the implementation had to decide more, or differently.

## Decisions

**One vote per query and model.** If a cell counted rows, 1,000 repeats of one query and four others would reveal that
query's mean score. Repeats are averaged. It also gives an evaluation an identity that no reordering changes. The price:
a firm with many repeats gets less credit toward coverage than its row count.

**Retirement by absence is not permanent.** The design retired a group for good when most of its rows had left the log.
Then one run on the wrong file, or on a half-written export, would destroy a firm's evidence forever. Sending a frozen
sum again reveals nothing, so liveness is recomputed in each pass, and only erasure and exclusion are permanent.

**"At least 5 values changed" is not a safe rule for corrections.** Two counterexamples, found while writing the checker's
specification:

- A cell of six has five costs divided by 100. Its sums are `100a + b` and `a + b`, which give `b`.
- One correction changes five values, and a second reverts four. The first and third sums differ in one value.

A correction is accepted if no ratio shared by two or more values leaves 1 to 4 others, and only once per field, unless
all values change by one factor. A cell that is mostly edited and cannot be corrected is left out, so cents entered as
dollars never stay in an upload merely because of the rule. Differences under 0.006 in quality or 2% in cost count as
rounding; without that, a CSV export with fewer decimals would look like an edit of every row.

**Models that left the pool are still read.** Otherwise queries evaluated only on a retired model seem to have left the
log, their groups retire, and the centroids that other models' cells need disappear with them.

**The maximum age is off by default.** Any default would silently drop an archive with old timestamps, which is what a
firm brings on its first day. Rotating the log fades evidence as well. Its gain under drift was not measured.

**A preview is not recorded.** Recording would freeze groups that the confidentiality officer may then reject. Instead the
pass is deterministic, and `--approved-digest` refuses anything but the previewed content.

**The ledger's digest at the coordinator is random.** A sequence number alone cannot tell two copies apart that both
advanced from 3 to 4, and a hash of the ledger would be a function of private rows.

## Storage

The ledger of 2 million rows is 244 MiB. Arrays are cut into 2 MiB blocks named by their hash, and one manifest, replaced
atomically, holds the header and each array's last partial block. Saving took 0.15 s after the first round and 0.04 s
after a round with 1% new rows. A small ledger is a single file, which keeps the number of fsyncs per summary constant.
SQLite was considered for its transactions and not built. Group means are int16, an error of 1.5e-5 per coordinate.

## How it is checked

The checker sees only bytes. Each query owns an embedding coordinate and each value a power of two, so every transmitted
sum decodes to its exact set. "Every class of queries that always occur together has 20 members" would be a sufficient
test, but it rejects safe histories, such as sets that overlap in one query. The checker searches the row space instead.

The property test found no leak. It did find a crash when a ledger's first window had a single row. The fault campaign
found the worse bug: after a reset, 21 empty clusters remained, 330 new queries spread over them at under 20 each, and the
firm had nothing to release. A large rotation did the same. Now, if over a third of the queries wait in clusters below
the floor, those clusters are merged in the same pass.

## Why a series of uploads keeps the floors

The ledger freezes disjoint groups and cells, and every transmitted value is a sum of whole ones.
`tests/unit/client/test_release_privacy.py` searches all linear combinations of generated uploads for one that covers too few queries.

| Attempt to isolate a query | Defense |
|---|---|
| The filter, the embedder or the table changes | A group is embedded again only for a new embedder or allowlist, with consent and noise. A cell's offsets are computed once |
| Copies of one query fill a sum | They count once toward a floor, and have at most two votes. No group's mean is within cosine 0.99 of a member |
| A row returns, rewritten | It is recognized or held |
| Costs, scores or prices change | A corrected cell is retired, unless the change keeps the floor. No cell spans a known price change, and a later one scales all cells by one factor |
| A ledger is lost or restored | The coordinator and the client's memory-backed storage hold its sequence number. With neither, a person must confirm it |
| One row dominates a sum, or two models' sums differ by one prompt | A cost or an answer above 95% of its cell joins a larger one. Cells with input tokens hold the same queries or none in common, and no such prompt. Other dollar sums are rounded if two models' costs lie on a line. A cell that has sent dollars never sends tokens |
| A floor is raised | Old groups and cells are merged until they meet it. Earlier uploads cannot be recalled |

## Confirming a ledger after a restore

A restored coordinator may have lost the firm's last upload, so the client also keeps the coordinator's record in
`/dev/shm`. If a reboot or a new container has lost that too, the first upload after the restore fails with
`ledger_unconfirmed`. Run `confirm-ledger` if the state directory was neither restored nor lost, and `reset-ledger`
otherwise.

## The ledger's rules in 0.4.0

| Term | Meaning |
|---|---|
| Query | Rows are one query if they have the same text or declared key, if their embeddings are nearly equal (from about cosine 0.999 on), or if they share a `query_id` and are similar. Texts that differ only in removed words are distinct, and count once toward a floor. |
| Evaluation | One query on one model. Repeats are averaged into one vote, and `counts` counts votes. |
| Group | At least 20 queries whose embedding sum is frozen. Its mean is never within cosine 0.99 of a member: such a run takes in other queries, or waits. Members within cosine 0.985 of each other count once toward the 20, which covers copies within cosine 0.997 of one query. |
| Cell | At least 5 evaluations of one model whose quality and cost sums are frozen. Members within about cosine 0.99 of each other count once toward the 5, and have at most two votes for each time that they count. A cost above 95% of the sum joins a larger cell or waits, which understates a very heavy tail. |
| Cluster | The groups and cells that are added up into one centroid. There is one per 40 queries, up to 256. Clusters merge but never split, and a new topic gets a new cluster. |

A query is in at most one group and an evaluation in at most one cell, forever. An upload holds only sums of whole
groups and cells.

| Change to the log | Next upload |
|---|---|
| New rows | They wait in their cluster until they fill a group or cell. In the first upload that holds a model, its rows that cannot fill one share a cell with the nearest clusters. |
| New rows with a `table_version`, or any new rows once over a tenth of the ledger's rows have left the log | Those that cannot fill a cell in their cluster share one with the nearest clusters, unless their topic is new to the firm. |
| The oldest rows rotated out of a log that has routed rows | Their sums leave `counts` and the other totals, but stay in the centroids and in `period_sums`, unless `--expired-rounds` limits that. |
| The same texts embedded again, without `query_id` | Unchanged, [within the limits of recognition](../docs/privacy.md). |
| A few rows deleted or edited | Unchanged. Use `erase` to remove a row's contribution. |
| Most rows of a group or cell gone in any other way | It is left out, and its other rows are not released again. It returns if the rows do. |
| Costs or scores corrected | A cell takes the new values if at least 5 changed, unless a factor or a new scale applies to only a part of it. Otherwise it is left out once most of its values differ. Only a change by one common factor can be repeated. Token counts are never corrected. |
| Rows erased or excluded | Their groups and cells are left out for good. Withdrawing 3% of the rows at random leaves about 82% of the evaluations, some of them under the nearest remaining centroid (`python -m benchmarks.client.withdrawal`). |
| Rows credited to another model, as by a new alias | A cell moves to that model whole. It is left out if only some of its rows move. |
| A model's price changed | Unchanged, and the log is not read again. No new cell spans the change. A row's time is its `timestamp`, else its `table_version`, else between the previous upload and the run that first read it. |
| A price change was backdated | Token sums are unchanged. The dollar sums that one upload froze are scaled together: to the firm's usual costs if the change falls within their time. |
| A model retired | Its column is dropped, and the other evidence stays. |
| A floor raised | Smaller groups and cells are merged within their cluster. One that cannot reach the floor waits for new ones. |

A round reads only new files, new row groups, and the new lines of an uncompressed UTF-8 CSV or JSON Lines file. Any other
changed file is read whole. A file with an unchanged inode, size and change time is not hashed again. If a file is rotated or replaced
during a run, the client lists the log again, up to twice. [Client performance](../docs/performance/client.md) lists what costs more.
