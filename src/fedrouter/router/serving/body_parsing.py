"""The kernel that parses the usual bodies of single-query requests. See journal/routing-http.md.

A caller's bodies mostly differ in the embedding alone. So the kernel decodes the embedding, and looks up the rest of
the body, the *envelope*, in a hash table of checked and packed parameters. It declines whatever is unusual or invalid.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.policy.table.kernels import PARAMETER_DTYPE

# The kernel reads at most this many bytes from the start of a number.
_MAX_READ_SIZE = 40
PADDING = bytes(_MAX_READ_SIZE)
NOT_PARSED = -1
KEY = b'"embedding"'
MAX_ENVELOPE_SIZE = 2048
# A slot is 0, or the offset of an entry: packed parameters, the envelope's size as uint16, and the envelope.
SLOT_COUNT = 4096
_SIZE_OFFSET = PARAMETER_DTYPE.itemsize
_ENVELOPE_OFFSET = _SIZE_OFFSET + 2

_KEY_CHARACTERS = tuple(KEY)
_ONES = np.uint64(0x0101010101010101)
_SCALES = np.array([float(f"1e-{16 + exponent}") for exponent in range(100)])
# Exceeds the relative error of the five float64 roundings in a bound and in the general parser's result.
_TOLERANCE = 1e-15
_ZERO, _MINUS, _POINT, _EXPONENT, _COMMA, _SPACE, _CLOSING_BRACKET = b"0-.e, ]"
_QUOTE, _OPENING_BRACKET, _COLON, _EQUALS_SIGN = b'"[:='


@compile_inline
def _read_digit(text: bytes, position: int) -> Any:
    """The result exceeds 9 for any other character."""
    return np.int64(text[np.uint64(position)] ^ _ZERO)


@compile_inline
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


@compile_inline
def parse_floats(text: bytes, position: int, values: NDArray[np.float32]) -> int:
    """Fill `values` from the array whose first number is at `position`, and return the index of its closing bracket.

    Float32 needs fewer digits than a general parser must round correctly. This reads 16 decimal places, 8 per 64-bit
    word, and accepts a number only if all values with those digits round to the same float32.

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


@compile_inline
def _find_embedding(text: bytes, start: int, end: int) -> int:
    """Return the index after the quote or bracket that opens the value of the first KEY, or NOT_PARSED."""
    for position in range(start, min(end - len(_KEY_CHARACTERS), start + MAX_ENVELOPE_SIZE)):
        size = 0
        while size < len(_KEY_CHARACTERS) and text[np.uint64(position + size)] == _KEY_CHARACTERS[size]:
            size += 1
        if size == len(_KEY_CHARACTERS):
            if text[position + size] != _COLON:
                break
            value_start = position + size + 1 + (text[position + size + 1] == _SPACE)
            return value_start + 1 if text[value_start] in (_QUOTE, _OPENING_BRACKET) else NOT_PARSED
    return NOT_PARSED


@compile_inline
def _decode_base64(text: bytes, start: int, end: int, digits: Array, output: Array) -> int:
    """Fill the bytes of `output` from the string at `start`. Return the index of its closing quote, or NOT_PARSED."""
    digit_count, quote_index = (4 * len(output) + 2) // 3, start + len(digits)
    if quote_index >= end or text[quote_index] != _QUOTE:
        return NOT_PARSED
    invalid_bits = np.uint8(0)
    # Arithmetic on bytes vectorizes, unlike a table lookup. Other characters become 255.
    for index in range(digit_count):
        character = np.uint8(text[np.uint64(start + index)])
        upper, lower, decimal = np.uint8(character - 65), np.uint8(character - 97), np.uint8(character - 48)
        digit = upper if upper < 26 else np.uint8(255)
        digit = np.uint8(lower + 26) if lower < 26 else digit
        digit = np.uint8(decimal + 52) if decimal < 10 else digit
        digit = np.uint8(62) if character == 43 else digit
        digit = np.uint8(63) if character == 47 else digit
        digits[index] = digit
        invalid_bits = np.uint8(invalid_bits | digit)
    for index in range(digit_count, len(digits)):
        invalid_bits = invalid_bits if text[start + index] == _EQUALS_SIGN else np.uint8(255)
    if invalid_bits > 63:
        return NOT_PARSED
    for group in range(len(output) // 3):
        second, third = digits[4 * group + 1], digits[4 * group + 2]
        output[3 * group] = digits[4 * group] << 2 | second >> 4
        output[3 * group + 1] = second << 4 | third >> 2
        output[3 * group + 2] = third << 6 | digits[4 * group + 3]
    for index in range(len(output) // 3 * 3, len(output)):
        source, shift = index + index // 3, 2 + 2 * (index % 3)
        output[index] = digits[source] << shift | digits[source + 1] >> (6 - shift)
    return quote_index


@compile_inline
def _find_slot(text: bytes, start: int, cut_start: int, cut_end: int, end: int, slots: Array, entries: Array) -> int:
    """Return the slot of `text[start:cut_start] + text[cut_end:end]`, or the free slot where it belongs."""
    size, digest = cut_start - start + end - cut_end, np.uint64(0)
    for first, last in ((start, cut_start), (cut_end, end)):
        for position in range(first, last):
            digest = digest * np.uint64(33) + np.uint64(text[np.uint64(position)])
    slot = np.int64(digest * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(40)) % SLOT_COUNT
    while slots[slot] != 0:
        entry = slots[slot]
        if entries[entry + _SIZE_OFFSET] + 256 * entries[entry + _SIZE_OFFSET + 1] == size:
            offset, difference = entry + _ENVELOPE_OFFSET, 0
            for first, last in ((start, cut_start), (cut_end, end)):
                for position in range(first, last):
                    difference |= entries[np.uint64(offset)] ^ text[np.uint64(position)]
                    offset += 1
            if difference == 0:
                break
        slot = (slot + 1) % SLOT_COUNT
    return int(slot)


@define_kernel(
    (np.float32, 2), (np.uint8, 2), (np.uint8, 1), (np.int32, 1), (np.uint8, 1), (np.int64, 1), bytes, int, int, int
)
def load_body_parsing(
    embeddings: Array, parameters: Array, digits: Array, slots: Array, entries: Array, body_sizes: Array, text: bytes,
    body_count: int, first_index: int, row: int,
) -> tuple[int, int, int, int]:  # fmt: skip
    """Parse the bodies from `first_index` on into the rows from `row` on, until one is declined.

    `text` is all bodies and PADDING, and `digits` scratch space for one base64 string.
    Return the index of the declined body, or `body_count`. If only its envelope is unknown, also return the
    envelope's slot and the range of the embedding in the body; otherwise the slot is NOT_PARSED.
    """
    embedding_bytes, end = embeddings.view(np.uint8), 0
    for index in range(body_count):
        start, end = end, end + body_sizes[index]
        if index < first_index:
            continue
        cut_start, cut_end = _find_embedding(text, start, end), NOT_PARSED
        if cut_start != NOT_PARSED and text[cut_start - 1] == _QUOTE:
            cut_end = _decode_base64(text, cut_start, end, digits, embedding_bytes[row])
        elif cut_start != NOT_PARSED:
            cut_end = parse_floats(text, cut_start, embeddings[row])
        if cut_end == NOT_PARSED or cut_end >= end or body_sizes[index] - (cut_end - cut_start) > MAX_ENVELOPE_SIZE:
            return index, NOT_PARSED, 0, 0
        slot = _find_slot(text, start, cut_start, cut_end, end, slots, entries)
        if slots[slot] == 0:
            return index, slot, cut_start - start, cut_end - start
        for offset in range(_SIZE_OFFSET):
            parameters[row, offset] = entries[np.uint64(slots[slot] + offset)]
        row += 1
    return body_count, NOT_PARSED, 0, 0
