# A price entered during the first round counted as backdated

**Found by** an independent tester (a model), on real processes, before the release of the fix of [backdated prices](bug-backdated-prices-depend-on-order.md).

**How it showed.** One model got a price during the first round. A later `model set-price --since` of another model dropped all evidence of the first, whose traffic fell from 49% to 0.

**Cause.** A price's time of entry is that of the next table. Before the first table, a price publishes none, so the next table was the round's own, and the price seemed to be entered late.

**Fix.** Only tables before the round's own date an entry, as when that round is published.

**Test.** `test_backdated_price_keeps_another_model_that_was_repriced_during_the_first_round`.
