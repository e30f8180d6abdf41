"""Rows with several clients or matters in a blend of format version 2 or 3, which has room for one digest of each.

A *pair* holds the low 28 bits of two digests, and 8 bits of zeros. A false match only takes rows out of a sample.
"""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

# Stands for over two labels, or in version 2 for over one.
MULTIPLE_LABELS_HASH = 1
_SHIFT = np.uint64(28)
_MASK = np.uint64((1 << 28) - 1)


def find_label_pairs(values: NDArray[np.uint64], digests: Collection[int]) -> NDArray[np.bool_]:
    """Return whether each of `values` is a pair that has one of `digests`."""
    parts, first_parts = np.fromiter(digests, np.uint64) & _MASK, values >> _SHIFT
    is_pair = (values > 1) & (first_parts <= _MASK)
    return np.asarray(is_pair & (np.isin(first_parts, parts) | np.isin(values & _MASK, parts)))
