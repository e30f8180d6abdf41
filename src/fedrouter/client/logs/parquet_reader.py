"""Reads a Parquet file in batches of bounded size."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedrouter.client.logs.columns import MAX_TEXT_BATCH_ROW_COUNT, FieldRequest, FileSegment, FileVersion, RawBatch

BATCH_BYTE_COUNT = 8 << 20
# Each batch releases the GIL a fixed number of times.
_MAX_BATCH_ROW_COUNT = 8192
_SAMPLE_ROW_COUNT = 128
# The size of a batch in which every row repeats the longest text of a dictionary page.
_MAX_BATCH_BYTE_COUNT = 4 * BATCH_BYTE_COUNT
# The name of a label's or a filter's field has a colon.
_TEXT_FIELDS = frozenset(["query", "model", "query_id", "timestamp", "task", "cost_source", "embedding_space"])


def _open_file(path: Path, metadata: Any = None, **options: Any) -> pq.ParquetFile:
    # With its default buffering, PyArrow holds a whole row group in memory: 1 GB for a file written by pandas.
    return pq.ParquetFile(
        path, metadata=metadata, pre_buffer=False, buffer_size=1 << 20, page_checksum_verification=True, **options
    )


def read_parquet(segment: FileSegment, request: FieldRequest, _encoding: str) -> Iterator[Callable[[], RawBatch]]:
    """Yield functions that each return one batch and can run on any thread."""
    path, group_index, first_row, metadata, size, *_ = segment
    group, all_names = metadata.row_group(group_index), metadata.schema.to_arrow_schema().names
    request.check_fields(locations := request.find_locations(all_names), path)
    names = request.select_columns(all_names)

    def create_batch(start: int, batch: pa.RecordBatch) -> RawBatch:
        # Arrow has no `take` for string views.
        columns = (array.cast(pa.string()) if pa.types.is_string_view(array.type) else array for array in batch.columns)
        cells = request.extract_fields(dict(zip(batch.column_names, columns, strict=True)))
        return RawBatch(segment, np.arange(batch.num_rows) + first_row + start + 1, cells)

    chunks = [
        chunk
        for chunk in map(group.column, range(metadata.num_columns))
        if any(f"{chunk.path_in_schema}.".startswith(f"{name}.") for name in names)
    ]
    decoded_size = sum(max(chunk.total_uncompressed_size, 4 * chunk.num_values) for chunk in chunks)
    max_row_count = request.max_row_count if "query" in locations else _MAX_BATCH_ROW_COUNT
    batch_size = min(max(BATCH_BYTE_COUNT * group.num_rows // max(decoded_size, 1), 1), max_row_count)
    row_count, read_size = 0, batch_size
    with _open_file(path, metadata) as file:
        if "query" in locations:
            # The size of a column chunk counts each repeated text once.
            for sample in itertools.islice(
                file.iter_batches(min(batch_size, _SAMPLE_ROW_COUNT), [group_index], names, use_threads=False), 1
            ):
                batch_size = min(batch_size, max(BATCH_BYTE_COUNT * sample.num_rows // max(sample.nbytes, 1), 1))
            read_size = _limit_repeated_texts(segment, chunks, batch_size)
            # `list_ledger_rows` then cuts a row group at the same rows for any `request.max_row_count`.
            read_size -= read_size % min(read_size, MAX_TEXT_BATCH_ROW_COUNT)
        batches = file.iter_batches(read_size, [group_index], names, use_threads=False)
        if 2 * read_size <= (batch_size := min(batch_size, MAX_TEXT_BATCH_ROW_COUNT)):
            batches = _merge_batches(batches, batch_size)
        for batch in batches:
            if row_count < size:
                yield partial(create_batch, row_count, batch[: size - row_count])
            row_count += batch.num_rows
    if row_count != group.num_rows:
        raise EOFError(f"the row group has row_count={row_count}, expected {group.num_rows}")


def _limit_repeated_texts(segment: FileSegment, chunks: Sequence[Any], batch_size: int) -> int:
    """Return at most `batch_size`, so that repeats of a long text after the sampled rows fit _MAX_BATCH_BYTE_COUNT."""
    max_size = _MAX_BATCH_BYTE_COUNT // min(batch_size, segment.metadata.row_group(segment.row_group_index).num_rows)
    paths = [
        chunk.path_in_schema
        for chunk in chunks
        if chunk.physical_type == "BYTE_ARRAY"
        and chunk.has_dictionary_page
        and chunk.total_uncompressed_size > max_size
    ]
    if not paths:
        return batch_size
    # The first batch has the whole dictionary page.
    with _open_file(segment.path, segment.metadata, read_dictionary=paths) as file:
        batches = file.iter_batches(_SAMPLE_ROW_COUNT, [segment.row_group_index], paths, use_threads=False)
        size = sum(_measure_longest_entry(column) for batch in itertools.islice(batches, 1) for column in batch.columns)
    return min(batch_size, max(_MAX_BATCH_BYTE_COUNT // max(size, 1), 1))


def _merge_batches(batches: Iterable[pa.RecordBatch], max_row_count: int) -> Iterator[pa.RecordBatch]:
    """Join consecutive batches up to _MAX_BATCH_BYTE_COUNT, because most long texts do not repeat."""
    parts, row_count, byte_count = list[pa.RecordBatch](), 0, 0
    for batch in batches:
        # `nbytes` counts each entry of a dictionary once.
        columns = [
            array.dictionary_decode() if pa.types.is_dictionary(array.type) else array for array in batch.columns
        ]
        batch = pa.record_batch(columns, batch.column_names)
        row_count, byte_count = row_count + batch.num_rows, byte_count + (size := batch.nbytes)
        if parts and (row_count > max_row_count or byte_count > _MAX_BATCH_BYTE_COUNT):
            yield pa.concat_batches(parts)
            parts, row_count, byte_count = [], batch.num_rows, size
        parts.append(batch)
    if parts:
        yield pa.concat_batches(parts)


def _measure_longest_entry(array: Any) -> int:
    """Return the size in bytes of the longest text in the dictionaries of `array` and of its members."""
    if pa.types.is_dictionary(array.type):
        return int(pc.max(pc.binary_length(array.dictionary)).as_py() or 0)
    if pa.types.is_struct(array.type):
        return max(map(_measure_longest_entry, array.flatten()), default=0)
    return _measure_longest_entry(array.values) if pa.types.is_nested(array.type) else 0


def has_typed_numbers(segments: Sequence[FileSegment], request: FieldRequest) -> bool:
    """Return whether no number is text, whose meaning can depend on the other cells of its batch, as in `1.500`."""
    for metadata in {segment.path: segment.metadata for segment in segments}.values():
        if metadata is None:
            return False
        types = {field.name: field.type for field in metadata.schema.to_arrow_schema()}
        for field_name, locations in request.find_locations(types).items():
            is_text = field_name in _TEXT_FIELDS or ":" in field_name
            if not (is_text or all(pa.types.is_primitive(types[name]) for name, _ in locations)):
                return False
    return True


def list_row_groups(path: Path, version: FileVersion, is_verified: bool) -> list[FileSegment]:
    """Return the row groups that have rows. Unless `is_verified`, raise ValueError or OSError for a damaged footer."""
    segments, row_count = [], 0
    with _open_file(path) as file:
        metadata = file.metadata
        for index in range(metadata.num_row_groups):
            # On damaged column metadata, `RowGroupMetaData.column` aborts the process, whereas a read raises an
            # exception. So read a row first, and never use `statistics`. See journal/parquet-pages.md.
            size = metadata.row_group(index).num_rows
            if size if is_verified else next(file.iter_batches(1, [index], use_threads=False), None) is not None:
                segments.append(FileSegment(path, index, row_count, metadata, size, version))
                row_count += segments[-1].size
    if row_count != metadata.num_rows:
        raise ValueError(f"the row groups have row_count={row_count}, expected {metadata.num_rows}")
    offsets = [
        byte_range.start for byte_range in itertools.chain(*map(_list_byte_ranges, () if is_verified else segments))
    ]
    if len(set(offsets)) < len(offsets):
        raise ValueError("two column chunks start at the same offset, so one would be read as the other")
    return segments


def describe_row_group(segment: FileSegment) -> tuple[bytes, list[range]]:
    """Return the schema and the byte ranges that determine a row group's rows, wherever it lies in the file."""
    schema = segment.metadata.schema.to_arrow_schema().remove_metadata()
    omitted_count = max(segment.metadata.row_group(segment.row_group_index).num_rows - segment.size, 0)
    return schema.serialize().to_pybytes() + (b"%d" % omitted_count if omitted_count else b""), _list_byte_ranges(
        segment
    )


def _list_byte_ranges(segment: FileSegment) -> list[range]:
    group, file_size, byte_ranges = segment.metadata.row_group(segment.row_group_index), segment.version.size, []
    for chunk in map(group.column, range(segment.metadata.num_columns)):
        start = min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset)
        if not 0 < start <= start + chunk.total_compressed_size <= file_size:
            raise ValueError(f"the column chunk at offset={start} is outside the file")
        if chunk.compression == "UNCOMPRESSED" and chunk.total_uncompressed_size not in (
            0,
            chunk.total_compressed_size,
        ):
            raise ValueError(f"the column chunk at offset={start} is compressed, but names no codec")
        byte_ranges.append(range(start, start + chunk.total_compressed_size))
    return byte_ranges
