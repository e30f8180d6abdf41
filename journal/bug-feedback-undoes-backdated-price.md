# A gateway's feedback undoes a price that is entered late

**Found by** an independent tester (a model), on real processes.

**How it shows.** A model's price fell to a quarter, and the operator entered that later, with `--since`. Its expected cost went from $0.0055 to $0.0014, and the next round put it back to $0.0056.
Half of the firm's rows were from that period.

**Cause.** Most providers state no cost, so a gateway computes it from the list prices of its table, and copies it into feedback. Between the change and its entry, that is the old price. The client takes
each row's cost for one at the price of its timestamp, and so multiplies these by four. A calibration run in that period uses the same stale prices.

**Failed attempt.** The client dated a row before the change if its cost equalled its token counts at the earlier list prices. The tester's script then gave $0.0054, and the same with cached tokens.
Why the first case did not improve was not traced, because the rule cannot be complete: a row has no count of cached tokens, so no answer with a cache hit matches. It would also let an operator's prices select
single rows by their exact cost, which the ledger's [rules for price factors](bug-backdated-price-shows-token-ratio.md) exist to prevent.

Dating all feedback by its `table_version` was rejected without a trial. It makes the opposite error for every cost that a provider or an application has stated, and a price change does not record when it was entered.

**What a fix needs.** The usage record and the feedback row would have to name the prices that a cost was computed from, and the ledger would have to bound that factor as it bounds the others. That changes three formats.

**What users can do.** Enter a price change when it takes effect. If it is late and most firms' costs come from gateways or plug-ins, give the time of the command as `--since`.

**Test.** `test_feedback_at_list_prices_does_not_undo_a_price_change` with `is_entered_late`, a strict `xfail`.

**Fixed** since by [recording the price](cost-source.md).
