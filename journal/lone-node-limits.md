# What a lone node cannot know after a reboot

A lone node has its data directory, its floor directory, its memory and the processes that it can reach. A reboot clears the memory. Each limit below has
two histories that leave all four equal, and that need different answers. A store that a firm's machines share is a fifth source, and is the only cure.

| Limit | History A | History B | Why no rule serves both | The safe side that exists |
|---|---|---|---|---|
| A snapshot holds both directories, during an outage | The node stops at version 5, and reboots | A snapshot is taken at that stop. The node serves 6, and reboots on the snapshot | A durable `--floor-directory` exists to serve 5 at once in A. B must not serve 5 | The default floor directory is in memory, so the node waits in both: `test_reboot_during_an_outage_waits_for_the_coordinator` |
| Store and node reboot on old disks, with the clock behind a lost version | Both machines reboot, and the next version is v | A clock that was ahead had published a version above v, and both disks are reverted | A must publish without an operator, and any v that it picks is too low for some B | A `RouterClient` that has returned the lost version refuses a lower one. With the node's floor intact, the coordinator raises the alarm |
| A block from an outage | The node reboots during an outage | Its disk is copied, a model is blocked, and it reboots on the copy. Nothing has left the machine | A must resume with all models, B without one. Refusing blocks during an outage would send queries to the model in every outage | The block survives with a floor directory that is never restored, or once a coordinator has it: `test_commands_on_a_stopped_node_read_and_write_the_second_copy` |
| An erasure, before the client's next delivery | A new gateway starts on an empty disk, or on one that no client has delivered to | An erasure is made, and the gateway reboots on such a disk | In A the judge must work, since the firm may never run a client. In B it must not see one client's text | The window ends with the first delivery, within one poll of `client run`. A disk that shows any earlier delivery holds the judge until the next: `test_log_of_a_rebooted_node_with_a_client_is_current_only_after_a_delivery` |
| An erasure, on any old disk | The node reboots | It reboots on a disk from before an erasure | A must store grades and usage while the client is down. B must not store that client's | Those records are redacted when the client delivers: `test_rebooted_node_takes_its_erasures_from_the_client` |

The first three were tried in [bug-node-version-falls.md](bug-node-version-falls.md) and [bug-block-from-an-outage.md](bug-block-from-an-outage.md).

A warning about such arguments: two earlier ones, for [blocked reads](bug-disk-blocks-reads.md) and for a [full disk](bug-restart-after-a-refused-table.md), were wrong.
Each overlooked a channel that still worked, the shared memory and an overwrite in place. The histories above revert or cut every channel, which is why they name
all four sources. The coordinator cannot be a further one for erasures, since nothing per query or per client may reach it.

The config can tell the two histories of an erasure before a delivery apart, so [the judge now waits](bug-judge-on-an-empty-disk.md) there.

A second model, which did not write these arguments, agrees with all five for a lone node. A shared [firm store](firm-store.md) fixes all five. For a lone node they stand in `docs/guarantees.md`.
