# Empty `cached_tokens` on cache misses passed for hits

**Found by** an independent tester.

**How it showed.** A log stated the column for its 10% of hits only. The blend assumed a hit for every request, and the spend quadrupled.

**Cause.** The cached share was the mean over the rows that stated one.

**Fix.** If a log never states 0, an empty cell is a miss. Bills can still correct that share. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_empty_cached_tokens_beside_stated_hits_are_misses`.
