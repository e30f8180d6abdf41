"""The files that a node or a gateway keeps outside its data directory, by default in /dev/shm."""

import multiprocessing
import os
import shutil

import pytest

from fedrouter.errors import RetryLaterError
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.integrations import shared_memory
from fedrouter.router.in_process import Router
from fedrouter.router.state import block_list
from tests.support.cluster import wait_until
from tests.support.routing import fail_writing


@pytest.fixture
def volatile_directory(tmp_path, monkeypatch):
    directory = tmp_path / "floor"
    monkeypatch.setattr(shared_memory, "create_volatile_directory", lambda: create_private_directory(directory))
    return directory


def test_files_of_removed_data_directories_do_not_accumulate(publisher, tmp_path, volatile_directory):
    def run_node(name):
        with Router(publisher.credentials_path, tmp_path / name, floor_directory=volatile_directory):
            shared_memory.open_shared_map(tmp_path / name, "conversations")
        return {*volatile_directory.glob("*.table"), *volatile_directory.glob("*.conversations-v1")}

    publisher.publish_table(5)
    kept_paths = run_node("kept")
    for index in range(8):
        paths = run_node(f"removed-{index}")
        shutil.rmtree(tmp_path / f"removed-{index}")
    assert len(kept_paths) == 2 and kept_paths < paths
    assert len(paths) == 2 * 6


def test_incomplete_table_copy_is_deleted_at_the_next_start(publisher, open_router, volatile_directory):
    publisher.publish_table(5)
    open_router().close()
    (path,) = volatile_directory.glob("*.table")
    (temporary_path := path.with_name(f".{path.name}.crashed.tmp")).touch()
    open_router()
    assert not temporary_path.exists()


def test_running_node_restores_a_deleted_floor_directory_during_an_outage(publisher, open_router, volatile_directory):
    publisher.publish_table(5)
    with open_router():
        publisher.set_available(False)
        shutil.rmtree(volatile_directory.rename(volatile_directory.with_name("deleted")))
        wait_until(lambda: list(volatile_directory.glob("*.json")))
    assert open_router().table.version == 5


def test_processes_share_a_map_again_after_its_file_is_deleted(tmp_path, volatile_directory):
    old_map = shared_memory.open_shared_map(tmp_path, "conversations")
    old_map.set_value(1, 10, 1)
    old_map.set_value(2, 20, 1)
    shutil.rmtree(volatile_directory)
    new_map = shared_memory.open_shared_map(tmp_path, "conversations")
    new_map.set_value(2, 21, 2)
    wait_until(lambda: old_map.get_entry(2) == (21, 2), timeout_seconds=10)
    old_map.set_value(3, 30, 3)
    assert [new_map.get_entry(key) for key in (1, 2, 3)] == [(10, 1), (21, 2), (30, 3)]


def test_full_file_system_drops_only_the_new_entry(tmp_path, volatile_directory, monkeypatch):
    """A write through a mapping cannot fail with an error. It raises SIGBUS."""
    shared_map = shared_memory.open_shared_map(tmp_path, "conversations")
    shared_map.set_value(1, 10, 1)
    monkeypatch.setattr(os, "pwrite", fail_writing)
    monkeypatch.setattr(os, "posix_fallocate", fail_writing)
    # Key 2 shares the allocated block of key 1.
    for key in (2, 10_000):
        shared_map.set_value(key, 20, 1)
    assert [shared_map.get_entry(key) for key in (1, 2, 10_000)] == [(10, 1), (20, 1), None]


def test_block_on_a_full_disk_applies_and_is_stored_later(publisher, open_router, volatile_directory, monkeypatch):
    def write_outside_data_directory(path, content, mode):
        return write_file_atomically(path, content, mode) if path.parent == volatile_directory else fail_writing()

    publisher.publish_table(5)
    router, embedding = open_router(), [1.0] * 256
    model = router.route(embedding).model
    with monkeypatch.context() as patch:
        patch.setattr(block_list, "write_file_atomically", write_outside_data_directory)
        with pytest.raises(RetryLaterError, match="are blocked, but"):
            block_list.change_blocked_models(router.data_directory, [model])
        assert router.route(embedding).model != model
    wait_until((router.data_directory / "blocked-models.json").exists)


def test_circuits_work_if_the_file_system_is_full_at_the_first_start(tmp_path, volatile_directory, monkeypatch):
    monkeypatch.setattr(os, "posix_fallocate", fail_writing)
    monkeypatch.setattr(os, "pwrite", fail_writing)
    circuits = shared_memory.open_shared_map(tmp_path, "circuits")
    circuits.set_value(1, 10, 1)
    assert circuits.get_entry(1) == (10, 1)


def test_forked_workers_share_circuits_during_and_after_a_full_file_system(tmp_path, volatile_directory, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(os, "posix_fallocate", fail_writing)
        patch.setattr(os, "pwrite", fail_writing)
        circuits = shared_memory.open_shared_map(tmp_path, "circuits")
        (worker := multiprocessing.get_context("fork").Process(target=circuits.set_value, args=(1, 10, 1))).start()
        worker.join()
    assert circuits.get_entry(1) == (10, 1)
    circuits.set_value(1, 11, 1)
    assert circuits.get_entry(1) == (11, 1)


def test_map_of_a_running_process_stays_if_its_data_directory_is_invisible(tmp_path, volatile_directory):
    shared_maps = []
    for index in range(8):
        directory = create_private_directory(tmp_path / f"container-{index}")
        shared_maps.append(shared_memory.open_shared_map(directory, "conversations"))
        directory.rename(tmp_path / f"invisible-{index}")
    assert len(list(volatile_directory.glob("*.conversations-v1"))) == len(shared_maps)


def test_data_directories_get_their_own_maps_on_a_full_disk(tmp_path, volatile_directory, monkeypatch):
    directories = [create_private_directory(tmp_path / name) for name in "ab"]
    with monkeypatch.context() as patch:
        patch.setattr(shared_memory, "write_file_atomically", fail_writing)
        paths = [shared_memory.get_map_path(directory, "circuits") for directory in directories]
    assert paths[1] != paths[0] == shared_memory.get_map_path(directories[0], "circuits")


def test_circuits_reserve_their_space_at_the_start(tmp_path, volatile_directory):
    shared_memory.open_shared_map(tmp_path, "circuits")
    status = shared_memory.get_map_path(tmp_path, "circuits").stat()
    assert 512 * status.st_blocks >= status.st_size > 0
