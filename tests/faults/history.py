"""The record of a run: what each party sent and received, and which faults were in force.

A call has a start and an end time, and took effect, if at all, between them. Times are recorded in seconds of
`time.monotonic()`, which no clock step changes. Each machine writes its own directory, and `load_history` moves all
times to Unix time as it was when that directory was created. The order of two calls is exact only within a machine, so
one machine must record all uploads and reads, and one machine all decisions of a node.
"""

import threading
import time
import zlib
from dataclasses import dataclass, field
from functools import cache, cached_property  # noqa: TID251
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from fedrouter.embedders import load_embedder
from fedrouter.formats.admin_messages import ReusedUpload
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.messages import DecisionReport

STATUS_NO_REPLY = 0
# The `region` of a row of a batch, whose reply states only the model, and that of a gateway's reply, which lacks it.
BATCH_REGION, GATEWAY_REGION = -2, -3
# Every text of a routing request has 4 bytes for each of this many tokens.
TEXT_INPUT_TOKENS = 50
NO_MODEL_INDEX = 255
# The `query_index` of an audit record whose query is the zero vector, and of one with a query that nobody sent.
ERASED_QUERY_INDEX, UNKNOWN_QUERY_INDEX = 0xFFFE, 0xFFFF
# The parameters of a request. Every table of the workloads has an eligible model for each entry.
# None has the limit for long prompts, which a weight of 200 lifts too.
ROUTE_OPTIONS = (
    {"cost_weight": 0.0, "max_quality_loss": 1.0},
    {"cost_weight": 10.0, "max_quality_loss": 1.0},
    {"cost_weight": 200.0},
    {"cost_weight": 10.0, "max_quality_loss": 1.0, "allowed_models": ["b", "c", "d"]},
    {"cost_weight": 0.0, "max_quality_loss": 1.0, "max_cost": 0.02},
)
_DECISION_FIELDS = [
    ("stream", "u8"),
    ("sequence", "u4"),
    ("table_version", "i8"),
    ("expected_quality", "f4"),
    ("expected_cost", "f4"),
    ("region", "i4"),
    ("query_index", "u2"),
    ("model_index", "u1"),
    ("blend_id", "u4"),
    ("is_unfamiliar", "?"),
    ("is_exploration", "?"),
]
# One audit record. `stream` and `sequence` are the parts of the decision ID. `model_index` indexes `Setup.models`.
# `may_explore` marks a query that was drawn for exploration, also if that did not change the choice.
AUDIT_DTYPE = np.dtype([*_DECISION_FIELDS, ("may_explore", "?")])
# One routing request, with its HTTP status, its index into ROUTE_OPTIONS and the index of its first fallback model.
# Bit i of `failed_mask` is set if a gateway lists model i under `failed_models` or `skipped_models`.
DECISION_DTYPE = np.dtype(
    [
        *_DECISION_FIELDS,
        ("fallback_index", "u1"),
        ("failed_mask", "u2"),
        ("option_index", "u1"),
        ("status", "u2"),
        ("start_time", "f8"),
        ("end_time", "f8"),
    ]
)
# Decisions are recorded under a node's name, or under one of these prefixes for a client of all failover nodes.
FAILOVER_CLIENT_PREFIX = "failover-client"
# This client sends the highest version that it has seen as `min_table_version`.
ORDERED_CLIENT_PREFIX = "ordered-client"


@cache
def hash_stream_id(stream_id):
    return zlib.crc32(stream_id[:12].encode()) << 32 | zlib.crc32(stream_id[12:].encode())


def get_blend_id(blend_digest):
    """Return the `blend_id` of a record, which is 0 without a blend."""
    return int(blend_digest[:8], 16) if blend_digest else 0


def has_texts(queries):
    """The queries are texts if the federation names an embedder, and otherwise embeddings."""
    return queries.dtype.kind == "U"


class Event(msgspec.Struct, frozen=True, kw_only=True, tag=True):
    start_time: float = 0.0
    end_time: float = 0.0


class Setup(Event):
    """`models` lists every model that the run may add to the pool, and `failover_nodes` the nodes behind a client.

    `audit_capacities` has the size in records of each audit log that is so small that old records are deleted.
    """

    public_key: str
    models: tuple[str, ...]
    sample_weights: dict[str, int]
    marker: str = ""
    failover_nodes: tuple[str, ...] = ()
    exploration_rates: dict[str, float] = {}
    audit_capacities: dict[str, int] = {}


class Upload(Event):
    """One HTTP request. With neither `receipt` nor `refusal_code`, its outcome is unknown.

    A partition held it for `delay_seconds` before `start_time`. If it `is_repeated`, it only named its bytes.
    """

    firm_id: str
    round_id: int
    digest: str
    receipt: Receipt | None = None
    refusal_code: str | None = None
    delay_seconds: float = 0.0
    is_repeated: bool = False

    @property
    def send_time(self):
        return self.start_time - self.delay_seconds


class PoolChange(Event):
    """A request to add, retire or modify EXTRA_MODEL, which no coordinator has refused.

    `attribute` is "is_in_pool", "price_factor" or "context_tokens".
    """

    attribute: str
    value: bool | float


class PermanentChange(Event):
    """Three acknowledged changes that the operator never undoes. `table_version` is the first table with all of them.

    The token of `revoked_firm_id` is revoked, `retired_model` is retired, and `repriced_model` gets a `price_factor`
    below all of its earlier ones.
    """

    revoked_firm_id: str
    retired_model: str
    repriced_model: str
    price_factor: float
    table_version: int


class ManifestEntry(msgspec.Struct, frozen=True):
    firm_id: str
    upload_digest: str
    credited_weight: int


class RoundRead(Event):
    """A round as a coordinator reported it. `is_final` marks the reads after all faults have ended."""

    round_id: int
    state: Literal["open", "sealed", "held", "published", "refused"]
    registered_weight: int
    acknowledged_weight: int
    manifest: tuple[ManifestEntry, ...]
    reused_uploads: tuple[ReusedUpload, ...] = ()
    manifest_digest: str = ""
    table_version: int | None = None
    refusal_reason: str | None = None
    is_final: bool = False
    is_discarded: bool = False


class TableRead(Event):
    """Table bytes that a coordinator returned. `cause` is that of `admin table list`, or "" if it was not read."""

    version: int
    digest: str
    cause: str = ""

    @property
    def is_derived(self):
        return self.cause not in ("", "round")


class LatestVersionRead(Event):
    """The latest table version according to a coordinator; 0 if there is no table."""

    version: int


class ClientRun(Event):
    """The start of one `fedrouter client upload`, over a log of `query_count` distinct queries that only grows.

    `erased_matters` are the indices of the matters whose `client erase` has succeeded since the last reset.
    A firm that has not declared its log append-only has had `answered_query_count` queries at its latest answer.
    """

    firm_id: str
    query_count: int
    erased_matters: tuple[int, ...] = ()
    answered_query_count: int | None = None


class HoldAnswer(Event):
    """One successful `fedrouter client holds resolve --new`."""

    firm_id: str


class LedgerErasure(Event):
    """The start of one `fedrouter client erase` on a firm's ledger, whatever its outcome."""

    firm_id: str


class RetiredGroups(Event):
    """The released groups that a firm's ledger has retired for good: (first ledger sequence without it, size)."""

    firm_id: str
    groups: tuple[tuple[int, int], ...]


class ClientState(Event):
    """The digests of the uploads in a client's state directory, after its last run."""

    firm_id: str
    upload_digests: tuple[str, ...]


class Feedback(Event):
    """Feedback that a node acknowledged, on a decision that `deciding_node_name` made `delay_seconds` earlier."""

    node_name: str
    decision_id: str
    query_index: int = 0
    deciding_node_name: str = ""
    delay_seconds: float = 0.0


class FeedbackRefusal(Event):
    """Valid feedback that got a reply other than 200 or 503."""

    node_name: str
    query_index: int
    code: str


class ToolExchange(Event):
    """`first_model` answered a request, and `model` the tool result that followed it.

    Without `has_unique_id`, the provider numbered its tool call with a counter that other conversations share.
    """

    node_name: str
    first_model: str
    model: str
    unavailable_models: tuple[str, ...] = ()
    has_unique_id: bool = True


class Completion(Event):
    """What the caller of a gateway got with status 200. The models are those of `fedrouter`.

    `ending` is "done" for a whole reply, "error" for an error event, "none" for a whole HTTP reply with neither, and
    "closed" if the connection failed inside the reply. Except for "closed", only the first of equal events is recorded.
    """

    node_name: str
    query_index: int
    model: str
    contents: tuple[str, ...]
    ending: Literal["done", "error", "none", "closed"]
    failed_models: tuple[str, ...] = ()
    skipped_models: tuple[str, ...] = ()
    has_equal_headers: bool = True


class BlendChange(Event):
    """A node may use the blend with this content from `start_time` on, and no earlier one after `end_time`."""

    node_name: str
    digest: str


class ModelBlock(Event):
    """`router block` and then `router unblock`. Each of them took at most `command_seconds`."""

    node_name: str
    model: str
    command_seconds: float


class NodeErasure(Event):
    """A `client erase` that succeeded on all data directories of a node."""

    node_name: str
    query_indices: tuple[int, ...]


class AuditGap(msgspec.Struct, frozen=True):
    stream: int
    first_sequence: int
    count: int | None
    cause: str


class NodeState(Event):
    """One data directory of a node after the run: the outcome of `audit replay`, its feedback and its blends.

    `billed_ids` are the decisions with a usage record, and `billed_count` is the total that the budget rests on.
    """

    node_name: str
    replay_errors: tuple[str, ...] = ()
    gaps: tuple[AuditGap, ...] = ()
    feedback_ids: tuple[str, ...] = ()
    blended_query_indices: tuple[int, ...] = ()
    billed_ids: tuple[str, ...] = ()
    billed_count: int = 0


class LedgerReset(Event):
    firm_id: str


class Fault(Event):
    """A fault on `target`. It ends when the target serves again."""

    kind: str
    role: str
    target: str


class StoreRestore(Event):
    """The store was replaced at `end_time` by a backup taken at `start_time`, which loses the writes between."""


class DiscardedStore(Event):
    """The table versions of a store that a restore has discarded, and those among them that it had itself adopted.

    Each of these tables has a TableRead, and each published round a RoundRead with `is_discarded`.
    """

    versions: tuple[int, ...]
    adopted_versions: tuple[int, ...] = ()


class Anomaly(Event):
    """A failure that the harness itself observed, such as a missed recovery deadline or a crashed process."""

    description: str


class TokenProbe(Event):
    """The access that a replaced, revoked or removed token still gives: "none", "read" or "upload"."""

    member_name: str
    expected_access: str
    access: str


class ModelCall(Event):
    """A request in the closed loop. `previous_model` answered a turn that began `previous_age_seconds` earlier."""

    node_name: str
    request_id: str
    path: str
    is_stream: bool
    options: dict
    status: int
    text: str = ""
    is_complete: bool = False
    decision: DecisionReport | None = None
    previous_model: str = ""
    previous_age_seconds: float = 0.0
    acknowledged_quality: float | None = None
    long_prompt_size: int = 0


class ProviderCall(Event):
    """A request that a provider of the closed loop received. `outcome` is "answer", or the kind of its failure."""

    request_id: str
    model: str
    outcome: str
    has_routing_options: bool = False


class BudgetChange(Event):
    """The node was started with this budget at `start_time`."""

    node_name: str
    monthly_budget: float
    when_budget_spent: str


class LabelErasure(Event):
    """The first attempt of `client erase --client`, or, with `is_complete`, the one that succeeded."""

    client: str
    is_complete: bool


class FirmNodeState(Event):
    """A node of the closed loop after the run. `has_query_by_id` tells which audit records still hold their query."""

    node_name: str
    usage_records: tuple[UsageRecord, ...]
    feedback_rows: tuple[dict, ...]
    has_query_by_id: dict[str, bool]
    blend_count: int = 0


EVENT_TYPE = Setup | Upload | RoundRead | TableRead | LatestVersionRead | ClientRun | LedgerReset | Fault
EVENT_TYPE |= StoreRestore | Anomaly | ClientState | Feedback | NodeState | PoolChange | LedgerErasure | Completion
EVENT_TYPE |= DiscardedStore | RetiredGroups | HoldAnswer
EVENT_TYPE |= BlendChange | ModelBlock | NodeErasure | PermanentChange | FeedbackRefusal | ToolExchange
EVENT_TYPE |= TokenProbe | ModelCall | ProviderCall | BudgetChange | LabelErasure | FirmNodeState


@dataclass
class History:
    """`contents` maps a SHA-256 digest to the bytes of an upload, a table, a blend or an embedder's file.

    `decisions` and `audit_records` map a name to an array of DECISION_DTYPE and AUDIT_DTYPE.
    """

    events: list = field(default_factory=list)
    contents: dict = field(default_factory=dict)
    decisions: dict = field(default_factory=dict)
    audit_records: dict = field(default_factory=dict)
    queries: np.ndarray | None = None

    def get_events(self, event_type):
        return [event for event in self.events if isinstance(event, event_type)]

    @cached_property
    def setup(self):
        return self.get_events(Setup)[0]

    @cached_property
    def decode_summary(self):
        """A function from the digest of an upload to its Summary."""
        return cache(lambda digest: Summary.from_bytes(self.contents[digest]))

    @cached_property
    def embed_queries(self):
        """A function from a table's `embedder` to the embeddings of the queries."""

        def embed_texts(spec):
            return load_embedder(spec, fetch_file=self.contents.__getitem__).embed_texts(self.queries.tolist())

        return cache(lambda spec: embed_texts(spec) if spec else self.queries)


class HistoryWriter:
    """Appends to a history directory. Thread-safe."""

    def __init__(self, directory):
        self.directory = Path(directory)
        for name in ("contents", "decisions", "audit_records"):
            (self.directory / name).mkdir(parents=True, exist_ok=True)
        if not (path := self.directory / "clock_offset").exists():
            path.write_text(str(time.time() - time.monotonic()))
        self._lock = threading.Lock()

    def record_event(self, event):
        with self._lock, (self.directory / "events.jsonl").open("ab") as file:
            file.write(msgspec.json.encode(event) + b"\n")

    def record_content(self, content):
        """Store `content` and return its digest."""
        digest = compute_digest(content)
        path = self.directory / "contents" / digest
        with self._lock:
            if not path.exists():
                path.write_bytes(content)
        return digest


def load_history(*directories):
    """Merge the directories of several machines. The first one holds the setup and the queries."""
    history = History(queries=np.load(Path(directories[0], "queries.npy")))
    for directory in map(Path, directories):
        offset = float((directory / "clock_offset").read_text())
        for path in directory.glob("events.jsonl"):
            history.events += [
                msgspec.structs.replace(event, start_time=event.start_time + offset, end_time=event.end_time + offset)
                for event in msgspec.json.Decoder(EVENT_TYPE).decode_lines(path.read_bytes())
            ]
        history.contents |= {path.name: path.read_bytes() for path in directory.glob("contents/*")}
        history.audit_records |= _load_arrays(directory / "audit_records", AUDIT_DTYPE)
        for name, records in _load_arrays(directory / "decisions", DECISION_DTYPE).items():
            assert name not in history.decisions, f"several machines recorded decisions of name={name}"
            records["start_time"] += offset
            records["end_time"] += offset
            history.decisions[name] = records
    return history


def _load_arrays(directory, dtype):
    """Return {NAME: the records of all files NAME.INDEX}."""
    parts_by_name = {}
    for path in directory.glob("*"):
        parts_by_name.setdefault(path.stem, []).append(np.fromfile(path, dtype))
    return {name: np.concatenate(parts) for name, parts in parts_by_name.items()}
