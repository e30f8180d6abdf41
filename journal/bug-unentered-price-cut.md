# A price cut was reported, but not followed below the prompt's list price

**Found by** an independent tester (a model), on real processes.

**Symptom.** With prompts of 6,000 tokens, an 80% cut that nobody entered left `expected_cost` at 4.16 times the truth in
every later round (regret 0.090). If all firms paid a fifth for prompts from the start, it was 2.5 times.

**Cause.** The builder always priced prompts at the list price, and took every source below it for a discounted one. A
sequential table reset its scaled cost per token to the list price too.

**Fix.** Such costs are believed after a detected cut of over 20%, or from all sources if they are half of the firms. The cost
per token then falls by the median source's ratio to its list cost. A detected cut also scales the list prices that
screening compares with. Carried and sequential costs keep their cost per token, and `restate_costs` scales it back.
The original case now has a regret of 0, and a cost ratio of 1.56 after one round and 1.01 after two. In that first round,
firms that paid only the new price were flagged as paying below the list price (4 of 12). That flag now waits a round for a model
with a new change (`test_round_that_detects_a_price_cut_flags_no_firm_that_pays_the_new_price`). The second case has a ratio of 1.00.

**Attempts.**

- At first a sequential table kept only a lower cost per token. After a declared rise, its fit saw the old costs as a discount
  of all sources, which an existing test caught.
- The two pseudo-observations in a residual outweighed costs with little variance. The cut was taken for 63%, a sequential
  table stayed 16% too high, and two false changes followed. For costs they now scale with the dispersion.
- Scaling the cost per token with every detected change was rejected without a run: shorter answers would then underprice
  long prompts. So a rise or a small cut goes to the part of the cost that does not depend on the prompt's length.

The regret before and after is in [bug-carried-estimates-replaced.md](bug-carried-estimates-replaced.md#regret).

**Tests.** In `tests/unit/policy/test_learning.py`: `test_unannounced_price_cut_is_followed_below_the_list_price_of_the_prompt`
and `test_prompts_cost_less_than_the_list_price_if_all_firms_pay_less`.
