"""What one gateway worker serves and refuses at a multiple of its capacity, and the memory of large open streams.

Usage: python -m benchmarks.gateway.overload [--factor 3] [--other-source SRC ...]. It needs Linux and 3 cores.

Capacity is the closed-loop rate at 64 connections, measured right before each open-loop run. Rates per CPU second
of the worker do not depend on other load on the machine. Latencies count from the scheduled send time.
"""

import argparse
import asyncio
import contextlib
import resource
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

import httptools
import numpy as np
import psutil
import uvloop

from benchmarks.gateway.load import encode_request, measure_throughput
from benchmarks.gateway.overhead import WORKLOADS, create_targets, start_federation
from tests.support.gateway import format_toml, run_gateway
from tests.support.mock_upstream import encode_chunk, reply_with_events, run_mock_upstream

_MAX_CONNECTION_COUNT = 8000


class _Caller(asyncio.Protocol):
    def __init__(self):
        self._chunks = []
        self.on_body = self._chunks.append
        self._parser = httptools.HttpResponseParser(self)

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self._parser.feed_data(data)

    def connection_lost(self, error):
        self.finish(0, b"")

    def on_message_complete(self):
        body, finish, self.finish = b"".join(self._chunks), self.finish, lambda *_: None
        self._chunks.clear()
        finish(self._parser.get_status_code(), body)


def frame_request(head, body):
    return b"%bcontent-length: %d\r\n\r\n%b" % (head, len(body), body)


async def run_open_loop(call, rate, seconds):
    """Return the pairs of end time and latency by outcome. A request that finds no connection counts as unsent."""
    loop, results, idle_callers, callers, tasks = asyncio.get_running_loop(), defaultdict(list), [], [], set()
    requests, request_count = [frame_request(*request) for request in call.requests], round(rate * seconds)

    def send_request(caller, index):
        def finish(status, body):
            outcome = {200: "served", 503: "refused"}.get(status, "failed")
            if status == 200 and (b'"fallback"' in body or b'"skipped_failing"' in body):
                outcome = "moved"
            results[outcome].append((now := time.perf_counter() - start_time, now - index / rate))
            idle_callers.extend([caller] * bool(status))

        caller.finish = finish
        caller.transport.write(requests[index % len(requests)])

    async def connect_and_send(caller, index):
        await loop.create_connection(lambda: caller, "127.0.0.1", call.port)
        send_request(caller, index)

    start_time = time.perf_counter()
    for index in range(request_count):
        if (delay := start_time + index / rate - time.perf_counter()) > 0 or index % 64 == 0:
            await asyncio.sleep(max(delay, 0))
        if idle_callers:
            send_request(idle_callers.pop(), index)
        elif len(callers) < _MAX_CONNECTION_COUNT:
            callers.append(_Caller())
            tasks.add(loop.create_task(connect_and_send(callers[-1], index)))
        else:
            results["unsent"].append((0, 0))
    while sum(map(len, results.values())) < request_count:
        await asyncio.sleep(0.05)
    for caller in callers:
        caller.transport.close()
    return results


def measure_overload(gateway, call, factor, seconds):
    (worker,) = psutil.Process(gateway.process.pid).children()
    start_cpu, start_time = sum(worker.cpu_times()[:2]), time.perf_counter()
    capacity = measure_throughput(call, 3, 64)
    cpu_capacity = (
        capacity * (time.perf_counter() - start_time) / ((end_cpu := sum(worker.cpu_times()[:2])) - start_cpu)
    )
    results = uvloop.run(run_open_loop(call, factor * capacity, seconds))
    answers = np.array(results["served"] + results["moved"])
    cpu_share = len(answers) / (sum(worker.cpu_times()[:2]) - end_cpu) / cpu_capacity
    figures = f"capacity={capacity:.0f}/s share={(answers[:, 0] < seconds).sum() / seconds / capacity:.2f}"
    figures += f" share_per_cpu_second={cpu_share:.2f} rss={worker.memory_info().rss >> 20}MiB"
    for outcome, pairs in results.items():
        if pairs:
            p50_ms, p99_ms = 1000 * np.percentile(np.array(pairs)[:, 1], (50, 99))
            figures += f" {outcome}={len(pairs)}(p50={p50_ms:.0f}ms,p99={p99_ms:.0f}ms)"
    return figures


async def measure_stream_memory(gateway, stream_count=300, size=2_000_000):
    """Return the MiB by which the worker grows while the streams are open. They arrive one after another."""
    (worker,), writers = psutil.Process(gateway.process.pid).children(), []
    fields = {"model": "auto", "stream": True, "messages": [{"role": "user", "content": "word " * (size // 5)}]}
    request = frame_request(*encode_request("/v1/chat/completions", gateway.token, fields))
    start_size = worker.memory_info().rss
    for _ in range(stream_count):
        reader, writer = await asyncio.open_connection("127.0.0.1", int(gateway.url.rpartition(":")[2]))
        writer.write(request)
        assert b" 200 " in await reader.readline()
        writers.append(writer)
    return (worker.memory_info().rss - start_size) >> 20


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--other-source", type=Path, nargs="*", default=[], help="src/ of other gateways to compare.")
    parser.add_argument("--workloads", nargs="*", choices=WORKLOADS, default=["1 KB", "stream", "300 KB"])
    parser.add_argument("--factor", type=float, default=3)
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    environments = {"gateway": None} | {str(path): {"PYTHONPATH": str(path)} for path in arguments.other_source}
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        port, federation, config = start_federation(stack, Path(directory), psutil.Process().cpu_affinity())

        def start_gateway(name, config):
            path = Path(tempfile.mkdtemp(dir=directory))
            return run_gateway(path, federation, format_toml(config), environment=environments[name])

        for workload in arguments.workloads:
            for name in list(environments) * arguments.repeats:
                with start_gateway(name, config) as gateway:
                    call = create_targets(port, {"gateway": gateway}, *WORKLOADS[workload])["gateway"]
                    measure_throughput(call, 1, 64)
                    print(
                        workload, name, measure_overload(gateway, call, arguments.factor, arguments.seconds), flush=True
                    )
        upstream, model = stack.enter_context(run_mock_upstream()), next(iter(config["upstreams"]))
        upstream.handlers[model] = reply_with_events(encode_chunk(model, "one"), threading.Event())
        for name in environments:
            with start_gateway(name, {"upstreams": {model: {"base_url": upstream.url}}}) as gateway:
                print(name, f"300 streams of 2 MB: {uvloop.run(measure_stream_memory(gateway))} MiB", flush=True)


if __name__ == "__main__":
    main()
