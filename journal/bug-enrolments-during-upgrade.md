# Enrolments during an upgrade never entered the change log

**Found by** a review of the code (by a model), and reproduced by an independent tester (a model).

**How it showed.** A firm was enrolled, and another got a new token, before `finish-upgrade`. A later restore of an earlier backup lost both. It also undid a retirement and a revocation that a coordinator of release 0.2 had handled.

**Cause.** They are not logged while a coordinator of release 0.2 may run, because it would not log a later revocation, and a restore would make the token valid again. Nothing logged them afterwards.

**Fix.** `finish-upgrade` logs every active member, and the revocations, pool changes and settings that release 0.2 has made. A first version logged every value of the pool, which outranked lost changes that a member returned later; an existing test showed that. `recover` says what it cannot verify if the restored store is still before that step.

**Cost.** One entry per member in the admin's copy.

**Tests.** `test_members_from_a_pending_upgrade_are_logged_when_it_finishes` and the one after it, in `tests/unit/coordinator/test_lost_history.py`.
