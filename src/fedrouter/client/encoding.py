"""Embeddings in the three forms that the client computes with: fixed point, int8 and signature."""

import hashlib
import math
import threading
from collections.abc import Iterator
from concurrent.futures import Executor
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client import encoding_kernels as kernels
from fedrouter.client.encoding_kernels import SCORE_SCALE, QuantizedTile
from fedrouter.client.ledger import FIXED_POINT_SCALE, NO_INDEX, SIGNATURE_WORD_COUNT, Array
from fedrouter.client.log_source import DeferredEmbeddings
from fedrouter.client.windows import EmbeddingPart
from fedrouter.errors import InvalidLogError
from fedrouter.policy.matrix_product import MatrixProduct, create_numpy_product, create_product_session

SIGNATURE_BIT_COUNT = 64 * SIGNATURE_WORD_COUNT
# Subtracting the origin magnifies the angle between two copies of a query by at most 1 / (1 - _MAX_ORIGIN_NORM).
_MAX_ORIGIN_NORM = 0.6
# Without VNNI, ONNX Runtime adds two products in 16 bits. With weights up to this, that cannot saturate.
_MAX_WEIGHT = 63
# Smaller tiles lose time to thread switches, and larger ones to cache misses. See journal/client-pipeline.md.
_TILE_ROW_COUNT = 2048
# Below this, building an ONNX Runtime session takes longer than the product itself.
_MIN_SESSION_ROW_COUNT = 2048
_ORIGIN_SAMPLE_SIZE = 1024
# The number of threads that can share one assignment.
_MAX_TASK_COUNT = 8

_thread_state = threading.local()


class Assignment(NamedTuple):
    """The nearest of the centers of `assigner` for at most one window of rows."""

    assigner: "CenterAssigner"
    labels: Array  # intp [n]
    distances: Array  # float32 [n]; squared.
    sums: Array  # int32 [center_count, dimension]; of each center's fixed-point embeddings.

    def select_rows(self, embeddings: Array, indices: NDArray[np.intp]) -> "Assignment":
        """Return the assignment of the rows at the ascending `indices`, given that of all `embeddings`."""
        if len(indices) == len(embeddings):
            return self
        sums, other_indices = self.sums.copy(), np.delete(np.arange(len(embeddings)), indices)
        kernels.add_rows(sums, embeddings, other_indices, self.labels[other_indices], -1)
        return Assignment(self.assigner, self.labels[indices], self.distances[indices], sums)

    def compute_totals(self) -> tuple[Array, Array]:
        """Return each center's sum of unit embeddings and number of rows."""
        return self.sums / FIXED_POINT_SCALE, np.bincount(self.labels, minlength=len(self.sums)).astype(np.float64)


class EncodedRows(NamedTuple):
    embeddings: Array  # int16 [n, dimension]; of unit length.
    signatures: Array  # uint64 [n, SIGNATURE_WORD_COUNT]
    assignment: Assignment | None


def _get_buffer(name: str, shape: tuple[int, ...], dtype: type[np.generic]) -> Array:
    """Return an array that the calling thread reuses for every tile, so that it stays in the cache."""
    size = math.prod(shape)
    if len(buffer := getattr(_thread_state, name, ())) < size:
        setattr(_thread_state, name, buffer := np.empty(size, dtype))
    return np.asarray(buffer[:size]).reshape(shape)


def _get_quantized_tile(row_count: int, dimension: int) -> QuantizedTile:
    scales, squared_norms = _get_buffer("row_values", (2, row_count), np.float32)
    return _get_buffer("quantized", (row_count, dimension), np.uint8), scales, squared_norms


def _read_tiles(part: EmbeddingPart) -> Iterator[NDArray[np.float32]]:
    for block in part.read_tiles(part.rows) if isinstance(part, DeferredEmbeddings) else [part]:
        # Blocks of slightly more than _TILE_ROW_COUNT rows are common, and a tile of a few rows is slow.
        step = -(-len(block) // max(round(len(block) / _TILE_ROW_COUNT), 1))
        for start in range(0, len(block), max(step, 1)):
            # One array type for writable and read-only input, so that Numba compiles the kernel once.
            tile = np.ascontiguousarray(block[start : start + step], np.float32).view()
            tile.flags.writeable = False
            yield tile


def compute_origin(parts: list[EmbeddingPart]) -> NDArray[np.int16]:
    """Return the shortened mean direction of a sample. Without it, a large shared mean fixes most signature bits."""
    starts = np.cumsum([0, *map(len, parts)])
    step = 1 + starts[-1] // _ORIGIN_SAMPLE_SIZE
    sampled_parts = (part[-start % step :: step] for part, start in zip(parts, starts, strict=False))
    sample = np.concatenate([tile.astype(np.float64) for part in sampled_parts for tile in _read_tiles(part)])
    norms = np.linalg.norm(sample, axis=1, keepdims=True)
    # Encoding reports an invalid row with its location.
    mean = np.divide(sample, norms, np.zeros_like(sample), where=(norms > 0) & np.isfinite(norms)).mean(axis=0)
    mean *= _MAX_ORIGIN_NORM / max(float(np.linalg.norm(mean)), _MAX_ORIGIN_NORM)
    return np.asarray(np.rint(mean * FIXED_POINT_SCALE), np.int16)


class RowEncoder:
    """Encodes rows into buffers that the next call reuses."""

    def __init__(self, origin: NDArray[np.int16], max_row_count: int) -> None:
        self._origin = origin
        self._embeddings = np.empty((max_row_count, len(origin)), np.int16)
        self._signatures = np.empty((max_row_count, SIGNATURE_WORD_COUNT), np.uint64)
        self._indices = np.arange(max_row_count)

    def encode_rows(self, parts: list[EmbeddingPart], assigner: "CenterAssigner | None" = None) -> EncodedRows:
        """With `assigner`, also assign each tile while it is in the cache."""
        embeddings, signs = self._embeddings, self._signatures.view(np.uint8)
        project, end = _get_projection(len(self._origin)), 0
        assignment = assigner.create_assignment(sum(map(len, parts))) if assigner else None
        for part in parts:
            part_start = end
            for values in _read_tiles(part):
                tile, quantized = slice(end, end + len(values)), _get_quantized_tile(*values.shape)
                if (row := kernels.encode_tile(values, self._origin, embeddings[tile], quantized)) != NO_INDEX:
                    if isinstance(part, DeferredEmbeddings):
                        raise part.create_error(part.rows[end - part_start + row], values[row])
                    raise InvalidLogError("the log source yielded an embedding that is zero or not finite")
                kernels.pack_signs(project(quantized[0]).reshape(-1), signs[tile].reshape(-1))
                if assignment:
                    assignment.assigner.assign_tile((embeddings, self._indices[tile], quantized), assignment, tile)
                end = tile.stop
        return EncodedRows(embeddings[:end], self._signatures[:end], assignment)


def compute_signatures(embeddings: NDArray[np.float32], origin: NDArray[np.int16]) -> NDArray[np.uint64]:
    """Return the [n, SIGNATURE_WORD_COUNT] signatures of `embeddings` in a ledger with `origin`."""
    return RowEncoder(origin, len(embeddings)).encode_rows([embeddings]).signatures


def _create_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    """Return a product of one tile. Its result is valid until the thread's next product."""
    session = create_product_session(matrix, is_signed=True)

    def multiply_tile(quantized: NDArray[np.uint8]) -> NDArray[np.int32]:
        # Each session's own arena would be allocated and faulted in anew.
        products = _get_buffer("products", (len(quantized), len(matrix)), np.int32)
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

    def __init__(self, centers: Array, origin: NDArray[np.int16], row_count: int) -> None:
        offsets = centers - origin / FIXED_POINT_SCALE
        scale = max(float(np.abs(offsets).max()), 1e-12) / _MAX_WEIGHT
        matrix = np.rint(offsets / scale).astype(np.int8)
        biases = (SCORE_SCALE / 2 * ((matrix * scale) ** 2).sum(axis=1)).astype(np.float32)
        self._centers, self._origin, self._shape = (np.float32(scale * SCORE_SCALE), biases), origin, matrix.shape
        self._multiply = (_create_product if row_count >= _MIN_SESSION_ROW_COUNT else create_numpy_product)(matrix)

    def create_assignment(self, row_count: int) -> Assignment:
        """Return one that `assign_tile` fills."""
        labels, distances = np.empty(row_count, np.intp), np.empty(row_count, np.float32)
        return Assignment(self, labels, distances, np.zeros(self._shape, np.int32))

    def assign_tile(self, rows: tuple[Array, Array, QuantizedTile], assignment: Assignment, tile: slice) -> None:
        """`rows` are fixed-point embeddings, the indices of the tile's rows in them, and those rows quantized."""
        outputs = (assignment.labels[tile], assignment.distances[tile], assignment.sums)
        kernels.add_to_nearest(self._multiply(rows[2][0]), self._centers, rows, outputs)

    def assign_rows(self, embeddings: Array, indices: NDArray[np.intp], executor: Executor | None) -> Assignment:
        """Assign the fixed-point `embeddings[indices]`."""
        assignment, starts = self.create_assignment(len(indices)), range(0, len(indices), _TILE_ROW_COUNT)
        task_count = min(len(starts), _MAX_TASK_COUNT) if executor else 1

        def assign_tiles(task: int) -> Array:
            own_assignment = assignment._replace(sums=np.zeros_like(assignment.sums))
            for start in starts[task::task_count]:
                tile = slice(start, start + _TILE_ROW_COUNT)
                quantized = _get_quantized_tile(len(indices[tile]), len(self._origin))
                kernels.quantize_rows(embeddings, indices[tile], self._origin, quantized)
                self.assign_tile((embeddings, indices[tile], quantized), own_assignment, tile)
            return own_assignment.sums

        for sums in (executor.map if executor and task_count > 1 else map)(assign_tiles, range(task_count)):
            assignment.sums[:] += sums
        return assignment
