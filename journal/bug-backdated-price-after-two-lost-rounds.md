# After a restore that lost two rounds, a backdated price could apply twice

**Found by** an independent tester (a model), on real processes.

**How it shows.** A restore loses two rounds, of which the later has learned a new price. After `recover`, `set-price --since` exits 0, and the expected cost is twice the true one. Release 0.3.1 does the same.

**Cause.** There are two. A cost change that the first lost round detected is taken for the date of the second, although it is only a lower bound. And the last stored table stands in for the lost one before the price change.

**Fix.** The dating by cost changes is removed. If the adopted table's parent is not stored, a price from before that table is refused with `ambiguous_price`.

Another tester (a model) showed that a price entered before `recover` bypassed the refusal, since the recovery publishes it. The command now makes the same check during the restore alarm,
on the tables that have returned by then
(`test_price_that_followed_a_lost_round_applies_if_entered_before_recovery`).

After one further round, the last stored table again stood in for the lost one. That was [fixed later](bug-backdated-prices-depend-on-order.md).

**Cost.** Such a price is also refused where it would have applied correctly. The error gives the steps.

**Test.** `test_backdated_price_applies_once_if_the_rounds_before_and_after_it_are_lost`.
