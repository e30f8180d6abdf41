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

import fedrouter
from benchmarks.pinning import pin_cpus
from benchmarks.routing.load import BUILD_DIRECTORY, get_spare_cpus, pin_command, split_cpus
from benchmarks.routing.texts import write_text_log
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.table import decode_table
from fedrouter.policy.table.blend import apply_blend, load_blend
from fedrouter.router.serving.warm_up import SERVER_KERNELS
from fedrouter.simulation.world import create_world

# Each firm's log has this share of its full size. That is enough to give the table its full shape.
LOG_SCALE = 0.05
TOKEN = "routing-benchmark"


class Federation:
    def __init__(self, world, admin, directory):
        self.world, self.admin, self.directory = world, admin, directory
        self.credentials_path = directory / "benchmark-node.json"
        self.blend_path = directory / "benchmark.blend"
        self.get_table_data = functools.cache(self._load_table_data)

    @functools.cached_property  # noqa: TID251
    def embedder(self):
        return load_embedder(self.get_table_data(self.get_latest_version()).header.embedder)

    def _load_table_data(self, version, blend_digest=None):
        data = decode_table(self.admin.download_table(version))[0]
        return apply_blend(data, load_blend(self.blend_path)) if blend_digest else data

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
    def run_node(self, worker_count=1, *arguments, cpus=None, python=sys.executable, environment=None):
        """Yield a ready node in the default configuration. All of its processes share `worker_count` CPUs."""
        cpus = cpus or split_cpus(worker_count)[0]
        with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
            command = self.get_node_command(Path(directory), worker_count, "--port=0", *arguments)
            command = pin_command(cpus, [python, *command[1:]])
            with run_process(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=environment) as process:
                url = httpx.URL(json.loads(process.stdout.readline())["url"])
                wait_until_ready(f"{url}/readyz")
                yield SimpleNamespace(
                    url=str(url), port=url.port, is_tls=url.scheme == "https", token=TOKEN, cpus=cpus, process=process,
                    data_directory=Path(directory, "data"),
                )  # fmt: skip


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
def open_federation(texts_path=None, model_count=None):
    """Start the benchmark's cluster. The first use runs a round; delete build/routing-benchmark to repeat that.

    With `texts_path`, the federation has the default embedder, and there is a blend of its largest firm.
    """
    for load_kernel in SERVER_KERNELS:  # Otherwise the first nodes would be measured while they compile.
        load_kernel()
    world = create_world(seed=101, scale=LOG_SCALE, model_count=model_count)
    directory = BUILD_DIRECTORY / f"{'text-' * bool(texts_path)}cluster{model_count or ''}"
    keywords = {"embedder": "default"} if texts_path else {"embedding_space": world.embedding_space.name}
    if not (directory / "benchmark-node.json").exists():
        shutil.rmtree(directory, ignore_errors=True)
    with pin_cpus(get_spare_cpus()):
        cluster = start_cluster(directory, world.models, router_count=0, **keywords)
    try:
        with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
            federation = Federation(world, admin, directory)
            if not federation.credentials_path.exists():
                _run_round(world, admin, texts_path)
                if texts_path:
                    _save_blend(federation, texts_path)
                admin.add_node("benchmark").save(federation.credentials_path)
            yield federation
    finally:
        stop_cluster(directory)


def _save_blend(federation, texts_path):
    world, path = federation.world, federation.directory / "benchmark.parquet"
    write_text_log(path, world, world.row_counts.index(max(world.row_counts)), texts_path, federation.embedder)
    table = fedrouter.RoutingTable(federation.get_table_data(federation.get_latest_version()))
    fedrouter.create_blend(path, table).save(federation.blend_path)
    path.unlink()


@functools.cache
def _load_default_embedder():
    return load_embedder(resolve_embedder("default"))


def _run_round(world, admin, texts_path):
    print(f"Running a round of {len(world.firm_ids)} firms.", file=sys.stderr)
    credentials = admin.add_firms(dict(zip(world.firm_ids, world.row_counts, strict=True)))
    admin.open_round(3600)
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    context = multiprocessing.get_context("spawn")
    with concurrent.futures.ProcessPoolExecutor(len(os.sched_getaffinity(0)), context) as executor:
        upload_firm = functools.partial(_upload_firm, world, texts_path)
        list(executor.map(upload_firm, range(len(credentials)), credentials.values()))
    if (state := admin.close_round().state) != "published":
        raise RuntimeError(f"the round ended with state={state}")


def _upload_firm(world, texts_path, firm_index, credentials):
    with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
        log = world.get_log(firm_index)
        if texts_path:
            log = write_text_log(f"{directory}/log.parquet", world, firm_index, texts_path, _load_default_embedder())
        upload_log(log, credentials, f"{directory}/state")
