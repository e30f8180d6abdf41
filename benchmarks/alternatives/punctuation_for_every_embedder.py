"""Removes the punctuation of names for the default embedder too.

An erasure then misses the records of vectors, as the test shows. See
journal/bug-default-embedder-counts-name-punctuation.md.
"""

from unittest import mock

import pytest

from fedrouter.client.vocabulary.name_punctuation import remove_name_punctuation
from fedrouter.client.vocabulary.word_list import WordList
from fedrouter.embedders.words import FilteredTexts, join_texts

TEST_PATH = "tests/unit/client/test_vector_records.py"


def main():
    filter_words = WordList.filter_into_bytes

    def filter_words_and_punctuation(word_list, batch):
        filtered = filter_words(word_list, batch)
        texts = [remove_name_punctuation(text).encode() for text in filtered.decode()]
        return FilteredTexts(*join_texts(texts), filtered.notes)

    with mock.patch.object(WordList, "filter_into_bytes", filter_words_and_punctuation):
        pytest.main(["-v", "--tb=no", TEST_PATH])


if __name__ == "__main__":
    main()
