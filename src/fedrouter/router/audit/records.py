"""The layout of an audit record, and the kernels that write and check it."""

from functools import cache
from typing import Any

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.policy.kernels import DECISION_DTYPE, PARAMETER_DTYPE

Array = NDArray[Any]

# Offsets in 32-bit words.
_TIME_OFFSET = 2
_PARAMETER_OFFSET = 4
_DECISION_OFFSET = _PARAMETER_OFFSET + PARAMETER_DTYPE.itemsize // 4
_QUERY_OFFSET = _DECISION_OFFSET + DECISION_DTYPE.itemsize // 4


@cache
def get_record_dtype(dimension: int) -> np.dtype[np.void]:
    """`sequence` holds the low 32 bits of the sequence number. `query` is padded to a multiple of 4 bytes."""
    return np.dtype(
        [
            ("checksum", "<u4"),
            ("sequence", "<u4"),
            ("time_ms", "<u8"),
            ("parameters", PARAMETER_DTYPE),
            ("decision", DECISION_DTYPE),
            ("query", "u1", (dimension + 3) // 4 * 4),
        ]
    )


@njit(cache=True, error_model="numpy", inline="always")
def _compute_checksum(words: Array, row: int) -> Any:
    """Odd multipliers detect any change of one word, and the start value rejects a record of zeros."""
    total = np.uint32(0x9E3779B9)
    for index in range(1, words.shape[1]):
        total = np.uint32(total + np.uint32(words[row, index] * np.uint32(np.uint32(index) * 0x3C6EF372 + 1)))
    return total


@njit(cache=True, error_model="numpy")
def pack_records(first_sequence: int, time_ms: int, parameters: Array, decisions: Array, queries: Array) -> Array:
    """Return one record per query, as uint32 words. `parameters` has 1 row or one per query."""
    row_count, dimension = queries.shape
    words = np.zeros((row_count, _QUERY_OFFSET + (dimension + 3) // 4), np.uint32)
    record_bytes = words.view(np.uint8)
    parameter_words = parameters.view(np.uint32).reshape(len(parameters), _DECISION_OFFSET - _PARAMETER_OFFSET)
    decision_words = decisions.view(np.uint32).reshape(row_count, _QUERY_OFFSET - _DECISION_OFFSET)
    for row in range(row_count):
        words[row, 1] = first_sequence + row
        words[row, _TIME_OFFSET], words[row, _TIME_OFFSET + 1] = time_ms, time_ms >> 32
        for index in range(_DECISION_OFFSET - _PARAMETER_OFFSET):
            words[row, _PARAMETER_OFFSET + index] = parameter_words[min(row, len(parameters) - 1), index]
        for index in range(_QUERY_OFFSET - _DECISION_OFFSET):
            words[row, _DECISION_OFFSET + index] = decision_words[row, index]
        for column in range(dimension):
            record_bytes[row, 4 * _QUERY_OFFSET + column] = queries[row, column]
        words[row, 0] = _compute_checksum(words, row)
    return words


@njit(cache=True, error_model="numpy")
def check_records(first_sequence: int, words: Array) -> Array:
    """Return whether each record has its checksum and the sequence number of its position."""
    is_intact = np.empty(len(words), np.bool_)
    for row in range(len(words)):
        has_sequence = words[row, 1] == (first_sequence + row) & 0xFFFFFFFF
        is_intact[row] = has_sequence and words[row, 0] == _compute_checksum(words, row)
    return is_intact
