# An erasure left the temporary file of a blend

**Found by** an independent tester (a model), from reading the code.

**Symptom.** A client that is killed while it writes a blend leaves `.firm.blend.*.tmp`, with embeddings. `client erase` did not touch it.

**Cause.** The command looked only for the blend's own name.

**Fix.** It deletes those files in the state directory, as it does beside every blend that it covers. A write that is in progress then fails, and is repeated.

**Test.** `test_erasure_deletes_the_temporary_file_of_a_killed_blend_write` in `tests/unit/logs/test_erasure.py`.
