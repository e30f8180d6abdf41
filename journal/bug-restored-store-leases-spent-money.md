# A restored store leased what was already spent

**Found by** the firm's fault campaign, once it ran every check after a restore too.

**How it showed.** A key was billed 25.14 USD on a budget of 24.38, by a call in the first seconds after the restore.

**Cause.** A worker renewed its leases before the nodes had sent the other workers' usage again.

**Fix.** After a failed heartbeat, a worker renews no lease while any writer's loss is being sent again, for at most 60 s. If
it has lost entries itself, it also waits 6 s, in which the other running writers list theirs. Its earlier leases stay valid.

**Cost.** After a restore, requests beyond a lease wait for 6 s or more. After any other outage, one more query.

**Not covered.** [A worker that starts after the restore](bug-new-worker-leases-before-the-resend.md) came later.

**Test.** `test_restored_store_leases_nothing_until_its_usage_has_returned`.
