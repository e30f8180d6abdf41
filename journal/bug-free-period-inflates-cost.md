# A free period made a model far too expensive afterwards

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model's list prices went to `0/0` and back. A few paid rows counted as part of the free period, because they had no timestamp or `--since` was early. A request of 0.003 USD was then quoted at up to 410 USD.

**Cause.** The factor of a free period is the minimum of 1e-6, and clients divided those rows' costs by it.

**Fix.** A cost above 0 in a free period is divided by the factor before that period. `client evaluate` restates costs by the same rule.

**Cost.** None.

**Test.** `test_paid_rows_in_a_free_period_keep_their_cost`, in `tests/unit/client/test_crafted_prices.py`.
