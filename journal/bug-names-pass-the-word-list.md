# Names passed in capitals, in a trace's label and under a German allowlist

**Found by** an independent tester (a model).

**How it showed.** Each put a party's word into an upload. Under the German list, `client check` also failed.

**Cause.** A text in capitals was lowercased first, so its names became ordinary words. Labels of a Langfuse trace did not reach the word counts. Every capitalized entry of an allowlist counted as a term, which is never a party, and German capitalizes all nouns. The check probed with English texts.

**Fix.** Capitals stay. A trace's labels count as parties. Only the default allowlist defines terms. The check builds its texts from the federation's allowlist.

**Cost.** A query in capitals keeps only its terms and acronyms.

**Test.** `test_label_of_a_langfuse_trace_is_a_party`, `test_label_is_a_party_and_the_check_passes_under_an_allowlist_of_capitalized_nouns` and `tests/unit/embedders/test_word_filter.py`.
