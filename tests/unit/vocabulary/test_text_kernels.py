"""An interpreted kernel checks each index, and runs while a node compiles."""

import numpy as np
import pyarrow as pa

from fedrouter.client.logs.texts import extract_texts
from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import LabeledTexts
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.embedders.messages import extract_question_text
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.numerics.compilation import KernelLoader

WORDS = ["a", "lease", "Court", "court", "target", "Target", "x" * 16, "x" * 17, "é"]
PARTS = [*WORDS, "Smith", "7", "1,200.5", *"     .,?\n\u2019\u00bd\u200b契😀", " ... ", "a " * 40]


def run_text_kernels(embedder, texts):
    word_filter, rows = WordFilter(frozenset(WORDS[:5] + WORDS[6:])), np.arange(len(texts))
    found = extract_texts(pa.array(texts), rows, extract_question_text, np.zeros(len(texts), np.uint8))
    labels, digests = (found.rows % 3).astype(np.uint64), found.compute_digests(np.zeros(len(texts), np.uint64))
    (counts := WordCounts(word_filter)).add_texts(batch := LabeledTexts(found.strings, labels, labels), digests)
    filtered = (word_list := counts.create_word_list()).filter_into_bytes(batch)
    vectors = embedder.embed_filtered_texts(filtered)
    return found.hashes, digests, dict(word_list.uses), filtered, vectors, word_filter.filter_into_bytes(texts)


def test_interpreted_kernels_stay_in_bounds_and_give_the_same_results(monkeypatch):
    rng, embedder = np.random.default_rng(0), load_embedder(resolve_embedder("default"))
    batches = [["".join(rng.choice(PARTS, rng.integers(1, 25))) for _ in range(count)] for count in (1, 2, 15)]
    batches += [[("a." * 70)[:size]] for size in (1, 63, 64, 65, 128)] + [["\u00bd" * 64]]
    expected = [run_text_kernels(embedder, texts) for texts in batches]
    monkeypatch.setattr(KernelLoader, "__call__", lambda loader: loader.interpret)
    np.testing.assert_equal([run_text_kernels(embedder, texts) for texts in batches], expected)
