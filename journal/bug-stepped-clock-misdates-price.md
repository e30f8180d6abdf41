# A price that was entered under a fast clock applied twice

**Found by** an independent tester (a model).

**How it showed.** The coordinator's clock was 2 days ahead during an undated cut to 0.25. The next two rounds published
0.066 and 0.061 times the old cost. Two testers found it, one with a coordinator that started under the wrong clock.

**Cause.** The price was dated by the coordinator's clock alone. Clients took rows before that future time for rows at
the old price.

**Fix.** The operator's clock and the machine's boot clock must confirm the time, or else the command asks for
`--since`. See [the design](coordinator-clocks.md).

**Cost.** An undated price is refused with `ambiguous_time` while the clocks disagree by over 5 minutes and cannot be
reconciled.

**Test.** `test_price_has_the_true_time_although_the_coordinators_clock_has_stepped`,
`test_undated_price_is_refused_if_the_operators_clock_has_stepped`.
