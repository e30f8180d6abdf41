# A key command on a restored store lifted a restriction, and a revocation missed a key

**Found by** an independent tester (a model).

**How it showed.** The store was restored while the gateways were stopped. `key set` then changed one limit of a key, and `key revoke --user` revoked a user. Once the gateways
had returned their copies, the first key had lost its later `allowed_models`, and the user's later key worked.

**Cause.** Copies merged as whole keys, so the command gave the stale settings the latest revision. A revocation recorded nothing about the user.

**Fix.** Each setting has its own revision, and copies merge by setting. A revocation by user records its time on the revoked keys. A gateway revokes each earlier key of that user
which the store lacks, before it returns it. `key set --user` still changes only the keys that the store has, and prints them.

**Cost.** The copy of the keys has format version 2.

**Test.** `test_commands_on_a_restored_store_keep_other_lost_changes_and_reach_lost_keys`.
