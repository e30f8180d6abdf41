import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.embedders.excerpts import MAX_EXCERPT_SIZE, create_excerpts, restore_name_hashes, split_name_hashes
from fedrouter.embedders.word_filter import DEFAULT_ALLOWLIST_PATH, compute_form_hash, read_allowlist, split_words
from fedrouter.embedders.words import join_texts
from tests.support.prompts import create_document

FILTER = read_allowlist(DEFAULT_ALLOWLIST_PATH)


def create_excerpt(text):
    return create_excerpts([text], FILTER)[0].decode()


def test_excerpt_has_the_texts_vector_and_no_name():
    texts = [f"Did {name} pay $1,250 to waive the GDPR indemnity?" for name in ("Okafor", "okafor", "Ivanov")]
    excerpts, embedder = list(map(create_excerpt, texts)), load_embedder(resolve_embedder("default"))
    assert {excerpt[:-17] for excerpt in excerpts} == {"Did pay $0 to waive the GDPR indemnity? names"}
    np.testing.assert_array_equal(embedder.embed_texts(excerpts), embedder.embed_texts(texts))
    assert create_excerpt("the lease of Okafor")[-17:] == excerpts[0][-17:] != excerpts[2][-17:]


@pytest.mark.parametrize("text", ["", "Договор аренды.", "Kündigung die Vermieter was Mietvertrag", "1 2 3"])
def test_text_that_loses_most_words_has_none_in_its_excerpt(text):
    assert create_excerpt(text) == "?"


def test_excerpt_records_the_capitalized_allowed_words_inside_a_sentence():
    names = ["Apple", "Shell", "Delta", "Summit", "Bank", "Harbor", "Ridge", "Stone", "Oak", "Pine"]
    texts = ["Walrus and Okafor sued the Target, and Target paid the rent", "we ask for " + " and the ".join(names)]
    content, sizes = join_texts(excerpts := create_excerpts(texts, FILTER))
    rows, hashes = restore_name_hashes(content, sizes, np.zeros((2, 3), np.int64))
    assert (rows, hashes[0]) == ([0] + [1] * 8, compute_form_hash("Target"))
    assert len(set(hashes[1:]) & set(map(compute_form_hash, names))) == 8
    assert [split_name_hashes(excerpt.decode())[0] for excerpt in excerpts] == list(map(FILTER.filter_text, texts))
    assert set(FILTER._compute_notes(texts[0])) >= {compute_form_hash("Target")}


def test_one_question_about_different_documents_gives_different_excerpts():
    documents = [create_document("contract", size=size) for size in range(3000, 9000, 500)]
    documents = [" ".join(np.random.default_rng(len(text)).permutation(text.split())) for text in documents]
    excerpts = [create_excerpt(f"{document}\n\nWho pays the rent?") for document in documents]
    assert all(excerpt.startswith("Who pays the rent? ") for excerpt in excerpts)
    assert len({FILTER.filter_text(excerpt) for excerpt in excerpts}) >= 10


@settings(max_examples=200)
@given(
    st.lists(st.sampled_from(["landlord ", "Okafor ", "tenant", "? ", "\n\n", "“", "\0", "\ud800"]), max_size=9),
    st.integers(1, 900),
)
def test_excerpt_is_bounded_and_has_only_allowed_words_of_the_text(parts, count):
    excerpt = create_excerpt(text := "".join(parts) * count)
    assert 0 < len(excerpt.encode()) <= MAX_EXCERPT_SIZE
    assert {word for word in split_words(excerpt) if word[:5] != "names"} <= set(split_words(FILTER.filter_text(text)))
