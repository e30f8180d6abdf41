# Shadow mode, the holdout, and the firm's page

## Problem

The report's saving priced the same tokens at another model, and said nothing of quality. A firm had to turn routing on to
learn anything. In a trial, about 930 grades of 0.1 or less showed in no metric, log or report, and a provider that had
received a client's text six times and refused it was in no report.

## Shadow mode

Pricing each request alone at the table's choice would overstate the saving: it would switch models inside tool exchanges,
and keep every cache hit after a switch. So a conversation carries a tag with the model that routing would be on, the same
rules run on that, and a switch loses the cached tokens. Storing that model as the conversation's own was rejected, because
on the day that routing starts, a stored response would be sent to a provider that lacks it.

Only the real call is in the audit log, with the reason `shadow`.

## The holdout's unit

A request cannot be the unit, because a tool exchange must keep its model. A hash of the first prompt is unknown to a request
that has only `previous_response_id`, and would put every copy of a popular prompt in one arm. So the first request draws an
arm and one of 64 groups, and the conversation's tag records both. The store keeps only daily sums by arm and group, and a
jackknife over the groups gives an error that allows for the correlation within a conversation.

The judge grades every exploration but a sample of other answers. At rates of 2% and 1%, two thirds of the routed arm's
grades could be explorations, so those leave the comparison.

## The interval

Coverage of a nominal 95% interval for the cost, in 500 months (seeds 0 to 499). In this first simulator, a conversation's
cost per request was lognormal, and the statistic was the cost per request.

| Method | Small firm | Large firm | Agent loops | Very uneven | The share changes |
|---|---|---|---|---|---|
| Jackknife t on the log ratio, days weighted alike | 94.2% | 94.8% | 89.0% | 86.0% | 95.2% |
| With Hall's correction for skewness, which only widens | 94.8% | 95.8% | 91.6% | 88.6% | 95.4% |
| The same, but all days pooled | 94.8% | 95.0% | 90.4% | 88.2% | 14.2% |

**Wrong guess:** that the correction would suffice. A small holdout usually lacks the few huge conversations, and then shows
neither their mean nor their skewness. But most of that spread is the prompt's size, which is known before the model is. So
each record has `trial_size`, the gateway's own count of the prompt plus 2,000 for the answer, and the statistic is the cost
per unit of size. A provider's count would not do, because tokenizers differ between the arms.

The simulator then had to separate prompts from answers, so both statistics were measured again, on unused seeds 1000 to
1999. Cells are coverage and median width.

| Statistic | Small firm | Large firm | Agent loops | Very uneven | The share changes |
|---|---|---|---|---|---|
| Cost per request | 95.4%, 0.159 | 95.1%, 0.074 | 91.1%, 0.276 | 86.7%, 0.609 | 96.0%, 0.081 |
| **Cost per size** | 95.9%, 0.096 | 95.7%, 0.027 | 94.7%, 0.352 | 94.1%, 0.566 | 95.4%, 0.042 |

It is wider for agent loops, whose cached prompts are large but cheap. It also misses that a verbose model lengthens later
prompts. For quality, the correction raised coverage from 93.8%-95.2% to 95.4%-97.4% on the first seeds; on the unused ones it
is 93.5% to 97.7%.

## Falling grades

The alert uses Prometheus counters, which react within the hour and need no store. Its threshold takes 0.5 as the standard
deviation, the most that grades from 0 to 1 can have, so one rule fits 1 and 600 grades an hour. It runs on all grades as well
as by model, because a bad table moves traffic to a poor model and lowers no single model's grades. `promtool` runs the shipped rules in a test.

## The page

Charts are HTML elements with heights, so the page needs no script, and a label is never anything but escaped text. The
database does the sums, because a year of 4,000 lawyers has over a million monthly rows.

With 1.2 million, on a heavily loaded machine, the first version took 30 CPU seconds and 643 MiB, and the page had 6 MB. It
scanned the year once for each table, and kept each recipient's months apart. Sharing the scans and listing recipients for one
client at a time above 500 clients gave 8 seconds, 189 MiB and 240 KB. Caching past months was rejected, because an erasure changes them.

## Coverage and width of the intervals

`python -m benchmarks.gateway.holdout` simulates 1,000 months of each kind, with a true saving of 45% and grades of 0 or 1. Cells show how often the interval covers the truth, and its median width.

| Conversations, share, grades | Saving | Quality |
|---|---|---|
| 5,000, 5%, 20% | 95.9%, 10 points | 95.9%, 0.17 |
| 100,000, 2%, 1% | 95.7%, 3 points | 97.7%, 0.26; half of the months have none |
| 30,000, 2%, 5%; a tenth are agent loops | 94.7%, 35 points | 93.5%, 0.16 |
| The same with very uneven prompts | 94.1%, 57 points | 93.5%, 0.16 |
| 30,000, from 10% to 1% in mid-month, 5% | 95.4%, 4 points | 95.4%, 0.12 |
