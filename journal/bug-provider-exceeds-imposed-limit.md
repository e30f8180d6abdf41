# A provider that exceeds an imposed limit can exceed a budget

**Found by** CI, whose mock provider ignored `max_tokens`.

**How it shows.** Concurrent calls get an [imposed limit](imposed-limit.md) of 1,024 tokens, and reserve that. The provider bills 8,000 for each,
as one would whose limit omits hidden reasoning. A budget that pays for three answers admitted more.

**Cause.** A reservation relies on the provider to enforce an output limit, as it does for a caller's own.

**Attempt.** A worker records each model that has billed over 110% of an imposed limit, and reserves the whole bound for it from then on.
That leaves the first burst. Imposing limits only on a model that has been seen to enforce one was rejected: short answers never show that,
so ordinary calls would [wait again](bug-unlimited-calls-wait-under-a-small-budget.md).

**Workaround.** A limit in the upstream's `parameters` replaces the imposed one, and is reserved in full.

**Tests.** `test_model_that_has_exceeded_an_imposed_limit_gets_no_other`, and the strict xfail
`test_first_burst_for_a_model_that_exceeds_its_limit_stays_within_a_budget`.

**Outcome.** The imposed limit was [withdrawn](imposed-limit.md#why-it-was-withdrawn) before any release, and with it this fault and its tests.
