# One transient refusal ended the usage reports of streams

**Found by.** An independent tester (a model), under load with faults.

**Symptom.** In one of two runs, 45 complete chat streams had an estimate instead of the provider's usage.

**Cause.** If a worker's first stream to a model got any 400, and the repeat without `stream_options` succeeded, the
worker never sent that parameter again.

**Fix.** The request is repeated unchanged once before the parameter is dropped, and the parameter returns after 10
minutes. Searching the error for the parameter's name was rejected, because a provider need not name it.

**Cost.** An upstream that refuses the parameter gets two refused requests from each worker every 10 minutes.

**Test.** `test_transient_refusal_keeps_the_usage_of_streams`.

**Found in the fix.** A review (by a model) noted that a new worker then sent every refused stream three times, also one that a content
filter had stopped. A refusal that states another cause (size, context length, a content filter, a missing endpoint) is now final
(`test_stream_that_is_refused_for_another_stated_cause_is_sent_once`). Any other is still repeated to the same provider: a transient
refusal, a refusal of the parameter and an invalid request look alike. Trusting the error's `param` was tried, and broke the fallback
for an upstream that fills it wrongly.
An independent tester (a model) showed that those final errors had lost the provider's retry headers
(`test_error_of_a_first_stream_keeps_its_retry_headers`).

**Why an unexplained refusal is still repeated.** Three upstreams give a worker's first stream the same 400: one that refuses the parameter,
one with a transient fault, and one that finds the request invalid. The first answers only without the parameter. The second reports
usage only with it. Only the replies to those two repeats tell them from the third. Both shorter rules were built:

| Rule | Result |
|---|---|
| Repeat only if the error names the parameter | An invalid request is sent once. An upstream that does not name it never answers a stream, although the caller's request is valid (`test_usage_of_a_stream_is_requested_unless_the_upstream_refuses_that` fails) |
| Repeat once, without the parameter | A transient refusal turns a reported cost into an estimate (`test_transient_refusal_keeps_the_usage_of_streams` fails) |

Each is worse than two more refused requests to a provider that already has the text, so neither was kept. The repeats end once the
model has answered one of the worker's streams with the parameter, and `unsupported = ["stream_options"]` avoids them.
`test_first_stream_that_is_refused_without_a_stated_cause_is_sent_once` is expected to fail.

**Replaced** since: only an error that names the parameter causes a repeat. See [provider-formats.md](provider-formats.md).
