"""A node's record of a vector has no text digest. See journal/bug-punctuation-hides-vector-records.md."""

import random

from fedrouter import summarize_log
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.formats.erasure_log import ErasedSet, create_erasure_entry
from tests.support.logs import create_legal_questions, write_json_lines


def test_vector_of_an_erased_text_is_recognized_despite_the_punctuation_of_its_names(tmp_path):
    questions = create_legal_questions(1050, random.Random(0))
    texts = [f"For J. R. Ewing (17/2024): {text.lower()}" for text in questions]
    clients = [f"k{index % 50}x" for index in range(1000)] + ["Acme"] * 50
    values = {"model": "a", "quality": 0.5, "cost": 0.01}
    rows = [{"query": text, "client": client, **values} for text, client in zip(texts, clients, strict=True)]
    options = {"firm_id": "f", "models": ["a"], "embedder": "default", "state_directory": tmp_path / "state"}
    summarize_log(write_json_lines(tmp_path / "log.jsonl", rows), **options)
    erased_set = ErasedSet([create_erasure_entry({"client": ["Acme"]})])
    queries = ErasedQueries(LedgerStore(tmp_path / "state").load_ledger(), erased_set)
    assert queries.match_embeddings(load_embedder(resolve_embedder("default")).embed_texts(texts[1000:])).mean() >= 0.95
