"""Builds and runs the load generator, and summarizes what it recorded. It needs Linux and a C compiler."""

import functools
import os
import subprocess
import tempfile
import threading
from pathlib import Path

import numpy as np

BUILD_DIRECTORY = Path("build/routing-benchmark").absolute()
WARM_UP_SECONDS = 0.5
SAMPLE_DTYPE = np.dtype(
    [("scheduled", "<f8"), ("latency", "<f4"), ("request_index", "<u4"), ("status", "<u4"), ("padding", "<u4")]
)

# Concurrent loads must not start the generator while another thread compiles it.
_build_lock = threading.Lock()


@functools.cache
def build_generator(is_tls):
    BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    program = BUILD_DIRECTORY / f"load_generator{'_tls' if is_tls else ''}"
    source = Path(__file__).with_name("load_generator.c")
    subprocess.run(["cc", "-O2", "-o", program, source, "-lm", *(["-DWITH_TLS", "-lssl"] * is_tls)], check=True)
    return program


def split_cpus(server_cpu_count):
    """Return the CPUs of the server, and those of the generators: up to two for each of the server's."""
    cpus = sorted(os.sched_getaffinity(0))
    return cpus[-server_cpu_count:], cpus[:-server_cpu_count][: 2 * server_cpu_count] or cpus


def get_spare_cpus():
    """Return CPUs that neither a one-core server nor its generators use."""
    cpus = sorted(os.sched_getaffinity(0))
    return cpus[2:-1] or cpus


def pin_command(cpus, command):
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *map(str, command)]


def run_load(
    server, traffic, *, seconds, rate=0, burst_size=3, connection_count=128, get_table_data=None, seed=0, on_end=None,
    generator_cpus=None, barrier=None,
):  # fmt: skip
    """Load `server` (with `port` or `ports`, `token`, `cpus` and `is_tls`) and return the figures after the warm-up.

    `rate` is in requests per second, or 0 for a closed loop. With `get_table_data`, a wrong reply raises.
    `on_end` is called when the load has ended, before the replies are checked. Loads that share `barrier` start
    and end together.
    """
    generator_cpus = generator_cpus or split_cpus(len(server.cpus))[1]
    barrier, ports = barrier or threading.Barrier(1), getattr(server, "ports", None) or [server.port]
    with _build_lock:
        program = build_generator(server.is_tls)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory_name:
        directory = Path(directory_name)
        traffic.write_requests(directory / "requests", server.token)
        barrier.wait()
        processes = []
        for index, cpu in enumerate(generator_cpus):
            command = [program, ports[index % len(ports)], directory / "requests", directory / str(index)]
            command += [max(1, connection_count // len(generator_cpus)), rate / len(generator_cpus)]
            command += [WARM_UP_SECONDS + seconds, 1000 * seed + index, burst_size]
            processes.append(
                subprocess.Popen(pin_command([cpu], command), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            )
        for process in processes:
            process.stdout.readline()
        for process in processes:
            process.stdin.close()
        if {process.wait() for process in processes} != {0}:
            raise RuntimeError("the load generator failed")
        barrier.wait()
        if on_end:
            on_end()
        parts = [np.fromfile(directory / f"{index}.samples", SAMPLE_DTYPE) for index in range(len(processes))]
        for index, samples in enumerate(parts if get_table_data else []):
            indices = samples["request_index"][samples["status"] == 200]
            bodies = (directory / f"{index}.bodies").read_bytes()
            if wrong_count := traffic.count_wrong_replies(indices, bodies, get_table_data):
                raise AssertionError(f"{wrong_count} of {len(indices)} replies differ from the reference")
    return summarize_samples(np.concatenate(parts), seconds, traffic.batch_size)


def summarize_samples(samples, seconds, batch_size):
    is_served, is_shed = samples["status"] == 200, samples["status"] == 503
    is_timed = samples["scheduled"] >= WARM_UP_SECONDS
    end_times = samples["scheduled"] + samples["latency"] - WARM_UP_SECONDS
    figures = {
        "decisions_per_second": round(
            batch_size * (is_served & (end_times >= 0) & (end_times < seconds)).sum() / seconds
        ),
        "shed_count": int(is_shed.sum()),
        "failed_count": int((~is_served & ~is_shed).sum()),
    }
    for name, selection, percentile in (
        ("p50_ms", is_served, 50),
        ("p99_ms", is_served, 99),
        ("p999_ms", is_served, 99.9),
        ("shed_p99_ms", is_shed, 99),
    ):
        if (selection & is_timed).any():
            figures[name] = round(1000 * float(np.percentile(samples["latency"][selection & is_timed], percentile)), 3)
    return figures
