"""The hash table of `query_index`, from the words of signatures and the hashes of query IDs to queries."""

from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.signature_search import compute_distance
from fedrouter.client.ledger.state import NO_INDEX, SIGNATURE_WORD_COUNT
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, njit
from fedrouter.numerics.hashing import HASH_MULTIPLIER
from fedrouter.numerics.ordered_tasks import map_row_ranges

# About cosine 0.997.
MAX_DUPLICATE_DISTANCE = 6
# About cosine 0.7. Beyond it an equal `query_id` is a reused one, such as a row number after a rotation.
MAX_SAME_ID_DISTANCE = 64
# In `query_indices`, for a row that is a new query whatever its signature matches.
NEW_QUERY = -2
# Bounds the work per row in a dense cloud of near-duplicates.
MAX_CHAIN_LENGTH = 8
# A table entry is a 36-bit key, then the query's index plus one. Zero is an empty slot.
_INDEX_BIT_COUNT = 28
MAX_QUERY_COUNT = 2**_INDEX_BIT_COUNT - 1
_INDEX_MASK = np.uint64(MAX_QUERY_COUNT)
_KEY_MASK = ~_INDEX_MASK
MAX_LOAD_FACTOR = 0.7
# A blocked Bloom filter of 512 KiB: a key's leading bits select a word, and its next 18 bits three bits in it.
_FILTER_INDEX_BIT_COUNT = 16
NO_FILTER = ~np.zeros(2**_FILTER_INDEX_BIT_COUNT, np.uint64)
_BLOCK_ROW_COUNT = 64
_TASK_SLOT_COUNT = 1 << 20


def allocate_table(entry_count: int, executor: Executor | None) -> NDArray[np.uint64]:
    """Return empty slots for `entry_count` entries."""
    # With `np.zeros`, a page that is read before it is written takes two faults.
    slots = np.empty(int(entry_count / MAX_LOAD_FACTOR) + 1, np.uint64)
    map_row_ranges(lambda rows: slots[rows].fill(0), len(slots), _TASK_SLOT_COUNT, executor)
    return slots


@compile_inline
def _compute_key(word: np.uint64, word_index: int) -> np.uint64:
    return ((word ^ np.uint64(word_index)) * HASH_MULTIPLIER) & _KEY_MASK


@compile_inline
def _compute_slot(table_size: int, key: np.uint64) -> np.int64:
    return np.int64(((key >> np.uint64(32)) * np.uint64(table_size)) >> np.uint64(32))


@compile_inline
def _insert_entry(table: Array, key: np.uint64, query: int) -> int:
    """Return the number of entries added: 0 if the entry exists or its chain is full."""
    entry, slot, chain_length = key | np.uint64(query + 1), int(_compute_slot(len(table), key)), 0
    while table[slot] != 0:
        chain_length += (table[slot] & _KEY_MASK) == key
        if table[slot] == entry or chain_length == MAX_CHAIN_LENGTH:
            return 0
        slot = slot + 1 if slot + 1 < len(table) else 0
    table[slot] = entry
    return 1


@compile_inline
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
def _prefetch_slots(table: Array, keys: Array) -> np.uint64:
    """Load the slots of `keys`, whose cache misses the branching lookups would take one at a time.

    The result keeps the loads alive. Doubling it keeps LLVM from using gather instructions, which overlap fewer.
    """
    checksum = np.uint64(0)
    for key in keys.flat:
        checksum = (checksum + checksum) ^ table[_compute_slot(len(table), key)]
    return checksum


@njit(cache=True, nogil=True)
def insert_entries(table: Array, entries: Array) -> tuple[int, np.uint64]:
    """Return the number of entries added, and the checksum of `_prefetch_slots`."""
    added_count, checksum, block_size = 0, np.uint64(0), SIGNATURE_WORD_COUNT * _BLOCK_ROW_COUNT
    for start in range(0, len(entries), block_size):
        checksum ^= _prefetch_slots(table, entries[start : start + block_size])
        for entry in entries[start : start + block_size]:
            added_count += _insert_entry(table, entry & _KEY_MASK, int(np.int64(entry & _INDEX_MASK)) - 1)
    return added_count, checksum


def compute_word_keys(words: Array) -> Array:
    """Return the key of each of `words` [n, k], whose first columns are signatures."""
    keys: Array = words.ravel() ^ np.tile(np.arange(words.shape[1], dtype=np.uint64), len(words))
    keys *= HASH_MULTIPLIER
    keys &= _KEY_MASK
    return np.asarray(keys.reshape(words.shape))


def compute_keys(signatures: Array, id_hashes: Array) -> Array:
    """Return the keys [n, SIGNATURE_WORD_COUNT + 1] of rows. The last is that of the query ID, or 0 without one."""
    keys = compute_word_keys(np.column_stack([signatures, id_hashes]))
    keys[:, SIGNATURE_WORD_COUNT] *= id_hashes != 0
    return keys


@compile_inline
def _find_query(table: Array, known: Array, signatures: Array, keys: Array, row: int) -> int:
    """Return the oldest query that matches the row, or NO_INDEX."""
    match: int = MAX_QUERY_COUNT
    oldest = match
    full_chain_count = 0
    for index in range(SIGNATURE_WORD_COUNT + 1):
        key, is_id = keys[row, index], index == SIGNATURE_WORD_COUNT
        if is_id and (key == 0 or match < MAX_QUERY_COUNT):
            break
        slot, chain_length = int(_compute_slot(len(table), key)), 0
        while table[slot] != 0:
            if (table[slot] & _KEY_MASK) == key:
                query = int(np.int64(table[slot] & _INDEX_MASK) - 1)
                distance = compute_distance(known, query, signatures, row)
                if query < match and distance <= (MAX_SAME_ID_DISTANCE if is_id else MAX_DUPLICATE_DISTANCE):
                    match = query
                if not is_id:
                    oldest, chain_length = query if query < oldest else oldest, chain_length + 1
            slot = slot + 1 if slot + 1 < len(table) else 0
        full_chain_count += chain_length >= MAX_CHAIN_LENGTH
    if match < MAX_QUERY_COUNT:
        return match
    # If every chain is full, no key could find this row again, and it shares each word with several queries.
    return oldest if full_chain_count == SIGNATURE_WORD_COUNT else NO_INDEX


@njit(cache=True, nogil=True)
def identify_rows(
    table: Array,
    known: Array,
    known_count: int,
    signatures: Array,
    keys: Array,
    query_indices: Array,
    is_inserting: bool,
) -> tuple[int, int, np.uint64]:
    """Fill the NO_INDEX entries of `query_indices`; without `is_inserting`, only those of known queries.

    Returns the new query count, the number of entries added, and the checksum of `_prefetch_slots`.
    """
    added_count, checksum = 0, np.uint64(0)
    for row in range(len(keys)):
        if row % _BLOCK_ROW_COUNT == 0:
            checksum ^= _prefetch_slots(table, keys[row : row + _BLOCK_ROW_COUNT])
        if query_indices[row] == NO_INDEX:
            query_indices[row] = _find_query(table, known, signatures, keys, row)
        if not is_inserting:
            continue
        is_new = query_indices[row] < 0
        if is_new:
            for index in range(SIGNATURE_WORD_COUNT):
                known[known_count, index] = signatures[row, index]
            query_indices[row], known_count = known_count, known_count + 1
        key_count = SIGNATURE_WORD_COUNT + (keys[row, SIGNATURE_WORD_COUNT] != 0)
        for index in range(0 if is_new else SIGNATURE_WORD_COUNT, key_count):
            added_count += _insert_entry(table, keys[row, index], query_indices[row])
    return known_count, added_count, checksum
