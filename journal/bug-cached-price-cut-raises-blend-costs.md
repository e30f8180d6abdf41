# A cut of the cached price raised a blend's costs

**Found by** an independent tester.

**How it showed.** After the cut, cached prompts were no cheaper, and uncached ones cost several times their price.

**Cause.** Earlier bills were compared with today's cached price, so they showed a surcharge on the input.

**Fix.** `PriceHistory` has all three prices of each interval. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_cut_of_the_cached_price_is_no_surcharge_of_earlier_bills`.
