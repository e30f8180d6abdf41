"""The rules of a round, free of I/O.

A round is `open`, then `sealed`, then `published` or `refused`. It seals at its deadline, when every firm is in, or
on command, and never merely because its coverage suffices: the largest firms could reach that alone. An implausible
table leaves it `held`, and the operator's approval has it built again.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal
from enum import Enum, auto

import msgspec

from fedrouter.errors import ConflictError
from fedrouter.formats.admin_messages import Participant, ReusedUpload, RoundState, Schedule, SizeCoverage
from fedrouter.formats.federation import MIN_COVERAGE_PERCENT
from fedrouter.formats.signatures import compute_digest

BUILD_LEASE_MS = 3000
MAX_BUILD_FAILURE_COUNT = 3
# A build that takes its coordinator down reports no failure, so the number of takeovers has a limit too.
MAX_BUILD_CLAIM_COUNT = 20
SIZE_GROUP_COUNT = 4
MAX_CLOCK_SKEW_MS = 5000
# An open round's time is recorded at this interval. A longer gap is an outage, and counts as MAX_TICK_MS.
TICK_MS, MAX_TICK_MS = 1000, 2000
# Lines from a scheduler to its build process: read the latest round's uploads as they arrive, or release them.
PREFETCH_COMMAND, IDLE_COMMAND = "prefetch", "idle"

_TRANSITIONS: dict[RoundState, tuple[RoundState, ...]] = {
    "open": ("sealed", "refused"),
    "sealed": ("held", "published", "refused"),
    "held": ("sealed", "refused"),
    "published": (),
    "refused": (),
}


class RoundAction(Enum):
    WAIT = auto()
    OPEN = auto()
    SEAL = auto()
    BUILD = auto()


@dataclass(frozen=True)
class RoundProgress:
    """The latest round. `has_pending_firm` is true while a firm that can upload has not done so."""

    round_id: int
    state: RoundState
    opened_ms: int
    remaining_ms: int
    build_lease_ms: int
    has_pending_firm: bool


@dataclass(frozen=True)
class RoundAge:
    round_id: int
    age_ms: float


class DeadlineTimer:
    """Measures on the monotonic clock for how long the open round's `remaining_ms` has had one value."""

    def __init__(self) -> None:
        self._key, self._start_time = (0, 0), 0.0

    def measure_remaining_ms(self, progress: RoundProgress, monotonic_time: float) -> int | None:
        """Return the value to record now, if any. The time up to now is spent even if recording it fails."""
        if (key := (progress.round_id, progress.remaining_ms)) != self._key:
            self._key, self._start_time = key, monotonic_time
        elapsed_ms = int(1000 * (monotonic_time - self._start_time))
        if elapsed_ms < min(TICK_MS, progress.remaining_ms):
            return None
        remaining_ms = progress.remaining_ms - min(elapsed_ms, MAX_TICK_MS)
        self._key, self._start_time = (progress.round_id, remaining_ms), monotonic_time
        return remaining_ms


class ScheduleTimer:
    """Times the latest round on the monotonic clock, so that a wrong wall clock does not open the next."""

    def __init__(self) -> None:
        self._round_id, self._opening_time, self._previous_time = 0, 0.0, -math.inf

    def measure_age(self, progress: RoundProgress | None, now_ms: int, monotonic_time: float) -> RoundAge | None:
        """Call this for each read of the store. `now_ms` only dates a round within the gap before its first read."""
        previous_time, self._previous_time = self._previous_time, monotonic_time
        if progress is None:
            return None
        if progress.round_id != self._round_id:
            self._round_id, age_ms = progress.round_id, now_ms - progress.opened_ms
            # Whatever the clocks say, the round opened between the previous read and this one.
            self._opening_time = min(max(monotonic_time - age_ms / 1000, previous_time), monotonic_time)
            if previous_time == -math.inf and progress.state != "open" and age_ms < -MAX_CLOCK_SKEW_MS:
                # A start in the future comes from a wrong clock. Each restart would postpone the next round again.
                self._opening_time = -math.inf
        return RoundAge(self._round_id, 1000 * (monotonic_time - self._opening_time))


def decide_round_action(
    progress: RoundProgress | None, schedule: Schedule | None, now_ms: int, age: RoundAge | None
) -> RoundAction:
    if progress is None:
        return RoundAction.WAIT if schedule is None else RoundAction.OPEN
    if progress.state == "open":
        return RoundAction.SEAL if progress.remaining_ms <= 0 or not progress.has_pending_firm else RoundAction.WAIT
    if progress.state == "sealed":
        return RoundAction.BUILD if has_lease_expired(progress.build_lease_ms, now_ms) else RoundAction.WAIT
    if progress.state == "held":
        return RoundAction.WAIT
    # Another coordinator may have opened the round since `age` was measured.
    age_ms = age.age_ms if age is not None and age.round_id == progress.round_id else 0
    is_due = schedule is not None and age_ms >= 1000 * schedule.interval_seconds
    return RoundAction.OPEN if is_due else RoundAction.WAIT


def has_elapsed(start_ms: int, duration_ms: float, now_ms: int) -> bool:
    """A start that is far in the future comes from a wrong clock. Waiting for it could stop the rounds for years."""
    return not -max(duration_ms, MAX_CLOCK_SKEW_MS) < now_ms - start_ms < duration_ms


def has_lease_expired(lease_end_ms: int, now_ms: int) -> bool:
    return has_elapsed(lease_end_ms - BUILD_LEASE_MS, BUILD_LEASE_MS, now_ms)


def is_unfinished(state: RoundState) -> bool:
    return bool(_TRANSITIONS[state])


def check_transition(round_id: int, state: RoundState, new_state: RoundState) -> None:
    if new_state not in _TRANSITIONS[state]:
        raise ConflictError(f"round_id={round_id} has state={state} and cannot become {new_state}")


def compute_credit(registered_weight: int, summarized_weight: int) -> int:
    """A firm counts for its registered weight, but for no more than its upload summarizes."""
    return min(registered_weight, summarized_weight)


def compute_weight_deficit(credited_weight: int, registered_weight: int) -> int:
    """Return the further credit that a round needs to publish. Integers make exactly 60% sufficient."""
    required_weight = -(-MIN_COVERAGE_PERCENT * registered_weight // 100)
    return max(0, required_weight - credited_weight)


def format_coverage(coverage: float) -> str:
    """Round down, so that a coverage just below the threshold does not print as the threshold."""
    return f"{int(1000 * Decimal(repr(coverage))) / 10:g}%"


def find_refusal_reason(participants: Sequence[Participant]) -> str | None:
    """Return why a round with these participants may not publish, or None if it may."""
    credited_weight = sum(entry.credited_weight for entry in participants)
    registered_weight = sum(entry.registered_weight for entry in participants)
    deficit = compute_weight_deficit(credited_weight, registered_weight)
    if deficit == 0:
        return None
    missing_count = sum(entry.upload_digest is None for entry in participants)
    coverage = format_coverage(credited_weight / registered_weight)
    return (
        f"coverage is {coverage} ({credited_weight:,} of {registered_weight:,} registered evaluations), "
        f"{deficit:,} short of {MIN_COVERAGE_PERCENT}%; {missing_count} of {len(participants)} firms did not upload"
    )


def compute_size_coverage(participants: Sequence[Participant]) -> tuple[SizeCoverage, ...]:
    """Return the coverage of each quartile of firms, smallest first."""
    ordered = sorted(participants, key=lambda entry: (entry.registered_weight, entry.firm_id))
    bounds = [len(ordered) * index // SIZE_GROUP_COUNT for index in range(SIZE_GROUP_COUNT + 1)]
    groups = [ordered[bounds[index] : bounds[index + 1]] for index in range(SIZE_GROUP_COUNT)]
    return tuple(
        SizeCoverage(
            min_weight=group[0].registered_weight,
            max_weight=group[-1].registered_weight,
            firm_count=len(group),
            upload_count=sum(entry.upload_digest is not None for entry in group),
            coverage=sum(entry.credited_weight for entry in group) / sum(entry.registered_weight for entry in group),
        )
        for group in groups
        if group
    )


def compute_manifest_digest(
    round_id: int, uploads: Sequence[Participant], reused_uploads: Sequence[ReusedUpload] = ()
) -> str:
    entries = sorted((entry.firm_id, entry.upload_digest, entry.credited_weight) for entry in uploads)
    reused_entries = sorted(map(msgspec.structs.astuple, reused_uploads))
    return compute_digest(msgspec.json.encode(("fedrouter manifest 1", round_id, entries, *reused_entries)))
