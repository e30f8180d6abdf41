"""Times a first summary of a text log, and one of 5,000 rows on a machine that has compiled no kernel yet.

    taskset -c 0-3 python -m benchmarks.logs.text_summary TEXTS.parquet [--rows 2000000] [--format jsonl] [--cold]

TEXTS.parquet has real questions in a column `query`. Each row of the log joins the first half of one question and the
second half of another, so nearly every text is new. Each run is a new process, timed from its start.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedrouter.embedders import resolve_embedder

MODELS = [f"model-{index}" for index in range(5)]
FILE_ROW_COUNT = 250_000
CHILD_PROGRAM = f"""
import json, re, sys
import fedrouter
from fedrouter.client.logs import open_log
from fedrouter.embedders.loading import DEFAULT_EMBEDDER

log = open_log(sys.argv[1])
log.set_default_embedder(DEFAULT_EMBEDDER if sys.argv[3] == "text" else None)
summary = fedrouter.summarize_log(log, firm_id="firm", models={MODELS}, state_directory=sys.argv[2])
peak_kib = int(re.search(r"VmHWM:\\s*(\\d+)", open("/proc/self/status").read())[1])
print(json.dumps([log.report.usable_row_count, int(summary.sizes.sum()), peak_kib >> 10]))
"""


def write_log(directory, questions, options):
    rng = np.random.default_rng(0)
    heads = pa.array([text[: len(text) // 2] for text in questions])
    tails = pa.array([text[len(text) // 2 :] for text in questions])
    for start in range(0, options.rows, FILE_ROW_COUNT):
        count = min(FILE_ROW_COUNT, options.rows - start)
        first, second = rng.integers(0, len(questions), (2, count))
        columns = {
            "model": pa.array(MODELS).take(rng.integers(0, len(MODELS), count)),
            "quality": rng.random(count),
            "cost": rng.uniform(0.001, 0.01, count),
            "input_tokens": rng.integers(50, 5000, count),
            "query_id": [f"request-{index}" for index in range(start, start + count)],
            "client": [f"Client {index}" for index in rng.zipf(1.5, count) % 500],
        }
        if options.content == "text":
            columns["query"] = pc.binary_join_element_wise(heads.take(first), tails.take(second), " ")
        else:
            columns["embedding"] = list(rng.standard_normal((count, 256), np.float32))
        table, path = pa.table(columns), directory / f"{start}.{options.format}"
        if options.format == "jsonl":
            table.to_pandas().to_json(path, orient="records", lines=True)
        elif options.format == "csv":
            table.to_pandas().to_csv(path)
        else:
            pq.write_table(table, path)


def time_summary(log_directory, options):
    with tempfile.TemporaryDirectory() as directory:
        environment = os.environ | ({"NUMBA_CACHE_DIR": directory} if options.cold else {})
        arguments = [sys.executable, "-c", CHILD_PROGRAM, log_directory, f"{directory}/state", options.content]
        start = time.perf_counter()
        row_count, query_count, peak_mib = json.loads(subprocess.check_output(arguments, env=environment))
        seconds = time.perf_counter() - start
    assert row_count == options.rows and query_count > 0.8 * row_count, (row_count, query_count)
    print(f"{seconds:.1f} s, {peak_mib} MiB, {query_count:,} distinct queries released", flush=True)
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("texts", type=Path)
    parser.add_argument("--rows", type=int)
    parser.add_argument("--format", choices=["parquet", "jsonl", "csv"], default="parquet")
    parser.add_argument("--content", choices=["text", "vectors"], default="text")
    parser.add_argument("--cold", action="store_true", help="start each run with an empty kernel cache")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    options.rows = options.rows or (5000 if options.cold else 2_000_000)
    resolve_embedder("default")  # Downloads the model if necessary.
    with tempfile.TemporaryDirectory() as directory:
        write_log(Path(directory), pq.read_table(options.texts)["query"].to_pylist(), options)
        seconds = [time_summary(directory, options) for _ in range(options.repeats)]
    print(f"median {statistics.median(seconds):.1f} s ({min(seconds):.1f} to {max(seconds):.1f})")


if __name__ == "__main__":
    main()
