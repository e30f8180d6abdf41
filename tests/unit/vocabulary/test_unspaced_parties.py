"""A party in a script without spaces, where its neighbors decide how it is split."""

import itertools
import random

import numpy as np
import pyarrow as pa
import pytest

from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import LabeledTexts
from fedrouter.embedders.excerpts import create_excerpts
from fedrouter.embedders.word_filter import WordFilter

WORDS = frozenset(["长城", "董事", "董事长", "城", "长", "合同", "租赁", "违约"])


def label_texts(texts):
    labels = np.arange(1, len(texts) + 1, dtype=np.uint64)
    return LabeledTexts(pa.array(texts), labels, labels)


def create_word_list(words, texts, parties):
    counts, batch = WordCounts(WordFilter(words, words)), label_texts(texts)
    counts.add_texts(batch, batch.client_hashes)
    counts.add_parties(parties, is_forced=True)
    return counts.create_word_list(None)


def filter_director_and_party(words=WORDS, text="董事长城合同租赁违约"):
    return create_word_list(words, [text] * 2000, ["长城"]).filter_texts(label_texts([text]))[0]


def create_excerpt(words):
    return create_excerpts(["董事长城合同租赁违约"], WordFilter(words, words))[0].decode()


def test_rest_of_a_listed_party_is_removed_if_the_previous_word_takes_its_start():
    assert "合同" in (text := filter_director_and_party()) and "城" not in text


def test_no_word_that_overlaps_a_listed_party_stays():
    assert "长" not in filter_director_and_party()
    assert "长" not in filter_director_and_party(WORDS - {"城", "长城"})
    assert filter_director_and_party(text=create_excerpt(WORDS)).split() == ["合同", "租赁", "违约"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the node has dropped the rest of the name")
def test_no_word_that_overlaps_a_listed_party_stays_in_feedback_without_the_rest_of_its_name():
    words = WORDS - {"城", "长城"}
    assert "长" not in filter_director_and_party(words, create_excerpt(words))


@pytest.mark.parametrize("seed", range(3))
def test_exactly_the_words_that_overlap_a_name_or_are_part_of_one_are_removed(seed):
    generator, characters = random.Random(seed), [chr(0x4E00 + index) for index in range(12)]

    def draw_text(length):
        return "".join(generator.choices(characters, k=length))

    words = frozenset([*characters, *(draw_text(length) for length in (2, 2, 2, 3) * 20)])
    parties, texts = [draw_text(2), draw_text(3)], [draw_text(12) for _ in range(300)]
    earlier_list, word_list = (create_word_list(words, texts * 7, names) for names in ([], parties))
    old_texts, new_texts = (entry.filter_texts(label_texts(texts)) for entry in (earlier_list, word_list))
    for text, old_text, new_text in zip(texts, old_texts, new_texts, strict=True):
        offsets = {
            start + index
            for name in parties
            for start in range(len(text))
            for index in range(len(name) * text.startswith(name, start))
        }
        old_words = old_text.split()
        assert "".join(old_words) == text
        expected_words = [
            word
            for word, end in zip(old_words, itertools.accumulate(map(len, old_words)), strict=True)
            if offsets.isdisjoint(range(end - len(word), end)) and not any(word in name for name in parties)
        ]
        assert new_text.split() == expected_words
    # The ledger uses this to find the stored vectors that a new party has outdated.
    is_outdated = word_list.search_texts(label_texts(texts), np.frombuffer(word_list.party_words, "<u4"))
    assert is_outdated.tolist() == [old.split() != new.split() for old, new in zip(old_texts, new_texts, strict=True)]
