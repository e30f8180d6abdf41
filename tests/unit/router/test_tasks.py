"""A task tag changes a decision in the same way on every path, and its records name it."""

import dataclasses

import numpy as np
import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.table import TableData
from fedrouter.formats.tasks import find_task_numbers, hash_task, parse_tasks
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table.reference_decisions import decide_rows
from fedrouter.policy.table.routing_table import RoutingTable, create_parameters
from fedrouter.router.audit.explanation import explain_decision
from fedrouter.router.audit.reader import find_record
from fedrouter.router.audit.replay import replay_log
from tests.support.routing import create_embeddings, read_feedback_rows
from tests.support.samples import add_input_costs, add_tasks, create_table_data

EMBEDDINGS = create_embeddings(300)
TASKS = ("draft", "due-diligence", "review")


@pytest.mark.parametrize(("model_count", "feature_count", "task_feature_count"), [(3, 4, 3), (17, 0, 5), (40, 7, 0)])
def test_kernels_equal_the_reference_for_each_task_number(model_count, feature_count, task_feature_count):
    models = [f"m{index}" for index in range(model_count)]
    plain_data = add_input_costs(create_table_data(1, models, feature_count=feature_count, curvature_count=2))
    data = add_tasks(plain_data, TASKS, task_feature_count)
    parameters = create_parameters(7, 0, np.inf, 1, 1, 2**model_count - 1, False).repeat(len(EMBEDDINGS))
    parameters["task"], parameters["ignores_embedding"][::7] = np.arange(len(EMBEDDINGS)) % 5, 1
    _, expected_decisions, estimates = decide_rows(data, EMBEDDINGS, parameters)
    assert 0.2 < estimates.is_unfamiliar.mean() < 0.8
    table = RoutingTable.from_prepared(RoutingTable.from_bytes(data.to_bytes()).to_prepared_bytes())
    for size in (1, 300):
        rows = [slice(start, start + size) for start in range(0, 300, size)]
        decisions = np.concatenate([table.decide(EMBEDDINGS[part], parameters[part])[1] for part in rows])
        assert decisions.tobytes() == expected_decisions.tobytes()
    # Number 4 is beyond the list.
    is_unchanged = decisions == RoutingTable(plain_data).decide(EMBEDDINGS, parameters)[1]
    assert np.array_equal(is_unchanged, parameters["task"] % 4 == 0)


def test_tag_is_matched_in_any_spelling_and_an_unlisted_one_has_no_effect():
    table, embedding = RoutingTable(add_tasks(create_table_data(), TASKS)), EMBEDDINGS[0]
    decision = table.route(embedding, task="due-diligence")
    assert decision == table.route(embedding, task=" Due  Diligence") != table.route(embedding)
    assert table.route(embedding, task="tax") == table.route(embedding)
    assert table.estimate_models(embedding, task="due-diligence")[decision.model].quality == decision.expected_quality
    tags = [*TASKS, None, "tax"] * 60
    expected_models = [table.route(row, task=tag).model for row, tag in zip(EMBEDDINGS, tags, strict=True)]
    assert table.route_batch(EMBEDDINGS, task=tags).models == expected_models
    hashes = np.array([hash_task(tag) for tag in ("Review", "", "tax", "due diligence")], np.uint32)
    assert find_task_numbers(hashes, TASKS).tolist() == [3, 0, 0, 2]


def test_invalid_tags_and_task_arrays_are_refused():
    table = RoutingTable(data := add_tasks(create_table_data(), TASKS))
    for call, message in (
        (lambda: table.route(EMBEDDINGS[0], task=3), "task has type=int"),
        (lambda: table.route_batch(EMBEDDINGS, task=["draft"]), "each of 300 rows"),
        (lambda: parse_tasks(["a/b"]), "invalid tasks"),
        (lambda: parse_tasks(map(str, range(129))), "at most 128"),
        (lambda: parse_tasks("draft"), "expected a sequence"),
        (
            lambda: TableData(data.header, dataclasses.replace(data.arrays, task_scores=data.arrays.task_scores[:2])),
            "task_scores",
        ),
    ):
        with pytest.raises(InvalidInputError, match=message):
            call()


def test_change_to_the_pool_keeps_each_models_task_effects():
    data = add_tasks(create_table_data(), TASKS)
    derived = RoutingTable(derive_table_data(data, ["c", "new", "a"], version=2, parent_digest=""))
    before, after = (table.estimate_models(EMBEDDINGS[1], task="review") for table in (RoutingTable(data), derived))
    assert (after["a"], after["c"]) == (before["a"], before["c"])


def test_audit_log_and_feedback_name_the_tag(publisher, open_router, tmp_path):
    table = publisher.publish_table(5, tasks=TASKS)
    router = open_router(exploration_rate=0)
    decisions = [router.route(EMBEDDINGS[0], task=tag, client="Acme") for tag in ("Review", "tax", "draft")]
    assert [decision.expected_quality for decision in decisions] == [
        table.route(EMBEDDINGS[0], task=tag).expected_quality for tag in ("review", None, "draft")
    ]
    assert router.route(EMBEDDINGS[0], task="").expected_quality == decisions[1].expected_quality
    batch = router.route_batch(EMBEDDINGS, task="draft")
    assert batch.models == table.route_batch(EMBEDDINGS, task="draft").models != table.route_batch(EMBEDDINGS).models

    fallback_model = decisions[0].fallback_models[0]
    router.record_feedback(decisions[0].decision_id, 1, 0.01, fallback_model)
    router.record_feedback(decisions[1].decision_id, 1, 0.01)
    router.record_feedback(get_short_decision_id(decisions[2].decision_id), 1, 0.01, client="Acme")
    rows = read_feedback_rows(tmp_path / "data")
    assert [(row["task"], row["client"]) for row in rows] == [("review", "Acme"), (None, "Acme"), ("draft", "Acme")]
    assert rows[0]["expected_quality"] == table.estimate_models(EMBEDDINGS[0], task="review")[fallback_model].quality

    decision_id = decisions[0].decision_id
    explanation = explain_decision(decision_id, find_record(tmp_path / "data", decision_id), table)
    assert (explanation.task, explanation.models[0].expected_quality) == ("review", decisions[0].expected_quality)
    report = replay_log(tmp_path / "data", lambda *_: table)
    assert (report.is_verified, report.replayed_count) == (True, 304)
