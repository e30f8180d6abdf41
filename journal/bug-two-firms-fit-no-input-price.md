# A federation of one or two firms fitted no input price

**Found by** a review.

**How it showed.** Without list prices, the table assumed the prompt's share of a cost, although both firms logged `input_tokens`. Short and long requests were mispriced severalfold.

**Cause.** A fitted price needed three sources, so that false ones are a minority. With two firms, nothing is screened anyway.

**Fix.** All firms suffice. With one firm, one of the test's costs was still 44% too high, from the noise of its slope.

**Cost.** None.

**Open.** In a larger federation, fewer than five sources with `input_tokens` fit no price, because two of them could then set it.

**Test.** `test_cost_follows_the_length_without_list_prices`, whose case with two token logs of 12 is expected to fail.
