# A restore lost the files of a later embedder

**Found by** a review of the code (by a model), and reproduced by an independent tester (a model).

**How it showed.** After `set-embedder` and a restore of an earlier backup, `recover` listed the embedder as adopted. A new node or client got 404 for its files and could not start.

**Cause.** The change log and the table name the files by digest, and nothing returned their content.

**Fix.** The coordinator reports which embedders of the settings and of the latest table lack a file. `admin recover` uploads them from its cache or the hub, or prints what to do. The 404 names that command, for an embedder that returns after the recovery.

**Cost.** None.

**Test.** `test_recover_returns_the_files_of_a_later_embedder`, in `tests/unit/coordinator/test_admin_commands.py`.
