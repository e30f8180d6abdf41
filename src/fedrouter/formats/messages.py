"""JSON messages between the coordinator and the firms' clients and routing nodes."""

from collections.abc import Collection
from typing import Annotated

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.changes import Change
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import (
    DEFAULT_RUBRIC,
    MIN_CELL_SIZE,
    MIN_CENTROID_SIZE,
    Digest,
    EmbeddingSpace,
    ModelName,
    ModelSpec,
    Name,
    NonNegativeInteger,
    get_time_ms,
)
from fedrouter.formats.proofs import Receipt, TableOrigin, TableProof

# Every request of a member states the protocol version in this header. A request without it has version 1.
PROTOCOL_HEADER_NAME = "fedrouter-protocol"
PROTOCOL_VERSION = 3
TIME_HEADER_NAME = "fedrouter-time-ms"  # The sender's wall clock, which confirms the time of an undated price.
PROTOCOL_HEADERS = {PROTOCOL_HEADER_NAME: str(PROTOCOL_VERSION)}
# In the reply to `GET /healthz`, so that a URL can be checked before it receives a token.
PUBLIC_KEY_HEADER_NAME = "fedrouter-public-key"
# Eight times the largest pool. It includes lifted blocks, without which an old copy would restore them.
MAX_BLOCK_COUNT = 4096
MAX_WAIT_SECONDS = 55.0
HEARTBEAT_SECONDS = 1.0
# A newline every HEARTBEAT_SECONDS, and then the JSON of a PollReply, a compressed table or a table patch.
POLL_STREAM_MEDIA_TYPE = "application/x-fedrouter-poll"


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
    `recovery_identifier` differs after each recovery from a restore.
    `rubric` tells graders how to score.
    """

    embedding_space: EmbeddingSpace
    models: tuple[ModelSpec, ...]
    min_centroid_size: int = MIN_CENTROID_SIZE
    min_cell_size: int = MIN_CELL_SIZE
    open_round: OpenRound | None = None
    table_version: int | None = None
    table_digest: str | None = None
    ledger_sequence: int = 0
    ledger_digest: str = ""
    is_ledger_restored: bool = False
    latest_receipt: Receipt | None = None
    rubric: str = DEFAULT_RUBRIC
    discarded_periods: tuple[tuple[int, int], ...] = ()  # Half-open ranges of table versions that uploads omit.
    embedder: EmbedderSpec | None = None
    tasks: tuple[str, ...] = ()
    recovery_identifier: int = 0


class Progress(msgspec.Struct, frozen=True):
    """The latest round, in any state, and the latest table. Each is 0 if there is none."""

    round_id: int = 0
    table_version: int = 0


class ProgressPoll(msgspec.Struct, frozen=True):
    """Body of `POST /v1/progress`. The reply is the Progress, once it differs from `known` or after `wait_seconds`."""

    known: Progress
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]


class AcknowledgedUpload(msgspec.Struct, frozen=True):
    """An entry of the reply to `GET /v1/receipts`, with what a client needs to compute that upload again.

    `table_version` was in force when the round opened, and `later_table_versions` were published until `end_ms`, the
    time at which it was sealed or else ends.
    """

    receipt: Receipt
    models: tuple[ModelSpec, ...]
    table_version: int | None
    end_ms: int
    later_table_versions: tuple[int, ...] = ()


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


class RepeatedUpload(msgspec.Struct, frozen=True):
    """Body of `POST /v1/rounds/{round_id}/upload`: the summary that `latest_receipt` acknowledges, for this round.

    With the round's ID and these two fields, it must have `upload_digest`. Otherwise the request fails with code
    `upload_missing`, and the firm sends the bytes.
    """

    ledger_sequence: NonNegativeInteger
    latest_receipt: Receipt
    upload_digest: Digest


class Block(msgspec.Struct, frozen=True, order=True):
    """The latest `router block` or `router unblock` of one model on one node."""

    change_time_ms: NonNegativeInteger
    is_blocked: bool


# Merged lists can exceed MAX_BLOCK_COUNT, and must still decode.
Blocks = dict[ModelName, Block]


def merge_blocks(*copies: Blocks) -> Blocks:
    """Return the latest entry of each model. Of two with the same time, the block counts."""
    return dict(sorted(entry for blocks in copies for entry in blocks.items()))


def get_blocked_models(blocks: Blocks) -> frozenset[str]:
    return frozenset(model for model, block in blocks.items() if block.is_blocked)


def change_blocks(blocks: Blocks, added_models: Collection[str], removed_models: Collection[str]) -> Blocks:
    """Return `blocks` with entries for these models that are later than all others, whatever the clock says."""
    if unknown_models := sorted(set(removed_models) - (old_models := get_blocked_models(blocks))):
        raise InvalidInputError(f"models={unknown_models} are not blocked, expected some of {sorted(old_models)}")
    time_ms = max([get_time_ms(), *(block.change_time_ms + 1 for block in blocks.values())])
    changes = {model: Block(time_ms, model not in removed_models) for model in (*added_models, *removed_models)}
    if (model_count := len(blocks | changes)) > max(len(blocks), MAX_BLOCK_COUNT):
        raise InvalidInputError(f"{model_count} models would ever have been blocked, expected <= {MAX_BLOCK_COUNT}")
    return blocks | changes


class NodeState(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What a node holds besides its table. `node_id` tells apart the nodes of one credential.

    `change_digest` identifies its copy of the change log. `is_starting` means that it cannot tell whether its disk is
    current. `has_table` means that it holds the bytes of `served_table`, so it can upload them or apply a delta.
    With `accepts_patch` too, a new table may come as its difference from that one.
    """

    node_id: Name
    change_digest: str = ""
    blocks: Blocks = {}
    is_starting: bool = False
    has_table: bool = False
    accepts_patch: bool = False


class TablePoll(msgspec.Struct, frozen=True):
    """Body of `POST /v1/tables/poll`.

    The reply is a PollReply, a stream of POLL_STREAM_MEDIA_TYPE, or 204. To a node that `is_starting`, 204 confirms
    that no table after `served_table` was published before the request arrived.
    """

    node_name: Name
    served_table: TableProof | None
    wait_seconds: float
    node: NodeState


class NodeId(msgspec.Struct, frozen=True):
    node_id: Annotated[str, msgspec.Meta(pattern=r"^[^\x00-\x1f]{0,128}\Z")] = ""


class OutdatedPoll(msgspec.Struct, frozen=True):
    """The fields that a poll has in every protocol version, so that the operator can find its sender."""

    node_name: Name
    served_table: TableProof | None = None
    node: NodeId | None = None


class TableDelta(msgspec.Struct, frozen=True):
    """The table with `proof`, which has the estimates of the served table for `models`."""

    proof: TableProof
    models: tuple[ModelSpec, ...]
    parent_digest: str
    origin: TableOrigin | None = None


class PollReply(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What the node lacks, and what the store lacks.

    `changes` continue the node's change log. `needs_changes` and `needs_table` ask for `POST /v1/changes` and
    `POST /v1/tables`. Unlike a 204, an empty reply confirms nothing.
    """

    changes: tuple[Change, ...] = ()
    blocks: Blocks = {}
    delta: TableDelta | None = None
    needs_changes: bool = False
    needs_table: bool = False
