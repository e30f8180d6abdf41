"""A party in a script without spaces, where its neighbors decide how it is split."""

import numpy as np
import pyarrow as pa
import pytest

from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import LabeledTexts
from fedrouter.embedders.word_filter import WordFilter

WORDS = frozenset(["长城", "董事", "董事长", "城", "长", "合同", "租赁", "违约"])


def filter_director_and_party():
    counts, labels = WordCounts(WordFilter(WORDS, WORDS)), np.arange(1, 2001, dtype=np.uint64)
    counts.add_texts(LabeledTexts(pa.array(["董事长城合同租赁违约"] * len(labels)), labels, labels), labels)
    counts.add_parties(["长城"], is_forced=True)
    (text,) = counts.create_word_list(None).filter_texts(
        LabeledTexts(pa.array(["董事长城合同租赁违约"]), *[labels[:1]] * 2)
    )
    return text


def test_rest_of_a_listed_party_is_removed_if_the_previous_word_takes_its_start():
    assert "合同" in (text := filter_director_and_party()) and "城" not in text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the split does not know the firm's parties")
def test_no_word_that_overlaps_a_listed_party_stays():
    assert "长" not in filter_director_and_party()
