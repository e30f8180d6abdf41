"""The hash table of `query_index`, from the words of signatures and the hashes of query IDs to queries."""

from concurrent.futures import Executor

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.client.identity.signature_search import compute_distance
from fedrouter.client.ledger.state import NO_INDEX, SIGNATURE_WORD_COUNT, allocate_aligned
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.ordered_tasks import map_row_ranges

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
MAX_LOAD_FACTOR = 0.7
# Linear probing starts at a multiple of this many slots, which is one cache line.
_BUCKET_SIZE = 8
# A blocked Bloom filter of 512 KiB: a key's leading bits select a word, and its next 18 bits three bits in it.
_FILTER_INDEX_BIT_COUNT = 16
NO_FILTER = ~np.zeros(2**_FILTER_INDEX_BIT_COUNT, np.uint64)
_BLOCK_ROW_COUNT = 64
_TASK_SLOT_COUNT = 1 << 20


def allocate_table(entry_count: int, executor: Executor | None) -> NDArray[np.uint64]:
    """Return empty buckets for `entry_count` entries, aligned to cache lines."""
    bucket_count = int(entry_count / MAX_LOAD_FACTOR) // _BUCKET_SIZE + 2
    # With `np.zeros`, a page that is read before it is written takes two faults.
    slots = allocate_aligned((bucket_count * _BUCKET_SIZE,), np.uint64)
    map_row_ranges(lambda rows: slots[rows].fill(0), len(slots), _TASK_SLOT_COUNT, executor)
    return slots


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
def create_filter(signatures: Array, id_hashes: Array) -> NDArray[np.uint64]:
    """Return a filter that passes every key of the rows."""
    key_filter = np.zeros(2**_FILTER_INDEX_BIT_COUNT, np.uint64)
    for row in range(len(signatures)):
        for index in range(SIGNATURE_WORD_COUNT + 1):
            word = signatures[row, index] if index < SIGNATURE_WORD_COUNT else id_hashes[row]
            word_index, mask = _locate_filter_bits(_compute_key(word, index))
            key_filter[word_index] |= mask
    return key_filter


@njit(cache=True, nogil=True)
def list_entries(words: Array, first_word_index: int, queries: Array, key_filter: Array) -> Array:
    """Return the table entries for `words` [n, k] of `queries` [n] whose keys pass `key_filter`."""
    entries, count = np.empty(words.size, np.uint64), 0
    for row in range(len(words)):
        for index in range(words.shape[1]):
            key = _compute_key(words[row, index], first_word_index + index)
            word_index, mask = _locate_filter_bits(key)
            if key_filter[word_index] & mask == mask:
                entries[count], count = key | np.uint64(queries[row] + 1), count + 1
    return entries[:count].copy()


@njit(cache=True)
def _prefetch_buckets(table: Array, keys: Array, slots: Array, checksum: np.uint64) -> np.uint64:
    """Load the buckets of `keys`, whose cache misses the branching lookups would take one at a time.

    The result keeps the loads alive. Doubling it keeps LLVM from using gather instructions, which overlap fewer.
    """
    for position in range(len(keys)):
        slots[position] = _compute_slot(len(table), keys[position])
    for position in range(len(keys)):
        checksum = (checksum + checksum) ^ table[np.uint64(slots[position])]
    return checksum


@njit(cache=True, nogil=True)
def insert_entries(table: Array, entries: Array) -> tuple[int, np.uint64]:
    """Return the number of entries added, and the checksum of `_prefetch_buckets`."""
    added_count, checksum, slots = 0, np.uint64(0), np.empty(SIGNATURE_WORD_COUNT * _BLOCK_ROW_COUNT, np.int64)
    for start in range(0, len(entries), len(slots)):
        block = entries[start : start + len(slots)]
        checksum = _prefetch_buckets(table, block, slots, checksum)
        for entry in block:
            added_count += _insert_entry(table, entry & _KEY_MASK, int(np.int64(entry & _INDEX_MASK)) - 1)
    return added_count, checksum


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
def identify_rows(
    table: Array,
    known: Array,
    known_count: int,
    signatures: Array,
    id_hashes: Array,
    query_indices: Array,
    is_inserting: bool,
) -> tuple[int, int, np.uint64]:
    """Fill the NO_INDEX entries of `query_indices`; without `is_inserting`, only those of known queries.

    Returns the new query count, the number of entries added, and the checksum of `_prefetch_buckets`.
    """
    added_count, checksum = 0, np.uint64(0)
    keys = np.empty((_BLOCK_ROW_COUNT, SIGNATURE_WORD_COUNT + id_hashes.any()), np.uint64)
    slots, flat_keys = np.empty(keys.size, np.int64), keys.reshape(-1)
    for start in range(0, len(signatures), _BLOCK_ROW_COUNT):
        size = min(_BLOCK_ROW_COUNT, len(signatures) - start)
        is_regular, has_work = is_inserting, keys.shape[1] > SIGNATURE_WORD_COUNT
        for offset in range(size):
            row = start + offset
            for index in range(SIGNATURE_WORD_COUNT):
                keys[offset, index] = _compute_key(signatures[row, index], index)
            if keys.shape[1] > SIGNATURE_WORD_COUNT:
                keys[offset, SIGNATURE_WORD_COUNT] = _compute_key(id_hashes[row], SIGNATURE_WORD_COUNT)
                is_regular &= id_hashes[row] != 0
            is_regular &= query_indices[row] == NO_INDEX
            has_work |= query_indices[row] == NO_INDEX
        if has_work:
            checksum = _prefetch_buckets(table, flat_keys[: size * keys.shape[1]], slots, checksum)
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
