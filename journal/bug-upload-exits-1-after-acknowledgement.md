# `client upload` exited 1 after its upload was acknowledged

**Found by** an independent tester.

**How it showed.** A misspelled model in `--prices`, or a wrong node token, gave the status that means that nothing was sent, and no receipt.

**Cause.** The error of the blend's delivery became the command's.

**Fix.** The receipt is printed first, with `error` in the JSON form. The status is then 3, or 75 if a retry can help. Status 0 would hide that the nodes lack their blend or an erasure.

**Cost.** A new exit status.

**Test.** `test_upload_whose_blend_fails_prints_its_receipt_and_does_not_exit_1`.
