# A small federation's table shows one firm's template

**Found by** the privacy benchmark. It is open.

**How it shows.** With four firms, a region's center has a cosine of 0.93 with a phrase that one firm repeats.

**Cause.** [The rule against templates](disclosure-measurement.md#what-tables-reveal) whitens the centroids. With few centroids, every firm then has directions of its own by chance, so the rule does nothing.

**Attempt.** `benchmarks/alternatives/small_federation_templates.py` whitens with a large ridge, and removes each direction for which the third firm has under a tenth of the first one's sum of squares.

| Ridge, in mean variances | Cosine with the template | Regret x 1,000 with 4 firms | With 10 firms |
|---|---|---|---|
| The present rule | 0.93 | 73.1 | 51.2 |
| 1 | 0.18 | 86.6 | 58.8 |
| 10 | 0.16 | 82.0 | 57.0 |

Regret is that of the first table without a blend, in the family `default` with seeds 301 to 304.

It closes the test's leak, and costs 11% to 12% at best. The likely reason is that few firms share few subjects, and a private subject looks like a template. That is over twice the 5% that
`test_removing_private_directions_raises_regret_by_at_most_5_percent` allows the rule, so it was not adopted. Its effect on blends and on later rounds was not measured.

**Test.** `test_template_of_one_firm_is_in_no_region_center_of_a_small_federation` is a strict `xfail`.
