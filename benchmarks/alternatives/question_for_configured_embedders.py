"""Searches for the question with the embedder of an `[embedder]` table, and in more of a long text.

Both find more questions, and change vectors that ledgers and nodes have stored. See journal/bug-long-preambles.md.
"""

import random
import tempfile
from contextlib import nullcontext
from pathlib import Path
from unittest import mock

from fedrouter import summarize_log
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.embedders import EmbedderSettings, create_embedder, question
from fedrouter.embedders.base import ConfiguredEmbedder
from fedrouter.embedders.words import join_texts
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from tests.support.logs import create_legal_questions, serve_embeddings, write_json_lines
from tests.support.prompts import DOCUMENT_NAMES, PREAMBLES, create_document

REQUEST = "Write a Python function that merges two sorted arrays without allocating a third one."


def select_questions(content, ranges, _):
    return [content[start:end].decode().strip() for start, end in ranges[::2]]


def embed_questions():
    truncate_texts = ConfiguredEmbedder._truncate_texts
    return mock.patch.object(
        ConfiguredEmbedder,
        "_truncate_texts",
        lambda embedder, texts: truncate_texts(embedder, select_questions(*question.find_questions(texts, 0))),
    )


def compare_configured_rules(server, directory):
    questions, preambles = create_legal_questions(400, random.Random(0)), list(PREAMBLES.values())
    texts = [f"{preambles[index % len(preambles)]}\n\n{text}" for index, text in enumerate(questions)]
    values = {"model": "a", "quality": 0.5, "cost": 0.01}
    rows = [{"query": text, "client": f"k{index % 8}x", **values} for index, text in enumerate(texts)]
    (directory / "log.toml").write_text(server.config)
    options = {"firm_id": "f", "models": ["a"], "state_directory": directory / "state"}
    summarize_log(write_json_lines(directory / "log.jsonl", rows), log_config=directory / "log.toml", **options)
    erased_set = ErasedSet([create_erasure_entry({"client": ["k0x"]})])
    erased_queries = ErasedQueries(LedgerStore(directory / "state").load_ledger(), erased_set)
    for name, rule in ("start", nullcontext()), ("question", embed_questions()):
        with rule:
            server.inputs.clear()
            create_embedder(EmbedderSettings(**server.settings, max_bytes=1200)).embed_texts(texts)
            found_count = sum(any(text in entry for entry in server.inputs) for text in questions)
            vectors = create_embedder(EmbedderSettings(**server.settings)).embed_texts(texts[::8])
        matched_count = erased_queries.match_embeddings(vectors).sum()
        print(
            f"{name}: {found_count} of 400 questions in 1,200 bytes; an erasure matches {matched_count} of 50 vectors"
        )


def compare_samples():
    texts = [
        f"{create_document(name, seed, 15_000)}\n\n{REQUEST}\n\n{create_document(name, seed + 10, 15_000)}"
        for name in DOCUMENT_NAMES
        for seed in range(10)
    ]
    # The kernel's scratch arrays hold 41,600 bytes.
    content, sizes = join_texts([text.encode() for text in texts])
    results = {
        "sample": question.find_questions(texts, 0),
        "whole": (content, *question.search_samples(content, sizes, 0, 0)[:2]),
    }
    for name, result in results.items():
        print(f"{name}: {sum(REQUEST in text for text in select_questions(*result))} of {len(texts)} requests")


if __name__ == "__main__":
    with serve_embeddings() as embedding_server, tempfile.TemporaryDirectory() as temporary_directory:
        compare_configured_rules(embedding_server, Path(temporary_directory))
    compare_samples()
