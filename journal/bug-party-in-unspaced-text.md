# A listed party stayed in text without spaces

**Found by** an independent tester. It is narrowed, and still open.

**How it showed.** With a Chinese allowlist and the party 长城, the text 董事长城 was split into 董事长 and 城, so both characters of the name reached the centroids.

**Cause.** The longest match from the left does not know the firm's parties, and a name was split alone.

**Fix.** Every word of the allowlist within a party's name or a label now counts as that party's, so the rest of the name goes however it is split.

**Cost.** Such a word, also one of a single character, is treated as a party wherever it stands alone.

**Open.** The word that crosses the name's boundary stays, here 董事长. Removing every word that could overlap a name would take all that end in its first character, for each of thousands of parties; I did not measure that.
Splitting at the parties would need them on the nodes, whose excerpts are already split.

**Tests.** `test_rest_of_a_listed_party_is_removed_if_the_previous_word_takes_its_start`, and the strict `xfail` `test_no_word_that_overlaps_a_listed_party_stays`.
