# Atoms form groups, and the cells fit the groups

Figures are 1,000 times the regret on varied legal text with 400 firms. Pairs are seeds 1 and 2, on which all settings were chosen.

## The problem

The first atoms (`matching-pursuit.md`) had 23.5 and 28.0, against a target of about 13. A ridge on centroids that hold the true shares of each factor had 12.5, so we
blamed the client's clusters. **That was wrong: the builder lost twice as much as the clusters.**

| The fit sees | A decision sees | Regret |
|---|---|---|
| Every model's true logits | The true factors, additively | 5.5, 5.1 |
| The cells, with their centroids' true factor shares | The true factors | 11.2, 11.4 |
| The same | The atoms and the embedding, mapped to the factors by an oracle | 16.5, 18.8 |
| The cells, with their centroids' codes mapped to the factors by an oracle | The same | 17.4, 19.4 |
| The cells, with their queries' true mean presences, one score per atom | The atoms | 27.3, 34.8 |

So a centroid's code shows its factors nearly as well as the truth, and knowing a cluster's atoms exactly is worth little. What was missing is which atoms are synonyms.

## The design

**Groups.** Across firms, the frequencies of two terms of one subject correlated at 0.97 (the median, in the 40 directions in which firms differ most), and those of different
subjects at under 0.1 in nine pairs of ten. The earlier sharing along 48 principal directions blurred that to 0.78. Average linkage now gives about 40 groups, and the generator has 37 levels.

**The cells correct the groups' scores.** The table has shrunk each of a group's atoms alone, so its projection on the groups is too small. A ridge on the cells' residuals adds the rest. It shares the
regression of the task tags, with its limit on what two sources can add. It uses the evidence at the models' present levels, so it cannot undo a change.

**The dictionary is learned.** The regions' centers covered the subject of 78% of the queries. Two cycles drop duplicates, add atoms from the largest remainders, and whiten by the remainders' covariance.
The atoms then find 90% of the subjects, 90% to 94% of the tasks, and 83% of the difficulties, of which a tenth are not stated.

The table's format and the kernel are unchanged. `python -m benchmarks.alternatives.atom_groups` removes one part at a time:

| Design | Regret |
|---|---|
| The builder | 16.0, 18.3 |
| Firm directions instead of groups | 20.4, 25.1 |
| No correction by the cells | 18.2, 22.2 |
| Only differences within a source | 16.8, 19.1 |
| Only the regions' centers | 18.6, 21.8 |
| Duplicate atoms stay | 17.2, 19.4 |
| Synonyms count twice | 16.7, 19.0 |
| Half present at half the height | 16.4, 18.8 |
| Atoms of one or two firms | 16.0, 18.1 |

## What lost

These come from prototypes, mostly at true costs. Each row gives its own baseline.

| Option | Regret | Without it |
|---|---|---|
| Soft memberships, by nonnegative least squares | 21.2 to 23.6, 25.4 to 29.8 | 20.8, 23.0 |
| The groups' directions as the first band of the linear term, instead of the cells' correction | 21.8, 25.2 | 20.5, 22.9 |
| A prior for the correction by marginal likelihood. The table has fitted the same cells, so it is too narrow | 17.8, 20.9 | 16.8, 18.9 |
| The linear term only on what the atoms leave of a query | 19.7 to 20.5, 22.3 to 23.6 | 19.6, 21.9 |
| A dictionary from k-means with 512 centers. Duplicates split a phrase's code | 23.5, 27.0 | 19.6, 21.9 |
| Centroids less their firm's mean, for the dictionary | 18.9, 20.7 | 18.4, 20.5 |
| 768 atoms | 17.4, 18.9 | 17.2, 18.2 |
| Eight cycles | 17.1, 18.5 | 17.1, 18.9 |
| Centering each score so that the mean atom adds 0, instead of one offset | 18.4, 19.8 | 16.3, 18.4 |
| Whitening by the queries' true covariance, which no upload holds | 15.9, 17.6 | 16.4, 17.7 |
| A found task lowers the other tasks' atoms. An oracle said which groups exclude each other | 15.8, 18.1 | 16.3, 18.8 |
| True costs, the most that atoms for costs could gain | 15.8, 17.3 | 16.0, 18.3 |

The client's clusters stay as they are. With 150 firms on seed 2, its summaries gave 26.2. Plain k-means, which drops cells below the floor and has no token sums, gave 29.5.
Against that, 15 iterations gave 28.2, 28 queries per centroid 28.1, 60 queries 33.0, half and full whitening 29.8 and 34.3, and each model's rows apart 32.8
(`benchmarks.alternatives.linear_term`). Smaller centroids disclose more, for 5%.

## When a table gets atoms

The cells' weight of the shared scores has little power with few firms. With 40 it was 0.05 and 0.10 ± 0.07, although atoms took 43.9 and 70.1 to 37 and 52. So the weight itself now sets the strength
if the groups explain half of the table's variance between models. Otherwise it must exceed two standard errors, and a previous strength does not count.

| Data | Share that the groups explain | The cells' weight | Without atoms | At full strength |
|---|---|---|---|---|
| Varied text | 0.87, 0.83 | 0.26, 0.36 ± 0.02 | 31.0, 42.6 | 16.0, 18.3 |
| Formulaic text | 0.93 | -0.01 ± 0.02 | 4.9 | 4.1 |
| Four families | 0.57 to 0.66 | -0.03 to -0.06 ± 0.007 | 4.6 to 13.4 | 12.5 to 31.0 |
| RouterBench, two embedders, 10 and 60 firms, score | 0.69 to 0.79 | -0.16 to -0.72 ± 0.1 | 0.724 to 0.731 | 0.709 to 0.724 |
| `test_atoms.py`, quality linear in the embedding | 0.09 | -0.06 ± 0.07 | 11 | 44 |
| `test_atoms.py`, each phrase with its own effect | 0.08 | 0.17 ± 0.10 | 86 | 46 |

The gate forgoes the gains in the second and the last row, because nothing that we measured tells them from the rows below and above. The builder did not try if the median region had 30% of a query's
variance, as in the families (48%) and formulaic text (53%), against 21% for varied text. That test [failed at full size](bug-large-federation-gets-no-atoms.md), and now takes the median centroid. With synonyms, the generator of `test_atoms.py` goes from 72 to 13, against 37 before.

**Real data still does not confirm the atoms.** RouterBench's queries have one topic each, and its cells refuse them. Real legal text has more phrases than 512 atoms hold, and its synonyms are less exact.

## An atom showed the phrase of two firms

A region needs three firms, but the first learned dictionary did not. A phrase that two firms had in eight centroids each was published at a cosine of 0.81. Three firms must now have a centroid with the atom.
That does not bound a firm's share of an atom. In a review (by a model) with 80 firms, two firms' phrase at 0.9 in place of 0.5 still had an atom at 0.75, and one firm's in all of its centroids at 0.58 to 0.63. The nearest regions were at 0.84 and 0.6, and chance gave 0.33.
Rules relative to the atom's largest users cost up to 2.0, because rare subjects concentrate in few firms and pasted documents give outlying codes. A [later measurement](disclosure-measurement.md#what-tables-reveal) decoded one firm's template, and led to two more rules.

## Results

| Seeds 301 to 303 | 40 firms | 150 firms | 400 firms |
|---|---|---|---|
| Release 0.3.4 | 63.8 | 56.8 | 53.3 |
| The first atoms | 55.3 | 32.0 | 25.5 |
| Groups | 45.6 | 22.7 | 16.4 (19.3, 14.4, 15.4) |
| With task tags too | 35.4 | 19.7 | 14.1 |
| Groups, with 24 steps and the wider prior (below) | 42.8 | 22.1 | 15.9 (18.5, 14.1, 15.2) |
| The same with the rules against one firm's templates | 44.7 | 22.5 | 16.0 (18.5, 14.1, 15.3) |
| With task tags too | 35.6 | 19.7 | 14.1 |

That is 0.30 of release 0.3.4's regret, which misses the quarter, and 0.44 of the pooled ridge's. With 40 firms, one of the three worlds gains nothing.
Formulaic text, the ten families and RouterBench get no atoms.

With 14, 100 and 300 models (seed 301), regret went from 24.8, 48.3 and 60.0 to 16.6, 37.6 and 51.4. So the ratio of 100 models to 14 rose from 1.95 to 2.3, and now misses the aim of 2.
With 300 models and stated families it was 57.4. We did not find out why; a lower weight from the cells would explain it.

In `benchmarks.policy.legal_rounds` with 80 firms, five tables have 31.4, 28.4, 26.0, 25.3 and 25.0 on seed 301 before the rules against templates (30.9 to 25.9 with 12 steps). On seed 2, the first atoms had 58.0, 48.3, 42.9, 41.5, 41.9 and 38.7, and
the groups, before the rules for synonyms, ramps and three firms, had 36.0, 36.5, 34.5, 34.5, 31.7 and 32.4. No run reported a change.

The atoms take about 3 CPU seconds of a build with 26,000 centroids. A table has about 490 of them instead of 380, so a decision multiplies 110 more vectors. We did not time that.

## What remains

We had blamed missed atoms and costs. **Costs are a small part, and errors in the scores are as large as missed atoms.** `python -m benchmarks.alternatives.atom_limits` replaces one part
at a time by the truth. This section's figures predate the rules against one firm's templates.

| Replaced by the truth | Seed 1 | Seed 2 | 100 models, seed 1 |
|---|---|---|---|
| Nothing | 15.6 | 17.7 | 35.6 |
| The costs | 15.5 | 16.8 | 35.5 |
| The models' mean logits | 14.8 | 17.5 | 34.8 |
| The atoms' scores | 9.5 | 11.9 | 14.8 |
| The scores and the factors. Interactions and costs remain | 6.1 | 6.6 | 8.9 |

The true factors with the fitted scores save 2.9, 4.4 and 4.0 (in a prototype). The atoms find 79% to 91% of each factor's levels, and add a wrong subject to 5% of the queries.

With 100 models, true scores give 1.6 times the regret of 14 models, and no prior that we tried saved 2%. So the miss comes from the samples per model, as in `large-pools.md`.

These prototypes were scored on half of the test queries. Only the first row was built. The last four gain 1% to 3% each, but need more code, or knowledge that no upload has.

| Option | Gain | With 100 models |
|---|---|---|
| **Centroids encoded in 24 steps at a threshold of 0.05, instead of 12 at 0.1, and twice the corrections' prior variance** | 0.4, 0.6 | 0.25 |
| 48 steps, beyond that | -0.1, -0.2 | |
| The remainders' linear estimate added to the codes | 0.1, 0.0 | 0.1 |
| A prior for the corrections with the table's leading factor across models; with its whole covariance | 0.0; 0.0, 0.1 | 0.1; 0.3 |
| The groups fitted to the cells alone, without the table's scores | -0.2, 0.3 | -0.4 |
| Levels scaled for the larger variance within the link | -0.05, -0.1 | 0.2 |
| A linear term on what the atoms leave of a query | -0.5, -0.4 | -0.4 |
| 10 steps at a decision instead of 6 | 0.05, 0.1 | |
| Ramps that start earlier for frequent atoms | 0.0, -0.1 | |
| The true groups | -0.1, 0.1 | |
| Eight other settings of the dictionary | -0.5 to 0.0, -0.9 to 0.4 | |
| No scores of single atoms. They stay, because the groups may explain only half of the table | 0.1, 0.1 | 0.0 |
| 0.3 times the sources' variance. That ignores the fitted differences between firms, which this generator lacks | 0.3, 0.2 | 0.2 |
| Offsets from the queries' true mean presences, instead of the centroids' codes, which sum to 2.1 against 3.7 | 0.2, 0.1 | |
| One more atom per group, from the firms' mean remainders | 0.1, 0.3 | |
| Groups of one true factor exclude each other, with earlier ramps and 8 steps | 0.4, 0.5 | |

Together they would not reach the target. Costs by atom would need a new array in the table, for 0.9 at most.
In later rounds, a routed cell's offset holds what the atoms found, so it dilutes the correction. We did not measure a remedy.
