# Short identifiers of two kinds share a hash

**Found by** an independent tester (a model), on real processes.

**How it showed.** `erase --client 102` also erased matter 103 of client 109: 50 feedback rows, 50 audit queries, and its sums. An exclusion of client 102 dropped the same rows.

**Cause.** Query IDs, clients and matters differ only in the seeds 0, 1 and 2 of XXH3. For up to 8 bytes, XXH3 mixes the seed into the input by XOR, so a seed equals a change of a character or two. The tester found such pairs for
most identifiers of 3, 7 or 8 digits, and none for 1, 2, 4, 5, 6 or 9. Every comparison used one set of hashes for all kinds.

**Fix.** A node's feedback rows, audit records and usage records have a field for each kind. An erasure now compares only the fields of the kinds that it was given, so it destroys none of the other identifier's.
A command with both query IDs and a label still compares both fields with all its hashes.

**Still open.** The other identifier's rows leave uploads, blends and calibration. After an erasure, a node refuses its later feedback, and drops its labels from later usage records. This withholds too much, and reveals nothing.

- The ledger keeps clients and matters in one table, and the ledger and each node keep erased hashes in one set, all without their kind. For those that are already stored, the two histories leave the same bytes, and one of them forbids a release.
- For new erasures, a fix exists, and was not built. Another seed changes hashes in audit records, ledgers, caches and blends, which earlier releases still write and compare, so a running node of 0.3.3 would not honor the erasure.
  A marker of the kind beside each stored hash would be compatible, but every reader of those sets must then apply it, and a mistake in one of them releases erased rows.

A prefix such as `client-102` makes a label longer than 8 bytes, which avoids the fault.

**Tests.** `test_erasure_of_a_client_keeps_the_records_of_a_matter_with_the_same_hash`. Release 0.4.0 has typed digests, and what remains for older rows is [partly inherent](privacy-limits.md#second-opinion).
