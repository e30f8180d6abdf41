# The admin's change log passed the size of a request

**Found by** an independent tester (a model).

**How it showed.** With 45,000 firms and one update of their weights, the copy passed 32 MiB. It was neither updated nor
accepted, so after a restore a revoked token worked and a new firm was gone.

**Cause.** Each exchange sent the whole copy in one request.

**Fix.** Above 4 MiB, a member first fetches the store's log, and then sends only what that lacks, in batches of 4 MiB.
Public changes go first, so no token is valid before its revocation has returned. A higher limit would only have moved
the failure.

**Cost.** Each batch's reply is the whole log, so a recovery of a large log downloads it several times.

**Test.** `test_change_log_of_any_size_returns_in_bounded_requests`.

The tester's script passed as written. Since the protocol became 3, it passes with only that header changed.
