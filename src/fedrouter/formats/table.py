"""The content and the bytes of a routing table: a container followed by a 64-byte signature."""

from dataclasses import dataclass, field, fields, replace
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InputTooLargeError, InvalidTableError, check_type
from fedrouter.formats.container import ContainerFormat
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, NonNegativeInteger, parse_model_pool
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest

MAX_TABLE_SIZE = 256 << 20
MAX_REGION_COUNT = 16384
MAX_CURVATURE_COUNT = 4
# No decision overflows float32 on a table whose values are within this bound.
MAX_MAGNITUDE = 1e9
# A quality margin at or above this value marks a model without evidence.
NO_EVIDENCE_MARGIN = 1024.0


class TableHeader(msgspec.Struct, frozen=True, kw_only=True):
    """Identity of a table. It names no firm. `blend_digest` is set only on a table blended inside a firm."""

    version: NonNegativeInteger
    models: tuple[ModelSpec, ...]
    embedding_space: EmbeddingSpace
    parent_digest: str = ""
    manifest_digest: str = ""
    firm_count: NonNegativeInteger = 0
    blend_digest: str = ""


@dataclass(frozen=True, eq=False, repr=False)
class TableArrays:
    """Numeric content, for K regions, M models, F features, G slope groups, R curvatures and dimension D.

    Row K of the [K + 1, ...] arrays holds the cooperative-wide estimates, used for a query far from every region.
    `fedrouter.policy.table.reference` defines how a decision follows from these arrays.
    """

    region_vectors: NDArray[np.int8]  # [K, D]; the region with the largest dot product wins.
    min_region_scores: NDArray[np.float32]  # [K]; a lower dot product with the unit query is unfamiliar.
    feature_vectors: NDArray[np.int8]  # [F, D]; a feature is the dot product with the unit query.
    feature_means: NDArray[np.float32]  # [K + 1, F]
    slope_groups: NDArray[np.int32]  # [K + 1]; index into the slope arrays.
    quality_slopes: NDArray[np.float32]  # [G, F, M]
    cost_slopes: NDArray[np.float32]  # [G, F, M]
    curvature_directions: NDArray[np.float32]  # [G, F, R]; queries have unit variance along each.
    quality_curvatures: NDArray[np.float32]  # [G, R, M]; coefficients of the squared positions along them.
    quality_scores: NDArray[np.float32]  # [K + 1, M]; quality before the link function.
    quality_margins: NDArray[np.float32]  # [K + 1, M]; quality minus its lower confidence bound.
    costs: NDArray[np.float32]  # [K + 1, M]; USD per query at the price at registration.
    sample_counts: NDArray[np.uint32]  # [K + 1, M]
    firm_counts: NDArray[np.uint16]  # [K + 1, M]
    region_centers: NDArray[np.float16]  # [K, D]; mean of the region's unit queries. Decisions do not use it.
    region_weights: NDArray[np.float32]  # [K]; share of the cooperative's queries.
    region_ages: NDArray[np.uint8]  # [K]; rounds for which the region has been carried over.

    def get_mapping(self) -> dict[str, NDArray[Any]]:
        return {entry.name: getattr(self, entry.name) for entry in fields(self)}


_FORMAT = ContainerFormat("table", b"FRTABLE\0", 2, TableHeader, InvalidTableError)
# Version 1 lacks the curvature arrays. A table with R = 0 is always encoded in it, so a stored one keeps its digest.
_LINEAR_FORMAT = replace(_FORMAT, format_version=1)
_CURVATURE_ARRAYS = ("curvature_directions", "quality_curvatures")


@dataclass(frozen=True, eq=False)
class TableData:
    """A validated, immutable table."""

    header: TableHeader
    arrays: TableArrays = field(repr=False)

    def __post_init__(self) -> None:
        _validate_table(self.header, self.arrays)
        for array in self.arrays.get_mapping().values():
            array.flags.writeable = False

    def to_bytes(self, private_key: str | None = None) -> bytes:
        """Encode the table. Without `private_key`, the signature is all zeros."""
        container = _FORMAT if self.arrays.quality_curvatures.size else _LINEAR_FORMAT
        body = container.encode(self.header, {name: getattr(self.arrays, name) for name in _get_array_names(container)})
        if private_key is None:
            return body + bytes(SIGNATURE_SIZE)
        return body + TableProof(self.header.version, compute_digest(body)).sign(private_key).signature


def decode_table(content: bytes, public_key: str | None = None) -> tuple[TableData, TableProof]:
    """Decode and validate a table. With `public_key`, also verify its signature."""
    check_type("content", content, bytes | bytearray)
    if len(content) > MAX_TABLE_SIZE:
        raise InputTooLargeError(f"table has size={len(content)} bytes, expected <= {MAX_TABLE_SIZE}")
    body, signature = content[:-SIGNATURE_SIZE], content[-SIGNATURE_SIZE:]
    container = _LINEAR_FORMAT if body.startswith(_LINEAR_FORMAT.magic + b"\1\0") else _FORMAT
    header, arrays = container.decode(body)
    proof = TableProof(header.version, compute_digest(body), signature)
    if public_key is not None:
        proof.verify(public_key)
    expected_names = _get_array_names(container)
    if arrays.keys() != set(expected_names):
        raise InvalidTableError(f"table has {len(arrays)} arrays, expected exactly {expected_names}")
    if container is _LINEAR_FORMAT:
        slopes = np.atleast_3d(arrays["quality_slopes"])
        arrays.update(zip(_CURVATURE_ARRAYS, (slopes[:, :, :0], slopes[:, :0]), strict=True))
    elif arrays["quality_curvatures"].size == 0:
        raise InvalidTableError("table has format_version=2 and curvature_count=0, expected format_version=1")
    return TableData(header, TableArrays(**arrays)), proof


def _get_array_names(container: ContainerFormat[TableHeader]) -> list[str]:
    return [entry.name for entry in fields(TableArrays) if container is _FORMAT or entry.name not in _CURVATURE_ARRAYS]


def _validate_table(header: TableHeader, arrays: TableArrays) -> None:
    model_count, dimension = len(parse_model_pool(header.models)), header.embedding_space.dimension
    region_count, feature_count = arrays.region_ages.size, arrays.feature_vectors.size // dimension
    if not 1 <= region_count <= MAX_REGION_COUNT:
        raise InvalidTableError(f"region_count={region_count}, expected 1 to {MAX_REGION_COUNT}")
    group_count = len(np.atleast_1d(arrays.quality_slopes))
    curvature_count = np.atleast_3d(arrays.curvature_directions).shape[2]
    if curvature_count > MAX_CURVATURE_COUNT:
        raise InvalidTableError(f"curvature_count={curvature_count}, expected <= {MAX_CURVATURE_COUNT}")
    row_shape, slope_shape = (region_count + 1, model_count), (group_count, feature_count, model_count)
    _FORMAT.check_arrays(
        arrays.get_mapping(),
        {
            "region_vectors": (np.int8, (region_count, dimension)),
            "min_region_scores": (np.float32, (region_count,)),
            "feature_vectors": (np.int8, (feature_count, dimension)),
            "feature_means": (np.float32, (region_count + 1, feature_count)),
            "slope_groups": (np.int32, (region_count + 1,)),
            "quality_slopes": (np.float32, slope_shape),
            "cost_slopes": (np.float32, slope_shape),
            "curvature_directions": (np.float32, (group_count, feature_count, curvature_count)),
            "quality_curvatures": (np.float32, (group_count, curvature_count, model_count)),
            "quality_scores": (np.float32, row_shape),
            "quality_margins": (np.float32, row_shape),
            "costs": (np.float32, row_shape),
            "sample_counts": (np.uint32, row_shape),
            "firm_counts": (np.uint16, row_shape),
            "region_centers": (np.float16, (region_count, dimension)),
            "region_weights": (np.float32, (region_count,)),
            "region_ages": (np.uint8, (region_count,)),
        },
    )
    if arrays.slope_groups.min() < 0 or arrays.slope_groups.max() >= group_count:
        raise InvalidTableError(f"slope_groups has an index outside 0 to {group_count - 1}")
    for name, array in arrays.get_mapping().items():
        if array.dtype == np.float32 and np.abs(array).max(initial=0) > MAX_MAGNITUDE:
            raise InvalidTableError(f"{name} has magnitude={np.abs(array).max():g}, expected <= {MAX_MAGNITUDE:g}")
    for name in ("quality_margins", "costs", "region_weights"):
        if getattr(arrays, name).min() < 0:
            raise InvalidTableError(f"{name} contains a negative value")
