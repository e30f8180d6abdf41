"""A block outlasts the loss of either of its files on the node, and a change of the host name."""

import base64
import itertools
import json
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest

from fedrouter.errors import RetryLaterError
from fedrouter.router.state import block_list, file_watcher
from fedrouter.router.state.block_list import change_blocked_models
from fedrouter.router.state.identity import load_identity
from tests.support.cluster import wait_until
from tests.support.routing import create_embeddings, stall_function
from tests.unit.router.test_stored_formats import FIXTURE_DIRECTORY


@pytest.fixture
def directory(publisher, open_router, tmp_path):
    """The data directory of a stopped node. It has a backup without blocks."""
    publisher.publish_table(5, models=("a", "b", "c"))
    open_router().close()
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    return tmp_path / "data"


def restore_backup(directory):
    shutil.rmtree(directory)
    shutil.copytree(directory.with_name("backup"), directory)


def get_models(router):
    decision = router.route(create_embeddings(1)[0])
    return {decision.model, *decision.fallback_models}


def test_commands_on_a_stopped_node_read_and_write_the_second_copy(publisher, open_router, directory):
    publisher.set_available(False)
    change_blocked_models(directory, added_models=["a"])
    restore_backup(directory)
    assert change_blocked_models(directory, added_models=["b"]) == ["a", "b"]
    restore_backup(directory)
    assert change_blocked_models(directory, removed_models=["a"]) == ["b"]
    assert get_models(open_router()) == {"a", "c"}


def test_command_on_a_copy_of_the_directory_leaves_the_node_alone(open_router, directory):
    change_blocked_models(directory.with_name("backup"), added_models=["a"])
    assert get_models(open_router()) == {"a", "b", "c"}


@pytest.mark.parametrize("pattern", ["data/blocked-models.json", "floor/*.blocked"])
def test_damaged_block_list_is_replaced_by_the_intact_one(publisher, open_router, directory, pattern):
    publisher.set_available(False)
    change_blocked_models(directory, added_models=["a"])
    (path := next(directory.parent.glob(pattern))).write_text("{")
    assert get_models(open_router(timeout_seconds=20)) == {"b", "c"}
    wait_until(lambda: path.read_text() != "{")


@pytest.mark.parametrize("is_copy_missing", [False, True])
def test_node_without_an_intact_block_list_answers_nothing(open_router, directory, is_copy_missing):
    change_blocked_models(directory, added_models=["a"])
    (directory / "blocked-models.json").write_text("{")
    copy_path = next(directory.parent.glob("floor/*.blocked"))
    copy_path.unlink() if is_copy_missing else copy_path.write_text("{")
    with pytest.raises(RetryLaterError, match="repair or delete"):
        open_router(timeout_seconds=0.5)


def test_restored_node_with_another_host_name_asks_for_its_blocks(publisher, open_router, directory, monkeypatch):
    first_id = publisher.polls[0].node.node_id
    monkeypatch.setattr(socket, "gethostname", lambda: "second-container")
    with open_router():
        change_blocked_models(directory, added_models=["a"])
        wait_until(lambda: json.loads((directory / "blocked-models.json").read_text())["is_backed_up"])
    assert first_id in {poll.node.node_id for poll in publisher.polls if poll.node.blocks}
    restore_backup(directory)
    shutil.rmtree(directory.with_name("floor"))
    monkeypatch.setattr(socket, "gethostname", lambda: "third-container")
    open_router()
    assert {poll.node.node_id for poll in publisher.polls if poll.node_name == "third-container"} == {first_id}


def test_identity_of_format_version_1_opens(tmp_path):
    fields = json.loads((FIXTURE_DIRECTORY / "identity-v1.json").read_text())
    fields["data_directory"] = base64.b64encode(bytes(tmp_path.resolve())).decode()
    (tmp_path / "identity.json").write_text(json.dumps(fields))
    identity = load_identity(tmp_path)
    assert (identity.block_copy_path, identity.embedding_spaces[0].dimension) == (b"/run/floor.blocked", 6)


def test_decision_waits_for_a_block_list_that_cannot_be_read_yet(open_router, directory, monkeypatch):
    def read_after_stall(paths, read_files=block_list._read_files):
        if threading.current_thread() is not threading.main_thread():
            resume_event.wait(30)
        return read_files(paths)

    router, resume_event = open_router(), threading.Event()
    change_blocked_models(directory, added_models=["a"])
    monkeypatch.setattr(block_list, "_read_files", read_after_stall)
    with ThreadPoolExecutor(1) as executor:
        wait([future := executor.submit(get_models, router)], timeout=4)
        resume_event.set()
        assert future.result() == {"b", "c"}


def test_decision_is_refused_in_time_while_a_changed_block_list_cannot_be_read(open_router, directory, monkeypatch):
    monkeypatch.setattr(file_watcher, "_TICK_SECONDS", 0.005)
    router = open_router()
    with stall_function(block_list.BlockList, "read_models"):
        time.sleep(0.15)
        assert get_models(router) == {"a", "b", "c"}
        change_blocked_models(directory, added_models=["a"])
        for _ in range(200):  # Only the first waits.
            with pytest.raises(RetryLaterError, match="disk has stalled"):
                get_models(router)
    wait_until(lambda: not router._member.engine._watcher._waited_tick_count)
    monkeypatch.undo()
    assert get_models(router) == {"b", "c"}


@pytest.mark.parametrize("written_count", [1, 2])
def test_block_command_that_is_paused_under_its_lock_delays_no_table(publisher, open_router, directory, written_count):
    def write_and_pause(path, file, write_file=block_list._write_file):
        write_file(path, file)
        if next(write_counter) == written_count:
            pause_event.set()
            resume_event.wait(60)

    router, write_counter = open_router(), itertools.count(1)
    pause_event, resume_event = threading.Event(), threading.Event()
    with mock.patch.object(block_list, "_write_file", write_and_pause), ThreadPoolExecutor(1) as executor:
        future = executor.submit(change_blocked_models, directory, ["a"])
        try:
            assert pause_event.wait(60)
            time.sleep(0.6)  # The follower now needs the lock.
            publisher.publish_table(6, models=("a", "b"))
            wait_until(lambda: router.table.version == 6, timeout_seconds=20)
            with (
                mock.patch.object(block_list, "_LOCK_TIMEOUT_SECONDS", 0.1),
                pytest.raises(RetryLaterError, match="lock"),
            ):
                change_blocked_models(directory, ["b"])
        finally:
            resume_event.set()
        assert (future.result(), get_models(router)) == (["a"], {"b"})
