# Erasing the copies in a client's state directory

A client of a shared store keeps a copy of the grades, and its last blend. An erasure on another machine reached neither.

| Option | Why not |
|---|---|
| Keep no copy | Every pass would read all grades from the store |
| Apply erasures at the client's next run, and exit 0 | A stopped client keeps the rows for good, and nobody knows |
| Require `--state-directory` | It may be on another machine, and there may be several |

**Chosen.** Each state directory registers in the store with a random ID, its path and the number of erasures that it has applied. `client run` adds a heartbeat, and follows the store's log in a thread.
`client erase` updates a directory itself if the registered path has that ID on this machine. It waits for a running client, lists any other under `silent_nodes`, and exits 75.
`router retire client:PATH` removes an entry, as for a node.

**Limits.** A directory that has not run since the upgrade is unknown to the store. Without a store nothing lists the lone nodes, so the command can only reach those that it is given or that the log config names.
