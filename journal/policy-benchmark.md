# The design of the policy benchmark

Regret is the number that the cooperative pays for, and it can be measured only where the truth is known. This entry
records how the worlds, baselines and scores were chosen, and where the benchmark misled us. Current figures are in
`docs/policy-results.md`. Figures here are from tuning seed 1 and from builders of the time.

## The problem

An early prototype was judged on one synthetic world: 400 firms, 384 topics, quality linear in three latent factors.
There, local routers had regret 0.085, the published two-pass method 0.021 at its best K, and the prototype 0.007.
Two observations showed that this was too little.

- With quality constant within a topic, the prototype's linear term raised regret from 0.0017 to between 0.0020 and
  0.0202, depending on a hand-set penalty.
- Settings tuned on that world scored 0.721 on RouterBench, below the published method's 0.723.

So the benchmark needed several worlds, one set of defaults, separate seeds for tuning and reporting, and baselines
strong enough that beating them means something.

## Worlds

The default world keeps the prototype's parameters, so the targets keep their meaning. Every other family changes one
thing, which makes a miss attributable. All parameters were fixed before any table builder ran on them and have not
changed since.

`nonlinear` was not on the list of required families. We added it because the other families share one set of linear
directions across all topics, which is exactly what a builder with a linear term assumes. It proved to be the most
informative family. At full size an early builder reached 0.13 of the published method's regret on `default`, and 0.55
on `nonlinear`. Read the other families' ratios as the favorable case.

The family name is part of the seed. Ten families are therefore ten independent draws of topics, skills and model
popularity, and one reported seed per family already gives ten worlds. The cost is that two families cannot be
compared as a pair.

### Generating 170 million rows

A full world is about 180 GB, so rows are generated again on every pass, in blocks of 8,192 with one generator each.
A longer log then starts with a shorter one, which incremental rounds need.

The release ledger recognizes a row by its bytes. A BLAS product can round differently with the batch shape or thread
count, and the ledger would then count the same query twice. Embeddings therefore come from one Numba loop without
`fastmath`, with noise from a 32-bit hash of (row key, column) and a norm summed in integers. The first version took
1.0 microseconds per row on one core: 0.44 for the embedding, 0.20 for latent factors and topics, 0.13 for beta scores
and 0.11 for ground truth. That is below the cost of any consumer, so we stopped there.

## Baselines

**Tuning with ground truth.** A real local router would be tuned by cross-validation on noisy scores. We choose each
baseline's hyperparameters on the test queries' ground truth instead. That is cheaper, and no one can claim that a
baseline lost because it was badly tuned. Each firm gets the best of 63 quality estimators and 45 cost estimators,
all from one pass of sufficient statistics.

**Local routers are still poor**, at 0.06 to 0.09, about as poor as the best single model. We expected a bug. The cause
is that a firm cannot choose a model that it never tried: on `default` at full size, an oracle restricted to each
firm's tried models already has regret 0.0714, of the local routers' 0.0780.
"Wins for every firm" is therefore mostly a statement about model coverage, and the
centralized router is the real test of estimation.

**The centralized router removes grader offsets.** The plain form, shrunk k-means on pooled rows, was easy to beat
because firms' grader offsets do not average out. A router that holds the raw logs knows each row's firm, so we fit
those offsets by least squares and judge the target against the stronger form:

| World | Published | Centralized, no offsets | Centralized |
|---|---|---|---|
| `default`, full | 0.0177 | 0.0171 | 0.0126 |
| `flat`, full | 0.0049 | 0.0048 | 0.0007 |
| `flat`, 36 firms | 0.0228 | 0.0153 | 0.0049 |
| `graders`, one twentieth | 0.0376 | 0.0342 | 0.0168 |

An early builder scored 0.0050 on `flat` with 36 firms: a threefold win against the plain form and a miss against this.

**The best K needs a search.** The prototype stopped at K = 2,048. On `default` at full size the published method
gives 0.0197, 0.0187, 0.0180 and 0.0177 at K = 1,024 to 8,192; with 36 firms its best K is 128 to 512. The search doubles
or halves until regret stops falling. It ends at 8,192, where the last doubling still gained up to 3% for the published
method and up to 6% for the centralized router, so both could be slightly better than reported.

**Assignment in int8.** Each K costs one pass over all rows. At K = 4,096, exact float32 search took 33.8 microseconds
per row, and the routing node's int8 product 5.8. Subtracting the mean of the centers first keeps it accurate on
anisotropic embeddings; a test bounds the extra squared distance at 0.1%.

## Scores

- A firm is scored on 2,000 queries, and the error bar of its gain is paired. Storing 50 block means per firm in place
  of per-query regrets keeps a baseline's cached result near 200 KB.
- The cache holds summaries and baselines, neither of which depends on the builder. Rescoring a builder on a 36-firm
  world takes about 6 seconds, against 2 minutes for its baselines.
- "Small firms fare no worse than large ones" needed a definition. We compare the change in regret of the smallest 20%
  when they are absent with that of the largest 20% when they are absent, and allow 2 points for the noise between
  two builds.
- A large firm with inverted scores raised the others' regret by up to 40% with 36 firms, although it was flagged.
  The table now also shows the change when the same firms are absent, to separate the lie from the loss of their data.
  The target is still judged against the round in which they are honest.

## Thin-region trials: two wrong designs

Two hundred builds per world would be slow, so several trials share one build, each in a new region.

1. The first trials required the cheap model to be poor relative to the best of all 14 models. That model might not
   have been tried in the region, so choosing the cheap one could be right. The better model must now be one that at
   least three of the trial's firms use. This did not excuse the builder: the lucky model's share went from 15.5% to
   18.3%, and it was 0.0% with its 15 samples removed. The builder was then fixed.
2. Forty trials per build were not independent. Forty regions in which one model is surprisingly good widen the priors
   that the builder fits, which makes the lucky trials harder and the true ones easier:

| Trials per build, 36 firms | 40 | 10 | 4 |
|---|---|---|---|
| Lucky model's share, `rare-topics` | 53.6% | 1.9% | 0.9% |
| Lucky model's share, `heterogeneous` | 92.2% | 69.5% | 50.8% |
| Better model's share, `rare-topics` | 83.7% | 73.7% | not run |

Builds now hold 4 trials with 36 firms and 10 with 400.

Trial rows enter a summary as one centroid per firm, within the floors, and not through the client's clustering. In a
large log the client would merge 100 rows into a bigger cluster, the lucky samples would no longer look best, and the
trial could not fail.

## RouterBench

The split and the score follow the prototype's protocol. On its seeds 0 to 4 our implementation gives 0.703 for mixing
single models (prototype 0.703), 0.721 to 0.723 for the published method (0.723) and 0.733 for nearest neighbors with
full information (0.731, where we choose the neighbor count on the test set). The score of one router varies by about
0.005 between seeds, as much as the gap between the published method and the target, so baselines are always reported
on the same seeds. The reported seeds were first 101 to 105, and moved to 301 to 305 when it turned out that the
builder had been tuned on those.

## What the reported run showed

The reported seed was run twice, at two commits eight minutes apart, because the client and the builder changed for
other reasons in between. Nothing was tuned on it. The pair shows the noise of one build: regret moved by up to 5% at
full size, and by up to 7% with 36 firms (`default`: 0.0059 and 0.0064). Misses near a threshold are within that noise,
such as `flat` with 36 firms at 1.10 and then 1.04 of the centralized router.

Three weaknesses of the benchmark remain.

- **Dropout is the easy case.** The firms that stay send the same summaries twice, so carrying over the previous table
  is nearly exact and most changes are below 0.2%. A second round with grown logs would test more.
- **Bad firms lie exactly.** The builder reverses an inverted firm, which works because the inversion is complete.
- **Full-size `rare-topics` was not converged after one round.** A second build, with no new data, lowered the absent
  firms' regret by 5% to 9%, and ten rounds lowered everyone's by 23%. The same world gave a truly better cheap model
  only 42% of a new region. On the tuning seed, trial regions in this family were merged into others or flagged as
  unfamiliar, which led to the search in `small-topics.md`.

## The default world

| Part | Model |
|---|---|
| Firms | Log sizes are log-uniform. Nine firms in ten tried 3 to 6 models and the rest 7 to 11, with a strong bias toward popular models. Each firm's grader adds an offset with a standard deviation of 0.05. |
| Topics | 24 practice areas of 16 topics. Area popularity follows Zipf's law, and each firm specializes in a few. |
| Embeddings | Area center + topic center + 12 latent factors + noise, normalized. |
| Quality | Logistic in the model's skill, its affinity for the area and the topic, and the query's difficulty. Three latent factors vary it within a topic. A logged score is a beta variate with a standard deviation of up to 0.29. |
| Cost | Price x topic length x one latent factor, with log-normal noise. Prices run from 0.0005 to 0.03 USD per query. |
| Fifteenth model | The price of the fifth cheapest model and about the skill of the tenth. No log contains it. |

## Large pools

`create_world(..., model_count=100)` and `LegalWorld(..., model_count=100)` draw 6 to 512 models in families, each with versions and up
to three levels of effort. 60% of the variance of a model's strengths comes from its family, and 30% from its version. Firms try
popular families and recent versions more often. `world.catalog.list_specs(True)` states each family and effort.

## The baselines in detail

Every baseline's hyperparameters are chosen with the ground truth of the test queries, which favors the baseline.
Baselines know the price changes and have no privacy floor.

| Baseline | Method |
|---|---|
| Oracle | The best model for each query. It sees the latent factors without noise, so no router reaches a regret of 0. |
| Best single model | One model per cost weight for the whole cooperative. |
| Local routers | For each firm, the best of shrunk k-means, ridge regression and their blends, fitted to its own log in bounded memory. |
| Published method | Askin et al., "Federate the Router" (arXiv 2601.22318): k-means over the firms' centroids, then means per region in a second pass. The region count K doubles or halves until regret stops falling, from 8 to 8,192. |
| Pooled ridge | The estimators of the local routers, fitted to the raw logs of all firms together. It is in `benchmarks/`. |

## Regret by family, with the per-firm results of release 0.3.2

| Family | Own router | Published method | Pooled ridge | Shared table | Firms that beat their own router | Spend saved at equal quality |
|---|---|---|---|---|---|---|
| `default` | 68.5 | 27.2 | 13.8 | 6.7 | 100 | 40% |
| `flat` | 80.6 | 24.6 | 19.6 | 7.6 | 100 | 42% |
| `nonlinear` | 113.0 | 37.2 | 30.1 | 17.0 | 100 | 41% |
| `anisotropic` | 95.6 | 34.6 | 16.4 | 10.5 | 100 | 53% |
| `discrete` | 85.0 | 40.9 | 17.0 | 9.0 | 100 | 59% |
| `graders` | 77.8 | 55.6 | 38.9 | 8.6 | 100 | 48% |
| `confounded` | 73.7 | 35.7 | 17.4 | 7.2 | 100 | 49% |
| `rare-topics` | 82.8 | 46.4 | 25.3 | 14.5 | 100 | 45% |
| `drift` | 99.6 | 27.0 | 12.7 | 7.9 | 100 | 63% |
| `heterogeneous` | 103.2 | 81.4 | 64.3 | 50.8 | 80 | 0% |

The last two columns were measured with release 0.3.2. Outside `heterogeneous`, every firm's gain is beyond its 95% error bar. One of the 1,000 firms is wrongly flagged.

## Changes to the pool, in release 0.3.0

The remaining cases were measured with release 0.3.0.

| Case | Measure | Median | Range over the ten families |
|---|---|---|---|
| The most used model's price rises fourfold, with no new evaluation | Its share of the traffic, from 14% to 38% before | 2% | 0% to 10% |
| A model is retired, or has no evidence | Its share without exploration | 0% | 0% |
| The logs arrive in ten rounds instead of one | The change in regret | +15% | +2% to +33% |

The last loss is the release ledger's: it freezes a row in a cluster before the later rows of its topic are known.

## How coverage is measured

The true mean is measured on as few as 30 queries, and the first two columns allow for its standard error. No upload
reveals whether the average grader is too strict or too lenient. That error is common to all models and changes no
ranking, so the second column removes it. Single queries, and subjects within a region, vary much more than the region's mean.

## Further runs

The cache holds summaries and baselines; delete it after a change to the client. Tune with `--seeds tuning --set NAME=VALUE`.
`--sizes full` runs 400 firms with 20,000 to 2 million evaluations each. `benchmarks.policy.routerbench_cluster` runs
RouterBench through a real cluster, and `benchmarks.policy.legal_rounds` runs later rounds on text.
