# Two commands at once destroyed a key or credentials

**Found by** an independent tester (a model), on real processes.

**How it showed.** After two simultaneous `rotate-key` commands, the key that the store named was in no file, and every coordinator answered 503 for good. Two simultaneous `firm import` commands enrolled 400 firms and left 92 credential files.

**Cause.** Each command checked, wrote a file and then told the store, without a lock. The loser overwrote the winner's file, and the import deleted its files on the refusal.

**Fix.** `rotate-key` and `rotate-admin` lock the coordinator's directory and read the key under that lock. So does `backup`, which could otherwise pair the earlier key with the later store. The commands that issue credentials lock their output directory. The second import then finds and reuses the first one's files.

**Cost.** A second command waits for the first.

**Tests.** `test_concurrent_enrolments_keep_their_credentials` and `test_concurrent_key_rotations_keep_the_active_key`, in `tests/unit/coordinator/test_admin_commands.py`.
