"""Decodes a Parquet column of equal-length float lists directly from its pages.

PyArrow reconstructs such a column level by level on one thread per row group. When every list has the same length,
a page's position in the matrix follows from the page headers, so pages decode independently at the speed of a
copy. Every call that releases the GIL costs thread switches, so a run of pages is read in one system call and each
distinct encoding of the levels is verified once. See journal/parquet-pages.md.
Any other column is left to PyArrow.
"""

import itertools
import os
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any

import numba
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.client.identity.file_reads import has_bytes_at
from fedrouter.client.log_source import FileRows
from fedrouter.client.logs.columns import Segment
from fedrouter.client.logs.file_errors import translate_errors
from fedrouter.client.logs.parquet_format import Page, decode_dictionary_values, decode_runs, read_page_headers
from fedrouter.errors import InvalidLogError

# 2 MiB of float32 values, which stay in the cache between reading and encoding.
RUN_VALUE_COUNT = 1 << 19
_MAX_VALUE_COUNT = 1 << 25
_MAX_IOVEC_COUNT = 1024
_VALUE_TYPES: dict[str, np.dtype[Any]] = {"FLOAT": np.dtype("<f4"), "DOUBLE": np.dtype("<f8")}
# By their value of CompressionCodec in parquet.thrift.
_CODECS = {0: "UNCOMPRESSED", 1: "SNAPPY", 2: "GZIP", 4: "BROTLI", 6: "ZSTD"}

_thread_state = threading.local()


@dataclass(frozen=True)
class PagedColumn:
    """One row group's column. Each of `runs` is consecutive pages that hold whole rows, from `run_starts` on."""

    path: Path
    runs: list[list[Page]]
    run_starts: list[int]  # With the row count as a last entry.
    dictionary_page: Page | None
    codec: str
    value_type: np.dtype[Any]
    max_definition_level: int
    dimension: int

    def read_lists(self, first_run: int, end_run: int) -> pa.Array:
        buffer = pa.allocate_buffer(4 * (self.run_starts[end_run] - self.run_starts[first_run]) * self.dimension)
        values = np.frombuffer(buffer, np.float32)
        with self.path.open("rb", buffering=0) as file:
            self._decode_pages(file.fileno(), list(itertools.chain(*self.runs[first_run:end_run])), values)
        return pa.FixedSizeListArray.from_arrays(
            pa.Array.from_buffers(pa.float32(), len(values), [None, buffer]), self.dimension
        )

    def read_tiles(
        self, rows: NDArray[np.intp], *, may_locate: bool, first_row: int = 0
    ) -> Iterator[NDArray[np.float32] | FileRows]:
        """The TileReader of the ascending rows `first_row + rows`. Decoded tiles are in a buffer of the thread."""
        bounds = np.searchsorted(rows, [start - first_row for start in self.run_starts]).tolist()
        run_indices = [index for index in range(len(self.runs)) if bounds[index] < bounds[index + 1]]
        with translate_errors(self.path), self.path.open("rb", buffering=0) as file:
            for is_raw, group in itertools.groupby(run_indices, lambda index: may_locate and self._is_raw_run(index)):
                indices = list(group)
                if is_raw and self._has_uniform_raw_runs(file.fileno(), indices):
                    yield FileRows(
                        file.fileno(),
                        self._locate_rows(indices, rows[bounds[indices[0]] : bounds[indices[-1] + 1]], first_row),
                    )
                    continue
                for index in indices:
                    start, end = self.run_starts[index : index + 2]
                    values = _get_tile_buffer((end - start) * self.dimension)
                    self._decode_pages(file.fileno(), self.runs[index], values)
                    tile = values.reshape(-1, self.dimension)
                    yield _select_rows(tile, rows[bounds[index] : bounds[index + 1]], first_row - start)

    def _is_raw_run(self, index: int) -> bool:
        return all(self._is_raw(page) and page.value_count % self.dimension == 0 for page in self.runs[index])

    def _has_uniform_raw_runs(self, descriptor: int, run_indices: list[int]) -> bool:
        """Verify the levels of one page of each shape, and compare those of the others with them."""
        pages_by_shape: dict[tuple[Any, ...], list[Page]] = {}
        for page in itertools.chain(*(self.runs[index] for index in run_indices)):
            pages_by_shape.setdefault((page.value_count, page.level_sizes), []).append(page)
        for first, *others in pages_by_shape.values():
            levels = os.pread(descriptor, sum(first.level_sizes or ()), first.offset)
            offsets = np.array([page.offset for page in others], np.int64)
            if not self._split_page(first, memoryview(levels), 0)[0]:
                return False
            if others and not has_bytes_at(descriptor, offsets, np.frombuffer(levels, np.uint8)):
                return False
        return True

    def _locate_rows(self, run_indices: list[int], rows: NDArray[np.intp], first_row: int) -> NDArray[np.int64]:
        page_ends, zero_offsets, row_size = [], [], 4 * self.dimension
        for index in run_indices:
            end = self.run_starts[index] - first_row
            for page in self.runs[index]:
                end += page.value_count // self.dimension
                page_ends.append(end)
                zero_offsets.append(page.offset + page.compressed_size - end * row_size)
        return _compute_offsets(rows, np.array(page_ends), np.array(zero_offsets), row_size)

    def has_uniform_first_page(self) -> bool:
        with self.path.open("rb", buffering=0) as file:
            return self._split_page(self.runs[0][0], _read_page(file.fileno(), self.runs[0][0]), 0)[0]

    @cached_property
    def _dictionary(self) -> NDArray[np.float32]:
        if not self.dictionary_page:
            return np.empty(0, np.float32)
        with self.path.open("rb", buffering=0) as file:
            content = self._decompress_page(self.dictionary_page, _read_page(file.fileno(), self.dictionary_page))
        return np.frombuffer(content, self.value_type).astype(np.float32)

    def _decode_pages(self, descriptor: int, pages: list[Page], values: NDArray[np.float32]) -> None:
        starts = list(itertools.accumulate((page.value_count for page in pages), initial=0))
        outputs = [values[start:end] for start, end in itertools.pairwise(starts)]
        contents = self._read_pages(descriptor, pages, outputs)
        with np.errstate(over="ignore"):
            for page, content, output, start in zip(pages, contents, outputs, starts, strict=False):
                is_uniform, body = self._split_page(page, content, start)
                if not is_uniform:
                    raise InvalidLogError(f"{self.path} has embeddings of different dimensions or with a null value")
                if not page.is_plain:
                    decode_dictionary_values(np.frombuffer(body, np.uint8), self._dictionary, output)
                elif not self._is_raw(page):
                    output[:] = np.frombuffer(body, self.value_type, len(output))

    def _is_compressed(self, page: Page) -> bool:
        return self.codec != "UNCOMPRESSED" and page.is_compressed

    def _is_raw(self, page: Page) -> bool:
        """Return whether the page is its levels followed by exactly the bytes of its float32 values."""
        is_float32 = page.is_plain and self.value_type.itemsize == 4 and not self._is_compressed(page)
        return is_float32 and sum(page.level_sizes or (-1,)) + 4 * page.value_count == page.compressed_size

    def _read_pages(self, descriptor: int, pages: list[Page], outputs: list[NDArray[np.float32]]) -> list[memoryview]:
        """Return each page's bytes. The values of a raw page go straight to its output, in one system call for all."""
        contents, targets, end = [], [], pages[0].offset
        for page, output in zip(pages, outputs, strict=True):
            header_size, raw_values = page.offset - end, [output.data] * self._is_raw(page)
            size = header_size + page.compressed_size - output.nbytes * len(raw_values)
            target = np.empty(size, np.uint8).data
            contents.append(target[header_size:].toreadonly())
            targets += [target, *raw_values]
            end = page.offset + page.compressed_size
        position = pages[0].offset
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


@numba.njit(cache=True)
def _compute_offsets(
    rows: NDArray[np.intp], page_ends: NDArray[np.int64], zero_offsets: NDArray[np.int64], row_size: int
) -> NDArray[np.int64]:
    """A page holds the rows before its end, and row 0 would be at its entry of `zero_offsets`."""
    offsets, page = np.empty(len(rows), np.int64), 0
    for position in range(len(rows)):
        while rows[position] >= page_ends[page]:
            page += 1
        offsets[position] = zero_offsets[page] + rows[position] * row_size
    return offsets


@numba.njit(cache=True)
def _is_range(rows: NDArray[np.intp]) -> bool:
    return bool((rows[1:] - rows[:-1] == 1).all())


def _select_rows(tile: NDArray[np.float32], rows: NDArray[np.intp], shift: int) -> NDArray[np.float32]:
    return tile[rows[0] + shift : rows[-1] + shift + 1] if _is_range(rows) else tile.take(rows + shift, axis=0)


def _get_tile_buffer(value_count: int) -> NDArray[np.float32]:
    if len(getattr(_thread_state, "values", ())) < value_count:
        _thread_state.values = np.empty(max(value_count, 2 * RUN_VALUE_COUNT), np.float32)
    return np.asarray(_thread_state.values[:value_count])


def _read_page(descriptor: int, page: Page) -> memoryview:
    return memoryview(os.pread(descriptor, page.compressed_size, page.offset))


@lru_cache(maxsize=64)
def _has_uniform_levels(
    repetitions: bytes, definitions: bytes, value_count: int, first_row_start: int, dimension: int, max_level: int
) -> bool:
    """Return whether the levels describe rows of `dimension` values without a null. Most pages share their levels."""
    levels = np.empty(value_count, np.uint32)
    decode_runs(np.frombuffer(repetitions, np.uint8), 1, levels)
    levels[first_row_start::dimension] ^= 1  # The repetition level is 0 exactly at the start of a row.
    if (levels != 1).any():
        return False
    decode_runs(np.frombuffer(definitions, np.uint8), max_level.bit_length(), levels)
    return bool((levels == max_level).all())


def plan_column(segment: Segment, column_index: int) -> PagedColumn | None:
    """Return the pages of one row group's column, or None unless it holds float lists of one length and no null."""
    path, chunk, schema = segment.path, segment.chunks[column_index], segment.metadata.schema.column(column_index)
    row_count = segment.metadata.row_group(segment.row_group_index).num_rows
    dimension, remainder = divmod(chunk.value_count, max(row_count, 1))
    is_supported = schema.physical_type in _VALUE_TYPES and chunk.codec in _CODECS
    null_count = chunk.null_count
    if not (is_supported and schema.max_repetition_level == 1) or null_count > 0 or remainder or dimension < 2:
        return None
    offset, end = chunk.byte_range.start, chunk.byte_range.stop
    runs, pages, dictionary_page, run_value_count, remaining_count = [], [], None, 0, chunk.value_count
    run_starts = [0]
    for is_dictionary, page in read_page_headers(path, offset, end):
        if (
            page is None
            or page.offset + page.compressed_size > end
            or run_value_count + page.value_count > _MAX_VALUE_COUNT
        ):
            return None
        if is_dictionary:
            dictionary_page = page
            continue
        pages.append(page)
        run_value_count += page.value_count
        remaining_count -= page.value_count
        if run_value_count % dimension == 0 and (run_value_count >= RUN_VALUE_COUNT or remaining_count == 0):
            runs.append(pages)
            run_starts.append(run_starts[-1] + run_value_count // dimension)
            pages, run_value_count = [], 0
    if remaining_count or pages:
        return None
    value_type, max_level = _VALUE_TYPES[schema.physical_type], schema.max_definition_level
    column = PagedColumn(
        path, runs, run_starts, dictionary_page, _CODECS[chunk.codec], value_type, max_level, dimension
    )
    # Without statistics, null rows could make `dimension` a mere mean. Then the first row has another length.
    return column if null_count == 0 or column.has_uniform_first_page() else None
