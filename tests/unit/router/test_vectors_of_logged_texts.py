"""An application embeds its texts and routes the vectors, which lack the firm's word list. Its log has the texts."""

import random

import pytest

import fedrouter
from fedrouter.cli.firm_erasure import FirmErasure
from fedrouter.embedders import load_embedder, resolve_embedder
from tests.support.logs import create_legal_questions, write_json_lines
from tests.support.routing import read_feedback_rows


@pytest.fixture
def summarize(open_router, publisher, tmp_path):
    """The last 40 of 440 logged requests were routed and graded without labels. Half of those are Acme's.

    They have two words that the firm's list removes as concentrated.
    """
    publisher.publish_table(5, spec := resolve_embedder("default"))
    generator, model = random.Random(0), publisher.tables[5].models[0]
    texts = create_legal_questions(400, generator) + create_legal_questions(40, generator, "walrus harpoon")
    clients = [f"client{index % 40}" for index in range(400)] + ["Acme", "Beta"] * 20
    rows = [
        {"query": text, "model": model, "quality": generator.random(), "cost": 0.01, "client": client}
        for text, client in zip(texts, clients, strict=True)
    ]
    with open_router() as router:
        for row, embedding in zip(rows[400:], load_embedder(spec).embed_texts(texts[400:]), strict=True):
            decision = router.route(embedding, allowed_models=[model])
            router.record_feedback(decision.decision_id, row["quality"], row["cost"])
    write_json_lines(tmp_path / "logs/log.jsonl", rows)
    (tmp_path / "logs/node").symlink_to(tmp_path / "data/feedback")
    options = {"firm_id": "f", "models": [model], "embedder": "default", "state_directory": tmp_path / "state"}
    return lambda: fedrouter.summarize_log(tmp_path / "logs", **options)


def test_erasure_finds_the_unlabeled_vectors_of_its_texts(summarize, tmp_path):
    summarize()
    other_ids = [row["query_id"] for row in read_feedback_rows(tmp_path / "data")[1::2]]
    erasure = FirmErasure(tmp_path / "state", [tmp_path / "data"], lambda records: True)
    _, copies = erasure.erase_identifiers({"client": ["Acme"]})
    assert (copies.unattributed_audit_record_count, copies.unattributed_feedback_row_count) == (20, 20)
    assert [row["query_id"] for row in read_feedback_rows(tmp_path / "data")] == other_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="feedback on a vector has no digest of its text")
def test_request_with_a_logged_text_and_feedback_on_its_vector_counts_once(summarize):
    assert summarize().counts.sum() <= 440
