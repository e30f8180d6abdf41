# A request that waited at the turn of a month got 503

**Found by** the firm's fault campaign, in its first run with a month's turn, once it no longer accepted every `budget_reserved`.

**How it showed.** Three requests waited 60 s and got 503, while later ones under the same key were served.

**Cause.** They waited for a lease of the old month, whose account the worker drops at the turn.

**Fix.** A waiting request takes a new reservation when the month changes.

**Cost.** None.

**Test.** `test_request_that_waits_at_the_turn_of_a_month_gets_the_new_budget`.
