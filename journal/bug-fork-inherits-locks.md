# A fork could hang a `Router`

**Found by** the fault tests, once, as a hang of 20 s. A review of the code (by a model) named a lock.

**How it showed.** With a fork forced at the right moment, every later `Router` on that data directory hung until the child
exited. A fork while another thread loaded a kernel left the child unable to load one. The output of the original hang was not
kept, so these are causes that reproduce, not a proof.

**Cause.** File locks were released by closing the file, which leaves them with a child that holds a copy of the descriptor.
Numba's compiler lock is inherited without its thread.

**Fix.** The guard of the shared words, the follower's locks and the probe of an audit segment are unlocked explicitly. A fork
takes Numba's lock. A fork during `route_text` showed no fault.

**Test.** `tests/unit/router/test_fork.py`.
