"""Validated evaluation rows, as log readers produce them and the summarizer consumes them."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol, runtime_checkable

import numpy as np
import xxhash
from numpy.typing import NDArray

from fedrouter.client.segments import SegmentListing, SegmentSelection
from fedrouter.client.settings import ReleaseSettings, RowIdentity
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec
from fedrouter.formats.identifiers import IdentifierKind

UNKNOWN_TIMESTAMP = -1
UNKNOWN_TOKEN_COUNT = -1
# The `table_versions` entry of a row that no table routed.
NOT_ROUTED = -1


@dataclass(frozen=True, repr=False)
class LogBatch:
    """Consecutive usable rows of a log. Each hash is from `hash_identifier`, or 0 for a row without the value."""

    embeddings: NDArray[np.float32]  # [n, dimension]; C-contiguous, finite and nonzero, of any length.
    model_indices: NDArray[np.int32]  # [n]; into the `models` that the reader was given.
    quality: NDArray[np.float64]  # [n]; 0 to 1, or NaN for a label copy: a repeated row with a further label.
    cost: NDArray[np.float64]  # [n]; USD.
    query_id_hashes: NDArray[np.uint64] | None = None  # [n]
    timestamps_ms: NDArray[np.int64] | None = None  # [n]; Unix time, or UNKNOWN_TIMESTAMP.
    client_hashes: NDArray[np.uint64] | None = None  # [n]
    matter_hashes: NDArray[np.uint64] | None = None  # [n]
    input_tokens: NDArray[np.int64] | None = None  # [n]; or UNKNOWN_TOKEN_COUNT.
    output_tokens: NDArray[np.int64] | None = None  # [n]; or UNKNOWN_TOKEN_COUNT.
    cached_tokens: NDArray[np.int64] | None = None  # [n]; a part of `input_tokens`, or UNKNOWN_TOKEN_COUNT.
    # The remaining fields are those of the decision that routed the row.
    table_versions: NDArray[np.int64] | None = None  # [n]; or NOT_ROUTED.
    is_exploration: NDArray[np.bool_] | None = None  # [n]
    expected_quality: NDArray[np.float64] | None = None  # [n]; NaN if unknown.
    expected_cost: NDArray[np.float64] | None = None  # [n]; USD, NaN if unknown.
    is_estimate: NDArray[np.bool_] | None = None  # [n]; such a row has the default cost, or 0 for an unknown one.
    # [n]; for a cost at list prices, its ratio to that at the registered prices. Otherwise 0.
    price_factors: NDArray[np.float64] | None = None
    text_hashes: NDArray[np.uint64] | None = None  # [n]; from `hash_text`, or 0 for a row that has its own vector.
    text_digests: NDArray[np.uint64] | None = None  # [n]; from `compute_text_digest`, or 0 likewise.
    # Only from `read_batches`: [k, 2]. For a row with several clients or matters, that column holds the ID of a set.
    # Each pair is such an ID and the hash of one of its labels.
    label_sets: NDArray[np.uint64] | None = None
    # Only from `read_segments`: ascending row indices, and the hashes of further values that may be their labels.
    possible_labels: tuple[NDArray[np.intp], NDArray[np.uint64]] | None = None
    # From `read_in_two_spaces`: [n, previous dimension], zero for a row whose previous vector is unknown.
    # From `read_segments`: [n, dimension], zero unless an earlier release embedded another text of the row.
    previous_embeddings: NDArray[np.float32] | None = None
    is_feedback: NDArray[np.bool_] | None = None  # [n]; only from `read_segments`, for the rows of a node's feedback.
    # [n]; only for a ledger from before the name filter, for a row that has only a part of its text.
    is_excerpt: NDArray[np.bool_] | None = None
    task_hashes: NDArray[np.uint32] | None = None  # [n]; from `hash_task`.
    word_digests: NDArray[np.uint32] | None = None  # [n]; from `compute_word_digests`, or 0.


class ExcludedQueries(NamedTuple):
    """The valid embeddings [n, dimension] of some excluded rows, and `compute_text_digest` of each of their texts."""

    embeddings: NDArray[np.float32]
    text_digests: NDArray[np.uint64]


def hash_text(text: str) -> int:
    return xxhash.xxh3_64_intdigest(text.encode(errors="replace"))


def restate_list_costs(batch: LogBatch, costs: NDArray[np.float64], pool: Sequence[ModelSpec]) -> NDArray[np.float64]:
    """Return `costs`, with the rows of `batch` that name their list price at today's price of their model."""
    if batch.price_factors is None:
        return costs
    current_costs = batch.cost * np.array([model.price_factor for model in pool])[batch.model_indices]
    return np.asarray(np.divide(current_costs, batch.price_factors, costs.copy(), where=batch.price_factors > 0))


def list_free_periods(model: ModelSpec) -> list[bool]:
    """Return whether both list prices are 0, before the first price change and after each."""
    return [model.get_list_prices(change) == (0, 0) for change in (None, *model.price_changes)]


class LogSource(Protocol):
    """A log that can be read more than once."""

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        """Yield the usable rows of `models` in log order. Raise EmbeddingSpaceError for another space."""
        ...

    def estimate_row_count(self) -> int | None:
        """Return the approximate number of rows if it is cheap to know."""
        ...


@runtime_checkable
class SegmentedLogSource(LogSource, Protocol):
    """A log made of segments, such as files or row groups, so that a later round reads only those that changed."""

    def list_segments(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> SegmentListing: ...

    def read_segments(
        self, models: Sequence[str], embedding_space: EmbeddingSpace, selection: SegmentSelection
    ) -> Iterator[tuple[int, LogBatch]]:
        """Yield (segment index, batch) for the `selection` from the latest `list_segments` call, in log order."""
        ...


@runtime_checkable
class DescribedLogSource(LogSource, Protocol):
    """A log with import settings."""

    embedder_spec: EmbedderSpec | None

    def set_default_embedder(self, spec: EmbedderSpec | None, fetch_file: Callable[[str], bytes] | None = None) -> None:
        """Embed text with the federation's embedder, unless the log names its own."""
        ...

    def detect_embedding_space(self) -> EmbeddingSpace:
        """Return the declared space, or else the default name with the dimension of the first usable row."""
        ...

    def get_paid_shares(self) -> Mapping[str, float]:
        """Return, by model, the share of the list price that the firm has declared its logged costs to be."""
        ...

    def get_row_identity(self) -> RowIdentity | None:
        """Return the column that the firm has declared to identify each row."""
        ...

    def get_append_only(self) -> bool | None:
        """Return the firm's statement that no row is added again in a rewritten form, or None without one."""
        ...

    def get_excluded_hashes(self) -> Sequence[int]:
        """Return the hashes of the excluded clients and matters. `read_batches` omits their rows."""
        ...

    def get_exclusion_kinds(self) -> Mapping[IdentifierKind, bool]:
        """Return each kind of label that has exclusions, and whether a row needs such a label to be released."""
        ...

    def read_excluded_queries(self, embedding_space: EmbeddingSpace, is_new: bool = False) -> Iterator[ExcludedQueries]:
        """Yield the queries of those rows, or with `is_new` of the latest read's, so that their sums can retire."""
        ...

    def read_in_two_spaces(
        self,
        models: Sequence[str],
        space: EmbeddingSpace,
        previous_space: EmbeddingSpace,
        previous_spec: EmbedderSpec | None,
    ) -> Iterator[LogBatch]:
        """Yield the rows that the ledger reads, with the `previous_embeddings` of their texts."""
        ...

    def delete_erased_embeddings(self) -> None:
        """Delete the cached vectors of erased rows, once the ledger has saved the pass that read them."""
        ...


@runtime_checkable
class FileLogSource(LogSource, Protocol):
    """A log whose cells can be ambiguous: a cost of 0 may be unknown, and a last row may be cut."""

    fills_sample: bool  # Whether a pass of the ledger over the whole log spares the first blend its own.

    def set_model_pool(self, pool: Sequence[ModelSpec]) -> None:
        """Accept a cost of 0 for each model that has ever had list prices of 0."""
        ...

    def get_common_words(self) -> bytes | None:
        """Return a new value for `LedgerHeader.common_words`, if the passes so far have shown one."""
        ...

    def get_party_words(self) -> bytes:
        """Return today's value for `LedgerHeader.party_words`."""
        ...

    def count_party_lines(self) -> int:
        """Return today's value for `LedgerHeader.party_line_count`."""
        ...

    def search_texts(self, word_hashes: NDArray[np.uint32]) -> tuple[NDArray[np.uint64], NDArray[np.bool_]]:
        """Return `compute_text_digest` of each text, and whether the allowlist lets one of these words pass in it."""
        ...

    def hash_erased_texts(self) -> set[int]:
        """Return a hash of each text that the passes so far have read with an erased identifier."""
        ...

    def get_cut_rows(self) -> list[tuple[int, LogBatch]]:
        """Return each last row that the latest `read_segments` skipped only for its missing line break, by segment."""
        ...

    def take_cut_embeddings(self) -> list[NDArray[np.float32]]:
        """Return and forget the vectors of the omitted last rows that had an erased label but no line break."""
        ...

    def take_unembedded_digests(self) -> NDArray[np.uint64]:
        """Return and forget `compute_text_digest` of the erased rows that were omitted for lack of a cached vector."""
        ...


def get_row_identity(source: LogSource, settings: ReleaseSettings) -> RowIdentity | None:
    return settings.row_identity or (source.get_row_identity() if isinstance(source, DescribedLogSource) else None)


def is_append_only(source: LogSource, settings: ReleaseSettings) -> bool:
    statements = settings.append_only, source.get_append_only() if isinstance(source, DescribedLogSource) else None
    return next((value for value in statements if value is not None), os.environ.get("FEDROUTER_APPEND_ONLY") == "1")


def is_declared(source: LogSource, settings: ReleaseSettings) -> bool:
    """Return whether the firm has stated `row_identity` or `append_only`. Otherwise, any added row may be a copy."""
    return bool(get_row_identity(source, settings)) or is_append_only(source, settings)


def set_model_pool(source: LogSource, pool: Sequence[ModelSpec]) -> None:
    """Give the list prices to a source that can hold unknown costs."""
    if isinstance(source, FileLogSource):
        source.set_model_pool(pool)


def set_default_embedder(
    source: LogSource, spec: EmbedderSpec | None, fetch_file: Callable[[str], bytes] | None = None
) -> None:
    """Give the federation's embedder to a source that can hold text."""
    if isinstance(source, DescribedLogSource):
        source.set_default_embedder(spec, fetch_file)
