"""Decodes a Parquet column of equal-length float lists directly from its pages.

PyArrow reconstructs such a column level by level on one thread per row group. When every list has the same length,
a page's position in the matrix follows from the page headers, so pages decode independently at the speed of a
copy. Every call that releases the GIL costs thread switches, so a run of pages is read in one system call and each
distinct encoding of the levels is verified once. See journal/parquet-pages.md.
Any other column is left to PyArrow.
"""

import itertools
import os
from dataclasses import dataclass
from functools import cached_property, lru_cache  # noqa: TID251
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from benchmarks.alternatives.log_decoders.parquet_format import (
    Page,
    decode_dictionary_values,
    decode_runs,
    read_page_headers,
)
from fedrouter.client.logs.columns import FileSegment
from fedrouter.errors import InvalidLogError

# 2 MiB of float32 values, which stay in the cache between reading and encoding.
RUN_VALUE_COUNT = 1 << 19
_MAX_VALUE_COUNT = 1 << 25
_MAX_IOVEC_COUNT = 1024
_VALUE_TYPES: dict[str, np.dtype[Any]] = {"FLOAT": np.dtype("<f4"), "DOUBLE": np.dtype("<f8")}
# By their value of CompressionCodec in parquet.thrift.
_CODECS = {0: "UNCOMPRESSED", 1: "SNAPPY", 2: "GZIP", 4: "BROTLI", 6: "ZSTD"}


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


def plan_column(segment: FileSegment, column_index: int, chunk) -> PagedColumn | None:
    """Return the pages of one row group's column, or None unless it holds float lists of one length and no null."""
    path, schema = segment.path, segment.metadata.schema.column(column_index)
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
