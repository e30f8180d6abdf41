# Prompts kept an assumed price or length after the real one was known

**Found by** a review of the code (by a model).

| How it showed | Cause | Fix |
|---|---|---|
| After a model's first list prices, its prompts kept the assumed cost per token until the next round | The derived table changed only its header | If the table's lengths are measured, the typical cost is split again at the list price |
| Once the uploads had token counts, carried regions mispriced a request with `input_tokens` | They were split at the assumed length, or at 0 in a table of release 0.2 | They take the measured length |

**Not changed.** With assumed lengths, first list prices wait for the next round. Splitting one model at a length that may be ten times too high would raise its typical cost alone.

**Cost.** None.

**Tests.** `test_first_list_prices_apply_to_prompts_and_keep_the_typical_cost` in `tests/unit/coordinator/test_published_costs.py`, and `tests/unit/policy/test_cost_split.py`.
