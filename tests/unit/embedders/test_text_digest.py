from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.embedders import text_digest

PARTS = st.sampled_from([*"aB7 \n.-_é\u0301ß\u2019\u200b合\0\ud800\ufdfa\u00bd한😀", "A" * 60, " " * 60])


@settings(max_examples=300)
@given(st.lists(st.lists(PARTS, max_size=12).map("".join), max_size=5))
def test_kernel_equals_the_reference(texts):
    expected = list(map(text_digest._compute_digest, texts))
    with mock.patch.object(text_digest, "_MIN_KERNEL_LENGTH", 0):
        assert text_digest.compute_text_digests(texts * 2) == expected * 2


def test_digest_keeps_its_value():
    """Ledgers, audit logs and feedback store it."""
    texts = ["Is Müller\u2019s lease valid?", " is MU\u0308LLER's  lease\u200b valid"]
    assert text_digest.compute_text_digests(texts) == [0x1D51212FE1C815EA] * 2


@pytest.mark.parametrize("half_index", [0, 1])
def test_half_written_entry_of_a_character_counts_as_missing(half_index):
    text = "Café " * 300
    expected = text_digest.compute_text_digest(text)
    characters = text_digest._get_folded_characters().copy()
    characters[ord("é"), half_index] = 0
    with mock.patch.object(text_digest, "_get_folded_characters", lambda: characters):
        assert text_digest.compute_text_digest(text) == expected
