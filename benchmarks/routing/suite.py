"""The figures for ready vectors in docs/performance/routing.md. It needs nginx, a C compiler and, for TLS, libssl."""

import argparse
import asyncio
import concurrent.futures
import contextlib
import itertools
import os
import signal
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import httpx
import psutil
import trustme
from threadpoolctl import threadpool_limits

import fedrouter
from benchmarks.pinning import pin_cpus
from benchmarks.routing import peers
from benchmarks.routing.federation import TOKEN, open_federation, run_process, wait_until_ready
from benchmarks.routing.load import BUILD_DIRECTORY, get_spare_cpus, pin_command, run_load, split_cpus
from benchmarks.routing.traffic import Traffic, sample_embeddings
from fedrouter.cluster.ports import allocate_port
from fedrouter.router.client.wire import create_route_request

REQUIRED_RATE = 30_000


def time_calls(function, arguments, seconds=0.5):
    """Return the mean microseconds per call, cycling through `arguments`."""
    function(arguments[0])
    start_time = time.perf_counter()
    for call_count, argument in enumerate(itertools.cycle(arguments), 1):
        function(argument)
        if (elapsed_seconds := time.perf_counter() - start_time) > seconds:
            return 1e6 * elapsed_seconds / call_count


def select_latencies(name, figures):
    """Return percentiles in milliseconds, and the count of requests that got no decision if there are any."""
    unserved_count = figures["shed_count"] + figures["failed_count"]
    latencies = {f"{name}_{key}": figures[f"{key}_ms"] for key in ("p50", "p99", "p999")}
    return latencies | ({f"{name}_unserved": unserved_count} if unserved_count else {})


def select_overload_figures(name, figures, peak_rate):
    selection = {"goodput": figures["decisions_per_second"] / peak_rate, "p99": figures["p99_ms"]}
    selection |= {"p99_503": figures.get("shed_p99_ms"), "failed": figures["failed_count"]}
    return {f"{name}_{key}": value for key, value in selection.items() if value}


class NodeLoad:
    """Each `measure_*` method of a subclass makes one run of the node and its peers, and returns named figures."""

    def __init__(self, federation, seconds):
        self.federation, self.seconds = federation, seconds
        self.table = fedrouter.RoutingTable(federation.get_table_data(federation.get_latest_version()))
        self.seeds = itertools.count()

    def load_node(self, node, traffic=None, **arguments):
        arguments |= {
            "seconds": self.seconds,
            "seed": next(self.seeds),
            "get_table_data": self.federation.get_table_data,
        }
        return run_load(node, traffic or self.traffic, **arguments)

    def get_peer_rate(self, peer_context):
        with peer_context as peer:
            figures = run_load(peer, self.traffic, seconds=self.seconds, connection_count=128 * len(peer.cpus))
        return figures["decisions_per_second"]


class Suite(NodeLoad):
    def __init__(self, federation, seconds):
        super().__init__(federation, seconds)
        self.embeddings = sample_embeddings(federation.world, 65536)
        self.traffic = Traffic(self.embeddings)
        self.float_traffic = Traffic(self.embeddings[:16384], "floats")

    def get_node_rate(self, worker_count=1, *arguments):
        with self.federation.run_node(worker_count, *arguments) as node:
            return self.load_node(node, connection_count=128 * worker_count)["decisions_per_second"]

    def measure_single(self):
        rate = self.get_node_rate()
        nginx_rate = self.get_peer_rate(peers.run_nginx())
        fastapi_rate = self.get_peer_rate(peers.run_fastapi(self.table))
        ratios = {"nginx_ratio": rate / nginx_rate, "fastapi_ratio": rate / fastapi_rate}
        return {"node": rate, "nginx": nginx_rate, "fastapi": fastapi_rate, **ratios}

    def measure_latency(self):
        """The required rate, then the same without bursts, then half of it. nginx gets the same arrival process."""
        figures = {}
        with self.federation.run_node() as node, peers.run_nginx() as peer:
            for name, rate, burst_size in (("bursty", 1, 3), ("poisson", 1, 1), ("half", 0.5, 3)):
                arguments = {"rate": rate * REQUIRED_RATE, "burst_size": burst_size, "connection_count": 64}
                figures |= select_latencies(name, self.load_node(node, **arguments))
                figures[f"{name}_nginx_p99"] = run_load(peer, self.traffic, seconds=self.seconds, **arguments)["p99_ms"]
        return figures

    def measure_swaps(self):
        """Two new versions per second, each with another price and so with other decisions."""
        stop_event, model = threading.Event(), self.table.models[0]

        def change_prices():
            with pin_cpus(get_spare_cpus()):
                for factor in itertools.cycle((3.0, 1.0)):
                    if stop_event.wait(0.5) and factor != 1:
                        return
                    self.federation.admin.set_model_price(model, factor)

        with self.federation.run_node() as node, concurrent.futures.ThreadPoolExecutor() as executor:
            traffic, future = Traffic(self.embeddings[:16384]), executor.submit(change_prices)
            try:
                figures = self.load_node(node, traffic, rate=REQUIRED_RATE, connection_count=64, on_end=stop_event.set)
            finally:
                stop_event.set()
                future.result()
        return select_latencies("swaps", figures) | {"versions": traffic.count_seen_versions()}

    def measure_table_delay(self):
        """Seconds from a publication until a saturated node on one core serves the new table."""
        with (
            self.federation.run_node() as node,
            concurrent.futures.ThreadPoolExecutor() as executor,
            httpx.Client(trust_env=False) as client,
        ):
            load_future = executor.submit(run_load, node, self.traffic, seconds=4 + self.seconds)
            with pin_cpus(get_spare_cpus()):
                time.sleep(2)
                self.federation.admin.set_model_price(self.table.models[0], 2.0)
                version, start_time = self.federation.get_latest_version(), time.perf_counter()
                while client.get(f"{node.url}/readyz").json()["table_version"] < version:
                    time.sleep(0.01)
                figures = {"seconds": time.perf_counter() - start_time, "is_saturated": not load_future.done()}
            self.federation.admin.set_model_price(self.table.models[0], 1.0)
        return figures

    def measure_floats(self):
        with self.federation.run_node() as node:
            peak_rate = self.load_node(node, self.float_traffic)["decisions_per_second"]
            figures = self.load_node(node, self.float_traffic, rate=REQUIRED_RATE, connection_count=64)
        return {"peak": peak_rate, "rate": figures["decisions_per_second"], **select_latencies("floats", figures)}

    def measure_calls(self):
        """Microseconds per single decision in process."""
        with (
            tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
            fedrouter.Router(
                self.federation.credentials_path, f"{directory}/data", floor_directory=directory
            ) as router,
            pin_cpus(split_cpus(1)[0]),
        ):
            table_us, router_us = (time_calls(source.route, self.embeddings) for source in (self.table, router))
            kmeans_us = time_calls(peers.create_kmeans(self.table).predict, self.embeddings[:, None])
        return {"table_us": table_us, "router_us": router_us, "kmeans_us": kmeans_us, "ratio": kmeans_us / table_us}

    def measure_clients(self):
        """Microseconds per sequential round trip. A bare socket with a prepared request is the lower bound."""
        with (
            self.federation.run_node() as node,
            pin_cpus(split_cpus(1)[1][:1]),
            fedrouter.RouterClient(node.url, TOKEN) as client,
            httpx.Client(headers={"authorization": f"Bearer {TOKEN}"}, trust_env=False) as httpx_client,
            socket.create_connection(("127.0.0.1", node.port)) as stream,
        ):
            requests = [create_route_request(row, 10.0, {}) for row in self.embeddings[:4096]]
            contents = [client.nodes[0].encode_request(request) for request in requests]
            return {
                "socket_us": time_calls(lambda content: (stream.sendall(content), stream.recv(4096)), contents),
                "sync_us": time_calls(client.route, self.embeddings),
                "async_us": asyncio.run(self._time_async_client(node.url)),
                "httpx_us": time_calls(lambda r: httpx_client.post(f"{node.url}/v1/route", content=r.body), requests),
            }

    async def _time_async_client(self, url):
        async with fedrouter.AsyncRouterClient(url, TOKEN) as client:
            start_time = time.perf_counter()
            for embedding in self.embeddings[:5000]:
                await client.route(embedding)
            return 1e6 * (time.perf_counter() - start_time) / 5000

    def measure_workers(self):
        """The share of linear scaling, and the same for nginx and for separate nodes, which share only the machine."""
        count = max(1, min(8, len(os.sched_getaffinity(0)) // 3))
        first_rate, rate, separate_rate = self.get_node_rate(), self.get_node_rate(count), self.get_separate_rate(count)
        single_rate = (first_rate + self.get_node_rate()) / 2
        nginx_rates = [self.get_peer_rate(peers.run_nginx(worker_count)) for worker_count in (1, count)]
        return {
            "node_1": single_rate,
            f"node_{count}": rate,
            "linearity": rate / single_rate / count,
            "separate_linearity": separate_rate / single_rate / count,
            "nginx_linearity": nginx_rates[1] / nginx_rates[0] / count,
        }

    def get_separate_rate(self, count):
        """Return the total rate of `count` nodes with one worker each, on the CPUs of one node with `count` workers."""
        with contextlib.ExitStack() as stack:
            cpus = split_cpus(count)[0]
            nodes = [stack.enter_context(self.federation.run_node(cpus=[cpu])) for cpu in cpus]
            group = SimpleNamespace(ports=[node.port for node in nodes], token=TOKEN, cpus=cpus, is_tls=False)
            return self.load_node(group, connection_count=128 * count)["decisions_per_second"]

    def measure_overload(self):
        """Multiples of the closed-loop peak, offered open loop on few connections, so that requests are pipelined."""
        with self.federation.run_node() as node:
            peak_rate = self.load_node(node)["decisions_per_second"]
            figures = {"peak": peak_rate}
            for factor in (2, 4, 6):
                run = self.load_node(node, rate=factor * peak_rate, connection_count=32)
                figures |= select_overload_figures(f"x{factor}", run, peak_rate)
            figures |= select_overload_figures("c5000", self.load_node(node, connection_count=5000), peak_rate)
            batches = Traffic(self.embeddings, "raw")
            peak_rate = self.load_node(node, batches, connection_count=4)["decisions_per_second"]
            run = self.load_node(node, batches, rate=2 * peak_rate / batches.batch_size, connection_count=32)
            figures |= select_overload_figures("batch_x2", run, peak_rate)
            sizes = [child.memory_info().rss for child in psutil.Process(node.process.pid).children()]
        with peers.run_nginx() as peer:
            runs = [run_load(peer, self.traffic, seconds=self.seconds, connection_count=count) for count in (128, 5000)]
        figures |= select_overload_figures("nginx_c5000", runs[1], runs[0]["decisions_per_second"])
        return figures | {"rss_mib": max(sizes) / 2**20}

    def measure_restart(self):
        """Seconds from starting the command after SIGKILL until /readyz is 200, on one core."""
        with tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory:
            port = allocate_port(Path(directory))
            command = pin_command(
                split_cpus(1)[0], self.federation.get_node_command(Path(directory), 1, f"--port={port}")
            )
            for _ in range(2):
                start_time = time.perf_counter()
                with run_process(
                    command, start_new_session=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                ) as process:
                    wait_until_ready(f"http://127.0.0.1:{port}/readyz")
                    seconds = time.perf_counter() - start_time
                    os.killpg(process.pid, signal.SIGKILL)
        return {"seconds": seconds}

    def measure_tls(self):
        with trustme.CA().issue_cert("127.0.0.1").private_key_and_cert_chain_pem.tempfile() as path:
            tls_rate, plain_rate = self.get_node_rate(1, f"--tls-certificate={path}"), self.get_node_rate()
        return {"tls": tls_rate, "plain": plain_rate, "ratio": tls_rate / plain_rate}


def format_number(value):
    return "-" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def list_scenarios(suite_class):
    return [name.removeprefix("measure_") for name in vars(suite_class) if name.startswith("measure_")]


def create_parser(suite_class, description):
    parser, names = argparse.ArgumentParser(description=description), ", ".join(list_scenarios(suite_class))
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"by default all of: {names}")
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    return parser


def run_scenarios(suite, arguments):
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    print(f"{suite.table.region_count} regions; each figure lists its runs")
    for name in arguments.scenarios or list_scenarios(type(suite)):
        with threadpool_limits(1):
            runs = [getattr(suite, f"measure_{name}")() for _ in range(arguments.repeats)]
        keys = dict.fromkeys(itertools.chain(*runs))
        print(
            f"{name}:", *(f"{key}={';'.join(format_number(run.get(key)) for run in runs)}" for key in keys), flush=True
        )


def main():
    arguments = create_parser(Suite, __doc__).parse_args()
    with open_federation() as federation:
        run_scenarios(Suite(federation, arguments.seconds), arguments)


if __name__ == "__main__":
    main()
