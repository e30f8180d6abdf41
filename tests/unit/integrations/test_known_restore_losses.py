"""What a shared store from a backup does not get back. See journal/bug-restored-store-loses-usage.md."""

import asyncio
import contextlib
import shutil
import time

import pytest

from fedrouter.firm_store import conversations, usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, write_marker
from fedrouter.formats.usage import Turn, get_month
from fedrouter.integrations.usage.call_log import open_logs
from fedrouter.integrations.usage.reading import move_earlier_usage, ship_logs
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.router.shared_store import sent_usage
from tests.support.cluster import wait_until
from tests.support.firm_store import save_store_backup
from tests.support.usage import commit_records, create_record, write_records

pytestmark = pytest.mark.replicated


def mark_known_loss(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.fixture
def store(postgres_database_url):
    with FirmStore(postgres_database_url) as store:
        store.run(usage.get_store_time)
        store.run(conversations.find_turns, [1])
        yield store


def read_values_around_restore(store, restore_store, data_directory, read_value):
    """Return the result of `read_value` before the restore, and after the node has sent all that it has."""
    earlier_value = read_value()
    restore_store()
    ship_logs(store, data_directory)
    list(move_earlier_usage(store, data_directory))
    sent_usage.send_missing_usage(store, data_directory, "node")
    return earlier_value, read_value()


def has_logged_records(data_directory):
    with open_logs(data_directory) as logs:
        return any(entry.record for files in logs for entry in files.read_entries())


def copy_directory(source, target):
    """Return None if a temporary file was renamed during the copy."""
    with contextlib.suppress(shutil.Error):
        return shutil.copytree(source, target, dirs_exist_ok=True)


def read_spend(store):
    return store.run(usage.get_spend, get_month(time.time())).get("firm", 0)


@mark_known_loss("the sent log has no turns")
def test_restored_store_gets_back_its_conversations(store, postgres_database_url, tmp_path):
    restore_store = save_store_backup(postgres_database_url)
    with contextlib.closing(UsageRecorder(store, tmp_path, "node")) as recorder:
        recorder.append_turns([Turn(1, "small", 10, 0, time.time(), int(time.time()) + 3600)], [])
        commit_records(recorder)
    ship_logs(store, tmp_path)
    turn_counts = read_values_around_restore(
        store, restore_store, tmp_path, lambda: len(store.run(conversations.find_turns, [1]))
    )
    assert turn_counts == (1, 1)


@mark_known_loss("a join bypasses the sent log, and deletes the node's own copy")
def test_restored_store_gets_back_the_usage_of_a_node_that_joined_later(store, postgres_database_url, tmp_path):
    restore_store = save_store_backup(postgres_database_url)
    with FirmStore(None, tmp_path) as lone_store:
        write_records(lone_store, tmp_path, [create_record("d-0", 2.0)])
    write_marker(tmp_path / SHARED_MARKER_NAME, store.get_store_id())
    list(move_earlier_usage(store, tmp_path))
    assert read_values_around_restore(store, restore_store, tmp_path, lambda: read_spend(store)) == (2, 2)


@mark_known_loss("the call log drops a record before the sent log has it")
def test_restored_store_gets_back_the_last_usage_of_a_killed_worker(
    store, postgres_database_url, tmp_path, monkeypatch
):
    """`killed` is the data directory as a kill would leave it between two writes of the sent log."""
    monkeypatch.setattr(sent_usage, "_WRITE_INTERVAL_SECONDS", 3600)
    restore_store = save_store_backup(postgres_database_url)
    (tmp_path / "node").mkdir()
    with contextlib.closing(UsageRecorder(store, tmp_path / "node", "node")) as recorder:
        recorder.append_record(create_record("d-0", 2.0))
        asyncio.run(recorder.wait_until_logged())
        commit_records(recorder)
        wait_until(lambda: not has_logged_records(tmp_path / "node"))
        wait_until(lambda: copy_directory(tmp_path / "node", tmp_path / "killed"))
    assert read_values_around_restore(store, restore_store, tmp_path / "killed", lambda: read_spend(store)) == (2, 2)
