import dataclasses

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedrouter.coordinator.rounds import rules as round_logic
from fedrouter.coordinator.rounds.rules import RoundAction, RoundProgress
from fedrouter.errors import ConflictError
from fedrouter.formats.admin_messages import Participant, Schedule, SizeCoverage

SCHEDULE = Schedule(interval_seconds=10, deadline_seconds=5)


@pytest.mark.parametrize(
    ("state", "has_pending_firm", "schedule", "now_ms", "expected"),
    [
        ("open", True, None, 86_400_000, RoundAction.WAIT),
        ("open", False, None, 1, RoundAction.SEAL),
        ("sealed", False, SCHEDULE, 11_999, RoundAction.WAIT),
        ("sealed", False, SCHEDULE, 12_000, RoundAction.BUILD),
        ("published", False, None, 99_000, RoundAction.WAIT),
        ("published", False, SCHEDULE, 9999, RoundAction.WAIT),
        ("refused", False, SCHEDULE, 10_000, RoundAction.OPEN),
        # The times were written by a clock that is a little, or far, ahead.
        ("open", True, None, -1000, RoundAction.WAIT),
        ("sealed", False, None, 8000, RoundAction.WAIT),
        ("sealed", False, None, -3_600_000, RoundAction.BUILD),
        ("published", False, SCHEDULE, -1000, RoundAction.WAIT),
        ("published", False, SCHEDULE, -3_600_000, RoundAction.OPEN),
    ],
)
def test_round_action(state, has_pending_firm, schedule, now_ms, expected):
    progress = RoundProgress(1, state, 0, 5000, 12_000, has_pending_firm)
    timer = round_logic.ScheduleTimer()
    age = timer.measure_age(progress, now_ms, 0.0)
    assert round_logic.decide_round_action(progress, schedule, now_ms, age) is expected


@pytest.mark.parametrize("step_ms", [0, 30_000, 86_400_000, -30_000, -86_400_000])
@pytest.mark.parametrize("is_stepped_before_opening", [False, True])
def test_next_round_opens_after_one_interval_whatever_the_wall_clock_says(step_ms, is_stepped_before_opening):
    timer, progress = round_logic.ScheduleTimer(), RoundProgress(1, "open", 100, 5100, 0, True)
    timer.measure_age(None, 0, 0.0)
    timer.measure_age(progress, 200 + step_ms * is_stepped_before_opening, 0.2)
    for state, time_ms, expected in (
        ("open", 4990, RoundAction.WAIT),
        ("published", 9990, RoundAction.WAIT),
        ("published", 10_210, RoundAction.OPEN),
    ):
        progress = dataclasses.replace(progress, state=state)
        age = timer.measure_age(progress, time_ms + step_ms, time_ms / 1000)
        assert round_logic.decide_round_action(progress, SCHEDULE, time_ms + step_ms, age) is expected


def measure_seal_time(read_times, coordinator_count=1, is_writable=lambda _: True):
    """Return when a round of 10 s seals, if the coordinators read the store in turn at `read_times`."""
    timers = [round_logic.DeadlineTimer() for _ in range(coordinator_count)]
    progress = RoundProgress(1, "open", 0, 10_000, 0, True)
    for index, seconds in enumerate(read_times):
        remaining_ms = timers[index % coordinator_count].measure_remaining_ms(progress, seconds)
        if remaining_ms is not None and is_writable(seconds):
            progress = dataclasses.replace(progress, remaining_ms=remaining_ms)
        if round_logic.decide_round_action(progress, None, 0, None) is RoundAction.SEAL:
            return seconds


@pytest.mark.parametrize("coordinator_count", [1, 2, 5])
def test_round_lasts_its_duration_with_any_number_of_coordinators(coordinator_count):
    assert 10 <= measure_seal_time((index / 16 for index in range(400)), coordinator_count) <= 10.4


@pytest.mark.parametrize("is_readable", [False, True])
def test_deadline_does_not_run_while_the_store_is_down(is_readable):
    read_times = [index / 4 for index in range(1000) if is_readable or not 3 < index / 4 < 103]
    assert 108 <= measure_seal_time(read_times, is_writable=lambda seconds: not 3 < seconds < 103) <= 111


@pytest.mark.parametrize("transition", [("open", "published"), ("published", "refused"), ("refused", "sealed")])
def test_illegal_transition_is_a_conflict(transition):
    with pytest.raises(ConflictError, match=f"state={transition[0]}"):
        round_logic.check_transition(1, *transition)


@settings(derandomize=True)
@given(st.integers(1, 10**16), st.integers(-3, 3))
def test_deficit_is_zero_exactly_from_60_percent(registered_weight, offset):
    credited_weight = registered_weight * 3 // 5 + offset
    deficit = round_logic.compute_weight_deficit(credited_weight, registered_weight)
    assert (deficit == 0) == (5 * credited_weight >= 3 * registered_weight)
    assert 5 * (credited_weight + deficit) >= 3 * registered_weight


def test_refusal_reason_does_not_round_up_to_the_threshold():
    participants = [Participant("x", 599_999, 599_999, "digest"), Participant("y", 400_001, 0, None)]
    assert round_logic.find_refusal_reason(participants) == (
        "coverage is 59.9% (599,999 of 1,000,000 registered evaluations), 1 short of 60%; 1 of 2 firms did not upload"
    )


def test_size_coverage_separates_small_from_large_firms():
    participants = [Participant(f"f{size}", size, size * (size > 3), "d" if size > 3 else None) for size in range(1, 9)]
    assert round_logic.compute_size_coverage(participants[::-1]) == (
        SizeCoverage(1, 2, 2, 0, 0.0),
        SizeCoverage(3, 4, 2, 1, 4 / 7),
        SizeCoverage(5, 6, 2, 2, 1.0),
        SizeCoverage(7, 8, 2, 2, 1.0),
    )
