# A restore lost the new enrolment of a removed firm

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a backup, a firm was removed and enrolled again. After the restore its new token got 401, while `recover` listed the enrolment as adopted.

**Cause.** A node returned the removal first. Adopting it ran the ordinary `remove_member`, which logged the firm as gone under a new version. That entry outranked the enrolment which the admin's copy returned later. In the other order the firm came back, but the same entry lost it at the next restore.

**Fix.** Adoption logs nothing about the member. A removal ends a member only while it still has the removed token, so it also spares an enrolment that the operator has repeated. It still deletes the earlier uploads. Firms are adopted before nodes, because a node of a firm that was still marked as removed had been skipped.

**Cost.** None.

**Tests.** `test_firm_that_was_removed_and_enrolled_again_survives_two_restores` and `test_late_removal_spares_the_enrolment_that_the_operator_has_repeated`, in `tests/unit/coordinator/test_lost_history.py`.
