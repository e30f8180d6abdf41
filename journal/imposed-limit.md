# An imposed output limit for calls that would crowd a budget

**Problem.** The OpenAI SDK sends no output limit by default. Reserving an estimate for such a call [exceeded budgets](bug-long-answers-exceed-budget.md),
and reserving its bound [made ordinary calls wait](bug-unlimited-calls-wait-under-a-small-budget.md). Nobody knows an answer's length in advance, but the provider can enforce one.

## Options

`python -m benchmarks.alternatives.output_reservations` simulates 32 callers of one key, each with 8 requests in a row, at 10 USD a million tokens.
It models the admission rules, and does not run the gateway. Each cell has the answered share of the requests, the highest spend of 40 seeds divided by the budget,
and the share of the spend that went to discarded answers. The long drafts would cost 43 USD, and the reasoning answers 10 USD.

| Design | Chat, 5 USD | Chat, 20 USD | Reasoning, 5 USD | Reasoning, 20 USD | Long drafts, 5 USD | Long drafts, 20 USD |
|---|---|---|---|---|---|---|
| Reserve 131,072 tokens | 41.3% / 0.19 / 0.0% | 100.0% / 0.13 / 0.0% | 13.3% / 0.33 / 0.0% | 64.2% / 0.36 / 0.0% | 5.7% / 0.70 / 0.0% | 27.3% / 0.68 / 0.0% |
| Reserve 8,192 tokens | 100.0% / 0.50 / 0.0% | 100.0% / 0.13 / 0.0% | 56.7% / 1.24 / 0.0% | 100.0% / 0.55 / 0.0% | 20.6% / 2.07 / 0.0% | 55.8% / 1.27 / 0.0% |
| The same, growing with the visible stream | 100.0% / 0.50 / 0.0% | 100.0% / 0.13 / 0.0% | 56.7% / 1.24 / 0.0% | 100.0% / 0.55 / 0.0% | 20.6% / 2.07 / 0.0% | 55.8% / 1.27 / 0.0% |
| Impose 8,192 tokens | 100.0% / 0.54 / 2.5% | 100.0% / 0.13 / 1.9% | 53.6% / 1.01 / 24.0% | 99.6% / 0.64 / 16.0% | 3.4% / 1.03 / 81.5% | 20.0% / 1.00 / 65.6% |
| Impose 16,384 tokens | 100.0% / 0.54 / 0.4% | 100.0% / 0.13 / 0.4% | 51.8% / 1.02 / 8.1% | 100.0% / 0.61 / 6.8% | 8.4% / 1.00 / 50.3% | 33.5% / 1.00 / 44.1% |
| **Impose twice the recent answers** | 100.0% / 0.54 / 2.4% | 100.0% / 0.13 / 2.0% | 48.4% / 1.00 / 8.8% | 100.0% / 0.63 / 5.8% | 7.5% / 0.95 / 1.5% | 36.1% / 0.93 / 1.0% |
| The same on a new worker | 100.0% / 0.54 / 2.4% | 100.0% / 0.13 / 1.9% | 51.6% / 1.02 / 17.1% | 100.0% / 0.65 / 9.2% | 5.6% / 1.00 / 62.8% | 33.9% / 0.95 / 17.9% |

- A growing reservation sees neither hidden reasoning nor a whole reply, so it exceeds a budget as the estimate does.
- A model's real limit was not built. Current models allow 64,000 to 128,000 tokens, so it would at best double the number of calls.
- A fixed limit was built first. It wasted most of the money of a key whose answers are long.
- A limit at the next power of two above the recent answers wasted up to 14%, and twice that power answered only 37% of the reasoning requests under 5 USD.
- The values above 1.01 come from the older rule that a bound takes at most half of a budget's rest, which one answer of a record length can exceed.

## The chosen design

- A call runs unchanged while all reservations stay within half of the budget's rest, or if it runs alone. The renewal of the leases decides that, so a call that its lease covers computes nothing more.
- The budget admits a request before its model is known. If the chosen model's bound fits, the limit is lifted.
- A stream under a limit is held back. Forwarding it would turn each long answer into an error event under an unspent budget. Held back, it ends when it would have ended anyway, and before this change it waited for its turn.
- A chat call gets `max_tokens`. A server that ignored `max_completion_tokens` would exceed the budget unnoticed, whereas OpenAI's reasoning models refuse `max_tokens` and name the other field, which the endpoint then gets.
- Any other refusal of a limited call leads to a repeat without the limit, because a model's own limit can be lower.

**Cost.** The discarded answers above, and streams without increments while a budget is crowded. A worker forgets the recent lengths when it stops.
