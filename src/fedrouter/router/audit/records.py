"""The layout of an audit record, and the kernels that write and check it."""

from functools import cache
from typing import Any, NamedTuple, cast

import numpy as np

from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.policy.table.kernels import DECISION_DTYPE, MASK_SIZE, PARAMETER_DTYPE
from fedrouter.router.audit.segments import AUDIT_FORMAT_VERSION
from fedrouter.router.byte_kernels import copy_bytes
from fedrouter.router.context import CONTEXT_DTYPE, LABELS_SIZE_OFFSET

# Offsets and sizes in 32-bit words. A record has only those words of `allowed_mask` that its table's models need.
_TIME_OFFSET = 2
_PARAMETER_OFFSET = 4
_PARAMETER_SIZE, _DECISION_SIZE = PARAMETER_DTYPE.itemsize // 4, DECISION_DTYPE.itemsize // 4
_MASK_END = (cast(Any, PARAMETER_DTYPE.fields)["allowed_mask"][1] + MASK_SIZE) // 4
_CONTEXT_SIZE = LABELS_SIZE_OFFSET  # With the text's digest.
# Before format version 5. Each rank has one byte of `ranking`.
_VERSION_4_FIELDS = [
    ("parameters", [
        ("cost_weight", "<f8"), ("min_quality", "<f8"), ("max_cost", "<f8"), ("allowed_mask", "<u4", 2),
        ("explore", "<u2"), ("ignores_embedding", "<u2"), ("input_tokens", "<u4"),
    ]),
    ("decision", [(name, "<u4" if name == "ranking" else dtype) for name, dtype, *_ in DECISION_DTYPE.descr]),
]  # fmt: skip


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
def get_record_dtype(dimension: int, model_count: int, format_version: int = AUDIT_FORMAT_VERSION) -> np.dtype[np.void]:
    """`sequence` holds the low 32 bits of the sequence number. `query` is padded to a multiple of 4 bytes."""
    mask = "allowed_mask", "<u4", (-(-model_count // 32),)
    parameters = [mask if field[0] == mask[0] else field for field in PARAMETER_DTYPE.descr]
    return np.dtype(
        [
            ("checksum", "<u4"),
            ("sequence", "<u4"),
            ("time_ms", "<u8"),
            *([("parameters", parameters), ("decision", DECISION_DTYPE)] if format_version > 4 else _VERSION_4_FIELDS),
            *([("context", CONTEXT_DTYPE)] if format_version > 1 else []),
            *([("text_digest", "<u8")] if format_version > 4 else []),
            ("query", "u1", (dimension + 3) // 4 * 4),
        ]
    )


def get_text_digests(records: Array) -> Array:
    """Return 0 for a record of a vector, and before format version 5."""
    return records["text_digest"] if "text_digest" in (records.dtype.names or ()) else np.zeros(len(records), np.uint64)


def redact_records(records: Array, dimension: int) -> Array:
    """Return a copy of `records` without their queries, labels and text digests, and with new checksums."""
    query = (records := records.copy())["query"][:, :dimension]
    # Bytes of 0 stay: they mark a record that a power loss has torn, which a replay lists as a gap.
    query[query != 0] = QUERY_ZERO_POINT
    if "context" in (records.dtype.names or ()):
        records["context"]["client"] = records["context"]["matter"] = 0
    get_text_digests(records)[:] = 0
    load_checksum_update()(records.view(np.uint32).reshape(len(records), -1))
    return records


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
    context_offset = records.shape[1] - (queries.shape[1] + 3) // 4 - _CONTEXT_SIZE // 4
    decision_offset = context_offset - _DECISION_SIZE
    shift = decision_offset - _PARAMETER_SIZE  # Of the parameters after the mask.
    for row in range(start, end):
        words, first_word = records[np.uint64(row - start)], _PARAMETER_SIZE * min(row, len(parameters) - 1)
        words[1] = (first_sequence + row) & 0xFFFFFFFF
        words[_TIME_OFFSET], words[_TIME_OFFSET + 1] = time_ms & 0xFFFFFFFF, time_ms >> 32
        for index in range(_MASK_END + shift - _PARAMETER_OFFSET):
            words[np.uint64(_PARAMETER_OFFSET + index)] = parameter_words[np.uint64(first_word + index)]
        for index in range(_MASK_END, _PARAMETER_SIZE):
            words[np.uint64(shift + index)] = parameter_words[np.uint64(first_word + index)]
        for index in range(_DECISION_SIZE):
            words[np.uint64(decision_offset + index)] = decision_words[np.uint64(_DECISION_SIZE * row + index)]
        content, context = words.view(np.uint8), contexts[min(row, len(contexts) - 1)]
        position = copy_bytes(content, 4 * context_offset, context, 0, _CONTEXT_SIZE)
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
