"""Every single-machine figure of docs/performance/routing.md. It needs nginx, a C compiler and, for TLS, libssl."""

import argparse
import asyncio
import concurrent.futures
import contextlib
import itertools
import os
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import httpx
import numpy as np
import psutil
import trustme
from threadpoolctl import threadpool_limits

import fedrouter
from benchmarks.pinning import pin_cpus
from benchmarks.routing import failover, peers
from benchmarks.routing.federation import TOKEN, open_federation, run_process, wait_until_ready
from benchmarks.routing.load import BUILD_DIRECTORY, pin_command, run_load, split_cpus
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


def resume_process(process):
    """The supervisor may have replaced `process` already."""
    with contextlib.suppress(psutil.NoSuchProcess):
        process.resume()


def select_latencies(name, figures):
    """Return p50 and p99 in milliseconds, and the count of requests that got no decision if there are any."""
    unserved_count = figures["shed_count"] + figures["failed_count"]
    latencies = {f"{name}_p50": figures["p50_ms"], f"{name}_p99": figures["p99_ms"]}
    return latencies | ({f"{name}_unserved": unserved_count} if unserved_count else {})


class Suite:
    """Each `measure_*` method makes one run of the node and its peers, and returns named figures."""

    def __init__(self, federation, seconds):
        self.federation, self.seconds = federation, seconds
        self.table = fedrouter.RoutingTable(federation.get_table_data(federation.get_latest_version()))
        self.embeddings = sample_embeddings(federation.world, 65536)
        self.traffic = Traffic(self.embeddings)
        self.float_traffic = Traffic(self.embeddings[:16384], "floats")
        self.seeds = itertools.count()

    def load_node(self, node, traffic=None, **arguments):
        arguments |= {
            "seconds": self.seconds,
            "seed": next(self.seeds),
            "get_table_data": self.federation.get_table_data,
        }
        return run_load(node, traffic or self.traffic, **arguments)

    def measure_node_rate(self, worker_count=1, *arguments):
        with self.federation.run_node(worker_count, *arguments) as node:
            return self.load_node(node, connection_count=128 * worker_count)["decisions_per_second"]

    def measure_peer_rate(self, peer_context):
        with peer_context as peer:
            figures = run_load(peer, self.traffic, seconds=self.seconds, connection_count=128 * len(peer.cpus))
        return figures["decisions_per_second"]

    def measure_single(self):
        rate = self.measure_node_rate()
        nginx_rate = self.measure_peer_rate(peers.run_nginx())
        fastapi_rate = self.measure_peer_rate(peers.run_fastapi(self.table))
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
        """On one core, then with a second core for the process that follows the coordinator."""
        return select_latencies("shared", self._load_with_swaps(1)) | select_latencies("two", self._load_with_swaps(2))

    def _load_with_swaps(self, cpu_count):
        """Two new versions per second, each with another price and so with other decisions."""
        stop_event, model = threading.Event(), self.table.models[0]

        def change_prices():
            with pin_cpus(sorted(os.sched_getaffinity(0))[-3:][:1]):
                for factor in itertools.cycle((3.0, 1.0)):
                    if stop_event.wait(0.5) and factor != 1:
                        return
                    self.federation.admin.set_model_price(model, factor)

        with (
            self.federation.run_node(cpus=split_cpus(cpu_count)[0]) as node,
            concurrent.futures.ThreadPoolExecutor() as executor,
        ):
            traffic, future = Traffic(self.embeddings[:16384]), executor.submit(change_prices)
            try:
                return self.load_node(node, traffic, rate=REQUIRED_RATE, connection_count=64, on_end=stop_event.set)
            finally:
                stop_event.set()
                future.result()

    def measure_floats(self):
        with self.federation.run_node() as node:
            peak_rate = self.load_node(node, self.float_traffic)["decisions_per_second"]
            return self.load_node(node, self.float_traffic, rate=REQUIRED_RATE) | {"peak": peak_rate}

    def measure_batch(self):
        kmeans, peak_rate, figures = peers.create_kmeans(self.table), peers.measure_int8_peak(), {}
        arrays = self.table.data.arrays
        for size in (256, 4096):
            with self.federation.run_node() as node:
                traffic = Traffic(self.embeddings, "raw", size)
                rate = self.load_node(node, traffic, connection_count=4)["decisions_per_second"]
            with pin_cpus(node.cpus):
                batches = self.embeddings.reshape(-1, size, self.embeddings.shape[1])
                kmeans_rate, table_rate = (
                    1e6 * size / time_calls(function, batches) for function in (kmeans.predict, self.table.route_batch)
                )
            figures |= {f"http_{size}": rate, f"kmeans_{size}": kmeans_rate, f"ratio_{size}": rate / kmeans_rate}
            figures[f"table_{size}"] = table_rate
        if peak_rate:
            figures["roofline"] = peak_rate / (arrays.region_vectors.size + arrays.feature_vectors.size)
        return figures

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
        counts = [count for count in (1, 2, 4, 8) if count == 1 or 3 * count <= len(os.sched_getaffinity(0))]
        figures = {f"node_{count}": self.measure_node_rate(count) for count in counts}
        nginx_rates = [self.measure_peer_rate(peers.run_nginx(count)) for count in (1, counts[-1])]
        return figures | {
            "linearity": figures[f"node_{counts[-1]}"] / figures["node_1"] / counts[-1],
            "nginx_linearity": nginx_rates[1] / nginx_rates[0] / counts[-1],
        }

    def measure_overload(self):
        """Twice the closed-loop peak, offered open loop on few connections, so that requests are pipelined."""
        with self.federation.run_node() as node:
            peak_rate = self.load_node(node)["decisions_per_second"]
            figures = self.load_node(node, rate=2 * peak_rate, connection_count=32)
            extreme_figures = self.load_node(node, rate=4 * peak_rate, connection_count=32)
            sizes = [child.memory_info().rss for child in psutil.Process(node.process.pid).children()]
        return figures | {
            "goodput_ratio": figures["decisions_per_second"] / peak_rate,
            "goodput_ratio_4x": extreme_figures["decisions_per_second"] / peak_rate,
            "p99_ms_4x": extreme_figures["p99_ms"],
            "shed_p99_ms_4x": extreme_figures.get("shed_p99_ms", 0),
            "rss_mib": max(sizes) / 2**20,
        }

    def measure_failover(self):
        """`AsyncRouterClient` processes at 2,400/s each, four for each TLS node. One node is paused after 5 of 10 s."""
        cpus, authority = sorted(os.sched_getaffinity(0)), trustme.CA()
        node_count = max(2, len(cpus) // 8)
        with contextlib.ExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY)))
            authority.cert_pem.write_to_path(directory / "ca.pem")
            authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(directory / "node.pem")
            (directory / "table").write_bytes(
                self.federation.admin.download_table(self.federation.get_latest_version())
            )
            nodes = [
                stack.enter_context(self.federation.run_node(1, f"--tls-certificate={directory}/node.pem", cpus=[cpu]))
                for cpu in cpus[-node_count:]
            ]
            start_time = time.time() + 8
            command = [
                *(sys.executable, "-m", failover.__name__, "--urls", *(node.url for node in nodes), f"--token={TOKEN}"),
                *(f"--ca-certificate={directory}/ca.pem", f"--table={directory}/table", f"--start-time={start_time}"),
                *(f"--processes={4 * node_count}", f"--rate={9600 * node_count}", "--seconds=10"),
                f"--output={directory}/samples.npy",
            ]
            with run_process(pin_command(cpus[:-node_count], command), stdout=subprocess.DEVNULL) as process:
                time.sleep(start_time + failover.WARM_UP_SECONDS + 5 - time.time())
                for child in psutil.Process(nodes[0].process.pid).children():
                    child.suspend()
                    stack.callback(resume_process, child)
                process.wait()
            times, latencies = np.load(directory / "samples.npy").T
        figures = {"unserved": int((latencies < 0).sum())}
        for name, selection in (("up", times < 4.9), ("paused", times >= 4.9)):
            values = 1000 * np.percentile(latencies[selection & (latencies >= 0)], [50, 99, 99.9])
            figures |= {f"{name}_{key}": value for key, value in zip(("p50", "p99", "p999"), values, strict=True)}
        return figures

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
            tls_rate, plain_rate = self.measure_node_rate(1, f"--tls-certificate={path}"), self.measure_node_rate()
        return {"tls": tls_rate, "plain": plain_rate, "ratio": tls_rate / plain_rate}


def format_range(values):
    def format_number(value):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"

    median, low, high = map(format_number, (statistics.median(values), min(values), max(values)))
    return median if low == high else f"{median}({low}-{high})"


def main():
    names = [
        "single",
        "latency",
        "swaps",
        "floats",
        "batch",
        "calls",
        "clients",
        "workers",
        "overload",
        "failover",
        "restart",
        "tls",
    ]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help=f"by default all of: {', '.join(names)}")
    parser.add_argument("--seconds", type=float, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")
    with open_federation() as federation, threadpool_limits(1):
        suite = Suite(federation, arguments.seconds)
        print(f"{suite.table.region_count} regions; median(min-max) of {arguments.repeats} runs")
        for name in arguments.scenarios or names:
            runs = [getattr(suite, f"measure_{name}")() for _ in range(arguments.repeats)]
            cells = [
                f"{key}={format_range([run[key] for run in runs if key in run])}"
                for key in dict.fromkeys(itertools.chain(*runs))
            ]
            print(f"{name}:", *cells, flush=True)


if __name__ == "__main__":
    main()
