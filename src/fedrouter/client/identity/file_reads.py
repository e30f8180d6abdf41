"""Reads from a file inside a Numba kernel, which saves a release of the GIL per read."""

from typing import Any

import numpy as np
from numba import njit, types

from fedrouter.numerics.arrays import Array

_pread: Any = types.ExternalFunction("pread", types.ssize_t(types.intc, types.uintp, types.size_t, types.int64))


@njit(cache=True, nogil=True)
def read_bytes(descriptor: int, offset: int, output: Array) -> int:
    """Fill the contiguous `output` from the file. Return the number of bytes read, which is 0 after an error."""
    return int(max(_pread(descriptor, output.ctypes.data, output.nbytes, offset), 0))


@njit(cache=True, nogil=True)
def read_rows(descriptor: int, offsets: Array, output: Array) -> bool:
    """Fill each row of `output` from its offset, with one read for adjacent rows. Return whether all were complete."""
    start, row_size = 0, output.shape[1] * output.itemsize
    for end in range(1, len(offsets) + 1):
        if end == len(offsets) or offsets[end] != offsets[end - 1] + row_size:
            if read_bytes(descriptor, offsets[start], output[start:end]) != (end - start) * row_size:
                return False
            start = end
    return True


@njit(cache=True, nogil=True)
def has_bytes_at(descriptor: int, offsets: Array, expected: Array) -> bool:
    """Return whether the file has the bytes `expected` at each of `offsets`."""
    content, difference = np.empty(len(expected), np.uint8), 0
    for offset in offsets:
        difference |= read_bytes(descriptor, offset, content) != len(content)
        for index in range(len(content)):
            difference |= content[index] ^ expected[index]
    return difference == 0
