"""Operations on bytes that the node's kernels share."""

from typing import Any

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline

MAX_DIGIT_COUNT = 19
_ZERO = ord("0")
_POWERS_OF_TEN = 10 ** np.arange(MAX_DIGIT_COUNT, dtype=np.int64)


@compile_inline
def copy_bytes(output: Array, position: int, source: Any, start: int, end: int) -> int:
    """Write `source[start:end]` at `position`, and return the position after it."""
    for offset in range(end - start):
        output[np.uint64(position + offset)] = source[np.uint64(start + offset)]
    return position + end - start


@compile_inline
def read_uint16(content: Array, offset: int) -> int:
    return int(np.int64(content[offset]) + 256 * np.int64(content[offset + 1]))


@compile_inline
def count_digits(value: int) -> int:
    digit_count = 1
    while digit_count < len(_POWERS_OF_TEN) and value >= _POWERS_OF_TEN[digit_count]:
        digit_count += 1
    return digit_count


@compile_inline
def write_digits(output: Array, position: int, value: int, digit_count: int) -> int:
    """Write `value` with leading zeros. Return the position after the text."""
    rest = np.uint64(value)
    for index in range(digit_count):
        output[np.uint64(position + digit_count - 1 - index)] = np.uint64(_ZERO) + rest % np.uint64(10)
        rest //= np.uint64(10)
    return position + digit_count
