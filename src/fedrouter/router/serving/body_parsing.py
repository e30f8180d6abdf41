"""The kernel that parses the usual bodies of single-query requests. See journal/routing-http.md.

A caller's bodies mostly differ only in the embedding or the text, and in token counts. So the kernel cuts those out,
and looks up the rest of the body, the *envelope*, in a hash table of checked and packed options. It decodes numbers
itself, and collects the texts in one JSON array. It declines whatever is unusual or invalid.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.numerics.hashing import HASH_MULTIPLIER
from fedrouter.policy.table.kernels import PARAMETER_DTYPE
from fedrouter.router.byte_kernels import copy_bytes, read_uint16
from fedrouter.router.context import CACHED_TOKENS_OFFSET, INPUT_TOKENS_OFFSET, LABELS_OFFSET, LABELS_SIZE_OFFSET

# The kernel reads at most this many bytes from the start of a number.
_MAX_READ_SIZE = 40
PADDING = bytes(_MAX_READ_SIZE)
NOT_PARSED = -1
KEYS = b'"embedding"', b'"query"', b'"input_tokens"', b'"cached_tokens"'
MAX_ENVELOPE_SIZE = 2048
# A slot is 0, or the offset of an entry: the envelope's size as uint16, the envelope, the parameters and the context.
SLOT_COUNT = 65536
_PARAMETERS_SIZE = PARAMETER_DTYPE.itemsize

_EMBEDDING_KEY, _QUERY_KEY, _INPUT_KEY, _CACHED_KEY = (np.frombuffer(key + b":", np.uint8) for key in KEYS)
_SEARCH_BLOCK_SIZE = 32
_ONES = np.uint64(0x0101010101010101)
_SCALES = np.array([float(f"1e-{16 + exponent}") for exponent in range(100)])
# Exceeds the relative error of the five float64 roundings in a bound and in the general parser's result.
_TOLERANCE = 1e-15
_ZERO, _MINUS, _POINT, _EXPONENT, _COMMA, _SPACE, _CLOSING_BRACKET = b"0-.e, ]"
_QUOTE, _OPENING_BRACKET, _EQUALS_SIGN, _BACKSLASH = b'"[=\\'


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
def _find_value(text: Array, start: int, end: int, key: Array) -> int:
    """Return the index after the first `key`, which includes its colon, and an optional space; or NOT_PARSED."""
    for position in range(start, end - len(key) - 1):
        size = 0
        while size < len(key) and text[np.uint64(position + size)] == key[size]:
            size += 1
        if size == len(key):
            return int(position + size + (text[position + size] == _SPACE))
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
def _parse_embedding(text: Any, start: int, end: int, digits: Array, embedding: Array) -> tuple[int, int]:
    """Return the range between the quotes or brackets of a body's embedding. Its end is NOT_PARSED if declined."""
    if text[start + 2] != _QUERY_KEY[1]:  # Spares the search through a text.
        position = _find_value(text, start, min(end, start + MAX_ENVELOPE_SIZE), _EMBEDDING_KEY)
        if position != NOT_PARSED and text[position] == _QUOTE:
            return position + 1, _decode_base64(text, position + 1, end, digits, embedding.view(np.uint8))
        if position != NOT_PARSED and text[position] == _OPENING_BRACKET:
            return position + 1, parse_floats(text, position + 1, embedding)
    return start, NOT_PARSED


@compile_inline
def _find_query(text: Any, start: int, end: int) -> tuple[int, int]:
    """Return the range between the quotes of a body's query. Its end is NOT_PARSED if declined."""
    first = position = _find_value(text, start, min(end, start + MAX_ENVELOPE_SIZE), _QUERY_KEY) + 1
    if first == NOT_PARSED + 1 or text[first - 1] != _QUOTE or text[first] == _QUOTE:
        return start, NOT_PARSED
    while position < end:
        has_quote = False
        for offset in range(_SEARCH_BLOCK_SIZE):  # One vector comparison.
            has_quote |= text[np.uint64(position + offset)] == _QUOTE
        if not has_quote:
            position += _SEARCH_BLOCK_SIZE
            continue
        while text[np.uint64(position)] != _QUOTE:
            position += 1
        backslash_count = 0
        while text[np.uint64(position - 1 - backslash_count)] == _BACKSLASH:
            backslash_count += 1
        if backslash_count % 2 == 0:
            return first, position
        position += 1
    return start, NOT_PARSED


@compile_inline
def _cut_token_count(envelope: Array, size: int, key: Array) -> tuple[int, int]:
    """Replace a positive value of `key` of up to 9 digits by 1. Return that value, or 0, and the envelope's size."""
    start = end = _find_value(envelope, 0, size, key)
    if start == NOT_PARSED or envelope[start] == _ZERO:
        return 0, size
    token_count: Any = 0
    while end < size and envelope[end] ^ _ZERO <= 9:
        token_count, end = 10 * token_count + np.int64(envelope[end] ^ _ZERO), end + 1
    if not 1 <= end - start <= 9:
        return 0, size
    envelope[start] = _ZERO + 1
    return token_count, copy_bytes(envelope, start + 1, envelope, end, size)


@compile_inline
def _find_slot(envelope: Array, size: int, slots: Array, entries: Array) -> int:
    """Return the slot of `envelope[:size]`, or the free slot where it belongs."""
    digest = np.uint64(0)
    for index in range(size):
        digest = digest * np.uint64(33) + np.uint64(envelope[index])
    slot = np.int64(digest * HASH_MULTIPLIER >> np.uint64(40)) % SLOT_COUNT
    while slots[slot] != 0:
        entry = slots[slot]
        if read_uint16(entries, entry) == size:
            difference = 0
            for index in range(size):
                difference |= entries[np.uint64(entry + 2 + index)] ^ envelope[index]
            if difference == 0:
                break
        slot = (slot + 1) % SLOT_COUNT
    return int(slot)


@define_kernel(
    *((np.float32, 2), (np.uint8, 2), (np.uint8, 2), (np.uint8, 1), (np.uint8, 1), (np.int32, 1), (np.uint8, 1)),
    *((np.int64, 1), (np.int64, 1), (np.uint8, 1), (np.int64, 1), bytes, int, int, int, int, int),
)
def load_body_parsing(
    embeddings: Array, parameters: Array, contexts: Array, digits: Array, envelope: Array, slots: Array, entries: Array,
    declined_rows: Array, query_rows: Array, queries: Array, body_sizes: Array, text: bytes, body_count: int,
    first_row: int, declined_count: int, query_count: int, queries_size: int,
) -> tuple[int, int, int, int, int, int]:  # fmt: skip
    """Parse each body from `first_row` on into its row, or add it to `declined_rows`, until an envelope is unknown.

    A body with a text is added to `query_rows`, and a comma and its JSON string are added to `queries`. `text` is all
    bodies and PADDING, and `digits` scratch space for one base64 string. Return the slot and the size of the unknown
    `envelope`, the row at which the kernel stopped or `body_count`, and the new values of the last three arguments.
    """
    end = 0
    for row in range(body_count):
        start, end = end, end + body_sizes[row]
        if row < first_row:
            continue
        cut_start, cut_end = _parse_embedding(text, start, end, digits, embeddings[row])
        is_query = cut_end == NOT_PARSED and queries_size + body_sizes[row] < len(queries)
        if is_query:
            cut_start, cut_end = _find_query(text, start, end)
        size = body_sizes[row] - (cut_end - cut_start)
        if cut_end == NOT_PARSED or cut_end >= end or size > MAX_ENVELOPE_SIZE:
            declined_rows[declined_count], declined_count = row, declined_count + 1
            continue
        copy_bytes(envelope, 0, text, start, cut_start)
        copy_bytes(envelope, cut_start - start, text, cut_end, end)
        token_count, size = _cut_token_count(envelope, size, _INPUT_KEY)
        cached_count, size = _cut_token_count(envelope, size, _CACHED_KEY)
        slot = _find_slot(envelope, size, slots, entries)
        if slots[slot] == 0:
            return slot, size, row, declined_count, query_count, queries_size
        if is_query:
            queries[queries_size], query_rows[query_count], query_count = _COMMA, row, query_count + 1
            queries_size = copy_bytes(queries, queries_size + 1, text, cut_start - 1, cut_end + 1)
        offset = slots[slot] + 2 + size
        copy_bytes(parameters[row], 0, entries, offset, offset + _PARAMETERS_SIZE)
        for index in range(4 if token_count else 0):
            parameters[row, INPUT_TOKENS_OFFSET + index] = token_count >> 8 * index & 255
        for index in range(4 if cached_count else 0):
            parameters[row, CACHED_TOKENS_OFFSET + index] = cached_count >> 8 * index & 255
        offset += _PARAMETERS_SIZE
        context_end = offset + LABELS_OFFSET + read_uint16(entries, offset + LABELS_SIZE_OFFSET)
        copy_bytes(contexts[row], 0, entries, offset, context_end)
    return 0, 0, body_count, declined_count, query_count, queries_size
