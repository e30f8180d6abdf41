"""Reads a Parquet file in batches of bounded size."""

import bisect
import itertools
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedrouter.client.logs.columns import FieldRequest, RawBatch, Segment
from fedrouter.client.logs.parquet_footer import ColumnChunk, read_column_chunks
from fedrouter.client.logs.parquet_pages import PagedColumn, plan_column

BATCH_VALUE_COUNT = 1 << 22
_MAX_BATCH_ROW_COUNT = 65536


def read_parquet(segment: Segment, request: FieldRequest, _encoding: str) -> Iterator[Callable[[], RawBatch]]:
    """Yield functions that each decode one batch and can run on any thread."""
    path, group_index, first_row, metadata, chunks = segment
    all_names = metadata.schema.to_arrow_schema().names
    locations = request.find_locations(all_names)
    request.check_fields(locations, path)
    names = request.select_columns(all_names)
    leaf_paths = [metadata.schema.column(index).path for index in range(metadata.num_columns)]
    leaves = {name: [i for i, leaf in enumerate(leaf_paths) if f"{leaf}.".startswith(f"{name}.")] for name in names}
    vector_name = next((name for name, keys in locations.get("embedding", []) if not keys), "")
    label_names = [
        name for role in ("model", "client", "matter") for name, _ in locations.get(role, []) if name in leaf_paths
    ]

    group, vector_leaves = metadata.row_group(group_index), leaves.get(vector_name, [])
    vectors = plan_column(segment, vector_leaves[0]) if len(vector_leaves) == 1 else None
    is_deferred = bool(
        vectors and vectors.dimension == request.deferred_dimension and locations["embedding"][0] == (vector_name, [])
    )

    def create_batch(start: int, table: pa.Table, runs: range) -> RawBatch:
        columns = {name: _combine_chunks(table[name]) for name in table.column_names}
        row_numbers = np.arange(first_row + start + 1, first_row + start + 1 + table.num_rows)
        if vectors and is_deferred:
            cells = request.extract_fields(columns) | {"embedding": pa.nulls(table.num_rows)}
            return RawBatch(segment, row_numbers, cells, {}, partial(vectors.read_tiles, first_row=start))
        if vectors:
            columns[vector_name] = vectors.read_lists(runs.start, runs.stop)
        return RawBatch(segment, row_numbers, request.extract_fields(columns))

    # Without these options PyArrow holds a whole row group in memory: 1 GB for a file written by pandas.
    options = {"pre_buffer": False, "buffer_size": 1 << 20, "read_dictionary": label_names}
    arrow_names = [name for name in names if not (vectors and name == vector_name)]
    size = sum(_estimate_decoded_size(chunks[index]) for name in arrow_names for index in leaves[name])
    batch_size = min(max(4 * BATCH_VALUE_COUNT * group.num_rows // max(size, 1), 1), _MAX_BATCH_ROW_COUNT)
    with pq.ParquetFile(path, metadata=metadata, **options) as file:
        batches, start = file.iter_batches(batch_size, [group_index], arrow_names, use_threads=False), 0
        for table, runs in _align_batches(batches, None if is_deferred else vectors):
            yield partial(create_batch, start, table, runs)
            start += table.num_rows
    if start != group.num_rows:
        raise EOFError(f"the row group has row_count={start}, expected {group.num_rows}")


def _combine_chunks(column: pa.ChunkedArray) -> pa.Array:
    """Unlike `combine_chunks`, return a single chunk without a copy."""
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def list_row_groups(path: Path) -> list[Segment]:
    metadata = pq.read_metadata(path)
    row_counts = [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]
    if sum(row_counts) != metadata.num_rows:
        raise ValueError(f"the row groups have row_count={sum(row_counts)}, expected {metadata.num_rows}")
    first_rows = itertools.accumulate(row_counts, initial=0)
    row_groups = read_column_chunks(path, len(row_counts), metadata.num_columns)
    return [Segment(path, index, next(first_rows), metadata, chunks) for index, chunks in enumerate(row_groups)]


def describe_row_group(segment: Segment) -> tuple[bytes, list[range]]:
    """Return the schema and the byte ranges that determine a row group's rows, wherever it lies in the file."""
    byte_ranges: list[range] = []
    for chunk in segment.chunks:
        offset = chunk.byte_range.start
        start = byte_ranges.pop().start if byte_ranges and byte_ranges[-1].stop == offset else offset
        byte_ranges.append(range(start, chunk.byte_range.stop))
    return segment.metadata.schema.to_arrow_schema().remove_metadata().serialize().to_pybytes(), byte_ranges


def _estimate_decoded_size(chunk: ColumnChunk) -> int:
    return max(chunk.uncompressed_size, 4 * chunk.value_count)


def _align_batches(batches: Iterator[pa.RecordBatch], vectors: PagedColumn | None) -> Iterator[tuple[pa.Table, range]]:
    """Pair ranges of the runs of `vectors` with the same rows of the other columns."""
    if not vectors:
        yield from ((pa.Table.from_batches([batch]), range(0)) for batch in batches)
        return
    pending: list[pa.RecordBatch] = []
    starts, first_run = vectors.run_starts, 0
    while first_run < len(vectors.runs):
        end_row = starts[first_run] + BATCH_VALUE_COUNT // vectors.dimension
        end_run = bisect.bisect_left(starts, end_row, first_run + 1, len(vectors.runs))
        row_count = starts[end_run] - starts[first_run]
        while sum(batch.num_rows for batch in pending) < row_count:
            batch = next(batches, None)
            if batch is None:
                raise EOFError("the columns of a row group have different lengths")
            pending.append(batch)
        table = pa.Table.from_batches(pending)
        yield table.slice(0, row_count), range(first_run, end_run)
        pending, first_run = table.slice(row_count).to_batches(), end_run
