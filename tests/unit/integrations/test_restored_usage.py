"""What a shared store from a backup gets back beside a running worker's usage records."""

import asyncio
import contextlib
import functools
import multiprocessing
import os
import random
import signal
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from fedrouter.cli.client_copies import erase_client_copies
from fedrouter.cli.client_delivery import ErasureSender
from fedrouter.client.logs.recipients import record_recipient
from fedrouter.firm_store import conversations, usage, usage_resending
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import save_erasures
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, write_marker
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.identifiers import format_hash, hash_identifier
from fedrouter.formats.usage import Caller, Turn, get_month
from fedrouter.integrations.usage import joining
from fedrouter.integrations.usage.call_log import CallLog, LogEntry, open_logs
from fedrouter.integrations.usage.reading import list_gaps, move_earlier_usage, ship_logs
from fedrouter.integrations.usage.recorder import BudgetExhaustedError, UsageRecorder
from fedrouter.router.erasure.follower import finish_erasures
from fedrouter.router.erasure.log import append_erasures
from fedrouter.router.erasure.stored import finish_store_erasures
from fedrouter.router.shared_store import sent_log
from fedrouter.router.shared_store.sent_usage import SentBatch, SentUsage, redact_sent_usage, send_missing_usage
from tests.support.cluster import wait_until
from tests.support.firm_store import save_store_backup
from tests.support.usage import (
    age_heartbeats,
    commit_records,
    create_record,
    list_monthly_totals,
    stop_store,
    write_records,
)

pytestmark = pytest.mark.replicated


@pytest.fixture
def store(postgres_database_url):
    with FirmStore(postgres_database_url) as store:
        store.run(usage.get_store_time)
        store.run(conversations.find_turns, [1])
        yield store


def send_everything(store, data_directory):
    ship_logs(store, data_directory)
    send_missing_usage(store, data_directory, "node")


def read_spend(store):
    return store.run(usage.get_spend, get_month(time.time())).get("firm", 0)


def create_turn(key, model="small"):
    return Turn(key, model, 10, 0, time.time(), int(time.time()) + 3600)


def read_models(store):
    return {key: turn.model for key, turn in store.run(conversations.find_turns, [1, 2]).items()}


def restore_in_an_outage(store, restore_store, writer):
    with stop_store(store):
        wait_until(lambda: writer.start_commit() and writer.is_offline)
        restore_store()


def test_restored_store_leases_nothing_until_its_usage_has_returned(
    store, postgres_database_url, tmp_path, monkeypatch
):
    async def reserve_during_the_resend():
        task = asyncio.ensure_future(recorder.reserve_budget(Caller(), 0.5))
        await asyncio.to_thread(commit_records, recorder)
        while not task.done():
            await asyncio.to_thread(send_missing_usage, store, tmp_path, "node")
        return await task

    monkeypatch.setattr(usage, "SILENCE_SECONDS", 1)
    restore_store = save_store_backup(postgres_database_url)
    write_records(store, tmp_path, [create_record("d-0", 2.0)])
    with contextlib.closing(UsageRecorder(store, tmp_path, "node")) as recorder:
        recorder.append_record(create_record("d-1", 0.0))
        wait_until(lambda: store.run(usage.get_writer_state, recorder.start_syncing().writer_id)[0])
        commit_records(recorder)
        restore_in_an_outage(store, restore_store, recorder.start_syncing())
        recorder.set_firm_budget(1)
        with pytest.raises(BudgetExhaustedError):
            asyncio.run(reserve_during_the_resend())


def is_admitted_before_a_resend(store, worker_directory, data_directory, resend_usage=send_missing_usage):
    """Start a worker with a budget of 1, and resend the usage of `data_directory` only after its first renewals."""

    async def reserve_budget():
        task = asyncio.ensure_future(recorder.reserve_budget(Caller(), 0.5))
        wait_until(lambda: recorder.periodic_callback.called)
        await asyncio.sleep(0)
        for _ in range(2):
            await asyncio.to_thread(commit_records, recorder)
        await asyncio.to_thread(resend_usage, store, data_directory, "node")
        with contextlib.suppress(BudgetExhaustedError):
            return bool(await task)
        return False

    with contextlib.closing(UsageRecorder(store, worker_directory, "node")) as recorder:
        recorder.periodic_callback = mock.Mock()
        recorder.set_firm_budget(1)
        recorder.start_syncing()
        return asyncio.run(reserve_budget())


def test_new_worker_leases_nothing_until_its_nodes_usage_has_returned(
    store, postgres_database_url, tmp_path, monkeypatch
):
    monkeypatch.setattr(usage, "SILENCE_SECONDS", 1)
    restore_store = save_store_backup(postgres_database_url)
    write_records(store, tmp_path, [create_record("d-0", 2.0)])
    restore_store()
    assert not is_admitted_before_a_resend(store, tmp_path, tmp_path)


@pytest.mark.parametrize("is_writer_running", [True, False])
def test_new_worker_leases_nothing_while_another_node_resends(
    store, postgres_database_url, tmp_path, monkeypatch, is_writer_running
):
    """The store has the loss of a running writer, or the first page of a stopped one. That mark is removed last."""

    def finish_resend(*arguments):
        send_missing_usage(*arguments)
        store.run(usage_resending.delete_loss, "writer", 1)
        monkeypatch.setattr(usage, "SILENCE_SECONDS", -1)

    monkeypatch.setattr(usage, "SILENCE_SECONDS", 600)
    restore_store = save_store_backup(postgres_database_url)
    write_records(store, tmp_path / "other", [create_record("d-0", 2.0)])
    restore_store()
    if is_writer_running:
        store.run(usage.add_loss, "writer", "other", 1, time.time())
    else:
        store.run(usage_resending.add_resent_batch, usage.Batch("writer", [create_record("d-1", 0.0)], ()), "other")
    assert not is_admitted_before_a_resend(store, tmp_path / "new", tmp_path / "other", finish_resend)


def test_new_worker_leases_nothing_until_a_restored_store_hears_its_earlier_writers(
    store, postgres_database_url, tmp_path, monkeypatch
):
    """The other node sends nothing until the new worker has renewed its leases twice."""

    def finish_resend(*arguments):
        send_missing_usage(*arguments)
        monkeypatch.setattr(usage, "SILENCE_SECONDS", -1)

    monkeypatch.setattr(usage, "SILENCE_SECONDS", 600)
    with contextlib.closing(UsageRecorder(store, tmp_path / "other", "other")) as recorder:
        commit_records(recorder)
        restore_store = save_store_backup(postgres_database_url)
        recorder.append_record(create_record("d-0", 2.0))
    restore_store()
    age_heartbeats(store)
    assert not is_admitted_before_a_resend(store, tmp_path / "new", tmp_path / "other", finish_resend)


def test_store_that_returns_leases_once_it_hears_its_writers(store, monkeypatch):
    monkeypatch.setattr(usage, "SILENCE_SECONDS", 600)
    send_heartbeat = functools.partial(store.run, usage.add_live_batch, usage.Batch("writer", (), ()), "node", 0, True)
    send_heartbeat()
    age_heartbeats(store)
    store.run(usage_resending.record_return)
    assert store.run(usage_resending.is_resend_pending)
    send_heartbeat()
    assert not store.run(usage_resending.is_resend_pending)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing in the store or on its disk shows the restore")
def test_new_worker_leases_nothing_before_another_node_has_noticed_a_restore(store, postgres_database_url, tmp_path):
    restore_store = save_store_backup(postgres_database_url)
    write_records(store, tmp_path / "other", [create_record("d-0", 2.0)])
    restore_store()
    assert not is_admitted_before_a_resend(store, tmp_path / "new", tmp_path / "other")


def test_restored_store_gets_back_the_records_of_a_clients_embedder(store, postgres_database_url, tmp_path):
    """Each of the client's passes is one of a new process. The first client is erased on another machine."""

    def run_client_pass():
        ErasureSender(tmp_path, list, None, "", store, postgres_database_url).send_erasures()
        assert not list_gaps(store, None, get_month(time.time()))
        records = store.run(usage.list_records, "", 9)
        assert sum(total.call_count for total in list_monthly_totals(None, postgres_database_url)) == len(records)
        return records

    restore_store, digests = save_store_backup(postgres_database_url), [hash_identifier("client", n) for n in "AB"]
    record_recipient(tmp_path, "embedder.example", digests)
    records = run_client_pass()
    assert {record.client for record in records} == set(map(format_hash, digests))
    restore_store()
    assert run_client_pass() == records == run_client_pass()

    save_erasures(store, [create_erasure_entry({"client": ["A"]})])
    finish_store_erasures(store)
    assert erase_client_copies(store, postgres_database_url, tmp_path)
    content = b"".join(path.read_bytes() for path in tmp_path.rglob("*.jsonl"))
    assert [format_hash(digest).encode() in content for digest in digests] == [False, True]
    restore_store()
    assert {record.client for record in run_client_pass()} == {"", format_hash(digests[1])}

    for path in tmp_path.rglob("*.jsonl"):
        os.utime(path, (0, time.time() - 31 * 86_400))
    assert len(run_client_pass()) == 2 and not list(tmp_path.rglob("*.jsonl"))


def test_restored_store_gets_back_its_conversations(store, postgres_database_url, tmp_path):
    with contextlib.closing(UsageRecorder(store, tmp_path, "node")) as recorder:
        recorder.append_turns([create_turn(1, "earlier")], [])
        commit_records(recorder)
        restore_store = save_store_backup(postgres_database_url)
        recorder.append_turns([create_turn(1), create_turn(2)], [])
    restore_store()
    send_everything(store, tmp_path)
    assert read_models(store) == {1: "small", 2: "small"}


def test_turn_that_depends_on_a_prompt_returns_from_memory(store, postgres_database_url, tmp_path):
    restore_store = save_store_backup(postgres_database_url)
    with contextlib.closing(UsageRecorder(store, tmp_path, "node")) as recorder:
        recorder.append_turns([create_turn(1)], [create_turn(2, "secret")])
        writer = recorder.start_syncing()
        wait_until(lambda: store.run(usage.get_writer_state, writer.writer_id)[0])
        commit_records(recorder)
        restore_in_an_outage(store, restore_store, writer)
        wait_until(lambda: read_models(store).get(2))
    assert not [path for path in tmp_path.rglob("*") if path.is_file() and b"secret" in path.read_bytes()]


@pytest.mark.parametrize("seed", range(3))
def test_restored_store_gets_back_the_usage_of_a_node_that_joined_later(
    store, postgres_database_url, tmp_path, monkeypatch, seed
):
    """A backup is taken after each step of the join. Each cost is a power of two, so a sum shows which ones count."""
    monkeypatch.setattr(joining, "MAX_BATCH_SIZE", 2)
    records = [create_record(f"d-{index}", 2.0**index, client=name) for index, name in enumerate(["Acme", "Roe", "Co"])]
    with FirmStore(None, tmp_path) as lone_store:
        write_records(lone_store, tmp_path, records)
        lone_store.run(conversations.add_turns, [create_turn(1)])
    write_marker(tmp_path / SHARED_MARKER_NAME, store.get_store_id())
    restores = [save_store_backup(postgres_database_url)]
    restores += [save_store_backup(postgres_database_url) for _ in move_earlier_usage(store, tmp_path)] if seed else []
    ship_logs(store, tmp_path)
    append_erasures(tmp_path, [create_erasure_entry({"client": ["Acme"]})])
    finish_erasures(tmp_path)
    assert not [path for path in tmp_path.glob("sent-*/*") if b"Acme" in path.read_bytes()]
    for restore_store in random.Random(seed).sample(restores, min(len(restores), 3)):
        restore_store()
        send_everything(store, tmp_path)
        assert read_spend(store) == sum(total.cost for total in list_monthly_totals(None, postgres_database_url)) == 7
        assert len(store.run(usage.list_records, "", 9)) == 3 and read_models(store) == {1: "small"}
        assert not list_gaps(store, tmp_path, get_month(time.time()))


def test_erasure_does_not_lengthen_a_line(store, tmp_path):
    """The cost is an integer, which a typed decoder would write again as 2.0."""
    sent_usage = SentUsage(tmp_path)
    for index, client in enumerate("AB"):
        sent_usage.append_batch(SentBatch("writer", [create_record(f"d-{index}", 2, client=client)]))
    assert redact_sent_usage(tmp_path, create_erasure_entry({"client": ["A"]})) == 1
    send_everything(store, tmp_path)
    assert read_spend(store) == 4


def answer_and_die(store_url, data_directory):
    async def answer():
        recorder.start_call(replace(create_record("d-0", 0.5), is_estimate=True))
        await recorder.wait_until_logged()
        recorder.append_record(create_record("d-0", 2.0))
        await recorder.flush_records()
        os.kill(os.getpid(), signal.SIGKILL)

    commit_records(recorder := UsageRecorder(FirmStore(store_url), data_directory, "node"))
    asyncio.run(answer())


@pytest.mark.parametrize("is_recovered_first", [False, True])
def test_restored_store_gets_back_the_last_usage_of_a_killed_worker(
    store, postgres_database_url, tmp_path, is_recovered_first
):
    restore_store = save_store_backup(postgres_database_url)
    process = multiprocessing.get_context("fork").Process(target=answer_and_die, args=(postgres_database_url, tmp_path))
    process.start()
    process.join()
    assert (process.exitcode, read_spend(store)) == (-signal.SIGKILL, 2)
    if is_recovered_first:
        ship_logs(store, tmp_path)
    restore_store()
    send_everything(store, tmp_path)
    assert read_spend(store) == 2


def test_record_that_a_power_loss_took_from_the_sent_log_is_copied_again(store, postgres_database_url, tmp_path):
    restore_store, record = save_store_backup(postgres_database_url), create_record("d-0", 2.0)
    (log := CallLog(tmp_path, "writer")).append_entry(LogEntry(1, record))
    log.close(should_delete=False)
    store.run(usage.add_live_batch, usage.Batch("writer", [record], ()), "node", 1, True)
    ship_logs(store, tmp_path)
    restore_store()
    send_everything(store, tmp_path)
    assert read_spend(store) == 2


def test_call_log_keeps_a_record_until_the_sent_log_is_flushed(store, tmp_path):
    def has_logged_records():
        with open_logs(tmp_path) as logs:
            return any(entry.record for files in logs for entry in files.read_entries())

    results = []
    with (
        mock.patch.object(sent_log, "flush_file", lambda _: results.append(has_logged_records())),
        contextlib.closing(UsageRecorder(store, tmp_path, "node")) as recorder,
    ):
        recorder.start_call(create_record("d-0", 2.0))
        asyncio.run(recorder.wait_until_logged())
        recorder.append_record(create_record("d-0", 2.0))
        wait_until(lambda: not has_logged_records())
        assert results[:1] == [True]


def test_usage_of_an_outage_is_a_gap_after_the_loss_of_its_disk(store, tmp_path):
    with contextlib.closing(UsageRecorder(store, tmp_path, "node")) as recorder:
        commit_records(recorder)
        with stop_store(store):
            recorder.append_record(create_record("d-0", 2.0))
            asyncio.run(recorder.flush_records())
            recorder.close()
    age_heartbeats(store)  # Nothing reads the directory again.
    assert [gap.node for gap in list_gaps(store, None, get_month(time.time()))] == ["node"]
