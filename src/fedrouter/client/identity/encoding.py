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
from fedrouter.numerics.clustering import compute_squared_norms
from fedrouter.numerics.compilation import njit
from fedrouter.numerics.matrix_product import MatrixProduct, create_onnx_product
from fedrouter.numerics.ordered_tasks import map_row_ranges

SIGNATURE_BIT_COUNT = 64 * SIGNATURE_WORD_COUNT
# Subtracting the origin magnifies the angle between two copies of a query by at most 1 / (1 - _MAX_ORIGIN_NORM).
_MAX_ORIGIN_NORM = 0.6
# Without VNNI, ONNX Runtime adds two products in 16 bits. With weights up to _MAX_WEIGHT, that cannot saturate.
_MAX_VALUE, _MAX_WEIGHT = 127, 63
_ORIGIN_SAMPLE_SIZE = 1024
# A score is half of (squared distance - the row's squared norm), at most 2 in magnitude. Scaled, it fits in int32.
_SCORE_SCALE = 2**26
# Every array operation releases the GIL, so smaller tiles cost context switches. Larger ones cost cache misses.
_TILE_ROW_COUNT = 1024
_TASK_ROW_COUNT = 8192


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

    def encode_chunk(values: Array, chunk_start: int) -> None:
        factors = FIXED_POINT_SCALE / _compute_norms(values)
        factors = factors.astype(np.float32) if factors.max() < np.finfo(np.float32).max else factors
        indices = np.arange(chunk_start, chunk_start + len(values))
        for start in range(0, len(values), _TILE_ROW_COUNT):
            tile = slice(start, min(start + _TILE_ROW_COUNT, len(values)))
            rows = slice(chunk_start + tile.start, chunk_start + tile.stop)
            _fill_fixed_point_rows(values[tile], factors[tile], embeddings[rows])
            products = project_rows(_quantize_rows(embeddings, indices[tile], origin)[0])
            signatures[rows] = np.packbits(products < 0, axis=1).view(np.uint64)

    chunks = [part[start : start + _TASK_ROW_COUNT] for part in parts for start in range(0, len(part), _TASK_ROW_COUNT)]
    list((executor.map if executor else map)(encode_chunk, chunks, np.cumsum([0, *map(len, chunks)]).tolist()))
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


def _quantize_rows(embeddings: Array, indices: Array, origin: Array) -> tuple[Array, Array, Array]:
    """Return the uint8 values [n, dimension], scales [n] and squared norms [n] of `embeddings[indices]`.

    A row's values times its scale approximate its unit embedding minus the origin, which has that squared norm.
    """
    values = np.empty((len(indices), len(origin)), np.uint8)
    scales, squared_norms = np.empty((2, len(indices)), np.float32)
    _fill_quantized_rows(embeddings, indices, origin, values, scales, squared_norms)
    return values, scales, squared_norms


@njit(cache=True, nogil=True)
def _fill_fixed_point_rows(values: Array, factors: Array, embeddings: Array) -> None:
    for row in range(len(values)):
        factor = factors[row]
        for column in range(values.shape[1]):
            embeddings[row, column] = np.int32(np.rint(values[row, column] * factor))


@njit(cache=True, nogil=True, error_model="numpy")
def _fill_quantized_rows(
    embeddings: Array, indices: Array, origin: Array, values: Array, scales: Array, squared_norms: Array
) -> None:
    """Stored signatures depend on the float32 rounding of `values`, so `fastmath` must stay off."""
    for position in range(len(indices)):
        row, largest, squared_norm = indices[position], 1, 0
        for column in range(len(origin)):
            offset = embeddings[row, column] - origin[column]
            largest = abs(offset) if abs(offset) > largest else largest
            squared_norm += offset * offset
        factor = np.float32(_MAX_VALUE) / np.float32(largest)
        for column in range(len(origin)):
            value = np.rint(np.float32(embeddings[row, column] - origin[column]) * factor)
            values[position, column] = np.int32(value) + QUERY_ZERO_POINT
        scales[position] = largest / (_MAX_VALUE * FIXED_POINT_SCALE)
        squared_norms[position] = squared_norm / FIXED_POINT_SCALE**2


@njit(cache=True, nogil=True)
def _add_to_nearest_centers(
    embeddings: Array, indices: Array, products: Array, factors: Array, biases: Array, outputs: tuple[Array, ...]
) -> None:
    """Set `labels`, turn the squared norms in `distances` into squared distances, and add the rows to `sums`."""
    labels, distances, sums = outputs
    for position in range(len(indices)):
        row, factor, best_key = indices[position], factors[position], 2**62
        for center in range(len(biases)):
            # The minimum of integers that hold both the score and the index vectorizes, unlike an argmin.
            score = biases[center] - np.float32(products[position, center]) * factor
            key = (int(np.int32(score * np.float32(_SCORE_SCALE))) << 32) + center
            best_key = key if key < best_key else best_key
        labels[position] = label = best_key & (2**32 - 1)
        distances[position] += 2 * (biases[label] - np.float32(products[position, label]) * factor)
        for column in range(sums.shape[1]):
            sums[label, column] += embeddings[row, column]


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

        def assign_range(rows: slice) -> Array:
            sums = np.zeros((len(self._biases), len(self._origin)), np.int32)
            for start in range(rows.start, rows.stop, _TILE_ROW_COUNT):
                tile = slice(start, min(start + _TILE_ROW_COUNT, rows.stop))
                values, scales, distances[tile] = _quantize_rows(embeddings, indices[tile], self._origin)
                products, factors = self._multiply_rows(values), scales * self._scale
                outputs = labels[tile], distances[tile], sums
                _add_to_nearest_centers(embeddings, indices[tile], products, factors, self._biases, outputs)
            return sums

        sums = np.sum(map_row_ranges(assign_range, len(indices), _TASK_ROW_COUNT, executor), axis=0, dtype=np.int32)
        return Assignment(self, labels, distances, np.asarray(sums))
