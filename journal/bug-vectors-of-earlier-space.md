# Vectors of an earlier embedding space were routed

**Found by** a review of the docs (by a model).

**How it showed.** After `set-embedder` to a space of the same dimension, an application that still sent the old vectors without
`embedding_space` got confident decisions from unrelated regions. Its feedback was stored under the new space's name.

**Cause.** The parameter was optional, and a vector does not show its space.

**Fix.** A node records each space that it serves, before it serves it. Once it has served two of one dimension, it refuses
vectors without `embedding_space`. Requiring the parameter always was rejected: it would stop every application in a federation
where no confusion is possible.

**What remains.** A node whose data directory is newer than the change has seen one space only, and accepts such vectors.
`test_new_node_refuses_unnamed_vectors_after_a_change_of_space` shows that. Tables would have to name the earlier spaces.

**Cost.** One more check in `Router.route`. A server checks once for each shape of request.

**Test.** `test_vectors_must_state_their_space_after_a_change_to_one_of_the_same_dimension`.
