# One version per node

## Problem

If any worker has answered with version v, no later request may get less: not from another worker, not after a
restart, and not after the data directory was restored. A restart must still not need the coordinator.

## Decision

One process follows the coordinator. It verifies a table, stores it, raises two floors, and then raises a word in a
memory-mapped file. Every worker reads that word after it has read its requests, and loads the table if it is behind.

- **Telling workers through a pipe** was rejected: a paused worker would wake up, find requests and the message both
  readable, and could answer first. A word that is read before each batch has no such order to get wrong.
- **A file, not anonymous memory,** lets unrelated processes, such as the workers of a web application with an
  in-process `Router`, form one node. The first process to attach, found by a file lock, clears the word.
- **Floors hold the table's signed proof,** not a number. Damage is then detected, a damaged floor counts as missing
  and not as zero, and a node with an empty disk can still show a restored coordinator what it has served.
- **Loading in the worker** blocked it for 2 to 3 ms, and packing for the pruned region search would add 10 ms. A local
  blend takes 0.5 s. So the follower does all of that once, before it raises the word, and leaves the result in a
  checksummed file. See [routing-latency.md](routing-latency.md).

## A directory replaced under running processes

The fault check restored an old data directory under an application with several in-process routers, and found 41
decisions below an earlier version. A process that started afterwards had mapped a new word file and won a new
follower lock, so it switched tables by itself.

| Option | Verdict |
| --- | --- |
| Forked children keep the parent's mapping | Misses processes that start independently |
| Each follower notices the new file and attaches again | Leaves a window of one polling interval |
| Move the word beside the second floor | Splits containers that share only the data directory |
| **Keep the word and the lock in both places** | A process reads the larger word, and a follower needs both locks |

Replacing both directories at once under a running node still splits it. Reading two words and the clock for the block
list takes 0.3 us per batch.

## Blocking a model

A block must work without the coordinator, on every process of the node. A shared word would need the command to find
both directories. Instead each process reads `blocked-models.json` again if its copy is older than 0.1 s, and the
command waits that long before it returns. An unreadable file gives 503, because ignoring it would lift the block.
The fault check pointed out that a restore would lift it too, so the follower keeps a copy beside the second floor.

## Two gaps in the state that a node's processes share

`router block` read only the data directory's list. On a stopped node with a restored directory, its new timestamp then
overrode the later copy beside the second floor. Merging per model would need a new file format, which a running older
node refuses with 503. A symbolic link to the copy would dangle until the first block, which breaks backup tools that
follow links. So the follower writes the copy's path into a plain file, and the command starts from the later list.

The gateway's supervisor did not hold the shared words. With all workers dead they were reset, and a replacement answered
503 until its follower had loaded the stored table; a test on 2 cores hit that window. The supervisor now holds them, as
the routing server's does. Neither change was timed.
