"""Admission and the providers' clock, with a clock that the test moves."""

import asyncio
import errno
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedrouter.integrations.gateway.admission import Admission
from fedrouter.integrations.gateway.endpoints import Upstream
from fedrouter.integrations.gateway.requests import decode_request
from fedrouter.integrations.gateway.settings import UpstreamSettings
from fedrouter.integrations.gateway.upstream import UpstreamCall, UpstreamError
from fedrouter.integrations.rules.apis import CHAT_API
from fedrouter.integrations.rules.loop_clock import LoopClock
from fedrouter.integrations.rules.provider_errors import ErrorKind
from fedrouter.integrations.rules.stalls import StallDetector


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: clock.now)
    return (clock := SimpleNamespace(now=1000.0))


@pytest.mark.parametrize(("load", "has_refusals"), [(0.9, False), (3, True)])
def test_overload_is_refused_while_the_worker_stays_busy_and_its_queue_short(clock, load, has_refusals):
    async def run_iterations():
        """An iteration of the event loop takes 20 ms, and can start 16 requests."""
        admission, waiting_tickets = Admission(10**6, 10**9), []
        for _ in range(500):
            for _ in range(int(16 * load)):
                if admission.find_refusal(1000) is None:
                    waiting_tickets.append(admission.admit_request(1000))
                else:
                    refusal_times.append(clock.now)
            await asyncio.sleep(0)
            clock.now += 0.02
            for ticket in [entry for entry in waiting_tickets if entry.turn is None or entry.turn.done()]:
                waiting_tickets.remove(ticket)
                admission.end_request(ticket)
                delays.append(clock.now - ticket.arrival_time)

    delays, refusal_times = [], []
    asyncio.run(run_iterations())
    assert bool(refusal_times) == has_refusals
    assert len(delays) >= 500 * int(16 * min(load, 1)) and max(delays[-5000:]) < 0.1 and max(delays) < 0.6


@pytest.mark.parametrize(
    "iterations",
    [
        # At half of the capacity, with a pause of 0.4 s after every 0.7 s.
        ([(8, 0.02)] * 10 + [(160, 0.4)] + [(8, 0.02)] * 25) * 5,
        # At three quarters, in bursts that each leave a short queue, with a pause of 0.2 s after every 0.6 s.
        ([(20, 0.02), (4, 0.02)] * 15 + [(120, 0.2)]) * 20,
    ],
    ids=["even", "bursts"],
)
def test_pauses_after_an_overload_do_not_prolong_it(clock, iterations):
    async def count_refusals(arrival_count, seconds):
        """Run one iteration of the event loop."""
        clock.now += seconds
        results = [admission.find_refusal(1000) or admission.admit_request(1000) for _ in range(arrival_count)]
        await asyncio.sleep(0)
        return sum(isinstance(result, str) for result in results)

    async def run_iterations():
        nonlocal admission
        admission = Admission(10**6, 10**9)
        assert sum([await count_refusals(48, 0.02) for _ in range(100)])
        for _ in range(20):
            await count_refusals(0, 0.001)
        assert not sum([await count_refusals(*iteration) for iteration in iterations])

    admission = None
    asyncio.run(run_iterations())


def test_burst_waits_and_a_caller_that_leaves_gives_up_its_turn(clock):
    async def admit_burst():
        admission = Admission(10**6, 10**9)
        tickets = [admission.find_refusal(1000) or admission.admit_request(1000) for _ in range(2000)]
        turns = [ticket.turn for ticket in tickets if ticket.turn is not None]
        for turn in turns[:-1]:
            turn.cancel()
        await asyncio.sleep(0)
        assert turns[-1].done()

    asyncio.run(admit_burst())


def test_lag_of_the_event_loop_is_no_stall(clock):
    loop_clock, detector = LoopClock(), StallDetector()
    loop_clock.record_tick(0.1)
    detector.record_answer(detector.start_call("a", False, loop_clock.get_time()), loop_clock.get_time() + 0.01)
    call, stall_times = detector.start_call("a", False, loop_clock.get_time()), []
    for index in range(30):
        clock.now += 5  # Each tick is 4.9 s late.
        before_tick = loop_clock.get_time()
        loop_clock.record_tick(0.1)
        assert loop_clock.get_time() == pytest.approx(before_tick)
        stall_times += [index] * (detector.take_stalled_calls(loop_clock.get_time()) == [call])
    assert stall_times == [20]


def test_lack_of_descriptors_is_no_failure_of_a_provider(monkeypatch):
    async def call_upstream():
        request = decode_request(CHAT_API, b"", b'{"model": "a", "messages": [{}]}')
        await UpstreamCall(Upstream("a", UpstreamSettings(base_url="http://127.0.0.1:9/v1")), request).read_start()

    error = OSError(errno.EMFILE, "Too many open files")
    monkeypatch.setattr("aiohappyeyeballs.start_connection", AsyncMock(side_effect=error))
    with pytest.raises(UpstreamError) as caught:
        asyncio.run(call_upstream())
    assert (caught.value.status, caught.value.kind, caught.value.may_be_billed) == (503, ErrorKind.REQUEST, False)


def test_overloaded_queue_starts_in_batches_and_ends_the_shedding(clock):
    async def count_starts():
        admission, counts = Admission(10**6, 10**9), []
        tickets = [admission.admit_request(1000) for _ in range(16 + 16 + 64 + 20)]
        clock.now += 1
        assert admission.find_refusal(1000) and admission.is_shedding
        for _ in range(7):
            await asyncio.sleep(0)
            counts.append(sum(ticket.turn.done() for ticket in tickets[16:]))
        assert not admission.is_shedding
        return counts

    assert asyncio.run(count_starts()) == [16, 16, 16, 16, 80, 80, 100]
