# `rotate-admin` on a full disk revoked the only admin token

**Found by** an independent tester (a model), on real processes.

**How it showed.** With the store on PostgreSQL, the command failed to write `admin.json` after it had revoked the old token. No admin command worked until it was repeated.

**Cause.** It committed before it saved.

**Fix.** It saves the credential as `admin.json.new`, commits, and renames the file.

**Cost.** None.

**Test.** `test_admin_token_stays_valid_if_its_successor_cannot_be_saved`, in `tests/unit/coordinator/test_recovery.py`.
