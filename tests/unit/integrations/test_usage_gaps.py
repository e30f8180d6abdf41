"""The report lists a gap whenever the store may lack a call, and only then."""

import asyncio
import contextlib
import time

import pytest
from sqlalchemy import update

from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import get_month
from fedrouter.integrations.usage.call_log import open_logs
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.cluster import run_command
from tests.support.usage import commit_records, stop_store

MONTH_SECONDS = 31 * 86_400


def add_writer(store, **ages):
    """`ages` are the seconds since the times of these columns."""
    store.run(usage.add_live_batch, usage.Batch("w", (), ()), "node-a", 0, True)
    statement = update(usage.writers).values({name: usage.writers.c[name] - age for name, age in ages.items()})
    store.run(usage.TOPIC.procedure("exclusive")(lambda connection: connection.execute(statement).rowcount))


def has_gap(store, month_offset, is_unbounded=False):
    return bool(store.run(usage.list_gaps, get_month(time.time() + month_offset * MONTH_SECONDS), is_unbounded))


def test_silent_writer_is_a_gap_in_every_month_until_its_stated_end(firm_store, store_url, tmp_path):
    add_writer(firm_store, heartbeat_time=MONTH_SECONDS, complete_time=MONTH_SECONDS)
    assert [has_gap(firm_store, offset) for offset in range(-2, 2)] == [False, True, True, True]
    run_command(
        "gateway", "end-gap", "w", *(["--store-url", store_url] if store_url else ["--data-directory", tmp_path])
    )
    assert [has_gap(firm_store, offset) for offset in range(-2, 2)] == [False, True, True, False]
    assert has_gap(firm_store, 1, is_unbounded=True)
    add_writer(firm_store, heartbeat_time=60, complete_time=60)  # It was running after all.
    assert has_gap(firm_store, 1)


@pytest.mark.parametrize(
    "ages", [{"complete_time": 60}, {"heartbeat_time": -MONTH_SECONDS, "complete_time": -MONTH_SECONDS}]
)
def test_writer_with_a_backlog_or_a_heartbeat_from_before_a_clock_step_is_a_gap(firm_store, ages):
    add_writer(firm_store, **ages)
    assert has_gap(firm_store, 0)


def test_gap_of_a_live_writer_cannot_be_ended(firm_store):
    add_writer(firm_store, heartbeat_time=-usage.SILENCE_SECONDS)
    with pytest.raises(NotFoundError, match="no silent worker"):
        firm_store.run(usage.end_gap, "w")


def test_store_hears_of_a_writer_only_once_its_log_exists(firm_store, tmp_path, monkeypatch):
    def run_procedure(target, *arguments):
        if target is usage.add_live_batch:
            with open_logs(tmp_path) as logs:
                log_counts.append(len(logs))
        return run(target, *arguments)

    async def start_in_event_loop():
        recorder.start_syncing()

    log_counts, run = [], firm_store.run
    monkeypatch.setattr(firm_store, "run", run_procedure)
    with contextlib.closing(UsageRecorder(firm_store, tmp_path)) as recorder:
        asyncio.run(start_in_event_loop())
        commit_records(recorder)
    assert set(log_counts) == {1}


@pytest.mark.parametrize("is_stop_recorded", [False, True])
def test_worker_that_starts_in_an_outage_calls_only_under_a_gap(postgres_database_url, tmp_path, is_stop_recorded):
    with FirmStore(postgres_database_url, tmp_path) as store:
        commit_records(recorder := UsageRecorder(store, tmp_path))
        if is_stop_recorded:
            recorder.close()
        with stop_store(store):
            for _ in range(2):  # The log of a writer that the store never heard of changes nothing.
                recorder.close()
                with pytest.raises(RetryLaterError, match="gap") if is_stop_recorded else contextlib.nullcontext():
                    asyncio.run(recorder.wait_until_registered())
        commit_records(recorder)
        asyncio.run(recorder.wait_until_registered())
        recorder.close()
