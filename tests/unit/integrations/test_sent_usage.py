"""A store from a backup gets each confirmed usage record back once, or lists a gap."""

import os
import random
import time

import pytest

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.usage import get_month
from fedrouter.integrations.usage.call_log import CallLog, LogEntry
from fedrouter.integrations.usage.reading import list_totals, ship_logs
from fedrouter.router.erasure.follower import finish_erasures
from fedrouter.router.erasure.log import append_erasures
from fedrouter.router.shared_store import sent_log
from fedrouter.router.shared_store.sent_log import USAGE_DIRECTORY_NAME, delete_old_sent_files, list_sent_files
from fedrouter.router.shared_store.sent_usage import SentBatch, SentUsage, send_missing_usage
from tests.support.cluster import wait_until
from tests.support.firm_store import save_store_backup
from tests.support.routing import fail_writing
from tests.support.usage import age_heartbeats, create_record, write_records

pytestmark = pytest.mark.replicated


@pytest.fixture
def store(postgres_database_url):
    with FirmStore(postgres_database_url) as store:
        store.run(usage.get_store_time)
        yield store


def sum_costs(store):
    return sum(total.cost for total in list_totals(store, None, None) if len(total.period) == len("YYYY-MM"))


def list_gaps(store):
    age_heartbeats(store)
    return store.run(usage.list_gaps, get_month(time.time()), True)


@pytest.mark.parametrize("seed", range(3))
def test_restores_at_any_time_lose_no_record_and_count_none_twice(store, postgres_database_url, tmp_path, seed):
    """Each cost is a power of two, so the sum shows which records count."""
    generator, count, restores = random.Random(seed), 0, [save_store_backup(postgres_database_url)]
    for step in generator.choices(["write", "send", "back_up", "restore"], [3, 2, 1, 2], k=16):
        if step == "write":
            write_records(store, tmp_path, [create_record(f"d-{index}", 2.0**index) for index in (count, count + 1)])
            count += 2
        elif step == "send":
            send_missing_usage(store, tmp_path, "node")
        elif step == "back_up":
            restores.append(save_store_backup(postgres_database_url))
        else:
            generator.choice(restores)()
    wait_until(lambda: send_missing_usage(store, tmp_path, "node") or sum_costs(store) == 2**count - 1)
    assert store.run(usage.get_spend, get_month(time.time())) == {"firm": 2**count - 1}
    assert not list_gaps(store)


@pytest.mark.parametrize("fault", [None, "full_disk", "deleted_file", "zeros", "expired_record"])
def test_writer_is_a_gap_unless_its_whole_stream_returns(store, tmp_path, monkeypatch, fault):
    monkeypatch.setattr(sent_log, "_MAX_FILE_SIZE", 1)
    sent_usage = SentUsage(tmp_path)
    for index in range(3):
        record_time = int(time.time()) - 86_400 * 32 * (index == 1 and fault == "expired_record")
        with monkeypatch.context() as patch:
            if index == 1 and fault == "full_disk":
                patch.setattr(sent_log, "write_content", fail_writing)
            sent_usage.append_batch(SentBatch("writer", [create_record(f"d-{index}", 2.0**index, time=record_time)]))
    sent_usage.append_batch(SentBatch("writer", is_closed=True))
    path = list_sent_files(tmp_path / USAGE_DIRECTORY_NAME)[1].path
    if fault == "deleted_file":
        path.unlink()
    elif fault == "zeros":
        path.write_bytes(bytes(path.stat().st_size - 1) + b"\n")
    send_missing_usage(store, tmp_path, "node")
    assert (sum_costs(store), [gap.node for gap in list_gaps(store)]) == ((5, ["node"]) if fault else (7, []))


def test_records_from_the_log_of_a_killed_writer_return_too(store, postgres_database_url, tmp_path):
    restore_store, log = save_store_backup(postgres_database_url), CallLog(tmp_path, "killed")
    log.append_entry([LogEntry(1, create_record("d-0", 1.0)), LogEntry(2, create_record("d-1", 2.0), True)])
    log.close(should_delete=False)
    ship_logs(store, tmp_path)
    restore_store()
    send_missing_usage(store, tmp_path, "node")
    assert (sum_costs(store), [gap.writer_id for gap in list_gaps(store)]) == (3, ["killed"])


def test_erasure_removes_the_labels_from_earlier_and_later_lines(store, tmp_path):
    sent_usage, clients = SentUsage(tmp_path), ["Roe", "Acme", "Beta", "Roe"]
    records = [create_record(f"{'0' * 20}-{index}", 1.0, client=client) for index, client in enumerate(clients)]
    sent_usage.append_batch(SentBatch("writer", records[:3]))
    append_erasures(tmp_path, [create_erasure_entry({"client": ["roe"], "query_id": [records[2].decision_id]})])
    finish_erasures(tmp_path)
    sent_usage.append_batch(SentBatch("writer", records[3:]))
    (file,) = list_sent_files(tmp_path / USAGE_DIRECTORY_NAME)
    assert [name for name in clients if name in file.path.read_text()] == ["Acme"]
    send_missing_usage(store, tmp_path, "node")
    assert [record.client for record in store.run(usage.list_records, "", 10)] == ["", "Acme", "", ""]


def test_oldest_files_go_by_size_and_by_age(tmp_path, monkeypatch):
    monkeypatch.setattr(sent_log, "_MAX_FILE_SIZE", 1)
    log = sent_log.SentLog(directory := tmp_path / USAGE_DIRECTORY_NAME)
    for _ in range(4):
        log.append_lines(lambda: b"line\n")
    for file, days in zip(files := list_sent_files(directory), (31, 29, 2, 1), strict=True):
        os.utime(file.path, (0, time.time() - 86_400 * days))
    delete_old_sent_files(tmp_path, None)
    assert list_sent_files(directory) == files[1:]
    monkeypatch.setattr(sent_log, "_MAX_DIRECTORY_SIZE", 10)
    delete_old_sent_files(tmp_path, None)
    assert list_sent_files(directory) == files[2:]
