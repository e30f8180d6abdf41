"""A node on a disk that refuses writes or fails to write them back."""

import errno
import os
import shutil
import sqlite3
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import pytest

from fedrouter.errors import RetryLaterError
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.files import write_file_atomically
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.messages import Block, PollReply
from fedrouter.router.audit import writer
from fedrouter.router.audit.records import get_record_dtype
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import HEADER_SIZE
from fedrouter.router.erasure.records import AuditStore
from fedrouter.router.feedback import files as feedback_files
from fedrouter.router.feedback.key_directory import KeyDirectory
from fedrouter.router.messages import Feedback
from fedrouter.router.state import block_list, shared_state, synchronizer
from fedrouter.router.state.table_store import read_model_pool
from tests.support.cluster import wait_until
from tests.support.erasure import erase_label
from tests.support.routing import create_blend, create_embeddings, fail_writing, read_feedback_rows, stall_function

EMBEDDINGS = create_embeddings(3)
RECORD_SIZE = get_record_dtype(256, 3).itemsize


@pytest.fixture
def directory(publisher, tmp_path):
    publisher.publish_table(5, models=("a", "b", "c"))
    return tmp_path / "data"


def get_models(router):
    decision = router.route(EMBEDDINGS[0])
    return {decision.model, *decision.fallback_models}


@pytest.mark.parametrize("has_killed_writer", [False, True])
def test_repeat_of_feedback_whose_flush_failed_is_written_again(open_router, directory, has_killed_writer):
    """After a failed writeback, Linux keeps the pages in its cache, and no later flush writes them."""

    def evict_pages(*arguments):
        path.write_bytes(durable_content.ljust(path.stat().st_size, b"\0"))

    decision_ids = (router := open_router()).route_batch(EMBEDDINGS).decision_ids
    router.record_feedback(decision_ids[0], 1, 0)
    durable_content = (path := next((directory / "feedback").iterdir())).read_bytes()
    if has_killed_writer:
        with mock.patch.object(os, "fsync", side_effect=SystemExit), pytest.raises(SystemExit):
            router._feedback_log.record_group([Feedback(decision_ids[1], 1, 0)])
    with (
        mock.patch.multiple(os, fsync=mock.Mock(side_effect=OSError(errno.EIO, "")), posix_fadvise=evict_pages),
        pytest.raises(RetryLaterError, match="feedback cannot be written"),
    ):
        router.record_feedback(decision_ids[2], 1, 0)
    assert path.read_bytes().rstrip(b"\0") == durable_content
    for decision_id in decision_ids:
        router.record_feedback(decision_id, 1, 0)
    assert [row["query_id"] for row in read_feedback_rows(directory)] == list(map(get_short_decision_id, decision_ids))


@pytest.mark.parametrize("fault", ["full_disk", "kill", "power_loss"])
def test_incomplete_audit_record_outlasts_no_erasure(publisher, open_router, directory, fault):
    (router := open_router()).route(EMBEDDINGS[0], client="Acme")
    (path,), offset = (directory / "audit").iterdir(), HEADER_SIZE + RECORD_SIZE
    if fault == "full_disk":
        # The disk also refuses to remove the torn record.
        with mock.patch.object(
            writer,
            "append_content",
            lambda file, end, data, *_: fail_writing(os.pwrite(file.fileno(), data[:-20], end)),
        ):
            router.route(EMBEDDINGS[1], client="Roe")
    else:
        router.route(EMBEDDINGS[1], client="Roe")
        content = path.read_bytes()
        router.close()
        path.write_bytes(content[:-20] if fault == "kill" else content[:offset] + bytes(100) + content[offset + 100 :])
    content, report = path.read_bytes(), replay_log(directory, lambda *key: publisher.tables[5])
    AuditStore(directory).find_records(create_erasure_entry({"client": ["Roe"]}))
    assert path.read_bytes() == content and any(content[offset:])
    erase_label(directory, "client", "Roe")
    assert path.read_bytes() == content[:offset].ljust(len(content), b"\0")
    assert replay_log(directory, lambda *key: publisher.tables[5]) == report and report.is_verified


def test_erasure_keeps_an_audit_record_that_is_being_written(open_router, directory):
    open_router().route(EMBEDDINGS[0])
    (path,) = (directory / "audit").iterdir()
    path.write_bytes(content := path.read_bytes()[:-20])
    erase_label(directory, "client", "Roe")
    assert path.read_bytes() == content


def test_node_that_reboots_on_a_full_disk_takes_its_blocks_from_the_coordinator(
    publisher, open_router, directory, monkeypatch
):
    def decode_reply(response, decode_poll_reply=synchronizer.decode_poll_reply):
        has_blocks = msgspec.json.decode(response.request.content)["node"].get("blocks")
        return decode_poll_reply(response) if has_blocks else PollReply(blocks={"a": Block(1, is_blocked=True)})

    open_router().close()
    shutil.rmtree(directory.with_name("floor"))
    monkeypatch.setattr(synchronizer, "decode_poll_reply", decode_reply)
    with refuse_new_files(directory):
        assert get_models(open_router(timeout_seconds=10)) == {"b", "c"}
    wait_until((directory / "blocked-models.json").exists)


def test_block_with_a_full_floor_directory_applies_and_stops_no_blend(publisher, open_router, directory):
    router = open_router()
    with refuse_new_files(directory.with_name("floor")):
        with pytest.raises(RetryLaterError, match=r"are blocked, but .*\.blocked can be written"):
            block_list.change_blocked_models(directory, ["a"])
        assert get_models(router) == {"b", "c"}
        write_file_atomically(router.blend_path, create_blend(publisher.tables[5]).to_bytes())
        assert wait_until(lambda: router.route(EMBEDDINGS[0]).blend_digest)


def test_worker_that_starts_on_a_full_disk_uses_the_blend_of_the_running_workers(publisher, open_router, directory):
    running = open_router()
    with refuse_new_files(directory / "prepared"):
        write_file_atomically(running.blend_path, create_blend(publisher.tables[5]).to_bytes())
        blend_digest = open_router().route(EMBEDDINGS[0]).blend_digest
        assert running.route(EMBEDDINGS[0]).blend_digest == blend_digest
    blend_digest = open_router().route(EMBEDDINGS[0]).blend_digest
    assert blend_digest and wait_until(lambda: running.route(EMBEDDINGS[0]).blend_digest == blend_digest)


def test_node_that_starts_on_a_full_disk_does_not_return_to_an_erased_blend(publisher, open_router, directory):
    router = open_router()
    write_file_atomically(router.blend_path, create_blend(publisher.tables[5]).to_bytes())
    blend_digest = wait_until(lambda: router.route(EMBEDDINGS[0]).blend_digest)
    router.close()
    router.blend_path.unlink()
    (directory / "blends" / f"{blend_digest}.blend").write_bytes(b"")
    with refuse_new_files(directory / "prepared"):
        assert not open_router().route(EMBEDDINGS[0]).blend_digest


def test_block_with_a_read_only_data_directory_reaches_the_coordinator(publisher, open_router, directory, monkeypatch):
    """On a read-only file system, `unlink` also fails for a file that does not exist."""

    def unlink_file(path, unlink=os.unlink):
        if Path(path).is_relative_to(directory):
            raise OSError(errno.EROFS, "Read-only file system")
        unlink(path)

    router = open_router()
    monkeypatch.setattr(block_list, "_BACKUP_TIMEOUT_SECONDS", 20)
    with refuse_new_files(directory), mock.patch.object(os, "unlink", unlink_file):
        with pytest.raises(RetryLaterError, match="are blocked, but"):
            block_list.change_blocked_models(directory, ["a"])
        assert any(poll.node.blocks and not poll.wait_seconds for poll in publisher.polls)
        assert get_models(router) == {"b", "c"}


def test_failing_maintenance_step_stops_no_blend(publisher, open_router, directory, monkeypatch):
    router = open_router()
    monkeypatch.setattr(block_list.BlockList, "update_copies", fail_writing)
    write_file_atomically(router.blend_path, create_blend(publisher.tables[5]).to_bytes())
    assert wait_until(lambda: router.route(EMBEDDINGS[0]).blend_digest, timeout_seconds=20)


def refuse_overwrites(path):
    """Fail the writes to `path`, and the page faults of its mapping, as a full copy-on-write file system does."""

    def call_or_fail(function, descriptor, *arguments):
        is_refused = os.path.samestat(os.fstat(descriptor), path.stat())
        return fail_writing() if is_refused else function(descriptor, *arguments)

    return mock.patch.multiple(os, pwrite=partial(call_or_fail, os.pwrite), preadv=partial(call_or_fail, os.preadv))


def test_node_stores_nothing_into_a_mapping_that_its_disk_refuses(publisher, open_router, directory):
    """Such a store raises SIGBUS. A process that shares only the data directory could not see a new version."""
    router = open_router()
    with refuse_overwrites(directory / "state"):
        publisher.wait_for_polls()
        content = (directory / "state").read_bytes()
        publisher.publish_table(6, models=("a", "b"))
        wait_until(lambda: get_models(router) == {"a", "b"})
        assert (router.table.version, (directory / "state").read_bytes()) == (5, content)
    wait_until(lambda: router.table.version == 6)


@pytest.mark.parametrize("earlier_process", [None, "stopped"])
def test_feedback_index_is_not_mapped_into_memory(open_router, directory, earlier_process):
    """SQLite maps the index of a write-ahead log, which release 0.3.3 used, and stores into it even on closing."""
    decision_ids = (router := open_router()).route_batch(EMBEDDINGS).decision_ids
    router.record_feedback(decision_ids[0], 1, 0)
    if earlier_process:
        feedback_files._close_indexes()
        with closing(sqlite3.connect(next(directory.glob("feedback-index/*.sqlite")))) as connection:
            connection.executescript("PRAGMA journal_mode = WAL; SELECT * FROM offsets")
    for decision_id in decision_ids:
        router.record_feedback(decision_id, 1, 0)
    assert len(read_feedback_rows(directory)) == len(decision_ids)
    assert str(directory / "feedback-index") not in Path("/proc/self/maps").read_text()


def test_node_restarts_on_a_disk_that_refuses_overwrites(publisher, open_router, directory):
    open_router().close()
    with refuse_overwrites(directory / "state"):
        routers = [open_router(), open_router()]
        assert [router.route(EMBEDDINGS[0]).table_version for router in routers] == [5, 5]
    routers.append(open_router())
    publisher.publish_table(6)
    wait_until(lambda: routers[0].table.version == 6)
    assert [router.table.version for router in routers] == [6, 6, 6]


def test_version_in_a_state_file_that_cannot_be_cleared_confirms_no_table(publisher, open_router, directory):
    open_router().close()
    shutil.rmtree(directory.with_name("floor"))
    publisher.set_available(False)
    with refuse_overwrites(directory / "state"), open_router(timeout_seconds=0), pytest.raises(RetryLaterError):
        open_router(timeout_seconds=0.5)


def refuse_new_files(full_directory):
    def create_file(*, dir, create_file=tempfile.mkstemp, **keywords):
        return fail_writing() if Path(dir).is_relative_to(full_directory) else create_file(dir=dir, **keywords)

    return mock.patch.object(tempfile, "mkstemp", create_file)


@pytest.mark.parametrize("name", ["data", "floor"])
def test_node_resumes_after_a_full_disk_has_refused_a_table(publisher, open_router, directory, name):
    router = open_router()
    with refuse_new_files(directory.with_name(name)):
        publisher.publish_table(6, models=("a", "b"))
        wait_until(lambda: get_models(router) == {"a", "b"})
        assert router.table.version == 5
        router.close()
        publisher.set_available(False)
        router = open_router(timeout_seconds=10)
        assert get_models(router) == {"a", "b"}
    publisher.set_available(True)
    wait_until(lambda: router.table.version == 6)


def test_node_that_reboots_on_a_full_disk_serves_the_latest_table_from_the_floor_directory(
    publisher, open_router, directory
):
    open_router().close()
    shutil.rmtree(directory.with_name("floor"))
    publisher.publish_table(6, models=("a", "b"))
    with refuse_new_files(directory):
        with open_router(timeout_seconds=10) as router:
            assert (router.table.version, get_models(router)) == (6, {"a", "b"})
            publisher.publish_table(7, models=("a",))
            wait_until(lambda: get_models(router) == {"a"})
        publisher.set_available(False)
        router = open_router(timeout_seconds=10)
        assert (router.table.version, get_models(router)) == (6, {"a"})
    wait_until(lambda: msgspec.json.decode((directory / "floor.json").read_bytes())["table"]["version"] == 6)
    assert (directory / "tables/6.table").exists()


def test_node_starts_on_a_full_disk_with_a_state_file_that_a_power_loss_has_emptied(open_router, directory):
    open_router().close()
    (directory / "state").write_bytes(b"")
    with refuse_overwrites(directory / "state"):
        assert (open_router().table.version, (directory / "state").read_bytes()) == (5, b"")


@pytest.mark.parametrize("is_closed", [False, True])
def test_idle_node_stores_the_key_that_a_full_disk_refused(open_router, directory, is_closed):
    with refuse_new_files(directory / "decision-keys"):
        router = open_router()
    if is_closed:
        router.close()
    assert wait_until(KeyDirectory(directory).load_keys, timeout_seconds=10)


def test_store_waits_for_a_frozen_disk_before_it_takes_a_page_fault(tmp_path):
    """A page fault that waits keeps the process's other threads from allocating memory."""
    with closing(shared_state._WordFile(tmp_path / "state")) as file, ThreadPoolExecutor(1) as executor:
        with stall_function(os, "pwrite"):
            future = executor.submit(file.try_set_word, shared_state.LAST_CONTACT_MS, 7)
            assert not wait([future], timeout=0.3).done
        future.result()
        assert file.words[shared_state.LAST_CONTACT_MS] == 7


def test_table_that_only_the_floor_directory_holds_is_a_floor_for_every_process(publisher, open_router, directory):
    other_floor = directory.with_name("other-floor")
    open_router(floor_directory=other_floor).close()
    publisher.publish_table(6, models=("a", "b", "d"))
    with refuse_new_files(directory):
        router = open_router(timeout_seconds=10)
        assert get_models(router) == {"a", "b", "d"}
        publisher.set_available(False)
        for _ in ("beside it", "after it"):
            with pytest.raises(RetryLaterError, match="no table"):
                open_router(floor_directory=other_floor, timeout_seconds=1)
            router.close()


def test_model_of_a_table_that_only_the_floor_directory_holds_can_be_blocked(publisher, open_router, directory):
    open_router().close()
    shutil.rmtree(directory.with_name("floor"))
    publisher.publish_table(6, models=("a", "b", "d"))
    with refuse_new_files(directory):
        open_router(timeout_seconds=10)
        assert read_model_pool(directory) == ["a", "b", "d"]


def test_state_file_of_release_0_3_4_keeps_its_words(open_router, directory):
    directory.mkdir()
    (directory / "state").write_bytes(np.array([9, 0, 0, 0, 5, 1, 0, 0], np.uint64).tobytes())
    assert get_models(open_router()) == {"b", "c"}
