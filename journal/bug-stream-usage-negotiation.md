# One transient refusal ended the usage reports of streams

**Found by.** An independent tester (a model), under load with faults.

**Symptom.** In one of two runs, 45 complete chat streams had an estimate instead of the provider's usage.

**Cause.** If a worker's first stream to a model got any 400, and the repeat without `stream_options` succeeded, the
worker never sent that parameter again.

**Fix.** The request is repeated unchanged once before the parameter is dropped, and the parameter returns after 10
minutes. Searching the error for the parameter's name was rejected, because a provider need not name it.

**Cost.** An upstream that refuses the parameter gets two refused requests from each worker every 10 minutes.

**Test.** `test_transient_refusal_keeps_the_usage_of_streams`.
