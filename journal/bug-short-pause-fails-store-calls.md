# A pause of 1.3 s failed a call to a healthy firm store

**Found by** CI, where two tests of the store failed now and then under load, and reproduced by an independent tester (a model).

**How it showed.** One SIGSTOP of 1.3 s inside a transaction failed `client upload`, a grade (503), `router block` and `client erase`, although each call has a timeout of 3 s
and PostgreSQL was healthy.

**Cause.** To release the locks of a paused process, each transaction sets `idle_in_transaction_session_timeout` to a third of its timeout. The server then ends the
session, which the product reported as an outage with an unknown outcome. Nothing repeated the transaction. A garbage collection or a busy machine had the same effect.

**Fix.** The server knows that it rolled back, and says so with SQLSTATE 25P03. A connection that is lost before COMMIT was sent proves the same, and is all that a client
sees if it was sending. Both now raise `SessionEndedError`, and the firm's and the coordinator's stores repeat the transaction, with a whole timeout, as long as the
first timeout has not passed. With only the remaining time, each repeat would have a shorter idle limit than the attempt that failed.

A repeat runs with the same arguments, so procedures take collections and no iterators, which would be empty the second time. The renewal of budget leases changes the
writer's state from inside its transaction; a repeat first undoes that, or the requests that the first attempt granted would wait until their own timeout.

**Rejected.** A longer idle limit: it is what lets other processes take the lock within their own timeout. Repeating after every error: each call in a real outage
would take twice as long to fail.

**Cost.** A call whose session ends can take up to twice its timeout.

**Test.** `tests/integration/test_paused_transactions.py`.
