# A restore ended the grace period of a replaced token

**Found by** a review of the code (by a model), and reproduced by an independent tester (a model).

**How it showed.** A firm was enrolled after the backup, and its token was replaced. After the restore the old token got 401, so its node kept choosing a model that was then retired.

**Cause.** The public entry of a token names no member, and a token without a member is invalid. The admin's copy held only the member's latest token.

**Fix.** The admin's copy keeps the latest entry for each token of a member, and adoption gives the earlier tokens their holder and expiry.

**Cost.** That copy grows by one entry per replaced token, and holds every change of a model or a setting.

**Test.** `test_grace_periods_of_tokens_that_the_backup_lacks_return`, in `tests/unit/coordinator/test_lost_history.py`.
