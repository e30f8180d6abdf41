# One large firm's false upload made every build fail

**Found by** an independent tester, in 1 of 250 builds of generated uploads. The builder before the speed changes fails too.

**How it showed.** Of six firms with vectors of 8 dimensions, one had 6 million evaluations and swapped the costs of two models. Its centroids of 100,000 queries scattered as much as the others' of 100.
The coordinator refused the round: "the build failed 3 times: LinAlgError: Eigenvalues did not converge". Most seeds of that federation failed, and some of the others gave costs between the two models'.

**Cause.** `estimate_query_spread` multiplies the centroids' scatter by their sizes. In the first failing case, the result was a variance of 14 to 23, although unit vectors have at most 1. The cost regression subtracts half of
the variance along its slopes from each residual, so steeper slopes gave larger residuals, and those gave steeper slopes until the numbers overflowed.

**Fix.** An estimate above 2 is not used, like any other unreliable one. The largest in the policy's other tests is 0.54. A cap on each cell's variance also ended the overflow, but left the costs wrong by factors of 3 and more.

**Cost.** None measured. Tables with a possible estimate are unchanged.

**Not explained.** Another of 150 generated builds logs an overflow in the firms' cost ratios, before and after this fix. It gives a valid table, whose costs were not checked.

**Test.** `test_large_firm_whose_centroids_scatter_like_small_ones_does_not_make_the_costs_diverge`.

A later search found no overflow in 546 builds with `RuntimeWarning` as an error. They had 1 to 8 firms, 2 to 32 dimensions, counts that differed a thousandfold, costs from 1e-39 to 1e5 times the usual ones, and in part list prices and a previous table.
