# A thread can read half of a folded character

**Found by** a review (a model), before the release. It was not seen in a run.

**How it would show.** A text with a character outside ASCII gets a wrong digest, if another thread enters that character for the first time at the same moment. A repeat or an erasure of the text would then not match.

**Cause.** The table's entry has two 64-bit halves, which the kernel loads without the interpreter's lock. It checked only the second.

**Fix.** It checks both. Padding makes each nonzero in a whole entry, so the order of the loads does not matter.

**Cost.** One comparison for each such character.

**Test.** `test_half_written_entry_of_a_character_counts_as_missing`.
