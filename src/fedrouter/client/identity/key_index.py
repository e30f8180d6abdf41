"""An exact index from the 64-bit keys of one of the ledger's identifier tables to their queries."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.ledger.state import NO_INDEX, GrowableArray
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, njit
from fedrouter.numerics.hashing import HASH_MULTIPLIER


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


def create_key_filter(keys: Array) -> Callable[[Array], NDArray[np.bool_]]:
    """Return `np.isin` with the hashes `keys`. It sorts nothing, and any thread may call it."""
    slots, keys = np.full(4 * len(keys) + 1024, NO_INDEX, np.int32), np.ascontiguousarray(keys, np.uint64)
    _find_records(slots, keys, 0, keys[:0])
    return lambda values: _find_records(slots, keys, len(keys), np.ascontiguousarray(values, np.uint64)) != NO_INDEX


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
