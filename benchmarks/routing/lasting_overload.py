"""A one-core node under a multiple of its capacity, open loop, and then at once under a light load.

Every answer is checked, and the audit log is replayed. Busy processes share the node's core, so that one Python process
can overload it. It needs 3 CPUs and a C compiler. See journal/lasting-overload.md.
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import functools
import gc
import itertools
import json
import subprocess
import sys
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

import fedrouter
from benchmarks.pinning import pin_cpus
from benchmarks.routing.federation import TOKEN, open_federation, run_process
from benchmarks.routing.load import SAMPLE_DTYPE, WARM_UP_SECONDS, pin_command, run_load, split_cpus, summarize_samples
from benchmarks.routing.texts import sample_texts
from benchmarks.routing.traffic import TextTraffic, Traffic, sample_queries
from fedrouter.errors import RetryLaterError

_SEED, _SHORT_PHASE_SECONDS, _LIGHT_LOAD_FACTOR, _THREAD_COUNT = 301, 3, 0.25, 512
_METHOD_NAMES = {
    "texts": "route_text",
    "vectors": "route",
    "text_batches": "route_text_batch",
    "vector_batches": "route_batch",
}


class ClientLoad:
    """`run_load` through one routing client, which stays open from one phase to the next."""

    def __init__(self, client, method_name, traffic, get_table_data):
        self._route, self._traffic, self._get_table_data = getattr(client, method_name), traffic, get_table_data
        self._requests = itertools.cycle(
            [(row, traffic.get_query(row), weight) for row, weight in enumerate(traffic.cost_weights.tolist())]
        )
        self._is_async = isinstance(client, fedrouter.AsyncRouterClient)
        self._executor = concurrent.futures.ThreadPoolExecutor(_THREAD_COUNT)
        self.answered_count = 0

    async def run_phase(self, seconds, rate=0, connection_count=0):
        """A blocking client has `_THREAD_COUNT` threads, and the requests that find none free are not sent."""
        samples, tasks, start_time = [], set(), time.monotonic()
        end_time = start_time + WARM_UP_SECONDS + seconds

        async def send_until_end():
            while time.monotonic() < end_time:
                await self._send_request(time.monotonic(), start_time, samples)

        await asyncio.gather(*(send_until_end() for _ in range(0 if rate else connection_count)))
        for index in range(int(rate * (end_time - start_time))):
            if (delay := start_time + index / rate - time.monotonic()) > 0 or index % 64 == 0:
                await asyncio.sleep(delay)
            if self._is_async or len(tasks) < _THREAD_COUNT:
                tasks.add(
                    task := asyncio.create_task(self._send_request(start_time + index / rate, start_time, samples))
                )
                task.add_done_callback(tasks.discard)
        # The next phase starts while these calls are still running.
        return asyncio.create_task(self._summarize_phase(list(tasks), samples, seconds))

    async def _summarize_phase(self, tasks, samples, seconds):
        await asyncio.gather(*tasks)
        return functools.partial(summarize_samples, np.array(samples, SAMPLE_DTYPE), seconds, self._traffic.batch_size)

    async def _send_request(self, scheduled_time, start_time, samples):
        (row, *arguments), status = next(self._requests), 503
        with contextlib.suppress(RetryLaterError):
            call = self._route(*arguments) if self._is_async else self._executor.submit(self._route, *arguments)
            reply, status = await (call if self._is_async else asyncio.wrap_future(call)), 200
            self.answered_count += self._traffic.batch_size
            if not self._traffic.is_right_reply(row, reply, self._get_table_data):
                raise SystemExit("a reply differs from the reference")
        samples.append((scheduled_time - start_time, time.monotonic() - scheduled_time, row, status, 0))


def get_connection_count(traffic):
    return 128 if traffic.batch_size == 1 else 8


async def measure_client(client, load, traffic, arguments):
    await load.run_phase(0, connection_count=1)  # Computes the reference's answers.
    capacity = (await (await load.run_phase(_SHORT_PHASE_SECONDS, 0, get_connection_count(traffic))))()
    rate = capacity["decisions_per_second"] / traffic.batch_size
    overload = await load.run_phase(arguments.seconds, arguments.load_factor * rate)
    recovery = await load.run_phase(_SHORT_PHASE_SECONDS, _LIGHT_LOAD_FACTOR * rate)
    summaries = await recovery, await overload
    await client.aclose() if isinstance(client, fedrouter.AsyncRouterClient) else client.close()
    return capacity, summaries[1](), summaries[0]()


def measure_http(node, traffic, get_table_data, arguments):
    send_load = functools.partial(run_load, node, traffic, get_table_data=get_table_data)
    capacity = send_load(seconds=_SHORT_PHASE_SECONDS, connection_count=get_connection_count(traffic))
    rate, recoveries = capacity["decisions_per_second"] / traffic.batch_size, []
    overload = send_load(
        seconds=arguments.seconds, rate=arguments.load_factor * rate, connection_count=arguments.connections,
        on_end=lambda: recoveries.append(send_load(seconds=_SHORT_PHASE_SECONDS, rate=_LIGHT_LOAD_FACTOR * rate)),
    )  # fmt: skip
    return capacity, overload, recoveries[0]


@contextlib.contextmanager
def measure_peaks(node):
    """Yield the largest sizes in MiB of the worker's and the follower's memory, the audit log, and this process."""
    peaks, stop_event, processes = np.zeros(3, int), threading.Event(), psutil.Process(node.process.pid).children()

    def sample_until_stopped():
        while not stop_event.wait(0.5):
            with contextlib.suppress(FileNotFoundError):
                audit_size = sum(path.stat().st_size for path in (node.data_directory / "audit").iterdir())
                node_size = sum(process.memory_info().rss for process in processes)
                np.maximum(
                    peaks, np.array([node_size, audit_size, psutil.Process().memory_info().rss]) >> 20, out=peaks
                )

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        future = executor.submit(sample_until_stopped)
        try:
            yield peaks
        finally:
            stop_event.set()
        future.result()  # Raises if a process of the node was replaced.


def replay_log(federation, node):
    options = f"--credentials={federation.credentials_path}", f"--data-directory={node.data_directory}", "--json"
    command = sys.executable, "-m", "fedrouter", "audit", "replay", *options
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def run_case(federation, caller, name, traffic, arguments):
    with (
        federation.run_node(1, "--audit-size-mib=1024", python=arguments.python) as node,
        contextlib.ExitStack() as stack,
    ):
        for _ in range(arguments.busy_processes):
            stack.enter_context(run_process(pin_command(node.cpus, [sys.executable, "-c", "while True: pass"])))
        with measure_peaks(node) as peaks:
            if caller == "http":
                phases, answered_count = measure_http(node, traffic, federation.get_table_data, arguments), 0
            else:
                client = (fedrouter.AsyncRouterClient if caller == "async" else fedrouter.RouterClient)(node.url, TOKEN)
                load = ClientLoad(client, _METHOD_NAMES[name], traffic, federation.get_table_data)
                with pin_cpus(split_cpus(1)[1]):
                    phases = uvloop.run(measure_client(client, load, traffic, arguments))
                answered_count = load.answered_count
        report = replay_log(federation, node)
    print(f"{caller} {name}: peak MiB of the node, its audit log and the caller: {peaks.tolist()}")
    for phase, figures in zip(("capacity", "overload", "recovery"), phases, strict=True):
        print(f"  {phase}:", *(f"{key}={value:.0f}" for key, value in figures.items()))
    print(f"  {answered_count=} replayed_count={report['replayed_count']} gaps={report['gaps']}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--texts", type=Path, required=True)
    parser.add_argument("--callers", nargs="+", choices=["http", "async", "blocking"], default=["http", "async"])
    parser.add_argument("--requests", nargs="+", choices=list(_METHOD_NAMES), default=list(_METHOD_NAMES))
    parser.add_argument("--load-factor", type=float, default=3)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--batch-size", type=int, default=256)
    parser.add_argument("--max-text-length", type=int, help="short texts take the most time per byte")
    parser.add_argument("--connections", type=int, default=128, help="of the caller http")
    parser.add_argument("--busy-processes", type=int, default=3)
    parser.add_argument("--python", default=sys.executable, help="the node's interpreter, as of another release")
    arguments = parser.parse_args()
    with open_federation(arguments.texts) as federation:
        texts = sample_texts(arguments.texts, sample_queries(federation.world, 8192, _SEED, "topics"), _SEED)
        texts = [text[: arguments.max_text_length] for text in texts]
        text_traffic = TextTraffic(texts, federation.embedder)
        traffic_by_name = {
            "texts": text_traffic,
            "vectors": Traffic(text_traffic.embeddings),
            "text_batches": TextTraffic(texts, federation.embedder, arguments.batch_size),
            "vector_batches": Traffic(text_traffic.embeddings, "raw", arguments.batch_size),
        }
        gc.freeze()
        gc.set_threshold(100_000)
        for caller, name in itertools.product(arguments.callers, arguments.requests):
            run_case(federation, caller, name, traffic_by_name[name], arguments)


if __name__ == "__main__":
    main()
