"""A fast path from the usual JSON text of an embedding to float32. See journal/routing-batch-and-start.md.

Float32 needs fewer digits than a general parser must round correctly. This kernel reads 16 decimal places, 8 per
64-bit word, and accepts a number only if all values with those digits round to the same float32.
"""

from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

# The kernel reads at most this many bytes from the start of a number.
_MAX_READ_SIZE = 40
PADDING = bytes(_MAX_READ_SIZE)
NOT_PARSED = -1

_ONES = np.uint64(0x0101010101010101)
_SCALES = np.array([float(f"1e-{16 + exponent}") for exponent in range(100)])
# Exceeds the relative error of the five float64 roundings in a bound and in the general parser's result.
_TOLERANCE = 1e-15
_ZERO, _MINUS, _POINT, _EXPONENT, _COMMA, _SPACE, _CLOSING_BRACKET = b"0-.e, ]"


@njit(cache=True, error_model="numpy", forceinline=True)
def _read_digit(text: bytes, position: int) -> Any:
    """The result exceeds 9 for any other character."""
    return np.int64(text[np.uint64(position)] ^ _ZERO)


@njit(cache=True, error_model="numpy", forceinline=True)
def _read_digits(text: bytes, position: int) -> tuple[Any, Any]:
    """Return the run of at most 8 digits at `position`, padded to 8 digits with zeros, and the run's length."""
    word = np.uint64(0)
    for index in range(8):  # LLVM merges these into one load.
        word |= np.uint64(text[np.uint64(position + index)]) << np.uint64(8 * index)
    word ^= _ONES * np.uint64(_ZERO)
    non_digits = (((word + _ONES * np.uint64(0x76)) | word) >> np.uint64(7)) & _ONES
    run_mask = (non_digits - np.uint64(1)) & ~non_digits
    word &= run_mask
    # Adjacent digits combine into numbers of 2, 4 and 8 digits.
    word = (word * np.uint64(10) + (word >> np.uint64(8))) & np.uint64(0x00FF00FF00FF00FF)
    word = (word * np.uint64(100) + (word >> np.uint64(16))) & np.uint64(0x0000FFFF0000FFFF)
    word = (word * np.uint64(10_000) + (word >> np.uint64(32))) & np.uint64(0xFFFFFFFF)
    return np.int64(word), np.int64(((run_mask & _ONES) * _ONES) >> np.uint64(56))


@njit(cache=True, error_model="numpy")
def parse_floats(text: bytes, position: int, values: NDArray[np.float32]) -> int:
    """Fill `values` from the array whose first number is at `position`, and return the index of its closing bracket.

    `text` ends with PADDING. The result is NOT_PARSED unless the array has `len(values)` numbers of the form
    `-?[0-9](.[0-9]{1,24})?(e-[0-9]{1,2})?`, all separated by "," or all by ", ".
    """
    has_spaces = False
    for index in range(len(values)):
        if position + _MAX_READ_SIZE > len(text):
            return NOT_PARSED
        is_negative: Any = np.int64(text[np.uint64(position)] == _MINUS)
        position += is_negative
        digit = _read_digit(text, position)
        if digit > 9:
            return NOT_PARSED
        mantissa, is_truncated, exponent = digit * 10**16, False, 0
        position += 1
        if text[np.uint64(position)] == _POINT:
            digits, digit_count = _read_digits(text, position + 1)
            if digit_count == 0:
                return NOT_PARSED
            mantissa += digits * 10**8
            if digit_count == 8:
                digits, next_count = _read_digits(text, position + 9)
                mantissa, digit_count = mantissa + digits, 8 + next_count
                if next_count == 8:
                    last_count = _read_digits(text, position + 17)[1]
                    is_truncated, digit_count = last_count > 0, 16 + last_count
            position += 1 + digit_count
        if text[np.uint64(position)] == _EXPONENT:
            exponent = _read_digit(text, position + 2)
            if text[np.uint64(position + 1)] != _MINUS or exponent > 9:
                return NOT_PARSED
            position += 3
            if _read_digit(text, position) <= 9:
                exponent = 10 * exponent + _read_digit(text, position)
                position += 1
        value = np.float32(mantissa * _SCALES[exponent] * (1 - _TOLERANCE))
        if value != np.float32((mantissa + is_truncated) * _SCALES[exponent] * (1 + _TOLERANCE)):
            return NOT_PARSED
        values[index] = value * np.float32(1 - 2 * is_negative)
        if text[np.uint64(position)] != _COMMA:
            is_complete = text[np.uint64(position)] == _CLOSING_BRACKET and index == len(values) - 1
            return position if is_complete else NOT_PARSED
        # A predicted branch, unlike an addition of the comparison, lets the next number start before this load ends.
        if (text[np.uint64(position + 1)] == _SPACE) != has_spaces:
            if index > 0:
                return NOT_PARSED
            has_spaces = True
        position += 1 + has_spaces
    return NOT_PARSED
