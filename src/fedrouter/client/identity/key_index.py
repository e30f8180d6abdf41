"""An exact index from the 64-bit keys of one of the ledger's identifier tables to their queries."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import NO_INDEX, GrowableArray
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, njit
from fedrouter.numerics.hashing import HASH_MULTIPLIER

# About 0.5% of other values pass the filter.
_KEYS_PER_FILTER_WORD = 3


class KeyIndex:
    """`records` has IDENTIFIER_DTYPE, and may grow between calls. A key belongs to the query of its first record."""

    def __init__(self, records: GrowableArray) -> None:
        self._records, self._slots, self._indexed_count = records, np.empty(0, np.int32), 0

    def find_queries(self, keys: NDArray[np.uint64]) -> NDArray[np.int32]:
        """Return the query of each key, or NO_INDEX. No record has the key 0."""
        records = self._records.values
        if len(self._slots) <= 2 * len(records):
            self._slots, self._indexed_count = np.full(4 * len(records) + 1, NO_INDEX, np.int32), 0
        indices = _find_records(self._slots, records["hash"], self._indexed_count, keys)
        self._indexed_count, is_known = len(records), indices != NO_INDEX
        indices[is_known] = records["query"][indices[is_known]]
        return indices

    def add_keys(self, keys: Array, queries: Array) -> None:
        records = self._records.extend(len(keys))
        records["hash"], records["query"] = keys, queries


def find_first_keys(keys: Array) -> NDArray[np.int32]:
    """Return the position of the first occurrence of each of the integers `keys`."""
    keys = np.ascontiguousarray(keys, np.uint64)
    return _find_records(np.full(4 * len(keys) + 1, NO_INDEX, np.int32), keys, 0, keys)


class KeySet:
    """A fixed set of integers, for scans in which few values are members. Any thread may search it."""

    def __init__(self, keys: Array) -> None:
        self._keys = keys = np.ascontiguousarray(keys, np.uint64)
        self._slots = np.full(2 * len(keys) + 1024, NO_INDEX, np.int32)
        _find_records(self._slots, keys, 0, keys[:0])
        self._filter_words = np.zeros(len(keys) // _KEYS_PER_FILTER_WORD + 64, np.uint64)
        _add_to_filter(self._filter_words, keys)

    def find_members(self, values: Array) -> tuple[NDArray[np.intp], NDArray[np.int32]]:
        """Return the positions of the members among `values`, and the position of the first key equal to each."""
        values = np.ascontiguousarray(values, np.uint64)
        positions = np.flatnonzero(_apply_filter(self._filter_words, values))
        indices = _find_records(self._slots, self._keys, len(self._keys), values[positions])
        return positions[indices != NO_INDEX], indices[indices != NO_INDEX]

    def mark_members(self, values: Array) -> NDArray[np.bool_]:
        """Return `np.isin(values, keys)`."""
        is_member = np.zeros(len(values), np.bool_)
        is_member[self.find_members(values)[0]] = True
        return is_member


def create_key_filter(keys: Array) -> Callable[[Array], NDArray[np.bool_]]:
    return KeySet(keys).mark_members


@compile_inline
def _locate_key_bits(word_count: int, key: np.uint64) -> tuple[np.uint64, np.uint64]:
    """Return the index of the Bloom filter's word for `key`, and the mask of its three bits."""
    product, one = (key ^ (key >> np.uint64(32))) * HASH_MULTIPLIER, np.uint64(1)
    mask = one << ((product >> np.uint64(26)) & np.uint64(63)) | one << ((product >> np.uint64(20)) & np.uint64(63))
    mask |= one << ((product >> np.uint64(14)) & np.uint64(63))
    return ((product >> np.uint64(32)) * np.uint64(word_count)) >> np.uint64(32), mask


@njit(cache=True, nogil=True)
def _add_to_filter(words: Array, keys: Array) -> None:
    for position in range(len(keys)):
        index, mask = _locate_key_bits(len(words), keys[position])
        words[index] |= mask


@njit(cache=True, nogil=True)
def _apply_filter(words: Array, values: Array) -> NDArray[np.bool_]:
    """The loop has no branch, so its cache misses overlap."""
    is_candidate = np.empty(len(values), np.bool_)
    for position in range(len(values)):
        index, mask = _locate_key_bits(len(words), values[position])
        is_candidate[position] = words[index] & mask == mask
    return is_candidate


@compile_inline
def _find_slot(slots: Array, stored_keys: Array, key: np.uint64) -> int:
    slot = int(np.int64((((key * HASH_MULTIPLIER) >> np.uint64(32)) * np.uint64(len(slots))) >> np.uint64(32)))
    while slots[slot] != NO_INDEX and stored_keys[slots[slot]] != key:
        slot = slot + 1 if slot + 1 < len(slots) else 0
    return slot


@njit(cache=True, nogil=True)
def _find_records(slots: Array, stored_keys: Array, indexed_count: int, keys: Array) -> NDArray[np.int32]:
    """Insert the records from `indexed_count` on, and return the index of each key's record."""
    for index in range(indexed_count, len(stored_keys)):
        slot = _find_slot(slots, stored_keys, stored_keys[index])
        if slots[slot] == NO_INDEX:
            slots[slot] = index
    indices = np.empty(len(keys), np.int32)
    for row in range(len(keys)):
        indices[row] = slots[_find_slot(slots, stored_keys, keys[row])]
    return indices
