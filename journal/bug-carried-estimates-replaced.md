# Absent firms lost their topics' estimates

**Found by** an independent tester (a model), on real processes.

**Symptom.** 4 of 20 firms with two hard topics of their own missed a round in which a firm joined, or the other logs grew
by 15%. Their regret rose from 0 to 0.14 or 0.11, and a model with a true quality of 0.30 passed `min_quality=0.5`.

**Cause.** A model whose cooperative-wide sample count had grown by 11% took the nearest current region's estimate in every
carried region, although that region was another topic. Changed and new models did the same, also in a sequential table.

**Fix.** Each region and model is decided separately. This round's fit must have samples and a region for the topic, and
90% of the earlier samples. A changed model needs only evidence that is not thin. Elsewhere its old estimate moves by the
step of the nearest observed region, because keeping it would hide the change. A new model has no evidence in an absent
topic. Both original cases now have a regret of 0.

**Tests.** In `tests/unit/policy/test_carry_over.py`: `test_growth_in_other_topics_does_not_replace_carried_estimates`
and the two that follow it.

## Regret

The figures compare the code before and after six fixes together: this one, and those of the
[price cut](bug-unentered-price-cut.md), the [returning model](bug-returning-model.md), the
[provisional mark](bug-carried-provisional-model.md), [three firms](bug-screening-of-three-firms.md) and
[sequential costs](bug-sequential-costs.md). They were not measured one by one. Cells are `mean_regret`.

```sh
python -m benchmarks.year --size tiny --seeds 311 312 313 --rounds 7 --events unchanged worse good-model prices
python -m benchmarks.year --size tiny --seeds 311 312 --rounds 11 --events expiry --expired-rounds 0
```

For the last three rows, a copy of `benchmarks/year/loop.py` dropped the summary with index `i` from round 2 on if
`(i + round_number) % 5 == 0`.

| Event | Seed 311 | Seed 312 | Seed 313 |
|---|---|---|---|
| `unchanged` | 21.00 to 20.90 | 19.70 to 19.56 | 19.82 to 19.82 |
| `worse` | 29.49 to 29.53 | 23.39 to 23.52 | 26.10 to 26.10 |
| `good-model` | 24.92 to 24.93 | 25.22 to 24.97 | 22.21 to 22.21 |
| `prices` | 22.83 to 22.88 | 16.75 to 16.81 | 20.29 to 20.30 |
| `expiry` | 20.20 to 19.90 | 18.20 to 18.09 | Not run |
| `unchanged`, a fifth absent | 25.09 to 23.14 | 23.75 to 23.41 | 21.89 to 23.38 |
| `worse`, a fifth absent | 33.90 to 31.49 | 26.29 to 26.75 | 27.95 to 29.56 |
| `good-model`, a fifth absent | 28.24 to 25.79 | 28.66 to 28.39 | 24.50 to 25.97 |

With absences the mean falls by 1%, but seed 313 rises by 6% to 7%. No round had a false
report. `benchmarks.policy.run --sizes 100-firms --seeds 301 --families default --experiments dropout,discounts,bad-firms`
printed the same figures before and after.

## Seed 313

We later compared ways to treat the absent fifth in the `unchanged` runs, with release 0.3.1.

| Treatment | Seed 311 | Seed 312 | Seed 313 |
|---|---|---|---|
| Nobody is absent | 20.90 | 19.56 | 19.76 |
| Regions are carried | 23.14 | 23.41 | 23.50 |
| Nothing is carried | 23.19 | 23.85 | 22.45 |
| The absent firms' last uploads are used again, which a round may not do | 21.52 | 20.39 | 22.01 |

Absence in every round thus costs 11% to 20% while logs grow by a tenth per round: a carried region learns nothing, and a new one lacks a fifth of the firms. Seed 313
is the only one of seven in which carrying lost; on seeds 1 to 4 it gave 23.1 against 24.5. On those four, carrying only regions that had lost a quarter of their samples
gave 23.6, and averaging the two tables' scores gave 22.6, with two seeds slightly worse. We kept the rule. With unchanged logs, the absent firms' regret in seed 313 rises
by at most 0.1% among 100 firms, and by at most 2.1% among 36 (`benchmarks.policy.run --experiments dropout`).
