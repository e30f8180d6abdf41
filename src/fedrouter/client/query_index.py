"""Recognizes a query that the ledger already knows, whatever the format, order or numeric noise of the log.

A signature holds the signs of 256 random projections, so two signatures differ in a fraction angle / pi of their
bits. Each of its four words is a key of one hash table, which finds every signature within 3 bits and most within 6.
A row is the oldest query found. Older queries never change, so reading a row again gives the same answer.
"""

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.ledger import NO_INDEX, SIGNATURE_WORD_COUNT, Array, Ledger
from fedrouter.client.missing_queries import MissingQueries, compute_distance, match_reembedded_rows
from fedrouter.errors import InputTooLargeError

# About cosine 0.997.
MAX_DUPLICATE_DISTANCE = 6
# About cosine 0.7. Beyond it an equal `query_id` is a reused one, such as a row number after a rotation.
MAX_SAME_ID_DISTANCE = 64
# Bounds the work per row in a dense cloud of near-duplicates.
_MAX_CHAIN_LENGTH = 8
# A table entry is a 36-bit key, then the query's index plus one. Zero is an empty slot.
_INDEX_BIT_COUNT = 28
MAX_QUERY_COUNT = 2**_INDEX_BIT_COUNT - 1
_INDEX_MASK = np.uint64(MAX_QUERY_COUNT)
_KEY_MASK = ~_INDEX_MASK
_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_MAX_LOAD_FACTOR = 0.7
# Linear probing starts at a multiple of this many slots, which is one cache line.
_BUCKET_SIZE = 8
# A blocked Bloom filter of 512 KiB: a key's leading bits select a word, and its next 18 bits three bits in it.
_FILTER_INDEX_BIT_COUNT = 16
_MAX_FILTERED_WINDOW_COUNT = 8
_BLOCK_ROW_COUNT = 64


class QueryIndex:
    """The hash table, rebuilt from the ledger in each pass that reads rows."""

    def __init__(self, ledger: Ledger, expected_row_count: int, is_missing: NDArray[np.bool_]) -> None:
        """`is_missing` marks the known queries that have no row so far in this pass."""
        self._ledger, self._expected_row_count = ledger, expected_row_count
        self._table = np.zeros(0, np.uint64)
        self._entry_count = self._filtered_window_count = 0
        self._is_missing = is_missing
        self._missing_queries: MissingQueries | None = None

    def identify_rows(self, signatures: NDArray[np.uint64], id_hashes: NDArray[np.uint64] | None) -> NDArray[np.int32]:
        """Return each row's query index. A new query gets the next index, and its signature is appended."""
        known = self._ledger.signatures
        id_hashes = np.zeros(len(signatures), np.uint64) if id_hashes is None else id_hashes
        if known.count + len(signatures) > MAX_QUERY_COUNT:
            raise InputTooLargeError(f"the ledger has query_count={known.count}, expected <= {MAX_QUERY_COUNT}")
        keys_per_row = SIGNATURE_WORD_COUNT + bool(id_hashes.any())
        key_count = keys_per_row * len(signatures)
        # For a few new rows, scanning the ledger for their keys is ten times faster than indexing all of it.
        is_filtered = (
            not len(self._table)
            and known.count > 4 * len(signatures)
            and self._filtered_window_count < _MAX_FILTERED_WINDOW_COUNT
        )
        if is_filtered:
            self._filtered_window_count += 1
            table = self._build_table(_create_filter(signatures, id_hashes), key_count, key_count + known.count // 64)
        else:
            if self._entry_count + key_count > _MAX_LOAD_FACTOR * len(self._table):
                stored_count = SIGNATURE_WORD_COUNT * known.count + self._ledger.query_ids.count
                expected_count = max(keys_per_row * self._expected_row_count, stored_count + stored_count // 2)
                self._table = np.zeros(0, np.uint64)
                key_filter = ~np.zeros(2**_FILTER_INDEX_BIT_COUNT if known.count else 0, np.uint64)
                self._table = self._build_table(key_filter, key_count, expected_count)
            table = self._table
        known.reserve(len(signatures))
        query_indices = np.full(len(signatures), NO_INDEX, np.int32)
        if self._is_missing.any():
            _identify_rows(table, known.buffer, known.count, signatures, id_hashes, query_indices, False)
            self._match_missing_queries(signatures, query_indices)
        known.count, added_count, _ = _identify_rows(
            table, known.buffer, known.count, signatures, id_hashes, query_indices, True
        )
        self._entry_count += added_count
        return query_indices

    def _match_missing_queries(self, signatures: NDArray[np.uint64], query_indices: NDArray[np.int32]) -> None:
        known, unmatched = self._ledger.signatures.values, np.flatnonzero(query_indices == NO_INDEX)
        self._is_missing[query_indices[(query_indices >= 0) & (query_indices < len(self._is_missing))]] = False
        if len(unmatched) and self._is_missing.any():
            self._missing_queries = self._missing_queries or MissingQueries(known, np.flatnonzero(self._is_missing))
            query_indices[unmatched] = self._missing_queries.find_nearest(known, signatures[unmatched])
            if len(unmatched := np.flatnonzero(query_indices == NO_INDEX)):
                query_indices[unmatched] = match_reembedded_rows(known, self._is_missing, signatures[unmatched])

    def _build_table(self, key_filter: NDArray[np.uint64], spare_count: int, entry_capacity: int) -> NDArray[np.uint64]:
        while True:
            table = _allocate_table(int((entry_capacity + spare_count) / _MAX_LOAD_FACTOR) // _BUCKET_SIZE + 2)
            self._entry_count = _insert_known_queries(
                table, self._ledger.signatures.values, self._ledger.query_ids.values, key_filter, entry_capacity
            )
            if self._entry_count <= entry_capacity:
                return table
            entry_capacity *= 2


def _allocate_table(bucket_count: int) -> NDArray[np.uint64]:
    """Return empty buckets that are aligned to cache lines."""
    # With `np.zeros`, a page that is read before it is written takes two faults.
    slots = np.full((bucket_count + 1) * _BUCKET_SIZE, 0, np.uint64)
    return slots[-slots.ctypes.data // slots.itemsize % _BUCKET_SIZE :][: bucket_count * _BUCKET_SIZE]


@njit(cache=True)
def _compute_key(word: np.uint64, word_index: int) -> np.uint64:
    return ((word ^ np.uint64(word_index)) * _HASH_MULTIPLIER) & _KEY_MASK


@njit(cache=True)
def _compute_slot(table_size: int, key: np.uint64) -> np.int64:
    return np.int64(((key >> np.uint64(32)) * np.uint64(table_size)) >> np.uint64(32)) & -_BUCKET_SIZE


@njit(cache=True, inline="always")
def _find_free_slot(table: Array, key: np.uint64) -> int:
    """Return the slot for a new `key`, or NO_INDEX if the table has it. A bucket is scanned without a branch."""
    start = np.uint64(_compute_slot(len(table), key))
    while True:
        used_count = match_count = 0
        for offset in range(_BUCKET_SIZE):
            entry = table[start + np.uint64(offset)]
            used_count += entry != 0
            match_count += (entry & _KEY_MASK) == key
        if match_count or used_count < _BUCKET_SIZE:
            break
        start += np.uint64(_BUCKET_SIZE)
        start = start if start < np.uint64(len(table)) else np.uint64(0)
    return NO_INDEX if match_count else int(np.int64(start) + used_count)


@njit(cache=True, forceinline=True)
def _insert_entry(table: Array, key: np.uint64, query: int) -> int:
    """Return the number of entries added: 0 if the entry exists or its chain is full."""
    entry, slot, chain_length = key | np.uint64(query + 1), _find_free_slot(table, key), 0
    if slot == NO_INDEX:
        slot = int(_compute_slot(len(table), key))
    while table[slot] != 0:
        chain_length += (table[slot] & _KEY_MASK) == key
        if table[slot] == entry or chain_length == _MAX_CHAIN_LENGTH:
            return 0
        slot = slot + 1 if slot + 1 < len(table) else 0
    table[slot] = entry
    return 1


@njit(cache=True)
def _locate_filter_bits(key: np.uint64) -> tuple[np.uint64, np.uint64]:
    """Return the index of the filter's word for `key`, and the mask of its bits."""
    mask = np.uint64(0)
    for shift in range(_INDEX_BIT_COUNT + 2, 64 - _FILTER_INDEX_BIT_COUNT, 6):
        mask |= np.uint64(1) << ((key >> np.uint64(shift)) & np.uint64(63))
    return key >> np.uint64(64 - _FILTER_INDEX_BIT_COUNT), mask


@njit(cache=True, nogil=True)
def _create_filter(signatures: Array, id_hashes: Array) -> NDArray[np.uint64]:
    """Return a filter that passes every key of the rows."""
    key_filter = np.zeros(2**_FILTER_INDEX_BIT_COUNT, np.uint64)
    for row in range(len(signatures)):
        for index in range(SIGNATURE_WORD_COUNT + 1):
            word = signatures[row, index] if index < SIGNATURE_WORD_COUNT else id_hashes[row]
            word_index, mask = _locate_filter_bits(_compute_key(word, index))
            key_filter[word_index] |= mask
    return key_filter


@njit(cache=True, nogil=True)
def _insert_known_queries(table: Array, signatures: Array, query_ids: Array, key_filter: Array, capacity: int) -> int:
    """Insert the keys that pass `key_filter`. Stop once their count exceeds `capacity`."""
    count = 0
    for query in range(len(signatures)):
        for index in range(SIGNATURE_WORD_COUNT):
            key = _compute_key(signatures[query, index], index)
            word_index, mask = _locate_filter_bits(key)
            if key_filter[word_index] & mask == mask:
                count += _insert_entry(table, key, query)
                if count > capacity:
                    return count
    for position in range(len(query_ids)):
        key = _compute_key(query_ids[position]["hash"], SIGNATURE_WORD_COUNT)
        word_index, mask = _locate_filter_bits(key)
        if key_filter[word_index] & mask == mask:
            count += _insert_entry(table, key, query_ids[position]["query"])
            if count > capacity:
                return count
    return count


@njit(cache=True, forceinline=True)
def _find_query(table: Array, known: Array, signatures: Array, id_hash: np.uint64, row: int) -> int:
    """Return the oldest query that matches the row, or NO_INDEX."""
    match = oldest = MAX_QUERY_COUNT
    full_chain_count = 0
    for index in range(SIGNATURE_WORD_COUNT + 1):
        is_id = index == SIGNATURE_WORD_COUNT
        if is_id and (id_hash == 0 or match < MAX_QUERY_COUNT):
            break
        key = _compute_key(id_hash if is_id else signatures[row, index], index)
        if _find_free_slot(table, key) != NO_INDEX:
            continue
        slot, chain_length = _compute_slot(len(table), key), 0
        while table[slot] != 0:
            if (table[slot] & _KEY_MASK) == key:
                query = int(np.int64(table[slot] & _INDEX_MASK) - 1)
                distance = compute_distance(known, query, signatures, row)
                if distance <= (MAX_SAME_ID_DISTANCE if is_id else MAX_DUPLICATE_DISTANCE):
                    match = min(match, query)
                if not is_id:
                    oldest, chain_length = min(oldest, query), chain_length + 1
            slot = slot + 1 if slot + 1 < len(table) else np.int64(0)
        full_chain_count += chain_length >= _MAX_CHAIN_LENGTH
    if match < MAX_QUERY_COUNT:
        return int(match)
    # If every chain is full, no key could find this row again, and it shares each word with several queries.
    return int(oldest) if full_chain_count == SIGNATURE_WORD_COUNT else NO_INDEX


@njit(cache=True)
def _insert_unseen_rows(table: Array, keys: Array, slots: Array, start: int, end: int, query: int) -> int:
    """Insert rows as new queries, from `query` on, until one has a known key. Return that row, or `end`."""
    row = start
    while row < end:
        index = 0
        while index < keys.shape[1]:
            key = keys[np.uint64(row), index]
            slots[index] = slot = _find_free_slot(table, key)
            if slot == NO_INDEX:
                break
            table[np.uint64(slot)] = key | np.uint64(query + row - start + 1)
            index += 1
        if index < keys.shape[1]:
            for earlier_index in range(index):
                table[slots[earlier_index]] = 0
            break
        row += 1
    return row


@njit(cache=True, nogil=True)
def _identify_rows(
    table: Array,
    known: Array,
    known_count: int,
    signatures: Array,
    id_hashes: Array,
    query_indices: Array,
    is_inserting: bool,
) -> tuple[int, int, np.uint64]:
    """Fill the NO_INDEX entries of `query_indices`; without `is_inserting`, only those of known queries.

    Returns the new query count, the number of entries added, and a value that keeps the prefetch loop alive.
    """
    added_count, checksum = 0, np.uint64(0)
    keys = np.empty((_BLOCK_ROW_COUNT, SIGNATURE_WORD_COUNT + id_hashes.any()), np.uint64)
    slots, flat_keys = np.empty(keys.size, np.int64), keys.reshape(-1)
    for start in range(0, len(signatures), _BLOCK_ROW_COUNT):
        size, is_regular = min(_BLOCK_ROW_COUNT, len(signatures) - start), is_inserting
        for offset in range(size):
            row = start + offset
            for index in range(SIGNATURE_WORD_COUNT):
                keys[offset, index] = _compute_key(signatures[row, index], index)
            if keys.shape[1] > SIGNATURE_WORD_COUNT:
                keys[offset, SIGNATURE_WORD_COUNT] = _compute_key(id_hashes[row], SIGNATURE_WORD_COUNT)
                is_regular &= id_hashes[row] != 0
            is_regular &= query_indices[row] == NO_INDEX
        for position in range(size * keys.shape[1]):
            slots[position] = _compute_slot(len(table), flat_keys[position])
        # These loads overlap their cache misses, which the branching lookups would take in turn. Doubling the
        # checksum keeps LLVM from using gather instructions, which overlap fewer.
        for position in range(size * keys.shape[1]):
            checksum = (checksum + checksum) ^ table[np.uint64(slots[position])]
        offset = 0
        while offset < size:
            end = _insert_unseen_rows(table, keys, slots, offset, size, known_count) if is_regular else offset
            for row in range(start + offset, start + end):
                for index in range(SIGNATURE_WORD_COUNT):
                    known[known_count, index] = signatures[row, index]
                query_indices[row], known_count = known_count, known_count + 1
            added_count += (end - offset) * keys.shape[1]
            row, offset = start + end, end + 1
            if end == size:
                break
            if query_indices[row] == NO_INDEX:
                query_indices[row] = _find_query(table, known, signatures, id_hashes[row], row)
            if is_inserting and query_indices[row] == NO_INDEX:
                for index in range(SIGNATURE_WORD_COUNT):
                    known[known_count, index] = signatures[row, index]
                    added_count += _insert_entry(table, keys[end, index], known_count)
                query_indices[row], known_count = known_count, known_count + 1
            if is_inserting and id_hashes[row] != 0:
                added_count += _insert_entry(table, keys[end, SIGNATURE_WORD_COUNT], query_indices[row])
    return known_count, added_count, checksum
