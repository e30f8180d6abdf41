# A restore after a key rotation discarded the changes in between

**Found by** an independent tester (a model), on real processes.

**How it showed.** The operator took a backup, revoked a firm, raised a privacy floor and rotated the signing key. After a restore with the later `signing.key`, the revoked token got 200 and the floor was 20 again, although a node and the admin command held both changes. The exchange then overwrote those copies.

**Cause.** The store ignores what a superseded key has signed, because that key may have leaked. It took a key for superseded as soon as it had signed anything with a later one. A restored store does that in `recover` or `rotate-admin`, without having seen what the earlier key signed after the backup.

**Fix.**

- Only the rotation itself ends the trust in a key (`trusted_key_chain`). It is now an entry in the change log. A member's copy is a prefix of the log, so the copy that returns the rotation also returns every earlier change, and the trust ends in the same transaction.
- The admin's copy counts whichever key has signed it. The admin can make any change anyway.
- `recover` says so if no copy has returned the rotation. It also asks for the later key if only the change log, and no table, shows the rotation.
- `rotate-key` refuses while the restore alarm is set, and afterwards until each listed node with a valid token has polled. A poll is recorded only once the store has that node's changes. A node that is gone for good needs `--ignore-old-nodes`, for up to 7 days after a recovery.

**Options not built.** Signing the whole log again at each rotation misses the copies that are not exchanged afterwards, and those of release 0.3.0. Digests of the log in `signing.key` would make that file unreadable for running coordinators of 0.3.0.

**Cost.** After a restore to a time before a rotation, a member who holds the leaked earlier key can forge a change until a copy returns the rotation or the key is rotated again.

**What no fix can reach.** The operator restores, recovers and rotates the key, and only then a client, or a node that the store does not list or that the operator chose to ignore, returns a change that the old key has signed and no admin copy holds. In one history the change is genuine. In another the old key leaked and the member wrote the same bytes itself. The store sees the same in both, and the rotation exists to refuse the second. Accepting only the changes that restrict access does not help: a leaked backup holds the key and every token's digest, so any member with it could remove all other firms and delete their uploads. Waiting for every client would let one absent firm prevent the response to a leak. The same holds for a change whose version is below the rotation's, because the forger chooses the version, and for one that several members return, because a genuine change may have one holder and a forged one several. A new secret would not help either: the store has lost all that it wrote after the backup, and the leak gives away all that it wrote before. Only the operator can tell the two histories apart, by repeating the change.

**Tests.** `test_changes_from_before_a_lost_key_rotation_return` and the five after it, in `tests/unit/coordinator/test_lost_history.py`, on both stores. `test_change_that_only_a_client_holds_returns_after_a_rotation_on_the_restored_store` is a strict `xfail`.
