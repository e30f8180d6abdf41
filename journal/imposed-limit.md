# An imposed output limit for calls that would crowd a budget (built and withdrawn)

**Problem.** The OpenAI SDK sends no output limit by default. Reserving an estimate for such a call [exceeded budgets](bug-long-answers-exceed-budget.md),
and reserving its bound [made ordinary calls wait](bug-unlimited-calls-wait-under-a-small-budget.md). Nobody knows an answer's length in advance, but the provider can enforce one.

## Options

`python -m benchmarks.alternatives.output_reservations` simulates 32 callers of one key, each with 8 requests in a row, at 10 USD a million tokens.
It models the admission rules, and does not run the gateway. Each cell has the answered share of the requests, and the highest shares of the budget in 40 seeds
that were spent, and that went to discarded answers. The long drafts would cost 43 USD, and the reasoning answers 10 USD.

| Design | Chat, 5 USD | Chat, 20 USD | Reasoning, 5 USD | Reasoning, 20 USD | Long drafts, 5 USD | Long drafts, 20 USD |
|---|---|---|---|---|---|---|
| Reserve 131,072 tokens | 41% / 19% / 0% | 100% / 13% / 0% | 13% / 33% / 0% | 64% / 36% / 0% | 6% / 70% / 0% | 27% / 68% / 0% |
| Reserve 8,192 tokens | 100% / 50% / 0% | 100% / 13% / 0% | 57% / 124% / 0% | 100% / 55% / 0% | 21% / 207% / 0% | 56% / 127% / 0% |
| The same, growing with the visible stream | 100% / 50% / 0% | 100% / 13% / 0% | 57% / 124% / 0% | 100% / 55% / 0% | 21% / 207% / 0% | 56% / 127% / 0% |
| Impose 8,192 tokens | 100% / 54% / 3% | 100% / 13% / 1% | 54% / 101% / 34% | 100% / 64% / 13% | 3% / 103% / 93% | 20% / 100% / 71% |
| Impose twice the recent answers, from 8,192 | 100% / 54% / 3% | 100% / 13% / 1% | 49% / 103% / 22% | 100% / 63% / 8% | 8% / 96% / 11% | 36% / 91% / 5% |
| The same on a new worker | 100% / 54% / 3% | 100% / 13% / 1% | 52% / 102% / 25% | 100% / 64% / 9% | 6% / 103% / 78% | 34% / 95% / 21% |
| **From 1,024, with an eighth at risk** | 99% / 50% / 8% | 100% / 14% / 2% | 26% / 64% / 11% | 98% / 58% / 6% | 6% / 73% / 10% | 30% / 75% / 5% |
| The same on a new worker | 95% / 49% / 9% | 100% / 15% / 2% | 21% / 57% / 17% | 94% / 55% / 6% | 5% / 62% / 13% | 28% / 75% / 12% |
| The same, with a repeat at four times the limit | 94% / 51% / 9% | 100% / 14% / 2% | 21% / 54% / 16% | 92% / 55% / 8% | 5% / 65% / 13% | 27% / 76% / 12% |
| From 1,024, with a quarter at risk, on a new worker | 95% / 50% / 10% | 100% / 15% / 2% | 32% / 78% / 25% | 98% / 65% / 10% | 5% / 78% / 31% | 31% / 83% / 17% |

- A growing reservation sees neither hidden reasoning nor a whole reply, so it exceeds a budget as the estimate does.
- A model's real limit was not built. The largest current models allow 64,000 to 128,000 tokens, so it would at best double the number of calls.
- A fixed limit was built first. It wasted most of the money of a key whose answers are long.
- The limit that follows the recent answers came second, and [could still waste a whole budget](bug-imposed-limit-wastes-budget.md) in one burst.
- A quarter at risk answers more requests. An eighth was chosen, because a refused request can be repeated, and spent money does not return.
- The values above 101% come from the older rule that a bound takes at most half of a budget's rest, which one answer of a record length can exceed.

## The design that was built

- A call runs unchanged while all reservations stay within half of the budget's rest, or if it runs alone. The renewal of the leases decides that, so a call that its lease covers computes nothing more.
- Open limited calls and the month's discarded answers share an eighth of the budget, divided among the workers. Beyond it, a call needs its whole bound.
- The budget admits a request before its model is known. If the chosen model's bound fits, the limit is lifted.
- A stream under a limit is held back. Forwarding it would turn each long answer into an error event under an unspent budget. Held back, it ends when it would have ended anyway, and before this change it waited for its turn.
- A chat call gets `max_tokens`. A server that ignored `max_completion_tokens` would exceed the budget unnoticed, whereas OpenAI's reasoning models refuse `max_tokens` and name the other field, which the endpoint then gets.
- Any other refusal of a limited call leads to a repeat without the limit, because a model's own limit can be lower.

## On real processes

An independent tester sent 60 concurrent requests with a new key of 5 USD to one worker, at 10 USD a million tokens, once for each cell. A cell has
the answered requests and the mock provider's bill. All other requests got 503.

| Answers | Release 0.4.0 | Reserve 131,072 tokens | The imposed limit |
|---|---|---|---|
| 500 tokens in 5 s | 60 for 0.30 USD | 36 for 0.18 USD | 60 for 0.30 USD |
| 1,500 tokens in 15 s | 30 for 0.45 USD | 15 for 0.23 USD | 15 for 0.83 USD |
| 12,000 tokens in 3 s | 52 for 6.24 USD | 32 for 3.84 USD | 29 for 4.09 USD |
| The same, from a provider that ignores the limit | 47 for 5.64 USD | 32 for 3.84 USD | 60 for 7.20 USD |

The refusals of 0.4.0 were `overloaded`, because all four bursts arrived at once. So the limit gains nothing in a new key's first burst of answers above
1,024 tokens, and the last row is a fault that the whole bound does not have.

**Cost.** The discarded answers above, and streams without increments while a budget is crowded. A worker forgets the recent lengths and its discarded answers when it stops.

With budgets on 4,000 keys, a request took 785 and 705 µs of CPU time, against 804 and 702 without this design and the [later checks of a key](bug-waiting-request-keeps-old-grant.md)
(`python -m benchmarks.gateway.features`, alternating runs on a machine with more busy processes than cores). The difference is within the noise.

## Why it was withdrawn

It was to cure a delay, and it cost money instead. Within an hour, independent testers found eight faults in it. Six were fixed: [a wasted budget](bug-imposed-limit-wastes-budget.md),
[three around the repeat](bug-truncated-answer-escapes-its-repeat.md), [a search that ran twice](bug-repeat-runs-a-providers-tool-twice.md) and [a wrong cost](bug-withheld-answer-counts-at-its-limit.md). Two resisted:
[a budget exceeded by 44%](bug-provider-exceeds-imposed-limit.md), and [a 503 after a billed call](bug-repeat-waits-behind-newer-calls.md). A test that the budget holds had to become an expected failure.

The wrong guess was that the simulation decided the matter: it showed more answers in nearly every cell, but had no provider that ignores a limit, and no tool call, hedge or stream. A call that waits or gets 503 costs nothing and can be
repeated, and `max_tokens` avoids it. So the gateway reserves the whole bound again, and [that wait](bug-unlimited-calls-wait-under-a-small-budget.md) stays a known issue.

Commit 5bba4c90 has the complete design, with the tests that these entries name.
