"""Decodes the column chunk metadata in a Parquet file's footer.

PyArrow exposes it through `RowGroupMetaData.column` and `ColumnChunkMetaData.statistics`, but both abort the process
on a damaged footer, because a C++ exception escapes. Never call them. See journal/parquet-pages.md.
"""

import os
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from typing import Annotated, Any

import msgspec

# Types of Thrift's compact protocol. A footer holds no map.
TRUE, FALSE, _BYTE, I16, _I32, I64, _DOUBLE, BINARY, _LIST, _SET, _MAP, STRUCT, _UUID = range(1, 14)
_FIXED_SIZES = {TRUE: 1, FALSE: 1, _BYTE: 1, _DOUBLE: 8, _UUID: 16}
# The footer's size and the magic number.
_TRAILER_SIZE = 8

_Count = Annotated[int, msgspec.Meta(ge=0)]


# Each `name` below is a field ID of parquet.thrift.
class _Statistics(msgspec.Struct, frozen=True):
    null_count: int | None = msgspec.field(name="3", default=None)


class ColumnChunk(msgspec.Struct, frozen=True):
    """One leaf column of one row group."""

    codec: int = msgspec.field(name="4")
    value_count: _Count = msgspec.field(name="5")
    uncompressed_size: _Count = msgspec.field(name="6")
    compressed_size: _Count = msgspec.field(name="7")
    data_page_offset: _Count = msgspec.field(name="9")
    dictionary_page_offset: _Count = msgspec.field(name="11", default=0)
    statistics: _Statistics = msgspec.field(name="12", default=_Statistics())

    @property
    def byte_range(self) -> range:
        offset = min(self.data_page_offset, self.dictionary_page_offset or self.data_page_offset)
        return range(offset, offset + self.compressed_size)


class _Column(msgspec.Struct):
    chunk: ColumnChunk = msgspec.field(name="3")


class _RowGroup(msgspec.Struct):
    columns: list[_Column] = msgspec.field(name="1")


class _FileMetadata(msgspec.Struct):
    row_groups: list[_RowGroup] = msgspec.field(name="4")


def read_column_chunks(path: Path) -> list[tuple[ColumnChunk, ...]]:
    """Return the chunks of each row group. Raise ValueError if the footer is damaged."""
    with path.open("rb") as file:
        footer_end = file.seek(-_TRAILER_SIZE, os.SEEK_END)
        footer_start = file.seek(max(footer_end - int.from_bytes(file.read(4), "little"), 0))
        content = file.read(footer_end - footer_start)
    try:
        metadata = msgspec.convert(_decode_struct(iter(content)), _FileMetadata)
    except (StopIteration, KeyError, RecursionError, msgspec.ValidationError):
        raise ValueError("the footer is not a FileMetaData struct") from None
    row_groups = [tuple(column.chunk for column in row_group.columns) for row_group in metadata.row_groups]
    if any(chunk.byte_range.stop > footer_end for chunks in row_groups for chunk in chunks):
        raise ValueError(f"a column chunk ends after footer_end={footer_end}")
    # PyArrow would read one column's values as another's.
    offsets = [chunk.byte_range.start for chunks in row_groups for chunk in chunks if chunk.value_count]
    if len(set(offsets)) < len(offsets):
        raise ValueError("two column chunks start at the same offset")
    return row_groups


def _decode_struct(stream: Iterator[int]) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    field_id = 0
    while header := next(stream):
        field_id = field_id + (header >> 4) if header >> 4 else _decode_value(stream, I16)
        # A Boolean field has its value in its type.
        if header & 15 > FALSE:
            fields[str(field_id)] = _decode_value(stream, header & 15)
    return fields


def _decode_value(stream: Iterator[int], value_type: int) -> Any:
    if I16 <= value_type <= I64:
        number = _decode_varint(stream)
        return (number >> 1) ^ -(number & 1)
    if value_type == STRUCT:
        return _decode_struct(stream)
    if value_type in (_LIST, _SET):
        size, element_type = divmod(next(stream), 16)
        return [_decode_value(stream, element_type) for _ in range(size if size < 15 else _decode_varint(stream))]
    size = _decode_varint(stream) if value_type == BINARY else _FIXED_SIZES[value_type]
    content = bytes(islice(stream, size))
    if len(content) < size:
        raise StopIteration
    return content


def _decode_varint(stream: Iterator[int]) -> int:
    number = shift = 0
    while (byte := next(stream)) > 127:
        number, shift = number | (byte & 127) << shift, shift + 7
    return number | byte << shift
