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
| Invented cells in every busy region | The two false sources agree everywhere, and each true one meets them alone. The true ones then look noisy, and lose their weight. | Open, +172%. |
| Two of six triple their costs | The uploads equal those of four discounts and two full prices. | Open, +26%. |
| A model moved onto the line of cost and quality | The uploads equal those of an ordinary model that its other sources overrate. | Open, four cases, up to +115%. |

**Attempts on the invented cells.** Without the extra penalty on noisy sources, that case fell to +51%, but on a tuning seed 7 of 40 cases exceeded 25%
instead of 3. Slower growth of weights gave +48%, by losing the model altogether. A minimum dispersion of 1 gave +151%. None was kept.

The first and third fixes were made after looking at seed 302, so its figures are not independent of them.

**Cost.** A model that only two firms have routed keeps its margins. Regret on true uploads did not change measurably.

**Tests**, in `tests/unit/policy/test_few_sources.py`: `test_firms_with_half_prices_on_several_models_do_not_set_the_price_of_one` and
`test_two_firms_that_mark_their_rows_as_routed_remove_no_margin`. Four more there are expected to fail, one for each open row.
