"""The usage record, its erasure, the report and the budget controller."""

import asyncio
import contextlib
import csv
import errno
import io
import multiprocessing
import os
import shutil
import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.gateway.budget import create_traffic, run_month
from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.pricing import Prices
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import MESSAGES_API
from fedrouter.integrations.shared_memory import get_map_path
from fedrouter.integrations.usage import spool
from fedrouter.integrations.usage.budget import BudgetState, ControllerSettings, get_month, update_budget_state
from fedrouter.integrations.usage.costs import Tariff, compute_usage
from fedrouter.integrations.usage.erasure import UsageLabels
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.integrations.usage.report import create_report
from fedrouter.integrations.usage.spool import UsageRecord
from fedrouter.integrations.usage.store import (
    UsageStore,
    find_usage_record,
    open_usage_store,
    read_spend,
)
from fedrouter.policy.decision import MAX_COST_WEIGHT
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.state.locks import open_private_file
from fedrouter.router.state.retention_clock import RETENTION_CLOCK
from tests.support.cluster import wait_until
from tests.support.routing import fail_writing

FEBRUARY = int(datetime(2027, 2, 1, tzinfo=UTC).timestamp())
RECORDS = [
    UsageRecord("d-0", FEBRUARY - 1, "small", "Acme", "lease", 1000, 0, 100, 8.0, False),
    UsageRecord("d-1", FEBRUARY, "small", "Acme", "lease", 1000, 500, 100, 0.25, False),
    UsageRecord("d-2", FEBRUARY, "large", "=<b>Beta", "tax", 2000, 0, 200, 3.0, False),
    UsageRecord("d-3", FEBRUARY, "small", "", "", 1000, 0, 100, 0.5, True),
]


def write_records(directory, records):
    recorder = UsageRecorder(directory, None)
    recorder.prices = {"large": Prices(1000, 100, 5000)}
    recorder.start_syncing()
    for record in records:
        recorder.append_record(record)
    recorder.close()


@pytest.fixture(params=["new", "usage-v1", "usage-v2"])
def directory(request, tmp_path):
    """Each fixture has the first three records in its database, and the last in a spool file."""
    if request.param == "new":
        write_records(tmp_path, RECORDS)
    else:
        shutil.copytree(Path(__file__).parents[2] / "fixtures" / request.param, tmp_path / "usage")
    return tmp_path


def test_report_sums_one_month(directory):
    report = create_report(directory, "2027-2", "large")
    assert [(row.model, row.request_count, row.cost) for row in report.models] == [("large", 1, 3), ("small", 2, 0.75)]
    assert {row.client: row.saving for row in report.clients} == pytest.approx({"=<b>Beta": 0, "": 1, "Acme": 0.8})
    assert (report.total.cost, report.total.estimated_count) == (3.75, 1)
    assert next(csv.DictReader(io.StringIO(report.format_csv())))["client"] == "'=<b>Beta"
    assert "=&lt;b&gt;Beta" in report.render_page()
    # "small" has no prices. Its requests have as many tokens as the one of "large".
    assert create_report(directory, "2027-02", "small").total.saving == pytest.approx(0.75 - 3)
    assert create_report(directory, "2026-01").rows == []
    for month, model, expected_message in (("February", None, "YYYY-MM"), ("2027-02", "other", "'large', 'small'")):
        with pytest.raises(InvalidInputError, match=expected_message):
            create_report(directory, month, model)


def test_source_of_a_cost_is_stored_beside_earlier_records(directory, monkeypatch):
    monkeypatch.setattr(RETENTION_CLOCK, "get_time", lambda: FEBRUARY)
    record = replace(RECORDS[1], decision_id="d-4", cost_source="list_price", price_version=2**41, price_factor=0.25)
    write_records(directory, [record])
    assert not list(directory.glob("usage/*.spool"))
    assert [find_usage_record(directory, decision_id) for decision_id in ("d-1", "d-4")] == [RECORDS[1], record]


def test_saving_uses_what_the_provider_charged_for_the_baseline(tmp_path):
    # At its list prices, "large" costs 3 for these tokens.
    costs = [("large", "Acme", 1.0), ("large", "Beta", 2.0), ("small", "Gamma", 0.25)]
    write_records(
        tmp_path,
        [UsageRecord(client, FEBRUARY, model, client, "", 2000, 0, 200, cost, False) for model, client, cost in costs],
    )
    savings = {row.client: row.saving for row in create_report(tmp_path, "2027-02", "large").clients}
    assert savings == {"Acme": 0, "Beta": 0, "Gamma": 1.25}


def test_erasure_leaves_no_label_and_keeps_the_total(directory):
    store, entry = UsageLabels(directory), create_erasure_entry({"client": ["acme"], "query_id": ["d-1"]})
    matches = store.find_records(entry)
    assert (matches.record_count, len(matches.decision_digests)) == (2, 2)
    assert [store.redact_records(entry) for _ in range(2)] == [2, 0]
    assert {row.client: row.cost for row in create_report(directory, "2027-02").clients} == {"=<b>Beta": 3, "": 0.75}
    content = b"".join(path.read_bytes() for path in directory.glob("usage/*"))
    assert b"Beta" in content and b"Acme" not in content and b"lease" not in content


def test_answer_that_ends_after_an_erasure_loses_its_labels(tmp_path):
    open_erasure_log(tmp_path).append_entries([create_erasure_entry({"client": ["ACME"]})])
    write_records(tmp_path, RECORDS)
    assert {row.client: row.cost for row in create_report(tmp_path, "2027-02").clients} == {"=<b>Beta": 3, "": 0.75}
    content = b"".join(path.read_bytes() for path in tmp_path.glob("usage/*"))
    assert b"Acme" not in content and b"lease" not in content


def test_running_recorder_applies_an_erasure_that_only_the_log_has(directory):
    (recorder := UsageRecorder(directory, None)).start_syncing()
    (log := open_erasure_log(directory)).append_entries([create_erasure_entry({"matter": ["lease"]})])
    wait_until(lambda: not log.list_incomplete_entries("usage"))
    recorder.close()
    assert b"Acme" not in b"".join(path.read_bytes() for path in directory.glob("usage/*"))


def test_open_spool_with_a_torn_line_counts_each_record_once(tmp_path):
    recorder = UsageRecorder(tmp_path, None)
    for count, record in enumerate(RECORDS[1:], 1):
        recorder.append_record(record)
        assert find_usage_record(tmp_path, record.decision_id) == record
        assert create_report(tmp_path, "2027-02").total.request_count == count
    with next(tmp_path.glob("usage/*.spool")).open("ab") as file:
        file.write(b'\n["d-4",17')
    assert create_report(tmp_path, "2027-02").total.cost == 3.75


def test_flushed_record_survives_the_zeros_of_a_later_unflushed_write(tmp_path):
    """The line has no line feed at its end, as release 0.3.0 wrote it too."""
    (tmp_path / "usage").mkdir()
    (tmp_path / f"usage/killed{spool.SPOOL_SUFFIX}").write_bytes(b"\n" + msgspec.json.encode(RECORDS[1]) + bytes(90))
    assert create_report(tmp_path, "2027-02").total.cost == 0.25


def test_record_waits_in_memory_while_it_cannot_be_written(tmp_path):
    recorder = UsageRecorder(tmp_path, None)
    shutil.rmtree(tmp_path / "usage")
    (tmp_path / "usage").touch()
    recorder.append_record(RECORDS[1])
    (tmp_path / "usage").unlink()
    recorder.start_syncing()
    recorder.close()
    assert create_report(tmp_path, "2027-02").total.cost == 0.25


def test_record_from_a_clock_step_expires_no_request(tmp_path):
    record = replace(RECORDS[1], time=int(time.time()))
    write_records(tmp_path, [record])
    write_records(tmp_path, [replace(RECORDS[2], time=record.time + 33 * 86_400)])
    assert find_usage_record(tmp_path, record.decision_id) == record


def test_requests_expire_after_31_days_and_totals_stay(directory, monkeypatch):
    monkeypatch.setattr(RETENTION_CLOCK, "get_time", lambda: FEBRUARY + 31 * 86_400)
    write_records(directory, [UsageRecord("d-4", FEBRUARY + 31 * 86_400, "small", "", "", 1, 0, 1, 1.0, False)])
    assert [find_usage_record(directory, decision_id) for decision_id in ("d-0", "d-1")] == [None, RECORDS[1]]
    assert create_report(directory, "2027-01").total.cost == 8


def test_first_request_of_an_idle_process_finds_the_budget_spent(tmp_path):
    recorder = UsageRecorder(tmp_path, 1)
    write_records(tmp_path, [UsageRecord("d-0", int(time.time()), "small", "", "", 1, 0, 1, 2.0, False)])
    recorder.start_syncing()
    assert recorder.budget_cost_weight == MAX_COST_WEIGHT
    recorder.close()


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_kill_on_a_full_disk_loses_nothing_and_the_budget_applies(tmp_path, monkeypatch):
    def raise_disk_full(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    def run_worker():
        recorder.start_syncing()
        recorder.append_record(record)
        recorder.start_call(estimate := replace(record, decision_id="d-1", is_estimate=True))
        recorder.start_answer(estimate)
        recorder.start_call(replace(record, decision_id="d-2"))
        recorder.end_call("d-2", may_be_billed=False)
        os.kill(os.getpid(), signal.SIGKILL)

    volatile_directory = get_map_path(tmp_path, "usage")
    recorder, record = (
        UsageRecorder(tmp_path, 3),
        UsageRecord("d-0", int(time.time()), "a", "", "", 1, 0, 1, 2.0, False),
    )
    with monkeypatch.context() as patch:
        patch.setattr(UsageStore, "insert_records", raise_disk_full)
        patch.setattr(
            spool,
            "open_private_file",
            lambda path: raise_disk_full() if tmp_path in path.parents else open_private_file(path),
        )
        (worker := multiprocessing.get_context("fork").Process(target=run_worker)).start()
        worker.join()
        assert UsageRecorder(tmp_path, 3).budget_cost_weight == MAX_COST_WEIGHT
    for directory in (shutil.copytree(tmp_path, tmp_path / "copy"), tmp_path):
        content = (directory / "usage/usage.sqlite3").read_bytes()
        total = create_report(directory, get_month(record.time)).total
        assert (total.request_count, total.estimated_count, total.cost) == (2, 1, 4)
        assert (directory / "usage/usage.sqlite3").read_bytes() == content
    UsageRecorder(tmp_path, 3)
    volatile_directory.rmdir()


def test_open_call_outlasts_the_rotation_of_its_spool_file(tmp_path):
    recorder = UsageRecorder(tmp_path, None)
    recorder.start_syncing()
    recorder.start_call(replace(RECORDS[1], cost=9.0))
    (path,) = wait_until(lambda: len(paths := list(tmp_path.glob("usage/*.spool"))) == 1 and paths)
    wait_until(lambda: not path.exists())
    recorder.close()
    assert read_spend(tmp_path, FEBRUARY) == (0, 9)
    recorder.append_record(RECORDS[1])
    assert read_spend(tmp_path, FEBRUARY) == (0.25, 0)
    assert create_report(tmp_path, "2027-02").total.cost == 0.25
    assert read_spend(tmp_path, FEBRUARY) == (0.25, 0)


def test_wait_for_a_call_that_never_ends_times_out(tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.integrations.usage.recorder._ADMISSION_TIMEOUT_SECONDS", 0.3, raising=False)
    paused_recorder, recorder = UsageRecorder(tmp_path, 1), UsageRecorder(tmp_path, 1)
    paused_recorder.start_call(RECORDS[0])
    with pytest.raises(RetryLaterError, match="calls in progress"):
        asyncio.run(asyncio.wait_for(recorder.wait_for_budget(), 20))
    monkeypatch.undo()
    paused_recorder.end_call(RECORDS[0].decision_id, may_be_billed=False)
    assert asyncio.run(recorder.wait_for_budget())


def test_locked_database_admits_only_a_share_of_the_remaining_budget(tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.integrations.usage.recorder._ADMISSION_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr("fedrouter.integrations.usage.store._READ_TIMEOUT_SECONDS", 0)
    recorder, record = UsageRecorder(tmp_path, 10), replace(RECORDS[1], time=int(time.time()))
    (tmp_path / "usage/spend-snapshot.v1.json").unlink()
    with contextlib.closing(sqlite3.connect(tmp_path / "usage/usage.sqlite3")) as connection:
        connection.execute("BEGIN EXCLUSIVE")
        assert asyncio.run(recorder.wait_for_budget())
        recorder.append_record(record)
        with pytest.raises(RetryLaterError, match="unreadable"):
            asyncio.run(recorder.wait_for_budget())
    assert asyncio.run(recorder.wait_for_budget())


def test_spent_budget_raises_the_weight_while_the_database_is_locked(tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.integrations.usage.store._READ_TIMEOUT_SECONDS", 0)
    record = replace(RECORDS[1], time=int(time.time()))
    recorder = UsageRecorder(tmp_path, record.cost / 2)
    with contextlib.closing(sqlite3.connect(tmp_path / "usage/usage.sqlite3")) as connection:
        connection.execute("BEGIN EXCLUSIVE")
        recorder.append_record(record)
        recorder._sync_store()
        assert recorder.budget_cost_weight == MAX_COST_WEIGHT


def test_locked_database_admits_requests_until_all_processes_have_spent_the_budget(tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.integrations.usage.recorder._ADMISSION_TIMEOUT_SECONDS", 0)
    records = (replace(RECORDS[1], decision_id=f"d-{index}", time=int(time.time()), cost=1.0) for index in range(6))
    recorders = [UsageRecorder(tmp_path, 6) for _ in range(2)]
    for recorder in recorders:
        recorder.append_record(next(records))
    recorders[0]._sync_store()  # The other's record is now both in the database and in its spool file.
    with contextlib.closing(sqlite3.connect(tmp_path / "usage/usage.sqlite3")) as connection:
        connection.execute("BEGIN EXCLUSIVE")
        for recorder in [*recorders, *[UsageRecorder(tmp_path, 6)] * 2]:
            assert asyncio.run(recorder.wait_for_budget())
            recorder.append_record(next(records))
        assert read_spend(tmp_path, time.time()) == (6, 0)
        assert not asyncio.run(recorders[0].wait_for_budget())


@pytest.mark.parametrize("has_directory", [False, True])
def test_budget_applies_if_a_full_disk_has_no_space_for_the_database(tmp_path, monkeypatch, has_directory):
    monkeypatch.setattr("fedrouter.integrations.usage.recorder._ADMISSION_TIMEOUT_SECONDS", 0)
    if not has_directory:
        monkeypatch.setattr("fedrouter.integrations.usage.recorder.create_private_directory", fail_writing)
    monkeypatch.setattr(sqlite3, "connect", lambda *arguments, **keywords: fail_writing())
    recorder = UsageRecorder(tmp_path, RECORDS[1].cost)
    assert asyncio.run(recorder.wait_for_budget())
    recorder.append_record(replace(RECORDS[1], time=int(time.time())))
    assert not asyncio.run(recorder.wait_for_budget())


def test_admission_counts_a_call_that_is_being_spooled(tmp_path, monkeypatch):
    def append_after_admission(file, entry, append_entry=spool.SpoolFile.append_entry):
        admissions.append(executor.submit(asyncio.run, recorder.wait_for_budget()))
        wait(admissions, 0.5)
        return append_entry(file, entry)

    monkeypatch.setattr("fedrouter.integrations.usage.recorder._ADMISSION_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(spool.SpoolFile, "append_entry", append_after_admission)
    recorder, admissions = UsageRecorder(tmp_path, 1), []
    with ThreadPoolExecutor() as executor:
        recorder.start_call(RECORDS[0])
    assert isinstance(admissions[0].exception(), RetryLaterError)


def test_open_call_counts_when_its_spool_rotates_during_the_read(tmp_path, monkeypatch):
    def open_after_rotation(path, *arguments, **keywords):
        monkeypatch.undo()
        recorder._sync_store()
        return path.open(*arguments, **keywords)

    (recorder := UsageRecorder(tmp_path, None)).start_call(RECORDS[0])
    monkeypatch.setattr(Path, "open", open_after_rotation)
    assert [call.cost for call in spool.read_spools([tmp_path / "usage"]).open_calls] == [8]


def test_open_call_counts_while_the_database_is_locked(tmp_path, monkeypatch):
    monkeypatch.setattr("fedrouter.integrations.usage.recorder._ADMISSION_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr("fedrouter.integrations.usage.store._READ_TIMEOUT_SECONDS", 0)
    (recorder := UsageRecorder(tmp_path, 1)).start_call(RECORDS[0])
    recorder._sync_store()
    with contextlib.closing(sqlite3.connect(tmp_path / "usage/usage.sqlite3")) as connection:
        connection.execute("BEGIN EXCLUSIVE")
        with pytest.raises(RetryLaterError):
            asyncio.run(recorder.wait_for_budget())


def test_compaction_and_cache_writes_are_priced():
    usage = {"input_tokens": 100, "output_tokens": 10}
    iterations = [{"type": "compaction", "input_tokens": 5000, "output_tokens": 200}, {"type": "message", **usage}]
    usage |= {"cache_creation_input_tokens": 1000, "cache_creation": {"ephemeral_1h_input_tokens": 600}}
    answer = Answer(MESSAGES_API)
    assert answer.read_reply({"content": [{}], "usage": usage | {"iterations": iterations}})
    expected_cost = 5100 + 400 * 1.25 + 600 * 2 + 210 * 4
    assert compute_usage(answer, Tariff(Prices(1e6, 0, 4e6)), 0, 0)[:5] == (6100, 0, 210, expected_cost, False)


def test_spent_budget_selects_the_cheapest_model_until_the_month_ends():
    state = update_budget_state(BudgetState(), 100, FEBRUARY - 1, 5000, 100)
    assert state.get_cost_weight(100) == MAX_COST_WEIGHT
    assert update_budget_state(state, 100, FEBRUARY, 0, 0).get_cost_weight(100) == 0


def test_month_ends_within_its_budget():
    traffic = create_traffic(seed=0, request_count=10_000, drift=0.5)
    best_quality, budget = traffic.route_rows(slice(None), 10)
    quality, spend = run_month(traffic, float(budget), ControllerSettings())
    assert traffic.route_rows(slice(None), 0)[1] > 2 * budget
    assert spend <= budget and quality >= 0.97 * best_quality


def test_tight_budget_holds_when_traffic_exceeds_the_early_rate():
    """benchmarks/alternatives/budget_high_gain.py exceeds this budget."""
    traffic = create_traffic(seed=667, request_count=3000, drift=1)
    budget = float(traffic.route_rows(slice(None), 100)[1])
    assert run_month(traffic, budget, ControllerSettings())[1] <= 1.002 * budget


def test_budget_far_above_the_spend_has_weight_zero():
    state = BudgetState()
    for count in range(100):
        state = update_budget_state(state, 1e6, FEBRUARY + count, count, 0.01 * count)
        assert state.get_cost_weight(1e6) == 0


@pytest.mark.parametrize(
    ("budget", "now", "request_count", "spend"), [(200, FEBRUARY - 1, 99, 99), (100, FEBRUARY, 0, 0)]
)
def test_higher_budget_or_new_month_resets_the_integrator(budget, now, request_count, spend):
    state, initial_weight = BudgetState(), ControllerSettings().initial_relative_weight
    for count in range(100):
        state = update_budget_state(state, 100, FEBRUARY - 200 + count, count, count)
    assert state.relative_weight > 2 * initial_weight
    assert update_budget_state(state, budget, now, request_count, spend).relative_weight == initial_weight


def test_request_with_a_future_time_does_not_keep_later_requests(tmp_path, monkeypatch):
    monkeypatch.setattr(RETENTION_CLOCK, "get_time", lambda: FEBRUARY + 40 * 86_400)
    write_records(tmp_path, [replace(RECORDS[0], time=FEBRUARY + 365 * 86_400)])
    write_records(tmp_path, [replace(RECORDS[0], decision_id=f"e-{index}", time=FEBRUARY) for index in range(1500)])
    for index in range(2):
        write_records(tmp_path, [replace(RECORDS[0], decision_id=f"f-{index}", time=FEBRUARY + 40 * 86_400)])
    assert find_usage_record(tmp_path, "e-1499") is None


def test_requests_expire_without_a_new_request(directory, monkeypatch):
    monkeypatch.setattr(RETENTION_CLOCK, "get_time", lambda: FEBRUARY + 40 * 86_400)
    UsageRecorder(directory, None).close()
    assert find_usage_record(directory, "d-0") is None


def test_budget_weight_follows_idle_days(tmp_path):
    def get_weight(day):
        with open_usage_store(tmp_path) as store:
            return store.update_budget(15, FEBRUARY + day * 86_400).get_cost_weight(15)

    write_records(tmp_path, [])
    assert get_weight(0) == 0
    records = [UsageRecord(f"d-{index}", FEBRUARY, "small", "", "", 1, 0, 1, 0.0075, False) for index in range(100)]
    write_records(tmp_path, records)
    assert get_weight(0) > 100
    assert get_weight(20) == 0
