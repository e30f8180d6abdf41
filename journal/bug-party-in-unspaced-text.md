# A listed party stayed in text without spaces

**Found by** an independent tester. It is fixed for logged texts, and open for some feedback.

**How it showed.** With a Chinese allowlist and the party 长城, the text 董事长城 was split into 董事长 and 城, so both characters of the name reached the centroids.

**Cause.** The longest match from the left does not know the firm's parties, and a name was split alone.

**Fix.** Every word of the allowlist within a party's name or a label now counts as that party's, so the rest of the name goes however it is split.

The word that crosses the name's boundary, here 董事长, is removed where it does so: the client searches each split text for the listed names, without its spaces. That also works for a node's excerpt.
The ledger records a hash of each name, so a new one has the waiting rows embedded again.

**Cost.** A word within a name, also one of a single character, is treated as a party wherever it stands alone. The search takes 54 µs for 100 characters and 10,000 names, beside 220 µs for the split.
Other allowlists pay nothing.

**Open.** If the allowlist lacks 城, a node's excerpt has only 董事长, and the client cannot find the name. Removing every word that could overlap a name would take all that end in its first character, for each of thousands of parties; I did not measure that.
Splitting at the parties would need the firm's list on the nodes.

**Tests.** `test_no_word_that_overlaps_a_listed_party_stays`, `test_exactly_the_words_that_overlap_a_name_or_are_part_of_one_are_removed`, and the strict `xfail` `test_no_word_that_overlaps_a_listed_party_stays_in_feedback_without_the_rest_of_its_name`.
