import collections
import concurrent.futures
import os
import shutil

import numpy as np
import pytest

import fedrouter
from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, NoEligibleModelError, RetryLaterError
from fedrouter.router.audit.reader import find_record
from fedrouter.router.exploration import ExplorationSchedule
from fedrouter.router.state.block_list import change_blocked_models
from tests.support import client_logs
from tests.support.cluster import wait_until
from tests.support.routing import create_blend, create_embeddings

MODELS = ("a", "b", "c", "d", "e")


@pytest.fixture
def table(publisher):
    return publisher.publish_table(5, models=MODELS)


def test_decisions_equal_those_of_the_table(table, open_router):
    router, embeddings = open_router(), create_embeddings(100)
    for embedding in embeddings:
        decision, expected = (source.route(embedding, 3, max_cost=0.05) for source in (router, table))
        assert (decision.model, decision.fallback_models) == (expected.model, expected.fallback_models)
        assert (decision.expected_quality, decision.is_unfamiliar) == (
            expected.expected_quality,
            expected.is_unfamiliar,
        )
    batch, expected = router.route_batch(embeddings, 3), table.route_batch(embeddings, 3)
    assert (batch.models, batch.unfamiliar_indices) == (expected.models, expected.unfamiliar_indices)
    assert 0 < len(batch.unfamiliar_indices) < 100


def test_node_and_request_restrictions_intersect_also_in_fallbacks_and_exploration(publisher, open_router):
    publisher.publish_table(5, is_uncertain=True, models=MODELS)
    router = open_router(allowed_models=["a", "b", "c"], exploration_rate=0.5, max_exploration_rate=1)
    decisions = [router.route(row, allowed_models={"b", "c", "d", "retired"}) for row in create_embeddings(400)]
    assert {model for decision in decisions for model in (decision.model, *decision.fallback_models)} == {"b", "c"}
    assert any(decision.is_exploration for decision in decisions)
    for allowed_models in (["d"], []):
        with pytest.raises(NoEligibleModelError):
            router.route(create_embeddings(1)[0], allowed_models=allowed_models)


def test_exploration_is_off_without_feedback_and_marked_when_on(table, open_router):
    embeddings = create_embeddings(20000)
    plain, explored = open_router().route_batch(embeddings), open_router(exploration_rate=0.02).route_batch(embeddings)
    changed_indices = np.flatnonzero(np.array(plain.models) != np.array(explored.models)).tolist()
    assert not plain.exploration_indices
    assert explored.exploration_indices == changed_indices
    assert 0 < len(changed_indices) <= 400


def test_refused_batches_do_not_raise_the_explored_share_of_recorded_decisions(table, open_router):
    router, embeddings = open_router(exploration_rate=0.02), create_embeddings(49)
    for embedding in embeddings:
        with pytest.raises(NoEligibleModelError):
            router.route_batch(embeddings, max_cost=0)
        assert not find_record(router.data_directory, router.route(embedding).decision_id).parameters["explore"]


def test_exploration_never_exceeds_its_rate_on_any_prefix():
    schedule, query_count, selected = ExplorationSchedule(0.03), 0, []
    for row_count in [1, 7, 0, 100, 1, 1] * 300:
        selected += [query_count + row for row in schedule.select_rows(query_count, row_count)]
        query_count += row_count
    assert all(rank <= 0.03 * (index + 1) for rank, index in enumerate(selected, 1))
    assert len(selected) >= 0.029 * query_count
    assert min(collections.Counter(index % 2 for index in selected).values()) > 300


@pytest.mark.parametrize(
    "settings", [{"exploration_rate": 0.03}, {"exploration_rate": -1}, {"allowed_models": "a"}, {"allowed_models": []}]
)
def test_invalid_settings_are_refused(open_router, settings):
    with pytest.raises(InvalidInputError, match=next(iter(settings))):
        open_router(**settings)


@pytest.mark.parametrize(
    ("keywords", "error_class"),
    [
        ({"min_table_version": 6}, RetryLaterError),
        ({"embedding_space": "another-embedder"}, EmbeddingSpaceError),
        ({"min_quality": 1.0}, NoEligibleModelError),
        ({"max_cost": 0}, NoEligibleModelError),
        ({"max_cost": float("nan")}, InvalidInputError),
        ({"cost_weight": -1}, InvalidInputError),
        ({"allowed_model": ["a"]}, InvalidInputError),
        ({"allowed_models": "a"}, InvalidInputError),
    ],
)
def test_request_is_refused(table, open_router, keywords, error_class):
    router = open_router()
    with pytest.raises(error_class):
        router.route(create_embeddings(1)[0], **keywords)
    with pytest.raises(error_class):
        router.route_batch(create_embeddings(3), **keywords)


def test_numpy_arguments_and_read_only_or_empty_batches_are_accepted(table, open_router):
    router, embeddings = open_router(), create_embeddings(4)
    embeddings.flags.writeable = False
    batch = router.route_batch(embeddings, np.float32(2), allowed_models=np.array(["a"]), min_table_version=np.int64(5))
    assert batch.models == ["a"] * 4
    assert router.route_batch([]).models == []


def test_threads_get_right_answers_and_distinct_ids(table, open_router):
    router, embeddings = open_router(), create_embeddings(2000)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        decisions = list(executor.map(router.route, embeddings))
    assert [decision.model for decision in decisions] == table.route_batch(embeddings).models
    assert len({decision.decision_id for decision in decisions}) == 2000


def test_block_outlasts_a_restore_of_the_data_directory_and_can_then_be_lifted(table, open_router, tmp_path):
    data_directory, embedding = tmp_path / "data", create_embeddings(1)[0]
    with open_router() as router:
        model = router.route(embedding).model
        shutil.copytree(data_directory, tmp_path / "backup")
        change_blocked_models(data_directory, added_models=[model])
        wait_until(lambda: list((tmp_path / "floor").glob("*.blocked")))
    data_directory.rename(tmp_path / "replaced")
    (tmp_path / "backup").rename(data_directory)
    router = open_router()
    assert router.route(embedding).model != model
    wait_until((data_directory / "blocked-models.json").exists)
    change_blocked_models(data_directory, removed_models=[model])
    assert router.route(embedding).model == model


def test_change_on_a_stopped_restored_node_keeps_later_blocks(table, open_router, tmp_path):
    data_directory = tmp_path / "data"
    with open_router():
        change_blocked_models(data_directory, added_models=["b"])
        shutil.copytree(data_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("*.tmp"))
        change_blocked_models(data_directory, added_models=["a"])
        wait_until(lambda: list((tmp_path / "floor").glob("*.blocked")))
    data_directory.rename(tmp_path / "replaced")
    (tmp_path / "backup").rename(data_directory)
    change_blocked_models(data_directory, added_models=["c"], removed_models=["b"])
    decision = open_router().route(create_embeddings(1)[0])
    assert {decision.model, *decision.fallback_models} == {"b", "d", "e"}


def test_relative_paths_outlast_a_change_of_directory(publisher, open_router, tmp_path, monkeypatch):
    create_blend(publisher.publish_table(5)).save(tmp_path / "own.blend")
    monkeypatch.chdir(tmp_path)
    router = open_router(blend_path="own.blend")
    monkeypatch.chdir(tmp_path / "data")
    publisher.publish_table(6)
    wait_until(lambda: router.table.version == 6)
    assert router.table.blend_digest


def test_odd_values_raise_the_errors_of_the_package(publisher, open_router):
    publisher.publish_table(5)
    router, embedding = open_router(), create_embeddings(1)[0]
    with pytest.raises(InvalidInputError):
        router.route(embedding, allowed_models=np.array("a"))
    with pytest.raises(InvalidInputError):
        router.record_feedback(router.route(embedding).decision_id, 10**400, 0)


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can give files to another user.")
def test_files_that_root_creates_in_a_services_directory_belong_to_the_service(publisher, open_router, tmp_path):
    for name, mode in (("data", 0o700), ("state", 0o700), ("shared", 0o755)):
        (tmp_path / name).mkdir(mode)
        os.chown(tmp_path / name, 12345, 23456)
    publisher.publish_table(5)
    with open_router() as router:
        router.record_feedback(router.route(create_embeddings(1)[0], client="Acme; Beta").decision_id, 1, 0)
    fedrouter.summarize_log(
        client_logs.create_rows(200), firm_id="firm", models=client_logs.MODELS, state_directory=tmp_path / "state"
    )
    paths = [*(tmp_path / "data").rglob("*"), *(tmp_path / "state").rglob("*")]
    assert len(paths) > 12 and [path for path in paths if path.stat().st_uid != 12345] == []
    publisher.credentials.save(tmp_path / "shared/secret.json")
    assert (tmp_path / "shared/secret.json").stat().st_uid == 0
