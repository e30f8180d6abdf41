# A tool exchange changed its model after a reboot

**Found by.** A review of the docs (by a model).

**Symptom.** After a reboot, a tool's result or a `previous_response_id` was routed like a new request.

**Cause.** All keys of conversations were in `/dev/shm`, to keep hashes of prompts off the disk.

**Fix.** The keys of providers' IDs, which say nothing about a prompt, are also written to a file of the same layout in
the data directory, and flushed before the reply ends. The file is accessed with `pread` and `pwrite`, because a mapping
would raise SIGBUS on a full disk. An ID that is a counter leads after a reboot to the model that last used it, since
telling its conversations apart needs the prompt's hash.

**Cost.** Up to 24 MiB in the data directory, one more `fsync` for an answer with IDs, and a read of that file for a key
that memory lacks.

**Test.** `test_tool_exchange_keeps_its_model_after_a_reboot`.

**After a full disk.** A key that the disk had refused was never written, so a much later reboot still lost it. Each process now keeps
those entries and retries once a second (`test_durable_entries_that_a_full_disk_has_refused_are_written_later`). A power loss while the disk is
still full takes them, because no durable storage has accepted them.
