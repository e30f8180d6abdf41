"""The release ledger in memory: which queries and evaluations a firm has frozen, and in which sums.

Invariants:
- A query is in at most one group, and an evaluation in at most one cell. Groups and cells never split.
- Every transmitted value is a sum of whole groups or whole cells.
- Queries and evaluations are only appended. So are groups and cells, until a floor increase merges them.

An evaluation is a pair of a distinct query and a model. Rows that repeat the pair share one evaluation.
"""

import bisect
import secrets
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from enum import IntFlag
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray

from fedrouter.client.segments import SegmentRecord
from fedrouter.client.settings import RowIdentity
from fedrouter.errors import LedgerError
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.formats.federation import MIN_CENTROID_SIZE, EmbeddingSpace, get_time_ms
from fedrouter.formats.identifiers import IdentifierKind
from fedrouter.formats.period_sums import PERIOD_SUM_DTYPE, TASK_SUM_FIELDS, TOKEN_FIELDS
from fedrouter.numerics.arrays import Array

NO_INDEX = -1
# The `group` of a query whose embedding is in `Ledger.waiting_embeddings`.
WAITING = -2
# Unit-length embeddings and their means are stored as int16 multiples of 1 / FIXED_POINT_SCALE.
FIXED_POINT_SCALE = 32767
SIGNATURE_WORD_COUNT = 4
_PART_RECORD_COUNT = 1 << 16
# These uploads and those of the last day are all kept. Of earlier ones, only the record of each day's last stays.
RECENT_UPLOAD_COUNT, _DAY_MS = 100, 86_400_000

# `cluster` is a permanent ID. `last_evaluation` and `previous` link the evaluations of one query. A query with
# `withhold_reasons` joins no sum. It `is_anonymous` if only its vector shows it to be distinct: it has no ID, no text
# and no statement by the firm. Flags are as wide as alignment needs: NumPy indexes unaligned fields far slower.
# `word_digest` is that of the text whose vector a group takes, or 0. Equal ones count once toward a floor.
QUERY_DTYPE = np.dtype(
    [
        *[("cluster", "<i4"), ("group", "<i4"), ("last_evaluation", "<i4"), ("time_seconds", "<u4")],
        *[("withhold_reasons", "<u2"), ("is_anonymous", "<u2"), ("word_digest", "<u4")],
    ]
)
# A token count is NaN if it is unknown. In a cell with `output_tokens`, `cost` is the ratio of the bills to the list
# price, or 0 without bills. In any other cell it is in USD at the registered price. See `ledger.cell_costs`.
VALUE_FIELDS = ("quality", "cost", *TOKEN_FIELDS)
# VALUE_FIELDS are the means of `row_count` rows when the cell was frozen or corrected. `offsets` is the predicted
# score minus that at the cluster's center, or NaN; see `summarize.predictions`. `logged_quality` and `logged_cost` are
# the means in the last pass that had a row. They identify rows and are never transmitted.
# `frozen_logged_cost` is the logged cost from which `cost` was computed, or NaN if an earlier format lacked it.
# `time_ms` is that of the first row read, and `oldest_time_seconds` that of the oldest. `label_kinds` has LABEL_BITS.
# An evaluation with a `hold_id` other than 0 joins no cell. `task` is `hash_task` of the first row's tag.
# A frozen `cost` was divided by `price_factor`, the price that was known for `span_ms`; see `ledger.price_spans`.
# `repeat_period` is the latest period in which a repeat or an edit changed its score before it was frozen, if any.
EVALUATION_DTYPE = np.dtype(
    [
        *[("time_ms", "<i8"), ("query", "<i4"), ("previous", "<i4"), ("cell", "<i4")],
        *[("quality", "<f4"), ("cost", "<f4"), ("row_count", "<u2"), ("model", "<u2")],
        *[("input_tokens", "<f4"), ("is_routed", "<u2"), ("absent_pass_count", "<u2"), ("period", "<i8")],
        *[("offsets", "<2f4"), ("logged_quality", "<f4"), ("logged_cost", "<f4")],
        *[("oldest_time_seconds", "<u4"), ("frozen_logged_cost", "<f4"), ("label_kinds", "<u4"), ("hold_id", "<u4")],
        *[("cached_tokens", "<f4"), ("output_tokens", "<f4"), ("task", "<u8")],
        *[("span_ms", "<2i8"), ("price_factor", "<f8"), ("repeat_period", "<i8")],
    ]
)
LABEL_BITS: dict[IdentifierKind, int] = {"client": 1, "matter": 2}
# A ledger before version 3 did not record the kind of a label.
UNKNOWN_LABEL_BIT = 4
# It also counted label copies in `row_count`. The next pass that has the rows replaces this value.
UNKNOWN_ROW_COUNT = 2**16 - 1
# In `label_kinds`, if a row came from a node's feedback, or from the firm's log.
FEEDBACK_BIT, LOG_BIT = 8, 16
# Likewise if the first row had a timestamp, or a declared key that no earlier row had.
DATED_BIT, NEW_KEY_BIT = 32, 64
# Likewise if the absence of its rows is explained: by an exclusion, a renamed model or the answer to a hold.
DELETED_BIT = 128
# Likewise if its logged values differed from its frozen ones at the latest pass.
EDITED_BIT = 256
# Likewise if a ledger before version 7 has frozen it, until a pass has its model's prices.
UNVERIFIED_PRICE_BIT = 512
# Likewise if that has happened in this pass, until `assign_periods`.
RESCORED_BIT = 1024
# The rows of the log at the latest pass, each with the ID of its segment. A label copy has quality=NaN.
# `cost` is as logged. `price_factor` is that of a row which names it, and otherwise 0.
ROW_DTYPE = np.dtype(
    [("evaluation", "<i4"), *[(name, "<f4") for name in (*VALUE_FIELDS, "price_factor")], ("segment", "<u4")]
)
# Releases `first_sequence` to `end_sequence - 1` held the sum. 0 means never released, and still released.
_FROZEN_FIELDS = [("cluster", "<i4"), ("size", "<i4"), ("first_sequence", "<i4"), ("end_sequence", "<i4")]
GROUP_DTYPE = np.dtype([*_FROZEN_FIELDS, ("is_erased", "<u4")])
# `period` is the median of the members' periods, `offsets` are sums, and `flags` is a SumFlag. A cell with
# `has_shared_queries` has no sum of input tokens; see `ledger.token_sums`.
# A cell `is_suspended` if it was once released and is live, but the last release could not hold it, as while its
# model is retired. `task` is the tag of one member, and the three sums after it are those of PERIOD_SUM_DTYPE.
# `copy_count` members are further near copies with their own text. They are in the sums, but count toward no floor.
CELL_DTYPE = np.dtype(
    [
        *[*_FROZEN_FIELDS, ("model", "<u2"), ("is_erased", "?"), ("corrected_fields", "u1")],
        *[("flags", "<u4"), ("period", "<i8"), ("offsets", "<2f4"), ("has_shared_queries", "<u4")],
        *[
            ("is_suspended", "<u4"),
            ("task", "<u4"),
            *[(name, "<f4") for name in TASK_SUM_FIELDS],
            ("copy_count", "<i8"),
        ],
    ]
)
# Sums of released cells, with a cluster ID as `centroid` and the ledger's index as `model`. They cover the periods up
# to `last_period`. `zero_cost_kinds` has LOG_BIT if a member has the cost 0, and FEEDBACK_BIT if only feedback says so.
# `is_rescaled` and `is_uncertain` are from the cells' CellPrices, whose scales `cost` includes.
CELL_TOTAL_DTYPE = np.dtype(
    [
        *[*PERIOD_SUM_DTYPE.descr, ("last_period", "<i8"), ("span_ms", "<2i8")],
        *[("zero_cost_kinds", "<u4"), ("is_rescaled", "<u2"), ("is_uncertain", "<u2")],
    ]
)
IDENTIFIER_DTYPE = np.dtype([("hash", "<u8"), ("query", "<i4")])


class WithholdReason(IntFlag):
    """Independent reasons why a query joins no sum. Only SUSPECTED_DUPLICATE is ever cleared."""

    ERASED = 1
    LEDGER_RESET = 2
    DUPLICATE = 4
    ABSENT_AT_EMBEDDER_CHANGE = 8
    BARRED_BEFORE_UPGRADE = 16
    SUSPECTED_DUPLICATE = 32


ReleaseKind = Literal["upload", "summary", "erasure", "reset", "resolution"]
HoldCause = Literal[
    "undeclared", "repeated_values", "reused_key", "departed_rows", "replaced_model", "near_copies", "similar_rows",
    "before_upgrade", "erased_text",
]  # fmt: skip
HoldResolution = Literal["new", "rewritten"]


class Hold(msgspec.Struct):
    """The evaluations that one pass held for one `cause`, and the range of their rows' timestamps."""

    hold_id: int
    time_ms: int
    cause: HoldCause
    evaluation_count: int
    first_timestamp_ms: int | None
    last_timestamp_ms: int | None
    resolution: HoldResolution | None = None


class Release(msgspec.Struct, frozen=True, kw_only=True):
    """One value of the sequence number. Only an upload has a `round_id`; a summary is one from `summarize_log`.

    `ledger_digest` is random, so two copies of a ledger differ from their first separate release on.
    An old upload also stands for the `dropped_count` uploads before it on the same day.
    """

    kind: ReleaseKind
    sequence: int
    ledger_digest: str
    time_ms: int
    round_id: int = 0
    upload_digest: str | None = None
    content_digest: str = ""
    exclusion_digest: str = ""
    dropped_count: int = 0

    @property
    def dropped_sequences(self) -> range:
        return range(self.sequence - self.dropped_count, self.sequence)


class EarlierSpace(msgspec.Struct, frozen=True):
    """A space from before a change of the embedder. `Ledger.earlier_signatures` has `query_count` entries for it.

    `unfiltered_name` is its name if it got the name filter while a query without a text digest had no row.
    Only the cached vectors of that space can then link such a query's text.
    """

    origin: list[int]
    query_count: int
    embedder: EmbedderSpec | None = None
    unfiltered_name: str = ""


class LedgerHeader(msgspec.Struct, kw_only=True):
    """`models` lists every model that has been in the pool; evaluations and cells hold indices into it.

    `passes_since_erasure` counts the passes since the latest erasure of a client, and of a matter.
    `barred_text_hashes` are the texts that a reset had to bar without embedding them.
    `erasures` are the entries of the state directory's erasure log that this ledger has applied. Nodes receive only
    those with identifiers, because a text's digest confirms a guess of it.
    `row_identity` is the firm's declaration at the latest pass, and `text_key` the key of `Ledger.text_digests`.
    `common_words` holds a 32-bit hash of each frequent word of the latest log that was large enough to show them.
    `first_table_version` is the table that was in force at the first pass.
    `mixed_bills` has, per model, decaying sums over the cells whose rows paid different shares of the list price: their
    number, their bills, and their mean shares times their list prices.
    `party_words` likewise holds the parties' listed or used words at the latest pass. No waiting vector and no
    undisclosed group holds one. `party_line_count` counts the lines with a word that `party_list` had then.
    """

    firm_id: str | None = None
    embedding_space: EmbeddingSpace | None = None
    embedder: EmbedderSpec | None = None
    earlier_spaces: list[EarlierSpace] = []
    models: list[str] = []
    segments: list[SegmentRecord] = []
    free_models: list[str] = []  # Those of `models` that have ever had list prices of 0.
    releases: list[Release] = []
    holds: list[Hold] = []
    row_identity: RowIdentity | None = None
    text_key: int = msgspec.field(default_factory=lambda: secrets.randbits(64))
    erasures: list[ErasureEntry] = []
    passes_since_erasure: dict[IdentifierKind, int] = {}
    barred_text_hashes: list[int] = []
    has_exclusions: bool = False
    common_words: bytes | None = None
    party_words: bytes = b""
    party_line_count: int = 0
    cluster_mass_at_fit: float = 0.0
    min_centroid_size: int = MIN_CENTROID_SIZE
    first_table_version: int = 0
    mixed_bills: dict[str, tuple[float, float, float]] = {}

    @property
    def sequence(self) -> int:
        return self.releases[-1].sequence if self.releases else 0

    def add_erasures(self, entries: Iterable[ErasureEntry]) -> None:
        self.erasures = [entry for entry in dict.fromkeys([*self.erasures, *entries]) if entry != ErasureEntry()]

    def find_unfiltered_space(self) -> EarlierSpace | None:
        """Return the space before the name filter, whose signatures alone identify the rows that were absent then."""
        dimension = self.embedding_space and self.embedding_space.dimension
        spaces = (space for space in reversed(self.earlier_spaces) if len(space.origin) == dimension)
        return next(
            (space for space in spaces if space.unfiltered_name or (space.embedder and not space.embedder.allowlist)),
            None,
        )

    def list_embedders(self) -> list[EmbedderSpec | None]:
        """Return the embedder of each earlier space and of the present one, if the federation named it."""
        return [*(space.embedder for space in self.earlier_spaces), self.embedder]

    def append_release(self, kind: ReleaseKind, **fields: Any) -> Release:
        """Record the next sequence number, or the one given as `sequence`. `ledger_digest` is random unless given."""
        fields.setdefault("sequence", self.sequence + 1)
        fields.setdefault("ledger_digest", secrets.token_hex(32))
        fields.setdefault("time_ms", get_time_ms())
        self.releases.append(Release(kind=kind, **fields))
        kept_releases, recent_sequence = self.releases[:1], self.find_recent_sequence()
        for release in self.releases[1:]:
            previous = kept_releases[-1]
            is_same_day = previous.time_ms // _DAY_MS == release.time_ms // _DAY_MS
            if previous.kind == release.kind == "upload" and is_same_day and release.sequence < recent_sequence:
                dropped_count = release.sequence - kept_releases.pop().dropped_sequences.start
                release = msgspec.structs.replace(release, dropped_count=dropped_count)
            kept_releases.append(release)
        self.releases = kept_releases
        return self.releases[-1]

    def find_recent_sequence(self) -> int:
        """Return the sequence number from which on every upload is kept, with its bytes."""
        min_time_ms = self.releases[-1].time_ms - _DAY_MS if self.releases else 0
        latest = [release for release in self.releases if release.kind == "upload"][-RECENT_UPLOAD_COUNT:]
        sequences = (release.sequence for release in self.releases if release.time_ms >= min_time_ms)
        return min([*sequences, *(release.sequence for release in latest)], default=0) * (
            len(latest) == RECENT_UPLOAD_COUNT
        )

    def is_dropped(self, sequence: int) -> bool:
        index = bisect.bisect(self.releases, sequence, key=lambda release: release.sequence)
        return index < len(self.releases) and sequence in self.releases[index].dropped_sequences


class PartialLedgerError(Exception):
    """A pass needs records that it has not loaded, and must be repeated on the whole ledger."""


class TotalsHeader(msgspec.Struct, kw_only=True):
    """What a pass has found in the whole ledger. It holds while `conditions` and both digests stay the same.

    No row passes the maximum age while the earliest allowed time stays in `min_time_range`, in seconds.
    `rotation_end` is the period and the time of the latest row that rotation has dropped, if any sum is expired.
    `withheld_counts` covers the settled evaluations. The stored records lack `pass_count` passes in their
    `absent_pass_count`, and include `dropped_row_count` rows of `dropped_segment_ids`.
    """

    conditions: int = 0
    price_digest: int | None = None
    paid_price_digest: int = 0
    min_time_range: tuple[int, int] = (0, 2**32 - 1)
    rotation_end: tuple[int, int] = (0, 0)
    max_time_ms: int = 0
    counts: dict[str, int] = {}
    withheld_counts: dict[str, int] = {}
    unrouted_models: list[int] = []
    witness_names: list[str] = []
    pass_count: int = 0
    dropped_segment_ids: list[int] = []
    dropped_row_count: int = 0


@dataclass
class Totals:
    """The live sums among the settled groups and cells, which a pass that only adds rows cannot change.

    A row of `groups` has a cluster ID, a size and an embedding sum. The other fields refer to a ledger in memory: its
    leading groups, cells and evaluations that are settled, and the queries that every pass must load.
    """

    header: TotalsHeader = field(default_factory=TotalsHeader)
    groups: Array = field(default_factory=lambda: np.empty((0, 2), np.int64))
    cells: Array = field(default_factory=lambda: np.empty(0, CELL_TOTAL_DTYPE))
    settled_group_count: int = 0
    is_cell_settled: Array = field(default_factory=lambda: np.empty(0, np.bool_))
    is_query_open: Array = field(default_factory=lambda: np.empty(0, np.bool_))
    is_evaluation_settled: Array = field(default_factory=lambda: np.empty(0, np.bool_))
    unloaded_counts: Counter[str] = field(default_factory=Counter)


class GrowableArray:
    """An array that grows along its first axis in amortized constant time."""

    def __init__(self, dtype: DTypeLike, row_shape: tuple[int, ...] = ()) -> None:
        self.buffer: Array = np.empty((0, *row_shape), dtype)
        self.count = 0

    @property
    def values(self) -> Array:
        return self.buffer[: self.count]

    def reserve(self, additional_count: int) -> None:
        """Make room in `buffer`. Spare capacity occupies no memory until it is written."""
        required_count = self.count + additional_count
        if required_count > len(self.buffer):
            buffer = np.empty((required_count + required_count // 2, *self.buffer.shape[1:]), self.buffer.dtype)
            get_bytes(buffer[: self.count])[:] = get_bytes(self.values)
            self.buffer = buffer

    def extend(self, count: int) -> Array:
        """Append `count` uninitialized entries and return them."""
        self.reserve(count)
        self.count += count
        return self.buffer[self.count - count : self.count]

    def replace(self, values: Array) -> None:
        self.buffer, self.count = np.ascontiguousarray(values, self.buffer.dtype), len(values)


def is_in_last_release(records: Array) -> NDArray[np.bool_]:
    """`records` are groups or cells."""
    return np.asarray((records["first_sequence"] > 0) & (records["end_sequence"] == 0))


def count_floor_members(records: Array) -> Array:
    """Return how many members of each group or cell count toward a floor."""
    return np.asarray(records["size"] - (records["copy_count"] if records.dtype == CELL_DTYPE else 0))


def is_feedback_only(evaluations: Array) -> NDArray[np.bool_]:
    return np.asarray(evaluations["label_kinds"] & (FEEDBACK_BIT | LOG_BIT) == FEEDBACK_BIT)


def get_bytes(array: Array) -> NDArray[np.uint8]:
    """Return a writable view of a contiguous array's bytes. NumPy copies these faster than packed records."""
    return array.reshape(-1).view(np.uint8)


def concatenate_records(parts: Sequence[Array]) -> Array:
    """Return a copy. `np.concatenate`, `copy` and indexing move records field by field, unlike `take` and `put`."""
    content = np.concatenate([get_bytes(np.ascontiguousarray(part)) for part in parts])
    return content.view(parts[0].dtype).reshape(sum(map(len, parts)), *parts[0].shape[1:])


def compress_records(records: Array, is_kept: NDArray[np.bool_]) -> Array:
    """Move the records that `is_kept` marks to the start of the contiguous `records`, and return that part."""
    count = len(records) if is_kept.all() else int(is_kept.argmin())
    for start in range(count, len(records), _PART_RECORD_COUNT):
        kept_records = records[start:][:_PART_RECORD_COUNT].compress(is_kept[start:][:_PART_RECORD_COUNT])
        get_bytes(records[count : count + len(kept_records)])[:] = get_bytes(kept_records)
        count += len(kept_records)
    return records[:count]


class Ledger:
    """An empty ledger. `LedgerStore` loads and saves one, with `next_totals` if a pass has set them."""

    def __init__(self, header: LedgerHeader | None = None) -> None:
        self.header, self.totals, self.is_stored = header or LedgerHeader(), Totals(), False
        self.next_totals: Totals | None = None
        # Whether the earlier steps of this pass over a first log have written all records so far.
        self.is_later_step = False
        # The latest release that is known to have left the firm. An uploader lowers it to that of the latest receipt.
        self.disclosed_sequence = self.header.sequence
        self.queries = GrowableArray(QUERY_DTYPE)
        self.signatures = GrowableArray("<u8", (SIGNATURE_WORD_COUNT,))
        # An erasure finds a node's records from before a change of the embedder by these.
        self.earlier_signatures = GrowableArray("<u8", (SIGNATURE_WORD_COUNT,))
        self.evaluations = GrowableArray(EVALUATION_DTYPE)
        self.rows = GrowableArray(ROW_DTYPE)
        self.groups = GrowableArray(GROUP_DTYPE)
        self.cells = GrowableArray(CELL_DTYPE)
        self.query_ids = GrowableArray(IDENTIFIER_DTYPE)
        self.text_digests = GrowableArray(IDENTIFIER_DTYPE)
        # With row_identity="timestamp", each row's time in milliseconds plus 1.
        self.row_times = GrowableArray(IDENTIFIER_DTYPE)
        self.clients_and_matters = GrowableArray(IDENTIFIER_DTYPE)
        # Further values that may name a client or matter, such as tags. Only an exclusion uses them.
        self.possible_labels = GrowableArray(IDENTIFIER_DTYPE)
        self.waiting_queries = GrowableArray("<i4")
        # Permanent cluster ID -> index into `cluster_centers`. Merged clusters share an index.
        self.cluster_indices = GrowableArray("<i4")
        self.cluster_masses = GrowableArray("<f8")
        # The fixed point that is subtracted from embeddings before their signatures are computed.
        self.origin = GrowableArray("<i2")
        self.group_means = GrowableArray("<i2")
        self.waiting_embeddings = GrowableArray("<i2")
        self.cluster_centers = GrowableArray("<f4")
        self._set_dimension(self.header.embedding_space.dimension if self.header.embedding_space else 0)

    def _set_dimension(self, dimension: int) -> None:
        for array in (self.group_means, self.waiting_embeddings, self.cluster_centers):
            array.replace(np.empty((0, dimension)))

    def get_arrays(self) -> dict[str, GrowableArray]:
        return {name: value for name, value in vars(self).items() if isinstance(value, GrowableArray)}

    def get_query_clusters(self, query_indices: Array) -> Array:
        """Return the queries' indices into `cluster_centers`."""
        return np.asarray(self.cluster_indices.values.take(self.queries.values["cluster"][query_indices]))

    def require_all_records(self, reason: str) -> None:
        """Raise PartialLedgerError if this is only a part of the ledger."""

    def describe_evaluations(self, describe: Callable[[Array, Array, Array], Array], is_absent: Array) -> Array:
        """Return `describe(evaluations, their queries' withhold_reasons, is_absent)` for the whole ledger."""
        evaluations = self.evaluations.values
        return describe(evaluations, self.queries.values["withhold_reasons"][evaluations["query"]], is_absent)

    def measure_missing_distances(self, signatures: Array) -> Array:
        """Return [k, n]: distances to queries that are not loaded and have no row, including the two shortest."""
        return np.empty((0, len(signatures)), np.int64)

    def find_affected_evaluations(self) -> Array:
        """Return the evaluations that may have gained or lost a row in this pass."""
        return np.ones(self.evaluations.count, np.bool_)

    def find_unsettled_cells(self) -> NDArray[np.bool_]:
        """Return which cells `totals` does not stand for."""
        return ~np.pad(self.totals.is_cell_settled, (0, self.cells.count - len(self.totals.is_cell_settled)))

    def count_log_rows(self) -> int:
        """Return the number of `rows` that are no label copies."""
        return self.rows.count - int(np.count_nonzero(np.isnan(self.rows.values["quality"])))

    def bind_identity(self, firm_id: str, embedding_space: EmbeddingSpace) -> None:
        """Record the firm and space of a new ledger, and require the same ones afterwards."""
        header = self.header
        if header.embedding_space is None:
            header.firm_id, header.embedding_space = firm_id, embedding_space
            self._set_dimension(embedding_space.dimension)
        if header.firm_id != firm_id:
            raise LedgerError(
                f"the ledger belongs to firm_id={header.firm_id!r}, not {firm_id!r}; "
                "each firm needs its own state_directory"
            )
        embedding_space.check_match(header.embedding_space, "the ledger")

    def withhold_queries(self, query_indices: Array, reason: WithholdReason) -> None:
        """Keep the queries out of all later groups and cells."""
        self.queries.values["withhold_reasons"][query_indices] |= reason.value

    def drop_waiting_queries(self, is_dropped: NDArray[np.bool_]) -> None:
        """Delete the stored embeddings of the waiting queries selected by `is_dropped`."""
        self.queries.values["group"][self.waiting_queries.values[is_dropped]] = NO_INDEX
        for array in (self.waiting_queries, self.waiting_embeddings):
            array.replace(array.values[~is_dropped])
