"""Multiplicative hashing of 64-bit keys. Stored hashes depend on these definitions."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array

# 2**64 divided by the golden ratio.
HASH_FACTOR = 0x9E3779B97F4A7C15
HASH_MULTIPLIER = np.uint64(HASH_FACTOR)


def extend_keys(keys: Array, values: Array) -> NDArray[np.uint64]:
    """Return a hash of each pair of a uint64 key and an integer value."""
    products = keys * HASH_MULTIPLIER
    products ^= products >> np.uint64(32)
    return np.asarray(products + values.astype(np.uint64, copy=False))
