# An erasure from a node alone destroyed the link that the ledger needed

**Found by** an independent tester (a model), on real processes.

**How it showed.** Requests named their client, and the firm's log had only decision IDs. `erase --data-directory` succeeded and asked for a repeat with `--state-directory`.
The repeat found nothing, and all of the client's rows were uploaded again.

**Cause.** The ledger [learns the erased decisions from the nodes' labels](bug-erasure-deletes-link-to-sums.md), which the first run had removed.

**Fix.** Without a state directory, the command first saves the hashes of those decision IDs in the node's `pending-erasures.json`. A run with both directories gives them to the
ledger and then deletes them. Taking every erased record of the node was rejected, because a misspelled label would then match. The manual no longer advises a temporary copy of the
state directory for a remote node, which lost the link in the same way.

**Cost.** Until the repeat, the file shows which decisions an erased identifier had. It holds only hashes.

**Test.** `test_erasure_from_a_node_keeps_its_decisions_for_the_ledger` in `tests/unit/router/test_erase_command.py`.
