"""Settings of one pass over a log."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal, get_args

from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import MAX_CENTROID_COUNT, MIN_CELL_SIZE, MIN_CENTROID_SIZE
from fedrouter.numerics.cores import count_usable_cores

_MAX_DEFAULT_THREAD_COUNT = 8
_DAY_MS = 86_400_000
# See `ReleaseSettings.rounds_max_age`.
AGE_STEP_MS = 3_600_000

RowIdentity = Literal["query_id", "timestamp", "embedding"]
# Called with the number of rows done and the estimated total, if known.
ProgressCallback = Callable[[int, int | None], None]


@dataclass(frozen=True, kw_only=True)
class ReleaseSettings:
    """Floors, the age limit and resource limits.

    `max_age_days` retires evidence by age, which follows drift sooner. It is off by default because rotating the log
    has the same effect, and a default would silently drop an archive. Set it for a log that is never rotated. See
    journal/release-ledger.md.

    With `rounds_max_age`, a maximum age of at least a day advances in whole hours, so evidence leaves up to an
    hour early. An upload sets it for a read-only log, so that a backup can try each limit that a round has had. See
    journal/bug-read-only-log-has-no-pass-time.md.

    `expired_round_count` is the number of uploads that repeat a released sum after a rotation has dropped its rows. By
    default, a log with routed rows has no limit, because they cannot replace those sums, and any other log has 0. See
    journal/expiring-logs.md.

    `accepted_embedding_space` is the firm's consent to the federation's new embedder: the name of its space. Only the
    first upload after a change needs it.

    `row_identity` states that this column identifies each row and is never rewritten. It overrides the log config.

    `append_only` states that no row is ever added again in a rewritten form. It overrides the log config, which
    overrides FEDROUTER_APPEND_ONLY=1. Without either statement, the rows added after the first release are held. See
    journal/append-only-logs.md.

    `thread_count` defaults to OMP_NUM_THREADS, or else to the available CPUs, at most 8. It does not affect results.
    """

    min_centroid_size: int = MIN_CENTROID_SIZE
    min_cell_size: int = MIN_CELL_SIZE
    max_centroid_count: int = MAX_CENTROID_COUNT
    queries_per_centroid: int = 40
    max_age_days: float | None = None
    rounds_max_age: bool | None = None
    expired_round_count: int | None = None
    accepted_embedding_space: str | None = None
    row_identity: RowIdentity | None = None
    append_only: bool | None = None
    thread_count: int | None = None
    report_progress: ProgressCallback | None = None

    def __post_init__(self) -> None:
        lower_bounds = {
            "min_centroid_size": MIN_CENTROID_SIZE,
            "min_cell_size": MIN_CELL_SIZE,
            "max_centroid_count": 1,
            "queries_per_centroid": 1,
            "expired_round_count": 0,
            "thread_count": 1,
        }
        for name, lower_bound in lower_bounds.items():
            value = getattr(self, name)
            if value is not None and value < lower_bound:
                raise InvalidInputError(f"{name}={value}, expected >= {lower_bound}")
        if self.max_centroid_count > MAX_CENTROID_COUNT:
            raise InvalidInputError(f"max_centroid_count={self.max_centroid_count}, expected <= {MAX_CENTROID_COUNT}")
        if self.row_identity not in (None, *get_args(RowIdentity)):
            raise InvalidInputError(f"row_identity={self.row_identity!r}, expected one of {get_args(RowIdentity)}")
        if self.max_age_days is not None and not 0 < self.max_age_days < 1e6:
            raise InvalidInputError(f"max_age_days={self.max_age_days}, expected above 0 and below 1000000")

    def get_min_time_ms(self, now_ms: int) -> int:
        """Return the Unix time before which a row is too old to be released."""
        if self.max_age_days is None:
            return 0
        step_end_ms = now_ms + -now_ms % AGE_STEP_MS if self.rounds_max_age and self.max_age_days >= 1 else now_ms
        return max(0, step_end_ms - round(self.max_age_days * _DAY_MS))

    def get_thread_count(self) -> int:
        requested = os.environ.get("OMP_NUM_THREADS", "")
        default = int(requested) if requested.isdecimal() else min(count_usable_cores(), _MAX_DEFAULT_THREAD_COUNT)
        return self.thread_count or max(default, 1)
