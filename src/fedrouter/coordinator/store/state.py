"""The federation's settings and flags, and their form as keys of the change log. Free of I/O."""

from typing import Any

import msgspec

from fedrouter.coordinator.rounds.rules import RoundClock
from fedrouter.errors import ConflictError, RetryLaterError
from fedrouter.formats.admin_messages import Schedule
from fedrouter.formats.changes import Change
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import DEFAULT_RUBRIC, MIN_CELL_SIZE, MIN_CENTROID_SIZE, EmbeddingSpace, ModelSpec

# The fields under each key change together.
_SETTING_FIELDS = {
    "embedder": ("embedding_space", "embedder"),
    **{name: (name,) for name in ("min_centroid_size", "min_cell_size", "retained_round_count", "rubric", "schedule")},
}
_MODEL_FIELDS = {
    "context": ("context_tokens",),
    "price": ("price_changes", "input_price", "output_price", "cached_input_price"),
}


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
    rubric: str = DEFAULT_RUBRIC
    schedule: Schedule | None = None
    # Random values that change with any credential, with the change log and with any node's blocks.
    member_revision: str = ""
    change_revision: str = ""
    block_revision: str = ""
    restore_alarm: str | None = None
    identifier_floor: int = 0  # The highest identifier that this store or a lost one is known to have issued.
    identifier_floor_ms: int = 0  # When `identifier_floor` was set.
    recovered_identifier: int = 0  # Unknown proofs up to this one predate the last recovery, and raise no alarm.
    removal_round_id: int = 0  # Tables of rounds up to this one may hold a removed firm's evidence.
    created_ms: int = 0
    started_ms: int = 0  # The latest start of a coordinator, which no restore of the store can follow unnoticed.
    recovered_ms: int = 0
    # When the latest wait for the nodes began, and the time of the last poll before that.
    catch_up_ms: int = 0
    catch_up_poll_ms: int = 0
    round_clock: RoundClock | None = None  # None asks a coordinator that knows the open round's age to record it.
    round_opening: tuple[int, int] | None = None  # A round ID, and its opening in ms on the PostgreSQL server's clock.
    key_chain: bytes = b""  # Of the latest key that has signed a table or a change.
    # Of the earliest key whose signature proves a loss; None stands for `key_chain`. It lags behind `key_chain` on a
    # store that was restored to a time before a rotation, until a copy of the change log returns that rotation.
    trusted_key_chain: bytes | None = None
    is_upgrade_pending: bool = False  # Whether a coordinator of release 0.2 may still be running.

    def check_alarm(self) -> None:
        if self.restore_alarm is not None:
            raise RestoreDetectedError(self.restore_alarm)

    def get_trusted_key_chain(self) -> bytes:
        return self.key_chain if self.trusted_key_chain is None else self.trusted_key_chain

    def check_upgrade_finished(self) -> None:
        if self.is_upgrade_pending:
            raise ConflictError("upgrade every coordinator and run `fedrouter admin finish-upgrade` first")

    def get_logged_values(self) -> dict[str, Any]:
        """Return the part of the state that a restore must not undo, by its key in the change log."""
        values: dict[str, Any] = {f"setting {key}": _get_fields(self, names) for key, names in _SETTING_FIELDS.items()}
        for model in (*self.models, *self.retired_models):
            values[f"model {model.name} retired"] = model in self.retired_models
            values |= {f"model {model.name} {key}": _get_fields(model, names) for key, names in _MODEL_FIELDS.items()}
        return values

    def apply_change(self, change: Change) -> "FederationState":
        """Return the state in which `get_logged_values` has the value of `change`."""
        (kind, name, *_), value = change.key.split(), msgspec.json.decode(change.value)
        if kind == "setting":
            return msgspec.convert(msgspec.to_builtins(self) | value, FederationState)
        specs = {model.name: model for model in (*self.models, *self.retired_models)}
        is_retired = {model.name: True for model in self.retired_models}
        model = specs.setdefault(name, ModelSpec(name))
        if isinstance(value, bool):
            is_retired[name] = value
        else:
            specs[name] = msgspec.convert(msgspec.to_builtins(model) | value, ModelSpec)
        return msgspec.structs.replace(
            self,
            models=tuple(model for model in specs.values() if not is_retired.get(model.name)),
            retired_models=tuple(model for model in specs.values() if is_retired.get(model.name)),
        )


def _get_fields(source: object, names: tuple[str, ...]) -> dict[str, Any]:
    return {name: getattr(source, name) for name in names}
