# The preview showed no readable word for a script without spaces

**Found by** an independent tester.

**How it showed.** For a Chinese log, the preview said that the operator can read no word, and listed all 2,000 sentences as removed. The upload decoded to all 40 words.

**Cause.** The review split the texts without the filter's segmentation, so each sentence was one unlisted word, and the decoder's dictionary was empty.

**Fix.** It splits them as the filter does.

**Cost.** None.

**Test.** `test_words_of_a_script_without_spaces_are_shown_as_those_with_spaces`.
