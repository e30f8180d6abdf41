# Failing over from a paused coordinator

## Problem

Uploads must resume within 2 s of losing a coordinator. A killed one refuses connections, which is noticed at once. A paused one is harder: its kernel still accepts the connection and the body, so the first transport waited for its 15 s read timeout.

## Options

| Option | Verdict |
|---|---|
| A read timeout below 2 s | Not built. It aborts a healthy upload on a slow link or behind a queue, and long polls |
| Send a copy to the next URL after 1 s | Not built. When all firms upload at once, replies are late because of load, and copies would triple it |
| When a reply is late, probe `/readyz`; send a copy only if the probe fails | Chosen |

The first probe comes after 0.3 s and has 0.7 s, so the copy leaves after 1.0 s. The first attempt keeps running and the first final reply counts, so a wrong suspicion costs one duplicate and loses nothing. Duplicates are safe because every request is idempotent. The probe asks for readiness, not liveness, so a coordinator that is cut off from its database is left too. Probes of a slow transfer back off to 0.9 s. Nodes send no probes, and [rely on heartbeats](table-distribution.md#noticing-a-paused-coordinator).

Each attempt runs in a thread, since HTTPX's blocking client cannot be interrupted. With one URL there is no thread and no probe.

## Results

`python -m benchmarks.rounds.failover`, 16 firms uploading every 50 ms over three coordinators, on a heavily loaded machine. Longest wait of any upload in each trial:

| Fault | SQLite | Replicated PostgreSQL |
|---|---|---|
| Coordinator killed | 0.11, 0.20, 0.15 s | 0.29, 0.25, 0.24, 0.20, 0.24 s |
| Coordinator paused | 1.11, 1.08, 1.08 s | 1.11, 1.09, 1.12, 1.06, 1.12 s |

The SQLite trials were lucky: a coordinator paused inside a write holds the file's only write lock, and no client can work around that. PostgreSQL ends such a transaction after 1 s.

For the loss of the database primary, the coordinator must not queue. Each waiting request would hold one of 8 threads for a 3 s timeout, so 400 uploads would take minutes to drain. Requests instead fail at once while the shared store read is failing. The longest wait is then the election itself: 10.0, 10.6 and 10.3 s for a killed primary, and 15.8, 15.5 and 15.9 s for a paused one.

## A wrong measurement

The first run showed 0.25 s for a paused primary, which is below any election. The benchmark had paused the supervisor's process group, and PostgreSQL runs outside it. It now fails if it finds no server to signal.
