"""A node serves, records and explains decisions among the largest permitted number of models."""

import contextlib

import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import MAX_MODEL_COUNT, parse_model_pool
from fedrouter.router.audit.explanation import explain_decision
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.records import get_record_dtype
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.state.table_loader import load_served_table
from fedrouter.router.state.table_store import TableStore
from tests.support.cluster import wait_until
from tests.support.routing import RouterProcess, create_embeddings, fail_writing, read_feedback_rows

MODELS = tuple(f"m{index}" for index in range(MAX_MODEL_COUNT))
# They include both sides of the boundaries of a byte, and of each word of a mask.
ALLOWED_MODELS = ["m31", "m64", "m255", "m256", "m511"]


def test_pool_above_the_limit_is_refused():
    with pytest.raises(InvalidInputError, match="model_count=513, expected 1 to 512"):
        parse_model_pool([*MODELS, "extra"])


def test_record_grows_by_one_bit_per_model():
    assert get_record_dtype(256, 512).itemsize - get_record_dtype(256, 14).itemsize == (512 - 32) // 8


def test_decisions_over_http_are_counted_graded_replayed_and_explained(publisher, tmp_path):
    table, embeddings = publisher.publish_table(5, models=MODELS), create_embeddings(40)
    node = RouterProcess(publisher, tmp_path / "node", "--exploration-rate=0")
    with contextlib.ExitStack() as stack:
        stack.callback(node.kill)
        node.start().wait_for_version(5)
        replies = [node.route(embedding, allowed_models=ALLOWED_MODELS).json() for embedding in embeddings]
        batch = node.send_request("POST", "/v1/route/batch", json={"embeddings": embeddings.tolist()}).json()
        last = node.route(embeddings[0], allowed_models=["m511"]).json()
        node.send_request("POST", "/v1/feedback", json={"decision_id": last["decision_id"], "quality": 1, "cost": 0})
        metrics = node.send_request("GET", "/metrics").text
    for embedding, reply in zip(embeddings, replies, strict=True):
        expected = table.route(embedding, allowed_models=ALLOWED_MODELS)
        assert (reply["model"], reply["fallback_models"]) == (expected.model, expected.fallback_models)
        assert {reply["model"], *reply["fallback_models"]} < set(ALLOWED_MODELS)
    assert batch["models"] == table.route_batch(embeddings).models
    assert max(map(MODELS.index, batch["models"])) > 256
    assert [row["model"] for row in read_feedback_rows(node.data_directory)] == ["m511"]
    count = [*batch["models"], *(reply["model"] for reply in replies)].count("m511") + 1
    assert f'model="m511"}} {count}' in metrics
    directory = node.data_directory
    report = replay_log(directory, lambda *key: load_served_table(directory, publisher.credentials, *key))
    assert (report.is_verified, report.replayed_count) == (True, 81)
    decision_id = replies[0]["decision_id"]
    explanation = explain_decision(decision_id, find_record(directory, decision_id), table)
    assert {entry.model for entry in explanation.models if entry.outcome != "not_allowed"} == set(ALLOWED_MODELS)


def test_node_that_cannot_store_a_table_excludes_every_model_that_it_retires(publisher, open_router, monkeypatch):
    publisher.publish_table(5, models=MODELS)
    router, embedding = open_router(), create_embeddings(1)[0]
    monkeypatch.setattr(TableStore, "save_table", fail_writing)
    publisher.publish_table(6, models=["m300"])

    def is_only_remaining_model_served():
        decision = router.route(embedding)
        return (decision.table_version, decision.model, decision.fallback_models) == (5, "m300", [])

    wait_until(is_only_remaining_model_served)
