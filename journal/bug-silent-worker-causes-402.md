# A paused gateway made another call an unspent budget spent

**Found by** an independent tester.

**How it showed.** One gateway was paused for 15 s with an open call that reserved a key's whole budget of 1 USD. After 6 s, another answered 402 `budget_spent`, with 0.0075 USD spent. Clients do not retry a 402.

**Cause.** The lease of a silent writer counted as spend.

**Fix.** It still admits no call, because the writer may have spent it. But if the call would fit without those leases, the refusal is 503 `budget_reserved`, and names the gap. It comes at once: waiting 60 s would hold every request for the rest of the month after the loss of a disk. `gateway end-gap` returns such a lease.

**Cost.** One more sum in a renewal.

**Test.** `test_only_recorded_spend_gives_402`.
