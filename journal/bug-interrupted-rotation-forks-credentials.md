# An interrupted rotation made later credentials unusable

**Found by** an independent tester (a model), on real processes.

**How it showed.** `rotate-key` was killed on one coordinator and repeated on another. Nodes with credentials from the first one's `admin.json` refused every table.

**Cause.** That file named the new key before the store had activated it, and each credential copied the chain.

**Fix.** The file is written after the activation. The admin command refuses to issue a credential if its chain has forked from the store's, and names `rotate-admin`, which repairs the file.

**Tests.** `test_interrupted_rotation_leaves_the_admin_credential_unchanged` and `test_admin_credential_with_a_forked_key_chain_issues_no_credential`.
