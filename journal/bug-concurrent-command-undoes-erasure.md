# A concurrent command brought erased rows back

**Found by** an independent tester (a model), from reading the code, and then reproduced with real processes and a mock embeddings endpoint.

**How it showed.** `client erase` finished while `client blend` was reading the log, and the new blend held the erased rows. There were three twins:

- `client evaluate` went on to send the erased text to the hosted embedder, and stored the vectors in the cache.
- Both commands sent erased text at any later time if `--state-directory` was left out.
- Of two erasures on one blend, the slower wrote back the rows that the faster had removed.

**Cause.** Both commands read the erased identifiers once, without the state directory's lock. An erasure rewrote a blend under no lock.

**Fix.** `blend` holds the state directory's lock from reading the identifiers until its file is written. `evaluate` holds it while it reads a log that
needs the embedding cache. With a hosted embedder, both refuse to run without a state directory. An erasure locks the directory of the blend that it rewrites.

`preview` and the blend of `upload` and `run` already held the lock. `check` stores and sends no text, and `calibrate` compares the erasures before each request.

**Cost.** These commands and an upload now exclude each other: the second exits 75. Scripts that omit the state directory with a hosted embedder must add it.

**Tests.** `test_running_command_does_not_undo_an_erasure` in `tests/integration/test_log_commands.py`, and
`test_concurrent_erasures_both_leave_the_blend` in `tests/unit/router/test_erasure.py`.
