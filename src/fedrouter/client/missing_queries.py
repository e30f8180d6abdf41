"""A wider search among the queries that seem to have left the log.

If a whole log is embedded again with more noise than the query index tolerates, its queries vanish and near copies
appear. Releasing those as new would let the old and new sums be subtracted. This search costs twice the memory per
query and confuses more distinct queries, so it runs only on that pattern. See journal/query-identity.md.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.ledger import NO_INDEX, SIGNATURE_WORD_COUNT, Array

# About cosine 0.99. The eight half words find every signature within 7 bits.
MAX_MISSING_DISTANCE = 12
_MAX_CANDIDATE_COUNT = 64
_HALF_WORD_SIZE = np.uint64(32)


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


@njit(cache=True, inline="always")
def compute_distance(known: Array, query: int, signatures: Array, row: int) -> int:
    """Return the Hamming distance. LLVM compiles the inner loop to one popcount instruction."""
    distance = 0
    for index in range(SIGNATURE_WORD_COUNT):
        word = known[query, index] ^ signatures[row, index]
        while word:
            word &= word - np.uint64(1)
            distance += 1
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
