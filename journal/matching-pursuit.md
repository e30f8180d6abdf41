# Scoring a text by its atoms

Figures are 1,000 times the regret on varied legal text with 400 firms. Pairs are seeds 1 and 2, on which all settings were chosen.
`atom-groups.md` later replaced the dictionary, the sharing and the gate.

## The problem

The table had 36.5 on the reported seeds, against 53.3 for release 0.3.4 and a target of 13. A noise-free linear fit had 31.5, so `linear-term.md` and
`text-features.md` blamed the embedding. **That was wrong: the embedding holds the information, and a linear function cannot read it.**

## Where the regret comes from

Noise-free fits to every model's true logits, seed 1. `python -m benchmarks.alternatives.text_limits` runs most rows.

| The fit sees | Regret |
|---|---|
| The embedding, linearly | 25.1 |
| The same with the true task; subject; difficulty | 16.6; 15.6; 22.6 |
| The true factors, additively | 5.5 |
| Token counts | 8.2 |
| 384; 512; 1,024 random dimensions | 20.7; 17.0; 9.1 |
| The embedding without the sentences on matters and details, and without greetings and pasted text | 14.7 |
| The request's sentence tripled; declarative sentences halved | 19.8; 24.0 |
| Tokens weighted by their true effect; by the root of their frequency | 14.6; 21.4 |
| Unit norms; abstract words above concrete ones, by 31 seed words | 24.3; 21.9 |
| **The embedding with class probabilities** of task and subject, from linear discriminants | **12.6** |
| The embedding through a network with 512 hidden units | 12.2 |
| **Six steps of matching pursuit on the table's 373 region centers** | **14.9** |

Linear discriminants name the task of 96% of the queries and the subject of 88%, although the linear fit explains only half of their variance. Each of a text's
35 tokens adds a little to every linear score. A threshold removes that noise.

What uploads can teach has its own limit. A ridge on centroids that hold the true shares of each factor, applied to the true factors, has 12.5. With
exact token counts it has 19.9, and with the embedding 32.2. Release 0.3.4 has 43.0 on this seed, so **even a perfect representation would miss the quarter**.

## Options

All are fitted to the summaries alone, and scored at true costs. The table had 31.9, 43.2.

| Option | Regret | Verdict |
|---|---|---|
| The queries' covariance from the centroids' scatter to the power 0.7 | A plain ridge gains 4%, and the builder loses 1% to 2% | No |
| 384 or 512 dimensions | 27.0, 26.1 on seed 1 | No: slower decisions, and more equations about a centroid's words |
| Public token weights | The limit falls by 11% | No: they suit this generator's concrete filler words, and need a new embedding space |
| The true class means, as an oracle | 25.2 on seed 1 | |
| Independent components of the 32 to 40 leading directions, rectified | 30.8 on seed 1 | No |
| A dictionary of 64 atoms in those directions | 29.5 on seed 1 | No |
| Rectified products with 373 or 800 centers, fitted on centroids | 29.4 on seed 1 | No: a centroid's value is not its queries' mean value |
| Matching pursuit, each atom with its region's score | 27.2, 34.1 | |
| **Atoms share scores along the directions in which firms differ** | **23.9, 27.9** | Built |
| The same, fitted to the cells instead of to the table's estimates | 24.7, 26.7 | No: it would bypass screening and margins |

k-means within a firm groups texts that share one phrase, so a region's center is the mean plus that phrase. The synonyms of one subject occur in the same
firms. In the atoms' codes, that shows far more clearly than in the 256 coordinates.

| Each change alone | Gain |
|---|---|
| A ramp for an atom's presence, instead of its product | 0.7, 0.9 |
| Two refinements of the dictionary | 0.3, 0.8 |
| 400 further atoms from the centroids' remainders | -1.6, -1.5 |
| Only the 256 busiest regions | -1.1, -3.4 |
| 8 steps instead of 6; 4 | 0; -0.1 on seed 1 |
| A rank of 24, 32 or 56 instead of 40 | -5.3, -1.1, -0.1 on seed 1. The generator has 37 levels, and the setting is 48 |
| Centering the scores by the atoms' frequency in centroids, instead of by the regions' traffic | 5.2, 2.5 |

## When a table gets atoms

Centroids cannot show the gain directly, because a mean of 40 queries has little of the noise that atoms remove. And atoms can do harm:

| Data | Without atoms | At full strength | The cells' weight of the shared scores |
|---|---|---|---|
| Varied text | 31.3, 42.8 | 23.8, 28.2 | 0.15 and 0.28, ± 0.02 |
| The same with 150 firms | 36.0, 49.4 | 32.0, 37.9 | 0.10 and 0.25, ± 0.03 |
| Formulaic text | 4.9 | 6.5 | -0.02 ± 0.01 |
| RouterBench text with 60 firms, score | 0.731 | 0.717 to 0.723 | -0.07 to -0.14, ± 0.015 |

The last column is the coefficient of the shared scores in a regression of the cells' qualities, beside the table's own estimates. It has the right sign in each case, so it
sets the strength: 0 up to two standard errors, and full at 0.1 above that. An atom also keeps 30% of its own score. That costs varied text about 0.3, and at full
strength cuts the harm on formulaic text from 8.8 to 6.5. If one atom holds over 17% of a query's variance, as in the ten families (22% to 36%, against 9% to 11% for
text), the builder does not try.

The first version asked again in each round, with all cells. Routed cells have offsets that already hold what the atoms found, so the weight fell, and in
`benchmarks.policy.legal_rounds` (seed 2, 80 firms) the fourth table lost its atoms: 58.0, 51.0, 46.0, 54.6. Now only unrouted cells count, and the previous strength
stays while it is within two standard errors. The six tables have 58.0, 48.5, 44.5, 42.7, 41.9 and 38.7, and no change is reported falsely.

A second generator in `tests/unit/policy/test_atoms.py`, of random phrase vectors, goes from 72 to 37. Without synonyms it gets no atoms.

**No real data confirms the gain.** RouterBench is our only real text, and there the cells refuse the atoms. Real legal text has many more phrases than 512 atoms hold, so expect less than
on the generator.

## Results

| Seeds 301 to 303 | 40 firms | 150 firms | 400 firms |
|---|---|---|---|
| Without atoms | 55.3 | 40.8 | 36.8 |
| With them | 55.3 | 32.0 | 25.5 (28.8, 24.1, 23.4) |
| With task tags too | 40.3 | 23.8 | 18.6 |

That is 0.48 of release 0.3.4's regret, 0.35 with tags, and 0.70 of the pooled ridge's. Formulaic text and the ten families get no atoms. With 20,000 to 40,000 rows per
firm (seed 2), 30 firms go from 52.1 to 42.4, and 60 firms from 42.9 to 28.2.

## Cost

A decision multiplies about 380 more vectors. On a busy machine, that took it from 1.4 to 3.0 µs in groups of 16, and from 0.7 to 1.8 µs in large batches, beside 8.3 µs to embed the text.
The table grew from 0.49 to 0.78 MB, and the build by a tenth. Matching pursuit runs on integers, so replay stays exact.

## Wrong guesses

- `text-features.md` says that token weights do not matter. Good ones do, but only the cooperative's word counts or scores give them.
- Our first version did half as well as the prototype, and the cells gave it no weight. It centered the regressors with weights and solved without them, so the models' levels leaked into the atoms.
- We wanted to subtract a linear term, so that the atoms would be independent of the regions. Scaling the table's own terms is about 1 better, and cannot subtract what the table never added.

## The earlier release

On the reported seeds with 40, 150 and 400 firms, release 0.3.4 has regrets of 63.8, 56.8 and 53.3 thousandths on varied text, and 35.8, 25.1 and 19.9 on formulaic text (`benchmarks.policy.legal_text --release-python RELEASE/.venv/bin/python`).
