# A round undid a price change if routed rows had no timestamp

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model's price tripled, and the operator entered it at once. After the next round, the expected cost was 0.37 of the truth, and the table reported a cut of 62%.

**Cause.** A row without a timestamp was dated at the run that first saw it. All rows between the last upload and the change were thus divided by the new factor. They were the whole latest period, so the builder took them for a change.

**Fix.** A new routed row without a timestamp is dated at its `table_version`. Each price change publishes a version, so that separates the two prices. Age limits still use the time of the run.

**Cost.** If a price is backdated with `--since`, all such rows of the table that was in force at that time count at the old price. Rows that an earlier release has read keep their time.

**Rows with neither a timestamp nor a version** were logged between two releases. If a price changed in between, the client now dates as many of them before the change as keeps their mean cost at that of the model's earlier rows. It takes them in log order, in reverse, or by cost, whichever keeps the earlier spread. They all get one time, so none gains an identity. With log order alone, a log with its latest rows first was 10% too cheap. On real processes, the next table went from 0.34 to 1.00 of the true cost after a tripling, from 2.32 to 1.00 after a cut to a third, and from 0.56 to 1.00 if the tripling was backdated.

A change of the answers' length in that same interval is hidden until the next one. If all rows lie on one side of the change, noise can only move some to the wrong side: with lognormal costs (sigma 0.8, 20 seeds), the interval's mean was off by up to 8% with 30 rows and 4% with 300. The rows of a firm's first upload have no earlier ones, and count at the price of that run.

**Test.** `test_routed_rows_without_timestamps_do_not_undo_a_price_change`, in `tests/unit/coordinator/test_published_costs.py`, and `tests/unit/client/test_undated_rows.py`.
