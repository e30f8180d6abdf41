# An interrupted rotation took effect later, and only in part

**Found by** an independent tester (a model), on real processes.

**How it showed.** `rotate-key` was interrupted between saving the key and activating it. The status showed no rotation until that coordinator next opened a round. The others then answered 503 until they got the key, and the store still adopted what the old key signed.

**Cause.** The command replaced `signing.key` first, and each signature stores the chain of the loaded key, which a restored store with a later key needs.

**Fix.** The successor is saved as `signing.key.new`, which no coordinator signs with, and is renamed after the activation. The activation's commit thus decides the outcome. After an interruption between the commit and the rename, the coordinator of that directory finds its key superseded and renames the file itself, as does a repeated command. Both first check that the store has activated this very key, and that it supersedes `signing.key`.

**Option not built.** Activating any loaded successor at its first signature would end the trust in the old key on a store that was restored unnoticed, and so [discard its lost changes](bug-restore-after-key-rotation.md).

**Result.** The command was killed 30 times beside a running coordinator, up to 50 ms after it had saved the key. Before the fix, 13 rotations took effect late and in part. With it, none did.

**Cost.** A coordinator that reads the store between the commit and the rename answers 503 until its next read. One of an earlier release, or one that cannot write its directory, does so after an interruption there until the command is repeated. An unused `signing.key.new` stays until the next rotation. A store that already holds a partial rotation looks like a restored one with a later key; another `rotate-key` ends the trust in both earlier keys.

**Tests.** `test_interrupted_rotation_is_reported_only_if_the_old_key_is_no_longer_trusted` and the three after it, in `tests/unit/coordinator/test_lost_history.py`.
