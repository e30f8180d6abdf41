"""Decodes the column chunk metadata in a Parquet file's footer.

PyArrow exposes it through `RowGroupMetaData.column` and `ColumnChunkMetaData.statistics`, but both abort the process
on a damaged footer, because a C++ exception escapes. Never call them. See journal/parquet-pages.md.
"""

import os
from pathlib import Path
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from benchmarks.alternatives.log_decoders.parquet_format import (
    ABSENT,
    BINARY,
    DOUBLE,
    FALSE,
    I16,
    I64,
    LIST,
    STRUCT,
    read_varint,
)

# The footer's size and the magic number.
_TRAILER_SIZE = 8
# A path is the field IDs of parquet.thrift from FileMetaData to a value, as the digits of one integer.
_PATH_BASE, _MAX_DEPTH = 32, 12
_ROW_GROUP_PATH = 4
_COLUMN_PATH = _ROW_GROUP_PATH * _PATH_BASE + 1
_METADATA_PATH = _COLUMN_PATH * _PATH_BASE + 3
# In the order of ColumnChunk's fields.
_FIELD_PATHS = np.array([_METADATA_PATH * _PATH_BASE + field_id for field_id in (4, 5, 6, 7, 9, 11, 12)])
_FIELD_PATHS[-1] = _FIELD_PATHS[-1] * _PATH_BASE + 3
_REQUIRED_FIELD_COUNT = 5


class ColumnChunk(NamedTuple):
    """One leaf column of one row group. The last two fields may be ABSENT."""

    codec: int
    value_count: int
    uncompressed_size: int
    compressed_size: int
    data_page_offset: int
    dictionary_page_offset: int
    null_count: int

    @property
    def byte_range(self) -> range:
        has_dictionary = 0 < self.dictionary_page_offset < self.data_page_offset
        offset = self.dictionary_page_offset if has_dictionary else self.data_page_offset
        return range(offset, offset + self.compressed_size)


def read_column_chunks(path: Path, row_group_count: int, column_count: int) -> list[tuple[ColumnChunk, ...]]:
    """Return the chunks of each row group. Raise ValueError if the footer is damaged."""
    with path.open("rb") as file:
        footer_end = file.seek(-_TRAILER_SIZE, os.SEEK_END)
        footer_start = file.seek(max(footer_end - int.from_bytes(file.read(4), "little"), 0))
        content = np.frombuffer(file.read(footer_end - footer_start), np.uint8)
    fields = np.full((row_group_count, column_count, len(_FIELD_PATHS)), ABSENT)
    if not _decode_fields(content, fields) or (fields[:, :, :_REQUIRED_FIELD_COUNT] < 0).any():
        raise ValueError("the footer is not a FileMetaData struct with every column chunk")
    row_groups = [tuple(map(ColumnChunk._make, chunks)) for chunks in fields.tolist()]
    if any(chunk.byte_range.stop > footer_end for chunks in row_groups for chunk in chunks):
        raise ValueError(f"a column chunk ends after footer_end={footer_end}")
    # PyArrow would read one column's values as another's.
    offsets = [chunk.byte_range.start for chunks in row_groups for chunk in chunks if chunk.value_count]
    if len(set(offsets)) < len(offsets):
        raise ValueError("two column chunks start at the same offset")
    return row_groups


@numba.njit(cache=True)
def _decode_fields(content: NDArray[np.uint8], fields: NDArray[np.int64]) -> bool:
    """Store the integers at _FIELD_PATHS in `fields` [row group, column, field]. Return whether `content` is valid."""
    # Per open struct or list: its path, its elements' type or ABSENT, and its last field ID or its remaining elements.
    stack = np.zeros((_MAX_DEPTH, 3), np.int64)
    stack[0, 1] = ABSENT
    depth, position, row_group, column = 0, 0, -1, -1
    while depth >= 0 and position < len(content):
        path, value_type, counter = stack[depth, 0], stack[depth, 1], stack[depth, 2]
        if value_type == ABSENT:
            delta, value_type = divmod(np.int64(content[position]), 16)
            position, counter = position + 1, counter + delta
            if value_type and not delta:
                counter, position = read_varint(content, position)
                counter >>= 1
            path, stack[depth, 2] = path * _PATH_BASE + min(counter, _PATH_BASE - 1), counter
            # A Boolean field has its value in its type.
            if 0 < value_type <= FALSE:
                continue
        else:
            value_type, stack[depth, 2] = value_type if counter else 0, counter - 1
        number = 0
        if value_type == 0:
            depth -= 1
        elif value_type < I16 or value_type == DOUBLE:
            position += 8 if value_type == DOUBLE else 1
        elif value_type <= I64:
            number, position = _read_nonnegative_integer(content, position)
            for index in range(len(_FIELD_PATHS)):
                if path == _FIELD_PATHS[index]:
                    if not (0 <= row_group < fields.shape[0] and 0 <= column < fields.shape[1]):
                        return False
                    fields[row_group, column, index] = number
        elif value_type == BINARY:
            number, position = read_varint(content, position)
            position += len(content) if number < 0 else min(number, len(content))
        elif value_type in (LIST, STRUCT) and depth + 1 < _MAX_DEPTH and position < len(content):
            element_type = ABSENT
            if value_type == LIST:
                number, element_type = int(content[position]) // 16, int(content[position]) % 16
                number, position = read_varint(content, position + 1) if number == 15 else (number, position + 1)
            elif path == _ROW_GROUP_PATH:
                row_group, column = row_group + 1, -1
            elif path == _COLUMN_PATH:
                column += 1
            depth += 1
            stack[depth, 0], stack[depth, 1], stack[depth, 2] = path, element_type, number
        else:
            return False
    return depth < 0


@numba.njit(cache=True)
def _read_nonnegative_integer(content: NDArray[np.uint8], position: int) -> tuple[int, int]:
    """Return a zigzag-encoded integer, or ABSENT if it is negative or above 2**62, and the position after it."""
    number, position = read_varint(content, position)
    while position < len(content) and content[position - 1] > 127:
        position += 1
    return ABSENT if number & 1 else number >> 1, position
