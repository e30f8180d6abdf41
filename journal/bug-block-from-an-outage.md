# A block from an outage is lost if the node reboots on an old disk

**Found by** a review of the docs (by a model). It is open.

**How it showed.** A model was blocked while the coordinator was down. The node rebooted on an earlier disk, the coordinator returned, and the node
chose that model.

**Cause.** The block's two copies were on that disk and in memory. The third needs a coordinator.

**Failed attempt.** `router block` applied the block, but exited with 75 unless a coordinator had confirmed it. No confirmed block could then be lost. On real
processes, the rebooted node still chose the model. An ordinary case became worse: a shell loop with `set -e` over three nodes
stopped at the first, so two kept choosing the model, against none before. The command also failed on every stopped node, because it has no credential.
The change was not kept.

**Why no fix is possible.** In one history, a node reboots during an outage. In another, its disk is copied, a model is blocked, and the node reboots on
the copy. Nothing has left the machine in between, so node and coordinator are in the same state in both. The first must resume without an operator,
so no wait helps. Refusing to apply a block during an outage would send queries to the model in every outage, not only in this one. A further copy on the same disk
is reverted with it. A `--floor-directory` on a disk that is never restored does keep the block, and the Compose file uses one.

**Test.** `test_block_from_an_outage_survives_a_reboot_on_an_old_disk` passes with a shared [firm store](firm-store.md). For a lone node this is a [limit](lone-node-limits.md).
