# Backdated prices depended on the order of their entry

**Found by** an independent tester (a model), on real processes, and by a generator of histories.

| How it showed | Cause |
|---|---|
| Late prices of two of three models applied 1.5 times, and a mistyped price left a trace | Each entry scaled the result of the one before, which had taken the other prices for longer requests |
| Late prices of all models cancelled a growth of the requests | Measured prompt lengths were ignored |
| A price applied twice after two lost rounds and a new one | The search for the earlier table ignored returned tables and lost rounds |
| A late cut of the input price alone applied more than once to long prompts | The correction was limited to the factor of a typical request |
| Without token counts, one changed list price was misapplied | The assumed prompt length still followed the unrestated costs |
| Without token counts, a sequential table's cooperative-wide costs moved with other models' prices | It took the assumed prompt length from the new fit, and the costs from the previous table |

**Fix.** Each entry now restates the round's own table for the whole current price history. Every model confines the growth of the requests to an interval, and the value nearest to all
intervals is taken; measured prompt lengths decide within it. That replaces the special case for a change of all models. A returned table can be the earlier table, and a price from a time
whose rounds may be lost is refused with `ambiguous_price`. Assumed lengths are derived again.

**Measurement.** `tests/support/price_histories.py` runs ledgers, the builder and a store. A history's error is the largest factor by which a repriced model's cost lies outside the range
between the truth and the cost after a punctual entry. These are seeds 1000 to 1299, on which the fix was also developed. Neither version refused an entry.

| Late prices | Request lengths | Histories | Above 1.1 in 0.3.2, and worst | Now |
|---|---|---|---|---|
| One model | Unchanged | 44 | 3, 1.20 | 0, 1.08 |
| One model | Changed | 38 | 4, 1.51 | 4, 1.41 |
| Some | Unchanged | 84 | 24, 2.04 | 3, 1.25 |
| Some | Changed | 72 | 17, 5.00 | 7, 1.34 |
| All | Unchanged | 27 | 4, 1.75 | 3, 1.75 |
| All | Changed | 35 | 11, 2.14 | 8, 1.59 |

The error fell by over 5% in 58 histories, and rose by over 5% in 10. Nine of those have a sequential table and no token counts, and eight also changed lengths. There the
assumed prompt length had let the cooperative-wide row, which the generator reads, follow a part of that change; it now lags like the regions. The punctual runs are those of 0.3.2.
In 12 further histories in which all prices changed, the next round was within 1%.

**Why no rule is exact.** Without token counts, let all costs double in a round, and all prices double at a time within its period. In one history every row is after that time. In
another every row is before it, and the requests are twice as long. The uploads and the commands are the same, and the right costs differ by a factor of 2. Refusing the last entry leaves
the earlier ones applied twice in the first history. Refusing the first entry would refuse any late price after a growth of the requests. Waiting for a round breaks the promise that a price
applies at once. The table assumes the first history; for the second, give a time after the round's seal.

**Failed attempts.** Limits from both list prices without token counts made 7 histories worse than in 0.3.2, against 3 with the typical factor. Taking the cost per token from the earlier
table changed nothing.

**Cost.** After a restore, a price from the time of the lost rounds is refused also after further rounds. Without token counts, a backdated price can change how other models' costs are
split between prompt and answer, as the next round would.

**Tests.** `test_price_histories.py` and `test_backdated_price_references.py` in `tests/unit/coordinator/`. Expected to fail:
`test_backdated_prices_of_all_models_keep_the_growth_of_requests_without_token_counts`.
