"""Times log import against streaming PyArrow reading the same file into a float32 matrix and three columns.

python -m benchmarks.logs.import_speed [--rows 2000000] [--text-rows 100000] [--small-rows 2000]

Each reader runs in its own process: one pass over a small file to load code, then the timed passes.
"""

import argparse
import itertools
import json
import multiprocessing
import resource
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.json
import pyarrow.parquet as pq

from fedrouter.client.logs import open_log
from fedrouter.formats.federation import EmbeddingSpace

MODELS = [f"model-{index}" for index in range(5)]
DIMENSION = 256


def write_file(path, row_count):
    """Write with each tool's defaults, and return the checksum that every reader must reproduce."""
    rng = np.random.default_rng(row_count)
    values = rng.standard_normal(row_count * DIMENSION, np.float32) / 16
    table = pa.table(
        {
            "embedding": pa.ListArray.from_arrays(np.arange(row_count + 1, dtype="i4") * DIMENSION, values),
            "model": pa.array(MODELS).take(rng.integers(0, len(MODELS), row_count)),
            "quality": rng.random(row_count),
            "cost": rng.uniform(0.001, 0.01, row_count),
        }
    )
    if path.suffix == ".parquet":
        pq.write_table(table, path)
    elif path.suffix == ".jsonl":
        table.to_pandas().to_json(path, orient="records", lines=True)
    else:
        texts = pc.binary_join(table["embedding"].cast(pa.list_(pa.string())), ",")
        pyarrow.csv.write_csv(table.set_column(0, "embedding", pc.binary_join_element_wise("[", texts, "]", "")), path)
    return compute_checksum(values.reshape(-1, DIMENSION))


def compute_checksum(matrix):
    return float(matrix[:, -1].sum(dtype=np.float64))


def read_with_fedrouter(path):
    return sum(compute_checksum(batch.embeddings) for batch in open_log(path).read_batches(MODELS, EmbeddingSpace()))


def read_with_streaming(path):
    """PyArrow in bounded memory, without validation. It reads Parquet on one thread per row group."""

    def convert_batch(batch):
        lists = pc.split_pattern(pc.utf8_trim(batch[0], "[]"), ",") if path.suffix == ".csv" else batch[0]
        return compute_checksum(lists.flatten().cast(pa.float32()).to_numpy().reshape(-1, DIMENSION))

    def read_row_group(index):
        batches = pq.ParquetFile(path, pre_buffer=False, buffer_size=1 << 20).iter_batches(8192, [index])
        return sum(map(convert_batch, batches))

    with ThreadPoolExecutor(4) as executor:
        if path.suffix == ".parquet":
            return sum(executor.map(read_row_group, range(pq.read_metadata(path).num_row_groups)))
        reader = pyarrow.csv.open_csv(path) if path.suffix == ".csv" else pyarrow.json.open_json(path)
        chunks = iter(lambda: list(itertools.islice(reader, 32)), [])
        return sum(sum(executor.map(convert_batch, batches)) for batches in chunks)


def read_with_own_decoders(path):
    from benchmarks.alternatives.log_decoders import map_json_embeddings, map_parquet_embeddings

    map_embeddings = map_parquet_embeddings if path.suffix == ".parquet" else map_json_embeddings
    return sum(map_embeddings(path, DIMENSION, compute_checksum))


def read_with_pandas(path):
    if path.suffix == ".csv":
        column = pd.read_csv(path).embedding.map(json.loads)
    else:
        column = (pd.read_parquet(path) if path.suffix == ".parquet" else pd.read_json(path, lines=True)).embedding
    return compute_checksum(np.array(column.tolist(), np.float32))


READERS = {
    "fedrouter": read_with_fedrouter,
    "own-decoders": read_with_own_decoders,
    "pandas": read_with_pandas,
    "streaming": read_with_streaming,
}


def time_reader(reader, path, small_path, expected_checksum, repeat_count):
    reader(small_path)
    durations = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        checksum = reader(path)
        durations.append(time.perf_counter() - start)
        assert abs(checksum - expected_checksum) < 1e-3, (reader.__name__, checksum, expected_checksum)
    return (
        statistics.median(durations),
        min(durations),
        max(durations),
        resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
    )


def run_in_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--text-rows", type=int, default=100_000)
    parser.add_argument("--small-rows", type=int, default=2000)
    parser.add_argument("--formats", nargs="+", default=["parquet", "csv", "jsonl"])
    parser.add_argument("--readers", nargs="+", default=["fedrouter", "streaming"], choices=READERS)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for suffix in arguments.formats:
        with tempfile.TemporaryDirectory() as directory:
            row_counts = arguments.small_rows, arguments.rows if suffix == "parquet" else arguments.text_rows
            paths = [Path(directory) / f"{row_count}.{suffix}" for row_count in row_counts]
            for path, row_count in zip(paths, row_counts, strict=True):
                checksum = run_in_process(write_file, path, row_count)
                line = f"{path.name} {path.stat().st_size / 1e6:.0f} MB:"
                for name in (name for name in arguments.readers if name != "own-decoders" or suffix != "csv"):
                    median, best, worst, memory = run_in_process(
                        time_reader, READERS[name], path, paths[0], checksum, arguments.repeats
                    )
                    line += f" {name} {median:.4f} s ({best:.4f} to {worst:.4f}) {memory} MiB;"
                print(line, flush=True)


if __name__ == "__main__":
    main()
