"""Operations on bytes that the node's kernels share."""

from typing import Any

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline


@compile_inline
def copy_bytes(output: Array, position: int, source: Any, start: int, end: int) -> int:
    """Write `source[start:end]` at `position`, and return the position after it."""
    for offset in range(end - start):
        output[np.uint64(position + offset)] = source[np.uint64(start + offset)]
    return position + end - start


@compile_inline
def read_uint16(content: Array, offset: int) -> int:
    return int(np.int64(content[offset]) + 256 * np.int64(content[offset + 1]))
