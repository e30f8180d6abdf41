# An older blend replaced a confirmed one

**Found by** an independent tester (a model).

**How it showed.** A second `PUT /v1/blend` within a poll of the first, or one during an outage before a restart, got 200 and was then overwritten. A restored store also
took the firm back to its blend.

**Cause.** The PUT wrote only the file. Which side had changed was known only in the follower's memory, and after its own upload it remembered the previous digest.

**Fix.** The PUT commits to the store first. The store's blend has a revision, which a publication raises to at least the store's time and an erasure keeps. The node
records on disk the revision and the bytes that it last exchanged. A changed file succeeds that revision, and a store below it gets the node's blend back under its
original revision, so that a lagging node cannot overtake a later one.

Comparing digests alone fails for A, B, A, and cannot tell a restore from a publication.

**Cost.** The PUT gets 503 while the store is down. If a file is changed by hand while the store has a later publication, the store wins.

**Test.** `tests/unit/router/test_blend_histories.py` generates histories, and `test_confirmed_blend_is_in_the_store_and_returns_to_a_restored_one` is in
`tests/integration/router/test_store_membership.py`.
