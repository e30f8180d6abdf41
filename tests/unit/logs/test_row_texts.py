import sys

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, strategies

from fedrouter.client.log_source import hash_text
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.texts import _decode_text, extract_texts
from fedrouter.client.vocabulary.word_list import LabeledTexts
from fedrouter.embedders.messages import extract_question_text
from fedrouter.embedders.text_digest import compute_text_digests
from fedrouter.embedders.word_filter import WordFilter

PARTS = [
    *(
        "",
        " ",
        "\n",
        "\u2003",
        "\x1c",
        "?",
        "\\N",
        "lease",
        "PAY",
        "Ünï",
        "ДОГОВОР",
        "租赁的",
        "(",
        "[",
        "{",
        '"',
        "f(",
    ),
    *("a" * 60, "a " * 30),
    *("redacted-by-litellm", "litellm_truncated", "Message(role='user', content='a')", '"{\\"prompt\\": \\"a\\"}"'),
    *('[{"role": "user", "content": "a"}]', "[{'role': 'user', 'content': 'a'}]"),
]
CELLS = strategies.lists(strategies.none() | strategies.lists(strategies.sampled_from(PARTS), max_size=3).map("".join))


def extract_all_texts(cells):
    problems = np.zeros(len(cells), np.uint8)
    return extract_texts(cells, np.arange(len(cells)), extract_question_text, problems), problems


@given(CELLS)
def test_arrays_give_the_results_of_the_functions_for_one_text(cells):
    texts, problems = extract_all_texts(pa.array(["skipped", *cells], pa.string())[1:])
    assert [texts.get(row) or Problem(problems[row]) for row in range(len(cells))] == [
        _decode_text(cell, extract_question_text) for cell in cells
    ]
    strings, zeros = list(texts.values()), np.zeros(len(cells), np.uint64)
    assert texts.compute_digests(zeros).tolist() == compute_text_digests(strings)
    assert texts.hashes.tolist() == list(map(hash_text, strings))
    for word_filter in (WordFilter(frozenset("a")), WordFilter(frozenset("a"), frozenset(["租赁"]))):
        encoded = LabeledTexts(texts.strings, zeros, zeros).encode_texts(word_filter)
        np.testing.assert_equal(encoded, word_filter.encode_texts(strings))


def test_texts_are_trimmed_as_python_does():
    cells = [f"a{chr(value)}" for value in range(sys.maxunicode + 1) if not 0xD800 <= value < 0xE000]
    assert extract_all_texts(pa.array(cells))[0].strings.to_pylist() == list(map(str.strip, cells))


@pytest.mark.parametrize("cells", [[b"the \xff lease"], [b"the caf\xc3", b"", b"\xa9 lease"]])
def test_string_column_with_invalid_utf8_is_refused(cells):
    with pytest.raises(pa.ArrowInvalid):
        extract_all_texts(pa.array(cells).view(pa.string()))
