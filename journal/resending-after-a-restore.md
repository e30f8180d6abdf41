# Sending usage and grades again after a restore

**Problem.** A shared store from a backup lacked all later usage and grades. Budgets could spend that amount again, and only the report's gap said so. Nodes already gave back their audit records.

| Option | Verdict |
|---|---|
| Rely on PostgreSQL's WAL archive | It is the better backup, but a firm with a nightly `pg_dump` has none |
| Keep the call log instead of compacting it | With a shared store, a finished call is often compacted away before it reaches that log |
| Keep the records without labels, so that no erasure has to reach them | The spend returns, but no client can be billed for it |
| Send everything again after each outage, as the audit log compares its segments | A restore between two polls shows no outage, and a month of records is read each time |
| **A sent log on each node, and its position in the store** | Chosen. A backup holds the positions of its own time, so nobody has to detect the restore |

## How it works

After the store has confirmed rows, the process appends them to a stream of its own in `sent-usage.1/` or `sent-grades.1/`. Every 2 s, the node's follower reads what lies beyond the store's position,
asks which of those IDs the store lacks, sends them, and advances the position. The steady state and a restore are the same code.

Wrong first idea: advance the position without asking. Rows that are confirmed just before a restore, and read just after it, would then pass for stored.
A restore between the question and the advance has the same effect, so the advance needs a token that the store got before the question.

A file is named after its offset in the stream. A deleted file, a failed write or a damaged line therefore shows as a hole. A writer's gap ends only at a note in its stream that no hole precedes.

A usage record older than 30 days is not sent, because the store keeps it in the totals after it has expired. An erasure overwrites both logs in place, which keeps the offsets.

The firm's fault campaign (`--only store:restore`, 2,268 calls and 447 grades) then found every call and grade in the store, but 7 grades had got 404 in the seconds before their usage returned.
No client repeats a 404. For up to a minute after a writer has recorded its gap, such a grade now gets 503.

## Cost

Measured with 300,000 records on one core of a busy AMD EPYC.

| For each usage record | |
|---|---|
| Writing, when that was done once a second | 0.7 to 0.9 µs, 230 bytes |
| Reading only its ID in the follower | 0.35 µs, and one index lookup in the store |
| An erasure | 0.34 µs |

Each log keeps 30 days, or 1 GiB: 4.6 million calls, which is 4 hours at 300 a second on one node. A group of grades costs one write and [one flush](bug-power-loss-takes-copies-of-grades.md).

## What is still lost

- The rows of a node whose disk is lost too, and those older than its logs. For usage the report lists a gap, unless the backup is older than the worker and its whole log is gone.
- A conversation that only its prompt identifies, once its worker has stopped. That costs a prompt cache.

[Four other losses](bug-restored-store-loses-later-rows.md) were closed later, and so was [that of a client's rows](bug-restore-loses-rows-without-a-node.md).
