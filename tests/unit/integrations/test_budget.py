"""Budget leases, and the controller of the cost weight."""

import asyncio
import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import msgspec
import pytest
from sqlalchemy import select, update

from benchmarks.gateway.budget import create_traffic, run_month
from fedrouter.errors import RetryLaterError
from fedrouter.firm_store import leases, usage
from fedrouter.firm_store.core import StoreUnavailableError
from fedrouter.firm_store.leases import ScopeState
from fedrouter.formats.usage import Caller, get_month
from fedrouter.integrations.usage import recorder as recorder_module
from fedrouter.integrations.usage.budget import BudgetState, ControllerSettings, update_budget_state
from fedrouter.integrations.usage.clock import UsageClock
from fedrouter.integrations.usage.leases import Leases, Verdict
from fedrouter.integrations.usage.recorder import BudgetExhaustedError, UsageRecorder
from fedrouter.integrations.usage.writer import Writer
from fedrouter.policy.decision import MAX_COST_WEIGHT
from fedrouter.router.state.retention_clock import RETENTION_CLOCK
from tests.support.cluster import wait_until
from tests.support.routing import fail_writing
from tests.support.usage import FEBRUARY, age_heartbeats, commit_records, create_record, stop_store, write_records

_call_numbers = itertools.count()


@pytest.fixture
def open_recorder(firm_store, tmp_path):
    def open_recorder(budget, is_ceiling=True, **limits):
        recorder = stack.enter_context(contextlib.closing(UsageRecorder(firm_store, tmp_path)))
        recorder.set_firm_budget(budget, is_ceiling)
        recorder.set_budgets({name.replace("_", ":"): limit for name, limit in limits.items()})
        recorder.start_syncing()
        return recorder

    with contextlib.ExitStack() as stack:
        yield open_recorder


async def start_call(recorder, amount, caller=Caller()):  # noqa: B008
    reservation = await recorder.reserve_budget(caller, amount)
    recorder.start_call(
        estimate := create_record(f"d-{next(_call_numbers)}", 0.0, **caller._asdict()), reservation, amount
    )
    return estimate.decision_id


async def spend_budget(recorder, amount, cost, caller=Caller(), seconds=0.0):  # noqa: B008
    """Return the number of calls before the first refusal."""
    with contextlib.suppress(BudgetExhaustedError):
        for call_count in itertools.count():  # noqa: B007
            decision_id = await start_call(recorder, amount, caller)
            await asyncio.sleep(seconds)
            recorder.append_record(create_record(decision_id, cost, **caller._asdict()))
            await recorder.flush_records()
    return call_count


@usage.TOPIC.procedure("read")
def sum_claims(connection):
    return sum(max(row.cap, row.cost) for row in connection.execute(select(usage.spend)) if row.scope == "firm")


def test_budget_holds_over_writers_with_long_concurrent_calls(open_recorder, firm_store):
    async def spend_concurrently(recorder):
        return sum(await asyncio.gather(*(spend_budget(recorder, 0.5, 0.0625, seconds=0.02) for _ in range(20))))

    def watch_claims():
        while not stop_event.wait(0.01):
            claims.append(firm_store.run(sum_claims))

    recorders, claims, stop_event = [open_recorder(10) for _ in range(3)], [], threading.Event()
    with ThreadPoolExecutor() as executor:
        watcher = executor.submit(watch_claims)
        call_counts = list(executor.map(lambda recorder: asyncio.run(spend_concurrently(recorder)), recorders))
        stop_event.set()
        watcher.result()
    assert sum(call_counts) == 160 and max(claims) <= 10


def test_grade_at_another_writer_leaves_the_cost_with_the_lease_that_paid(open_recorder):
    """The grade reaches the store before its answer, which the grading writer has found in a local log."""
    recorder, grading_recorder = open_recorder(10), open_recorder(10)
    answer = create_record(asyncio.run(start_call(recorder, 4)), 4.0)
    grading_recorder.append_grade(answer, 0.5, "ann")
    commit_records(grading_recorder)
    recorder.append_record(answer)
    commit_records(recorder)
    assert asyncio.run(spend_budget(grading_recorder, 1, 1.0)) == 6


def test_each_scope_has_its_own_budget_and_limits_can_change(open_recorder):
    recorders = [open_recorder(10, key_a=1, team_tax=3) for _ in range(2)]
    callers = Caller("ann", "tax", "a"), Caller("bob", "tax", "b"), Caller("eve")
    counts = [asyncio.run(spend_budget(recorders[index % 2], 1, 0.25, caller)) for index, caller in enumerate(callers)]
    assert counts == [4, 8, 28]
    recorders[0].set_firm_budget(None)
    with pytest.raises(BudgetExhaustedError, match="scope='team:tax'"):
        asyncio.run(start_call(recorders[0], 1, callers[1]))
    # The new budget counts what another writer has spent for this user before.
    recorders[0].set_budgets({"user:bob": 2.5})
    assert asyncio.run(spend_budget(recorders[0], 1, 0.25, callers[1])) == 2


@pytest.mark.parametrize(("budget", "expected_count"), [(4.5, 4), (4.98, 5), (0.5, 1)])
def test_last_call_is_admitted_if_it_likely_stays_within_one_percent(open_recorder, budget, expected_count):
    """Nothing predicts the cost of the month's first call."""
    assert asyncio.run(spend_budget(open_recorder(budget), 1000, 1.0)) == expected_count
    assert asyncio.run(spend_budget(open_recorder(budget), 1000, 1.0)) == 0


def test_wait_for_a_call_that_never_ends_times_out(open_recorder, monkeypatch):
    paused_recorder, recorder = open_recorder(1), open_recorder(1)
    decision_id = asyncio.run(start_call(paused_recorder, 8))
    with monkeypatch.context() as patch, pytest.raises(RetryLaterError, match="calls in progress"):
        patch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 1.5)
        asyncio.run(start_call(recorder, 0.1))
    paused_recorder.end_call(decision_id, may_be_billed=False)
    asyncio.run(start_call(recorder, 0.1))


def test_waiting_requests_do_not_poll_each_and_all_get_a_verdict(open_recorder):
    async def wait_and_end_call():
        tasks = [asyncio.ensure_future(start_call(recorder, 0.1)) for _ in range(200)]
        await asyncio.sleep(2)
        other_recorder.append_record(create_record(decision_id, 1.0))
        return await asyncio.gather(*tasks, return_exceptions=True)

    other_recorder, recorder = open_recorder(1), open_recorder(1)
    decision_id, worker_leases = asyncio.run(start_call(other_recorder, 8)), recorder.start_syncing().leases
    with mock.patch.object(worker_leases, "request_reservation", wraps=worker_leases.request_reservation) as spy:
        start_time = time.monotonic()
        assert {type(result) for result in asyncio.run(wait_and_end_call())} == {BudgetExhaustedError}
    # Each checks once a second, and the first one up to 40 times.
    assert spy.call_count <= 4 * 200 + (200 + 40) * (time.monotonic() - start_time)


@pytest.mark.parametrize("store_url", [None])
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each renewal holds the lock for several round trips")
def test_idle_writer_takes_no_lock_while_another_one_spends(open_recorder, monkeypatch):
    commit_records(idle_recorder := open_recorder(100))
    asyncio.run(start_call(open_recorder(100), 5))
    monkeypatch.setattr(leases.renew_leases, "function", renew := mock.Mock(wraps=leases.renew_leases.function))
    commit_records(idle_recorder)
    assert idle_recorder.start_syncing().writer_id not in str(renew.call_args_list)


def test_writer_that_waited_for_the_lock_backs_off(open_recorder, firm_store):
    """Without a backoff, a waiting request causes a renewal at most 50 ms after each one."""

    def run_slowly(procedure, *arguments):
        if procedure is leases.renew_leases:
            time.sleep(0.125)
            renewal_times.append(time.monotonic())
        return run_procedure(procedure, *arguments)

    recorder, run_procedure, renewal_times = open_recorder(1), firm_store.run, []
    asyncio.run(start_call(recorder, 8))
    with mock.patch.object(firm_store, "run", run_slowly), pytest.raises(TimeoutError):
        start_time = time.monotonic()
        asyncio.run(asyncio.wait_for(start_call(recorder, 0.1), 3))
    # One periodic renewal a second, and at most one for the request.
    assert len(renewal_times) <= 2 * (time.monotonic() - start_time + 1)


@pytest.mark.parametrize(("failure_count", "can_renew"), [(1, True), (2, False)])
def test_one_failed_renewal_is_no_outage(firm_store, tmp_path, monkeypatch, failure_count, can_renew):
    with contextlib.closing(Writer(firm_store, tmp_path, "node", time.time)) as writer:
        writer.may_lease = True
        writer.leases.set_limits({"firm": 1})
        monkeypatch.setattr(leases.renew_leases, "function", fail := mock.Mock(side_effect=StoreUnavailableError("")))
        # Other tests of this process may have left writers that renew too.
        wait_until(lambda: writer.commit_now() or str(fail.call_args_list).count(writer.writer_id) >= failure_count)
        assert writer.can_renew() == can_renew


def test_key_holds_no_more_of_the_firms_budget_than_its_own(open_recorder):
    recorder = open_recorder(100, key_a=5)
    assert asyncio.run(recorder.reserve_budget(Caller(key="a"), 1e6, min_amount=1)).amount <= 5
    asyncio.run(asyncio.wait_for(start_call(recorder, 90), 30))


def test_first_calls_of_keys_with_tiny_budgets_stay_within_the_firms(open_recorder):
    async def spend_concurrently():
        callers = [Caller(key=str(index)) for index in range(20)]
        return sum(await asyncio.gather(*(spend_budget(recorder, 1, 1.0, caller, 0.2) for caller in callers)))

    recorder = open_recorder(4, **{f"key_{index}": 0.1 for index in range(20)})
    assert asyncio.run(spend_concurrently()) == 4


def test_outage_admits_only_the_lease(open_recorder, firm_store, tmp_path, monkeypatch):
    write_records(firm_store, tmp_path, [create_record("first", 0.125, key="a")])
    recorder = open_recorder(100.125, key_a=1000, key_b=100)
    with stop_store(firm_store), monkeypatch.context() as patch:
        wait_until(lambda: recorder.start_syncing().is_offline)
        patch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 0)
        with pytest.raises(RetryLaterError, match="scope='key:b'"):  # Nothing shows what its calls cost.
            asyncio.run(start_call(recorder, 5, Caller(key="b")))
        with pytest.raises(RetryLaterError, match="cannot renew"):
            asyncio.run(spend_budget(recorder, 5, 0.125, Caller(key="a")))
        # A process that starts now has no lease.
        with pytest.raises(RetryLaterError, match="cannot renew"):
            asyncio.run(start_call(open_recorder(100), 0.125))
    wait_until(lambda: firm_store.run(usage.get_spend, get_month(time.time())) == {"firm": 1, "key:a": 1, "key:b": 0})
    asyncio.run(start_call(recorder, 5))


@pytest.mark.parametrize("store_url", [None])
@pytest.mark.xfail(strict=True, raises=RetryLaterError, reason="a lone gateway's workers do not share their spend")
def test_unspent_budget_serves_requests_throughout_an_outage(open_recorder, firm_store, monkeypatch):
    commit_records(recorder := open_recorder(100))
    with stop_store(firm_store):
        wait_until(lambda: recorder.start_syncing().is_offline)
        monkeypatch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 0)
        for _ in range(100):
            recorder.append_record(create_record(asyncio.run(start_call(recorder, 0.5)), 0.5))


def test_worker_that_is_cut_off_keeps_the_budget_that_another_one_spends(open_recorder, firm_store, monkeypatch):
    commit_records(isolated_recorder := open_recorder(100))
    writer, isolated_cost = isolated_recorder.start_syncing(), 0.0
    with monkeypatch.context() as patch:
        patch.setattr(writer, "_ship_entries", fail_writing)
        wait_until(lambda: writer.is_offline)
        age_heartbeats(firm_store)
        other_cost = 9.9 * asyncio.run(spend_budget(open_recorder(100), 9.9, 9.9))
        patch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 0)
        with pytest.raises(RetryLaterError, match="cannot renew"):
            for _ in range(100):
                isolated_recorder.append_record(create_record(asyncio.run(start_call(isolated_recorder, 0.25)), 0.25))
                isolated_cost += 0.25
    assert isolated_cost > 0 and 99 < isolated_cost + other_cost <= 100


@pytest.mark.parametrize("bound", [1.9, 5])
def test_loose_bound_of_an_open_call_blocks_no_lease_during_an_outage(
    open_recorder, firm_store, tmp_path, monkeypatch, bound
):
    """The lease is 2 USD."""
    write_records(firm_store, tmp_path, [create_record("first", 0.125)])
    commit_records(recorder := open_recorder(200))
    with stop_store(firm_store):
        wait_until(lambda: recorder.start_syncing().is_offline)
        monkeypatch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 0)
        reservation = asyncio.run(recorder.reserve_budget(Caller(), bound, min_amount=0.01))
        recorder.start_call(create_record("file", 0.01), reservation, bound)
        asyncio.run(start_call(recorder, 0.125))
        with pytest.raises(RetryLaterError, match="cannot renew"):
            asyncio.run(recorder.reserve_budget(Caller(), bound, min_amount=0.01))
        recorder.append_record(create_record("file", 0.125))
        asyncio.run(recorder.reserve_budget(Caller(), bound, min_amount=0.01))


@pytest.mark.parametrize("seed", range(50))
def test_calls_during_an_outage_exceed_the_lease_by_at_most_one_call(seed):
    """Each call costs its whole bound."""
    generator, worker_leases, open_calls, admitted_cost = random.Random(seed), Leases(), [], 0.0
    worker_leases.set_limits({"firm": 200})
    states = dict.fromkeys(worker_leases.list_due_keys("2026-02", 0, []), ScopeState(highest_cost=0.01))
    worker_leases.finish_renewal(renewal := worker_leases.start_renewal(states, 1, 0), is_committed=True)
    for _ in range(500):
        reservation = worker_leases.create_reservation("2026-02", ("firm",), generator.choice([0.01] * 8 + [0.3, 3]))
        if worker_leases.request_reservation(reservation, 1, is_offline=True) is Verdict.GRANTED:
            open_calls.append(reservation)
            admitted_cost += reservation.max_cost
        else:
            worker_leases.release_reservation(reservation)
        if open_calls and generator.random() < 0.2:
            reservation = open_calls.pop(generator.randrange(len(open_calls)))
            worker_leases.add_cost("2026-02", ("firm",), reservation.max_cost)
            worker_leases.release_reservation(reservation)
    assert renewal.rows[0].cap / 2 < admitted_cost <= renewal.rows[0].cap + 3


def test_idle_writer_admits_no_call_beyond_its_lease_during_an_outage(open_recorder, firm_store, monkeypatch):
    idle_recorder, recorder = open_recorder(18), open_recorder(18)
    assert asyncio.run(spend_budget(recorder, 1.5, 1.49)) == 12
    for entry in (recorder, idle_recorder):
        commit_records(entry)
    monkeypatch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 0)
    with stop_store(firm_store):
        wait_until(lambda: idle_recorder.start_syncing().is_offline)
        with pytest.raises(RetryLaterError, match="cannot renew"):
            asyncio.run(start_call(idle_recorder, 1.5))


def test_thousands_of_scopes_have_leases_before_an_outage(open_recorder, firm_store):
    recorder = open_recorder(None, **{f"key_{index}": 1000 for index in range(5000)})
    asyncio.run(start_call(recorder, 1, Caller(key="0")))
    with stop_store(firm_store):
        wait_until(lambda: recorder.start_syncing().is_offline)
        asyncio.run(asyncio.wait_for(start_call(recorder, 1, Caller(key="4999")), 20))


def test_running_writers_keep_a_budget_spent_after_a_restore_of_the_store(open_recorder, firm_store, monkeypatch):
    monkeypatch.setattr(recorder_module, "_ADMISSION_TIMEOUT_SECONDS", 10)
    recorder = open_recorder(1)
    assert asyncio.run(spend_budget(recorder, 1, 0.5)) == 2
    commit_records(recorder)
    statement = update(usage.spend).values(cost=0)
    firm_store.run(usage.TOPIC.procedure("exclusive")(lambda connection: connection.execute(statement).rowcount))
    assert asyncio.run(spend_budget(open_recorder(1), 1, 0.5)) == 0


def test_spent_budget_stays_spent_during_an_outage(open_recorder, firm_store):
    recorder = open_recorder(1)
    assert asyncio.run(spend_budget(recorder, 1, 0.5)) == 2
    with stop_store(firm_store):
        wait_until(lambda: recorder.start_syncing().is_offline)
        assert asyncio.run(spend_budget(recorder, 1, 0.5)) == 0


def test_lease_of_a_lost_writer_counts_as_spent_until_it_is_heard_again(open_recorder, firm_store, monkeypatch):
    lost_recorder = open_recorder(100)
    decision_id = asyncio.run(start_call(lost_recorder, 30))
    with monkeypatch.context() as patch:
        patch.setattr(lost_recorder.start_syncing(), "_ship_entries", fail_writing)
        wait_until(lambda: lost_recorder.start_syncing().is_offline)
        age_heartbeats(firm_store)
        (gap,) = firm_store.run(usage.list_gaps, get_month(time.time()))
        assert gap.lease == pytest.approx(40)  # The open call, and the headroom of a busy writer.
        recorder = open_recorder(100)
        assert asyncio.run(spend_budget(recorder, 5, 5.0)) == 12
    lost_recorder.append_record(create_record(decision_id, 10.0))
    counts = []  # The lease can return in several steps.
    wait_until(lambda: counts.append(asyncio.run(spend_budget(recorder, 5, 5.0))) or sum(counts) >= 6)
    assert sum(counts) == 6


def test_only_recorded_spend_gives_402(open_recorder, firm_store, monkeypatch):
    """The silent writer's open call reserves the whole budget."""
    silent_recorder = open_recorder(1)
    asyncio.run(start_call(silent_recorder, 2))
    monkeypatch.setattr(silent_recorder.start_syncing(), "_ship_entries", fail_writing)
    wait_until(lambda: silent_recorder.start_syncing().is_offline)
    age_heartbeats(firm_store)
    recorder = open_recorder(1)
    for _ in range(2):  # The second refusal needs no renewal.
        with pytest.raises(BudgetExhaustedError, match="gap") as error:
            asyncio.run(start_call(recorder, 0.1))
        assert (error.value.http_status, error.value.code) == (503, "budget_reserved")
    firm_store.run(usage.end_gap, silent_recorder.start_syncing().writer_id)
    counts = []
    wait_until(lambda: counts.append(asyncio.run(spend_budget(recorder, 0.25, 0.25))) or sum(counts))
    with pytest.raises(BudgetExhaustedError) as error:
        asyncio.run(start_call(recorder, 0.1))
    assert (sum(counts), error.value.http_status) == (4, 402)


def test_controller_counts_each_request_once_while_writers_are_in_different_months(firm_store, tmp_path):
    def update_controller(now):
        def update_state(content, call_count, spend):
            states.append(
                update_budget_state(msgspec.json.decode(content, type=BudgetState), 9, now, call_count, spend)
            )
            return msgspec.json.encode(states[-1]).decode()

        firm_store.run(leases.update_controller, get_month(now), update_state)

    states = []
    update_controller(FEBRUARY - 9)
    with mock.patch.object(RETENTION_CLOCK, "get_time", lambda: FEBRUARY):
        write_records(firm_store, tmp_path, [create_record(f"d-{n}", 0.01, time=FEBRUARY - 8) for n in range(200)])
    for seconds in -7, 0, -4, 1, -3, 2, -2, 3:
        update_controller(FEBRUARY + seconds)
    assert [state.recent_request_count for state in states[1:]] == pytest.approx([200] * 8, rel=1e-3)


@pytest.mark.parametrize("seed", range(40))
def test_claims_never_exceed_the_budget_in_a_generated_history(seed):
    """Renewals fail before or after their commit, and calls start and end while one is in progress."""
    generator, key, budget = random.Random(seed), ("2027-02", "firm"), 100.0
    writers, spent, rows = [Leases() for _ in range(3)], [0.0] * 3, [None] * 3
    reservations, renewals = [], {}
    for writer in writers:
        writer.set_limits({"firm": budget})

    def get_state(index):
        others = [(row, cost) for row, cost in zip(rows, spent, strict=True) if row is not rows[index] and row]
        held = sum(max(row.cap - cost, 0) for row, cost in others)
        counts = (sum(row[field] for row, _ in others) for field in (3, 4))
        return ScopeState(spent[index], 0.5, sum(spent) - spent[index] + held, held, *counts)

    for now in range(1, 6000):
        writer, action = writers[index := generator.randrange(3)], generator.random()
        if action < 0.3 and len(reservations) < 30:
            reservations.append((index, writer.create_reservation(*key[:1], key[1:], generator.uniform(0.5, 3))))
            writer.request_reservation(reservations[-1][1], now, is_offline=False)
        elif action < 0.7 and reservations:
            index, reservation = entry = generator.choice(reservations)
            verdict = writers[index].request_reservation(reservation, now, is_offline=False)
            if verdict is Verdict.GRANTED:
                writers[index].add_cost(key[0], key[1:], cost := generator.uniform(0, 0.5))
                spent[index] += cost
            if verdict is not Verdict.WAITING or generator.random() < 0.05:
                writers[index].release_reservation(reservation)
                reservations.remove(entry)
        elif index in renewals:
            writer.finish_renewal(*renewals.pop(index))
        else:
            writer.list_due_keys(key[0], now, [])
            renewal, outcome = writer.start_renewal({key: get_state(index)}, 3, now), generator.random()
            rows[index] = renewal.rows[0] if outcome < 0.9 else rows[index]
            renewals[index] = renewal, outcome < 0.8
        assert sum(max(row.cap if row else 0, cost) for row, cost in zip(rows, spent, strict=True)) <= budget + 0.5
        assert (
            sum(row.cap - cost for row, cost in zip(rows, spent, strict=True) if row and row.cap > cost)
            <= max(budget - sum(spent), 0) + 0.5
        )
    assert 0.99 * budget <= sum(spent) <= 1.005 * budget


def test_first_request_of_an_idle_process_finds_the_budget_spent(open_recorder, firm_store, tmp_path):
    write_records(firm_store, tmp_path, [create_record("d-0", 2.0)])
    assert open_recorder(1, is_ceiling=False).budget_cost_weight == MAX_COST_WEIGHT


def test_spent_budget_raises_the_weight_during_an_outage(open_recorder, firm_store):
    recorder = open_recorder(1, is_ceiling=False)
    with stop_store(firm_store):
        recorder.append_record(create_record("d-0", 2.0))
        wait_until(lambda: recorder.budget_cost_weight == MAX_COST_WEIGHT)


def test_budget_weight_follows_idle_days(open_recorder, firm_store, tmp_path, monkeypatch):
    def get_weight(day):
        monkeypatch.setattr(time, "time", lambda: FEBRUARY + day * 86_400)
        monkeypatch.setattr(UsageClock, "get_time", lambda _: time.time())
        with contextlib.closing(open_recorder(15, is_ceiling=False)) as recorder:
            return recorder.budget_cost_weight

    assert get_weight(0) == 0
    write_records(firm_store, tmp_path, [create_record(f"d-{index}", 0.0075) for index in range(100)])
    assert get_weight(0) > 100
    assert get_weight(20) == 0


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


@pytest.mark.parametrize("cost_weight", [10, 30])
def test_budget_holds_behind_long_prompts_whose_limit_needs_a_high_weight(cost_weight):
    traffic = create_traffic(seed=1, request_count=3000, drift=0.5).add_prompts(50)
    best_quality, budget = traffic.route_rows(slice(None), cost_weight)
    quality, spend = run_month(traffic, float(budget), ControllerSettings())
    assert spend <= budget and quality >= 0.9 * best_quality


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
