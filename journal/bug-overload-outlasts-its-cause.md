# A gateway kept refusing requests after an overload

**Found by** `benchmarks.gateway.lasting_overload --workload short --rate 5000`.

**How it showed.** After two minutes of overload the rate fell to 833 a second, which the worker can serve. From the second to the tenth second after that, it still refused 313 of 7,497 requests.

**Cause.** After a refusal, a request may wait 50 ms instead of 500 ms, until a second passes without a refusal. Any pause of the worker within that second then refused a request, and started the next second.

**Fix.** The short limit also ends once 64 requests in a row have started without waiting. That takes at least four iterations of the event loop without a queue, which an overloaded worker does not have.

**On real processes,** one later run still refused 381 of 7,497. That fits the level of the load: 833 a second takes 85% to 99% of a core on this machine, also before any overload.
Single runs with the same rate before and after an overload, of which none refused a request before it:

| Rate | Overload | Refused in the first second after it | Refused in the next 11 to 14 s |
|---|---|---|---|
| 400 | 2,500 for 10 s | 147 | 0 |
| 600 | 2,500 for 10 s | 0 | 0 |
| 833 | 3,500 for 20 s | 45 | 0 |
| 833 | 5,000 for 40 s | 126 | 855 of 11,662 |

In the last run, seven seconds without a refusal came first, in which the median wait grew to 0.6 s. So the long limit had returned, and the later refusals were a new overload. Whether the worker or the machine had become slower was not isolated.
With a simulated clock, random arrivals and pauses of up to 0.3 s, nothing was refused at up to 97% of the capacity, and 3% to 6% at 105%, with or without an earlier overload.

An earlier attempt at the last run ended because three connections closed without a reply. That did not recur. [The idle timeout](bug-idle-timeout-drops-a-request.md) can cause it.

**Cost.** Near its capacity, a worker returns to the long limit more often.

**Test.** `test_pauses_after_an_overload_do_not_prolong_it` in `tests/unit/integrations/test_admission.py`.

## Requests in bursts

Near its capacity, a worker never starts 64 requests in a row without waiting, because each burst leaves a short queue. So the short limit stayed, and each pause renewed it. With a simulated clock, bursts at three quarters
of the capacity and a pause of 0.2 s after every 0.6 s, a worker refused 748 of 9,600 requests after an overload, and none without one. The 64 now count from the last refusal, and it refuses none (the case `bursts` of the same test).

Real processes could not show that gain, since the machine's load average was about 70 and a request's CPU time varied by a fifth. Single runs with two overloads of 3,000 a second for 25 s, as shares refused in intervals of 10 s:

| Rate | Share of a core | Rule | Before any overload | After them |
|---|---|---|---|---|
| 400 | 0.73 to 0.80 | Old | 0% | 0%, 0%, 0% |
| 850 | 0.87 to 0.94 | Old | 0% | 1.6%, 18%, 10% |
| 850 | 0.88 to 0.95 | New | 5.3% | 6.4%, 4.1%, 0% |

An overload leaves no lasting cost: at 400 a second, an answer took 1.96 ms of CPU time before, and 1.82 to 2.01 after. At 850, the worker is at its capacity, and refuses requests also without an earlier overload.
