"""A firm's summary: the only data derived from queries that leaves a firm."""

from dataclasses import dataclass, field
from typing import Any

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
from fedrouter.formats.proofs import Receipt

# Above 256 centroids of MAX_DIMENSION floats with MAX_MODEL_COUNT models.
MAX_SUMMARY_SIZE = 5 << 20
MAX_COUNT = 2**40
MAX_MEAN_COST = 10_000.0
_ROUNDING_TOLERANCE = 1e-3
_ARRAY_NAMES = ("centroids", "sizes", "counts", "quality_sums", "cost_sums")


class _Header(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    firm_id: Name
    models: tuple[ModelName, ...]
    embedding_space: EmbeddingSpace
    round_id: NonNegativeInteger
    ledger_sequence: NonNegativeInteger
    latest_receipt: Receipt | None


_FORMAT = ContainerFormat("summary", b"FRSUMMRY", 1, _Header, InvalidSummaryError)


@dataclass(frozen=True, eq=False)
class Summary:
    """Centroids and per-model sums of one firm.

    `centroids` [k, dimension] are means of unit-length embeddings of `sizes` [k] distinct queries. `counts`,
    `quality_sums` and `cost_sums` (USD) are [k, model_count], in the order of `models`, and all zero for a
    withheld cell. `round_id` is 0 for a summary that was not made for a round.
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

    @property
    def summarized_weight(self) -> int:
        """The cap on the firm's credit toward a round's coverage."""
        return max(int(self.sizes.sum()), int(self.counts.sum()))

    def to_bytes(self) -> bytes:
        header = _Header(**{name: getattr(self, name) for name in _Header.__struct_fields__})
        return _FORMAT.encode(header, self._get_arrays())

    @classmethod
    def from_bytes(cls, content: bytes) -> "Summary":
        """Decode and validate against the default floors."""
        check_type("content", content, bytes | bytearray)
        if len(content) > MAX_SUMMARY_SIZE:
            raise InputTooLargeError(f"summary has size={len(content)} bytes, expected <= {MAX_SUMMARY_SIZE}")
        header, arrays = _FORMAT.decode(content)
        if arrays.keys() != set(_ARRAY_NAMES):
            raise InvalidSummaryError(f"summary has {len(arrays)} arrays, expected exactly {list(_ARRAY_NAMES)}")
        summary = cls(**{**msgspec.structs.asdict(header), **arrays})
        summary.validate()
        return summary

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
        sizes, counts, quality_sums, cost_sums = self.sizes, self.counts, self.quality_sums, self.cost_sums
        norms = np.sqrt(np.einsum("ij,ij->i", self.centroids, self.centroids, dtype=np.float64))
        _require((norms > 0) & (norms <= 1 + _ROUNDING_TOLERANCE), "centroid norm", norms, "above 0 and at most 1")
        _require((sizes >= min_size) & (sizes <= MAX_COUNT), "sizes", sizes, f"{min_size} to {MAX_COUNT}")
        is_count_valid = (counts == 0) | ((counts >= min_count) & (counts <= MAX_COUNT))
        _require(is_count_valid, "counts", counts, f"0 or {min_count} to {MAX_COUNT}")
        is_quality_valid = (quality_sums >= 0) & (quality_sums <= counts * (1 + _ROUNDING_TOLERANCE))
        _require(is_quality_valid, "quality_sums", quality_sums, "0 to the cell's count")
        is_cost_valid = (cost_sums >= 0) & (cost_sums <= counts * MAX_MEAN_COST)
        _require(is_cost_valid, "cost_sums", cost_sums, f"0 to {MAX_MEAN_COST:g} USD per evaluation")

    def _get_arrays(self) -> dict[str, NDArray[Any]]:
        return {name: getattr(self, name) for name in _ARRAY_NAMES}


def _require(is_valid: NDArray[np.bool_], name: str, values: NDArray[Any], expected: str) -> None:
    if not is_valid.all():
        index = np.argwhere(~is_valid)[0].tolist()
        raise InvalidSummaryError(f"{name}{index}={values[tuple(index)]}, expected {expected}")
