# An idle worker ignored a spent budget

**Found by.** An independent tester (a model).

**Symptom.** 15 s after a budget with `refuse` was spent, a gateway with four workers still answered some of 100
requests.

**Cause.** A worker started the thread that reads the spend with its first request, which it judged by the spend at its
own start.

**Fix.** A gateway's worker starts the thread at once. A process that starts it later, such as a forked one with the
plug-in, reads the spend first.

**Cost.** One more read of the usage record in each process.

**Test.** `test_first_request_of_an_idle_process_finds_the_budget_spent`.
