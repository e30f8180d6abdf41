"""Times `fedrouter client upload`, with its blend, in successive rounds of a real coordinator.

    python -m benchmarks.client.rounds TEXTS.parquet --directory DIR [--rows 2000000] [--store-url URL] [--cores 0,1,2]

The log has Parquet files of texts, as in `benchmarks.logs.text_summary`, and 30 daily files of a node's feedback. Each
round is a new process, timed after its imports. With `--one-process`, all rounds share one, as in `client run`. DIR
keeps the Parquet files for the next run. Every round must release all but a few of the rows that the log has by then.
Texts that share their longer half are held as similar rows: 1% of 2 million, and 3% of 20 million.
"""

import argparse
import base64
import contextlib
import importlib
import io
import json
import multiprocessing
import os
import pkgutil
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

MODELS = [f"model-{index}" for index in range(5)]
FILE_ROW_COUNT, DAY_COUNT, DAILY_GRADE_COUNT = 250_000, 30, 200
# Up to this many rows, under 1.4% are held.
MAX_SMALL_LOG_ROW_COUNT = 3_250_000
START_MS, DAY_MS = 1_760_000_000_000, 86_400_000
CASES = ["unchanged", "1% new", "new model", "new price", "30 late grades"]
_waiting_seconds = Counter()


def create_texts(questions, rng, count):
    heads, tails = questions
    first, second = rng.integers(0, len(heads), (2, count))
    return pc.binary_join_element_wise(heads.take(first), tails.take(second), " ")


def write_rows(path, questions, start, count):
    rng = np.random.default_rng(start)
    models, matters = rng.integers(0, len(MODELS), count), rng.zipf(1.3, count) % 5000
    input_tokens, output_tokens = rng.integers(50, 5000, count), rng.integers(50, 1000, count)
    columns = {
        "model": pa.array(MODELS).take(models),
        "quality": rng.random(count),
        "cost": (models + 1) * (input_tokens + 4 * output_tokens) / 1e6,
        "input_tokens": input_tokens,
        "output_tokens": output_tokens,
        "query_id": [f"request-{index}" for index in range(start, start + count)],
        "timestamp": pa.array(START_MS + 1000 * np.arange(start, start + count), pa.timestamp("ms")),
        "client": [f"Client {index}" for index in matters % 500],
        "matter": [f"M-{index}" for index in matters],
        "query": create_texts(questions, rng, count),
    }
    pq.write_table(pa.table(columns), path, compression="zstd", compression_level=9, data_page_size=16 << 20)


def append_grades(directory, questions, rng, daily_count, space_name, table_version):
    """Append rows in the format of a node's feedback to each of the daily files."""
    from fedrouter.embedders.text_digest import compute_text_digest
    from fedrouter.formats.identifiers import format_hash

    for day in range(DAY_COUNT):
        moment = datetime.fromtimestamp((START_MS + day * DAY_MS) / 1000, UTC)
        with (directory / f"{moment:%Y-%m-%d}.jsonl").open("a") as file:
            for text in create_texts(questions, rng, daily_count).to_pylist():
                row = {"query_id": rng.bytes(12).hex(), "model": MODELS[rng.integers(len(MODELS))]}
                row |= {"quality": rng.random(), "cost": rng.uniform(0.001, 0.03), "timestamp": moment.isoformat()}
                row |= {"embedding_space": space_name, "table_version": table_version, "matter": "M-1"}
                row |= {"text_digest": format_hash(compute_text_digest(text)), "excerpt": text[:1000]}
                row["embedding"] = base64.b64encode(rng.standard_normal(256, np.float32).tobytes()).decode()
                file.write(json.dumps(row) + "\n")


def record_waiting_time(owner, name, cause):
    function = getattr(owner, name)

    def call_function(*arguments, **options):
        start = time.perf_counter()
        try:
            if name == "send_request" and arguments[2].endswith("/upload"):
                body = arguments[3]
                _waiting_seconds["sent_bytes"] += len(body if isinstance(body, bytes) else msgspec.json.encode(body))
            return function(*arguments, **options)
        finally:
            _waiting_seconds[cause] += time.perf_counter() - start

    setattr(owner, name, call_function)


def prepare_process(cores):
    os.sched_setaffinity(0, cores)
    for package in ("client", "embedders", "firm_store", "policy.table", "cli"):
        path = importlib.import_module(name := f"fedrouter.{package}").__path__
        for module in pkgutil.walk_packages(path, f"{name}."):
            importlib.import_module(module.name)
    for name in ("psycopg", "sqlalchemy.dialects.postgresql", "scipy.cluster.hierarchy", "onnxruntime", "pandas"):
        importlib.import_module(name)
    from fedrouter.client.upload.blend_refresh import BlendRefresher
    from fedrouter.firm_store.core import FirmStore
    from fedrouter.http.transport import CoordinatorConnection

    record_waiting_time(os, "fsync", "fsync")
    record_waiting_time(CoordinatorConnection, "send_request", "coordinator")
    record_waiting_time(FirmStore, "run", "store")
    record_waiting_time(BlendRefresher, "refresh_blend", "blend")


def time_upload(arguments):
    from fedrouter.cli.main import main

    _waiting_seconds.clear()
    Path("/proc/self/clear_refs").write_text("5")
    sys.argv, start, cpu_start = ["fedrouter", *arguments], time.perf_counter(), time.process_time()
    with contextlib.redirect_stdout(output := io.StringIO()), contextlib.suppress(SystemExit):
        main()
    timings = {"seconds": time.perf_counter() - start, "cpu": time.process_time() - cpu_start, **_waiting_seconds}
    timings["peak_mib"] = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) >> 10
    return timings, json.loads(output.getvalue())


def run_command(*arguments):
    command = [str(Path(sys.executable).with_name("fedrouter")), *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def run_rounds(directory, questions, admin, executor, options):
    from fedrouter.embedders import resolve_embedder

    log, rng, row_count = directory / "run/log", np.random.default_rng(0), options.rows
    (feedback := log / "feedback").mkdir(parents=True)
    (node := directory / "run/node").mkdir()

    def link_file(start):
        if not (path := directory / f"{start}-{min(FILE_ROW_COUNT, row_count - start)}.parquet").exists():
            write_rows(path, questions, start, min(FILE_ROW_COUNT, row_count - start))
        (log / path.name).hardlink_to(path)

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(link_file, range(0, row_count, FILE_ROW_COUNT)))
    run_command(*admin, "firm", "add", "firm", "--sample-weight", 1, "--output", directory / "run/firm.json")
    arguments = ["client", "upload", log, "--credentials", directory / "run/firm.json", "--data-directory", node]
    arguments += ["--state-directory", directory / "run/state", "--json"]
    arguments += ["--store-url", options.store_url] if options.store_url else []
    space_name, version, grade_count = resolve_embedder("default").embedding_space.name, 0, 0
    for index, case in enumerate(["first upload", "first feedback", *options.cases.split(",") * options.repeats]):
        if case == "1% new":
            write_rows(log / f"{row_count}-new.parquet", questions, row_count, options.rows // 100)
            row_count += options.rows // 100
        elif case == "new model":
            run_command(*admin, "model", "add", f"new-{index}", "--input-price", 1, "--output-price", 4)
        elif case == "new price":
            prices = "--input-price", 1 + index / 100, "--output-price", 4 + index / 25
            assert "error" not in run_command(*admin, "model", "set-price", MODELS[0], *prices)
        elif case != "unchanged" and index:
            daily_count = DAILY_GRADE_COUNT if index == 1 else 1
            append_grades(feedback, questions, rng, daily_count, space_name, version)
            grade_count += DAY_COUNT * daily_count
        run_command(*admin, "round", "open", "--deadline-seconds", 7200)
        os.sync()
        timings, result = executor.submit(time_upload, list(map(str, arguments))).result()
        assert "error" not in result, result
        counts = result["statistics"]
        assert counts["row_count"] == row_count + grade_count, counts
        timings["held"] = held_count = counts["withheld_evaluation_counts"].get("suspected_duplicate", 0)
        assert counts["released_evaluation_count"] + held_count > 0.99 * counts["evaluation_count"], counts
        assert held_count < 0.04 * counts["evaluation_count"], counts
        if options.rows <= MAX_SMALL_LOG_ROW_COUNT:
            assert counts["released_evaluation_count"] > 0.98 * counts["evaluation_count"], counts
        print(f"{case}:", ", ".join(f"{name}={round(value, 2)}" for name, value in timings.items()), flush=True)
        if run_command(*admin, "round", "close")["state"] == "held":
            run_command(*admin, "round", "approve")
        version = run_command(*admin, "round", "close")["table_version"]
    sizes = [path.stat().st_size for path in (directory / "run/state").rglob("*")]
    print(f"state directory: {sum(sizes) >> 20} MiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("texts", type=Path)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--cases", default=",".join(CASES))
    parser.add_argument("--cores", default="0,1,2", help="the client's; the coordinator runs on this process's")
    parser.add_argument("--store-url", help="an empty PostgreSQL database, for the ledger's copy and the blend")
    parser.add_argument("--one-process", action="store_true")
    options = parser.parse_args()
    directory, texts = options.directory.absolute(), pq.read_table(options.texts)["query"].to_pylist()
    questions = [pa.array([text[: len(text) // 2] for text in texts]), pa.array([t[len(t) // 2 :] for t in texts])]
    shutil.rmtree(directory / "run", ignore_errors=True)
    pool, cluster = ",".join(f"{name}={i + 1}/{4 * i + 4}" for i, name in enumerate(MODELS)), directory / "run/cluster"
    run_command("cluster", "up", "--directory", cluster, "--models", pool, "--routers", 0, "--embedder", "default")
    try:
        admin = "admin", "--credentials", json.loads((cluster / "cluster.json").read_text())["admin_credentials"]
        with ProcessPoolExecutor(
            1, multiprocessing.get_context("spawn"), prepare_process, ([*map(int, options.cores.split(","))],),
            max_tasks_per_child=None if options.one_process else 1,
        ) as executor:  # fmt: skip
            run_rounds(directory, questions, admin, executor, options)
    finally:
        run_command("cluster", "down", "--directory", cluster)


if __name__ == "__main__":
    main()
