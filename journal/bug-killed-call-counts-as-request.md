# A killed call counted as an answered request

**Found by** a review of the code (by a model).

**How it showed.** A gateway's worker was killed while the provider had sent nothing. The report counted one request, and so also a saving.

**Cause.** Only `end_call` marked an estimate as overhead, and a killed process never calls it.

**Fix.** An estimate starts as overhead. It becomes a request when a stream's first content is forwarded.

**Cost.** One more line in the spool for each stream.

**Test.** `test_call_that_is_killed_before_its_answer_counts_as_no_request`; `test_calls_that_may_be_billed_are_recorded` kills a stream that has begun.
