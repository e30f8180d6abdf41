# One erasure stopped all uploads of the client's service

**Found by** an independent tester (a model), in a mount namespace with the unit's restrictions.

**How it showed.** After `client erase --store-url` on another machine, every upload failed with `Permission denied: '~/.cache/fedrouter/embeddings.sqlite3'`.

**Cause.** Before an upload, the client applies pending erasures to every cache of embeddings that a command may have filled, which includes the one in the home directory of
the state directory's owner. `ProtectHome=yes` hides that, whether or not it exists. A cache that root had recorded by running one command had the same effect, without systemd,
also after a change of the embedder.

**Fix.** An upload leaves out a cache that it may not write, and logs its path. That cache never feeds this process's uploads. `client erase` on the machine itself still fails
unless it reaches every cache.

**Cost.** Vectors that a command outside the service cached stay until someone deletes that file or repeats `client erase` there.

**Test.** `tests/integration/test_service_units.py`.
