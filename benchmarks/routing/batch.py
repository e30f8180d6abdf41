"""The figures of docs/performance/batch.md: raw batches over HTTP against `KMeans.predict` and the int8 roofline.

It needs Linux on x86-64, a C compiler and 2 cores. Every reply is checked against the NumPy reference.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.pinning import pin_cpus
from benchmarks.routing import peers
from benchmarks.routing.batch_tables import create_workload, load_default_table
from benchmarks.routing.federation import Federation
from benchmarks.routing.load import BUILD_DIRECTORY, pin_command, run_load, split_cpus
from benchmarks.routing.traffic import Traffic
from fedrouter.policy.table import kernels, region_products
from fedrouter.policy.table.packing import pack_table
from fedrouter.policy.table.quantization import load_quantization
from fedrouter.policy.table.region_search import bind_region_search
from fedrouter.policy.table.routing_table import RoutingTable, create_parameters
from fedrouter.router.audit.records import DecisionRows
from fedrouter.router.audit.writer import AuditWriter
from fedrouter.router.context import LABELS_OFFSET
from fedrouter.router.settings import NodeSettings
from tests.support.routing import TablePublisher

WORKLOADS = ("default", "large", "routerbench", "noise", "minimal")
BATCH_SIZES = (256, 2048)


def measure_int8_peak():
    """Return multiply-accumulates per second, the best of three runs."""
    program = BUILD_DIRECTORY / "int8_peak"
    subprocess.run(["cc", "-O2", "-march=native", "-o", program, Path(__file__).with_name("int8_peak.c")], check=True)
    return max(float(subprocess.check_output(pin_command(split_cpus(1)[0], [program]))) for _ in range(3))


def time_kmeans(kmeans, batches, seconds):
    """Return the mean nanoseconds per row."""
    kmeans.predict(batches[0])
    start_time = time.perf_counter()
    for call_count, batch in enumerate(itertools.cycle(batches), 1):
        kmeans.predict(batch)
        if (elapsed_seconds := time.perf_counter() - start_time) > seconds:
            return 1e9 * elapsed_seconds / (call_count * len(batch))


def time_steps(table, embeddings, settings, row_count=256):
    """Return the median nanoseconds per row of each step in process. The steps alternate, as they do in a node."""
    packed, writer = pack_table(table.data), AuditWriter(settings, lambda digest: None)
    queries, inverse_norms, features, decisions = table.allocate_buffers(row_count)
    rows = np.empty((row_count, embeddings.shape[1]), np.float32)
    parameters = create_parameters(10, 0, np.inf, 1, 1, table.get_allowed_mask(None), False)
    region_arguments = queries, inverse_norms, row_count, features, decisions
    steps = {"quantize": (load_quantization(), rows, row_count, queries, inverse_norms, decisions)}
    steps["search"] = bind_region_search(packed), *region_arguments
    steps["product"] = region_products.bind_region_products(packed, rows.shape[1]), *region_arguments
    choose_models, outcomes = kernels.bind_model_choice(packed, len(table.models)), np.empty_like(packed.model_values)
    steps["choose"] = choose_models, features, parameters, row_count, decisions, outcomes
    records = DecisionRows(0, 0, parameters, np.zeros((1, LABELS_OFFSET), np.uint8), decisions, queries)
    steps["audit"] = writer.append_records, table, records, row_count
    steps["reply"] = (lambda: msgspec.json.encode(table.create_batch_decision(decisions)),)
    durations = {name: [] for name in steps}
    # A node runs either `search` or `product`. The other is timed apart, so that it evicts nothing from the cache.
    alternative = "search" if region_products.has_fast_product() else "product"
    for names in ([name for name in steps if name != alternative], ["quantize", alternative]):
        for batch in [*embeddings.reshape(-1, *rows.shape)] * 3:
            rows[:] = batch
            for name in names:
                start_time = time.perf_counter()
                steps[name][0](*steps[name][1:])
                durations[name].append(time.perf_counter() - start_time)
    writer.close()
    return {name: 1e9 * np.median(values) / row_count for name, values in durations.items()}


def measure_workload(name, data, embeddings, peak_rate, arguments):
    table, cpus = RoutingTable(data), split_cpus(1)[0]
    kmeans = peers.create_kmeans(table)
    roofline_ns = 1e9 * (data.arrays.region_vectors.size + data.arrays.feature_vectors.size) / peak_rate
    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        contextlib.closing(TablePublisher(Path(directory))) as publisher,
    ):
        publisher.publish_bytes(table.version, data.to_bytes(publisher.private_key))
        federation = Federation(None, None, Path(directory))
        federation.credentials_path = publisher.credentials_path
        with pin_cpus(cpus):
            steps = time_steps(
                table,
                embeddings,
                NodeSettings(credentials=publisher.credentials, data_directory=Path(directory), name="steps"),
            )
        cells = (f"{step}={duration_ns:.0f}" for step, duration_ns in steps.items())
        print(f"{name}: {table.region_count} regions; ns per row: roofline={roofline_ns:.0f}", *cells)
        for size in BATCH_SIZES:
            traffic, batches = Traffic(embeddings, "raw", size), embeddings.reshape(-1, size, embeddings.shape[1])
            http_ns, kmeans_ns = np.empty((2, arguments.repeats))
            with federation.run_node() as node:
                for run in range(arguments.repeats):
                    figures = run_load(
                        node, traffic, seconds=arguments.seconds, connection_count=4, get_table_data=lambda *_: data
                    )
                    http_ns[run] = 1e9 / figures["decisions_per_second"]
                    with pin_cpus(cpus):
                        kmeans_ns[run] = time_kmeans(kmeans, batches, arguments.seconds / 2)
            print(
                f"  {size} rows: http_ns={format_runs(http_ns, 0)} kmeans_ns={format_runs(kmeans_ns, 0)}",
                f"ratio={format_runs(kmeans_ns / http_ns, 2)} roofline_share={format_runs(roofline_ns / http_ns, 2)}",
                flush=True,
            )


def format_runs(values, precision):
    return ";".join(f"{value:.{precision}f}" for value in values)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", metavar="WORKLOAD", help=f"by default all of: {', '.join(WORKLOADS)}")
    parser.add_argument("--table", type=Path, help="the default table from an earlier round, instead of a new one")
    parser.add_argument("--routerbench", type=Path, help="routerbench.npz; without it, that workload is skipped")
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    table, peak_rate = load_default_table(arguments.table), measure_int8_peak()
    print(f"int8 peak: {peak_rate / 1e9:.0f} billion per second; VNNI: {region_products.has_fast_product()}")
    for name in arguments.workloads or WORKLOADS:
        if name != "routerbench" or arguments.routerbench:
            data, embeddings = create_workload(name, table, arguments.routerbench)
            with threadpool_limits(1):
                measure_workload(name, data, embeddings, peak_rate, arguments)


if __name__ == "__main__":
    main()
