"""A step of one clock does not change the time by which calls are dated."""

import asyncio
import contextlib
import os
import time
from pathlib import Path
from unittest import mock

import pytest

from fedrouter.firm_store import leases, usage
from fedrouter.firm_store.core import StoreUnavailableError
from fedrouter.formats.usage import Caller, get_month
from fedrouter.integrations.usage import clock as clock_module
from fedrouter.integrations.usage import recorder as recorder_module
from fedrouter.integrations.usage.call_log import list_marker_paths
from fedrouter.integrations.usage.clock import UsageClock
from fedrouter.integrations.usage.recorder import BudgetExhaustedError, UsageRecorder
from fedrouter.integrations.usage.writer import Writer
from fedrouter.router.state.shared_state import LAST_CONTACT_MS
from tests.support.cluster import wait_until
from tests.support.usage import commit_records, create_record, stop_store, write_records

DAY_SECONDS, get_true_time = 86_400, time.time


@pytest.fixture
def steps(firm_store, monkeypatch):
    """The seconds by which each clock is ahead. With "silence", the coordinator has not replied since the start."""

    def read_word(_, index):
        if index == LAST_CONTACT_MS:
            return 0 if "silence" in steps else 1000 * time.time()
        return 1000 * int(get_true_time() + steps["coordinator"])

    def run_procedure(target, *arguments):
        result = run(target, *arguments)
        return result + steps["store"] if target is usage.get_store_time else result

    steps, run = dict.fromkeys(("wall", "store", "coordinator"), 0), firm_store.run
    monkeypatch.setattr(time, "time", lambda: get_true_time() + steps["wall"])
    monkeypatch.setattr(clock_module, "read_stored_word", read_word)
    monkeypatch.setattr(firm_store, "run", run_procedure)
    return steps


def assert_true_time(clock):
    assert get_true_time() - 2 < clock.get_time() < get_true_time() + 2


@pytest.mark.parametrize("name", ["wall", "store", "coordinator"])
def test_step_of_one_clock_changes_nothing(firm_store, tmp_path, steps, name):
    clock = UsageClock(firm_store, tmp_path)
    for seconds in 0, -40 * DAY_SECONDS, 0, 40 * DAY_SECONDS, 600, -600, 0:
        steps[name] = seconds
        assert_true_time(clock)
        clock.read_other_clocks()
        assert_true_time(clock)


def test_clock_that_was_wrong_at_the_start_is_corrected(firm_store, tmp_path, steps, monkeypatch):
    monkeypatch.setattr(clock_module, "_INITIAL_OFFSET", clock_module._INITIAL_OFFSET - 40 * DAY_SECONDS)
    clock, steps["wall"] = UsageClock(firm_store, tmp_path), -40 * DAY_SECONDS
    clock.read_other_clocks()
    if firm_store.is_shared:
        assert_true_time(clock)
    steps["wall"] = 0
    assert_true_time(clock)


@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_new_node_with_a_wrong_clock_follows_the_store_without_a_coordinator(firm_store, tmp_path, steps, monkeypatch):
    monkeypatch.setattr(clock_module, "read_stored_word", lambda *_: None)
    clock, steps["wall"] = UsageClock(firm_store, tmp_path), 40 * DAY_SECONDS
    clock.read_other_clocks()
    assert_true_time(clock)


@pytest.mark.parametrize("name", ["wall", "coordinator"])
@pytest.mark.parametrize("step_days", [-40, 40])
@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_start_without_the_store_outvotes_one_wrong_clock(
    firm_store, tmp_path, steps, monkeypatch, name, step_days, has_record
):
    """The clock was as wrong in the earlier run, and dated its sent logs. Without a record, its worker was killed."""

    def touch_by_wall_clock(path, *arguments):
        touch(path, *arguments)
        os.utime(path, (0, time.time()))

    touch, steps[name] = Path.touch, step_days * DAY_SECONDS
    monkeypatch.setattr(Path, "touch", touch_by_wall_clock)
    writer = Writer(firm_store, tmp_path, "node", lambda: get_true_time() - 5)
    with contextlib.closing(writer):
        wait_until(lambda: writer.commit_now() or (writer.may_call and list_marker_paths(tmp_path)))
        if has_record:
            with writer.mutex:
                writer.append_record(create_record("d-0", 2.0, time=int(get_true_time()) - 5))
        else:
            monkeypatch.setattr(writer, "_ship_entries", mock.Mock(side_effect=StoreUnavailableError("")))
    for path in tmp_path.glob("sent-usage.*/*"):
        os.utime(path, (0, time.time()))
    monkeypatch.setattr(clock_module, "_INITIAL_OFFSET", clock_module._INITIAL_OFFSET + steps["wall"])
    with stop_store(firm_store):
        (clock := UsageClock(firm_store, tmp_path)).read_other_clocks()
    assert clock.get_time() == pytest.approx(get_true_time(), abs=60)


@pytest.mark.parametrize("step_days", [-40, 0, 40])
@pytest.mark.parametrize("store_url", ["postgres"], indirect=True)
def test_slow_reading_of_the_stores_clock_corrects_a_new_node(firm_store, tmp_path, steps, monkeypatch, step_days):
    def run_slowly(*arguments):
        result = run(*arguments)
        time.sleep(1)
        return result

    run, steps["wall"] = firm_store.run, step_days * DAY_SECONDS
    monkeypatch.setattr(firm_store, "run", run_slowly)
    monkeypatch.setattr(clock_module, "_INITIAL_OFFSET", clock_module._INITIAL_OFFSET + steps["wall"])
    (clock := UsageClock(firm_store, tmp_path)).read_other_clocks()
    assert clock.get_time() == pytest.approx(get_true_time(), abs=60)


def test_step_into_another_month_does_not_renew_a_spent_budget(firm_store, tmp_path, steps):
    with contextlib.closing(UsageRecorder(firm_store, tmp_path)) as recorder:
        recorder.set_firm_budget(1)
        recorder.append_record(create_record("d-0", 2.0, time=int(recorder.get_time())))
        commit_records(recorder)
        steps["wall"] = -40 * DAY_SECONDS
        with pytest.raises(BudgetExhaustedError):
            asyncio.run(recorder.reserve_budget(Caller(), 0.1))
    assert firm_store.run(usage.get_spend, get_month(get_true_time())) == {"firm": 2.0}


@pytest.mark.parametrize(("record_days", "coordinator_days"), [(40, 0), (0, 40), (-1, -40)])
def test_right_clock_at_the_start_outvotes_one_wrong_source(firm_store, tmp_path, steps, record_days, coordinator_days):
    with contextlib.closing(UsageRecorder(firm_store, tmp_path)) as recorder:
        recorder.append_record(create_record("d-0", 2.0, time=int(get_true_time()) + record_days * DAY_SECONDS))
        commit_records(recorder)
    clock, steps["coordinator"] = UsageClock(firm_store, tmp_path), coordinator_days * DAY_SECONDS
    for _ in range(2):
        clock.read_other_clocks()
        assert_true_time(clock)


@pytest.mark.parametrize("store_url", ["sqlite"], indirect=True)
def test_time_that_the_coordinator_stated_before_a_downtime_keeps_no_month_open(firm_store, tmp_path, steps):
    write_records(firm_store, tmp_path, [create_record("d-0", 2.0, time=int(get_true_time()) - 41 * DAY_SECONDS)])
    steps.update(coordinator=-40 * DAY_SECONDS, silence=1)
    (clock := UsageClock(firm_store, tmp_path)).read_other_clocks()
    assert_true_time(clock)


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("step_days", [-40, 40])
@pytest.mark.parametrize("store_url", ["sqlite"], indirect=True)
def test_lone_gateway_that_starts_in_another_month_does_not_renew_a_spent_budget(
    firm_store, tmp_path, steps, monkeypatch, step_days, is_silent
):
    with contextlib.closing(UsageRecorder(firm_store, tmp_path)) as recorder:
        recorder.append_record(create_record("d-0", 2.0, time=int(recorder.get_time())))
        commit_records(recorder)
    steps.update(wall=step_days * DAY_SECONDS, **{"silence": 1} if is_silent else {})
    monkeypatch.setattr(clock_module, "_INITIAL_OFFSET", clock_module._INITIAL_OFFSET + steps["wall"])
    with contextlib.closing(UsageRecorder(firm_store, tmp_path)) as recorder:
        recorder.set_firm_budget(1)
        commit_records(recorder)
        with pytest.raises(BudgetExhaustedError):
            asyncio.run(recorder.reserve_budget(Caller(), 0.1))


@pytest.mark.parametrize("store_url", ["sqlite"], indirect=True)
def test_budget_is_renewed_after_a_downtime_once_the_coordinator_confirms_the_month(firm_store, tmp_path, steps):
    def reserve_budget():
        with contextlib.suppress(BudgetExhaustedError):
            return asyncio.run(recorder.reserve_budget(Caller(), 0.1))

    write_records(firm_store, tmp_path, [create_record("d-0", 2.0, time=int(get_true_time()) - 40 * DAY_SECONDS)])
    firm_store.run(leases.confirm_month, get_month(get_true_time() - 40 * DAY_SECONDS), True)
    steps.update(coordinator=-40 * DAY_SECONDS, silence=1)
    for index in 1, 2:  # The second start finds a record of the new month.
        with contextlib.closing(recorder := UsageRecorder(firm_store, tmp_path)):
            recorder.set_firm_budget(1)
            recorder.append_record(create_record(f"d-{index}", 0.0))
            commit_records(recorder)
            with pytest.raises(BudgetExhaustedError, match="until the coordinator confirms"):
                asyncio.run(recorder.reserve_budget(Caller(), 0.1))
            if index == 2:
                steps["coordinator"] = 0
                wait_until(reserve_budget)


def test_request_that_waits_at_the_turn_of_a_month_gets_the_new_budget(firm_store, tmp_path, steps, monkeypatch):
    async def reserve_twice():
        first = await recorder.reserve_budget(Caller(), 0.6, min_amount=0.6)
        task = asyncio.ensure_future(recorder.reserve_budget(Caller(), 0.6, min_amount=0.6))
        await asyncio.sleep(0)
        steps.update(dict.fromkeys(steps, 40 * DAY_SECONDS))
        await asyncio.to_thread(wait_until, lambda: get_month(recorder.get_time()) > get_month(get_true_time()))
        recorder.release_budget(first)
        return await task

    monkeypatch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 30)
    with contextlib.closing(UsageRecorder(firm_store, tmp_path)) as recorder:
        recorder.set_firm_budget(1)
        assert list(asyncio.run(reserve_twice()).accounts) == [(get_month(time.time()), "firm")]
