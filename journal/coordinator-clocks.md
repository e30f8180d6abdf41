# Which clock the coordinator believes

One step of the wall clock deleted uploads ([bug](bug-clock-step-deletes-uploads.md)) or misdated a price
([bug](bug-stepped-clock-misdates-price.md)). Only the chosen options were built.

## Retention

| Option | Why not |
|---|---|
| Delete only what has looked expired for some hours | A step that lasts longer still deletes |
| Use PostgreSQL's clock | It can step too, and SQLite has none |
| **Count uptime** | Chosen |

The store has `uptime_ms`. A coordinator that has seen one value for 60 s on its monotonic clock adds that time, by
compare-and-set, so several coordinators count it once. A round records the value at its end, and a node at its poll. The
difference never exceeds the true age.

Downtime does not count. After a reboot, "stopped for 5 days" and "stopped for a minute, with a clock 5 days ahead" leave the same
bytes, and only the first may delete. Keeping is reversible, by `round delete-uploads`.

## The time of an undated price

| Option | Why not |
|---|---|
| Later, move a price that lies in the future to the present | A clock that steps back would move correct prices into the past |
| Always use the operator's clock, or the earlier of the two | Either is wrong for some single step |
| Refuse whenever the two clocks differ | It misses a step of a machine that runs both, and refuses cases that a third clock decides |
| **Require that the boot clock confirms the operator's** | Chosen |

Each request has the sender's time in `fedrouter-time-ms`. The coordinator has two references that no step moves: the wall clock at
its own start, and at the first start since the boot, each advanced by `CLOCK_BOOTTIME`.

| History | Result |
|---|---|
| The coordinator's clock steps, with or without a restart | The operator's time dates the price |
| The operator's clock steps, or that of a machine that runs both | `ambiguous_time`; `--since` resolves it |
| The coordinator boots with a wrong clock, which is or is not corrected later | `ambiguous_time`, until a restart under the right clock |
| One machine runs both, and the coordinator starts while its clock is wrong | `ambiguous_time`, by the nodes' clocks |

The tolerance is 5 minutes, which is above a request's timeout and small against the rows of a round.

## The nodes' clocks

Two faults had no witness on the coordinator's machine: one that also runs `admin` and starts with a wrong clock, and a [seal under a slow clock](bug-slow-seal-hides-late-price.md).
Every node already sends its time with each poll, at least once a minute, so the store now keeps it (`node_polls.node_time_ms`, revision 0005).

| Option | Why not |
|---|---|
| The uploading clients' times | A round can be a day long, and there are none between rounds |
| Keep the times in each worker's memory | The worker that seals, or gets the command, may have seen no poll |
| The latest of all nodes' times | One fast clock among 400 would date every seal in the future |
| More than half of the nodes that polled in the last two minutes | [One firm's nodes outvoted all other members](bug-node-clocks-block-price-cut.md) |
| **More than half of the members with such nodes, each by most of its own** | Chosen |

A poll counts only if it is recent by both the wall clock and the uptime. The wall clock drops polls from before a downtime or a step forward, and the uptime drops those from before a step back.
The nodes never date a price; they only refuse one, and `--confirm` overrules that. They move a seal only forward, which is the safe side: a backdated price then needs `--confirm`.

With no polling node, one machine's wrong clock and a right one give the coordinator the same bytes at an undated price. That does not hold for a seal, because each upload carries its
sender's time.

## The uploads' clocks

A review found that remainder. The store now keeps both times of each upload (`participants.sent_ms` and `received_ms`, revision 0006). A seal must not precede the rows of its uploads, so it is dated no
earlier than the last arrival, corrected by the offset of more than half of the votes, and capped by the latest sender's time. Each sender has a vote, and so has
each member with polling nodes, because [a sole uploader outvoted all other clocks](bug-fast-uploader-misdates-seal.md).

| Option | Why not |
|---|---|
| The latest sender's time | One fast clock among 400 would date every seal in the future |
| The median sender's time | In a round of a day, the later half of the uploads hold later rows |
| The time of the seal plus the median offset | It is two days in the future if a slow clock was corrected during the round |
| The clock of `round close` | A scheduled round has none, and a round without uploads publishes nothing |

If the coordinator's clock steps back after more than half of the uploads and stays there, and no node polls, the seal is dated at the last upload before the step. Fewer than half of the senders then disagree with
the coordinator, as they would if their own clocks were fast. The tests are `test_seal_under_a_slow_clock_has_the_time_of_its_senders_without_any_node`, whose round now has an upload, and
`test_seal_follows_the_last_upload_by_the_clocks_of_most_senders`.
