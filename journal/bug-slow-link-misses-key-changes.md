# Over a slow link, no change of a key reached a gateway

**Found by** an independent tester.

**How it showed.** With 4,000 keys and 3 Mbit/s to the store, `gateway key revoke` exited 0, and the key still worked after 60 s.

**Cause.** After any change, each worker read all keys in one transaction of 3 s, and started again after its timeout.
The follower's small polls succeeded, so the node was not silent.

**Fix.** The keys form 256 groups by the start of their IDs. A reader compares PostgreSQL's digest of each group with the one that it has,
and fetches the changed groups in pages of about 200 keys, which it keeps after a failure. A group and its digest come from one statement.
The follower reads them likewise [before it confirms a change](bug-key-change-is-not-confirmed.md).

| Rejected | Why |
|---|---|
| A longer timeout | Each revocation would take as long as all keys need, and a broken connection would be noticed late |
| A column with each key's last change | It changes the layout, and does not show what a restore has removed |

**Cost.** After a change, PostgreSQL hashes all keys once for each worker, in place of sending them. A first read of 4,000 keys takes about 20 transactions.

**Test.** `test_worker_reads_only_changed_keys_in_bounded_pages_and_resumes_after_a_timeout`. With four workers on a link that `tc` limited to
3 Mbit/s, the key was refused as soon as the command had ended.
