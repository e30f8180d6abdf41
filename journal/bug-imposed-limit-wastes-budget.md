# The imposed output limit spent a whole budget on discarded answers

**Found by** an independent tester, in the first version of [that limit](imposed-limit.md).

**How it showed.** A key of 5 USD sent 60 concurrent requests whose answers had 12,000 tokens. The gateway limited 59 to 8,192 tokens,
discarded them all, and had nothing left for a repeat. The key got one answer for 4.96 USD.

**Cause.** Limited calls could reserve all of a budget's rest, and the limit rises only after the first of them have ended.

**Fix.** Their estimated cost, and that of the month's discarded answers, is bounded by an eighth of the budget. The limit starts at 1,024 tokens,
so that as many short calls fit into that share. The same burst now gets 37 answers, of the 42 that it gets with `max_tokens`.
A bound only until the key's first short answer was rejected, because a batch of long drafts can follow a day of chat.

**Cost.** Fewer calls with answers of middle length run at once, and a new worker repeats more of a key's first answers.

**Tests.** `test_discarded_answers_take_about_an_eighth_of_a_budget` and `test_budget_holds_if_all_answers_exceed_the_imposed_limit`.

**Outcome.** The imposed limit was [withdrawn](imposed-limit.md#why-it-was-withdrawn) before any release, and with it this fault and its tests.
