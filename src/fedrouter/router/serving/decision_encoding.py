"""Encodes the HTTP replies to single queries in one compiled call. See journal/routing-http.md.

A reply's body is the JSON of a `Decision`. Everything that is not a number of the decision is a *fragment*, which
msgspec encodes once per table.
"""

import functools
import math
from typing import Any

import msgspec
import numpy as np

from fedrouter.http.server.messages import get_json_head
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.policy.table.kernels import (
    DECISION_DTYPE,
    FLAG_EXPLORED,
    FLAG_UNFAMILIAR,
    NO_MODEL,
    RANK_BITS,
    RANKING_LENGTH,
    STATUS_OK,
)
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.records import DecisionRows
from fedrouter.router.byte_kernels import copy_bytes, count_digits, write_digits
from fedrouter.router.feedback.decision_ids import MAX_TOKEN_ROW_COUNT, TokenEncoder

# Indices of fragments. Four endings follow _FIRST_ENDING, one per combination of the flags. Each model has
# three: as the choice, as the first fallback and as a later one.
_HEAD_END, _REGION_KEY, _QUALITY_KEY, _COST_KEY, _ID_KEY, _FIRST_ENDING = range(6)
_FLAG_MASK = FLAG_UNFAMILIAR | FLAG_EXPLORED
_FIRST_MODEL = _FIRST_ENDING + _FLAG_MASK + 1
_MAX_NUMBERS_SIZE, _MAX_HEADERS_SIZE = 128, 64
_POINT, _MINUS, _EXPONENT = b".-e"
_SIGNIFICANT_DIGIT_COUNT = 17
_MIN_BINARY_EXPONENT = -148


def _compute_scale(binary_exponent: int) -> tuple[int, int, int]:
    """Return `high`, `low` and `exponent`, so that 2**(binary_exponent - 24) = (high + low / 10**9) * 10**exponent."""
    exponent = math.floor((binary_exponent - 24) * math.log10(2) - math.log10(5e10))
    scale = 2 ** (binary_exponent + 200) * 10 ** (109 - exponent) // (2**224 * 10**100)
    return scale // 10**9, scale % 10**9, exponent


_SCALES = np.array([_compute_scale(exponent) for exponent in range(_MIN_BINARY_EXPONENT, 129)], np.int64)


@compile_inline
def _write_float(output: Array, position: int, value: Any) -> int:
    """Write a finite float32 that is not negative, so that a JSON parser returns exactly `float(value)`.

    The product below has a relative error under 3e-18, and rounding to 17 digits adds at most 5e-17. Half of the
    distance to the next float64 is at least 5.5e-17.
    """
    fraction, binary_exponent = math.frexp(np.float64(value))
    mantissa, scale = np.int64(fraction * 2**24), _SCALES[binary_exponent - _MIN_BINARY_EXPONENT]
    digits, exponent = mantissa * scale[0] + mantissa * scale[1] // 10**9, scale[2]
    if digits >= 10 ** (_SIGNIFICANT_DIGIT_COUNT + 1):
        digits, exponent = (digits + 50) // 100, exponent + 2
    else:
        digits, exponent = (digits + 5) // 10, exponent + 1
    while digits % 10 == 0 and exponent < -1:
        digits, exponent = digits // 10, exponent + 1
    digit_count = count_digits(digits)
    if -24 <= exponent < 0:
        end = write_digits(output, position + 1, digits, max(digit_count, 1 - exponent))
        for index in range(position, end + exponent - 1):
            output[index] = output[index + 1]
        output[end + exponent - 1] = _POINT
        return end
    position = write_digits(output, position, digits, digit_count)
    output[position], output[position + 1] = _EXPONENT, _MINUS
    return write_digits(output, position + 1 + (exponent < 0), abs(exponent), 2)


@compile_inline
def _write_fragment(output: Array, position: int, fragments: bytes, offsets: Array, index: int) -> int:
    return copy_bytes(output, position, fragments, offsets[index], offsets[index + 1])


@compile_inline
def _write_body_start(body: Array, decision: Any, sequence: int, fragments: bytes, offsets: Array) -> int:
    """Write everything before the token of the decision ID."""
    position = 0
    for rank in range(RANKING_LENGTH):
        model = int(decision["ranking"]) >> RANK_BITS * rank & NO_MODEL
        if model != NO_MODEL:
            position = _write_fragment(body, position, fragments, offsets, _FIRST_MODEL + 3 * model + min(rank, 2))
    position = _write_fragment(body, position, fragments, offsets, _REGION_KEY)
    position = write_digits(body, position, decision["region"], count_digits(decision["region"]))
    for key in range(_QUALITY_KEY, _COST_KEY + 1):
        position = _write_fragment(body, position, fragments, offsets, key)
        position = _write_float(body, position, decision["quality"] if key == _QUALITY_KEY else decision["cost"])
    position = _write_fragment(body, position, fragments, offsets, _ID_KEY)
    position = write_digits(body, position, sequence, count_digits(sequence))
    body[position] = _POINT
    return position + 1


@define_kernel(
    bytes, (np.int64, 1), (np.uint8, 1), (np.int64, 1), (np.int64, 1), bytes, bytes, (DECISION_DTYPE, 1), int, int
)
def load_reply_writing(
    fragments: bytes, offsets: Array, output: Array, ends: Array, token_ends: Array, tokens: bytes, head: bytes,
    decisions: Array, row_count: int, sequence: int,
) -> int:  # fmt: skip
    """Write the replies one after another, and the end of each to `ends`. Return the number of failed decisions."""
    body = output[len(output) - len(fragments) - _MAX_NUMBERS_SIZE :]
    position = failure_count = 0
    for row in range(row_count):
        if decisions[row]["status"] == STATUS_OK:
            start_size = _write_body_start(body, decisions[row], sequence + row, fragments, offsets)
            token_start, ending = (
                token_ends[row - 1] if row else 0,
                _FIRST_ENDING + (decisions[row]["flags"] & _FLAG_MASK),
            )
            size = start_size + token_ends[row] - token_start + offsets[ending + 1] - offsets[ending]
            position = copy_bytes(output, position, head, 0, len(head))
            position = write_digits(output, position, size, count_digits(size))
            position = _write_fragment(output, position, fragments, offsets, _HEAD_END)
            position = copy_bytes(output, position, body, 0, start_size)
            position = copy_bytes(output, position, tokens, token_start, token_ends[row])
            position = _write_fragment(output, position, fragments, offsets, ending)
        else:
            failure_count += 1
        ends[row] = position
    return failure_count


class DecisionEncoder:
    """Encodes up to MAX_TOKEN_ROW_COUNT decisions at a time, for one table and one audit stream."""

    def __init__(self, table: RoutingTable, token_encoder: TokenEncoder) -> None:
        encode = msgspec.json.encode
        endings = [
            b'","is_unfamiliar":%b,"is_exploration":%b,"blend_digest":%b}'
            % (encode(flags & FLAG_UNFAMILIAR != 0), encode(flags & FLAG_EXPLORED != 0), encode(table.blend_digest))
            for flags in range(_FLAG_MASK + 1)
        ]
        fragments = [
            b"\r\n\r\n",
            b'],"table_version":%d,"region":' % table.version,
            b',"expected_quality":',
            b',"expected_cost":',
            b',"decision_id":"%b-' % token_encoder.stream_id.encode(),
            *endings,
        ]
        for name in map(encode, table.models):
            fragments += [b'{"model":%b,"fallback_models":[' % name, name, b"," + name]
        offsets, ends = np.cumsum([0, *map(len, fragments)]), np.empty(MAX_TOKEN_ROW_COUNT, np.int64)
        # The space of one more reply holds each body until its size is known.
        max_head_size = len(get_json_head()) + _MAX_HEADERS_SIZE
        max_reply_size = max_head_size + offsets[-1] + _MAX_NUMBERS_SIZE + token_encoder.max_token_size
        output = np.empty((MAX_TOKEN_ROW_COUNT + 1) * max_reply_size, np.uint8)
        self._write_replies = functools.partial(
            load_reply_writing(), b"".join(fragments), offsets, output, ends, token_encoder.token_ends
        )
        self._encode_tokens = token_encoder.encode_tokens
        self._output, self._ends = output.data, ends.data

    def encode_replies(self, rows: DecisionRows, row_count: int, headers: bytes = b"") -> tuple[bytes, list[int], int]:
        """Return the replies, the end of each, and the number of failed decisions, whose replies are empty."""
        assert len(headers) <= _MAX_HEADERS_SIZE
        tokens, head = self._encode_tokens(rows, 0, row_count), get_json_head(headers)
        failure_count = self._write_replies(tokens, head, rows.decisions, row_count, rows.first_sequence)
        ends = self._ends[:row_count].tolist()
        return self._output[: ends[-1]].tobytes(), ends, failure_count
