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
        ("open", True, None, 4999, RoundAction.WAIT),
        ("open", True, None, 5000, RoundAction.SEAL),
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
    timer = round_logic.RoundTimer()
    age = timer.measure_age(progress, now_ms, 0.0)
    assert round_logic.decide_round_action(progress, schedule, now_ms, age) is expected


@pytest.mark.parametrize("step_ms", [0, 30_000, 86_400_000, -30_000, -86_400_000])
@pytest.mark.parametrize("is_stepped_before_opening", [False, True])
def test_round_lasts_its_duration_whatever_the_wall_clock_says(step_ms, is_stepped_before_opening):
    timer, progress = round_logic.RoundTimer(), RoundProgress(1, "open", 100, 5100, 0, True)
    timer.measure_age(None, 0, 0.0)
    timer.measure_age(progress, 200 + step_ms * is_stepped_before_opening, 0.2)
    for state, time_ms, expected in (
        ("open", 4990, RoundAction.WAIT),
        ("open", 5210, RoundAction.SEAL),
        ("published", 9990, RoundAction.WAIT),
        ("published", 10_210, RoundAction.OPEN),
    ):
        progress = dataclasses.replace(progress, state=state)
        age = timer.measure_age(progress, time_ms + step_ms, time_ms / 1000)
        assert round_logic.decide_round_action(progress, SCHEDULE, time_ms + step_ms, age) is expected


def test_starting_coordinator_whose_clock_is_behind_waits_one_duration():
    timer, progress = round_logic.RoundTimer(), RoundProgress(1, "open", 0, 5000, 0, True)
    ages = [timer.measure_age(progress, -3_600_000, seconds) for seconds in (0, 4.9, 5)]
    actions = [round_logic.decide_round_action(progress, None, -3_600_000, age) for age in ages]
    assert actions == [RoundAction.WAIT, RoundAction.WAIT, RoundAction.SEAL]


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


def test_round_seals_at_its_deadline_once_a_clock_that_was_behind_is_corrected():
    timer, progress = round_logic.RoundTimer(), RoundProgress(1, "open", 0, 5000, 0, True)
    ages = [timer.measure_age(progress, *times) for times in ((-3_600_000, 0), (4500, 0.5), (5000, 1))]
    actions = [round_logic.decide_round_action(progress, None, 0, age) for age in ages]
    assert actions == [RoundAction.WAIT, RoundAction.WAIT, RoundAction.SEAL]
