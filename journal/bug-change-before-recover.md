# A change on a restored store overrode the lost changes

**Found by** a review of the code (by a model), and reproduced by an independent tester (a model).

**How it showed.** Between `restore` and `recover`, the operator set a firm's weight. The firm's new token from after the backup was then refused. Setting an output price in the same way dropped a lost input price.

**Cause.** An entry of the change log holds a member's or a price's whole state, and the highest version counts. The new entry repeated the outdated rest. The admin command returned its copy only after making the change.

**Fix.**

- The admin command returns its copy before each change. While the alarm is set, the coordinator also waits for the running nodes.
- For copies that arrive later, a token keeps its earliest expiry, so a new grace period cannot undo a lost revocation. A member gets its latest token that is not revoked, with its latest weight.

**Cost.** One more request for each admin command that changes something.

**Prices that return later.** A price that the operator set while every copy of a lost price was unreachable replaced that model's whole history. The command behind an entry is the last change of its history. When a lost entry returns, the store now replays the later entries' commands on it, and logs the result. The operator's prices stay current, both of them: an entry does not say whether the command named only one.

**Tests.** `test_change_before_recover_builds_on_the_lost_changes` in `tests/unit/coordinator/test_admin_commands.py`; `test_new_weight_on_the_restored_store_keeps_a_lost_token` and the one after it, and those on prices on the restored store, in `tests/unit/coordinator/test_lost_history.py`.
