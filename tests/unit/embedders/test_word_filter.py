import json

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedrouter.client.vocabulary.word_list import LabeledTexts, WordList, create_lexicon
from fedrouter.embedders import EmbedderError, EmbedderSettings, create_embedder, load_embedder, resolve_embedder
from fedrouter.embedders.word_filter import DEFAULT_ALLOWLIST_PATH, read_allowlist
from fedrouter.embedders.words import WordTable, join_texts
from fedrouter.errors import InvalidInputError
from tests.support.logs import serve_embeddings
from tests.support.prompts import PREAMBLES, create_document

FILTER = read_allowlist(DEFAULT_ALLOWLIST_PATH)
PARTS = [
    "Draft",
    "lease",
    "Smith",
    "gdpr",
    "12",
    " ",
    "  ",
    "\n",
    ".",
    ",",
    "'s",
    "é",
    "café",
    "\u2019",
    "§",
    "契",
    "😀",
]
TEXTS = st.lists(st.text(max_size=4) | st.sampled_from(PARTS)).map("".join)
QUESTION = "Did {0} breach the lease in case {1}, and does {0} owe {2}?"
SECRETS = [
    ("Gallagher", "1:24-cv-03817", "$4,250,000"),
    ("Summit Target", "2:19-cv-5", "$17.50"),
    ("okonkwo", "3:21-cv-77", "$1,100,000"),
    ("Иванов 田中 محمد", "4:20-cv-1", "$9,000,001"),
]


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ("Does estoppel bar an indemnity claim under the GDPR?", None),
        ("Explain the Court's ruling on res judicata, force majeure and laches.", None),
        ("Write a Python function to sort a list, and don't use recursion.", None),
        ("Meridian paid John Smith's firm.", "paid 's firm."),
        ("did gallagher or smith pay meridian", "did or pay "),
        ("Is the target of Target liable?", "Is the target of liable?"),
        ("DID GALLAGHER OR VISA BREACH THE LEASE?", "DID OR BREACH THE LEASE?"),
        ("Pay $1,250.50 or twelve million by 3rd March.", "$0 or by 0 ."),
        ("Mail j.patel@initech.example about AB12345.", "j.@.example about ."),
        ("Sue Иванов and 田中商事 or Ⓖⓐⓛ", "and or "),
        ("the lease of gall\u00adagher", "the lease of "),
    ],
)
def test_default_list_keeps_terms_and_removes_names(text, expected_text):
    assert FILTER.filter_text(text) == (text if expected_text is None else expected_text)


@settings(max_examples=300)
@given(st.lists(TEXTS, max_size=3))
@example(["the Smith 7 " * 400, "lease " * 255 + "Smith", "lease " * 256 + "Smith", "", "\ud800 lease"])
def test_kernel_equals_the_reference(texts):
    expected = [FILTER.filter_text(text).encode(errors="replace") for text in texts]
    content, sizes, _ = FILTER.filter_into_bytes(texts)
    assert (content, sizes.tolist()) == (b"".join(expected), list(map(len, expected)))


def create_texts(name, case_number, amount):
    """Return the question alone, after a preamble, and beside a pasted document that repeats the name."""
    question = QUESTION.format(name, case_number, amount)
    document = create_document("contract", size=6000).replace(". ", f". It binds {name} too. ", 20)
    return [question, f"{PREAMBLES['hospital']}\n\n{question}", f"{document}\n\n{question}"]


@pytest.mark.parametrize("name", ["default", "Xenova/all-MiniLM-L6-v2"])
def test_texts_that_differ_in_names_and_numbers_have_equal_vectors(name):
    embedder = load_embedder(resolve_embedder(name))
    first, *others = (embedder.embed_texts(create_texts(*secrets)) for secrets in SECRETS)
    np.testing.assert_array_equal(others, [first] * len(others))
    assert len(np.unique(first[1:], axis=0)) == 2


def test_endpoint_receives_no_name():
    with serve_embeddings() as server:
        embedder = create_embedder(EmbedderSettings(model="mock", dimension=12, base_url=server.url))
        embedder.embed_texts([*(QUESTION.format(*secrets) for secrets in SECRETS), "Gallagher"])
    assert server.inputs == [*["Did breach the lease in case 0:0--0, and does owe $0?"] * len(SECRETS), "?"]


def test_texts_without_an_allowed_word_share_one_unit_vector(default_embedder):
    first, *others = default_embedder.embed_texts(["", "Gallagher?", "Договор, аренды: 7.", "合同条款。"])
    np.testing.assert_array_equal(others, [first] * 3)
    assert np.linalg.norm(first) == pytest.approx(1)


def remove_listed_words(word_filter, texts, listed_words):
    word_rows = np.isin(list(create_lexicon(word_filter).indices), listed_words).astype(np.int64)
    word_list = WordList(word_filter, word_rows, np.ones((2, 2, 65)) * [[[1]], [[0]]], {}, 0, None, b"")
    return word_list.filter_texts(LabeledTexts(pa.array(texts, pa.string()), *np.zeros((2, len(texts)), np.uint64)))


def test_listed_words_are_removed_like_names():
    texts = ["pay Acme target in Court, lease 7", "target"]
    assert remove_listed_words(FILTER, texts, ["target", "Court"]) == ["pay in , lease 0", ""]
    assert FILTER.list_removed_words("Ask Acme about target 7") == ["Acme", "7"]


def test_notes_count_the_lost_words_and_hash_the_names():
    texts = ["Zebras sue Okafor 7 times", "the lease of Okafor", "the lease of Ivanov", "Zebras pay 7"]
    surpluses, name_hashes, name_bits = FILTER.filter_into_bytes(texts).notes[:, :3].T.tolist()
    assert surpluses == [0, 2, 2, 0] == [FILTER._compute_notes(text)[0] for text in texts]
    assert name_hashes[0] == name_hashes[1] != name_hashes[2] != name_hashes[3] == 0
    assert FILTER.filter_into_bytes(["the Ivanov or Okafor"]).notes[0, 2] == name_bits[1] + name_bits[2]


def test_name_hashes_keep_the_values_that_ledgers_hold():
    notes = read_allowlist(DEFAULT_ALLOWLIST_PATH).filter_into_bytes(["ask Gallagher and Ñandú"]).notes
    assert notes[:, :3].tolist() == [[0, 113, 2199023255560]]


@pytest.mark.parametrize("size", [7, 8, 9, 15, 16, 17, 32, 33])
def test_word_is_found_by_all_of_its_bytes_and_no_others(size):
    word = b"a" * size
    others = [word[:-1], word + b"a", *(word[:index] + b"b" + word[index + 1 :] for index in range(size))]
    texts = [word, word + b"." * 40, word + "—".encode(), *others]
    word_indices = WordTable([word.decode()]).find_words(*join_texts(texts), allowed_count=1).word_indices
    assert word_indices.tolist() == [0] * 3 + [-1] * len(others)


def test_own_allowlist_names_another_space(tmp_path):
    (path := tmp_path / "german.txt").write_text("\ufeff# Müller\r\nKündigung, der\r\n" + "Договор", "utf-8")
    spec = resolve_embedder("default", allowlist=path)
    assert spec.embedding_space != resolve_embedder("default").embedding_space
    text = "Ku\u0308ndigung der Müller, KÜNDIGUNG Der договор lease"
    assert load_embedder(spec).word_filter.filter_text(text) == "Ku\u0308ndigung der , KÜNDIGUNG договор "
    with pytest.raises(EmbedderError, match=r"allowlist\.txt .* neither cached nor served"):
        load_embedder(spec, tmp_path / "empty-cache")


def test_text_without_spaces_is_split_by_the_words_of_the_list(tmp_path):
    (path := tmp_path / "chinese.txt").write_text("租赁 租赁合同 纠纷 的 GDPR", "utf-8")
    word_filter, text = read_allowlist(path), "王伟的租赁合同纠纷GDPR"
    assert word_filter.filter_text(text).split() == ["的", "租赁合同", "纠纷", "GDPR"]
    assert word_filter.filter_into_bytes([text])[0].decode() == word_filter.filter_text(text)
    assert remove_listed_words(word_filter, [text], ["的", "租赁合同", "gdpr", "Gdpr"])[0].split() == ["纠纷"]


def test_configured_embedder_has_one_space_per_allowlist(tmp_path):
    (path := tmp_path / "words.txt").write_text(json.dumps(["lease"]))
    fields = {"model": "mock", "dimension": 12, "base_url": "http://127.0.0.1"}
    changes = {}, {"allowlist": path}, {"filter_words": False}
    assert len({create_embedder(EmbedderSettings(**fields, **change)).embedding_space for change in changes}) == 3


@pytest.mark.parametrize(("content", "message"), [(b"# a\n", "has no words"), (b"\xff", "cannot read"), (None, "read")])
def test_unusable_allowlist_is_refused(tmp_path, content, message):
    if content:
        (tmp_path / "words.txt").write_bytes(content)
    with pytest.raises(InvalidInputError, match=message):
        resolve_embedder("default", allowlist=tmp_path / "words.txt")
