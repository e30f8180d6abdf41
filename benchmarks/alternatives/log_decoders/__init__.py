"""Decoders of our own for Parquet pages and JSON number lists. See journal/parquet-pages.md.

python -m benchmarks.logs.import_speed --readers fedrouter streaming own-decoders
"""

from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.alternatives.log_decoders.json_arrays import extract_number_lists
from benchmarks.alternatives.log_decoders.parquet_footer import read_column_chunks
from benchmarks.alternatives.log_decoders.parquet_pages import plan_column
from fedrouter.client.logs.columns import FileSegment
from fedrouter.client.logs.vectors import parse_embeddings

_RUNS_PER_BATCH = 8
_BLOCK_SIZE = 16 << 20


def map_parquet_embeddings(path, dimension, function):
    """Yield `function(matrix)` for each batch of the file's first column."""
    metadata = pq.read_metadata(path)

    def decode_batch(column, first_run):
        lists = column.read_lists(first_run, min(first_run + _RUNS_PER_BATCH, len(column.runs)))
        return function(parse_embeddings(lists, dimension)[0])

    with ThreadPoolExecutor(2) as executor:
        for index, chunks in enumerate(read_column_chunks(path, metadata.num_row_groups, metadata.num_columns)):
            column = plan_column(FileSegment(path, index, 0, metadata), 0, chunks[0])
            first_runs = range(0, len(column.runs), _RUNS_PER_BATCH)
            yield from executor.map(decode_batch, [column] * len(first_runs), first_runs)


def map_json_embeddings(path, dimension, function):
    """Yield `function(matrix)` for each block of the file's `embedding` members."""
    decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])

    def decode_block(block):
        remainder, lists = extract_number_lists(np.frombuffer(block, np.uint8))
        values = [row["embedding"] for row in decoder.decode_lines(remainder)]
        buffers = lists.restore_values(np.cumsum([0, *map(len, values)], dtype=np.int32), b"".join(values))
        cells = pa.StringArray.from_buffers(len(values), *map(pa.py_buffer, buffers))
        return function(parse_embeddings(cells, dimension)[0])

    with path.open("rb") as file, ThreadPoolExecutor(4) as executor:
        yield from executor.map(decode_block, iter(lambda: file.read(_BLOCK_SIZE) + file.readline(), b""))
