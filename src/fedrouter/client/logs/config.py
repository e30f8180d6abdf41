"""The log config: one TOML file with every import setting."""

import codecs
import math
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedrouter.client.settings import RowIdentity
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.formats.federation import Name
from fedrouter.formats.files import PathLike
from fedrouter.formats.identifiers import IdentifierKind, parse_identifier, remove_number_format
from fedrouter.formats.settings_files import load_settings_file

MAX_COST_USD = 1000.0

Role = Literal[
    "embedding",
    "model",
    "quality",
    "cost",
    "query_id",
    "timestamp",
    "query",
    "client",
    "matter",
    "embedding_space",
    "input_tokens",
    "cached_tokens",
    "output_tokens",
    "reasoning_tokens",
    "task",
    "table_version",
    "is_exploration",
    "expected_quality",
    "expected_cost",
]


class Exclusions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Clients and matters whose rows are never used. Without `unlabeled_rows`, a row with no label stops the read."""

    clients: tuple[str | int, ...] = ()
    matters: tuple[str | int, ...] = ()
    unlabeled_rows: Literal["exclude", "keep"] | None = None

    def get_labels(self) -> dict[IdentifierKind, list[str]]:
        """Return the entries of each kind that has any."""
        labels: dict[IdentifierKind, tuple[str | int, ...]] = {"client": self.clients, "matter": self.matters}
        return {kind: list(map(str, values)) for kind, values in labels.items() if values}

    def list_hashes(self) -> list[int]:
        """Return every stored form of the entries."""
        return sorted(
            digest
            for kind, labels in self.get_labels().items()
            for label in {*labels, *map(remove_number_format, labels)}
            for _, digest in parse_identifier(kind, label)
        )


class JoinSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A second file whose rows belong to the log rows where `log_key` equals `key`.

    `path` is optional only for the scores of a Langfuse export. `name` selects one score of a file that has several.
    """

    path: Path | None = None
    key: str | None = None
    log_key: str | None = None
    column: str | None = None
    name: str | None = None


class LogConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Import settings; docs/logs.md describes each. The defaults read the standard columns."""

    format_version: Literal[1] = 1
    preset: Literal["litellm", "langfuse"] | None = None
    embedding_space: Name | None = None
    row_identity: RowIdentity | None = None
    append_only: bool | None = None
    score_range: tuple[float, float] = (0.0, 1.0)
    placeholder_scores: tuple[float, ...] = ()
    trusts_scores: bool = False
    cost_factor: Annotated[float, msgspec.Meta(ge=1e-12, le=1e6)] = 1.0
    timestamp_format: str | None = None
    encoding: str = "utf-8"
    max_invalid_rows: Annotated[int, msgspec.Meta(ge=0)] = 0
    feedback_paths: tuple[Path, ...] = ()
    cache_directory: Path | None = None
    party_list: Path | None = None
    columns: dict[Role, str] = {}
    aliases: dict[str, str] = {}
    default_costs: dict[str, Annotated[float, msgspec.Meta(ge=0, le=MAX_COST_USD)]] = {}
    paid_shares: dict[str, Annotated[float, msgspec.Meta(ge=0.001, le=1)]] = {}
    exclude: Exclusions = Exclusions()
    scores: JoinSettings | None = None
    embeddings: JoinSettings | None = None
    embedder: EmbedderSettings | None = None

    def __post_init__(self) -> None:
        try:
            codecs.lookup(self.encoding)
        except LookupError:
            raise ValueError(f"encoding={self.encoding!r} is unknown") from None
        worst_score, best_score = self.score_range
        if worst_score == best_score or not math.isfinite(best_score - worst_score):
            raise ValueError(f"score_range={list(self.score_range)}, expected two different numbers [worst, best]")
        if self.embeddings and self.embeddings.path is None:
            raise ValueError("[embeddings] has no path")
        if self.scores and self.scores.path is None and self.preset != "langfuse":
            raise ValueError("[scores] has no path")
        if self.embeddings and self.embedder:
            raise ValueError("[embeddings] and [embedder] are both set, expected at most one")


def load_log_config(path: PathLike) -> LogConfig:
    """Read a log config. Relative paths in it are relative to its directory."""
    return load_settings_file(path, LogConfig, "log config", "omit --log-config to use the defaults")
