"""The settings of one routing node."""

import socket
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from numbers import Real
from pathlib import Path
from typing import Literal

import msgspec

from fedrouter.errors import InvalidInputError, check_type
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.caching import cached_property
from fedrouter.formats.credentials import Credentials, load_credentials
from fedrouter.formats.federation import ModelSpec, Name, parse_model_pool
from fedrouter.formats.files import BLEND_FILE_NAME


class RateWithFeedback(float):
    """An exploration rate that applies only while the node receives feedback. See journal/feedback-commit.md."""


DEFAULT_MAX_EXPLORATION_RATE = 0.02
DEFAULT_EXPLORATION_RATE = RateWithFeedback(0.02)
# Without `audit_size_mib`, a lone node's log may also take half of the space that is available to it.
_BASE_AUDIT_SIZE_MIB = 1024
DEFAULT_AUDIT_RETENTION_DAYS = 30
# For this long, a node keeps what makes late feedback cheap and complete: indexes, and blends that were in force.
FEEDBACK_WINDOW_SECONDS = 31 * 86400

# What happens to a decision that cannot be recorded: `drop` serves it and leaves a gap, and `block` refuses it.
AuditFailurePolicy = Literal["drop", "block"]


def get_default_name() -> str:
    return socket.gethostname()


def parse_stated_prices(prices: Iterable[ModelSpec]) -> tuple[ModelSpec, ...]:
    check_type("prices", prices, Iterable)
    # One at a time, because a gateway may have more upstreams than a pool has models.
    models = tuple(parse_model_pool([model])[0] for model in prices)
    for model in models:
        if model.input_price is None or model.output_price is None:
            raise InvalidInputError(f"prices has model={model.name!r} without both input_price and output_price")
    return models


@dataclass(frozen=True, kw_only=True)
class NodeSettings:
    """`docs/routing.md` describes each field under the name of its command-line option."""

    credentials: Credentials
    data_directory: Path
    credentials_path: Path | None = None  # Read again when the coordinator refuses the token.
    store_url: str | None = field(default=None, repr=False)
    name: str = field(default_factory=get_default_name)
    floor_directory: Path | None = None
    allowed_models: Collection[str] | None = None
    exploration_rate: float = DEFAULT_EXPLORATION_RATE
    max_exploration_rate: float = DEFAULT_MAX_EXPLORATION_RATE
    blend_path: Path | None = None
    prices: tuple[ModelSpec, ...] = ()  # What the firm pays. Only `Router` takes them.
    audit_size_mib: int | None = None
    audit_retention_days: int = DEFAULT_AUDIT_RETENTION_DAYS
    on_audit_failure: AuditFailurePolicy = "drop"
    # Off by default. It bounds the disk use and the age of stored queries, but deletes acknowledged evaluations,
    # which cannot be recomputed. Turn it on where old ones need not be uploaded. See journal/erasure-reach.md.
    feedback_retention_days: int | None = None
    # Nodes with the same secret accept feedback on each other's decisions.
    feedback_secret: bytes | None = field(default=None, repr=False)

    def __post_init__(self) -> None:
        _ = self.store  # Checks `store_url`.
        try:
            msgspec.convert(self.name, Name)
        except msgspec.ValidationError as error:
            raise InvalidInputError(f"name={self.name!r}, expected 1 to 128 printable characters") from error
        for name in ("exploration_rate", "max_exploration_rate"):
            check_type(name, getattr(self, name), Real)
        check_type("audit_size_mib", self.audit_size_mib, Real | None)
        check_type("allowed_models", self.allowed_models, Collection | None)
        for model in self.allowed_models or ():
            check_type("an entry of allowed_models", model, str)
        if isinstance(self.allowed_models, str) or (self.allowed_models is not None and not self.allowed_models):
            raise InvalidInputError(f"allowed_models={self.allowed_models!r}, expected a non-empty list of names")
        check_type("feedback_secret", self.feedback_secret, bytes | None)
        if self.feedback_secret and self.feedback_secret.isspace():
            raise InvalidInputError("feedback_secret holds only whitespace")
        if isinstance(self.exploration_rate, RateWithFeedback) and self.exploration_rate > self.max_exploration_rate:
            object.__setattr__(self, "exploration_rate", RateWithFeedback(self.max_exploration_rate))
        if not 0 <= self.exploration_rate <= min(self.max_exploration_rate, 1):
            raise InvalidInputError(
                f"exploration_rate={self.exploration_rate}, expected 0 to "
                f"max_exploration_rate={min(self.max_exploration_rate, 1)}"
            )
        if self.audit_size_mib is not None and self.audit_size_mib < 1:
            raise InvalidInputError(f"audit_size_mib={self.audit_size_mib}, expected >= 1")
        check_type("feedback_retention_days", self.feedback_retention_days, int | None)
        check_type("audit_retention_days", self.audit_retention_days, int)
        for name in ("audit_retention_days", "feedback_retention_days"):
            if (day_count := getattr(self, name)) is not None and not 1 <= day_count <= 36_500:
                raise InvalidInputError(f"{name}={day_count}, expected 1 to 36500")
        if self.on_audit_failure not in ("drop", "block"):
            raise InvalidInputError(f"on_audit_failure={self.on_audit_failure!r}, expected 'drop' or 'block'")

    @cached_property
    def store(self) -> FirmStore:
        return FirmStore(self.store_url, self.data_directory, self.credentials)

    def reload_credentials(self, current: Credentials) -> Credentials:
        """Take up a replaced token. Return `current` if the file is missing, incomplete or of another federation."""
        if self.credentials_path is not None:
            with suppress(InvalidInputError):
                if (credentials := load_credentials(self.credentials_path)).public_key == current.public_key:
                    return credentials
        return current

    def get_audit_size(self) -> int:
        """Return the bytes of audit records that the node keeps whatever its disk."""
        return (self.audit_size_mib or _BASE_AUDIT_SIZE_MIB) << 20

    def get_blend_path(self) -> Path:
        return self.blend_path or self.data_directory / BLEND_FILE_NAME
