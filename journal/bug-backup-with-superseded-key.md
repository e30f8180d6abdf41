# A backup with a superseded key could not be served

**Found by** an independent tester (a model), on real processes.

**How it showed.** `backup` ran on a coordinator that had not yet received the rotated key. It and `restore` exited with 0, and the restored coordinator answered 503.

**Cause and fix.** The backup compared only the federation's first public key. It now refuses a superseded key. `restore` still accepts such a backup, which works once the later `signing.key` is put in place.

**Cost.** One more transaction for each backup.

**Test.** `test_backup_refuses_a_directory_with_a_superseded_key` in `tests/unit/coordinator/test_lost_history.py`.
