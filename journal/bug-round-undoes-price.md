# A round undid a price change if routed rows had no timestamp

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model's price tripled, and the operator entered it at once. After the next round, the expected cost was 0.37 of the truth, and the table reported a cut of 62%.

**Cause.** A row without a timestamp was dated at the run that first saw it. All rows between the last upload and the change were thus divided by the new factor. They were the whole latest period, so the builder took them for a change.

**Fix.** A new routed row without a timestamp is dated at its `table_version`. Each price change publishes a version, so that separates the two prices. Age limits still use the time of the run.

**Cost.** If a price is backdated with `--since`, all such rows of the table that was in force at that time count at the old price. Rows that an earlier release has read keep their time.

**Open.** A row with neither a timestamp nor a version holds nothing that dates it, and still counts at the price of the run that first saw it. That case of the test is a strict `xfail`. Two fixes were considered and not built. Uploading such costs as unknown would make a model free if all its rows are from that interval. Interpolating times by the position in the log fails for sorted logs, and would give rows false identities.

**Test.** `test_routed_rows_without_timestamps_do_not_undo_a_price_change`, in `tests/unit/coordinator/test_published_costs.py`.
