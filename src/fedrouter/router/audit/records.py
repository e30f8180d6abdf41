"""The layout of an audit record, and the kernels that write and check it."""

from functools import cache
from typing import Any, NamedTuple

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.policy.table.kernels import DECISION_DTYPE, PARAMETER_DTYPE
from fedrouter.router.audit.segments import AUDIT_FORMAT_VERSION
from fedrouter.router.byte_kernels import copy_bytes
from fedrouter.router.context import CONTEXT_DTYPE

# Offsets in 32-bit words.
_TIME_OFFSET = 2
_PARAMETER_OFFSET = 4
_DECISION_OFFSET = _PARAMETER_OFFSET + PARAMETER_DTYPE.itemsize // 4
_CONTEXT_OFFSET = _DECISION_OFFSET + DECISION_DTYPE.itemsize // 4
_CONTEXT_SIZE = CONTEXT_DTYPE.itemsize
_VERSION_4_PARAMETER_DTYPE = np.dtype([field for field in PARAMETER_DTYPE.descr if not field[0].endswith("_loss")])


class DecisionRows(NamedTuple):
    """Consecutive decisions of one stream. `parameters` and `contexts` each have one row, or one per decision."""

    first_sequence: int
    time_ms: int
    parameters: Array
    contexts: Array
    decisions: Array
    queries: Array


# The fields of DecisionRows, as parameters of a kernel.
DECISION_ROWS_TYPES = int, int, (PARAMETER_DTYPE, 1), (np.uint8, 2), (DECISION_DTYPE, 1), (np.uint8, 2)


@cache
def get_record_dtype(dimension: int, format_version: int = AUDIT_FORMAT_VERSION) -> np.dtype[np.void]:
    """`sequence` holds the low 32 bits of the sequence number. `query` is padded to a multiple of 4 bytes."""
    return np.dtype(
        [
            ("checksum", "<u4"),
            ("sequence", "<u4"),
            ("time_ms", "<u8"),
            ("parameters", PARAMETER_DTYPE if format_version > 4 else _VERSION_4_PARAMETER_DTYPE),
            ("decision", DECISION_DTYPE),
            *([("context", CONTEXT_DTYPE)] if format_version > 1 else []),
            ("query", "u1", (dimension + 3) // 4 * 4),
        ]
    )


@compile_inline
def _compute_checksum(words: Array) -> Any:
    """Odd multipliers detect any change of one word, and the start value rejects a record of zeros."""
    total = np.uint32(0x9E3779B9)
    for index in range(1, len(words)):
        total = np.uint32(total + np.uint32(words[index] * np.uint32(np.uint32(index) * 0x3C6EF372 + 1)))
    return total


@define_kernel((np.uint32, 2), *DECISION_ROWS_TYPES, int, int)
def load_record_packing(
    records: Array, first_sequence: int, time_ms: int, parameters: Array, contexts: Array, decisions: Array,
    queries: Array, start: int, end: int,
) -> None:  # fmt: skip
    """Fill `records`, as words with zeroed padding, from the rows `start` to `end`. Row 0 has `first_sequence`."""
    parameter_words, decision_words = parameters.view(np.uint32), decisions.view(np.uint32)
    parameter_size, decision_size = _DECISION_OFFSET - _PARAMETER_OFFSET, _CONTEXT_OFFSET - _DECISION_OFFSET
    for row in range(start, end):
        words, parameter_row = records[np.uint64(row - start)], min(row, len(parameters) - 1)
        words[1] = (first_sequence + row) & 0xFFFFFFFF
        words[_TIME_OFFSET], words[_TIME_OFFSET + 1] = time_ms & 0xFFFFFFFF, time_ms >> 32
        for index in range(parameter_size):
            words[_PARAMETER_OFFSET + index] = parameter_words[np.uint64(parameter_size * parameter_row + index)]
        for index in range(decision_size):
            words[_DECISION_OFFSET + index] = decision_words[np.uint64(decision_size * row + index)]
        content, context = words.view(np.uint8), contexts[min(row, len(contexts) - 1)]
        position = copy_bytes(content, 4 * _CONTEXT_OFFSET, context, 0, _CONTEXT_SIZE)
        copy_bytes(content, position, queries[np.uint64(row)], 0, queries.shape[1])
    # A separate pass reads no word while its store is in flight.
    for index in range(end - start):
        records[index, 0] = _compute_checksum(records[index])


@define_kernel(int, (np.uint32, 2), (np.bool_, 1))
def load_record_check(first_sequence: int, words: Array, is_intact: Array) -> None:
    """Set `is_intact` to whether each record has its checksum and the sequence number of its position."""
    for row in range(len(words)):
        has_sequence = words[row, 1] == (first_sequence + row) & 0xFFFFFFFF
        is_intact[row] = has_sequence and words[row, 0] == _compute_checksum(words[row])


@define_kernel((np.uint32, 2))
def load_checksum_update(words: Array) -> None:
    for row in range(len(words)):
        words[row, 0] = _compute_checksum(words[row])
