# Two kinds of call can still pass a budget

**Found by** a review. Both are open, and each has a strict `xfail` test.

| How it shows | Cause | Options, none of which was built | Test |
|---|---|---|---|
| Concurrent answers of a record length exceed a budget | A request without an output limit reserves 8,192 tokens | Reserving 131,072 leaves a small key two calls at once. Adding a limit to the request cuts answers | `test_concurrent_answers_of_a_record_length_stay_within_a_budget` |
| A cancelled call with text costs more than its record | The usage comes last in a chat stream | Reading on, as for files, would make every cancelled answer cost its full length. Charging a token for each byte would overstate English four times | `test_cancelled_call_with_digits_counts_at_the_providers_tokens` |

[What a call reserves](reservations.md) has the rules around them.
