# False uploads and half prices misled the other firms

**Found by** the project's benchmark of false uploads (seed 302). **Partly fixed.**

**How it showed.** In 11 of 540 cases, false uploads raised the others' regret by over 25% against those firms withholding the model, and three were
untraced. If 60 of 100 firms paid half for seven models, regret rose by up to 125%.

With the wider margins for thin evidence, 7 cases remained, two of them untraced. We printed each source's level, dispersion and exclusion.

| Case | Cause | Outcome |
|---|---|---|
| Half prices, three worlds | Two sources paid in full and ten paid half, so the two passed for false. The ten were known to have discounts on other models. | Fixed: such a firm counts a tenth toward a low price. +64% to +94% became 0% to +5%. |
| Half prices, one world | All five sources of a model had the discount. | Open, +57%. No upload holds the full price. |
| Routed rows with false offsets | Two firms marked their rows as routed, which removed the model's margins for everyone. | Fixed: that needs three firms. +53% became +28%; the rest is a raised score within the limit for two firms. |
| Invented cells in every busy region | Two causes, below. | Fixed: the worst of 20 cases went from +172% to +5%. |
| Two of six triple their costs | The uploads equal those of four discounts and two full prices. | Open, +26%. |
| A model moved onto the line of cost and quality | The uploads equal those of an ordinary model that its other sources overrate. | Open, four cases, up to +115%. |

**Attempts on the invented cells.** Without the extra penalty on noisy sources, that case fell to +51%, but on a tuning seed 7 of 40 cases exceeded 25%
instead of 3. Slower growth of weights gave +48%, by losing the model altogether. A minimum dispersion of 1 gave +151%. None was kept.

Printing every iteration then showed that the benchmark's case and its unit test had different causes.

- In the benchmark, the fit had found the false sources, and given them a 1,300th of the weight. Screening gave all of it back, took their level for the more plausible one, and
  excluded the true sources. An included source now gets at most a factor of 10 back. In 18 constructed cases with 40 firms, the wrong levels fell from 13 to 6. Those 6 are of a model
  0.13 above the line of cost and quality, which is the table's last row. With 20 firms and a model 0.16 to 0.23 above it, they rose from 2 to 4 of 14.
- In the test, the two false sources agree everywhere, and each true one meets them alone, looks noisy and loses its weight. If a fit suits at most two sources and three or more
  look noisy, it now restarts once with the weight on the latter. The error went from 6 to 8 times that without the false firms to the same. Three graders that really are noisy lose
  their weight again.

On seed 1, the two changes moved none of 120 related cases across 25%.

**Attempts on the three open rows.** Each has a counterpart with the same uploads and the opposite truth.

| Row | Attempt | Result |
|---|---|---|
| Tripled costs | Weigh the number of sources 2 instead of 0.6 | Its test passes, but two of three sources at half price, or seven of eight at a tenth, then set the price. |
| A model moved onto the line | Never let the prior favor the lower quality | Its test passes, but two of three sources then raise a model by 0.2. |
| Every source has a discount | Apply the sources' discount on other models. We measured its two outcomes, in 20 cases each | A price that is too low by half costs a median 51% of regret, and one that is doubled 17%. But the rule would double the right price of any model that only such firms have tried, with true uploads. The low price attracts the traffic of firms that pay in full, which corrects it, and the high one does not. Not built. |

The first and third fixes, and those of the invented cells, were made after looking at seed 302, so its figures are not independent of them.

**Cost.** A model that only two firms have routed keeps its margins. Regret on true uploads did not change measurably.

**Tests**, in `tests/unit/policy/test_few_sources.py`: `test_firms_with_half_prices_on_several_models_do_not_set_the_price_of_one`,
`test_two_firms_that_mark_their_rows_as_routed_remove_no_margin`, `test_two_firms_that_invent_cells_in_every_region_do_not_displace_the_true_sources` and
`test_two_sources_with_large_errors_by_topic_do_not_get_four_true_sources_excluded`.
`test_node_quotes_the_full_price_although_ten_of_twelve_sources_pay_half` uses the real client, coordinator and node; without the fix, the node quotes half the price.

## After release 0.3.1

The last two of these fixes were chosen on seeds 1 and 302.

| Case | Fix | Result | Cost |
|---|---|---|---|
| Most firms pay half, and all seven prices fall by 40% although many firms pay in full (+81% in one world of seed 305) | The firms' factors absorbed a part of each discount, and the rest inflated the tolerance beyond a factor of 2. The tolerance now comes from sources within 0.35 of the price in log cost, not 0.5. | No price is over 3% too low in the ten worlds of that seed, which prompted the fix | One price in one world is 58% too high. If costs also vary by 10% among firms, 2 of 6 constructed worlds still fail, against 5. |
| The only two sources state a low price and scores that suit it | From 100 firms on, such a model has a margin equal to its quality. Exploration still picks it. | At most +1%, from +40% | A truly good model waits for a third source, except at firms whose blends hold many rows of it. |
| Every source has a discount | If most sources have one on another model and none is known to pay in full, it is assumed here too, up to the list price. Requiring it on half of each source's models found 2 of 10 cases. | With five such sources in ten families, +1% to +110% (mean 40%) became at most +1% | Where they have no discount on this model and it has no list price, its cost doubles: 0% to +53% (mean 16%). |

The last trade is taken because a price that is too high only withholds a model, keeps `max_cost`, and is marked provisional. On a real cluster, it was right in the first round
with rows of other firms, and no change of cost was reported.

**A fix that was undone.** If two of five sources move an outstanding model onto the line, the counterpart needs three false firms. So we forbade two sources to lower the quality that three
others report, and that scenario's worst case on seed 305 fell to +10%. But an independent tester (a model) showed that three truthful firms with one easy topic then displace two with
all other topics, and a model of quality 0.3 passed `min_quality=0.5`. That is worse than the bug. A constructed case of the kind also fails in release 0.3.1, because screening compares
sources that share no region. That case is [now fixed](bug-specialists-displace-other-sources.md).

**On seed 305,** which prompted no fix for false uploads, 9 of 540 cases exceed 25%.

| Cases on seed 305 | Why they remain |
|---|---|
| Two of five move an outstanding model onto the line: four cases, +42% to +114% | Open; see above. |
| Two of six triple their costs: +37%, +52%, +64% | No fix exists without a list price. Four discounts and two full prices give the same bytes, and the promise asks for the low price in one world and the high one in the other. Refusing the model is the harm itself. |
| Two of three state a low price and scores that suit it; the third has 16 samples: +32%, only while the minimum margin was removed | The uploads equal those of a cheap model with one false source. Doubting every price that only two sources support might do. Not tried. |
| Errors by topic in two of four and two of six: +56%, +31% | Open. In the first, the false sources hold 99% of the samples, all four look noisy, and the true ones are excluded. Over 30 small constructed cases did not repeat either, so only the benchmark shows them. |

Two more have no fix. If two of four sources report more than the others, either pair may be the false one. And without a list price, sources with a discount upload what
those of a cheaper model upload. Their other discounts make one world likelier, but one of the two always gets a wrong price.

**On real processes,** these fixes ran once through the client, a coordinator and a node, with ten models and 20 to 100 firms:

| Case | Without the fix | With it |
|---|---|---|
| Two sources, a false price | The node chooses that model | It chooses the truly cheapest |
| Invented cells: mean error of quality | 0.142 (release 0.3.0) | 0.013 |
| Two firms' routed rows: a margin of 0.026 in the node's table | 0 (release 0.3.0) | 0.019 |

**Tests.** `test_half_prices_of_most_firms_do_not_pass_for_differences_in_length`, `test_only_two_sources_attract_no_traffic_with_a_low_price_and_scores_that_suit_it`,
and on real processes `test_node_quotes_the_full_price_although_every_source_pays_half`.

## After release 0.3.2

**Errors by topic.** Two false sources that are too low where the true ones have samples get those excluded as too favorable. The excluded sources then counted as the two suspects,
so the false ones had no margin left. From 100 firms on, a model with at most two included and two excluded sources now waits for exploration. That is what the absence of either side
gives. Of 40 constructed cases, the model attracted traffic in 9 instead of 17. On real processes, it went from two of four topics to none. With true uploads from three or four sources,
the rule applied in 0 of 80 builds. On seed 305, which prompted it, the case of +56% is gone, and 8 of 540 remain: four outstanding models, three tripled costs and one of invented cells.
The cost is that the one or two true sources beside excluded false ones no longer earn the model any traffic. If two of three overrate it by 0.1, the worst case against true uploads went
from +42% to +93%, which equals their absence.

**Half prices.** Screening could choose a price midway between the full price and half of it. The sources' distances from it then widened the tolerance, which kept that price. The
variance is now at most that of the models whose sources are all near their price. This is the mean error of the prices on seeds 300 to 317, which chose nothing:

| Costs vary among firms by | 10% | 15% | 10% to 45%, without discounts |
|---|---|---|---|
| Release 0.3.2 | 3.7%; 2 worlds over 15%, at worst 41% | 16.1% | 2.1% to 10.1% |
| Now | 2.9%; 1 world, by 18% | 12.7% | 2.1% to 10.1% |

It stays open. On real processes, one price of a failing world was 30% too low, instead of five by 19% to 40%.

| Failed attempt, on seed 1 or constructed worlds | Gain | Why it was not kept |
|---|---|---|
| Two sources cannot lower the quality that three report, now that both sides must share regions | 4 of 40 cases with two false sources exceed 25%, instead of 6 | If three of five overrate a model, 5 of 20 exceed it instead of 1, by up to 265% |
| A model waits whenever only two sources are included | None in 80 cases with two false sources | Two cases of an outstanding model went from +52% and +67% to +74% and +86% |
| Three or more excluded sources do not count as the suspects | 4 of the 40 constructed cases instead of 9 | The same two cases, and no gain in the benchmark |
| Limit the deviation of costs among sources to 0.1 | 8 of 18 worlds fail at 15%, instead of 17 | Without discounts and at 45%, the mean error rose from 11% to 30% |
| The same in the first pass only | 1 of 18 at 10%, instead of 3 | That error rose to 13% |

Tripled costs, a low price from two of three sources and discounts that overprice a model got no new attempt. Each has the same uploads as a world that needs the opposite answer.

**Tests.** `test_two_sources_with_errors_by_topic_attract_no_traffic` and `test_half_prices_of_most_firms_do_not_pass_for_differences_in_length`. Each has two cases that are expected to fail.
