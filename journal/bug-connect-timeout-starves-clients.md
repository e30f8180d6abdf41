# Clients make no progress on a congested uplink

**Found by** [the full-size run](full-size-run.md#a-starved-coordinator).

**How it showed.** While 400 nodes downloaded the embedder from a slow coordinator, a client with 344,000 rows logged `upload_postponed` with `ConnectTimeout` for over three minutes. The logs of 203 firms had 739 such lines.

**Cause.** A TCP connection had 1.5 s, which allows two SYN packets. The link's queue delayed or dropped both, so each retry failed in the same way. Polls and TLS handshakes had already been given the request's timeout, one at a time.

**Fix.** Connecting has the request's whole timeout, and the separate constant is gone. It was there to find another coordinator quickly, which the probes of `/readyz` do within a second.

**Cost.** With one URL whose packets are dropped, an attempt fails after 15 s instead of 1.5. The starved machine was not tried again.

**Test.** `test_connection_and_handshake_may_each_take_seconds`, whose server keeps its accept queue full for 2.5 s.
