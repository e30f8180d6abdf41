# A benchmark of a whole year

Code: `simulation/{year,events}.py`, `benchmarks/year/`. Results: [learning-in-operation.md](learning-in-operation.md).

## Problem

The policy benchmark scored one table on one frozen log, where it won 400 of 400 firms. A closed loop in another simulator,
with 60 firms and 16 rounds, showed what that hid. Regret times 1,000 was 5.6 in an unchanged world, 14.2 when a model
improved, 31.8 when a good model joined, and 48.5 when firms differed. A window of 6 rounds gave 18.8. Pricing the prompt's
length took regret from 18.8 to 11.8 in one world and from 15.6 to 9.0 in another.

The centralized baseline was also too weak. It had regret 16.4 where ridge on the pooled logs had 7.6 and the table 3.5.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the policy is driven | Parquet files, ledgers on disk and the public functions | Arrays in memory would be faster, but the floors and the ledger were two of the causes above |
| Exploration's cost | The expected regret of both choices on fixed test requests, weighted by the rate | The routed traffic itself: a small firm has about 20 requests per round |
| A firm's own router | Fitted to the log that the firm really has, with fedrouter's routed rows | Its first log alone, which is weaker: it never sees the models that the federation found |
| Pooled baseline | Shrunk cluster means with ridge slopes, of which plain ridge is one candidate | Plain ridge alone |
| Bandit | Our vectorized LinUCB with forgetting, 36 settings at once | The `paretobandit` package, which is no stronger and much slower; see below |

With the earlier builder, 24 firms and a model that gets worse, mean regret over 7 rounds was 55, against 35 for pooled
ridge and 64 for the bandit. So the benchmark did show the problem.

## The bandit against the published package

`python -m benchmarks.year.bandit_package --seeds 301 302 303` runs the policy class of `paretobandit` 0.1.1 on the same
features, requests and grades: 24 firms, 16 rounds, no event. It learns from each grade at once, where ours learns 20 times
per round. It gets each request's weighted cost as its penalty, because its own router knows only a list price. Both are
tuned, over 12 and 36 settings, and both chose the same one in every world: width 0.3, no forgetting, penalty 300.

| Seed | Ours | The package |
|---|---|---|
| 301 | 51.5 | 51.8 |
| 302 | 40.4 | 42.2 |
| 303 | 36.3 | 35.7 |

Ours is 1% stronger on average, so the benchmark keeps it. Neither uses the budget pacer, since firms have a cost weight.

## The cost of the benchmark

A small year took 7 CPU-minutes. Its profile is flat: summaries 40%, blends 28%, routing with the compilation of kernels 21%,
and builds 7%. No function of the product has over 5% by itself, so the savings came from not repeating work.

| Change | Gain alone |
|---|---|
| Events share rounds 1 to 3 | 3 rounds per further event, with the same regrets |
| Pooled ridge keeps its clusters and adds the new rows, unless topics change or rows expire | It reads each row once, not twice per round |
| Pooled ridge is scored on at most 60,000 requests | Its predictions need no more memory with 400 firms than with 60 |
| The bandit's 36 settings run in 12 firms, and the best 5 in all | A third of the runs with 60 firms, and a sixth with 400 |

Real files would take 460 GB for 400 firms at full size. `benchmarks.year.streamed` writes none: a ledger needs only the new
segment, a blend's sample can be merged, and a period's summary uses the table that routed it, so one task can route, grade,
summarize and discard. Over three tiny rounds, its regrets equal those of the file-based loop in every digit.
Generating the logs again on demand was not built, because each round's blend would read all of them.

## A check in another world

A separate script with 40 topics, 12 models, 30 firms, binary grades, one growing file, and no timestamps or prices prompted
no change. One seed, regret times 1,000 without exploration's cost, on the builder of that day. Events start in round 3.

| Case | Round 1 | 3 | 4 | 5 | 9 |
|---|---|---|---|---|---|
| A cheap model gains 1.5 logits | 9.4 | 64.0 | 4.4 | 3.7 | 1.5 |
| A good model joins | 10.4 | 40.0 | 22.5 | 6.9 | 2.4 |
| A window of 4 periods | 9.4 | 7.8 | 7.5 | 7.2 | 5.1 |
| Routed rows are not marked | 9.4 | 7.9 | 7.4 | 6.3 | 4.9 |
| Firms differ | 43.5 | 19.7 | 12.5 | 10.7 | 6.7 |
| RouterBench, against the best answer in hindsight | 158.8 | 155.2 | 155.8 | 155.8 | 157.2 |

On the real data, feedback neither helped much nor hurt, and no change was reported.

One full-size year (`--event better --seed 301`) took 38 minutes with 6 processes, and each build 7 to 12 s. Its regret by round
was 1.9, 1.9, 1.9, 11.1, 2.3, 2.0, and then 1.8 to 2.0. At this size the blend is up to 0.09 worse than the shared table, which
probably comes from the noise of its sample of 32,768 rows. The improved model was reported in round 5, and again in round 9.
That run had a `thin_scale` of 0.55 in the builder, and was not repeated with the present 0.45.

## A year on real text

`benchmarks/year/routerbench.py` runs the loop on RouterBench's texts and answers. Its first run showed two faults that the
simulator had hidden: exploration cost 2.0 thousandths, and a model without traffic that gained 0.2 was not found in five
rounds. With bonuses per region and model, on three new seeds, exploration costs 0.6 to 0.9 and that model takes three to six
rounds. Feedback still does not improve an unchanged world there. Single tables vary by about 2 thousandths, and the pooled
ridge, whose settings are chosen on the test queries, leads by 0.8 to 3.6. The cause of that variation was not found.

## The method, the events and the baselines

`python -m benchmarks.year` runs 16 rounds through the Python API with default settings. In each round, every firm
summarizes its log, the table is built, and the firm blends it, routes a tenth as many new queries as its first log held,
and grades the answers. Learning has the results.

Firms route with a `cost_weight` of 3, 10 or 30. Models have list prices, and about half of a query's cost is for its
input. Prompt lengths are log-normal, with a standard deviation of 1.2 between queries and 0.5 between firms, and the
embedding does not show them. Regret includes exploration. `--events` selects what happens:

| Event | From round 4 |
|---|---|
| `unchanged` | Nothing changes. |
| `worse`, `worse-in-area` | The most used model loses 1 logit, everywhere or in the busiest practice area. |
| `better`, `better-in-area` | A model with about 1% of the traffic gains 1 logit. |
| `good-model`, `poor-model` | The fifteenth model joins, as it is or 2 logits weaker. |
| `prices` | The most used model's price triples, and that of a more expensive one falls to a third. |
| `new-topics` | 30% of every firm's traffic moves to three practice areas that no log held. |

| Event | For the whole year |
|---|---|
| `expiry` | A log keeps the rows of 6 rounds, so only routed rows are left from round 7. |
| `overrated` | The firms that tried the least tried model add 0.3 to its scores. |
| `firms-differ`, `groups-differ` | Each firm, or each of four groups, has its own preference for each model (0.5 logits). |
| `few-grades`, `one-percent-graded`, `third-ungraded` | Only 5% or 1% of the answers are graded, or a third of the firms grade none. |
| `no-token-counts` | Neither logs nor requests give lengths. |

`--baselines` adds three routers, or those named from `own`, `pooled` and `bandit`. All know the prompt lengths and list prices, and are tuned with the ground truth.

| Baseline | Method |
|---|---|
| Own router | The local router above, fitted again in each round to the firm's log, including the rows that fedrouter routed. |
| Pooled ridge | The same estimators with 512 clusters, on all firms' raw logs. |
| Bandit | Our implementation of ParetoBandit's method (arXiv 2604.00136), one per firm: LinUCB on 25 principal components with forgetting. It starts from the firm's first log, routes its own traffic, and learns 20 times per round. Of 36 settings, the five that do best in 12 firms run in all, and the best of those counts. |

`python -m benchmarks.year.bandit_package --seeds 301 302 303` compares that bandit with the `paretobandit` package, which is
in the `benchmark` dependency group. With 24 firms, the tuned package has 1.01 (0.98 to 1.04) times its regret.

The logs of a year take 0.7 GB at the default size, and would take 460 GB with 400 firms at full size.
`python -m benchmarks.year.streamed` runs the same loop without log files or baselines. At full size, it needs about
73 GB in `TMPDIR` for the ledgers, and three hours of one AMD EPYC core.

In one such year (`--event better --seed 301`), the logs grew from 174 to 436 million rows. Regret was 0.0019 in round 1,
0.0111 in the round of the improvement, and at most 0.0021 from round 6 on. By round 6, traffic had made 95% of the ideal
move. No unchanged model was reported, and the expected cost was within 0.4% in every tenth of the prompt lengths.

## A year against other routers, in release 0.3.0

The next table gives fedrouter's regret over a year as a share of that of other routers, which also learn in every round. It was
measured with release 0.3.0 (`python -m benchmarks.year --size SIZE --events unchanged --seeds 301 --baselines`).

| Other router | `small` (60 firms) | `medium` (eight times the rows) | `hundredth` (400 firms) |
|---|---|---|---|
| Each firm's own router | 0.11 | Not run | Not run |
| A tuned bandit with forgetting in each firm | 0.17 | 0.12 | 0.07 |
| Ridge regression on all firms' raw logs | 0.66 | 0.38 | 0.47 |

## A year on RouterBench, in release 0.3.0

The same loop also runs on [RouterBench](../docs/policy-results.md), with the default embedder and 40 firms that each
grade 200 answers per round, measured with release 0.3.0. The reference router knows each query's task and every model's current mean result on it. Cells
are 1,000 times the utility lost against that reference in rounds 5 to 16, so a negative value beats it.

```sh
python -m benchmarks.year.routerbench routerbench.npz routerbench_text.parquet --seeds 301 302 303 --baselines own pooled
```

| Event | fedrouter | Ridge regression on all firms' raw logs |
|---|---|---|
| None | -3.5 (-3.7 to -2.0) | -4.5 (-5.6 to -4.5) |
| The most used model gets worse | 1.7 (1.2 to 1.8) | 33.0 (26.8 to 46.8) |
| A model without traffic gets better | 9.3 (3.2 to 18.4) | 19.2 (11.6 to 29.1) |
| A good model joins | -1.7 (-1.9 to -0.8) | -3.4 (-4.6 to -1.7) |
| New topics appear | -1.9 (-3.7 to -0.7) | -3.9 (-4.4 to -3.5) |

Without an event, the firms' own routers lose 10.0 (7.6 to 14.1), and the later tables lose 0.6 to 2.7 more than the
first. The worse model and the new one are followed in one round, and the better one in three to six. No round had a
false report.
