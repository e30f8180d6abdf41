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
        ("open", True, None, -3_600_000, RoundAction.SEAL),
        ("sealed", False, None, 8000, RoundAction.WAIT),
        ("sealed", False, None, -3_600_000, RoundAction.BUILD),
        ("published", False, SCHEDULE, -1000, RoundAction.WAIT),
        ("published", False, SCHEDULE, -3_600_000, RoundAction.OPEN),
    ],
)
def test_round_action(state, has_pending_firm, schedule, now_ms, expected):
    progress = RoundProgress(1, state, 0, 5000, 12_000, has_pending_firm)
    assert round_logic.decide_round_action(progress, schedule, now_ms) is expected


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
