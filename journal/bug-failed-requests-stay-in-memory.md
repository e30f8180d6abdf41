# A failed request's body stayed in memory for minutes

**Found by** a review of the gateway's memory under overload and failing providers.

**How it showed.** A provider dropped each connection after 0.3 s. With prompts of 300 KB, the worker grew by 50 MiB for every 150 requests, outside `max_request_mib`.

**Cause.** A stored exception's traceback referred to the frames that held the exception, and through them to the request. Only a garbage collection frees such a cycle, and a request that has lasted a second needs a full one,
which the gateway makes about every ten minutes under load. Transfer errors, the errors behind a call's failure, and a decision without an eligible model all formed cycles.

**Fix.** A reply raises a copy of its stored error, and the gateway clears the traceback and context of each error that it has handled. More frequent full collections would stop all streams for 50 ms or more each time.

**Cost.** None for a request that succeeds, beyond one call at its end.

**Test.** `tests/integration/gateway/test_request_memory.py` disables the collector, and counts the live requests after each kind of failure.
