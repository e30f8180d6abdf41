# What a call reserves

**Problem.** Budgets and token limits trusted routing's estimate of a request. The existing fault campaign could not see that, because its provider counted four bytes for a token too, at one price.
`tests/faults/firm/test_bill.py` has a provider with its own counts and prices. On release 0.4.0 it finds about 100 differences, among them 3.21 USD billed on a team's budget of 1.50.

## Budgets

A budget cannot take money back, so it reserves a bound. None of the rejected options was built.

| Part | Option | Verdict |
|---|---|---|
| Text | The estimate with a margin | Digits and base64 have under two bytes for a token |
| | **One token for each byte** | Chosen. English reserves about four times its input, for the length of the call |
| A file, unknown stored turns | The provider's token count endpoint | A second call with the text, and not every provider has one |
| | The scope's dearest call | A burst of larger files passes |
| | **The model's context** | Chosen. With 1,048,576 tokens at 2.50 USD and the long-context surcharge, that is 5.24 USD a call |
| Output without a limit | 8,192 tokens, or the model's dearest call | Kept at first. Concurrent answers of a record length [exceeded a budget](bug-long-answers-exceed-budget.md) |
| | **The largest limit of any model, 131,072 tokens** | Chosen later. At 75 USD a million, a key of 20 USD runs one such question at a time |

An image is bounded at 50,000 tokens, and a known stored turn by its recorded size. An input's bound takes at most half of a budget's rest, because [the whole bound starved such calls](bug-reservations-starve-large-requests.md).

The input that a provider's own tools add, such as search results, has no bound in the request either. It counts at the settlement.

## Token limits

A bucket does take an excess back, by delaying later requests. Reserving the context would let a team with 2 million tokens a minute run one request with a file at a time.
So a token limit reserves the estimate, and for an input of unknown size the largest count that such a request recently had under that limit. The first one reserves its bound. No request reserves over a third of the limit.

## Cost

CPU µs per request, as the median and range of three runs of `benchmarks.gateway.features` with 16 connections. The machine had twice as many busy processes as cores, and the differences are within its noise.

| Variant | Before | After |
|---|---|---|
| Token | 664 (531 to 806) | 724 (642 to 738) |
| Keys with rate limits | 856 (811 to 1,250) | 925 (858 to 1,117) |
| Keys with budgets | 968 (875 to 995) | 914 (872 to 994) |

Timed alone, a request's profile takes 4 µs before and after, and two rate limits 7 µs in place of 3.

The firm campaign at full load, with a lost gateway disk and a lost primary, found no violation. Its callers sent 248 to 284 requests a second during the faults, with up to 1,651 open streams, on a machine with twice as many busy processes as cores.
It shows the price of the bound for text. Two keys got their month's demand within seconds, and admitted a quarter as many calls at once. So 1,668 of their requests waited 60 s and got 503, before the budgets were spent.
