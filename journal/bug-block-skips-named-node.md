# `router block` exited 0 without blocking on the named node

**Found by** an independent tester (a model).

**How it showed.** With `FEDROUTER_STORE_URL` set, `router block --data-directory` on a lone node changed only the store. `unblock`, `gateway key` and `client erase` had
the same fault.

**Cause.** The URL took precedence, and nothing checked that the directory follows that store.

**Fix.** All of them check [the marker](store-membership.md). Applying the command to both was rejected: an unblock for one node would lift the firm's block.

**Cost.** None.

**Test.** `test_commands_refuse_a_directory_that_does_not_belong_to_their_store` in `tests/integration/router/test_store_membership.py`.
