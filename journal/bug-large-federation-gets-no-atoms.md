# The full-size federation's table had no atoms

Figures are 1,000 times the regret.

**Found by** the third run of [the full-size job](full-size-run.md).

## How it showed

That run had 32.2, against 19.1 in the second run, with 70.5 for the own routers in both. The legal benchmark, with 400 firms of 1,000 to 7,000 rows, still had 16. Nothing was logged.

## Cause

The builder skips the dictionary if a query has one topic. Since [the atoms form groups](atom-groups.md) (8ba80508), it tested whether the median *region* has over 30% of a query's variance.
That share grows with the federation. Longer logs give purer centroids, and more firms give regions to rare subjects, which lie far from the mean and count as much as busy ones.
The limit was chosen on short logs, at 21%. The full size has 31%, so its table had no atoms. No release has this rule.

| Data | Median region | Regions' mean, by traffic | Median centroid |
|---|---|---|---|
| Varied text, 1,000 to 7,000 rows; 20 and 160 firms (seed 302) | 0.22, 0.22 | 0.23, 0.24 | 0.29, 0.29 |
| 20,000 to 400,000 rows; 10 and 80 firms (seed 302) | 0.26, 0.28 | 0.26, 0.28 | 0.30, 0.30 |
| 20,000 to 150,000 rows; 400 firms (seed 302) | 0.29 | 0.28 | 0.30 |
| The run's uploads; 5, 40 and 400 firms (seed 301) | 0.26, 0.28, **0.31** | 0.25, 0.28, 0.28 | 0.30, 0.30, 0.30 |
| The ten families; 10 and 100 firms | 0.35 to 0.53 | 0.34 to 0.47 | 0.50 to 0.57 |
| Formulaic text; 10 to 160 firms, short and long logs | 0.44 to 0.62 | 0.42 to 0.56 | 0.51 to 0.64 |

## Fix

The test takes the median *centroid*, which depends on neither the firm count nor the regions. Its limit is 0.4, midway between the two kinds of data. The cells still decide
the atoms' strength, and the rules of three firms are unchanged. A higher limit on regions lost, because their ranges nearly touch and both move with the size.

These tables were built from the run's 400 last uploads, and scored on 2,000 queries of every tenth firm. Each blend is from the firm's whole generated log.

| Builder | Table alone | With blends |
|---|---|---|
| Release 0.4.0 | 21.7 | |
| 8ba80508; bb7984d2 | 35.9; 35.9 | |
| The run's last table | 35.9 | 31.9, as these firms' nodes had in the run |
| Fixed | 15.6 | 13.4 |

All 40 firms gain, and none is behind its own router, which has 65.0 on average. The blend's new rules, the rule against templates and the scoring were suspected too, wrongly.

## Cost

A federation that had lost its atoms pays for them again. From the run's uploads, three alternating builds with four threads on a busy machine took 18.7 to 19.9 CPU s before and 20.9 to 22.2 after.
The wall times were too noisy to compare. The table grows from 1.15 to 1.58 MB, and a decision multiplies 458 more vectors, which we did not time. So the third run's times are those of tables without atoms.

Tables are byte-identical where both tests agree: on three worlds of varied text with seed 302 (regrets of 19.2, 15.0 and 13.0), two of formulaic text, and two families. RouterBench was not run again.
The limit is still a threshold, and both of its sides were measured only on generated data.

## Test

`test_atoms_remain_if_most_regions_are_rare_subjects` fails without the fix. `test_no_dictionary_is_learned_if_each_query_has_one_topic` covers the other side of the limit.
