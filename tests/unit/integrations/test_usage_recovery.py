"""Whatever a recorder accepts reaches the store once, after any error, outage or join."""

import asyncio
import contextlib
import itertools
import math
import random
import time
from unittest import mock

import pytest
from msgspec.structs import replace
from sqlalchemy import update

from fedrouter.firm_store import conversations, usage
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore, StoreUnavailableError
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, write_marker
from fedrouter.formats.usage import Turn, get_month
from fedrouter.integrations.usage import call_log, joining, writer
from fedrouter.integrations.usage.reading import find_records, list_gaps, list_totals, move_earlier_usage, ship_logs
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.integrations.usage.report import create_report
from fedrouter.router.shared_store.sent_usage import send_missing_usage
from tests.support.cluster import wait_until
from tests.support.firm_store import run_statement, save_store_backup
from tests.support.routing import fail_writing
from tests.support.usage import commit_records, create_record, stop_store, write_records

ONLY_POSTGRES = pytest.mark.parametrize(
    "store_url", [pytest.param("postgres", marks=pytest.mark.replicated)], indirect=True
)
COUNTS = 0, 7, -1, 2**31, 2**63 - 1, 2**63, -(2**63) - 1, 10**30
AMOUNTS = 0.0, 0.5, 1e308, math.inf, math.nan
TEXTS = "", "Acme", "O\u2019Brien", "a\0b", "\ud800", "\\u0000", "".join(map(chr, range(0x4E00, 0x5E00)))


@pytest.fixture
def recorder(firm_store, tmp_path):
    with contextlib.closing(UsageRecorder(firm_store, tmp_path, "node")) as recorder:
        yield recorder


def sum_month(store, name):
    return sum(getattr(total, name) for total in list_totals(store, None, [get_month(time.time())]))


def create_extreme_records(seed):
    rng, records = random.Random(seed), []
    for index in range(300):
        record = create_record(f"d-{index}", 1.0)
        fields = {name: rng.choice(COUNTS) for name in ("input_tokens", "cached_tokens", "output_tokens", "trial_size")}
        fields |= {name: rng.choice(AMOUNTS) for name in ("expected_cost", "routed_cost", "expected_quality")}
        fields |= {name: rng.choice(TEXTS) for name in ("client", "matter", "user", "team")}
        records.append(replace(record, **dict(rng.sample(sorted(fields.items()), 2))))
    return records


@pytest.mark.parametrize("has_outage", [False, True])
def test_every_accepted_record_is_stored_with_its_cost(recorder, firm_store, tmp_path, has_outage):
    with stop_store(firm_store) if has_outage else contextlib.nullcontext():
        for index, record in enumerate(create_extreme_records(has_outage)):
            recorder.append_record(record)
            recorder.append_turns([Turn(index, "small", COUNTS[index % len(COUNTS)], 0, 1.0, 2**40)], [])
        recorder.close()
    ship_logs(firm_store, tmp_path)
    assert (sum_month(firm_store, "call_count"), sum_month(firm_store, "cost")) == (300, 300)
    assert math.isfinite(sum_month(firm_store, "expected_cost") + sum_month(firm_store, "expected_quality"))
    assert len(firm_store.run(conversations.find_turns, range(300))) == 300


def test_log_of_release_0_4_with_an_oversized_count_is_stored(firm_store, tmp_path):
    log = call_log.CallLog(tmp_path, "dead")
    log.append_entry(call_log.LogEntry(1, replace(create_record("d-0", 1.0), input_tokens=2**63)))
    log.append_entry(call_log.LogEntry(2, create_record("d-1", 2.0)))
    log.close(should_delete=False)
    ship_logs(firm_store, tmp_path)
    assert sum_month(firm_store, "cost") == 3


@ONLY_POSTGRES
def test_total_that_cannot_grow_holds_up_no_record(recorder, firm_store):
    recorder.append_record(create_record("d-0", 1.0))
    commit_records(recorder)
    statement = update(usage.totals).values(input_tokens=2**63 - 1)
    firm_store.run(usage.TOPIC.procedure("exclusive")(lambda connection: connection.execute(statement).rowcount))
    for index, model in enumerate(["small", "large", "small", "large"], 1):
        recorder.append_record(create_record(f"d-{index}", 2.0**index, model=model))
    commit_records(recorder)
    totals = list_totals(firm_store, None, [get_month(time.time())])
    assert {total.model: (total.cost, total.output_tokens) for total in totals} == {"small": (11, 1), "large": (20, 2)}


@pytest.mark.parametrize("step", ["_recover_logs", "_update_weight", "periodic_callback"])
def test_background_loop_resumes_after_any_error(recorder, firm_store, step, caplog):
    with mock.patch.object(recorder, step, side_effect=ValueError("confidential")) as failing_step:
        recorder.start_syncing()
        wait_until(lambda: failing_step.call_count > 1)
    recorder.append_record(create_record("d-0", 2.0))
    recorder.set_firm_budget(1)
    wait_until(lambda: recorder.budget_cost_weight > 0 and sum_month(firm_store, "cost") == 2)
    assert not any("confidential" in str(vars(record)) for record in caplog.records)


@ONLY_POSTGRES
def test_recording_resumes_after_permission_was_denied(recorder, firm_store, store_url):
    recorder.set_firm_budget(1)
    commit_records(recorder)
    run_statement(store_url, "REVOKE ALL ON usage_writers, usage_documents, usage_spend FROM CURRENT_USER")
    recorder.append_record(create_record("d-0", 2.0))
    wait_until(lambda: recorder.start_syncing().is_offline)
    with pytest.raises(StoreUnavailableError, match="permission denied"):
        firm_store.run(usage.get_prices)
    run_statement(store_url, "GRANT ALL ON usage_writers, usage_documents, usage_spend TO CURRENT_USER")
    wait_until(lambda: recorder.budget_cost_weight > 0 and sum_month(firm_store, "cost") == 2)


def test_writer_catches_up_although_entries_arrive_during_every_transaction(recorder, firm_store, monkeypatch):
    def append_record():
        recorder.append_record(create_record(f"d-{next(indices)}", 1.0))

    def run_with_traffic(*arguments, run=firm_store.run):
        append_record()
        return run(*arguments)

    monkeypatch.setattr(writer, "_MAX_PENDING_COUNT", 200)
    indices, active_writer = itertools.count(), recorder.start_syncing()
    with stop_store(firm_store):
        for _ in range(1000):
            append_record()
        wait_until(lambda: active_writer.is_offline)
        with mock.patch.object(firm_store, "run", run_with_traffic):
            wait_until(lambda: not active_writer.is_offline)
    recorder.close()
    assert sum_month(firm_store, "cost") == next(indices)


def test_entries_that_neither_the_memory_nor_a_disk_holds_are_a_gap(recorder, firm_store, monkeypatch):
    monkeypatch.setattr(writer, "_MAX_PENDING_COUNT", 10)
    commit_records(recorder)
    with stop_store(firm_store), mock.patch.object(call_log, "write_content", fail_writing):
        for index in range(50):
            recorder.append_record(create_record(f"d-{index}", 1.0))
        asyncio.run(recorder.wait_until_logged())
    commit_records(recorder)
    recorder.close()
    assert [gap.node for gap in list_gaps(firm_store, None, get_month(time.time()))] == ["node"]


@ONLY_POSTGRES
@pytest.mark.parametrize("seed", range(3))
def test_join_counts_each_record_once_and_is_a_gap_until_then(firm_store, store_url, tmp_path, monkeypatch, seed):
    """Several processes take steps in any order, and any may die between two."""
    rng, month = random.Random(seed), get_month(time.time())
    records = [create_record(f"d-{index}", float(index), client=f"c{rng.randrange(150)}") for index in range(200)]
    with FirmStore(None, tmp_path) as lone_store:
        write_records(lone_store, tmp_path, records)
    monkeypatch.setattr(joining, "MAX_BATCH_SIZE", 16)
    monkeypatch.setattr(joining, "lock_directory", contextlib.nullcontext)  # These processes share one thread.
    write_marker(tmp_path / SHARED_MARKER_NAME, firm_store.get_store_id())
    content = (tmp_path / STORE_FILE_NAME).read_bytes()
    assert create_report(tmp_path, month, store_url=store_url).gaps
    assert find_records(firm_store, tmp_path, ["d-7"]) == {"d-7": records[7]}
    assert (sum_month(firm_store, "cost"), (tmp_path / STORE_FILE_NAME).read_bytes()) == (0, content)

    processes = [move_earlier_usage(firm_store, tmp_path) for _ in range(3)]
    while processes:
        if rng.random() < 0.05:
            processes[0] = move_earlier_usage(firm_store, tmp_path)
        elif next(process := rng.choice(processes), "ended"):
            processes.remove(process)
        if 0 < sum_month(firm_store, "cost") < sum(range(200)):
            assert list_gaps(firm_store, None, month)
    report = create_report(tmp_path, month, store_url=store_url)
    assert (report.total.cost, report.gaps) == (sum(range(200)), [])
    assert firm_store.run(usage.get_spend, month) == {"firm": sum(range(200))}
    assert len(firm_store.run(usage.list_records, "", 1000)) == 200


@ONLY_POSTGRES
def test_usage_that_a_restored_store_has_lost_is_a_gap_until_it_is_sent_again(
    recorder, firm_store, store_url, tmp_path
):
    def record_call(index):
        recorder.append_record(create_record(f"d-{index}", 2.0**index))
        asyncio.run(recorder.wait_until_logged())
        commit_records(recorder)

    record_call(0)
    restore_store, month = save_store_backup(store_url), get_month(time.time())
    record_call(1)
    wait_until(lambda: not list_gaps(firm_store, None, month))
    with stop_store(firm_store):
        wait_until(lambda: recorder.start_syncing().is_offline)
        restore_store()
    record_call(2)
    assert "node" in [gap.node for gap in list_gaps(firm_store, None, month) if "lost" in gap.writer_id]
    assert firm_store.run(usage.is_any_writer_behind, 1)[1]  # So a grade of the lost call gets 503, not 404.
    wait_until(lambda: send_missing_usage(firm_store, tmp_path, "node") or not list_gaps(firm_store, None, month))
    wait_until(lambda: send_missing_usage(firm_store, tmp_path, "node") or sum_month(firm_store, "cost") == 7)
    assert not firm_store.run(usage.is_any_writer_behind, 1)[1]
