# An embedder's keep-alive bytes held requests without limit

**Found by** an independent tester (a model), on a real gateway with a mock embedder.

**How it showed.** The embedder sent status 200 and then a blank line twice a second. With `timeout_seconds=1`, the gateway had not answered after 15 s.

**Cause.** The timeout started again at each byte.

**Fix.** It now covers the whole reply. The twin in the synchronous client, which could hold an upload and its lock, has the same deadline, checked at each chunk.

**Cost.** A reply that takes over 30 s while it keeps sending needs a higher `timeout_seconds`.

**Test.** `test_keep_alive_bytes_do_not_extend_the_timeout` in `tests/unit/embedders/test_embedders.py`.
