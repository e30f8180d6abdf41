"""Keeps the records of a large ledger in temporary files, whose pages the kernel can evict.

See journal/whole-ledger-memory.md.
"""

import mmap
import os
import shutil
import tempfile
from pathlib import Path

import numpy as np
from numpy.typing import DTypeLike

from fedrouter.numerics.arrays import Array

# A pass over a smaller ledger stays within 2 GiB, and would only lose time to the files.
MIN_MAPPED_LEDGER_SIZE = 1 << 30
# The files have room for half as many records again, and the commit may write every block anew.
_FREE_SPACE_FACTOR = 3


def should_map_ledger(directory: Path, ledger_size: int) -> bool:
    """A nearly full or read-only disk must not stop an erasure or a preview that fits in memory."""
    return (
        ledger_size >= MIN_MAPPED_LEDGER_SIZE
        and os.access(directory, os.W_OK)
        and shutil.disk_usage(directory).free >= _FREE_SPACE_FACTOR * ledger_size
    )


def create_mapped_array(directory: Path, shape: tuple[int, ...], dtype: DTypeLike) -> Array:
    """The file has no name, so it ends with the array or the process."""
    size = max(int(np.prod(shape)) * np.dtype(dtype).itemsize, 1)
    with tempfile.TemporaryFile(dir=directory) as file:
        # A write to a hole of a mapped file on a full disk would raise SIGBUS.
        os.posix_fallocate(file.fileno(), 0, size)
        return np.ndarray(shape, dtype, mmap.mmap(file.fileno(), size))
