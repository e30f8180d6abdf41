"""Numbers 64-bit hashes in the order of their first occurrence, in linear time."""

import numpy as np
from numpy import uint64

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel
from fedrouter.numerics.hashing import HASH_MULTIPLIER


class KeyIndex:
    """A hash table with linear probing. Not thread-safe."""

    def __init__(self) -> None:
        # A slot is 0, or 1 more than an index into `_keys`.
        self.key_count, self._keys, self._slots = 0, np.empty(0, np.uint64), np.empty(0, np.int32)

    def add_keys(self, keys: Array) -> tuple[Array, Array]:
        """Return the index of each of the uint64 `keys`, and the ascending positions of the new ones in `keys`."""
        if (capacity := self.key_count + len(keys)) > len(self._keys):
            earlier_keys, self.key_count = self._keys[: self.key_count], 0
            self._keys = np.empty(1 << (capacity - 1).bit_length(), np.uint64)
            self._slots = np.zeros(4 * len(self._keys), np.int32)
            self.add_keys(earlier_keys)
        indices, new_positions = np.empty((2, len(keys)), np.int64)
        arguments = np.ascontiguousarray(keys, np.uint64), self._slots, self._keys, self.key_count
        new_count = _load_insertion_kernel()(*arguments, indices, new_positions)
        self.key_count += new_count
        return indices, new_positions[:new_count]


@define_kernel((np.uint64, 1), (np.int32, 1), (np.uint64, 1), int, (np.int64, 1), (np.int64, 1))
def _load_insertion_kernel(
    keys: Array, slots: Array, stored_keys: Array, stored_count: int, indices: Array, new_positions: Array
) -> int:
    new_count, slot_mask = 0, uint64(len(slots) - 1)
    for position in range(len(keys)):
        slot = keys[position] * HASH_MULTIPLIER >> uint64(32) & slot_mask
        while slots[slot] and stored_keys[uint64(slots[slot] - 1)] != keys[position]:
            slot = slot + uint64(1) & slot_mask
        if not slots[slot]:
            stored_keys[stored_count + new_count], new_positions[new_count] = keys[position], position
            new_count += 1
            slots[slot] = stored_count + new_count
        indices[position] = slots[slot] - 1
    return new_count
