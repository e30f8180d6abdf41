"""The admin API: its JSON messages, and the operations that the coordinator and `AdminClient` share."""

from dataclasses import dataclass
from typing import Annotated, Any, Generic, Literal, TypeVar

import msgspec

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
    TokenPrice,
)
from fedrouter.formats.tasks import TaskList

RequestT = TypeVar("RequestT")
ReplyT = TypeVar("ReplyT")

DEFAULT_DEADLINE_SECONDS = 3600.0
DEFAULT_GRACE_SECONDS = 7 * 86400.0
MAX_SAMPLE_WEIGHT = 10**11
MAX_MEMBER_COUNT = 50_000
MAX_HISTORY_DAYS = 36_500

SampleWeight = Annotated[int, msgspec.Meta(ge=1, le=MAX_SAMPLE_WEIGHT)]
Seconds = Annotated[float, msgspec.Meta(gt=0, le=366 * 86400)]
TokenCount = Annotated[int, msgspec.Meta(ge=1, le=2**31 - 1)]
RoundState = Literal["open", "sealed", "held", "published", "refused"]
MemberRole = Literal["firm", "node", "admin"]
MemberState = Literal["active", "revoked", "removed"]
NodeStatus = Literal["current", "lagging", "waiting", "silent", "refused", "outdated"]


class Request(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A request without parameters."""


class NewMember(Request, frozen=True):
    """`token_digest` is the SHA-256 of a token that the caller generated.

    Only a firm has a `sample_weight`. A node credential may name the `firm` that it belongs to.
    """

    role: MemberRole
    name: Name
    token_digest: Digest
    sample_weight: SampleWeight | None = None
    firm: Name | None = None


class NewMembers(Request, frozen=True):
    members: Annotated[tuple[NewMember, ...], msgspec.Meta(min_length=1, max_length=MAX_MEMBER_COUNT)]


class MemberName(Request, frozen=True):
    role: MemberRole
    name: Name


class NewToken(MemberName, frozen=True):
    """The old token can still read tables for `grace_seconds`, and can do nothing else."""

    token_digest: Digest
    grace_seconds: Annotated[float, msgspec.Meta(ge=0, le=366 * 86400)] = DEFAULT_GRACE_SECONDS


class NewEmbeddingSpace(Request, frozen=True):
    """Without `embedder`, members bring their own vectors. Its files must have been uploaded."""

    embedding_space: EmbeddingSpace
    embedder: EmbedderSpec | None = None


class WeightChange(Request, frozen=True):
    name: Name
    sample_weight: SampleWeight


class ModelSelector(Request, frozen=True):
    name: ModelName


class NewModel(ModelSelector, frozen=True):
    context_tokens: TokenCount | None = None
    input_price: TokenPrice | None = None
    output_price: TokenPrice | None = None
    cached_input_price: TokenPrice | None = None
    confirm: bool = False  # Accepts an implausible price.
    family: ModelName | None = None
    effort: ModelName | None = None


class NewFamily(ModelSelector, frozen=True):
    family: ModelName | None = None
    effort: ModelName | None = None


class NewContextSize(ModelSelector, frozen=True):
    context_tokens: TokenCount


class NewPrice(ModelSelector, frozen=True):
    """Gives list prices, or a `factor` on the price at registration. `effective_time_ms` defaults to now."""

    factor: Annotated[float, msgspec.Meta(ge=1e-6, le=1e6)] | None = None
    effective_time_ms: NonNegativeInteger | None = None
    input_price: TokenPrice | None = None
    output_price: TokenPrice | None = None
    cached_input_price: TokenPrice | None = None
    confirm: bool = False  # Accepts an implausible price.


class PoolRequest(Request, frozen=True):
    """The request of one change of the pool."""

    add: NewModel | None = None
    retire: ModelSelector | None = None
    set_price: NewPrice | None = None


class NewRound(Request, frozen=True):
    deadline_seconds: Seconds = DEFAULT_DEADLINE_SECONDS


class DeletedUploads(msgspec.Struct, frozen=True):
    deleted_upload_count: int


class RoundSelector(Request, frozen=True):
    """Without `round_id`, selects the latest round."""

    round_id: NonNegativeInteger | None = None


class TableSelector(Request, frozen=True):
    version: NonNegativeInteger


class Rejection(RoundSelector, frozen=True):
    """With `discard_periods`, later uploads omit the rows since the table in force was built."""

    discard_periods: bool = False


class Rollback(TableSelector, frozen=True):
    """With `discard_periods`, later uploads omit the rows from between that table's build and the rollback."""

    discard_periods: bool = False


class Page(Request, frozen=True):
    """Selects the latest `limit` entries."""

    limit: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 50


class Schedule(Request, frozen=True):
    """Opens a round every `interval_seconds`, or as soon after that as the previous one has ended."""

    interval_seconds: Seconds
    deadline_seconds: Seconds


class ScheduleChange(Request, frozen=True):
    schedule: Schedule | None


class SettingsChange(Request, frozen=True):
    """A null field keeps its value."""

    min_centroid_size: Annotated[int, msgspec.Meta(ge=MIN_CENTROID_SIZE, le=10**6)] | None = None
    min_cell_size: Annotated[int, msgspec.Meta(ge=MIN_CELL_SIZE, le=10**6)] | None = None
    retained_round_count: Annotated[int, msgspec.Meta(ge=0, le=10**6)] | None = None
    rubric: Annotated[str, msgspec.Meta(min_length=1, max_length=8000)] | None = None
    tasks: TaskList | None = None
    history_days: Annotated[int, msgspec.Meta(ge=1, le=MAX_HISTORY_DAYS)] | None = None


class UrlChange(Request, frozen=True):
    """Adds a coordinator's URL for all members, or removes one."""

    url: Annotated[str, msgspec.Meta(max_length=500)]
    is_removed: bool = False


class Member(msgspec.Struct, frozen=True):
    """`is_outdated` means that the latest request of the firm's client had another protocol version."""

    name: str
    state: MemberState
    sample_weight: int
    latest_round_id: int | None
    is_outdated: bool = False


class NodeFirm(msgspec.Struct, frozen=True):
    """`firm` is null if the credential names none, was removed or is not enrolled."""

    firm: str | None


class Enrolment(msgspec.Struct, frozen=True):
    """`existing_count` members were already active with the same token. Only their weights were set."""

    added_count: int
    existing_count: int


class PoolChange(msgspec.Struct, frozen=True):
    """`table_version` is the table that carries the change, or null if no table exists yet."""

    models: tuple[ModelSpec, ...]
    table_version: int | None


class PoolPreview(msgspec.Struct, frozen=True):
    """`effect` has the fields of `table diff`, if the change would publish. `warnings` name implausible prices."""

    models: tuple[ModelSpec, ...]
    effect: dict[str, Any] | None
    warnings: tuple[str, ...]


class Participant(msgspec.Struct, frozen=True):
    """A firm that was registered when the round opened. `upload_digest` is null if it has not uploaded."""

    firm_id: str
    registered_weight: int
    credited_weight: int
    upload_digest: str | None


class ReusedUpload(msgspec.Struct, frozen=True):
    """An absent firm's latest upload, from the earlier round `round_id`. It earns no coverage."""

    firm_id: str
    round_id: int
    upload_digest: str


class Manifest(msgspec.Struct, frozen=True):
    """The acknowledged uploads of a round and, once its table is built, the `reused_uploads` that the table also holds.

    The round's table carries `manifest_digest`.
    """

    round_id: int
    manifest_digest: str
    uploads: tuple[Participant, ...]
    reused_uploads: tuple[ReusedUpload, ...] = ()


class SizeCoverage(msgspec.Struct, frozen=True):
    """Coverage within one quartile of the firms, ordered by registered weight."""

    min_weight: int
    max_weight: int
    firm_count: int
    upload_count: int
    coverage: float


class FirmWeight(msgspec.Struct, frozen=True):
    """`reused_round_id` is the round of the upload that represents an absent firm in the table."""

    name: str
    registered_weight: int
    credited_weight: int
    state: MemberState = "active"
    reused_round_id: int | None = None


class ChangedModel(msgspec.Struct, frozen=True):
    """`size` is in quality points or relative cost (0.5 is +50%), on `query_share` of the queries.

    `is_new` means that no earlier table reported the change.
    """

    model: str
    metric: str
    size: float
    query_share: float
    is_new: bool


class FlaggedFirm(msgspec.Struct, frozen=True):
    name: str
    reason: str


class RoundOverview(msgspec.Struct, frozen=True, kw_only=True):
    """`coverage` is `credited_weight / registered_weight`."""

    round_id: int
    state: RoundState
    coverage: float
    upload_count: int
    firm_count: int
    credited_weight: int
    registered_weight: int
    table_version: int | None
    refusal_reason: str | None
    opened_ms: int
    deadline_ms: int
    sealed_ms: int | None
    finished_ms: int | None
    hold_reason: str | None = None

    @property
    def is_finished(self) -> bool:
        return self.state in ("published", "refused")


class RoundReport(RoundOverview, frozen=True, kw_only=True):
    """`weight_deficit` is the further weight needed to publish. Firms are listed by uncredited weight."""

    firm_coverage: float
    weight_deficit: int
    models: tuple[str, ...]
    coverage_by_size: tuple[SizeCoverage, ...]
    flagged_firms: tuple[FlaggedFirm, ...]
    partly_credited_firms: tuple[FirmWeight, ...]
    missing_firms: tuple[FirmWeight, ...]
    changed_models: tuple[ChangedModel, ...] = ()
    provisional_models: tuple[str, ...] = ()  # Their estimates in the round's table rest on few firms.
    approved_by: str | None = None


class TableRecord(msgspec.Struct, frozen=True):
    """`round_id` is the round whose uploads the content comes from."""

    version: int
    published_ms: int
    cause: str
    round_id: int
    model_count: int
    region_count: int
    size_bytes: int
    digest: str


class NodeRecord(msgspec.Struct, frozen=True):
    """`member_name` names the credential that the node polls with. A silent node has not polled for 3 minutes.

    A waiting node polls, but no table exists yet. A refused node's token is revoked. An outdated node has another
    protocol version, and gets no table. `token_expires_ms` is set while the node uses a replaced token.
    """

    member_name: str
    node_name: str
    table_version: int | None
    state: NodeStatus
    table_age_seconds: float | None
    poll_age_seconds: float
    firm: str | None = None
    node_id: str = ""
    token_expires_ms: int | None = None


class FederationReport(msgspec.Struct, frozen=True, kw_only=True):
    """`restore_alarm` gives the evidence of a restore. Nothing is published while it is set."""

    restore_alarm: str | None
    embedding_space: EmbeddingSpace
    models: tuple[ModelSpec, ...]
    min_centroid_size: int
    min_cell_size: int
    retained_round_count: int
    history_days: int
    schedule: Schedule | None
    firm_count: int
    latest_round: RoundOverview | None
    latest_table: TableRecord | None
    rubric: str = DEFAULT_RUBRIC
    embedder: EmbedderSpec | None = None
    discarded_periods: tuple[tuple[int, int], ...] = ()
    key_rotation_count: int = 0
    key_chain: bytes = b""
    tasks: tuple[str, ...] = ()


class HistoryEntry(msgspec.Struct, frozen=True):
    """A command of the change log, or an action on a round. `operator` is empty if it predates operators' names."""

    version: int
    time_ms: int
    operator: str
    command: str


class Recovery(msgspec.Struct, frozen=True):
    """`adopted` lists what the store got back from members, and `unverified` what may still be lost.

    The store lacks files of `incomplete_embedders`, which the settings or the latest table name.
    """

    cleared_alarm: str | None
    refused_round_id: int | None
    table_version: int | None
    adopted: tuple[str, ...] = ()
    unverified: tuple[str, ...] = ()
    incomplete_embedders: tuple[EmbedderSpec, ...] = ()


@dataclass(frozen=True)
class Operation(Generic[RequestT, ReplyT]):
    """`POST /v1/admin/<name>` with a JSON body."""

    name: str
    request_type: type[RequestT]
    reply_type: type[ReplyT]

    @property
    def path(self) -> str:
        return f"/v1/admin/{self.name}"


FILES_PATH = "/v1/admin/files"
GET_STATUS = Operation("status", Request, FederationReport)
CHANGE_SETTINGS = Operation("settings/change", SettingsChange, FederationReport)
RECOVER = Operation("recover", Request, Recovery)
LIST_HISTORY = Operation("history", Page, list[HistoryEntry])
CHANGE_URL = Operation("urls/change", UrlChange, FederationReport)
CHANGE_EMBEDDER = Operation("embedder/change", NewEmbeddingSpace, FederationReport)
ADD_MEMBERS = Operation("members/add", NewMembers, Enrolment)
REPLACE_TOKEN = Operation("members/replace-token", NewToken, Member)
REVOKE_MEMBER = Operation("members/revoke", MemberName, Member)
REMOVE_MEMBER = Operation("members/remove", MemberName, Member)
LIST_FIRMS = Operation("firms/list", Request, list[Member])
LIST_OPERATORS = Operation("operators/list", Request, list[Member])
SET_WEIGHT = Operation("firms/set-weight", WeightChange, Member)
ADD_MODEL = Operation("models/add", NewModel, PoolChange)
RETIRE_MODEL = Operation("models/retire", ModelSelector, PoolChange)
SET_PRICE = Operation("models/set-price", NewPrice, PoolChange)
PREVIEW_POOL = Operation("models/preview", PoolRequest, PoolPreview)
SET_FAMILY = Operation("models/set-family", NewFamily, PoolChange)
SET_CONTEXT_SIZE = Operation("models/set-context", NewContextSize, PoolChange)
OPEN_ROUND = Operation("rounds/open", NewRound, RoundReport)
SEAL_ROUND = Operation("rounds/seal", RoundSelector, RoundReport)
CANCEL_ROUND = Operation("rounds/cancel", RoundSelector, RoundReport)
DELETE_UPLOADS = Operation("rounds/delete-uploads", RoundSelector, DeletedUploads)
APPROVE_ROUND = Operation("rounds/approve", RoundSelector, RoundReport)
REJECT_ROUND = Operation("rounds/reject", Rejection, RoundReport)
RESTORE_PERIODS = Operation("rounds/restore-periods", Request, int)
GET_ROUND = Operation("rounds/get", RoundSelector, RoundReport)
GET_MANIFEST = Operation("rounds/manifest", RoundSelector, Manifest)
LIST_ROUNDS = Operation("rounds/list", Page, list[RoundOverview])
SET_SCHEDULE = Operation("rounds/schedule", ScheduleChange, FederationReport)
LIST_TABLES = Operation("tables/list", Page, list[TableRecord])
REPUBLISH_TABLE = Operation("tables/republish", TableSelector, TableRecord)
REFIT_TABLE = Operation("tables/refit", Request, TableRecord)
ROLL_BACK_TABLE = Operation("tables/rollback", Rollback, TableRecord)
GET_NODE_FIRM = Operation("nodes/get-firm", MemberName, NodeFirm)
LIST_NODES = Operation("nodes/list", Request, list[NodeRecord])
