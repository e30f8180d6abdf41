"""Arrays that begin with the blocks of a stored ledger, mapped copy-on-write from their files.

A round changes few blocks. Copying all of them into new memory took up to half of a later round's time.
"""

import ctypes
import mmap
import os
from ctypes import c_int, c_int64, c_size_t, c_void_p

import numpy as np

from fedrouter.client.ledger.state import GrowableArray
from fedrouter.numerics.arrays import Array

# The same on Linux and macOS. Python's mmap module cannot map a file at a given address.
_MAP_FIXED = 0x10
_map_memory = ctypes.CFUNCTYPE(c_void_p, c_void_p, c_size_t, c_int, c_int, c_int, c_int64, use_errno=True)(
    ("mmap", ctypes.CDLL(None))
)


def reserve_address_range(array: GrowableArray, count: int) -> None:
    """Give the empty `array` room for over `count` entries. Freeing the buffer also unmaps its blocks."""
    shape = (count + count // 2 + 1, *array.buffer.shape[1:])
    memory = mmap.mmap(-1, int(np.prod(shape)) * array.buffer.itemsize, mmap.MAP_PRIVATE)
    array.buffer = np.frombuffer(memory, array.buffer.dtype).reshape(shape)


def map_block(descriptor: int, block: Array) -> None:
    """Replace the pages of `block`, which is inside a buffer from `reserve_address_range`, with those of a file."""
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED
    if _map_memory(block.ctypes.data, block.nbytes, protection, flags, descriptor, 0) != block.ctypes.data:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
