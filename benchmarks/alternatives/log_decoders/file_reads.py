"""Reads from a file inside a Numba kernel, which saves a release of the GIL per read."""

from typing import Any

from numba import njit, types

from fedrouter.numerics.arrays import Array

_pread: Any = types.ExternalFunction("pread", types.ssize_t(types.intc, types.uintp, types.size_t, types.int64))


@njit(cache=True, nogil=True)
def read_bytes(descriptor: int, offset: int, output: Array) -> int:
    """Fill the contiguous `output` from the file. Return the number of bytes read, which is 0 after an error."""
    return int(max(_pread(descriptor, output.ctypes.data, output.nbytes, offset), 0))
