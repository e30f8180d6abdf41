# A credential issued after a rotation accepted the old key

**Found by** an independent tester (a model), on real processes.

**How it showed.** `admin.json` was on the operator's machine during `rotate-key`, or came from an earlier backup. A node with a credential issued afterwards, on an empty disk, served a table that the superseded key had signed.

**Cause.** A new credential copied the key chain of the admin's file, which the rotation updates only in the coordinator's directory.

**Fix.** The status reports the key chain, and the admin command writes it into each credential before it enrols that, also into a file that it reuses. It takes only a chain that extends its own.

**Review.** A second tester (a model) showed that a restored store reported its outdated chain until `recover`. While the alarm is set, it now reports the longest that it knows (`test_restored_store_reports_the_later_key_before_the_recovery`).

**Earlier coordinators** report only the number of rotations. From one of release 0.3.1, the command takes the chain from the signatures in the change log. Release 0.3.0 logs no rotation, so the command refuses unless a later change shows the key. Both were run against those releases (`test_earlier_coordinator_issues_no_credential_for_a_superseded_key`).

**Cost.** One more request.

**Test.** `test_credentials_name_the_current_key_although_the_admin_credential_predates_it` in `tests/unit/coordinator/test_admin_commands.py`.
