import hashlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from tokenizers import Tokenizer

from fedrouter.embedders import fetch_embedder_files, load_embedder, question, resolve_embedder, static
from fedrouter.embedders.loading import DEFAULT_EMBEDDER
from fedrouter.embedders.wordpiece import StaticTokenizer
from tests.support.embedder import get_test_model_directory, load_test_embedder, read_spec_fixture
from tests.support.prompts import DOCUMENT_NAMES, PREAMBLES, create_document

SAMPLES = [
    "",
    "\x00\u200b",
    "Don't re-lease [CLS] the FLAT's 12,500.75 m²!",
    "naïve cafe\u0301 İstanbul ΟΔΟΣ Straße",
    "Договор аренды",
    "合同条款是什么\uff1f한국어 계약。",
    "สัญญาเช่า مرحبا हिन्दी 😀",
    "a\U0001d16d\U0001d165b",
    "x" * 100 + " " + "x" * 101,
    "\n\n",
    "? ",
    "\nB) ",
    "always confidential. ",
]
TEXTS = st.lists(st.text() | st.text(st.characters(codec="ascii")) | st.sampled_from(SAMPLES)).map("".join)


@pytest.fixture(scope="module")
def tokenizers():
    path = fetch_embedder_files(DEFAULT_EMBEDDER)[DEFAULT_EMBEDDER.files[0].digest]
    library = Tokenizer.from_file(str(path))
    library.encode_special_tokens = True
    return StaticTokenizer(path), library


@settings(max_examples=500)
@given(TEXTS)
def test_kernel_gives_the_librarys_tokens(tokenizers, text):
    tokenizer, library = tokenizers
    content = text.encode()
    token_ids, starts = tokenizer.tokenize_ranges(content, np.array([[0, len(content)]]), len(content))
    actual = token_ids[: starts[1]]
    assert actual.tolist() == tokenizer.tokenize_text(text)
    actual[actual >= tokenizer.vocabulary_size] = library.token_to_id("[UNK]")
    assert actual.tolist() == library.encode(text, add_special_tokens=False).ids


@given(st.lists(st.tuples(TEXTS, st.sampled_from([1, 10, 200])), max_size=3))
@example([("a\n", 9000), ("?", 20_000), ("合", 20_000), ("😀", 20_000), ("a" + " " * 4000 + "\x01", 1), ("\ud800", 1)])
def test_batch_equals_the_reference_bit_for_bit(default_embedder, entries):
    texts = [text * count for text, count in entries]
    vectors, interpret = default_embedder.embed_texts(texts), question.load_question_kernel.interpret
    with mock.patch.object(question, "load_question_kernel", lambda: interpret):
        for text, vector in zip(texts, vectors, strict=True):
            np.testing.assert_array_equal(vector, default_embedder.compute_reference_vector(text))
            assert np.linalg.norm(vector) == pytest.approx(1, abs=1e-6)


@pytest.mark.parametrize(
    ("format_version", "expected_identity"),
    [
        (1, ("minishlab/potion-base-8M@9a8627f69c28", "010c0e7ee6bab7e9")),
        (2, ("minishlab/potion-base-8M@57fcbe4c1cee", "39f70285cbf394ef")),
    ],
)
def test_default_space_keeps_its_name_and_vectors(format_version, expected_identity):
    """Stored ledgers and tables depend on both. Other vectors need a new `architecture` or `text_rule`."""
    default_embedder = load_embedder(read_spec_fixture(format_version))
    surroundings = [*PREAMBLES.values(), *map(create_document, DOCUMENT_NAMES)]
    vectors = default_embedder.embed_texts([*SAMPLES, *surroundings, *(f"{text}\nWho pays?" for text in surroundings)])
    identity = default_embedder.embedding_space.name, hashlib.sha256(vectors.astype("<f4")).hexdigest()[:16]
    assert identity == expected_identity


def test_default_model_embeds_by_meaning(default_embedder):
    lease, tenancy, code = default_embedder.embed_texts(["terminate the lease", "end a tenancy", "sort a Python list"])
    assert lease @ tenancy > lease @ code + 0.2


def test_texts_outside_the_vocabulary_stay_distinct(tmp_path):
    (allowlist := tmp_path / "words.txt").write_text("租赁纠纷 醉驾罚款")
    first, second = load_embedder(resolve_embedder("default", allowlist=allowlist)).embed_texts(
        ["租赁纠纷", "醉驾罚款"]
    )
    assert first @ second < 0.5


def test_embed_into_fills_only_the_leading_rows_and_estimates_tokens():
    embedder, vectors, texts = load_test_embedder(), np.zeros((4, 256), np.float32), ["", "word " * 40_000, "合同条款"]
    assert embedder.embed_into(texts, vectors) == [1, 50_000, 3]
    np.testing.assert_array_equal(vectors, [*embedder.embed_texts(texts), np.zeros(256)])
    with pytest.raises(ValueError, match="at least 3 contiguous rows"):
        embedder.embed_into(texts, vectors[:2])


def test_threads_get_the_same_vectors_while_characters_are_new():
    embedder = load_embedder(DEFAULT_EMBEDDER)
    texts = ["".join(map(chr, range(start, start + 300))) for start in range(0, 12_000, 100)]
    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(embedder.embed_texts, [texts] * 4))
    np.testing.assert_array_equal(results, [list(map(embedder.compute_reference_vector, texts))] * 4)


def test_batch_moves_to_the_kernels_when_compilation_ends(monkeypatch):
    expected, states = load_test_embedder().embed_texts(SAMPLES), iter([True] * 4 + [False])
    monkeypatch.setattr(static, "is_compiling", lambda: next(states))
    np.testing.assert_array_equal(load_test_embedder().embed_texts(SAMPLES), expected)


def test_tokenizer_that_the_kernel_does_not_cover_uses_the_library(tmp_path):
    path = shutil.copytree(get_test_model_directory(), tmp_path / "model") / "tokenizer.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"pre_tokenizer": {"type": "WhitespaceSplit"}}))
    embedder = load_embedder(resolve_embedder(str(path.parent), cache_directory=tmp_path), tmp_path)
    actual, expected = (entry.embed_texts(["Two words", "a,b"]) for entry in (embedder, load_test_embedder()))
    assert not embedder.is_inline
    assert (actual == expected).all(axis=1).tolist() == [True, False]
