# One release per data directory

**Problem.** Processes of release 0.2 could share a data directory with later ones. The block list therefore had two writable formats and a marker
file that told which one the follower needed, and the feedback index tolerated a journal mode that only a running 0.3.3 could hold. An erasure
log that an older process ignores would have been the next case, and one that stores an erased query.

| Option | Why not, or why |
|---|---|
| The release as the content of a lock file | The first process must write it, and a full disk must not stop a start. A stale content also names the wrong release after a downgrade |
| A byte-range lock at an offset that encodes the release | Needs no write, but open-file-description locks exist only on Linux, and POSIX locks do not separate two `Router`s of one process |
| **An empty file named after the release, under a shared lock** | Needs no free block, and ends with its processes |

Every release so far holds a shared lock on `state`. So `state` locked without this release's file locked means another release, also one that
predates the rule. A start, `router block` and `client erase` then fail with `release_conflict`.

**Limit.** Release 0.3.4 and earlier do not test the lock, so [another fact](bug-earlier-release-joins-directory.md) keeps them out.

**Deleted.** Writing version 1 of the block list, its marker file, and the tolerance in the index: 45 lines. Version 1 still opens.
