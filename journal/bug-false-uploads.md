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
`test_two_sources_with_large_errors_by_topic_do_not_get_four_true_sources_excluded`. Three more there are expected to fail, one for each open row.
`test_node_quotes_the_full_price_although_ten_of_twelve_sources_pay_half` uses the real client, coordinator and node; without the fix, the node quotes half the price.
