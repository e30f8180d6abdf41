"""Arrays that begin with the blocks of a stored ledger, mapped copy-on-write from their files.

    python -m benchmarks.alternatives.mapped_blocks

It times loading and verifying the blocks of a ledger of 2 million rows. See journal/client-libraries.md.
"""

import ctypes
import mmap
import os
import tempfile
import timeit
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_int, c_int64, c_size_t, c_void_p
from functools import partial
from pathlib import Path

import numpy as np
import xxhash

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


def load_blocks(paths, is_mapped):
    def load_block(path, block):
        with path.open("rb") as file:
            if is_mapped:
                map_block(file.fileno(), block)
                return xxhash.xxh3_128_digest(file.read())
            file.readinto(block.data)
            return xxhash.xxh3_128_digest(block.data)

    array, size = GrowableArray(np.uint8), sum(path.stat().st_size for path in paths)
    if is_mapped:
        reserve_address_range(array, size)
    with ThreadPoolExecutor(8) as executor:
        return list(executor.map(load_block, paths, array.extend(size).reshape(len(paths), -1)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        paths = [Path(directory, str(index)) for index in range(150)]
        for path in paths:
            path.write_bytes(os.urandom(2 << 20))
        for name, is_mapped in (("read (chosen)", False), ("mapped", True)):
            print(name, np.round(timeit.repeat(partial(load_blocks, paths, is_mapped), number=1), 3), "s")
