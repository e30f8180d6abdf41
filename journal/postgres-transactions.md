# What a transaction on PostgreSQL may report

Code: `database/postgres.py` and `postgres_connections.py`. Tests: `tests/integration/test_postgres_transactions.py`.

## Problem

"COMMIT returned" does not mean "replicated", and a call to a paused server never returns. A prototype on three local
PostgreSQL 18 servers under Patroni, in strict quorum mode, reproduced the following before this code was written.

| Hazard | Observation | Tried and rejected | Cure |
|---|---|---|---|
| A commit that waits for a standby becomes visible if the wait is cancelled or the server restarts | A retry answered "duplicate" for an upload that the failover then lost. Table version 2 was read as "A" and later as "B". | `ON CONFLICT DO NOTHING` and `SELECT pg_current_xact_id()` both commit without waiting | Every transaction, reads included, updates one of 256 barrier rows last |
| A cancelled wait reports success | Only a WARNING tells | Neither `statement_timeout` nor a disconnect cancels the wait | A notice during COMMIT is a failure |
| A deposed primary still passes `target_session_attrs=read-write` | It returned version 1 after 2 was published. With the barrier, 0 of 32 reads were stale, but with a fixed host order all 16 timed out. | | Change the host order |
| A paused server blocks its client | Still blocked after 40 s | `statement_timeout`, keepalives, `tcp_user_timeout`: no effect. `asyncio.wait_for(3)`: 13 s, because psycopg first sends a cancel. | A timer shuts the socket down: 3.0 s |

The prototype left two cases untested: a coordinator paused while it holds the round lock, and a pause during
SQLAlchemy's queries on a new connection.

## What changed from the prototype

- **Host order.** The prototype used `load_balance_hosts=random`, which selects a deposed primary for half of the new
  connections, each at the cost of a full timeout. Now the host that failed moves to the end and the pool is dropped,
  so one timeout is paid per coordinator.
- **Connecting is inside the deadline.** `connect_timeout` applies per host and is at least 2 s, so two silent hosts
  already exceed a 3 s deadline, and it does not cover name resolution. The attempt runs in a thread that the caller
  abandons. The socket is watched before SQLAlchemy sends its first query.
- **A paused coordinator.** `idle_in_transaction_session_timeout` (a third of the deadline) was the expected cure, and
  is only half of it. A client paused while it reads a large result is not idle: its backend blocks in a socket write
  and keeps the lock. With that setting alone, the lock was still held after 30 s. So each transaction writes its
  deadline into `application_name`, and a transaction whose lock wait times out terminates the sessions of its own
  role that wait for their client past that deadline. PostgreSQL 17's `transaction_timeout` would do the same, but
  Debian 12 has 15.
- **`SET LOCAL` instead of connection options.** One round trip carries the settings and the advisory lock, and the
  URL's own options cannot switch off `synchronous_commit` or hide the warning.
- **One retry at BEGIN** for a pooled connection that the server has closed, instead of a ping before each transaction.

The advisory lock is the prototype's choice: sealing under load took 0.10 to 0.44 s in 9 runs, against 0.24, 0.26 and
3.55 s with a `FOR SHARE` row lock, which lets new readers pass a waiting writer.

Considered and not measured: `pg_logical_emit_message` as the barrier. It needs no table and leaves no dead rows, but a
managed service may not grant it.

## Each cure by itself

Each was removed in a copy of the source, and its test run.

| Removed | Result |
|---|---|
| Barrier write | The read returns the unreplicated row |
| Warning check | The cancelled commit reports success |
| Socket shutdown; deadline on connecting; watching a new connection | Each: still blocked after 15 s |
| Host reordering | The next transaction blocks on the deposed primary |
| Eviction | The lock of a client paused in a result is still held after 30 s |
| Eviction and idle timeout | The lock of an idle client is still held after 30 s |
