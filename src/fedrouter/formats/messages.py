"""JSON messages between the coordinator and the firms' clients and routing nodes."""

import msgspec

from fedrouter.formats.federation import (
    DEFAULT_RUBRIC,
    MIN_CELL_SIZE,
    MIN_CENTROID_SIZE,
    Digest,
    EmbeddingSpace,
    ModelSpec,
    Name,
    NonNegativeInteger,
)
from fedrouter.formats.proofs import Receipt, TableProof


class ErrorDetail(msgspec.Struct, frozen=True):
    code: str
    message: str


class ErrorReply(msgspec.Struct, frozen=True):
    """The body of every HTTP error, from the coordinator and from routing nodes."""

    error: ErrorDetail


class OpenRound(msgspec.Struct, frozen=True):
    """The round that accepts uploads, with the model pool frozen at its opening."""

    round_id: int
    deadline_ms: int
    models: tuple[ModelSpec, ...]


class FederationStatus(msgspec.Struct, frozen=True, kw_only=True):
    """Reply to `GET /v1/federation`. `ledger_sequence` and `latest_receipt` are those of the calling firm.

    `is_ledger_restored` means that `ledger_sequence` comes from a restored store, and may be too low.
    `summary_format_version` is the highest that every coordinator accepts. `rubric` tells graders how to score.
    """

    embedding_space: EmbeddingSpace
    models: tuple[ModelSpec, ...]
    min_centroid_size: int = MIN_CENTROID_SIZE
    min_cell_size: int = MIN_CELL_SIZE
    open_round: OpenRound | None = None
    table_version: int | None = None
    ledger_sequence: int = 0
    ledger_digest: str = ""
    is_ledger_restored: bool = False
    latest_receipt: Receipt | None = None
    summary_format_version: int = 1
    rubric: str = DEFAULT_RUBRIC


class LedgerAdvance(msgspec.Struct, frozen=True):
    """Body of `POST /v1/ledger`: compare and set the calling firm's ledger sequence number.

    It succeeds if the stored number is `expected_sequence` and `new_sequence` is larger, or if the stored pair is
    already (`new_sequence`, `ledger_digest`). Otherwise it fails with code `ledger_conflict`. After enrolment and
    after `admin recover`, one advance may start above the stored number. `latest_receipt` reveals a restored store.
    """

    expected_sequence: NonNegativeInteger
    new_sequence: NonNegativeInteger
    ledger_digest: Digest
    latest_receipt: Receipt | None = None


class TablePoll(msgspec.Struct, frozen=True):
    """Body of `POST /v1/tables/poll`.

    The reply is 200 with the bytes of the latest table once its version exceeds that of `served_table`, or 204
    after `wait_seconds`. A 204 confirms that no newer table was published before the request arrived.
    """

    node_name: Name
    served_table: TableProof | None = None
    wait_seconds: float = 0.0
