"""Time, memory and inertia of `summarize_log` on a Parquet log, against faiss and scikit-learn.

    python -m benchmarks.client.summarize [--rows 2000000] [--cores 4] [--repeats 3] [--peers ""] [--identifiers]

Every run is a new process on the same cores, with the log in the page cache. `seconds` starts after the imports and
a warm-up of two rounds on a small log; `process_seconds` includes both. The next round's log is the same file written
again with 1% more rows. A peer is compared at its fastest setting whose inertia is within 0.5% of the client's, or
else at its lowest inertia.
"""

import argparse
import itertools
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_info

from fedrouter.cli.output import format_value
from fedrouter.simulation.models import MODEL_NAMES, POOL_SIZE

MODELS = list(MODEL_NAMES[:POOL_SIZE])
# (sample size, iterations). The third is close to the default of faiss.
PEER_SETTINGS = [(8192, 5), (16384, 10), (65536, 10), (65536, 25), (262144, 25)]
INERTIA_TOLERANCE = 1.005
# 32,768 rows.
BATCHES_PER_ROW_GROUP = 4
MAX_FILE_ROW_COUNT = 2_000_000


def measure_run(contender, log_path, work_directory, sample_size, iteration_count):
    """Run in a child process. The inertia of unit vectors follows from the centroids and sizes."""
    if contender == "fedrouter":
        from fedrouter import summarize_log

        def summarize(path, state_directory):
            summary = summarize_log(path, firm_id="firm", models=MODELS, state_directory=state_directory)
            return summary.centroids, summary.sizes
    else:
        from benchmarks.client.peers import import_peer, summarize_with_peer

        train, core_count = import_peer(contender), len(os.sched_getaffinity(0))

        def summarize(path, state_directory):
            settings = (sample_size, iteration_count) if path == log_path else (512, 1)
            return summarize_with_peer(train, path, MODELS, *settings, core_count)

    with tempfile.TemporaryDirectory(dir=work_directory) as directory:
        # The second call loads the code of a later round.
        for name in ("small.parquet", "small-next.parquet"):
            summarize(work_directory / name, directory)
    start, cpu_start = time.perf_counter(), time.process_time()
    centroids, sizes = summarize(log_path, work_directory / "state")
    return {
        "seconds": time.perf_counter() - start,
        "cpu_seconds": time.process_time() - cpu_start,
        "peak_mib": int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) / 1024,
        "inertia": 1 - float(sizes @ np.square(centroids, dtype=np.float64).sum(axis=1) / sizes.sum()),
        "query_count": int(sizes.sum()),
    }


def compile_kernels():
    from fedrouter import summarize_log
    from fedrouter.simulation.world import create_world

    with tempfile.TemporaryDirectory() as directory:
        for row_count in (40_000, 41_000):
            write_parquet(create_world().get_log(0, row_count), path := Path(directory) / "log.parquet")
            summarize_log(path, firm_id="firm", models=MODELS, state_directory=directory)


def run_child(contender, log_path, work_directory, setting=(0, 0)):
    arguments = [contender, str(log_path), str(work_directory), *map(str, setting)]
    # The OpenBLAS in faiss's wheel takes recent CPUs for SSE-only ones, and runs 2.4 times slower. NumPy's knows them.
    architectures = [library["architecture"] for library in threadpool_info() if library["internal_api"] == "openblas"]
    environment = os.environ | ({"OPENBLAS_CORETYPE": architectures[0]} if architectures else {})
    start = time.perf_counter()
    output = subprocess.check_output([sys.executable, "-m", __spec__.name, "--child", *arguments], env=environment)
    return {**json.loads(output), "process_seconds": time.perf_counter() - start}


def describe_runs(name, runs):
    seconds = [run["seconds"] for run in runs]
    medians = {key: round(statistics.median(run[key] for run in runs), 4) for key in runs[0]}
    return {"run": name, **medians, "range": f"{min(seconds):.2f}-{max(seconds):.2f}"}


def measure_size_mib(path):
    return sum(file.stat().st_size for file in (path, *path.rglob("*")) if file.is_file()) / 2**20


def add_identifiers(table, rng):
    """Append a UUID, a time, one of 500 clients and one of 5,000 matters. A few of those have most rows."""
    import pyarrow as pa

    columns = {
        "query_id": [str(uuid.UUID(bytes=bytes(row))) for row in rng.integers(0, 256, (len(table), 16), np.uint8)],
        "timestamp": pa.array(rng.integers(1_780_000_000_000, 1_790_000_000_000, len(table)), pa.timestamp("ms")),
        "client": [f"Client {index}" for index in rng.zipf(1.5, len(table)) % 500],
        "matter": [f"M-{index}" for index in rng.zipf(1.3, len(table)) % 5000],
    }
    return pa.table(dict(zip(table.column_names, table.columns, strict=True)) | columns)


def write_parquet(log, path, has_identifiers=False):
    """Write with PyArrow's default encodings, in row groups small enough for the peers to use every core."""
    import pyarrow as pa
    import pyarrow.parquet as pq

    tables = (
        pa.table(
            {
                "embedding": pa.FixedSizeListArray.from_arrays(batch.embeddings.ravel(), batch.embeddings.shape[1]),
                "model": pa.array(MODELS).take(batch.model_indices),
                "quality": batch.quality,
                "cost": batch.cost,
            }
        )
        for batch in log.read_batches(MODELS, log.world.embedding_space)
    )
    if has_identifiers:
        # Seeded by a row, so that a longer log repeats the earlier batches.
        tables = (
            add_identifiers(table, np.random.default_rng(int(1e15 * table["cost"][0].as_py()))) for table in tables
        )
    pending = list(itertools.islice(tables, BATCHES_PER_ROW_GROUP))
    with pq.ParquetWriter(path, pending[0].schema) as writer:
        while pending:
            writer.write_table(pa.concat_tables(pending))
            pending = list(itertools.islice(tables, BATCHES_PER_ROW_GROUP))


def write_logs(directory, options):
    """A log above MAX_FILE_ROW_COUNT is a directory of files, each from another firm, and grows by a new file."""
    from fedrouter.simulation.workers import create_worker_pool
    from fedrouter.simulation.world import create_world

    world = create_world(options.family, seed=options.seed)
    logs = {
        directory / "small.parquet": world.get_log(options.firm, 20_000),
        directory / "small-next.parquet": world.get_log(options.firm, 20_200),
    }
    if options.rows <= MAX_FILE_ROW_COUNT:
        logs[directory / "first.parquet"] = world.get_log(options.firm, options.rows)
        logs[directory / "next.parquet"] = world.get_log(options.firm, options.rows * 101 // 100)
    elif not (directory / "first.parquet").exists():
        for name in ("first.parquet", "next.parquet"):
            (directory / name).mkdir()
        for index, start in enumerate(range(0, options.rows, MAX_FILE_ROW_COUNT)):
            path = directory.absolute() / "first.parquet" / f"{index}.parquet"
            logs[path] = world.get_log(options.firm + 1 + index, min(MAX_FILE_ROW_COUNT, options.rows - start))
            (directory / "next.parquet" / path.name).symlink_to(path)
        logs[directory / "next.parquet" / "new.parquet"] = world.get_log(options.firm, options.rows // 100)
    logs = {path: log for path, log in logs.items() if not path.exists()}
    with create_worker_pool() as executor:
        list(executor.map(write_parquet, logs.values(), logs, itertools.repeat(options.identifiers)))
    # Otherwise the first fsync of a run would wait for the logs to be written back.
    os.sync()


def run_benchmark(directory, options):
    write_logs(directory, options)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    log_path, runs, peer_settings = directory / "first.parquet", {}, {}
    # Numba compiles each kernel once after installation.
    subprocess.run([sys.executable, "-m", __spec__.name, "--compile"], check=True)
    for repeat in range(options.repeats):
        subprocess.run(["rm", "-rf", directory / "state"], check=True)
        runs.setdefault("first round", []).append(run_child("fedrouter", log_path, directory))
        runs.setdefault("next round", []).append(run_child("fedrouter", directory / "next.parquet", directory))
        for peer in options.peers.split():
            for setting in PEER_SETTINGS if repeat == 0 else [peer_settings[peer]]:
                run = run_child(peer, log_path, directory, setting)
                runs.setdefault(f"{peer} {setting}", []).append(run)
                if repeat == 0:
                    peer_settings[peer] = min(
                        (setting, peer_settings.get(peer, setting)), key=lambda s: runs[f"{peer} {s}"][0]["inertia"]
                    )
                    if run["inertia"] <= INERTIA_TOLERANCE * runs["first round"][0]["inertia"]:
                        break
    rows = {name: describe_runs(name, values) for name, values in runs.items()}
    print(format_value(list(rows.values())))
    seconds = rows["first round"]["seconds"]
    print(f"log {measure_size_mib(log_path):.0f} MiB, ledger {measure_size_mib(directory / 'state'):.0f} MiB")
    print(
        f"{1e6 * seconds / options.rows:.2f} us/row; next round {seconds / rows['next round']['seconds']:.1f}x faster"
    )
    for peer, setting in peer_settings.items():
        print(f"{rows[f'{peer} {setting}']['seconds'] / seconds:.2f}x {peer} {setting}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in (("rows", 2_000_000), ("cores", 4), ("repeats", 3), ("seed", 7), ("firm", 11)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--family", default="default")
    parser.add_argument("--identifiers", action="store_true", help="add query_id, timestamp, client and matter")
    parser.add_argument("--peers", default="faiss scikit-learn")
    parser.add_argument("--directory", type=Path, help="keep the generated logs here and reuse them")
    parser.add_argument("--compile", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--child", nargs=5, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.compile:
        compile_kernels()
        return
    if options.child:
        contender, log_path, directory, *setting = options.child
        print(json.dumps(measure_run(contender, Path(log_path), Path(directory), *map(int, setting))))
        return
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(options.directory or Path(directory), options)


if __name__ == "__main__":
    main()
