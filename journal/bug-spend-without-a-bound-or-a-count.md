# A call without a stated usage can still pass a budget

**Found by** a review. It is open, and has a strict `xfail` test.

| How it shows | Cause | Options, none of which was built | Test |
|---|---|---|---|
| A cancelled call with text costs more than its record | The usage comes last in a chat stream | Reading on, as for files, would make every cancelled answer cost its full length. Charging a token for each byte would overstate English four times | `test_cancelled_call_with_digits_counts_at_the_providers_tokens` |

[What a call reserves](reservations.md) has the rules around them.

## Why no rule counts a call without a stated usage

Take a chat stream of 10,000 digits, which its caller cancels after the first word. One provider counts three digits for a
token and has not reasoned, and bills 3,300 tokens. Another counts each digit and has reasoned for 30,000 hidden tokens, and
bills 40,000. Up to the cancellation, both have sent the same bytes, so any record is wrong for one of them.

| Way out | Why it lost |
|---|---|
| Read on to the usage | Exact, but the caller pays for the whole answer that it has cancelled. It is done for an attachment under a limit, whose error has no bound. It cannot help a call that breaks off |
| Count the reservation | Without an output limit that is 131,072 tokens, 1.97 USD at 15 USD a million, for a call of cents. Ten cancellations would end a key of 20 USD |
| Count a digit as a token | Right for the second provider's input, three times too high for the first's, and no help for the reasoning |

The record is marked as an estimate, and the report counts those.

## Other estimates, against real tokenizers

`python -m benchmarks.alternatives.cancelled_input_counts` divides each estimate by the counts of three tokenizers, of OpenAI, Anthropic and DeepSeek. The texts are generated.

| Text | Four bytes for a token, as now | A token for each digit | The ratio of an earlier call, here the contract | A token for each byte |
|---|---|---|---|---|
| A contract | 1.21 to 1.27 | 1.27 to 1.33 | 1.00 | 4.85 to 5.07 |
| A table of invoices | 0.50 to 0.52 | 1.33 to 1.38 | 0.39 to 0.43 | 1.99 to 2.06 |
| Digits | 0.75 to 2.50 | 3.00 to 10.00 | 0.59 to 2.06 | 3.00 to 10.00 |
| Base64 | 0.36 to 0.37 | 0.53 to 0.54 | 0.28 to 0.29 | 1.42 to 1.46 |

A ratio that is learned from the provider's earlier counts is worse than four bytes wherever the text differs. A token for each digit would pass the test, but leaves base64, files and
hidden reasoning too low, and needs a pass over every prompt, because the record precedes the call. Only a token for each byte is never too low, and it overstates prose five times. None was adopted.

## Verdict of a second model, which did not write this

Not agreed, so it stays a known issue.

- After a cancellation, the gateway can tell the two providers apart by reading on, as it does for attachments. It chooses not to,
  for a good reason, but that is a trade-off.
- For a call that breaks off, the histories are equal, and no report can be exact. But the budget needs no different answers: the
  reservation is safe in both. The product counts the lower figure, so there is no safe side that a test could show.

A budget that holds the reservation until the user states the bill, beside a report with the estimate, would be that safe side.
