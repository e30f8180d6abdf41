"""Embeddings in the three forms that the client computes with: fixed point, int8 and signature."""

import hashlib
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor
from functools import cache
from typing import NamedTuple, TypeVar

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.ledger import FIXED_POINT_SCALE, SIGNATURE_WORD_COUNT, Array
from fedrouter.policy.kernels import QUERY_ZERO_POINT
from fedrouter.policy.matrix_product import MatrixProduct, create_numpy_product, create_product_session

TaskT = TypeVar("TaskT")

SIGNATURE_BIT_COUNT = 64 * SIGNATURE_WORD_COUNT
# Subtracting the origin magnifies the angle between two copies of a query by at most 1 / (1 - _MAX_ORIGIN_NORM).
_MAX_ORIGIN_NORM = 0.6
# Without VNNI, ONNX Runtime adds two products in 16 bits. With weights up to this, that cannot saturate.
_MAX_WEIGHT = 63
# Smaller tiles lose time to thread switches, and 4,096 rows add 30 MiB. See journal/client-pipeline.md.
_TILE_ROW_COUNT = 2048
# Below this, building an ONNX Runtime session takes longer than the product itself.
_MIN_SESSION_ROW_COUNT = 2048
# A score in [-8, 8] and a center index of 9 bits share one int32, whose maximum vectorizes.
_INDEX_BIT_COUNT = 9
MAX_CENTER_COUNT = 2**_INDEX_BIT_COUNT
_SCORE_SCALE = 2.0**19
_MIN_SQUARED_NORM = 1e-24
# The int32 sums of this many int16 rows cannot overflow.
_SUM_ROW_COUNT = 8192

_thread_state = threading.local()


class EncodedRows(NamedTuple):
    """`quantized` times `scales` approximates each unit embedding minus the origin, which has `squared_norms`."""

    embeddings: Array  # int16 [n, dimension]
    quantized: Array  # uint8 [n, dimension]
    scales: Array  # float32 [n]
    squared_norms: Array  # float32 [n]
    signatures: Array  # uint64 [n, SIGNATURE_WORD_COUNT]


def run_tasks(executor: Executor | None, function: Callable[[TaskT], None], tasks: Iterable[TaskT]) -> None:
    list((executor.map if executor else map)(function, tasks))


def compute_origin(parts: list[NDArray[np.float32]]) -> NDArray[np.int16]:
    """Return the shortened mean direction of a sample. Without it, a large shared mean fixes most signature bits."""
    starts = np.cumsum([0, *map(len, parts)])
    step = 1 + starts[-1] // 1024
    sample = np.concatenate([part[-start % step :: step] for part, start in zip(parts, starts, strict=False)])
    sample = sample.astype(np.float64)
    mean = (sample / np.linalg.norm(sample, axis=1, keepdims=True)).mean(axis=0)
    mean *= _MAX_ORIGIN_NORM / max(float(np.linalg.norm(mean)), _MAX_ORIGIN_NORM)
    return np.asarray(np.rint(mean * FIXED_POINT_SCALE), np.int16)


class RowEncoder:
    """Encodes rows into buffers that the next call reuses."""

    def __init__(self, origin: NDArray[np.int16], max_row_count: int, executor: Executor | None) -> None:
        self._origin, self._executor = origin, executor
        shape = (max_row_count, len(origin))
        self._buffers = EncodedRows(
            np.empty(shape, np.int16),
            np.empty(shape, np.uint8),
            np.empty(max_row_count, np.float32),
            np.empty(max_row_count, np.float32),
            np.empty((max_row_count, SIGNATURE_WORD_COUNT), np.uint64),
        )

    def encode_rows(self, parts: Iterable[NDArray[np.float32]]) -> EncodedRows:
        """Encode each of `parts` as soon as it arrives, and keep no reference to it afterwards."""
        project, row_count = _get_projection(len(self._origin)), 0

        def split_parts() -> Iterator[tuple[int, NDArray[np.float32]]]:
            nonlocal row_count
            for part in parts:
                for start in range(0, len(part), _TILE_ROW_COUNT):
                    yield row_count + start, part[start : start + _TILE_ROW_COUNT]
                row_count += len(part)

        def encode_tile(tile: tuple[int, NDArray[np.float32]]) -> None:
            # One array type for writable and read-only input, so that Numba compiles the kernel once.
            start, source = tile[0], np.ascontiguousarray(tile[1], np.float32).view()
            source.flags.writeable = False
            *outputs, signatures = (buffer[start : start + len(source)] for buffer in self._buffers)
            _quantize_rows(source, self._origin, *outputs)
            _pack_signs(project(outputs[1]).reshape(-1), signatures.reshape(-1))

        run_tasks(self._executor, encode_tile, split_parts())
        return EncodedRows(*(buffer[:row_count] for buffer in self._buffers))


def compute_signatures(embeddings: NDArray[np.float32], origin: NDArray[np.int16]) -> NDArray[np.uint64]:
    """Return the [n, SIGNATURE_WORD_COUNT] signatures of `embeddings` in a ledger with `origin`."""
    return RowEncoder(origin, len(embeddings), None).encode_rows([embeddings]).signatures


def _create_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    """Return a product of one tile. Its result is valid until the thread's next product."""
    session = create_product_session(matrix, is_signed=True)

    def multiply_tile(quantized: NDArray[np.uint8]) -> NDArray[np.int32]:
        # A buffer per thread stays in the cache. Each session's own arena would be allocated and faulted in anew.
        if not hasattr(_thread_state, "products"):
            _thread_state.products = np.empty(_TILE_ROW_COUNT * MAX_CENTER_COUNT, np.int32)
        products: Array = _thread_state.products[: len(quantized) * len(matrix)].reshape(len(quantized), len(matrix))
        binding = session.io_binding()
        binding.bind_cpu_input("queries", quantized)
        binding.bind_output("products", "cpu", 0, np.int32, products.shape, products.ctypes.data)
        session.run_with_iobinding(binding)
        return products

    return multiply_tile


@cache
def _get_projection(dimension: int) -> MatrixProduct:
    """Return the product with random hyperplanes. SHAKE-256 keeps them fixed across NumPy releases."""
    content = hashlib.shake_256(b"fedrouter signature hyperplanes 1").digest(4 * SIGNATURE_BIT_COUNT * dimension)
    # A sum of four uniform variates is close to normal, so the directions are close to isotropic.
    variates = np.frombuffer(content, np.uint8).reshape(SIGNATURE_BIT_COUNT, dimension, 4) % 32
    return _create_product((variates.sum(axis=2, dtype=np.int32) - 62).astype(np.int8))


class CenterAssigner:
    """Finds the nearest of at most MAX_CENTER_COUNT fixed centers through an int8 product."""

    def __init__(self, centers: Array, origin: NDArray[np.int16], row_count: int, executor: Executor | None) -> None:
        offsets = centers - origin / FIXED_POINT_SCALE
        self._scale = max(float(np.abs(offsets).max()), 1e-12) / _MAX_WEIGHT
        matrix = np.rint(offsets / self._scale).astype(np.int8)
        self._biases = (_SCORE_SCALE / 2 * ((matrix * self._scale) ** 2).sum(axis=1)).astype(np.float32)
        create_product = _create_product if row_count >= _MIN_SESSION_ROW_COUNT else create_numpy_product
        self._multiply, self._executor = create_product(matrix), executor

    def assign_rows(self, rows: EncodedRows, indices: NDArray[np.intp]) -> tuple[NDArray[np.intp], NDArray[np.float32]]:
        """Return the nearest center of each row in the ascending `indices`, and the squared distance to it."""
        keys = np.empty(len(indices), np.int32)
        factors = rows.scales[indices] * np.float32(self._scale * _SCORE_SCALE)
        is_complete = len(indices) == len(rows.quantized)

        def assign_tile(start: int) -> None:
            tile = slice(start, start + _TILE_ROW_COUNT)
            quantized = rows.quantized[tile] if is_complete else rows.quantized.take(indices[tile], axis=0)
            _find_best_keys(self._multiply(quantized), factors[tile], self._biases, keys[tile])

        run_tasks(self._executor, assign_tile, range(0, len(indices), _TILE_ROW_COUNT))
        scores = (keys >> _INDEX_BIT_COUNT).astype(np.float32) * np.float32(2 / _SCORE_SCALE)
        return (keys & (2**_INDEX_BIT_COUNT - 1)).astype(np.intp), rows.squared_norms[indices] - scores


@njit(cache=True, nogil=True, fastmath={"reassoc", "contract"}, error_model="numpy")
def _quantize_rows(
    source: Array, origin: Array, embeddings: Array, quantized: Array, scales: Array, squared_norms: Array
) -> None:
    dimension = source.shape[1]
    offsets = np.empty(dimension, np.float32)
    for row in range(len(source)):
        total = np.float32(0)
        for column in range(dimension):
            total += source[row, column] * source[row, column]
        if _MIN_SQUARED_NORM < total < 1 / _MIN_SQUARED_NORM:
            factor = np.float32(FIXED_POINT_SCALE / np.sqrt(np.float64(total)))
            for column in range(dimension):
                embeddings[row, column] = np.int32(np.rint(source[row, column] * factor))
        else:
            # The square of a finite float32 can overflow or underflow.
            wide_total = 0.0
            for column in range(dimension):
                wide_total += np.float64(source[row, column]) ** 2
            for column in range(dimension):
                embeddings[row, column] = np.rint(source[row, column] * (FIXED_POINT_SCALE / np.sqrt(wide_total)))
        largest, squared_norm = np.int32(1), np.float32(0)
        for column in range(dimension):
            offset = np.int32(np.int32(embeddings[row, column]) - np.int32(origin[column]))
            largest = max(largest, np.int32(abs(offset)))
            offsets[column] = offset
            squared_norm += np.float32(offset) * np.float32(offset)
        step = np.float32(127 / largest)
        for column in range(dimension):
            quantized[row, column] = np.int32(np.rint(offsets[column] * step)) + QUERY_ZERO_POINT
        scales[row] = largest / (127 * FIXED_POINT_SCALE)
        squared_norms[row] = squared_norm / FIXED_POINT_SCALE**2


@njit(cache=True, nogil=True)
def _pack_signs(products: Array, words: Array) -> None:
    """Store the sign bits in the order of `np.packbits`, which puts the first of 8 values in a byte's high bit."""
    halves = words.view(np.uint32)
    for index in range(len(halves)):
        bits = np.uint32(0)
        for bit in range(32):
            bits |= np.uint32(np.uint32(products[np.uint64(32 * index + bit)] < 0) << np.uint32(bit ^ 7))
        halves[index] = bits


@njit(cache=True, nogil=True, error_model="numpy")
def _find_best_keys(products: Array, factors: Array, biases: Array, keys: Array) -> None:
    for row in range(len(products)):
        best_key, factor = np.int32(-(2**31)), factors[row]
        for center in range(products.shape[1]):
            score = np.int32(np.float32(products[row, center]) * factor - biases[center])
            best_key = max(best_key, np.int32(np.int32(score << _INDEX_BIT_COUNT) | np.int32(center)))
        keys[row] = best_key


@njit(cache=True, nogil=True)
def add_rows(sums: Array, embeddings: Array, indices: Array, labels: Array, weights: Array | None) -> None:
    """Add each fixed-point `embeddings[indices[i]]`, times `weights[i]` if given, to the integers `sums[labels[i]]`."""
    for position in range(len(indices)):
        label, index = np.uint64(labels[position]), np.uint64(indices[position])
        weight = 1 if weights is None else weights[position]
        for column in range(embeddings.shape[1]):
            sums[label, column] += weight * embeddings[index, column]


def sum_embeddings(
    rows: EncodedRows, indices: Array, labels: Array, label_count: int, executor: Executor | None
) -> Array:
    """Return the exact [label_count, dimension] sums of the unit embeddings at `indices`."""
    starts = range(0, len(indices), _SUM_ROW_COUNT)
    sums = np.zeros((len(starts), label_count, rows.embeddings.shape[1]), np.int32)

    def add_chunk(start: int) -> None:
        chunk = slice(start, start + _SUM_ROW_COUNT)
        add_rows(sums[start // _SUM_ROW_COUNT], rows.embeddings, indices[chunk], labels[chunk], None)

    run_tasks(executor, add_chunk, starts)
    return np.asarray(sums.sum(axis=0, dtype=np.float64) / FIXED_POINT_SCALE)
