# A stream that never reached the store was in no gap

**Found by** an independent tester.

**How it showed.** A worker made its first 500 decisions in an outage of the store. Its node lost its disk and was replaced
under its name, and `audit replay` listed neither a gap nor a silent node.

**Cause.** The store hears of a stream with its first segment, and the new follower deleted the lost one's row.

**Fix.** A follower reports the signature of its directory's `shared-store` file, and a process records its orderly stop. If a
successor has another signature and there was no such stop, the store keeps that for the audit retention, and the replay lists
the gap `node:NAME`. Registering each stream was rejected: a worker can start during the outage too.

**Cost.** One more transaction at each stop. The gap also appears if the lost disk had no such stream.

**Tests.** In `tests/integration/router/test_shared_store.py`, the replay after a lost disk and `test_orderly_stop_sends_the_last_records`.
