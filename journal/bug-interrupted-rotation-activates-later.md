# An interrupted rotation takes effect later, and only in part (open)

**Found by** an independent tester (a model), on real processes.

**How it shows.** `rotate-key` is interrupted between saving the key and activating it. The status shows no rotation until that coordinator next opens a round. The others then answer 503 until they get the key, and the store still adopts what the old key signs.

**Cause.** Each signature stores the chain of the loaded key, which a restored store with a later key needs.

**Why it stays open.** No attempt was built. Saving the key under another name until the activation would instead stop every coordinator after an interruption just past the commit. Repeating the command in the same directory completes the rotation.

**Test.** `test_interrupted_rotation_is_reported_only_if_the_old_key_is_no_longer_trusted` is a strict `xfail`.
