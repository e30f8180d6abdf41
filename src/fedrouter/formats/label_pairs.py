"""Two labels, such as a client's ID and name, in the room that a blend has for the hash of one.

A pair holds the low 28 bits of each hash, and 8 bits of zeros. A false match only takes rows out of a sample.
"""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

_SHIFT = np.uint64(28)
_MASK = np.uint64((1 << 28) - 1)


def pack_label_pairs(first_hashes: NDArray[np.uint64], second_hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    return np.asarray((first_hashes & _MASK) << _SHIFT | second_hashes & _MASK)


def find_label_pairs(values: NDArray[np.uint64], hashes: Collection[int]) -> NDArray[np.bool_]:
    """Return whether each of `values` is a pair that has one of the `hash_identifier` values `hashes`."""
    parts, first_parts = np.fromiter(hashes, np.uint64) & _MASK, values >> _SHIFT
    is_pair = (values > 1) & (first_parts <= _MASK)
    return np.asarray(is_pair & (np.isin(first_parts, parts) | np.isin(values & _MASK, parts)))
