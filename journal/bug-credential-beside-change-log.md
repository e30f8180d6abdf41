# `firm add` hung if its output was beside the copy of the change log

**Found by** an independent tester (a model), on real processes. No release has it.

**Cause and fix.** The command locks its output directory, and saving the copy locked the same directory again. The copy now has its own, empty lock file.

**Test.** `test_credential_can_be_written_beside_the_copy_of_the_change_log` in `tests/unit/coordinator/test_admin_commands.py`.
