# A backdated price stayed too high until the next round

**Found by** a review. The reproduction of [an earlier bug](bug-late-price-applies-twice.md) had lost its check of the table right after the entry.

**How it showed.** A price tripled, a round passed, and the operator entered it with `--since` and `--confirm`. The model's cost was up to three times its bills until the next round had published.

**Cause.** [The upper bound](late-prices.md) allows for a history in which no row paid the price, and the requests grew instead. It ignored two stored facts that exclude that history:
the table from before the price, and the other models' costs in both tables.

**Fix.** The cost is the earlier table's, times the largest growth of any model without a late price, or of the counted prompts, and at least 1. It stays between the lowest and the highest cost that the uploads
allow. The highest still applies in these cases:

- No other model has costs in both tables, as when all prices changed.
- There is no earlier table, it is damaged, or the next table's `parent_digest` shows that a restore has lost it.
- The model was provisional or free, or the earlier table had other prices for its own time.
- One list price changed more than the other, and no log has token counts. Without this case, seed 319 was 15% too low.

The table has 40 histories of `tests/support/price_histories.py`, right after the entry. The rule was chosen on seeds 0 to 39 and 301 to 340, and these are 401 to 440. A ratio is to the true cost, or to that with
a punctual entry where that errs in the same direction.

| | Before | After |
|---|---|---|
| Median of a history's highest ratio | 1.67 | 1.12 |
| Histories over 10% too high, of the 28 in which some price stayed | 23 | 13 |
| The same, of the 12 in which all prices changed | 8 | 7 |
| Lowest ratio | 0.92 | 0.92 |

On real processes, the cost after the entry is now within 10% of the bills, which the reproduction checks again. Uploads that state their rows' times would be exact, and need a new format and a second build. That was not built.

**What remains.** A change of all prices equals longer requests, so it keeps the bound, and the entry still needs `--confirm`.

**Cost.** If this model's answers alone grow in the round of its price change, the table can miss that until the next round. It is never below the earlier table at the new price, unless the uploads require it.
An entry reads up to two more tables for each model with a late price.

**Tests.** `test_backdated_price_is_bounded_until_the_next_round` now requires the exact cost, and the old bound where other models grew.
Also `test_late_prices_give_an_upper_bound_and_then_the_true_costs`, `test_table_from_before_a_lost_round_does_not_limit_a_backdated_price`.

**Open.** `test_late_prices_give_costs_within_10_percent_of_punctual_ones` is an expected failure. Its costs are up to 1.53 times those of a punctual entry.
