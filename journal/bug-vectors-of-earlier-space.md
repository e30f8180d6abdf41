# Vectors of an earlier embedding space were routed

**Found by** a review of the docs (by a model).

**How it showed.** After `set-embedder` to a space of the same dimension, an application that still sent the old vectors without
`embedding_space` got confident decisions from unrelated regions. Its feedback was stored under the new space's name.

**Cause.** The parameter was optional, and a vector does not show its space.

**Fix.** A node records each space that it serves, before it serves it. Once it has served two of one dimension, it refuses
vectors without `embedding_space`. Requiring the parameter always was rejected: it would stop every application in a federation
where no confusion is possible.

A node whose data directory is newer than the change has served one space only. So each table also names the other spaces of the
tables before it. The coordinator reads them from the latest table, and from the last one before each `set-embedder`, which covers a
change made under release 0.3.0 from the next table on. The values of `set-embedder` were rejected as the source: a mistyped space that
never had a table would stop applications. The field is omitted while it is empty, so other federations' tables keep their bytes.

**Cost.** One more check in `Router.route`. After a change of embedder, each publication decodes one more table for each change.

**Test.** `test_vectors_must_state_their_space_after_a_change_to_one_of_the_same_dimension`, and
`tests/unit/coordinator/test_earlier_spaces.py`.
