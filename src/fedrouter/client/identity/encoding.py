"""Embeddings in the three forms that the client computes with: fixed point, int8 and signature.

Products are taken of small integers, so they are exact and do not depend on how the rows are divided.
"""

import hashlib
from concurrent.futures import Executor
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import FIXED_POINT_SCALE, SIGNATURE_WORD_COUNT
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.numerics.clustering import compute_squared_norms, create_membership_matrix
from fedrouter.numerics.matrix_product import MatrixProduct, create_onnx_product
from fedrouter.numerics.ordered_tasks import map_row_ranges

SIGNATURE_BIT_COUNT = 64 * SIGNATURE_WORD_COUNT
# Subtracting the origin magnifies the angle between two copies of a query by at most 1 / (1 - _MAX_ORIGIN_NORM).
_MAX_ORIGIN_NORM = 0.6
# Without VNNI, ONNX Runtime adds two products in 16 bits. With weights up to _MAX_WEIGHT, that cannot saturate.
_MAX_VALUE, _MAX_WEIGHT = 127, 63
_ORIGIN_SAMPLE_SIZE = 1024
# The arrays of these rows stay in the cache between NumPy's passes.
_TILE_ROW_COUNT = 1024


class Assignment(NamedTuple):
    """The nearest of the centers of `assigner` for at most one window of rows."""

    assigner: "CenterAssigner"
    labels: Array  # intp [n]
    distances: Array  # float32 [n]; squared.
    sums: Array  # int32 [center_count, dimension]; of each center's fixed-point embeddings.

    def add_totals(self, old_sums: Array, old_masses: Array) -> tuple[Array, Array]:
        """Return each center's sum of unit embeddings and number of rows, given earlier ones of the leading centers."""
        sums, masses = self.sums / FIXED_POINT_SCALE, np.bincount(self.labels, minlength=len(self.sums)).astype(float)
        sums[: len(old_sums)] += old_sums
        masses[: len(old_masses)] += old_masses
        return sums, masses


class EncodedRows(NamedTuple):
    embeddings: Array  # int16 [n, dimension]; of unit length.
    signatures: Array  # uint64 [n, SIGNATURE_WORD_COUNT]


def compute_origin(parts: list[Array]) -> NDArray[np.int16]:
    """Return the shortened mean direction of a sample. Without it, a large shared mean fixes most signature bits."""
    starts = np.cumsum([0, *map(len, parts)])
    step = 1 + starts[-1] // _ORIGIN_SAMPLE_SIZE
    sample = np.concatenate([part[-start % step :: step] for part, start in zip(parts, starts, strict=False)])
    mean = (sample / _compute_norms(sample)[:, None]).mean(axis=0)
    mean *= _MAX_ORIGIN_NORM / max(float(np.linalg.norm(mean)), _MAX_ORIGIN_NORM)
    return np.asarray(np.rint(mean * FIXED_POINT_SCALE), np.int16)


def encode_rows(parts: list[Array], origin: NDArray[np.int16], executor: Executor | None = None) -> EncodedRows:
    """Encode the rows of consecutive float32 matrices."""
    row_count, project_rows = sum(map(len, parts)), _get_projection(len(origin))
    embeddings = np.empty((row_count, len(origin)), np.int16)
    signatures = np.empty((row_count, SIGNATURE_WORD_COUNT), np.uint64)

    def encode_tile(values: Array, start: int) -> None:
        rows, factors = slice(start, start + len(values)), FIXED_POINT_SCALE / _compute_norms(values)[:, None]
        is_float32_factor = factors.max() < np.finfo(np.float32).max
        embeddings[rows] = np.rint(values * (factors.astype(np.float32) if is_float32_factor else factors))
        products = project_rows(_quantize_rows(embeddings[rows], origin)[0])
        signatures[rows] = np.packbits(products < 0, axis=1).view(np.uint64)

    tiles = [part[start : start + _TILE_ROW_COUNT] for part in parts for start in range(0, len(part), _TILE_ROW_COUNT)]
    list((executor.map if executor else map)(encode_tile, tiles, np.cumsum([0, *map(len, tiles)]).tolist()))
    return EncodedRows(embeddings, signatures)


def compute_signatures(embeddings: NDArray[np.float32], origin: NDArray[np.int16]) -> NDArray[np.uint64]:
    """Return the [n, SIGNATURE_WORD_COUNT] signatures of `embeddings` in a ledger with `origin`."""
    return encode_rows([embeddings], origin).signatures


def _compute_norms(values: Array) -> NDArray[np.float64]:
    squared_norms = compute_squared_norms(values)
    # The square of a finite float32 can overflow or underflow.
    if not ((squared_norms > 1e-24) & (squared_norms < 1e24)).all():
        squared_norms = compute_squared_norms(values.astype(np.float64))
    if not ((squared_norms > 0) & np.isfinite(squared_norms)).all():
        raise InvalidLogError("the log source yielded an embedding that is zero or not finite")
    return np.asarray(np.sqrt(squared_norms, dtype=np.float64))


def _quantize_rows(embeddings: Array, origin: Array) -> tuple[Array, Array, Array]:
    """Return uint8 values [n, dimension], scales [n] and squared norms [n].

    A row's values times its scale approximate its unit embedding minus the origin, which has that squared norm.
    """
    offsets = np.subtract(embeddings, origin, dtype=np.float32)
    squared_norms = compute_squared_norms(offsets) / np.float32(FIXED_POINT_SCALE**2)
    largest = np.abs(offsets).max(axis=1, initial=1)
    offsets *= (_MAX_VALUE / largest)[:, None]
    values = np.rint(offsets, out=offsets).astype(np.int8).view(np.uint8) ^ QUERY_ZERO_POINT
    return values, largest / (_MAX_VALUE * FIXED_POINT_SCALE), squared_norms


@cache
def _get_projection(dimension: int) -> MatrixProduct:
    """Return the product with random hyperplanes. SHAKE-256 keeps them fixed across NumPy releases."""
    content = hashlib.shake_256(b"fedrouter signature hyperplanes 1").digest(4 * SIGNATURE_BIT_COUNT * dimension)
    # A sum of four uniform variates is close to normal, so the directions are close to isotropic.
    variates = np.frombuffer(content, np.uint8).reshape(SIGNATURE_BIT_COUNT, dimension, 4) % 32
    return create_onnx_product((variates.sum(axis=2, dtype=np.int32) - 62).astype(np.int8), is_signed=True)


class CenterAssigner:
    """Finds the nearest of fixed centers."""

    def __init__(self, centers: Array, origin: NDArray[np.int16]) -> None:
        offsets = centers - origin / FIXED_POINT_SCALE
        self._scale = max(float(np.abs(offsets).max()), 1e-12) / _MAX_WEIGHT
        matrix = np.rint(offsets / self._scale)
        self._origin, self._multiply_rows = origin, create_onnx_product(matrix.astype(np.int8), is_signed=True)
        self._biases = (compute_squared_norms(matrix * self._scale) / 2).astype(np.float32)

    def assign_rows(self, embeddings: Array, indices: NDArray[np.intp], executor: Executor | None) -> Assignment:
        """Assign the fixed-point `embeddings[indices]`."""
        labels, distances = np.empty(len(indices), np.intp), np.empty(len(indices), np.float32)

        def assign_tile(rows: slice) -> Array:
            tile = embeddings[indices[rows]]
            values, scales, squared_norms = _quantize_rows(tile, self._origin)
            scores = self._multiply_rows(values).astype(np.float32)
            scores *= (scales * self._scale)[:, None]
            scores -= self._biases
            labels[rows] = scores.argmax(axis=1)
            distances[rows] = squared_norms - 2 * scores[np.arange(len(tile)), labels[rows]]
            membership = create_membership_matrix(labels[rows], len(self._biases), np.ones(len(tile), np.int32))
            return np.asarray(membership @ tile)

        sums = np.sum(map_row_ranges(assign_tile, len(indices), _TILE_ROW_COUNT, executor), axis=0, dtype=np.int32)
        return Assignment(self, labels, distances, np.asarray(sums))
