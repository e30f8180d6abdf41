"""The federation's settings and flags. Free of I/O."""

from typing import Any

import msgspec

from fedrouter.errors import RetryLaterError
from fedrouter.formats.admin_messages import Schedule
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import DEFAULT_RUBRIC, MIN_CELL_SIZE, MIN_CENTROID_SIZE, EmbeddingSpace, ModelSpec

# A round's uploads depend on these, so one that returns late refuses the unfinished round.
ROUND_FIELDS = ("embedding_space", "embedder", "min_centroid_size", "min_cell_size", "rubric")
_BASELINE_FIELDS = (
    *ROUND_FIELDS, "models", "retired_models", "retained_round_count", "history_days", "schedule", "discarded_periods",
    "tasks",
)  # fmt: skip


class RestoreDetectedError(RetryLaterError):
    """The store is older than something it signed, and stays frozen until `admin recover`."""

    code = "restore_detected"

    def __init__(self, evidence: str) -> None:
        super().__init__(f"the store was restored ({evidence}); the operator must run `fedrouter admin recover`")


class FederationState(msgspec.Struct, frozen=True, kw_only=True):
    embedding_space: EmbeddingSpace
    embedder: EmbedderSpec | None = None
    models: tuple[ModelSpec, ...]
    retired_models: tuple[ModelSpec, ...] = ()
    min_centroid_size: int = MIN_CENTROID_SIZE
    min_cell_size: int = MIN_CELL_SIZE
    retained_round_count: int = 3
    history_days: int = 35  # Above the default retention of audit logs, whose replay may download their tables.
    rubric: str = DEFAULT_RUBRIC
    tasks: tuple[str, ...] = ()
    schedule: Schedule | None = None
    discarded_periods: tuple[tuple[int, int], ...] = ()  # Half-open ranges of table versions that uploads omit.
    # Random values that change with the change log and with any node's blocks.
    change_revision: str = ""
    block_revision: str = ""
    restore_alarm: str | None = None
    identifier_floor: int = 0  # The highest identifier that this store or a lost one is known to have issued.
    identifier_floor_ms: int = 0  # When `identifier_floor` was set.
    recovered_identifier: int = 0  # Unknown proofs up to this one predate the last recovery, and raise no alarm.
    history_start: int = 0  # Earlier rounds and tables are deleted, so their proofs raise no alarm either.
    removal_round_id: int = 0  # Tables of rounds up to this one may hold a removed firm's evidence.
    created_ms: int = 0
    uptime_ms: int = 0  # For how long any coordinator has run, by monotonic clocks. Retention counts this time.
    started_ms: int = 0  # The latest start of a coordinator, which no restore of the store can follow unnoticed.
    recovered_ms: int = 0
    # When the latest wait for the nodes began, and the time of the last poll before that.
    catch_up_ms: int = 0
    catch_up_poll_ms: int = 0
    key_chain: bytes = b""  # Of the latest key that has signed a table or a change.
    # Of the earliest key whose signature proves a loss; None stands for `key_chain`. It lags behind `key_chain` on a
    # store that was restored to a time before a rotation, until a copy of the change log returns that rotation.
    trusted_key_chain: bytes | None = None

    def check_alarm(self) -> None:
        if self.restore_alarm is not None:
            raise RestoreDetectedError(self.restore_alarm)

    def get_known_models(self) -> dict[str, ModelSpec]:
        return {model.name: model for model in (*self.retired_models, *self.models)}

    def get_trusted_key_chain(self) -> bytes:
        return self.key_chain if self.trusted_key_chain is None else self.trusted_key_chain

    def get_baseline_fields(self) -> dict[str, Any]:
        """Return the part of the state that only commands change."""
        return {name: getattr(self, name) for name in _BASELINE_FIELDS}
