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
- **Loading in the worker** blocks it for 2.0 ms with a table of 1.2 MB: 1.4 to verify and decode, 0.1 to pack and 0.5
  for the ONNX Runtime session. We planned a second word to announce tables for preloading, and dropped it: on one core
  the same work would compete with the same requests.
- **A local blend** takes 0.5 s, which is too long for that. The follower computes it once before it raises the word,
  and leaves it in a checksummed file.

`SO_REUSEPORT` lets a second server share a port silently, and so mix two nodes' versions behind one address. The node
first binds without that option to find out.
