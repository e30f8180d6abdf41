# Open: a seal under a slow clock hides that a price is late

**Found by** a review of the other clock faults. It is shown on the store, not on real processes.

**How it showed.** A round is sealed with the clock 2 days behind. After the correction, `set-price --since` yesterday is accepted
without `ambiguous_price`, although the round's uploads may hold that price. It can then apply twice until the next round.

**Cause.** The seal has only the wall clock's time.

**Fix.** None yet. The uptime since the seal bounds its time from above, but also counts every outage as a slow clock, and would
refuse correct prices. A second clock at the seal, such as the uploading clients', would decide it.

**Test.** `test_late_price_is_refused_after_a_round_that_was_sealed_with_a_slow_clock`, expected to fail.
