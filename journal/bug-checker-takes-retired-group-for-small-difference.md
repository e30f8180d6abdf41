# The fault checker took one group that left and one that arrived for a set of 7 queries

**Found by** CI's campaign over TLS, in 1 of 3 runs: "two uploads of firm_id=closed-loop differ by 7 queries".

**How it showed.** Three uploads held 989, 969 and 996 queries. Nothing had been erased.

**Cause.** The checker assumed that only an erasure or a change of embedder takes a group out of the uploads. A new party does too: it retires each group without a receipt that
holds its word (`word-list-of-stored-vectors.md`). The first upload came too late for its round. Then a caller used the label `label-a1509cf6`, whose words include "a", and one
text ended in that word. The ledger shows that text's group of 20 as retired at the second upload, and a new group of 27 at the third. No difference isolates fewer than 20 queries.

**Wrong guesses.** That rows had been missed in a read of the log, or that the new partial ledger had dropped a group.

**Fix.** The campaign records the groups that the ledger retired, and the checker adds them back before it compares totals. It also requires each to meet the floor. The recorded
history of the failed run now passes. Rejected: starting a new period at each upload without a receipt, which would compare fewer pairs, and labels without such words, which would
take the case out of the workload.

**Test.** `test_checker.py`: "one group for another" is valid. The same totals are rejected without a retired group, with one that leaves later, or with one of 13 queries, and so
are 7 queries that arrive while 20 leave.
