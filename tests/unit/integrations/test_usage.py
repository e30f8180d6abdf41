"""The usage record: its local log, its tables in the firm store, its erasure and the report."""

import asyncio
import contextlib
import csv
import io
import multiprocessing
import os
import shutil
import signal
import time
from pathlib import Path
from unittest import mock

import msgspec
import psycopg
import pytest
from msgspec.structs import replace

from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.firm_store import conversations, erasures, usage
from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.firm_store.erasure_filter import assume_erased_set
from fedrouter.firm_store.membership import SHARED_MARKER_NAME, write_marker
from fedrouter.firm_store.usage_erasure import UsageLabels
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import UsageRecord, get_day, get_month
from fedrouter.integrations.report.overview import UsageReader
from fedrouter.integrations.report.page import render_page
from fedrouter.integrations.rules.answers import Answer
from fedrouter.integrations.rules.apis import MESSAGES_API
from fedrouter.integrations.shared_memory import get_map_path
from fedrouter.integrations.usage import call_log
from fedrouter.integrations.usage.answers import AnswerFinder
from fedrouter.integrations.usage.call_log import LOG_SUFFIX, LogEntry
from fedrouter.integrations.usage.costs import Tariff, compute_usage
from fedrouter.integrations.usage.joining import move_lone_usage
from fedrouter.integrations.usage.migration import migrate_conversations
from fedrouter.integrations.usage.reading import list_totals, ship_logs
from fedrouter.integrations.usage.recorder import UsageRecorder
from fedrouter.integrations.usage.report import create_report
from fedrouter.policy.decision import MAX_COST_WEIGHT
from fedrouter.router.erasure.follower import finish_erasures
from fedrouter.router.erasure.log import exchange_erasures, open_erasure_log
from fedrouter.router.shared_store.sent_log import USAGE_DIRECTORY_NAME
from fedrouter.router.shared_store.sent_usage import redact_sent_usage
from fedrouter.router.state.retention_clock import RETENTION_CLOCK
from tests.support.cluster import wait_until
from tests.support.routing import fail_writing
from tests.support.usage import (
    FEBRUARY,
    age_heartbeats,
    commit_records,
    create_record,
    find_record,
    stop_store,
    sum_costs,
    write_records,
)

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")

FIXTURES = Path(__file__).parents[2] / "fixtures"
RECORDS = [
    UsageRecord("d-0", FEBRUARY - 1, "small", "Acme", "lease", 1000, 0, 100, 8.0, False),
    UsageRecord("d-1", FEBRUARY, "small", "Acme", "lease", 1000, 500, 100, 0.25, False),
    UsageRecord("d-2", FEBRUARY, "large", "=<b>Beta", "tax", 2000, 0, 200, 3.0, False),
    UsageRecord("d-3", FEBRUARY, "small", "", "", 1000, 0, 100, 0.5, True),
]


@pytest.fixture(autouse=True)
def _keep_records(monkeypatch):
    monkeypatch.setattr(RETENTION_CLOCK, "get_time", lambda: FEBRUARY)


@pytest.fixture(params=["new", "usage-v1", "local-store"])
def directory(request, firm_store, tmp_path):
    """The fixture of release 0.3 has the first three records in its database, and the last in a spool file."""
    if request.param == "usage-v1":
        shutil.copytree(FIXTURES / request.param, tmp_path / "usage")
    else:
        with FirmStore(None, tmp_path) as local_store:
            write_records(firm_store if request.param == "new" else local_store, tmp_path, RECORDS)
    if firm_store.is_shared:
        write_marker(tmp_path / SHARED_MARKER_NAME, firm_store.get_store_id())
        list(move_lone_usage(firm_store, tmp_path))
    return tmp_path


@pytest.fixture
def recorder(firm_store, tmp_path):
    """As in a gateway, it has a second log for the time that the disk stalls."""
    volatile_directory = get_map_path(tmp_path, "usage")
    with contextlib.closing(UsageRecorder(firm_store, tmp_path, "node-a")) as recorder:
        yield recorder
    shutil.rmtree(volatile_directory, ignore_errors=True)


def run_until_killed(recorder, function):
    def run_worker():
        function()
        asyncio.run(recorder.wait_until_logged())
        os.kill(os.getpid(), signal.SIGKILL)

    (worker := multiprocessing.get_context("fork").Process(target=run_worker)).start()
    worker.join()
    assert worker.exitcode == -signal.SIGKILL


def read_files(directory):
    """Another process reads them, because closing a file would release this one's SQLite locks."""
    with multiprocessing.get_context("fork").Pool(1) as pool:
        contents = pool.map(Path.read_bytes, [path for path in directory.rglob("*") if path.is_file()])
    # The name of one of the store's topics begins with the label of a matter.
    return b"".join(contents).replace(b"leases", b"")


def test_report_sums_one_month(directory, store_url):
    def get_report(*arguments):
        return create_report(directory, *arguments, store_url=store_url)

    report = get_report("2027-2", "large")
    assert [(row.model, row.request_count, row.cost) for row in report.models] == [("large", 1, 3), ("small", 2, 0.75)]
    assert {row.client: row.saving for row in report.clients} == pytest.approx({"=<b>Beta": 0, "": 1, "Acme": 0.8})
    assert (report.total.cost, report.total.estimated_count) == (3.75, 1)
    assert next(csv.DictReader(io.StringIO("".join(report.iterate_csv()))))["client"] == "'=<b>Beta"
    with FirmStore(store_url, directory) as store:
        assert "=&lt;b&gt;Beta" in render_page(UsageReader(store, directory, "2027-2").read_overview("large", None))
    # "small" has no prices. Its requests have as many tokens as the one of "large".
    assert get_report("2027-02", "small").total.saving == pytest.approx(0.75 - 3)
    assert get_report("2026-01").rows == []
    for month, model, expected_message in (("February", None, "YYYY-MM"), ("2027-02", "other", "'large', 'small'")):
        with pytest.raises(InvalidInputError, match=expected_message):
            get_report(month, model)


def test_migration_counts_once_although_a_backup_returns(firm_store, tmp_path):
    for _ in range(2):
        shutil.copytree(FIXTURES / "usage-v1", tmp_path / "usage", dirs_exist_ok=True)
        ship_logs(firm_store, tmp_path)
        assert not list(tmp_path.glob("usage/*"))
        assert firm_store.run(usage.get_spend, "2027-02") == {"firm": 3.75}
    assert [find_record(firm_store, None, record.decision_id) for record in RECORDS] == RECORDS


def test_directory_of_a_killed_gateway_of_release_0_3_4_opens(firm_store, tmp_path):
    """It has an answer and its judge's call, and calls that were waiting, streaming and refused."""
    shutil.copytree(FIXTURES / "gateway-0.3.4", tmp_path, dirs_exist_ok=True)
    ship_logs(firm_store, tmp_path)
    rows = {(row.model, row.client, row.outcome): row.cost for row in list_totals(firm_store, None, ["2027-02"])}
    assert rows == {
        ("small", "Acme", "answer"): 1,
        ("large", "Acme", "unanswered"): 2,
        ("small", "Beta", "unanswered"): 4,
        ("small", "Beta", "answer"): 8,
    }
    assert UsageLabels(firm_store).redact_records(create_erasure_entry({"client": ["Acme"]})) == 2
    assert {row.client for row in list_totals(firm_store, None, ["2027-02"])} == {"", "Beta"}
    migrate_conversations(firm_store, tmp_path, ["small", "large"])
    turns = firm_store.run(conversations.find_turns, [2, 1 - 2**63]).values()
    assert {(turn.model, turn.token_count, turn.time) for turn in turns} == {
        ("small", 5, FEBRUARY),
        ("large", 1234, FEBRUARY),
    }
    assert not [*tmp_path.glob("usage/*"), *tmp_path.glob("conversations*")]


def test_log_of_this_release_opens(firm_store, tmp_path):
    """A killed process left two finished calls, one of them graded, and an open one."""
    shutil.copytree(FIXTURES / "usage-v2", tmp_path / "usage")
    ship_logs(firm_store, tmp_path)
    assert firm_store.run(usage.get_spend, "2027-02") == {"firm": 3.75, "user:ann": 0.25, "team:tax": 0.25}
    totals = [total for total in list_totals(firm_store, None, ["2027-02"]) if total.outcome == "answer"]
    assert {total.model: (total.grade_count, total.quality_sum) for total in totals} == {
        "small": (1, 0.5),
        "large": (0, 0),
    }
    assert find_record(firm_store, None, "d-3").outcome == "unanswered"


def test_source_of_a_cost_is_stored_beside_earlier_records(directory, firm_store):
    record = replace(RECORDS[1], decision_id="d-4", cost_source="list_price", price_version=2**41, price_factor=0.25)
    write_records(firm_store, directory, [record])
    assert not list(directory.glob(f"usage/*{LOG_SUFFIX}"))
    ship_logs(firm_store, directory)
    assert [find_record(firm_store, None, decision_id) for decision_id in ("d-1", "d-4")] == [RECORDS[1], record]


def test_totals_keep_callers_providers_and_each_graders_grade(recorder, firm_store, store_url, tmp_path):
    answer = create_record("d-0", 2.0, client="Acme", user="ann", team="tax", key="k1", provider="p", trial_group=3)
    for record in (answer, answer, create_record("d-1", 0.0, client="Acme", outcome="refused", provider="q")):
        recorder.append_record(record)
    recorder.append_record(create_record("d-2", 0.0, outcome="unsent", provider="r"))
    for quality, grader in ((0.25, "ann"), (0.5, "model:large"), (0.25, "ann")):
        recorder.append_grade(answer, quality, grader)
    recorder.close()
    month, day = get_month(answer.time), get_day(answer.time)
    totals = {
        (total.period, total.outcome, total.client, total.provider, total.trial_group): (
            total.call_count, total.cost, total.grade_count, total.quality_sum
        )
        for total in list_totals(firm_store, None, [month, day])
    }  # fmt: skip
    assert totals == {
        (month, "answer", "Acme", "p", 0): (1, 2, 2, 0.75),
        (month, "refused", "Acme", "q", 0): (1, 0, 0, 0),
        (day, "answer", "", "", 3): (1, 2, 2, 0.75),
        (day, "refused", "", "", 0): (1, 0, 0, 0),
    }
    assert firm_store.run(usage.get_spend, month) == dict.fromkeys(("firm", "user:ann", "team:tax", "key:k1"), 2)
    (row,) = csv.DictReader(create_report(tmp_path, month, store_url=store_url).iterate_csv())
    assert (row["user"], row["request_count"]) == ("ann", "1")


def test_saving_uses_what_the_provider_charged_for_the_baseline(tmp_path):
    # At its list prices, "large" costs 3 for these tokens.
    costs = [("large", "Acme", 1.0), ("large", "Beta", 2.0), ("small", "Gamma", 0.25)]
    records = [UsageRecord(name, FEBRUARY, model, name, "", 2000, 0, 200, cost, False) for model, name, cost in costs]
    write_records(FirmStore(None, tmp_path), tmp_path, records)
    savings = {row.client: row.saving for row in create_report(tmp_path, "2027-02", "large").clients}
    assert savings == {"Acme": 0, "Beta": 0, "Gamma": 1.25}


def test_erasure_leaves_no_label_and_keeps_the_total(directory, firm_store, store_url):
    ship_logs(firm_store, directory)
    labels, entry = UsageLabels(firm_store), create_erasure_entry({"client": ["acme"], "query_id": ["d-1"]})
    matches = labels.find_records(entry)
    assert (matches.record_count, len(matches.decision_digests)) == (2, 2)
    assert [labels.redact_records(entry) for _ in range(2)] == [2, 0]
    report = create_report(directory, "2027-02", store_url=store_url)
    assert {row.client: row.cost for row in report.clients} == {"=<b>Beta": 3, "": 0.75}
    assert redact_sent_usage(directory, entry) == 2 * (directory / USAGE_DIRECTORY_NAME).exists()
    content = read_files(directory)
    has_copy = not firm_store.is_shared or (directory / USAGE_DIRECTORY_NAME).exists()
    assert (b"Beta" in content) == has_copy and b"Acme" not in content and b"lease" not in content


def test_erasure_reaches_the_totals_of_expired_records(firm_store, tmp_path):
    write_records(firm_store, tmp_path, RECORDS)
    firm_store.run(usage.delete_expired_rows, FEBRUARY + usage.RETENTION_SECONDS)
    assert UsageLabels(firm_store).redact_records(create_erasure_entry({"matter": ["lease"]})) == 2
    assert [(total.client, total.cost) for total in list_totals(firm_store, None, ["2027-01"])] == [("", 8)]


def test_answer_that_ends_after_an_erasure_loses_its_labels(firm_store, store_url, tmp_path):
    firm_store.run(erasures.add_erasures, [create_erasure_entry({"client": ["ACME"]})])
    write_records(firm_store, tmp_path, RECORDS)
    report = create_report(tmp_path, "2027-02", store_url=store_url)
    assert {row.client: row.cost for row in report.clients} == {"=<b>Beta": 3, "": 0.75}
    if firm_store.is_shared:  # The node's follower does this for the sent log.
        exchange_erasures(firm_store, tmp_path)
        finish_erasures(tmp_path)
    assert b"Acme" not in (content := read_files(tmp_path)) and b"lease" not in content


def test_open_call_loses_its_labels_in_the_log(recorder, tmp_path):
    recorder.start_call(RECORDS[1])
    asyncio.run(recorder.wait_until_logged())
    (path,) = tmp_path.glob(f"usage/*{LOG_SUFFIX}")
    assert b"Acme" in path.read_bytes()
    open_erasure_log(tmp_path).append_entries([create_erasure_entry({"matter": ["lease"]})])
    wait_until(lambda: b"Acme" not in path.read_bytes())
    assert b"d-1" in path.read_bytes()


def test_live_log_with_a_torn_line_counts_each_record_once(recorder, firm_store, store_url, tmp_path):
    recorder.start_call(replace(RECORDS[1], decision_id="open", cost=9.0))
    for count, record in enumerate(RECORDS[1:], 1):
        recorder.append_record(record)
        asyncio.run(recorder.flush_records())
        assert find_record(firm_store, tmp_path, record.decision_id) == record
        assert create_report(tmp_path, "2027-02", store_url=store_url).total.request_count == count
    with next(tmp_path.glob(f"usage/*{LOG_SUFFIX}")).open("ab") as file:
        file.write(b'\n[9,["d-4",17')
    assert sum_costs(tmp_path, store_url) == 3.75


@pytest.mark.parametrize("suffix", [".v1.spool", LOG_SUFFIX])
def test_flushed_record_survives_the_zeros_of_a_later_unflushed_write(tmp_path, suffix):
    entry = LogEntry(1, RECORDS[1]) if suffix == LOG_SUFFIX else msgspec.structs.astuple(RECORDS[1])[:10]
    (tmp_path / "usage").mkdir()
    (tmp_path / f"usage/killed{suffix}").write_bytes(b"\n" + msgspec.json.encode(entry) + bytes(90))
    assert create_report(tmp_path, "2027-02").total.cost == 0.25


def test_record_reaches_the_store_while_no_log_can_be_written(recorder, firm_store, tmp_path):
    (tmp_path / "usage").touch()
    recorder.append_record(RECORDS[1])
    asyncio.run(recorder.flush_records())
    assert wait_until(lambda: find_record(firm_store, None, "d-1")) == RECORDS[1]


@pytest.mark.replicated
def test_flush_waits_for_a_shared_store_and_concurrent_ones_share_a_commit(postgres_database_url, tmp_path):
    async def finish_call(index):
        recorder.append_record(create_record(f"d-{index}", 1.0))
        await recorder.flush_records()

    async def finish_calls():
        await asyncio.gather(*map(finish_call, range(500)))

    with FirmStore(postgres_database_url) as store, contextlib.closing(UsageRecorder(store, tmp_path)) as recorder:
        recorder.start_syncing()
        with mock.patch.object(store, "run", wraps=store.run) as run:
            asyncio.run(finish_calls())
        assert sum_costs(None, postgres_database_url) == 500
        assert run.call_count < 50


@pytest.mark.replicated
def test_grade_is_retried_while_its_record_may_be_on_another_machine(postgres_database_url, tmp_path):
    def find_cost(decision_id):
        record = asyncio.run(finder.find_record(decision_id, is_required=True))
        return record and record.cost

    finder, store = AnswerFinder(FirmStore(postgres_database_url), tmp_path / "a"), FirmStore(postgres_database_url)
    with contextlib.closing(UsageRecorder(store, tmp_path / "b")) as recorder:
        recorder.start_syncing()
        with stop_store(store):
            recorder.append_record(create_record("d-0", 1.0))
            asyncio.run(recorder.flush_records())
            with pytest.raises(RetryLaterError, match="has not reached the firm store"):
                find_cost("d-0")
        assert [find_cost("d-0"), find_cost("unknown")] == [1, None]


@pytest.mark.parametrize("max_pending_count", [1000, 3])
def test_records_of_an_outage_reach_the_store_once(recorder, firm_store, store_url, monkeypatch, max_pending_count):
    def lose_reply(target, *arguments, run=firm_store.run):
        run(target, *arguments)
        raise StoreUnavailableError("the reply was lost")

    monkeypatch.setattr("fedrouter.integrations.usage.writer._MAX_PENDING_COUNT", max_pending_count)
    writer = recorder.start_syncing()
    for start, outage in enumerate((mock.patch.object(firm_store, "run", lose_reply), stop_store(firm_store))):
        with outage:
            for index in range(start, 20, 2):
                recorder.append_record(create_record(f"d-{index}", 2.0**index))
                asyncio.run(recorder.flush_records())
            wait_until(lambda: writer.is_offline)
    wait_until(lambda: not writer.is_offline)
    assert list(firm_store.run(usage.get_spend, get_month(time.time())).values()) == [2**20 - 1]


def test_kill_on_a_full_disk_loses_nothing_and_the_budget_applies(recorder, firm_store, store_url, tmp_path):
    def make_calls():
        recorder.append_record(record := create_record("d-0", 2.0))
        recorder.start_call(estimate := replace(record, decision_id="d-1", is_estimate=True))
        recorder.start_answer(estimate)
        recorder.start_call(replace(record, decision_id="d-2"))
        recorder.end_call("d-2", may_be_billed=False)

    def open_file(path, open_private_file=call_log.open_private_file):
        return fail_writing() if tmp_path in path.parents else open_private_file(path)

    volatile_directory = get_map_path(tmp_path, "usage")
    firm_store.get_store_id()  # A report creates no store.
    with stop_store(firm_store), mock.patch.object(call_log, "open_private_file", open_file):
        run_until_killed(recorder, make_calls)
    total = create_report(tmp_path, month := get_month(time.time()), store_url=store_url).total
    assert (total.request_count, total.estimated_count, total.cost) == (2, 1, 4)
    assert firm_store.run(usage.get_spend, month) == {}, "The report must not write."
    recorder.set_firm_budget(3)
    recorder.start_syncing()
    wait_until(lambda: recorder.budget_cost_weight == MAX_COST_WEIGHT)
    volatile_directory.rmdir()


def test_open_call_outlasts_the_compaction_of_its_log(recorder, store_url, tmp_path):
    def make_calls():
        recorder.start_call(replace(RECORDS[1], cost=9.0))
        recorder.append_record(RECORDS[2])
        asyncio.run(recorder.wait_until_logged())
        (path,) = tmp_path.glob(f"usage/*{LOG_SUFFIX}")
        wait_until(lambda: b"d-2" not in path.read_bytes())
        assert sum_costs(tmp_path, store_url) == 3

    run_until_killed(recorder, make_calls)
    assert sum_costs(tmp_path, store_url) == 12


@pytest.mark.parametrize("disk", ["kept", "old", "lost"])
def test_lost_or_old_log_is_a_gap(recorder, firm_store, store_url, tmp_path, disk):
    def make_calls():
        recorder.start_call(create_record("d-0", 9.0))
        asyncio.run(recorder.wait_until_logged())
        shutil.copytree(tmp_path / "usage", tmp_path / "backup")
        recorder.end_call("d-0", may_be_billed=False)
        recorder.append_record(create_record("d-1", 1.0))
        asyncio.run(recorder.wait_until_logged())
        recorder.append_record(create_record("d-2", 2.0))
        commit_records(recorder)

    recorder.set_firm_budget(1000)
    run_until_killed(recorder, make_calls)
    if disk != "kept":
        shutil.rmtree(tmp_path / "usage")
        shutil.rmtree(get_map_path(tmp_path, "usage"), ignore_errors=True)
        (tmp_path / "backup").rename(tmp_path / "usage") if disk == "old" else (tmp_path / "usage").mkdir()
    ship_logs(firm_store, tmp_path)
    age_heartbeats(firm_store)
    report = create_report(tmp_path, get_month(time.time()), store_url=store_url)
    assert report.total.cost == 3
    assert [(gap.node, 0 < gap.lease <= 10) for gap in report.gaps] == [("node-a", True)] * (disk != "kept")
    assert ("Gap: a worker on node-a" in report.describe_total()[-1]) == (disk != "kept")


def test_finished_calls_replace_the_estimates_from_a_copy_of_their_log(recorder, firm_store, store_url, tmp_path):
    records = [create_record(f"d-{index}", 1.0, client="Acme") for index in range(3)]
    for record in records:
        recorder.start_call(replace(record, cost=9.0, is_estimate=True))
    asyncio.run(recorder.wait_until_logged())
    commit_records(recorder)
    shutil.copytree(tmp_path / "usage", tmp_path / "copy" / "usage", ignore=shutil.ignore_patterns("*.tmp"))
    ship_logs(firm_store, tmp_path / "copy")
    month = get_month(time.time())
    assert firm_store.run(usage.get_spend, month) == {"firm": 27}
    recorder.end_call("d-0", may_be_billed=False, is_sent=True)
    for record in records[1:]:
        recorder.append_record(record)
    recorder.close()
    total = create_report(tmp_path, month, store_url=store_url).total
    assert (total.request_count, total.estimated_count, total.cost) == (2, 0, 2)
    assert firm_store.run(usage.get_spend, month) == {"firm": 2}


def test_record_from_a_clock_step_expires_no_request(firm_store, tmp_path):
    write_records(firm_store, tmp_path, [RECORDS[1]])
    write_records(firm_store, tmp_path, [replace(RECORDS[2], time=FEBRUARY + 33 * 86_400)])
    assert find_record(firm_store, tmp_path, "d-1") == RECORDS[1]


def test_requests_expire_after_31_days_without_a_new_request_and_totals_stay(directory, firm_store, monkeypatch):
    ship_logs(firm_store, directory)
    monkeypatch.setattr(RETENTION_CLOCK, "get_time", lambda: FEBRUARY + 31 * 86_400)
    with contextlib.closing(UsageRecorder(firm_store, directory)) as recorder:
        recorder.start_syncing()
    assert [find_record(firm_store, directory, decision_id) for decision_id in ("d-0", "d-1")] == [None, RECORDS[1]]
    assert [total.cost for total in list_totals(firm_store, None, ["2027-01"])] == [8]


def test_request_with_a_future_time_does_not_keep_later_requests(recorder, firm_store, tmp_path, monkeypatch):
    monkeypatch.setattr(usage, "EXPIRY_ROW_COUNT", 1000)
    write_records(firm_store, tmp_path, [replace(RECORDS[0], time=FEBRUARY + 365 * 86_400)])
    write_records(firm_store, tmp_path, [replace(RECORDS[1], decision_id=f"e-{index}") for index in range(1500)])
    monkeypatch.setattr(RETENTION_CLOCK, "get_time", lambda: FEBRUARY + 40 * 86_400)
    recorder.start_syncing()
    wait_until(lambda: [record.decision_id for record in firm_store.run(usage.list_records, "", 2)] == ["d-0"])


def test_compaction_and_cache_writes_are_priced():
    counts = {"input_tokens": 100, "output_tokens": 10}
    iterations = [{"type": "compaction", "input_tokens": 5000, "output_tokens": 200}, {"type": "message", **counts}]
    counts |= {"cache_creation_input_tokens": 1000, "cache_creation": {"ephemeral_1h_input_tokens": 600}}
    answer = Answer(MESSAGES_API)
    assert answer.read_reply({"content": [{}], "usage": counts | {"iterations": iterations}})
    expected_cost = 5100 + 400 * 1.25 + 600 * 2 + 210 * 4
    assert compute_usage(answer, Tariff(Prices(1e6, 0, 4e6)), 0, 0)[:5] == (6100, 0, 210, expected_cost, False)


@pytest.mark.replicated
@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_server_error_after_an_erasure_names_its_cause(firm_store, store_url):
    firm_store.run(erasures.add_erasures, [create_erasure_entry({"client": ["ACME"]})])
    _, (statement, parameters) = assume_erased_set(firm_store._database.engine)
    with psycopg.connect(store_url) as connection, pytest.raises(psycopg.DataError, match="there is a new erasure"):
        connection.execute(statement, parameters)


@pytest.mark.replicated
@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_batch_takes_one_round_trip_unless_it_repeats_a_record_or_follows_an_erasure(firm_store, store_url):
    def count_transactions(records):
        with mock.patch.object(database, "begin_transaction", wraps=database.begin_transaction) as begin_transaction:
            firm_store.run(usage.add_live_batch, usage.Batch("writer", records, []), "node", 1, True)
        return begin_transaction.call_count

    database, late_record = firm_store._database, replace(RECORDS[1], decision_id="d-9")
    count_transactions([])
    assert [count_transactions(RECORDS[1:2]), count_transactions(RECORDS[1:3])] == [0, 1]
    firm_store.run(erasures.add_erasures, [create_erasure_entry({"client": ["ACME"]})])
    assert [count_transactions([late_record]), count_transactions([replace(late_record, decision_id="d-10")])] == [1, 0]
    report = create_report(None, "2027-02", store_url=store_url)
    assert {row.client: row.cost for row in report.clients} == {"Acme": 0.25, "=<b>Beta": 3, "": 0.5}
    assert firm_store.run(usage.get_spend, "2027-02") == {"firm": 3.75}
