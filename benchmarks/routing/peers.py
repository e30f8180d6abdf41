"""The peers and limits that the routing node is measured against, each on the node's CPUs."""

import contextlib
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from sklearn.cluster import KMeans

from benchmarks.routing.federation import TOKEN, run_process, wait_until_ready
from benchmarks.routing.load import BUILD_DIRECTORY, pin_command, split_cpus
from fedrouter.cluster.ports import allocate_port


@contextlib.contextmanager
def run_peer(create_command, cpu_count=1):
    cpus = split_cpus(cpu_count)[0]
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        port = allocate_port(Path(directory))
        with run_process(pin_command(cpus, create_command(Path(directory), port))):
            wait_until_ready(f"http://127.0.0.1:{port}/readyz")
            yield SimpleNamespace(port=port, is_tls=False, token=TOKEN, cpus=cpus)


def run_nginx(worker_count=1):
    """nginx discards the body and returns a fixed reply of the node's size: the cost of HTTP and TCP alone."""

    def create_command(directory, port):
        temporary_paths = "".join(
            f"{name}_temp_path .;" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        )
        (directory / "nginx.conf").write_text(f"""
            daemon off; worker_processes {worker_count}; pid nginx.pid; events {{ worker_connections 8192; }}
            http {{
                access_log off; keepalive_requests 1000000000; {temporary_paths}
                server {{ listen 127.0.0.1:{port} reuseport; location / {{ return 200 "{"x" * 800}"; }} }}
            }}
        """)
        return ["nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf"]

    return run_peer(create_command, worker_count)


def run_fastapi(table):
    def create_command(directory, port):
        table.save(directory / "table")
        return [sys.executable, "-m", "benchmarks.routing.fastapi_peer", directory / "table", port, TOKEN]

    return run_peer(create_command)


def create_kmeans(table):
    """Return a fitted KMeans with the table's region count. Its `predict` finds a region, but no model."""
    centers = table.data.arrays.region_vectors.astype(np.float32)
    centers /= np.linalg.norm(centers, axis=1, keepdims=True)
    return KMeans(len(centers), init=centers, n_init=1, max_iter=1).fit(centers)
