# `replace-token` refused the repeat that it asked for

**Found by** an independent tester (a model), on real processes.

**How it showed.** During an outage the command wrote the new credential, exited 75 and asked to be repeated with the same output. The repeat exited 1 because that file existed, and the old token stayed valid.

**Cause.** The command refuses an existing file, which may hold the leaked token: activating that again would report success and replace nothing. It could not tell such a file from its own unfinished output.

**Fix.** A hidden marker beside the output records the member and the grace period before the credential is written, and is deleted when the coordinator confirms. A file with a valid token is reused only with a matching marker. One whose token the coordinator does not accept is always reused, which a second tester (a model) found to be needed after a restore that lost the replacement.

**Options not built.** Asking the coordinator is not enough by itself: it fails if the first attempt committed and its reply was lost. A request ID derived from the token would, for a day, report success for a finished output that is named again after a leak.

**Cost.** None.

**Tests.** `test_token_replacement_can_be_repeated_only_until_it_is_confirmed` and `test_lost_token_replacement_is_repeated_with_the_same_file`, in `tests/unit/coordinator/test_admin_commands.py`.
