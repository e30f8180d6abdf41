# A restore lifted a block

**Found by** a review of the docs (by a model).

**How it showed.** A block made on a stopped node was lifted by a restore of the data directory. On a stopped, restored node,
`router block` listed too few models, and `unblock` said that a blocked one was not. A container that came back with a restored
disk and another host name did not get its blocks from the coordinator.

**Cause.** The commands knew only the data directory, and the coordinator's copy was filed under a hash of the host name.

**Fix.** The node writes `identity.json` with the path of the second list and the ID of its first start. The commands merge and
write both lists. Without `--name`, the node polls under the stored ID, and backs up under both. The file is ignored in a
directory at another path, so a command on a copy cannot reach the original.

**What no fix can reach.** A block [made during an outage](bug-block-from-an-outage.md) is lost if the machine reboots on a restored disk before a coordinator
answers. Every copy is then gone, and node and coordinator are in the same state as if the command had never run. Likewise, a node
with an empty disk and a new name cannot be told from a new node.

**Cost.** Nodes that start without `--name` from copies of one data directory, at the same path, share their blocks.

**Test.** `tests/unit/router/test_block_copies.py`.
