# A gateway kept refusing requests after an overload

**Found by** `benchmarks.gateway.lasting_overload --workload short --rate 5000`.

**How it showed.** After two minutes of overload the rate fell to 833 a second, which the worker can serve. From the second to the tenth second after that, it still refused 313 of 7,497 requests.

**Cause.** After a refusal, a request may wait 50 ms instead of 500 ms, until a second passes without a refusal. Any pause of the worker within that second then refused a request, and started the next second.

**Fix.** The short limit also ends once 64 requests in a row have started without waiting. That takes at least four iterations of the event loop without a queue, which an overloaded worker does not have.

**Not confirmed on real processes.** The one later run, on a busier machine where 833 a second was 80% of the rate served in the overload, still refused 381 of 7,497. The test below shows the mechanism and its fix only with a simulated clock.

**Cost.** Near its capacity, a worker returns to the long limit more often.

**Test.** `test_pauses_after_an_overload_do_not_prolong_it` in `tests/unit/integrations/test_admission.py`.
