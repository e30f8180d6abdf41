"""Decodes a Parquet column of equal-length float lists directly from its pages.

PyArrow reconstructs such a column level by level on one thread per row group. When every list has the same length,
a page's position in the matrix follows from the page headers, so pages decode independently at the speed of a
copy. Every call that releases the GIL costs thread switches, so a run of pages is read in one system call and each
distinct encoding of the levels is verified once. See journal/parquet-pages.md.
Any other column is left to PyArrow.
"""

import itertools
import os
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.errors import InvalidLogError

TARGET_VALUE_COUNT = 1 << 22
_MAX_VALUE_COUNT = 1 << 25
_MAX_HEADER_SIZE = 512
_MAX_IOVEC_COUNT = 1024
_VALUE_TYPES: dict[str, np.dtype[Any]] = {"FLOAT": np.dtype("<f4"), "DOUBLE": np.dtype("<f8")}
_CODECS = ("UNCOMPRESSED", "SNAPPY", "ZSTD", "GZIP", "BROTLI")
# Enumerations and field numbers of parquet.thrift.
_DATA_PAGE, _DICTIONARY_PAGE, _DATA_PAGE_V2 = 0, 2, 3
_PLAIN, _PLAIN_DICTIONARY, _RLE, _RLE_DICTIONARY = 0, 2, 3, 8


class Page(NamedTuple):
    offset: int
    compressed_size: int
    uncompressed_size: int
    value_count: int
    is_plain: bool = True
    # Sizes of the repetition and definition levels of a version 2 page, which are never compressed.
    level_sizes: tuple[int, int] | None = None
    is_compressed: bool = True


@dataclass(frozen=True)
class PageRun:
    """Consecutive pages that hold whole rows."""

    path: Path
    pages: list[Page]
    dictionary_page: Page | None
    codec: str
    value_type: np.dtype[Any]
    max_definition_level: int
    dimension: int

    @property
    def row_count(self) -> int:
        return sum(page.value_count for page in self.pages) // self.dimension

    def read_lists(self) -> pa.Array:
        buffer = pa.allocate_buffer(4 * self.row_count * self.dimension)
        values = np.frombuffer(buffer, np.float32)
        starts = list(itertools.accumulate((page.value_count for page in self.pages), initial=0))
        outputs = [values[start:end] for start, end in itertools.pairwise(starts)]
        dictionary = np.empty(0, np.float32)
        with self.path.open("rb", buffering=0) as file, np.errstate(over="ignore"):
            if self.dictionary_page and not all(page.is_plain for page in self.pages):
                content = self._decompress_page(self.dictionary_page, _read_page(file.fileno(), self.dictionary_page))
                dictionary = np.frombuffer(content, self.value_type).astype(np.float32)
            contents = self._read_pages(file.fileno(), outputs)
            for page, content, output, start in zip(self.pages, contents, outputs, starts, strict=False):
                is_uniform, body = self._split_page(page, content, start)
                if not is_uniform:
                    raise InvalidLogError(f"{self.path} has embeddings of different dimensions or with a null value")
                if not page.is_plain:
                    _decode_dictionary_values(np.frombuffer(body, np.uint8), dictionary, output)
                elif not self._is_raw(page):
                    output[:] = np.frombuffer(body, self.value_type, len(output))
        return pa.FixedSizeListArray.from_arrays(
            pa.Array.from_buffers(pa.float32(), len(values), [None, buffer]), self.dimension
        )

    def has_uniform_first_page(self) -> bool:
        with self.path.open("rb", buffering=0) as file:
            return self._split_page(self.pages[0], _read_page(file.fileno(), self.pages[0]), 0)[0]

    def _is_compressed(self, page: Page) -> bool:
        return self.codec != "UNCOMPRESSED" and page.is_compressed

    def _is_raw(self, page: Page) -> bool:
        """Return whether the page is its levels followed by exactly the bytes of its float32 values."""
        is_float32 = page.is_plain and self.value_type.itemsize == 4 and not self._is_compressed(page)
        return is_float32 and sum(page.level_sizes or (-1,)) + 4 * page.value_count == page.compressed_size

    def _read_pages(self, descriptor: int, outputs: list[NDArray[np.float32]]) -> list[memoryview]:
        """Return each page's bytes. The values of a raw page go straight to its output, in one system call for all."""
        contents, targets, end = [], [], self.pages[0].offset
        for page, output in zip(self.pages, outputs, strict=True):
            header_size, raw_values = page.offset - end, [output.data] * self._is_raw(page)
            size = header_size + page.compressed_size - output.nbytes * len(raw_values)
            target = np.empty(size, np.uint8).data
            contents.append(target[header_size:].toreadonly())
            targets += [target, *raw_values]
            end = page.offset + page.compressed_size
        position = self.pages[0].offset
        for start in range(0, len(targets), _MAX_IOVEC_COUNT):
            position += os.preadv(descriptor, targets[start : start + _MAX_IOVEC_COUNT], position)
        if position != end:
            raise EOFError(f"the pages end at offset={position}, expected {end}")
        return contents

    def _decompress_page(self, page: Page, content: memoryview) -> memoryview:
        """`content` excludes the levels of a version 2 page."""
        if not self._is_compressed(page):
            return content
        size = page.uncompressed_size - sum(page.level_sizes or ())
        return memoryview(pa.decompress(content, size, self.codec)).cast("B").toreadonly()

    def _split_page(self, page: Page, content: memoryview, start: int) -> tuple[bool, memoryview]:
        """Return whether the levels fit a page that starts at value `start` of the run, and the encoded values."""
        if not page.level_sizes:
            content = self._decompress_page(page, content)
        levels = []
        for size in page.level_sizes or (None, None):
            if size is None:
                size, content = int.from_bytes(content[:4], "little"), content[4:]
            levels.append(bytes(content[:size]))
            content = content[size:]
        layout = (page.value_count, -start % self.dimension, self.dimension, self.max_definition_level)
        body = self._decompress_page(page, content) if page.level_sizes else content
        return _has_uniform_levels(*levels, *layout), body


def _read_page(descriptor: int, page: Page) -> memoryview:
    return memoryview(os.pread(descriptor, page.compressed_size, page.offset))


@lru_cache(maxsize=64)
def _has_uniform_levels(
    repetitions: bytes, definitions: bytes, value_count: int, first_row_start: int, dimension: int, max_level: int
) -> bool:
    """Return whether the levels describe rows of `dimension` values without a null. Most pages share their levels."""
    levels = np.empty(value_count, np.uint32)
    _decode_runs(np.frombuffer(repetitions, np.uint8), 1, levels)
    levels[first_row_start::dimension] ^= 1  # The repetition level is 0 exactly at the start of a row.
    if (levels != 1).any():
        return False
    _decode_runs(np.frombuffer(definitions, np.uint8), max_level.bit_length(), levels)
    return bool((levels == max_level).all())


def get_chunk_offset(chunk: Any) -> int:
    return int(min(chunk.data_page_offset, chunk.dictionary_page_offset or chunk.data_page_offset))


def plan_page_runs(path: Path, metadata: Any, row_group_index: int, column_index: int) -> list[PageRun] | None:
    """Return the runs of one row group, or None unless its column holds float lists of one length and no null."""
    row_group, schema = metadata.row_group(row_group_index), metadata.schema.column(column_index)
    chunk = row_group.column(column_index)
    dimension, remainder = divmod(chunk.num_values, max(row_group.num_rows, 1))
    is_supported = chunk.physical_type in _VALUE_TYPES and chunk.compression in _CODECS
    null_count = chunk.statistics.null_count if chunk.is_stats_set else None
    if not (is_supported and schema.max_repetition_level == 1) or null_count or remainder or dimension < 2:
        return None
    offset = get_chunk_offset(chunk)
    end = offset + chunk.total_compressed_size
    runs, pages, dictionary_page, run_value_count, remaining_count = [], [], None, 0, chunk.num_values
    for page_type, page in _read_page_headers(path, offset, end):
        if (
            page is None
            or page.offset + page.compressed_size > end
            or run_value_count + page.value_count > _MAX_VALUE_COUNT
        ):
            return None
        if page_type == _DICTIONARY_PAGE:
            dictionary_page = page
            continue
        pages.append(page)
        run_value_count += page.value_count
        remaining_count -= page.value_count
        if run_value_count % dimension == 0 and (run_value_count >= TARGET_VALUE_COUNT or remaining_count == 0):
            value_type, max_level = _VALUE_TYPES[chunk.physical_type], schema.max_definition_level
            runs.append(PageRun(path, pages, dictionary_page, chunk.compression, value_type, max_level, dimension))
            pages, run_value_count = [], 0
    if remaining_count or pages:
        return None
    # Without statistics, null rows could make `dimension` a mere mean. Then the first row has another length.
    return runs if null_count == 0 or runs[0].has_uniform_first_page() else None


def _read_page_headers(path: Path, offset: int, end: int) -> Iterator[tuple[int, Page | None]]:
    """Yield the type of each page and the page, or None for one that this module does not decode."""
    with path.open("rb", buffering=0) as file:
        while offset < end:
            try:
                header, size = _read_thrift_struct(os.pread(file.fileno(), _MAX_HEADER_SIZE, offset), 0)
                page_type, page = header[1], _create_page(header, offset + size)
            except (LookupError, TypeError, RecursionError):
                page_type, page = -1, None
            yield page_type, page
            offset = page.offset + page.compressed_size if page else end


def _create_page(header: dict[int, Any], offset: int) -> Page | None:
    details = header[{_DATA_PAGE: 5, _DICTIONARY_PAGE: 7, _DATA_PAGE_V2: 8}[header[1]]]
    encoding = details[4 if header[1] == _DATA_PAGE_V2 else 2]
    page = Page(offset, header[3], header[2], details[1], encoding == _PLAIN)
    if encoding not in (_PLAIN, _PLAIN_DICTIONARY, _RLE_DICTIONARY) or min(page[1:4]) <= 0:
        return None
    if header[1] == _DATA_PAGE_V2:
        return page._replace(level_sizes=(details[6], details[5]), is_compressed=details.get(7, True))
    return page if header[1] == _DICTIONARY_PAGE or details[3] == details[4] == _RLE else None


def _read_thrift_struct(content: bytes, position: int) -> tuple[dict[int, Any], int]:
    """Decode the subset of Thrift's compact protocol that page headers use. Raise LookupError for the rest."""
    fields: dict[int, Any] = {}
    field_id = 0
    while content[position]:
        delta, field_type = divmod(content[position], 16)
        field_id, position = field_id + delta, position + 1
        if delta == 0 or field_type not in (1, 2, 4, 5, 6, 8, 12):
            raise LookupError(f"unsupported field_type={field_type}")
        if field_type <= 2:
            fields[field_id] = field_type == 1
        elif field_type == 8 and content[position] < 128:
            position += 1 + content[position]  # A short binary: a minimum or a maximum.
        elif field_type == 12:
            fields[field_id], position = _read_thrift_struct(content, position)
        else:
            number, position = _read_varint(content, position)
            if field_type == 8:
                position += number
            else:
                fields[field_id] = (number >> 1) ^ -(number & 1)
    return fields, position + 1


@numba.extending.register_jitable
def _read_varint(content: Any, position: int) -> tuple[int, int]:
    number = 0
    for shift in range(0, 63, 7):
        if position >= len(content):
            break
        byte = int(content[position])
        number, position = number | (byte & 127) << shift, position + 1
        if byte < 128:
            return number, position
    raise IndexError("truncated varint")


@numba.njit(cache=True, nogil=True)
def _decode_runs(content: NDArray[np.uint8], bit_width: int, output: NDArray[Any]) -> NDArray[Any]:
    """Fill `output` from Parquet's hybrid of run-length and bit-packed runs."""
    position, filled_count, mask = 0, 0, (1 << bit_width) - 1
    while filled_count < len(output):
        header, position = _read_varint(content, position)
        is_packed, length = header & 1, min(header >> 1, len(output))
        run = output[filled_count : filled_count + (8 * length if is_packed else length)]
        size = ((len(run) if is_packed else 1) * bit_width + 7) // 8
        if position + size > len(content) or bit_width > 32:
            raise IndexError("truncated run")
        bits, bit_count = 0, 0
        for index in range(len(run) if is_packed else 1):
            while bit_count < bit_width:
                bits |= int(content[np.uint64(position)]) << bit_count
                bit_count, position = bit_count + 8, position + 1
            if is_packed:
                run[index] = bits & mask
                bits, bit_count = bits >> bit_width, bit_count - bit_width
        if not is_packed:
            run[:] = bits
        filled_count += len(run)
    return output


@numba.njit(cache=True, nogil=True)
def _decode_dictionary_values(
    content: NDArray[np.uint8], dictionary: NDArray[np.float32], output: NDArray[np.float32]
) -> None:
    if len(content) == 0:
        raise IndexError("truncated page")
    indices = _decode_runs(content[1:], content[0] + 0, np.empty(len(output), np.uint32))
    if indices.max() >= len(dictionary):
        raise IndexError("dictionary index out of range")
    for position in range(len(output)):
        output[position] = dictionary[indices[position]]
