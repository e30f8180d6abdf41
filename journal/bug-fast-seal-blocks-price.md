# After a seal under a fast clock, a price cut did not apply

**Found by** an independent tester (a model).

**How it showed.** A round was sealed with the clock 2 days ahead. After the correction, an undated cut was refused with
`ambiguous_price`, and with `--confirm` left the cost as it was. Release 0.4.0 did not have this.

**Cause.** The price's time was compared with the seal's, so it looked backdated.

**Fix.** A seal precedes the transaction that reads it, so its time is capped at that transaction's.

**Cost.** None.

**Test.** `test_price_applies_after_a_round_that_was_sealed_with_a_fast_clock`.
