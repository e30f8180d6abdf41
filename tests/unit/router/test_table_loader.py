"""Blending is the follower's work, and it is done once for each table and blend."""

import contextlib
import dataclasses
import shutil
from unittest import mock

import pytest

from fedrouter.errors import RetryLaterError
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.state.counters import create_counters
from fedrouter.router.state.table_loader import TableLoader
from fedrouter.router.state.table_store import TableStore
from tests.support.routing import create_blend, create_embeddings


@pytest.fixture
def settings(publisher, open_router):
    """Those of a stopped node that has stored versions 5 and 9."""
    publisher.publish_table(5)
    with open_router() as router:
        settings = router.settings
    store = TableStore(settings.data_directory, settings.credentials.public_key)
    store.save_table(9, publisher.publish_table(9).to_bytes())
    return settings


def test_running_worker_does_not_blend_if_the_blend_changes_during_a_preparation(publisher, settings):
    follower, worker, table = TableLoader(settings), TableLoader(settings), publisher.tables[9]
    old_blend, new_blend = (create_blend(table, seed) for seed in range(2))
    worker.load_table(5)
    old_blend.save(settings.get_blend_path())
    follower.prepare_table(table)
    new_blend.save(settings.get_blend_path())
    with mock.patch.object(RoutingTable, "apply_blend", side_effect=AssertionError):
        assert worker.load_table(9).blend_digest == old_blend.digest
        assert not worker.has_new_blend(9)
    assert TableLoader(settings).load_table(9).blend_digest == new_blend.digest
    follower.refresh_blend(9)
    assert worker.has_new_blend(9)
    assert worker.load_table(9).blend_digest == new_blend.digest


@pytest.mark.parametrize("is_new_node", [True, False])
def test_only_a_new_nodes_waiting_worker_starts_without_a_blend_that_follows_its_table(
    publisher, settings, is_new_node
):
    if is_new_node:
        shutil.rmtree(settings.data_directory / "prepared")
    follower, worker, table = TableLoader(settings), TableLoader(settings), publisher.tables[9]
    state = mock.Mock(get_word=lambda _: 0, get_block_changes=int)
    engine = DecisionEngine(settings, state, worker, create_counters(1)[0])
    with contextlib.closing(engine), pytest.raises(RetryLaterError, match="no table"):
        engine.get_table()
    follower.prepare_table(table)
    (blend := create_blend(table)).save(settings.get_blend_path())
    assert worker.load_table(9).blend_digest == (None if is_new_node else blend.digest)
    follower.refresh_blend(9)
    assert worker.has_new_blend(9) == is_new_node and worker.load_table(9).blend_digest == blend.digest


def test_unchanged_blend_that_is_written_again_is_not_applied_again(publisher, settings):
    loader, table, embeddings = TableLoader(settings), publisher.tables[9], create_embeddings(100)
    (blend := create_blend(table)).save(settings.get_blend_path())
    loader.prepare_table(table)
    loader.load_table(9)
    blend.save(settings.get_blend_path())
    with mock.patch.object(RoutingTable, "apply_blend", side_effect=AssertionError):
        loader.refresh_blend(9)
        assert loader.has_new_blend(9)
        served_table = loader.load_table(9)
    assert served_table.route_batch(embeddings) == table.apply_blend(blend).route_batch(embeddings)


def test_worker_with_another_blend_file_keeps_its_blend_at_a_new_table(publisher, settings, tmp_path):
    (blend := create_blend(publisher.tables[9])).save(tmp_path / "own.blend")
    worker = TableLoader(dataclasses.replace(settings, blend_path=tmp_path / "own.blend"))
    assert worker.load_table(5).blend_digest == blend.digest
    TableLoader(settings).prepare_table(publisher.tables[9])
    assert worker.load_table(9).blend_digest == blend.digest


def test_worker_that_knows_the_directory_by_another_path_gets_a_new_blend(publisher, settings, tmp_path):
    (tmp_path / "link").symlink_to(settings.data_directory)
    follower, worker = (
        TableLoader(settings),
        TableLoader(dataclasses.replace(settings, data_directory=tmp_path / "link")),
    )
    follower.prepare_table(publisher.tables[9])
    assert not worker.load_table(9).blend_digest and not worker.has_new_blend(9)
    (blend := create_blend(publisher.tables[9])).save(settings.get_blend_path())
    follower.refresh_blend(9)
    assert worker.has_new_blend(9)
    assert worker.load_table(9).blend_digest == blend.digest and not worker.has_new_blend(9)
