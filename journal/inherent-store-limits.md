# Limits of the store that no process can see past

Each has two histories that give the deciding process the same bytes and need different answers. A second model, which did
not write the arguments, agreed with these four.

| Limit | History 1 | History 2 | The side taken, and its test |
|---|---|---|---|
| The store reboots on an old disk, and the only holder of a later revocation stays unreachable | The disk is old, and the node that holds the revocation is cut off. The token must be refused | The disk is current, and that node was decommissioned. The token must be served, without an operator | Wait 25 s, and adopt the revocation whenever a copy returns. Waiting for every node would stop rounds after each reboot of a large federation. `test_revocation_returns_with_its_only_holder_after_the_wait_has_ended`, `test_rebooted_coordinator_resumes_without_an_operator_although_a_node_is_gone` |
| A change that the old key signed returns from a member after a rotation | The old store signed it, and a restore lost it. It must apply | Someone with the leaked key signed the same bytes. It must not | Ignore it, and take it from an operator's copy. Accepting only revocations fails too: a leaked backup holds the key and every token's digest. `test_only_the_admin_returns_changes_after_a_rotation_on_the_restored_store` |
| A coordinator is paused inside a write to a shared SQLite file | It never resumes. The others must take the lock | It resumes just after they do, and writes its pages. They must not have | Answer 503 and lose nothing. SQLite checks its lock only before it writes; see [the options](bug-paused-coordinator-blocks-sqlite.md). `test_paused_coordinator_delays_but_loses_no_write_on_a_shared_sqlite_store` |
| A federation goes back to a backup of release 0.2, changes a setting there, and upgrades again | The floor was 20 in the backup, 40 at the first upgrade and then 50. It must return to 50 | It was 40 in the backup, and the operator lowered it to 20 under 0.2. It must stay | The command from between the upgrades applies, and raises the alarm; `recover` lists it. Release 0.2 logs nothing. `test_floor_from_after_the_first_upgrade_returns_after_the_second` |

## An argument that was rejected

I also claimed the replicated primary that [resumes from a memory snapshot](bug-snapshot-beside-a-second-fault.md) beside a
lagging or restarting standby: a third server whose message is delayed looks like one that died. The second model
disagreed. Committing is not the safe side, and a reachable third server does tell the histories apart. It stays a known issue.
