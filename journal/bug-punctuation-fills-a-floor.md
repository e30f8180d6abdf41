# The punctuation of removed names made one query count as many

**Found by** an independent tester (a model).

**How it showed.** Under a transformer or a hosted embedder, copies of a query that differed only in names and case numbers filled a floor.

**Cause.** The filter removed the words, but kept their periods, hyphens and apostrophes, which those embedders see.

**Fix.** `name_punctuation.py` removes that punctuation from a log's texts. A first, broader rule changed ordinary texts too, and failed a test of CSV logs.

**Cost.** 14 µs of CPU for a text of 90 characters, only for those embedders.

**Test.** `test_punctuation_of_names_and_case_numbers_does_not_tell_texts_apart`.
