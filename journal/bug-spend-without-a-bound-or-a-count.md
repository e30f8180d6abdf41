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

## Verdict of a second model, which did not write this

Not agreed, so it stays a known issue.

- After a cancellation, the gateway can tell the two providers apart by reading on, as it does for attachments. It chooses not to,
  for a good reason, but that is a trade-off.
- For a call that breaks off, the histories are equal, and no report can be exact. But the budget needs no different answers: the
  reservation is safe in both. The product counts the lower figure, so there is no safe side that a test could show.

A budget that holds the reservation until the user states the bill, beside a report with the estimate, would be that safe side.
