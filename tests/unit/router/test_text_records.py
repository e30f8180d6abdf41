import hashlib
import random
import struct

import numpy as np
import pytest

from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.embedders.excerpts import create_excerpts, load_excerpt_kernel
from fedrouter.embedders.question import load_question_kernel
from fedrouter.embedders.word_filter import WordFilter, split_words
from fedrouter.router.context import MAX_CONTEXT_SIZE, TEXT_DIGEST_OFFSET, pack_context
from fedrouter.router.text_records import create_text_contexts, create_text_records, embed_and_record

PHRASES = ["the lease ", "the rent is due. ", "Who pays the rent? ", "tenant", "rent,", "договор ", "合同", "café "]
EDGES = ["", "Okafor", " Okafor ", "1,250", "\n\n", "\0", "\ud800", "\u3000", "\xa0", "“", "。", "😀", "عقد"]


def create_texts(count):
    """Return texts on both sides of the size limits of an excerpt, the question search and the sample."""
    generator, weights = random.Random(0), [8] * len(PHRASES) + [1] * len(EDGES)
    lengths = generator.choices([0, 3, 100, 115, 130, 400, 1500], k=count)
    bodies = ["".join(generator.choices(PHRASES + EDGES, weights, k=length)) for length in lengths]
    return [generator.choice(EDGES) + body + generator.choice(EDGES) for body in bodies]


def test_excerpts_keep_the_bytes_that_stored_feedback_has():
    word_filter = WordFilter(frozenset(split_words(" ".join(PHRASES))), frozenset(["合同"]))
    digest = hashlib.sha256(b"\xff".join(create_excerpts(create_texts(600), word_filter))).hexdigest()
    assert digest[:16] == "c072610007e20a77"


@pytest.mark.parametrize("is_interpreted", [False, True])
def test_batch_gets_the_vectors_and_records_of_separate_calls(is_interpreted, monkeypatch):
    embedder, texts = load_embedder(resolve_embedder("default")), create_texts(20 if is_interpreted else 300)
    expected_records = [create_text_records([text], embedder)[0] for text in texts]
    expected_vectors = embedder.embed_texts(texts)
    for loader in (load_question_kernel, load_excerpt_kernel) if is_interpreted else ():
        monkeypatch.setattr(loader, "_entry_point", loader.interpret)
    vectors = np.empty_like(expected_vectors)
    assert embed_and_record(embedder, texts, vectors)[1] == expected_records
    np.testing.assert_array_equal(vectors, expected_vectors)


@pytest.mark.parametrize("label", ["a", "😀" * 128])
def test_context_has_the_digest_and_the_excerpt_after_its_labels(label):
    context, records = pack_context(label, label, True, 0), [(1, b""), (2**64 - 2, b"x" * 1024), (2**63, b"?")]
    for row, (digest, excerpt) in zip(create_text_contexts(context, records), records, strict=True):
        labels = f"{label}\n{label}\n{digest:016x}\n".encode() + excerpt
        expected = context[:TEXT_DIGEST_OFFSET] + struct.pack("<QI", digest, len(labels)) + labels
        assert row.tobytes().rstrip(b"\0") == expected and len(row) <= MAX_CONTEXT_SIZE
