"""Embeddings in the three forms that the client computes with: fixed point, int8 and signature."""

import hashlib
import itertools
from collections.abc import Iterator
from concurrent.futures import Executor
from functools import cache, reduce
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity import encoding_kernels as kernels
from fedrouter.client.identity.encoding_kernels import SCORE_SCALE, Centers
from fedrouter.client.identity.int8_product import NO_PRODUCT
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX, SIGNATURE_WORD_COUNT, allocate_aligned
from fedrouter.client.log_source import DeferredEmbeddings, FileRows
from fedrouter.client.summarize.windows import EmbeddingPart
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.ordered_tasks import map_row_ranges
from fedrouter.numerics.product_session import ProductSession

SIGNATURE_BIT_COUNT = 64 * SIGNATURE_WORD_COUNT
# Subtracting the origin magnifies the angle between two copies of a query by at most 1 / (1 - _MAX_ORIGIN_NORM).
_MAX_ORIGIN_NORM = 0.6
# Without VNNI, ONNX Runtime adds two products in 16 bits. With weights up to this, that cannot saturate.
_MAX_WEIGHT = 63
_ORIGIN_SAMPLE_SIZE = 1024
# The rows of one task, when threads share a window.
_TASK_ROW_COUNT = 4096
_NO_FILE_ROWS = FileRows(-1, np.empty(0, np.int64))
_NO_CENTERS: Centers = (NO_PRODUCT, np.float32(0), np.empty(0, np.float32))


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

    def add_totals(self, sums: Array, masses: Array) -> tuple[Array, Array]:
        """Return each center's sum of unit embeddings and number of rows, given earlier ones of the leading centers."""
        return kernels.add_totals(self.sums, self.labels, sums, masses)


class EncodedRows(NamedTuple):
    embeddings: Array  # int16 [n, dimension]; of unit length.
    signatures: Array  # uint64 [n, SIGNATURE_WORD_COUNT]
    assignment: Assignment | None


def _read_tiles(part: EmbeddingPart, *, may_locate: bool) -> Iterator[tuple[Array, FileRows]]:
    """Yield the arguments of `kernels.encode_rows`, of which one is empty."""
    for tile in part.read_tiles(part.rows, may_locate=may_locate) if isinstance(part, DeferredEmbeddings) else [part]:
        # One array type for writable and read-only input, so that Numba compiles the kernel once.
        values = np.ascontiguousarray(np.empty((0, 0)) if isinstance(tile, FileRows) else tile, np.float32).view()
        values.flags.writeable = False
        yield values, tile if isinstance(tile, FileRows) else _NO_FILE_ROWS


def _allocate_sums(shape: tuple[int, ...]) -> Array:
    sums = allocate_aligned(shape, np.int32)
    sums.fill(0)
    return sums


def _allocate_assignment(row_count: int, center_count: int, dimension: int) -> kernels.AssignmentArrays:
    return np.empty(row_count, np.intp), np.empty(row_count, np.float32), np.zeros((center_count, dimension), np.int32)


def compute_origin(parts: list[EmbeddingPart]) -> NDArray[np.int16]:
    """Return the shortened mean direction of a sample. Without it, a large shared mean fixes most signature bits."""
    starts = np.cumsum([0, *map(len, parts)])
    step = 1 + starts[-1] // _ORIGIN_SAMPLE_SIZE
    sampled_parts = (part[-start % step :: step] for part, start in zip(parts, starts, strict=False))
    tiles = (tile for part in sampled_parts for tile in _read_tiles(part, may_locate=False))
    sample = np.concatenate([values.astype(np.float64) for values, _ in tiles])
    norms = np.linalg.norm(sample, axis=1, keepdims=True)
    # Encoding reports an invalid row with its location.
    mean = np.divide(sample, norms, np.zeros_like(sample), where=(norms > 0) & np.isfinite(norms)).mean(axis=0)
    mean *= _MAX_ORIGIN_NORM / max(float(np.linalg.norm(mean)), _MAX_ORIGIN_NORM)
    return np.asarray(np.rint(mean * FIXED_POINT_SCALE), np.int16)


class RowEncoder:
    """Encodes rows into buffers that the next call reuses."""

    def __init__(self, origin: NDArray[np.int16], max_row_count: int) -> None:
        self._origin = origin
        self._embeddings = allocate_aligned((max_row_count, len(origin)), np.int16)
        self._signatures = np.empty((max_row_count, SIGNATURE_WORD_COUNT), np.uint64)
        self._projection = _get_projection(len(origin))

    def encode_rows(
        self, parts: list[EmbeddingPart], assigner: "CenterAssigner | None" = None, executor: Executor | None = None
    ) -> EncodedRows:
        """With `assigner`, also assign each tile while it is in the cache."""
        centers = assigner.centers if assigner else _NO_CENTERS
        if executor:
            step = _TASK_ROW_COUNT
            parts = [part[start : start + step] for part in parts for start in range(0, len(part), step)]
        *starts, row_count = itertools.accumulate(map(len, parts), initial=0)
        labels, distances, sums = _allocate_assignment(row_count, len(centers[2]), len(self._origin))

        def encode_part(part: EmbeddingPart, start: int) -> Array:
            outputs = (labels[start:], distances[start:], _allocate_sums(sums.shape))
            if not self._encode_tiles(part, start, centers, outputs, may_locate=True):
                # The reader reports the cause of a failed read, and the values tell why a row is invalid.
                outputs[2].fill(0)
                self._encode_tiles(part, start, centers, outputs, may_locate=False)
            return outputs[2]

        sums = reduce(np.add, (executor.map if executor and len(parts) > 1 else map)(encode_part, parts, starts))
        assignment = Assignment(assigner, labels, distances, sums) if assigner else None
        return EncodedRows(self._embeddings[:row_count], self._signatures[:row_count], assignment)

    def _encode_tiles(
        self,
        part: EmbeddingPart,
        start: int,
        centers: Centers,
        assignment: kernels.AssignmentArrays,
        *,
        may_locate: bool,
    ) -> bool:
        """Encode `part` into the buffers from row `start` on. Return False if a row that was located is unusable."""
        (labels, distances, sums), end = assignment, 0
        embeddings, signatures = self._embeddings[start:], self._signatures[start:]
        for values, file_rows in _read_tiles(part, may_locate=may_locate):
            rows = slice(end, end + len(values) + len(file_rows.offsets))
            outputs = (embeddings[rows], signatures[rows]), (labels[rows], distances[rows], sums)
            invalid_row = kernels.encode_rows(
                values, file_rows, self._origin, self._projection.handle, centers, *outputs
            )
            if invalid_row != NO_INDEX:
                if not len(values):
                    return False
                if isinstance(part, DeferredEmbeddings):
                    raise part.create_error(part.rows[end + invalid_row], values[invalid_row])
                raise InvalidLogError("the log source yielded an embedding that is zero or not finite")
            end = rows.stop
        return True


def compute_signatures(embeddings: NDArray[np.float32], origin: NDArray[np.int16]) -> NDArray[np.uint64]:
    """Return the [n, SIGNATURE_WORD_COUNT] signatures of `embeddings` in a ledger with `origin`."""
    return RowEncoder(origin, len(embeddings)).encode_rows([embeddings]).signatures


@cache
def _get_projection(dimension: int) -> ProductSession:
    """Return the product with random hyperplanes. SHAKE-256 keeps them fixed across NumPy releases."""
    content = hashlib.shake_256(b"fedrouter signature hyperplanes 1").digest(4 * SIGNATURE_BIT_COUNT * dimension)
    # A sum of four uniform variates is close to normal, so the directions are close to isotropic.
    variates = np.frombuffer(content, np.uint8).reshape(SIGNATURE_BIT_COUNT, dimension, 4) % 32
    return ProductSession((variates.sum(axis=2, dtype=np.int32) - 62).astype(np.int8))


class CenterAssigner:
    """Finds the nearest of at most MAX_CENTER_COUNT fixed centers through an int8 product."""

    def __init__(self, centers: Array, origin: NDArray[np.int16]) -> None:
        offsets = centers - origin / FIXED_POINT_SCALE
        scale = max(float(np.abs(offsets).max()), 1e-12) / _MAX_WEIGHT
        matrix = np.rint(offsets / scale).astype(np.int8)
        biases = (SCORE_SCALE / 2 * ((matrix * scale) ** 2).sum(axis=1)).astype(np.float32)
        self._origin, self._product = origin, ProductSession(matrix)
        self.centers: Centers = (self._product.handle, np.float32(scale * SCORE_SCALE), biases)

    def assign_rows(self, embeddings: Array, indices: NDArray[np.intp], executor: Executor | None) -> Assignment:
        """Assign the fixed-point `embeddings[indices]`."""
        labels, distances, sums = _allocate_assignment(len(indices), len(self.centers[2]), len(self._origin))

        def assign_range(rows: slice) -> Array:
            outputs = (labels[rows], distances[rows], _allocate_sums(sums.shape))
            kernels.assign_rows(embeddings, indices[rows], self._origin, self.centers, outputs)
            return outputs[2]

        for own_sums in map_row_ranges(assign_range, len(indices), _TASK_ROW_COUNT, executor):
            sums += own_sums
        return Assignment(self, labels, distances, sums)
