"""A real coordinator with a table from 400 simulated firms, and routing nodes pinned to chosen CPUs."""

import concurrent.futures
import contextlib
import functools
import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import httpx

from benchmarks.pinning import pin_cpus
from benchmarks.routing.load import BUILD_DIRECTORY, get_spare_cpus, pin_command, split_cpus
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.table import decode_table
from fedrouter.simulation.world import create_world

# Each firm's log has this share of its full size. That is enough to give the table its full shape.
LOG_SCALE = 0.05
TOKEN = "routing-benchmark"


class Federation:
    def __init__(self, world, admin, directory):
        self.world, self.admin, self.directory = world, admin, directory
        self.credentials_path = directory / "benchmark-node.json"
        self.get_table_data = functools.cache(lambda version: decode_table(admin.download_table(version))[0])

    def get_latest_version(self):
        return max(table.version for table in self.admin.list_tables())

    def get_node_command(self, directory, worker_count, *arguments):
        (directory / "token").write_text(TOKEN)
        return [
            *(sys.executable, "-m", "fedrouter", "router", "serve", "--json", f"--workers={worker_count}"),
            *(f"--credentials={self.credentials_path}", f"--token-file={directory / 'token'}"),
            *(f"--data-directory={directory / 'data'}", f"--floor-directory={directory / 'floor'}", *arguments),
        ]

    @contextlib.contextmanager
    def run_node(self, worker_count=1, *arguments, cpus=None):
        """Yield a ready node in the default configuration. All of its processes share `worker_count` CPUs."""
        cpus = cpus or split_cpus(worker_count)[0]
        with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
            command = pin_command(cpus, self.get_node_command(Path(directory), worker_count, "--port=0", *arguments))
            with run_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
                url = httpx.URL(json.loads(process.stdout.readline())["url"])
                wait_until_ready(f"{url}/readyz")
                yield SimpleNamespace(
                    url=str(url), port=url.port, is_tls=url.scheme == "https", token=TOKEN, cpus=cpus, process=process
                )


@contextlib.contextmanager
def run_process(command, **arguments):
    with subprocess.Popen(command, **arguments) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until_ready(url, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    with httpx.Client(verify=False, trust_env=False) as client:
        while time.monotonic() < deadline:
            with contextlib.suppress(httpx.TransportError):
                if client.get(url).is_success:
                    return
            time.sleep(0.005)
    raise TimeoutError(f"{url} is not ready after timeout_seconds={timeout_seconds}")


@contextlib.contextmanager
def open_federation():
    """Start the benchmark's cluster. The first use runs a round; delete build/routing-benchmark to repeat that."""
    world, directory = create_world(seed=101, scale=LOG_SCALE), BUILD_DIRECTORY / "cluster"
    if not (directory / "benchmark-node.json").exists():
        shutil.rmtree(directory, ignore_errors=True)
    with pin_cpus(get_spare_cpus()):
        cluster = start_cluster(directory, world.models, router_count=0, embedding_space=world.embedding_space.name)
    try:
        with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
            federation = Federation(world, admin, directory)
            if not federation.credentials_path.exists():
                _run_round(world, admin)
                admin.add_node("benchmark").save(federation.credentials_path)
            yield federation
    finally:
        stop_cluster(directory)


def _run_round(world, admin):
    print(f"Running a round of {len(world.firm_ids)} firms.", file=sys.stderr)
    credentials = admin.add_firms(dict(zip(world.firm_ids, world.row_counts, strict=True)))
    admin.open_round(3600)
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(len(os.sched_getaffinity(0)), context) as executor:
        list(executor.map(functools.partial(_upload_firm, world), range(len(credentials)), credentials.values()))
    if (state := admin.close_round().state) != "published":
        raise RuntimeError(f"the round ended with state={state}")


def _upload_firm(world, firm_index, credentials):
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as state_directory:
        upload_log(world.get_log(firm_index), credentials, state_directory)
