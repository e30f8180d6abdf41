# Which store a directory belongs to

**Problem.** A store URL, often from the environment, was taken as proof that a named directory follows that store. Commands then missed a lone node, or moved its data away under it.
The marker existed, but was empty, and only refused a member without its URL.

| Fact | Who records it | Who needs it |
|---|---|---|
| The directory follows the store with this ID | The follower, in `shared-store`, once the store has the node's blocks | Every command with both options; the move of the lone store's usage; a node that finds an empty database |
| The second block list has followed that store | The follower, beside the second floor. A lone process deletes it | A member that starts on an empty disk, and must not join again |
| Processes of one kind are running | Each holds a shared lock on `lone.lock` or `member.lock` | A process of the other kind, which is refused |

The marker is written after the first successful poll and not at the start, so a mistyped URL does not bind a lone directory. On a full disk it is empty, as those of 0.4.0 are, and then
matches any store until the follower can write the ID.
