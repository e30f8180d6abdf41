"""A firm's summary: the only data derived from queries that leaves a firm."""

from dataclasses import dataclass, field, replace
from typing import Any, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InputTooLargeError, InvalidSummaryError, check_type
from fedrouter.formats.container import ContainerFormat
from fedrouter.formats.federation import (
    MAX_CENTROID_COUNT,
    MIN_CELL_SIZE,
    MIN_CENTROID_SIZE,
    EmbeddingSpace,
    ModelName,
    Name,
    NonNegativeInteger,
    parse_model_pool,
)
from fedrouter.formats.migrations.summary_containers import decode_period_sums, select_summary_format
from fedrouter.formats.period_sums import (
    MAX_OFFSET,
    OPTIONAL_SUM_FIELDS,
    PERIOD_SUM_DTYPE,
    TASK_SUM_FIELDS,
    SumFlag,
    is_in_totals,
)
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.tasks import TaskList

SUMMARY_FORMAT_VERSION = 4
# A summary lists this many of its periods after the table's `period_starts` separately.
RECENT_PERIOD_COUNT = 6
MAX_PERIOD_SUM_COUNT = 150_000
# Above 256 centroids of MAX_DIMENSION floats with MAX_MODEL_COUNT models and MAX_PERIOD_SUM_COUNT entries.
MAX_SUMMARY_SIZE = 22 << 20
MAX_COUNT = 2**40
MAX_MEAN_COST = 10_000.0
MAX_MEAN_TOKEN_COUNT = 10**9
_ROUNDING_TOLERANCE = 1e-3
_TOTAL_NAMES = ("counts", "quality_sums", "cost_sums")
_ARRAY_NAMES = ("centroids", "sizes", *_TOTAL_NAMES)


class _Header(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    firm_id: Name
    models: tuple[ModelName, ...]
    embedding_space: EmbeddingSpace
    round_id: NonNegativeInteger
    ledger_sequence: NonNegativeInteger
    latest_receipt: Receipt | None
    tasks: TaskList = ()


_FORMAT = ContainerFormat("summary", b"FRSUMMRY", SUMMARY_FORMAT_VERSION, _Header, InvalidSummaryError)
has_current_version = _FORMAT.has_current_version


@dataclass(frozen=True, eq=False)
class Summary:
    """Centroids and per-model sums of one firm.

    `centroids` [k, dimension] are means of unit-length embeddings of `sizes` [k] distinct queries. `counts`,
    `quality_sums` and `cost_sums` (USD) are [k, model_count], in the order of `models`, and all zero for a
    withheld cell. `round_id` is 0 for a summary that was not made for a round.

    `period_sums` (PERIOD_SUM_DTYPE) lists the parts of those totals about which more is known, and the pooled and
    expired sums, which the totals omit. `tasks` are the tags that its entries refer to.
    """

    firm_id: str
    models: tuple[str, ...]
    embedding_space: EmbeddingSpace
    centroids: NDArray[np.float32] = field(repr=False)
    sizes: NDArray[np.int64] = field(repr=False)
    counts: NDArray[np.int64] = field(repr=False)
    quality_sums: NDArray[np.float64] = field(repr=False)
    cost_sums: NDArray[np.float64] = field(repr=False)
    round_id: int = 0
    ledger_sequence: int = 0
    latest_receipt: Receipt | None = None
    period_sums: NDArray[Any] = field(default_factory=lambda: np.empty(0, PERIOD_SUM_DTYPE), repr=False)
    tasks: tuple[str, ...] = ()

    @property
    def summarized_weight(self) -> int:
        """The number of queries or of evaluations, whichever is larger. It caps the firm's credit toward coverage."""
        omitted_counts = self.period_sums["count"][~is_in_totals(self.period_sums)]
        return max(int(self.sizes.sum()), int(self.counts.sum()) + int(omitted_counts.sum()))

    def to_bytes(self) -> bytes:
        """If some models have no sums, the totals have columns only for the others, which `model_indices` lists."""
        header = _Header(**{name: getattr(self, name) for name in _Header.__struct_fields__})
        arrays = self._get_arrays()
        if all(arrays[name].shape[1:] == (len(self.models),) for name in _TOTAL_NAMES):
            is_used = np.concatenate([arrays[name] for name in _TOTAL_NAMES]).any(axis=0)
            is_used |= np.isin(np.arange(len(self.models)), self.period_sums["model"])
            if is_used.any() and not is_used.all():
                arrays |= {name: arrays[name].compress(is_used, axis=1) for name in _TOTAL_NAMES}
                arrays["model_indices"] = np.flatnonzero(is_used).astype(np.uint16)
        if len(self.period_sums):
            records = np.frombuffer(self.period_sums.tobytes(), np.uint8)
            arrays["period_sums"] = records.reshape(len(self.period_sums), -1)
        return _FORMAT.encode(header, arrays)

    @classmethod
    def from_bytes(cls, content: bytes, *, is_sparse: bool = False) -> "Summary":
        """Decode and validate against the default floors. With `is_sparse`, omit the models that have no column."""
        check_type("content", content, bytes | bytearray)
        if len(content) > MAX_SUMMARY_SIZE:
            raise InputTooLargeError(f"summary has size={len(content)} bytes, expected <= {MAX_SUMMARY_SIZE}")
        container = select_summary_format(content, _FORMAT)
        header, arrays = container.decode(content)
        indices = arrays.pop("model_indices", None)
        if arrays.keys() - {"period_sums"} != set(_ARRAY_NAMES):
            raise InvalidSummaryError(
                f"summary has {len(arrays)} arrays, expected exactly {list(_ARRAY_NAMES)} and optionally period_sums"
            )
        if "period_sums" in arrays:
            arrays["period_sums"] = decode_period_sums(arrays["period_sums"], container)
        summary = cls(**{**msgspec.structs.asdict(header), **arrays})
        if indices is None:
            summary.validate()
            return summary
        sparse_summary = summary._select_models(indices)
        sparse_summary.validate()
        if is_sparse:
            return sparse_summary
        for name in _TOTAL_NAMES:
            totals = np.zeros((len(summary.sizes), len(summary.models)), arrays[name].dtype)
            totals[:, indices], arrays[name] = arrays[name], totals
        return replace(summary, **{name: cast(Any, arrays[name]) for name in _TOTAL_NAMES})

    def validate(self, min_centroid_size: int = MIN_CENTROID_SIZE, min_cell_size: int = MIN_CELL_SIZE) -> None:
        """Check shapes, ranges and floors. Floors below the defaults have no effect."""
        parse_model_pool(self.models)
        centroid_count = self.sizes.size
        if not 1 <= centroid_count <= MAX_CENTROID_COUNT:
            raise InvalidSummaryError(f"centroid_count={centroid_count}, expected 1 to {MAX_CENTROID_COUNT}")
        cell_shape = (centroid_count, len(self.models))
        _FORMAT.check_arrays(
            self._get_arrays(),
            {
                "centroids": (np.float32, (centroid_count, self.embedding_space.dimension)),
                "sizes": (np.int64, (centroid_count,)),
                "counts": (np.int64, cell_shape),
                "quality_sums": (np.float64, cell_shape),
                "cost_sums": (np.float64, cell_shape),
            },
        )
        min_size, min_count = max(min_centroid_size, MIN_CENTROID_SIZE), max(min_cell_size, MIN_CELL_SIZE)
        sizes = self.sizes
        norms = np.sqrt(np.einsum("ij,ij->i", self.centroids, self.centroids, dtype=np.float64))
        _require((norms > 0) & (norms <= 1 + _ROUNDING_TOLERANCE), "centroid norm", norms, "above 0 and at most 1")
        _require((sizes >= min_size) & (sizes <= MAX_COUNT), "sizes", sizes, f"{min_size} to {MAX_COUNT}")
        _check_sums("", self.counts, self.quality_sums, self.cost_sums, min_count)
        if len(self.period_sums):
            self._check_period_sums(min_count)
            _check_sums("totals less period_sums: ", *self._compute_unlisted_sums(), min_count)

    def list_entries(self) -> NDArray[Any]:
        """Return `period_sums` and the rest of the totals as entries, which cover each evaluation once."""
        # NumPy would copy records one field at a time.
        records = self.period_sums.view(f"V{PERIOD_SUM_DTYPE.itemsize}")
        if self.period_sums["count"] @ is_in_totals(self.period_sums) == self.counts.sum():
            return records.copy().view(PERIOD_SUM_DTYPE)
        totals = self.counts, self.quality_sums, self.cost_sums
        unlisted_sums = self._compute_unlisted_sums() if len(self.period_sums) else totals
        indices = np.flatnonzero(unlisted_sums[0])
        entries = np.zeros(len(indices) + len(self.period_sums), PERIOD_SUM_DTYPE)
        unlisted, entries.view(records.dtype)[len(indices) :] = entries[: len(indices)], records
        unlisted["centroid"], unlisted["model"] = np.divmod(indices, len(self.models))
        for name, values in zip(("count", "quality", "cost"), unlisted_sums, strict=True):
            unlisted[name] = values.take(indices)
        for name in OPTIONAL_SUM_FIELDS:
            unlisted[name] = np.nan
        return entries

    def _select_models(self, indices: NDArray[Any]) -> "Summary":
        """Keep the models at `indices`, for which the totals have their columns."""
        _FORMAT.check_arrays({"model_indices": indices}, {"model_indices": (np.uint16, (indices.size,))})
        model_count, entries = len(parse_model_pool(self.models)), self.period_sums.copy()
        is_valid = (np.diff(indices.astype(int), prepend=-1) > 0) & (indices < model_count)
        _require(is_valid, "model_indices", indices, f"ascending values below {model_count}")
        _require(np.isin(entries["model"], indices), "period_sums.model", entries["model"], "one of model_indices")
        entries["model"] = indices.searchsorted(entries["model"])
        return replace(self, models=tuple(self.models[index] for index in indices), period_sums=entries)

    def _compute_unlisted_sums(self) -> tuple[NDArray[Any], NDArray[Any], NDArray[Any]]:
        """Return the counts, quality sums and cost sums [k, model_count] that `period_sums` does not cover."""
        entries, rows = self.period_sums, np.flatnonzero(is_in_totals(self.period_sums))
        cells = entries["centroid"][rows].astype(np.intp) * len(self.models) + entries["model"][rows]
        counts, quality_sums, cost_sums = self.counts.copy(), self.quality_sums.copy(), self.cost_sums.copy()
        for name, totals in (("count", counts), ("quality", quality_sums), ("cost", cost_sums)):
            np.subtract.at(totals.ravel(), cells, entries[name][rows])
        # Clipping removes the rounding errors of the subtraction.
        return counts, np.clip(quality_sums, 0, counts), np.clip(cost_sums, 0, counts * MAX_MEAN_COST)

    def _check_period_sums(self, min_count: int) -> None:
        entries = self.period_sums
        if entries.dtype != PERIOD_SUM_DTYPE or entries.ndim != 1 or len(entries) > MAX_PERIOD_SUM_COUNT:
            raise InvalidSummaryError(
                f"period_sums has shape={entries.shape}, expected at most {MAX_PERIOD_SUM_COUNT} of PERIOD_SUM_DTYPE"
            )
        for name, minimum, maximum in (
            ("centroid", 0, self.sizes.size - 1),
            ("model", 0, len(self.models) - 1),
            ("period", 0, 2**53),
            ("flags", 0, sum(SumFlag)),
            ("task", 0, len(self.tasks)),
            ("count", min_count, MAX_COUNT),
        ):
            values = entries[name]
            is_valid = (values >= minimum) & (values <= maximum)
            _require(is_valid, f"period_sums.{name}", values, f"{minimum} to {maximum}")
        _check_sums("period_sums.", entries["count"], entries["quality"], entries["cost"], min_count)
        offset_limits, token_limits = MAX_OFFSET * entries["count"], MAX_MEAN_TOKEN_COUNT * entries["count"]
        for name, lower, upper, expected in (
            ("net_cost", -MAX_MEAN_COST * entries["count"], entries["cost"], "at most the cost"),
            ("quality_offset", -offset_limits, offset_limits, f"within {MAX_OFFSET:g} per evaluation"),
            ("cost_offset", -offset_limits, offset_limits, f"within {MAX_OFFSET:g} per evaluation"),
            ("input_tokens", 0, token_limits, f"0 to {MAX_MEAN_TOKEN_COUNT} per evaluation"),
            ("cached_tokens", 0, np.nan_to_num(entries["input_tokens"]), "0 to input_tokens"),
            ("output_tokens", 0, token_limits, f"0 to {MAX_MEAN_TOKEN_COUNT} per evaluation"),
        ):
            values = entries[name]
            _require(~((values < lower) | (values > upper)), f"period_sums.{name}", values, f"NaN or {expected}")
        for name in TASK_SUM_FIELDS:
            bounds = (0, 1) if name == "task_count" else (-MAX_OFFSET, MAX_OFFSET)
            means = entries[name] / entries["count"]
            _require(means == np.clip(means, *bounds), f"period_sums.{name} per evaluation", means, f"within {bounds}")

    def _get_arrays(self) -> dict[str, NDArray[Any]]:
        return {name: getattr(self, name) for name in _ARRAY_NAMES}


def replace_header_fields(content: bytes, **fields: Any) -> bytes:
    """Return the bytes of a summary of the current version with other header `fields`. This validates no array."""
    header, arrays = _FORMAT.decode(content)
    return _FORMAT.encode(msgspec.structs.replace(header, **fields), arrays)


def _check_sums(
    prefix: str, counts: NDArray[Any], quality_sums: NDArray[Any], cost_sums: NDArray[Any], min_count: int
) -> None:
    is_count_valid = (counts == 0) | ((counts >= min_count) & (counts <= MAX_COUNT))
    _require(is_count_valid, f"{prefix}counts", counts, f"0 or {min_count} to {MAX_COUNT}")
    is_quality_valid = (quality_sums >= 0) & (quality_sums <= counts * (1 + _ROUNDING_TOLERANCE))
    _require(is_quality_valid, f"{prefix}quality_sums", quality_sums, "0 to the cell's count")
    is_cost_valid = (cost_sums >= 0) & (cost_sums <= counts * MAX_MEAN_COST)
    _require(is_cost_valid, f"{prefix}cost_sums", cost_sums, f"0 to {MAX_MEAN_COST:g} USD per evaluation")


def _require(is_valid: NDArray[np.bool_], name: str, values: NDArray[Any], expected: str) -> None:
    if not is_valid.all():
        index = np.argwhere(~is_valid)[0].tolist()
        raise InvalidSummaryError(f"{name}{index}={values[tuple(index)]}, expected {expected}")
