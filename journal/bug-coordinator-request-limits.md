# Two request limits did not hold with TLS or several workers

**Found by** an independent tester (a model), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With TLS, a silent connection stayed for 60 s, not 10 s | The timer started after the handshake, which had the event loop's default timeout | The handshake has the header timeout, and counts toward it |
| With four workers, one firm had 100 uploads in progress, not 32 | Each process counted for itself | A slot is a lock on one byte of a file that the workers share. A counter in shared memory would keep the slots of a killed worker |

**Cost.** Two system calls for each upload.

**Tests.** `test_workers_share_the_limit_of_concurrent_uploads` and the test before it, in `tests/unit/coordinator/test_server.py`.
