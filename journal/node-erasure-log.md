# The node's erasure log

**Problem.** A node kept erased hashes in `erased-identifiers.json` and `pending-erasures.json`, without their kind. Erasing client `102` refused the grades of
matter `103`. The command added hashes while it redacted, in an order that let a repeat find what a killed run had left, and nothing finished a killed run but
the user. Both files were on the node's disk alone: after a restore, the judge got the erased client's text again, although the attached client knew the erasure.

**Design.** The command resolves all links read-only, appends one entry to every node's log, resolves once more for the grades that arrived meanwhile, and only
then redacts. A node finishes every entry that is incomplete for its stores, at a start and whenever the log changes. It first appends the links that only its own
records have, such as a decision whose label came with a grade.

## Labels in an audit record

| Option | Cost |
|---|---|
| One ID of the whole label set, and a table of all sets | Every new pair of client and matter needs two more flushes before its record, in each process after each start. A lost table makes every record unerasable, and the table outlives the rotated records |
| A table in each segment | Records would lose their fixed offsets, by which a decision ID finds them |
| **One value per kind: the typed digest, or the ID of a set for a list such as `Acme; Beta`** | The same 16 bytes as before. Only lists need the table |

Records of formats 2 to 4 hold untyped digests, but their column states the kind, and an entry has both digests of what the user named. So one matcher serves
all formats. Decision IDs and feedback rows carry the labels as text, and needed no new format.

A blend had the same room for one digest of each kind. It packed two labels as 28 bits each, and marked a row with more, which then went with the erasure of *any*
client. Version 4 stores the set's ID and a table of its members, which loses a set with its last row. Earlier blends are matched as before.

An entry that came from an earlier release has only untyped digests. It refuses new records as before, but redacts none by a label. Otherwise the upgrade would
delete the grades of matter `103` for the erased client `102`, which 0.3.4 had kept.

## Surviving an old or empty disk

| Source | Covers | Does not cover |
|---|---|---|
| A copy beside the second floor, merged before the node stores anything | A restore without a reboot, and any with a durable floor directory | A reboot with the default directory |
| The client's log, delivered by path or by `POST /v1/erasures` at each poll | Everything, within 10 s | The time until then |

Delivering with the blend was the first plan, but that happens once per table and needs the coordinator. The delivery has its own thread, and sends only the
entries' IDs unless the node lacks some. It destroys records, so the callers' token is not enough: the list is signed with the federation's key, which callers lack.

A label that is stored in those 10 s is redacted by the delivery. A text that went to the judge cannot be recalled, so grading waits: if the data directory shows
that a client has ever delivered, and the floor directory shows none since the reboot, the log does not count as current. Holding all feedback too would refuse
grades whenever the client is down after a reboot. [What remains is inherent](lone-node-limits.md).

**A wrong guess.** Delivery looked harmless to the command. But if the command stops to ask about unattributed records, the client can deliver meanwhile, and the
node then no longer has the query to which those records were equal. The repeat would find none, and exit with 0. So the command keeps their decision IDs in the
state directory before it asks (`test_unattributed_record_is_found_after_the_client_has_delivered_the_erasure`). A delivery can also arrive while the command
still reads the nodes, so it holds their erasure locks from its start (`test_delivery_during_the_command_hides_no_record_from_it`).

## Cost

Erasing one client from a node with 300,000 audit records took 6.5 to 7.7 CPU s with release 0.3.4, start-up included, and at first 8.9 to 9.1 s, because the log is read once more.
Hashing the records' IDs without parsing them again brought that to 7.1 to 8.2 s, against 7.4 to 8.0 s in the same alternating runs. A node reads its logs twice for each entry that is new to it.
