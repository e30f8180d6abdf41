"""Converts embedding cells of every spelling to a float32 matrix, with a Problem code for each row."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pybase64
from numpy.typing import NDArray

from fedrouter.client.logs.report import Problem, mark_rows
from fedrouter.client.logs.scalars import convert_to_text, convert_type
from fedrouter.client.string_arrays import get_string_buffers
from fedrouter.formats.federation import MAX_DIMENSION
from fedrouter.numerics.clustering import compute_squared_norms
from fedrouter.numerics.compilation import compile_inline, njit

# Statuses that replace a length.
_MISSING, _INVALID, _ELIDED, _NON_FINITE, _ZERO, _NOT_A_LIST = -1, -2, -3, -4, -5, -6
_PROBLEMS_BY_STATUS = np.array(
    [
        Problem.NONE,
        Problem.MISSING_EMBEDDING,
        Problem.INVALID_EMBEDDING,
        Problem.ELIDED_EMBEDDING,
        Problem.NON_FINITE_EMBEDDING,
        Problem.ZERO_EMBEDDING,
    ],
    np.uint8,
)
_MAX_EXPONENT = 300
_POWERS_OF_TEN = np.array([float(f"1e{exponent}") for exponent in range(-_MAX_EXPONENT, _MAX_EXPONENT + 1)])
_MIN_BASE64_LENGTH = 12


def parse_embeddings(cells: pa.Array, dimension: int) -> tuple[NDArray[np.float32], NDArray[np.uint8]]:
    """Return [n, dimension] values and [n] Problem codes. The values of a row with a problem are undefined."""
    if cells.null_count == len(cells):
        return np.empty((len(cells), dimension), np.float32), np.full(len(cells), Problem.MISSING_EMBEDDING, np.uint8)
    values, lengths = _read_cells(cells, dimension)
    squared_norms = compute_squared_norms(values)
    # The square of a valid float32 can overflow or underflow, so the values of these rows decide.
    rows = np.flatnonzero((lengths == dimension) & ~((squared_norms > 0) & np.isfinite(squared_norms)))
    lengths[rows[~np.isfinite(values[rows]).all(axis=1)]] = _NON_FINITE
    lengths[rows[(values[rows] == 0).all(axis=1)]] = _ZERO
    problems = _PROBLEMS_BY_STATUS[np.maximum(-lengths, 0)]
    mark_rows(problems, lengths != dimension, Problem.WRONG_DIMENSION)
    return values, problems


def find_dimension(cells: pa.Array) -> int | None:
    """Return the most frequent length among the readable cells."""
    lengths = _read_cells(cells.drop_null()[:64], MAX_DIMENSION)[1]
    distinct_lengths, row_counts = np.unique(lengths[lengths > 0], return_counts=True)
    return int(distinct_lengths[row_counts.argmax()]) if len(row_counts) else None


def _read_cells(cells: pa.Array, dimension: int) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
    if isinstance(cells, pa.ExtensionArray):
        cells = cells.storage
    if hasattr(cells.type, "value_field"):
        return _read_lists(cells, dimension)
    values, lengths = np.empty((len(cells), dimension), np.float32), np.full(len(cells), _MISSING, np.int64)
    if (
        pa.types.is_binary(cells.type)
        or pa.types.is_large_binary(cells.type)
        or pa.types.is_fixed_size_binary(cells.type)
    ):
        for row, content in enumerate(cells.to_pylist()):
            lengths[row] = _copy_bytes(content or b"", values[row])
    elif len(cells):
        text = cells.fill_null("") if pa.types.is_string(cells.type) else convert_to_text(cells).fill_null("")
        _parse_lists(*get_string_buffers(text), values, lengths)
        rows = np.flatnonzero(lengths == _NOT_A_LIST)
        for row, encoded in zip(rows.tolist(), convert_to_text(text.take(rows)).to_pylist(), strict=True):
            lengths[row] = _decode_base64(encoded, values[row]) if encoded else _MISSING
    return values, lengths


def _read_lists(cells: pa.Array, dimension: int) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
    if pa.types.is_fixed_size_list(cells.type) and not cells.null_count:
        lengths = np.full(len(cells), cells.type.list_size, np.int64)
    else:
        lengths = pc.list_value_length(cells).fill_null(0).to_numpy().astype(np.int64)
    has_dimension = lengths == dimension
    lengths[lengths == 0] = _MISSING
    try:
        elements = (cells if has_dimension.all() else cells.filter(has_dimension)).flatten()
        rows = convert_type(elements, pa.float32()).to_numpy(zero_copy_only=False).reshape(-1, dimension)
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        return np.empty((len(cells), dimension), np.float32), np.full(len(cells), _INVALID, np.int64)
    if len(rows) == len(cells):
        return rows, lengths
    values = np.empty((len(cells), dimension), np.float32)
    values[has_dimension] = rows
    return values, lengths


def _decode_base64(text: str, output: NDArray[np.float32]) -> int:
    try:
        content = pybase64.b64decode(text, validate=True)
    except ValueError:
        return _INVALID
    return _copy_bytes(content, output) if len(text) >= _MIN_BASE64_LENGTH else _INVALID


def _copy_bytes(content: bytes, output: NDArray[np.float32]) -> int:
    if len(content) == output.nbytes:
        output[:] = np.frombuffer(content, "<f4")
    return _INVALID if len(content) % 4 else len(content) // 4 or _MISSING


@njit(cache=True, nogil=True)
def _parse_lists(
    offsets: NDArray[np.int32], data: NDArray[np.uint8], values: NDArray[np.float32], lengths: NDArray[np.int64]
) -> None:
    for row in range(len(lengths)):
        lengths[row] = _parse_list(data[offsets[row] : offsets[row + 1]], values[row])


@compile_inline
def _parse_list(text: NDArray[np.uint8], output: NDArray[np.float32]) -> int:
    """Parse `[1, 2]`, `{1,2}`, `(1, 2)`, `[ 1. 2.]`, `[np.float32(1)]`, `1 2` or `{1:0.5}/2`; return the length."""
    size, position, length, depth = len(text), 0, 0, 0
    sparse_index, is_sparse, has_list_syntax, is_after_comma = 0, False, False, False
    while position < size:
        character = text[np.uint64(position)]
        if 48 <= character <= 57 or character == 45 or character == 46 or character == 43:
            value, end = _parse_number(text, position)
            if end < 0:
                is_elided = position + 1 < size and character == 46 and text[position + 1] == 46
                return _ELIDED if is_elided else _INVALID if has_list_syntax else _NOT_A_LIST
            position, is_after_comma = end, False
            if position < size and text[np.uint64(position)] == ord(":"):
                if not is_sparse:
                    output[:] = 0
                if value <= sparse_index or value > 1e9 or (length and not is_sparse):
                    return _INVALID
                sparse_index, is_sparse, position = int(value), True, position + 1
                continue
            index = sparse_index - 1 if is_sparse else length
            if index < len(output):
                output[np.uint64(index)] = value
            length += 1
            continue
        if character == 44 or character == 59:  # Comma or semicolon.
            if is_after_comma:
                return _INVALID
            has_list_syntax = is_after_comma = True
        elif character <= 32 or character == 34 or character == 39:  # White space or a quote.
            has_list_syntax |= length > 0
        elif character == ord("[") or character == ord("{") or character == ord("("):
            depth, has_list_syntax = depth + 1, True
        elif character == ord("]") or character == ord("}") or character == ord(")"):
            depth -= 1
        elif character == ord("/") and has_list_syntax and depth == 0 and (is_sparse or length == 0):
            value, end = _parse_number(text, position + 1)
            if not is_sparse:
                output[:] = 0
            return int(value) if end > 0 and max(sparse_index, 1) <= value <= 1e9 else _INVALID
        else:
            end = _skip_word(text, position)
            if end < size and text[end] == ord("(") and end > position:  # np.float32( or array(
                position = end
                continue
            if not has_list_syntax:
                return _NOT_A_LIST
            if end < size and text[end] == ord("="):  # dtype=float32
                position = _skip_word(text, end + 1)
                continue
            is_special = 3 <= end - position <= 8 and (character | 32 == ord("n") or character | 32 == ord("i"))
            return _NON_FINITE if is_special else _INVALID
        position += 1
    if depth != 0 or is_sparse:
        return _INVALID
    return _MISSING if length == 0 else length if has_list_syntax else _NOT_A_LIST


@compile_inline
def _skip_word(text: NDArray[np.uint8], position: int) -> int:
    while position < len(text) and (
        97 <= text[position] | 32 <= 122 or 48 <= text[position] <= 57 or text[position] == 46
    ):
        position += 1
    return position


@compile_inline
def _parse_number(text: NDArray[np.uint8], position: int) -> tuple[float, int]:
    """Return a decimal number and the position after it, or -1.

    The first 18 digits and one float64 product are exact to 2**-51, far below the float32 precision that is kept.
    """
    size = len(text)
    if position >= size:
        return 0.0, -1
    first = text[np.uint64(position)]
    # The sign is unpredictable, so it is handled without a branch.
    sign = 1.0 - 2.0 * (first == 45)
    position += int(first == 45) + int(first == 43)
    mantissa, exponent, digit_count, fraction_step = 0, 0, 0, 0
    while position < size:
        digit = np.int64(text[np.uint64(position)]) - 48
        if 0 <= digit <= 9:
            if mantissa < 100_000_000_000_000_000:
                mantissa = mantissa * 10 + int(digit)
            else:
                exponent += 1
            exponent -= fraction_step
            digit_count += 1
        elif digit == -2 and fraction_step == 0:
            fraction_step = 1
        else:
            break
        position += 1
    if position < size and text[np.uint64(position)] | 32 == ord("e"):
        position += 1
        exponent_sign, written_exponent = 1, 0
        if position < size and (text[position] == 45 or text[position] == 43):
            exponent_sign, position = 44 - int(text[position]), position + 1
        start = position
        while position < size and 48 <= text[position] <= 57:
            written_exponent = min(written_exponent * 10 + int(text[position]) - 48, 10_000)
            position += 1
        digit_count *= position > start
        exponent += exponent_sign * written_exponent
    following = text[np.uint64(position)] if position < size else 32
    if digit_count == 0 or following == 43 or following == 45 or following == 46 or 97 <= following | 32 <= 122:
        return 0.0, -1
    exponent = min(max(exponent, -_MAX_EXPONENT), _MAX_EXPONENT)
    return sign * mantissa * _POWERS_OF_TEN[np.uint64(exponent + _MAX_EXPONENT)], position
