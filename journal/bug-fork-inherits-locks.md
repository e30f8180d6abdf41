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

## The lock of a cached property

In one closed-loop campaign, one of two forked plug-in workers answered nothing from a table's activation on, while it still accepted
connections. No stack was recorded. We first blamed the dynamic loader's lock in `threadpool_limits`: 0 of 20 forks hung, because that
library reads `/proc/self/maps`. Forking beside a thread that applies blends hung 1 of 150 children, in `Blend.digest`. Python 3.11's
`cached_property` holds one lock per class. A worker reads a blend only if the prepared table is missing, so it can run for long before it
hangs. That fits the campaign, but does not prove its cause. Every cached property that a node uses is now without a lock.

Later work brought `functools.cached_property` back into four modules that a node runs, since nothing checked that rule. The linter now bans it, with exceptions for code that never runs in a forked worker.
`test_fork_while_another_thread_computes_a_cached_property` reproduces the hang with an erasure's ID.
