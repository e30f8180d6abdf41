# A node that seemed to stall on a full disk

## Problem

With the replicated campaign on 2 cores, `check_routing_continues` reported 4 requests to a routing node that got no
reply for 20 s while its disk was full. P4 promises an answer to every request during that fault. The node's log was
silent, because it is on the same disk. On 32 cores the campaign had always passed.

## Suspects

| Guess | Test | Result |
|---|---|---|
| The first feedback compiles the audit reader's kernel in a worker | The history | Wrong: the node had acknowledged feedback for minutes. It was a defect of its own, of about 3 s, and the kernel now loads at start-up. |
| The machine was starved | The other nodes' replies in the same 30 s | Wrong: the second server answered 52 to 639 requests in every 2 s. |
| Priority inversion. On a full disk a worker creates and unlinks a segment four times a second, while the follower lists that directory under `SCHED_IDLE`. | A node with 2 workers beside 24 busy loops on 2 cores, for 60 s, with a new table every 2 s | Not found. The slowest of 8,901 replies took 0.24 s with a file size limit of 0, and the slowest of 8,998 took 0.35 s without. |
| The whole node was stopped | The history, with slow replies as well as failures | Right, see below. |

## Cause

The report showed one stall, but the history had four, of 16, 30, 4 and 8 s. Both workers stopped and resumed together,
and the supervisor did not replace them, although it does so after 15 s without a heartbeat. So it was stopped too. The
four stalls lay at the start and the end of two consecutive faults that fill the disk.

The harness set the file size limit with the node under SIGSTOP, so that no child could be forked with the old limit.
Between SIGSTOP and SIGCONT it scanned all processes of the machine twice and ran `prlimit` once per process. That is
short on an idle machine. With timers added, the SQLite campaign on 2 cores spent 1.2 to 4.7 s in each such step. The
replicated campaign, beside a second test worker, loads those cores far more. The checker excuses a pause that it knows
of, and this one was not recorded.

## Options

| Option | Verdict |
|---|---|
| Record the pause as a fault | It would excuse the node exactly when its disk fills, which is the moment under test. |
| Raise the request timeout | It would hide real stalls. |
| **Set the limit on running processes, and scan again until no process is new** | The node is never excused, and a write can now fail in the middle of a request. The check and its timeout are unchanged. |

We had spent the first guesses on the product because the report named the node. The slow replies that succeeded were the
better evidence, and the report does not show them.
