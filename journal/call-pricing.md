# One function prices a call

**Problem.** A cost was three prices times three counts, plus two fixed factors for cache writes. Against replies in the providers' formats, a prompt of 300,000 tokens
was recorded at $0.78 for $1.545, the tier `priority` at half and `flex` at twice its price, and a cache write for 12 hours at half. None was flagged.

**Design.** `formats/pricing.py` has `compute_call_cost(TokenUsage, Prices)`. It knows no provider, and sits in the lowest layer, so that decisions and feedback can call it.
`rules/reported_usage.py` turns [each provider's fields](provider-formats.md) into a `TokenUsage`.

**What to do when a surcharge is undeclared.**

| Option | Why not |
|---|---|
| Ignore it | That is the fault: the budget is no ceiling |
| Ship a price list by model name | It ages, and pool names are not providers' names |
| Refuse such requests | The tier and the size are known only from the reply |
| Assume the usual factor, and flag the cost (chosen) | A flagged cost teaches the table nothing until the firm declares the factor |

The factors come from the price list in LiteLLM 1.116.0, over the chat models of OpenAI, Azure, Anthropic, Gemini, xAI and DeepSeek. Each is a multiple of the model's own text price.

| Surcharge | In that list | Assumed |
|---|---|---|
| Cache write | 1.25 for 102 models, 2 for an hour (26 of 26), 2.5 for 12 hours (36 of 36) | The same, and not flagged |
| `flex` | 0.5 for 84 of 84 | 0.5 |
| `priority` | 1.67 to 2.5; 2 for 79 of 142 | 2 |
| The dearest tier | 6 | 6 for an unknown name |
| Long context | Input 2 for 159 of 160, from 200,000 or 272,000 tokens. Output 1.5 for 114 and 2 for 45, which are xAI's | 2 and 1.5 from 200,000. xAI states its cost itself |
| Audio | Input 1 to 16.7, output 1 to 33 and mostly 6.4 to 8.3 | 17 and 8.5 |
| Cached input | 0.02 to 0.5, most often 0.1 | 0.1, not flagged. The pool can now state it |

Taking the maximum everywhere would double the recorded cost of ordinary `flex` traffic, and stop a budget early. So the usual value applies where the list agrees, and the highest
only where the name is unknown. The default for cached input stays unflagged, because nearly every answer has cached tokens, and all feedback would otherwise lose its cost.

**An answer of another model,** under a provider's own fallback, is priced at that model's prices if it is an upstream, and otherwise at the dearest upstream's. The declined attempt counts too.

**A provider's tools** were first only flagged, which left an image of 0.25 outside the budget. Each now has a price. The assumed ones are from LiteLLM's list: 0.0025 for a file search, 0.03 for a
container, 0.25 for the dearest image, and 12 times the price of text for Gemini's image tokens (10 for one model). A reply does not show whether its container is new, so each answer that runs code counts one.
A chat reply has no count of its searches, so `web_search_options` counts as one, and as an estimate.

## Calls without usable counts

Tokens that a reply's total has beyond its parts count as output, and a count of 0 beside an answer is taken as missing. A stream that breaks without counts is priced by what has arrived. The report says how many costs are estimates.

A provider may also bill a call that gave no answer: one that timed out, broke off, was filtered or cancelled, lost to a hedge, or whose worker was killed. Without
reported usage, it counts at the higher of its prompt's price and its `expected_cost`. Like a judge's call, it adds to the cost but not to
the number of requests. A call that got an error status or no connection costs nothing, although the plug-in cannot tell whether a cancelled call had connected.
