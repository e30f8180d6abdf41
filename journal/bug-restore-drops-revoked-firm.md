# A restore dropped the enrolment and weight of a revoked firm

**Found by** an independent tester (a model), on real processes.

**How it showed.** A firm was enrolled with a node and revoked, all after the backup. `recover` listed it as adopted, but `firm remove` failed with "not enrolled", and the node's token stayed valid. A revoked firm's new weight was lost in the same way.

**Cause.** Adopting a member's history wrote its row only if one of its tokens was still valid.

**Fix.** The row is always written, with the latest weight. It is `removed` if its last token was removed, or if the restored store has removed the member since, and otherwise `revoked`. It has no cost.

**Tests.** `test_enrolments_and_weights_of_revoked_firms_return` and the one after it, in `tests/unit/coordinator/test_lost_history.py`.
