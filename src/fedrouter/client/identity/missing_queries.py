"""A wider search among the queries that seem to have left the log.

If a whole log is embedded again with more noise than the query index tolerates, its queries vanish and near copies
appear. Releasing those as new would let the old and new sums be subtracted. This search costs twice the memory per
query and confuses more distinct queries, so it runs only on that pattern. If it leaves rows unmatched, and a sample
of them each has one missing query far nearer than any other, a search at any distance follows. See
journal/query-identity.md.
"""

from collections.abc import Callable
from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.key_index import KeySet
from fedrouter.client.identity.signature_search import MIN_DISTANCE_RATIO, PartitionedSignatures, compute_distance
from fedrouter.client.ledger.state import NO_INDEX, SIGNATURE_WORD_COUNT, Ledger
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import njit

# About cosine 0.99. The eight half words find every signature within 7 bits.
MAX_MISSING_DISTANCE = 12
_MAX_CANDIDATE_COUNT, _MAX_FILTERED_COUNT = 64, 4096
_HALF_WORD_SIZE = np.uint64(32)
_SAMPLE_SIZE, _MIN_COPY_SHARE = 16, 0.125


class MissingQueries:
    """The queries that `is_missing` marks. The caller may clear entries of that array."""

    def __init__(
        self,
        known: NDArray[np.uint64],
        is_missing: NDArray[np.bool_],
        executor: Executor | None,
        ledger: Ledger | None = None,
    ) -> None:
        """With the `ledger` of `known`, `match_rows` also considers the queries that it has not loaded."""
        self._known, self._is_missing, self._executor, self._ledger = known, is_missing, executor, ledger or Ledger()
        query_indices = np.flatnonzero(is_missing)
        # Per half word of a signature, the sorted values of (half word, query index).
        self._entries = known[query_indices].view(np.uint32).T.astype(np.uint64, order="C")
        self._entries <<= _HALF_WORD_SIZE
        self._entries |= query_indices.astype(np.uint64)
        self._entries.sort()
        self._partitions: PartitionedSignatures | None = None

    def match_rows(self, signatures: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return the missing query of which each signature is a copy, or NO_INDEX."""
        matches = self.find_nearest_queries(signatures, MAX_MISSING_DISTANCE)
        if len(unmatched := np.flatnonzero(matches == NO_INDEX)):
            matches[unmatched] = self._match_reembedded_rows(signatures[unmatched])
        return matches

    def find_nearest_queries(self, signatures: NDArray[np.uint64], max_distance: int) -> NDArray[np.int32]:
        """Return the nearest query within `max_distance` that shares a half word with each signature, or NO_INDEX."""
        matches = np.full(len(signatures), NO_INDEX, np.int32)
        distances = np.full(len(signatures), max_distance + 1)
        for entries, half_words in zip(self._entries, signatures.view(np.uint32).T, strict=True):
            keys = half_words.astype(np.uint64) << _HALF_WORD_SIZE
            # Sorted keys take a third of the time, because consecutive searches share cache lines.
            order = np.argsort(keys)
            starts = np.empty_like(order)
            starts[order] = np.searchsorted(entries, keys[order])
            _update_matches(entries, keys, starts, self._known, signatures, matches, distances)
        return matches

    def create_neighbor_filter(self) -> Callable[[Array], NDArray[np.bool_]]:
        """Return a function that marks each signature which a search by words or half words for a query can find."""
        entries, count = self._entries.ravel(), len(self._entries)
        offsets = np.arange(count, dtype=np.uint64) << _HALF_WORD_SIZE
        keys = ((self._entries >> _HALF_WORD_SIZE) | offsets[:, None]).ravel()
        key_set = KeySet(keys)

        def mark_neighbors(signatures: Array) -> NDArray[np.bool_]:
            positions, starts = key_set.find_members((signatures.view(np.uint32) | offsets).ravel())
            return _mark_neighbors(positions, starts, keys, entries, self._known, signatures)

        return mark_neighbors

    def _match_reembedded_rows(self, signatures: NDArray[np.uint64]) -> Array:
        sample = signatures[:: -(-len(signatures) // _SAMPLE_SIZE)].copy()
        self._partitions = self._partitions or self._partition_queries(has_pivots=False)
        neighbors = self._partitions.find_neighbors(sample, self._is_missing, NO_INDEX)
        distances, second_distances = np.sort(
            [*neighbors[1:], *self._ledger.measure_missing_distances(sample)], axis=0
        )[:2]
        is_copy = MIN_DISTANCE_RATIO * distances <= second_distances
        if is_copy.mean() < _MIN_COPY_SHARE:
            return np.full(len(signatures), NO_INDEX)
        self._ledger.require_all_records("rows seem to be embedded again")
        if not self._partitions.has_pivots:
            self._partitions = self._partition_queries(has_pivots=True)
        # Variants of one template have no single nearest query, but are as near as the sample's copies.
        noise_distance = np.median(distances[is_copy])
        match_distance = int(noise_distance + 3 * np.sqrt(noise_distance))
        queries, distances, second_distances = self._partitions.find_neighbors(
            signatures, self._is_missing, match_distance
        )
        is_copy = (distances <= match_distance) | (MIN_DISTANCE_RATIO * distances <= second_distances)
        return np.where(is_copy, queries, NO_INDEX)

    def _partition_queries(self, *, has_pivots: bool) -> PartitionedSignatures:
        query_indices = np.flatnonzero(self._is_missing)
        return PartitionedSignatures(self._known, query_indices, self._executor, has_pivots=has_pivots)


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


@njit(cache=True, nogil=True)
def _mark_neighbors(
    positions: Array, starts: Array, keys: Array, entries: Array, known: Array, signatures: Array
) -> NDArray[np.bool_]:
    """The half words at `positions` in `signatures` are those of the runs of `keys` and `entries` from `starts` on."""
    is_neighbor, count = np.zeros(len(signatures), np.bool_), 2 * SIGNATURE_WORD_COUNT
    for match in range(len(positions)):
        row, word = positions[match] // count, positions[match] % count // 2
        position = start = np.int64(starts[match])
        while not is_neighbor[row] and position < len(keys) and keys[position] == keys[start]:
            query, position = int(np.uint32(entries[position])), position + 1
            is_neighbor[row] = (
                compute_distance(known, query, signatures, row) <= MAX_MISSING_DISTANCE
                or known[query, word] == signatures[row, word]
                or position - start > _MAX_FILTERED_COUNT
            )
    return is_neighbor
