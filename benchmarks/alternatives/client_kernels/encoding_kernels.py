"""The per-row arithmetic of `encoding`. The results are the same for any division of the rows into tiles."""

import numpy as np
from numba import njit

from benchmarks.alternatives.client_kernels.int8_product import multiply_rows
from benchmarks.alternatives.client_kernels.product_session import ProductHandle
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array

# A score in [-8, 8] and a center index of 9 bits share one int32, whose maximum vectorizes.
_INDEX_BIT_COUNT = 9
MAX_CENTER_COUNT = 2**_INDEX_BIT_COUNT
SCORE_SCALE = 2.0**19
_MIN_SQUARED_NORM = 1e-24
# The products of these rows stay in the second-level cache.
_TILE_ROW_COUNT = 256
# These rows stay in the first-level cache between two loops.
_BLOCK_ROW_COUNT = 16
# Multiplying 8 bytes of 0 or 1 by this gathers them in the top byte, the first in the high bit as in `np.packbits`.
_PACKING_MULTIPLIER = np.uint64(0x8040201008040201)

# uint8 values [n, dimension], scales [n] and squared norms [n]. A row's values times its scale approximate its unit
# embedding minus the origin, which has that squared norm.
QuantizedTile = tuple[Array, Array, Array]
# The product with the int8 centers, the factor from a product to a score, and what to subtract per center.
Centers = tuple[ProductHandle, np.float32, Array]
# Labels [n], squared distances [n], and each center's int32 sum of fixed-point embeddings.
AssignmentArrays = tuple[Array, Array, Array]


@njit(cache=True, nogil=True)
def encode_rows(
    values: Array,
    origin: Array,
    projection: ProductHandle,
    centers: Centers,
    outputs: tuple[Array, Array],
    assignment: AssignmentArrays,
) -> int:
    """Fill the fixed-point embeddings and the signatures in `outputs`, and `assignment` if there are `centers`.

    Returns NO_INDEX, or a row that is zero or not finite.
    """
    embeddings, signatures = outputs
    labels, distances, sums = assignment
    tile, products = _allocate_scratch(len(origin))
    bit_count, indices = 64 * signatures.shape[1], np.arange(len(embeddings))
    for start in range(0, len(embeddings), _TILE_ROW_COUNT):
        end = min(start + _TILE_ROW_COUNT, len(embeddings))
        invalid_row = normalize_rows(values[start:end], origin, embeddings[start:end], tile)
        if invalid_row != NO_INDEX:
            return start + invalid_row
        projections = products[: (end - start) * bit_count]
        multiply_rows(projection, tile[0][: end - start], projections.reshape(end - start, bit_count))
        pack_signs(projections, signatures[start:end].reshape(-1).view(np.uint8))
        if len(sums):
            tile_assignment = (labels[start:end], distances[start:end], sums)
            _assign_tile(embeddings, indices[start:end], tile, centers, products, tile_assignment)
    return NO_INDEX


@njit(cache=True)
def _allocate_scratch(dimension: int) -> tuple[QuantizedTile, Array]:
    quantized = np.empty((_TILE_ROW_COUNT, dimension), np.uint8)
    scales, squared_norms = np.empty(_TILE_ROW_COUNT, np.float32), np.empty(_TILE_ROW_COUNT, np.float32)
    return (quantized, scales, squared_norms), np.empty(_TILE_ROW_COUNT * MAX_CENTER_COUNT, np.int32)


@njit(cache=True, nogil=True, fastmath={"reassoc", "contract"}, error_model="numpy")
def normalize_rows(source: Array, origin: Array, embeddings: Array, output: QuantizedTile) -> int:
    """Fill the fixed-point `embeddings` and `output`. Return NO_INDEX, or the first row that is zero or not finite."""
    dimension = source.shape[1]
    totals = np.empty(_BLOCK_ROW_COUNT, np.float32)
    for start in range(0, len(source), _BLOCK_ROW_COUNT):
        rows = range(start, min(start + _BLOCK_ROW_COUNT, len(source)))
        for row in rows:
            total = np.float32(0)
            for column in range(dimension):
                total += source[row, column] * source[row, column]
            totals[row - start] = total
        for row in rows:
            if _MIN_SQUARED_NORM < totals[row - start] < 1 / _MIN_SQUARED_NORM:
                factor = np.float32(FIXED_POINT_SCALE / np.sqrt(np.float64(totals[row - start])))
                for column in range(dimension):
                    embeddings[row, column] = np.int32(np.rint(source[row, column] * factor))
            else:
                # The square of a finite float32 can overflow or underflow.
                wide_total = 0.0
                for column in range(dimension):
                    wide_total += np.float64(source[row, column]) ** 2
                if not 0 < wide_total < np.inf:
                    return row
                for column in range(dimension):
                    embeddings[row, column] = np.rint(source[row, column] * (FIXED_POINT_SCALE / np.sqrt(wide_total)))
        for row in rows:
            _quantize_row(embeddings, row, origin, output, row)
    return NO_INDEX


@njit(cache=True, forceinline=True, fastmath={"reassoc", "contract"}, error_model="numpy")
def _quantize_row(embeddings: Array, row: int, origin: Array, output: QuantizedTile, position: int) -> None:
    quantized, scales, squared_norms = output
    largest, squared_norm = np.int32(1), np.float32(0)
    for column in range(len(origin)):
        offset = np.int32(np.int32(embeddings[row, column]) - np.int32(origin[column]))
        largest = max(largest, np.int32(abs(offset)))
        squared_norm += np.float32(offset) * np.float32(offset)
    step = np.float32(127 / largest)
    for column in range(len(origin)):
        offset = np.int32(np.int32(embeddings[row, column]) - np.int32(origin[column]))
        quantized[position, column] = np.int32(np.rint(np.float32(offset) * step)) + QUERY_ZERO_POINT
    scales[position] = largest / (127 * FIXED_POINT_SCALE)
    squared_norms[position] = squared_norm / FIXED_POINT_SCALE**2


@njit(cache=True, nogil=True)
def pack_signs(products: Array, signs: Array) -> None:
    """Store the sign bits in the bytes `signs`. Both inner loops vectorize, which a loop over bits does poorly."""
    flags = np.empty(4096, np.uint8)
    words = flags.view(np.uint64)
    for start in range(0, len(products), len(flags)):
        block, output = products[start : start + len(flags)], signs[start // 8 :]
        for index in range(len(block)):
            flags[index] = block[index] < 0
        for index in range(len(block) // 8):
            output[index] = (words[index] * _PACKING_MULTIPLIER) >> np.uint64(56)


@njit(cache=True, nogil=True, error_model="numpy")
def _assign_tile(
    embeddings: Array,
    indices: Array,
    tile: QuantizedTile,
    centers: Centers,
    scratch: Array,
    assignment: AssignmentArrays,
) -> None:
    handle, center_factor, biases = centers
    products = scratch[: len(indices) * len(biases)].reshape(len(indices), len(biases))
    multiply_rows(handle, tile[0][: len(indices)], products)
    add_to_nearest(embeddings, indices, tile, (center_factor, biases), products, assignment)


@njit(cache=True, nogil=True, error_model="numpy")
def add_to_nearest(
    embeddings: Array,
    indices: Array,
    tile: QuantizedTile,
    scoring: tuple[np.float32, Array],
    products: Array,
    assignment: AssignmentArrays,
) -> None:
    """Find each row's nearest center and the squared distance to it, and add the row to that center's sum."""
    _, scales, squared_norms = tile
    center_factor, biases = scoring
    labels, distances, sums = assignment
    for position in range(len(products)):
        best_key, factor = np.int32(-(2**31)), scales[position] * center_factor
        for center in range(products.shape[1]):
            score = np.int32(np.float32(products[position, center]) * factor - biases[center])
            best_key = max(best_key, np.int32(np.int32(score << _INDEX_BIT_COUNT) | np.int32(center)))
        labels[position] = best_key & (MAX_CENTER_COUNT - 1)
        score = np.int32(best_key >> _INDEX_BIT_COUNT)
        distances[position] = squared_norms[position] - np.float32(score) * np.float32(2 / SCORE_SCALE)
    add_rows(sums, embeddings, indices, labels, 1)


@njit(cache=True, nogil=True)
def add_rows(sums: Array, embeddings: Array, indices: Array, labels: Array, sign: int) -> None:
    """Add `sign` times each `embeddings[indices[i]]` to the int32 `sums[labels[i]]`."""
    for position in range(len(indices)):
        label, row = np.uint64(labels[position]), np.uint64(indices[position])
        for column in range(embeddings.shape[1]):
            sums[label, column] += sign * embeddings[row, column]
