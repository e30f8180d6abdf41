"""Parquet's encodings below the level that PyArrow exposes: page headers, and runs of levels or dictionary indices."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from benchmarks.alternatives.log_decoders.file_reads import read_bytes

_MAX_HEADER_SIZE = 512
_MAX_HEADERS_PER_CALL = 256
# Enumerations and field numbers of parquet.thrift.
_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_PLAIN, _PLAIN_DICTIONARY, _RLE, _RLE_DICTIONARY = 0, 2, 3, 8
_FIELD_COUNT = 9
# Types of Thrift's compact protocol.
TRUE, FALSE, I16, I64, DOUBLE, BINARY, LIST, STRUCT = 1, 2, 4, 6, 7, 8, 9, 12
ABSENT = -1


class Page(NamedTuple):
    offset: int
    compressed_size: int
    uncompressed_size: int
    value_count: int
    is_plain: bool = True
    # Sizes of the repetition and definition levels of a version 2 page, which are never compressed.
    level_sizes: tuple[int, int] | None = None
    is_compressed: bool = True


def read_page_headers(path: Path, offset: int, end: int) -> Iterator[tuple[bool, Page | None]]:
    """Yield whether each page is a dictionary, and the page, or None for one that is damaged or not supported."""
    fields = np.empty((_MAX_HEADERS_PER_CALL, 2, _FIELD_COUNT), np.int64)
    with path.open("rb", buffering=0) as file:
        while offset < end:
            count = _read_headers(file.fileno(), offset, end, fields)
            pages = [
                (header[1] == _DICTIONARY_PAGE, _create_page(header, details))
                for header, details in fields[:count].tolist()
            ]
            yield from pages or [(False, None)]
            last_page = pages[-1][1] if pages else None
            offset = last_page.offset + last_page.compressed_size if last_page else end


def _create_page(header: list[int], details: list[int]) -> Page | None:
    offset, page_type, uncompressed_size, compressed_size = header[:4]
    encoding = details[4 if page_type == _DATA_PAGE_V2 else 2]
    page = Page(offset, compressed_size, uncompressed_size, details[1], encoding == _PLAIN)
    if encoding not in (_PLAIN, _PLAIN_DICTIONARY, _RLE_DICTIONARY) or min(page[1:4]) <= 0:
        return None
    if page_type == _DATA_PAGE_V2 and min(details[5:7]) >= 0:
        return page._replace(level_sizes=(details[6], details[5]), is_compressed=details[7] != 0)
    has_supported_levels = page_type == _DATA_PAGE and details[3] == details[4] == _RLE
    return page if page_type == _DICTIONARY_PAGE or has_supported_levels else None


@numba.njit(cache=True, nogil=True)
def _read_headers(descriptor: int, offset: int, end: int, fields: NDArray[np.int64]) -> int:
    """Fill `fields` for consecutive pages, with the offset of each page's content as field 0. Return their count."""
    content, count = np.empty(_MAX_HEADER_SIZE, np.uint8), 0
    while offset < end and count < len(fields):
        header_size = _decode_header(content[: read_bytes(descriptor, offset, content)], fields[count])
        if header_size == ABSENT or not 0 < fields[count, 0, 3] < 2**31:
            break
        fields[count, 0, 0] = offset + header_size
        offset, count = offset + header_size + fields[count, 0, 3], count + 1
    return count


@numba.njit(cache=True, nogil=True)
def _decode_header(content: NDArray[np.uint8], fields: NDArray[np.int64]) -> int:
    """Store the integers and Booleans of a PageHeader and of its nested header. Return its size, or ABSENT."""
    fields[:] = ABSENT
    field_ids, depth, position = np.zeros(3, np.int64), 0, 0
    while depth >= 0:
        if position >= len(content):
            return ABSENT
        delta, field_type = divmod(np.int64(content[position]), 16)
        field_ids[depth] += delta
        position, value = position + 1, int(field_type == TRUE)
        if delta == field_type == 0:
            depth -= 1
        elif delta and field_type == STRUCT and depth + 1 < len(field_ids):
            depth += 1
            field_ids[depth] = 0
        elif delta and (field_type in (TRUE, FALSE, BINARY) or I16 <= field_type <= I64):
            if field_type > FALSE:
                number, position = read_varint(content, position)
                if number < 0:
                    return ABSENT
                position += min(number, len(content)) if field_type == BINARY else 0
                value = (number >> 1) ^ -(number & 1)
            if depth < len(fields) and field_ids[depth] < _FIELD_COUNT and field_type != BINARY:
                fields[depth, field_ids[depth]] = value
        else:
            return ABSENT
    return position


@numba.njit(cache=True, nogil=True)
def read_varint(content: NDArray[np.uint8], position: int) -> tuple[int, int]:
    """Return the number, or ABSENT if it is truncated, and the position after it."""
    number, shift, is_complete = 0, 0, False
    while not is_complete and shift < 63 and position < len(content):
        byte = int(content[position])
        number, is_complete = number | (byte & 127) << shift, byte < 128
        position, shift = position + 1, shift + 7
    return number if is_complete else ABSENT, position


@numba.njit(cache=True, nogil=True)
def decode_runs(content: NDArray[np.uint8], bit_width: int, output: NDArray[Any]) -> NDArray[Any]:
    """Fill `output` from Parquet's hybrid of run-length and bit-packed runs."""
    # With padding, any value is inside two consecutive words.
    words = np.zeros(len(content) // 4 + 2, np.uint32)
    padded = words.view(np.uint8)
    for index in range(len(content)):
        padded[index] = content[index]
    position, filled_count, mask = 0, 0, np.uint64((1 << min(bit_width, 32)) - 1)
    while filled_count < len(output):
        header, position = read_varint(content, position)
        is_packed, length = header & 1, min(header >> 1, len(output))
        count = min(8 * length if is_packed else length, len(output) - filled_count)
        size = ((count if is_packed else 1) * bit_width + 7) // 8
        if header < 0 or position + size > len(content) or bit_width > 32:
            raise IndexError("truncated run")
        for index in range(count):
            bit = np.uint64(8 * position + index * bit_width * is_packed)
            word = bit >> np.uint64(5)
            pair = np.uint64(words[word]) | np.uint64(words[word + np.uint64(1)]) << np.uint64(32)
            output[np.uint64(filled_count + index)] = (pair >> (bit & np.uint64(31))) & mask
        position, filled_count = position + size, filled_count + count
    return output


@numba.njit(cache=True, nogil=True)
def decode_dictionary_values(
    content: NDArray[np.uint8], dictionary: NDArray[np.float32], output: NDArray[np.float32]
) -> None:
    if len(content) == 0:
        raise IndexError("truncated page")
    indices = decode_runs(content[1:], content[0] + 0, np.empty(len(output), np.uint32))
    if indices.max() >= len(dictionary):
        raise IndexError("dictionary index out of range")
    for position in range(len(output)):
        output[position] = dictionary[indices[position]]
