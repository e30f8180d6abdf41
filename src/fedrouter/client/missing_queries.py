"""A wider search among the queries that seem to have left the log.

If a whole log is embedded again with more noise than the query index tolerates, its queries vanish and near copies
appear. Releasing those as new would let the old and new sums be subtracted. This search costs twice the memory per
query and confuses more distinct queries, so it runs only on that pattern. If it leaves rows unmatched, and a sample
of them each has one missing query far nearer than any other, an exhaustive search follows. See
journal/query-identity.md.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.ledger import NO_INDEX, SIGNATURE_WORD_COUNT, Array

# About cosine 0.99. The eight half words find every signature within 7 bits.
MAX_MISSING_DISTANCE = 12
_MAX_CANDIDATE_COUNT = 64
_HALF_WORD_SIZE = np.uint64(32)
_BIT_MASK, _PAIR_MASK, _NIBBLE_MASK, _BYTE_MASK = (np.uint64((2**64 - 1) // divisor) for divisor in (3, 5, 17, 255))
# About cosine 0.83. A row is a copy of its nearest missing query if the second nearest is this many times as far.
_MAX_COPY_DISTANCE, _MIN_DISTANCE_RATIO = 48, 1.5
_SAMPLE_SIZE, _MIN_COPY_SHARE = 16, 0.125


class MissingQueries:
    """Per half word of a signature, the sorted values of (half word, query index)."""

    def __init__(self, signatures: NDArray[np.uint64], query_indices: NDArray[np.intp]) -> None:
        self._entries = signatures[query_indices].view(np.uint32).T.astype(np.uint64, order="C")
        self._entries <<= _HALF_WORD_SIZE
        self._entries |= query_indices.astype(np.uint64)
        self._entries.sort()

    def find_nearest(self, known: NDArray[np.uint64], signatures: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return the nearest missing query within MAX_MISSING_DISTANCE of each signature, or NO_INDEX."""
        matches = np.full(len(signatures), NO_INDEX, np.int32)
        distances = np.full(len(signatures), MAX_MISSING_DISTANCE + 1)
        for entries, half_words in zip(self._entries, signatures.view(np.uint32).T, strict=True):
            keys = half_words.astype(np.uint64) << _HALF_WORD_SIZE
            _update_matches(entries, keys, np.searchsorted(entries, keys), known, signatures, matches, distances)
        return matches


def match_reembedded_rows(
    known: NDArray[np.uint64], is_missing: NDArray[np.bool_], signatures: NDArray[np.uint64]
) -> NDArray[np.int32]:
    """Return the missing query of which each signature is a copy, or NO_INDEX.

    The time is quadratic, but only a log that was embedded again passes the test on the sample.
    """
    query_indices = np.flatnonzero(is_missing)
    candidates = known[query_indices]
    sample = signatures[:: -(-len(signatures) // _SAMPLE_SIZE)].copy()
    _, distances, is_copy = _scan_signatures(candidates, sample)
    if is_copy.mean() < _MIN_COPY_SHARE:
        return np.full(len(signatures), NO_INDEX, np.int32)
    # Variants of one template have no single nearest query, but are as near as the sample's copies.
    noise_distance = np.median(distances[is_copy])
    nearest, distances, is_copy = _scan_signatures(candidates, signatures)
    is_copy |= distances <= noise_distance + 3 * np.sqrt(noise_distance)
    return np.where(is_copy, query_indices[nearest], NO_INDEX).astype(np.int32)


@njit(cache=True, nogil=True)
def _scan_signatures(known: Array, signatures: Array) -> tuple[Array, Array, Array]:
    """Return each signature's nearest row of `known`, the distance to it, and whether it is a copy of it."""
    nearest, distances = np.zeros(len(signatures), np.int64), np.zeros(len(signatures), np.int64)
    is_copy = np.zeros(len(signatures), np.bool_)
    for row in range(len(signatures)):
        first = second = int(_MIN_DISTANCE_RATIO * _MAX_COPY_DISTANCE)
        for query in range(len(known)):
            distance = compute_distance(known, query, signatures, row)
            if distance < second:
                if distance < first:
                    nearest[row] = query
                first, second = min(first, distance), max(first, distance)
        distances[row], is_copy[row] = first, _MIN_DISTANCE_RATIO * first <= second
    return nearest, distances, is_copy


@njit(cache=True)
def count_bits(word: np.uint64) -> int:
    """LLVM compiles these steps to a popcount instruction, but not a loop over bits."""
    word -= (word >> np.uint64(1)) & _BIT_MASK
    word = (word & _PAIR_MASK) + ((word >> np.uint64(2)) & _PAIR_MASK)
    word = (word + (word >> np.uint64(4))) & _NIBBLE_MASK
    return int(np.int64((word * _BYTE_MASK) >> np.uint64(56)))


@njit(cache=True, forceinline=True)
def compute_distance(known: Array, query: int, signatures: Array, row: int) -> int:
    """Return the Hamming distance."""
    distance = 0
    for index in range(SIGNATURE_WORD_COUNT):
        distance += count_bits(known[query, index] ^ signatures[row, index])
    return distance


@njit(cache=True, nogil=True)
def _update_matches(
    entries: Array, keys: Array, starts: Array, known: Array, signatures: Array, matches: Array, distances: Array
) -> None:
    for row in range(len(keys)):
        for entry in entries[starts[row] : starts[row] + _MAX_CANDIDATE_COUNT]:
            if (entry ^ keys[row]) >> _HALF_WORD_SIZE:
                break
            query = int(np.int64(entry ^ keys[row]))
            distance = compute_distance(known, query, signatures, row)
            if distance < distances[row]:
                matches[row], distances[row] = query, distance
