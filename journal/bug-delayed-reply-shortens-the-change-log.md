# Overlapping admin commands removed an enrolment from the admin's copy of the change log

**Found by** an independent tester (a model), with a proxy that delayed one reply.

**How it showed.** `firm add` finished while `model add` waited for its last reply. After a restore and `recover`, the firm was not enrolled.

**Cause.** Each command overwrote the copy with its own reply, so the older reply won.

**Fix.** A reply is saved only if the copy is unchanged since the request, and is otherwise asked for again. A lock around the whole exchange was rejected, since one waiting command would hold up all others.

**Cost.** One more request when commands overlap.

**Test.** `test_delayed_exchange_does_not_replace_a_newer_copy_of_the_change_log` in `tests/unit/coordinator/test_server.py`.
