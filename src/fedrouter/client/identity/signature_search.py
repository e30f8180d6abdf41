"""Hamming distances, and the search for the nearest of many signatures at any distance.

The signatures are partitioned by their nearest of about sqrt(n) pivots. A row scans the partitions in the order of
their pivots' distance. It stops early once it has a match, so only a row without one scans them all.
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import NO_INDEX, SIGNATURE_WORD_COUNT
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, njit
from fedrouter.numerics.ordered_tasks import map_row_ranges

# A match is clear if the second nearest signature is this many times as far.
MIN_DISTANCE_RATIO = 1.5
# No distance is reported above this. A match is therefore clear up to 48 bits, about cosine 0.83.
_MAX_DISTANCE = 72
_BIT_MASK, _PAIR_MASK, _NIBBLE_MASK, _BYTE_MASK = (np.uint64((2**64 - 1) // divisor) for divisor in (3, 5, 17, 255))
# The rows of a task share each block of signatures while it is in the cache.
_TASK_ROW_COUNT, _BLOCK_SIZE = 2048, 512
# Each step scans the partitions whose pivot is up to this many bits farther than the row's nearest pivot.
_STEP_MARGINS = (0, 2, 4, 6, 8, 11, 14, 18, 24, 32, 48, 2 * _MAX_DISTANCE)


class Neighbors(NamedTuple):
    """Per row, the nearest query or NO_INDEX, and the distances to the two nearest that the search saw."""

    queries: Array
    distances: Array
    second_distances: Array


class PartitionedSignatures:
    """The signatures of the queries at `query_indices`. With `has_pivots=False` they are one partition."""

    def __init__(self, known: Array, query_indices: Array, executor: Executor | None, *, has_pivots: bool) -> None:
        self._executor, self.has_pivots = executor, has_pivots
        pivot_count = math.isqrt(len(query_indices)) if has_pivots else 1
        self._pivots = known[query_indices[:: len(query_indices) // pivot_count]].T.copy()
        labels = np.zeros(len(query_indices), np.int32)

        def label_rows(rows: slice) -> None:
            _find_nearest_pivots(self._pivots, known[query_indices[rows]], labels[rows])

        if has_pivots:
            map_row_ranges(label_rows, len(labels), _TASK_ROW_COUNT, executor)
        self._queries = query_indices[np.argsort(labels, kind="stable")]
        self._offsets = np.append(0, np.cumsum(np.bincount(labels, minlength=self._pivots.shape[1])))
        self._words = np.stack([words[self._queries] for words in known.T])

    def find_neighbors(self, signatures: Array, is_eligible: NDArray[np.bool_], match_distance: int) -> Neighbors:
        """Search the queries with `is_eligible`. Beyond `match_distance`, both distances of a row are exact."""
        neighbors = Neighbors(*np.repeat([[NO_INDEX], [_MAX_DISTANCE], [_MAX_DISTANCE]], len(signatures), axis=1))
        partitions = (self._words, self._queries, self._offsets, is_eligible)

        def search_rows(rows: slice) -> None:
            outputs = (neighbors.queries[rows], neighbors.distances[rows], neighbors.second_distances[rows])
            _search_partitions(self._pivots, partitions, signatures[rows], match_distance, outputs)

        map_row_ranges(search_rows, len(signatures), _TASK_ROW_COUNT, self._executor)
        return neighbors


@compile_inline
def _count_bits(word: np.uint64) -> int:
    """LLVM compiles these steps to a popcount instruction, but not a loop over bits."""
    word -= (word >> np.uint64(1)) & _BIT_MASK
    word = (word & _PAIR_MASK) + ((word >> np.uint64(2)) & _PAIR_MASK)
    word = (word + (word >> np.uint64(4))) & _NIBBLE_MASK
    return int(np.int64((word * _BYTE_MASK) >> np.uint64(56)))


@compile_inline
def compute_distance(known: Array, query: int, signatures: Array, row: int) -> int:
    """Return the Hamming distance."""
    distance = 0
    for index in range(SIGNATURE_WORD_COUNT):
        distance += _count_bits(known[query, index] ^ signatures[row, index])
    return distance


@compile_inline
def _compute_distances(words: Array, start: int, signatures: Array, row: int, distances: Array, count: int) -> int:
    """Fill `distances` for `count` columns of `words` [SIGNATURE_WORD_COUNT, n] from `start`. Return the minimum."""
    first, second, third, fourth = signatures[row, 0], signatures[row, 1], signatures[row, 2], signatures[row, 3]
    minimum = 64 * SIGNATURE_WORD_COUNT
    for offset in range(count):
        column = np.uint64(start + offset)
        distance = _count_bits(words[0, column] ^ first) + _count_bits(words[1, column] ^ second)
        distance += _count_bits(words[2, column] ^ third) + _count_bits(words[3, column] ^ fourth)
        distances[offset], minimum = distance, min(minimum, distance)
    return minimum


@njit(cache=True, nogil=True)
def _find_nearest_pivots(pivots: Array, signatures: Array, labels: Array) -> None:
    distances = np.empty(pivots.shape[1], np.int64)
    for row in range(len(signatures)):
        minimum, label = _compute_distances(pivots, 0, signatures, row, distances, len(distances)), 0
        while distances[label] != minimum:
            label += 1
        labels[row] = label


@njit(cache=True, nogil=True)
def _search_partitions(
    pivots: Array,
    partitions: tuple[Array, Array, Array, Array],
    signatures: Array,
    match_distance: int,
    outputs: tuple[Array, Array, Array],
) -> None:
    words, queries, offsets, is_eligible = partitions
    nearest, firsts, seconds = outputs
    pivot_count = pivots.shape[1]
    distances = np.empty(max(pivot_count, _BLOCK_SIZE), np.int64)
    margins = np.empty((pivot_count, len(signatures)), np.uint8)
    for row in range(len(signatures)):
        minimum = _compute_distances(pivots, 0, signatures, row, distances, pivot_count)
        for pivot in range(pivot_count):
            margins[pivot, row] = min(distances[pivot] - minimum, 255)
    active_rows: Array = np.arange(len(signatures))
    selected_rows, previous_margin = np.empty(len(signatures), np.int64), -1
    for margin in _STEP_MARGINS:
        for pivot in range(pivot_count):
            selected_count = 0
            for row in active_rows:
                selected_rows[selected_count] = row
                selected_count += (previous_margin < margins[pivot, row]) & (margins[pivot, row] <= margin)
            for start in range(offsets[pivot], offsets[pivot + 1], _BLOCK_SIZE):
                count = min(_BLOCK_SIZE, offsets[pivot + 1] - start)
                for position in range(selected_count):
                    row = selected_rows[position]
                    if _compute_distances(words, start, signatures, row, distances, count) < seconds[row]:
                        for offset in range(count):
                            distance = distances[offset]
                            if distance < seconds[row] and is_eligible[queries[start + offset]]:
                                if distance < firsts[row]:
                                    nearest[row] = queries[start + offset]
                                firsts[row], seconds[row] = min(firsts[row], distance), max(firsts[row], distance)
        active_count, previous_margin = 0, margin
        for row in active_rows:
            # The pivot of a signature at distance d can have a margin of 2 d, but rarely has over d / 2.
            is_settled = MIN_DISTANCE_RATIO * firsts[row] <= seconds[row] or firsts[row] <= 2 * margin
            active_rows[active_count] = row
            active_count += not (is_settled and firsts[row] <= match_distance)
        active_rows = active_rows[:active_count]
