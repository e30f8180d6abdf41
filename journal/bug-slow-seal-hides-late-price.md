# A seal under a slow clock hides that a price is late

**Found by** a review of the other clock faults. It is shown on the store, not on real processes.

**How it showed.** A round is sealed with the clock 2 days behind. After the correction, `set-price --since` yesterday is accepted
without `ambiguous_price`, although the round's uploads may hold that price. It can then apply twice until the next round.

**Cause.** The seal has only the wall clock's time.

**Fix.** The seal takes the time of [most routing nodes](coordinator-clocks.md#the-nodes-clocks) if that is over 5 minutes later. The uptime since the seal
was rejected: it also counts every outage as a slow clock, and would refuse correct prices.

**Cost.** One column, and one query for each seal and undated price.

**Test.** `test_late_price_is_refused_after_a_round_that_was_sealed_with_a_slow_clock`, with three nodes of which one is wrong.
