"""Chats and agent loops at a model's pace: CPU time per request against nginx, added latency, and each token's delay.

Usage: python -m benchmarks.gateway.chats [--rate 300 --cores 2]. It needs Linux, nginx, PostgreSQL and 2 more cores.

The loop is open. Requests have 34 KB at the median and up to 400 KB, and 70% stream 200 events in 7 s, so 300 a second
keep 1,500 streams open. The gateway has a budget and 4,000 keys. The added latency is the time from the scheduled send
to the upstream, plus that of the answer's slowest part back. `direct` shows how much of it is the benchmark's own.
"""

import argparse
import asyncio
import contextlib
import gc
import re
import resource
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import httptools
import httpx
import numpy as np
import psutil
import uvloop

from benchmarks.gateway import paced_upstream
from benchmarks.gateway.load import encode_head
from benchmarks.gateway.overhead import format_samples, get_cpu_seconds, start_federation, start_nginx
from benchmarks.gateway.paced_upstream import STAMP_MARK, STAMP_SIZE, get_stamp
from benchmarks.gateway.stores import start_gateways
from benchmarks.gateway.traffic import create_conversations, generate_keys
from benchmarks.pinning import pin_cpus
from fedrouter.http.server.listeners import expand_descriptor_table

_find_receipt = re.compile(rb"#([0-9]+):([0-9]+);").search


class Caller(asyncio.Protocol):
    """`delays` gets the µs for which the oldest event of each read was under way."""

    def __init__(self, delays):
        self._chunks, self._delays, self._reply = [], delays, None
        self.on_body = self._chunks.append
        self._parser = httptools.HttpResponseParser(self)

    def connection_made(self, transport):
        self.transport = transport

    async def fetch_reply(self, content):
        """Return the status, the body and the highest delay of a part."""
        self._reply, self._max_delay = asyncio.get_running_loop().create_future(), 0
        self.transport.write(content)
        return await self._reply

    def data_received(self, data):
        if (index := data.find(STAMP_MARK) + 1) and len(stamp := data[index : index + STAMP_SIZE]) == STAMP_SIZE:
            self._delays.append(delay := get_stamp() - int(stamp))
            self._max_delay = max(self._max_delay, delay)
        self._parser.feed_data(data)

    def connection_lost(self, error):
        if self._reply is not None and not self._reply.done():
            self._reply.set_result((0, b"", 0))

    def on_message_complete(self):
        self._reply.set_result((self._parser.get_status_code(), b"".join(self._chunks), self._max_delay))
        self._chunks.clear()


def check_answer(request, body, is_routed):
    """Return the time at which the upstream got the request."""
    number, arrival_stamp = map(int, _find_receipt(body).groups())
    assert number == request.number, "the answer is another request's"
    assert body.count(STAMP_MARK) == (paced_upstream.EVENT_COUNT if request.is_stream else 1), "an event is missing"
    assert body.endswith(b"data: [DONE]\n\n" if request.is_stream else b"}"), "the answer is incomplete"
    assert (b'"decision_id"' in body) == is_routed
    assert not re.search(rb'"(fallback|skipped_failing)"', body), "a healthy provider was skipped"
    return arrival_stamp


async def send_requests(port, requests, rate, is_routed, seed):
    """Return the added µs of each answer and the µs until each refusal, by index, and the µs of each token's delay.

    `rate` is one number, or one for each request.
    """
    loop, added, delays, refusals, idle_callers = asyncio.get_running_loop(), {}, [], {}, []
    heads = [encode_head("/v1/chat/completions", secret) for secret in generate_keys()[1]]

    async def send_request(index, request, scheduled_stamp):
        while idle_callers and idle_callers[-1].transport.is_closing():
            idle_callers.pop()
        if idle_callers:
            caller = idle_callers.pop()
        else:
            caller = (await loop.create_connection(lambda: Caller(delays), "127.0.0.1", port))[1]
        content = b"%bcontent-length: %d\r\n\r\n%b" % (heads[request.key_index], len(request.body), request.body)
        status, body, max_delay = await caller.fetch_reply(content)
        idle_callers.append(caller)
        if status == 503:
            refusals[index] = get_stamp() - scheduled_stamp
            return
        assert status == 200, (status, body[:300])
        added[index] = check_answer(request, body, is_routed) - scheduled_stamp + max_delay

    stamps = get_stamp() + np.random.default_rng(seed).exponential(1e6 / rate, len(requests)).cumsum().astype(int)
    async with asyncio.TaskGroup() as tasks:
        for index, (request, stamp) in enumerate(zip(requests, stamps.tolist(), strict=True)):
            await asyncio.sleep(max(stamp - get_stamp(), 0) / 1e6)
            tasks.create_task(send_request(index, request, stamp))
    for caller in idle_callers:
        caller.transport.close()
    return added, refusals, delays


def measure_proxy(proxy, requests, rate, seed):
    process = getattr(proxy, "process", None)
    start_seconds = process and get_cpu_seconds(process.pid)
    gc.disable()
    added, refusals, delays = uvloop.run(
        send_requests(httpx.URL(proxy.url).port, requests, rate, hasattr(proxy, "data_directory"), seed)
    )
    gc.enable()
    time.sleep(1.2)  # A gateway moves its last records into the store.
    figures = {"cpu": 1000 * (get_cpu_seconds(process.pid) - start_seconds) / len(added)} if process else {}
    figures |= dict(zip(("added_p50", "added_p99"), np.percentile([*added.values()], (50, 99)) / 1000, strict=True))
    token_names = "token_p50", "token_p99.9", "token_max"
    figures |= dict(zip(token_names, np.percentile(delays, (50, 99.9, 100)) / 1000, strict=True))
    return figures | {"refused": len(refusals)}


def start_server(stack, module, *arguments):
    command = [sys.executable, "-m", module, *arguments]
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    stack.callback(process.terminate)
    port = int(process.stdout.readline())
    return SimpleNamespace(port=port, url=f"http://127.0.0.1:{port}", process=process)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--other-source", type=Path, nargs="*", default=[], help="src/ of other gateways to compare.")
    parser.add_argument("--bare-relay", action="store_true", help="Add a proxy on uvloop that parses nothing.")
    parser.add_argument("--rate", type=float, default=60.0, help="Requests per second.")
    parser.add_argument("--cores", type=int, default=1, help="Of each proxy. A gateway has a worker for each.")
    parser.add_argument("--seconds", type=float, default=20.0)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, cpus = parser.parse_args(), psutil.Process().cpu_affinity()
    proxy_cpus, other_cpus = cpus[-arguments.cores :], cpus[: -arguments.cores]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    expand_descriptor_table(sys.stdout.fileno())
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        _, federation, config = start_federation(stack, directory := Path(name), other_cpus)
        with pin_cpus(other_cpus[1:2]):
            port = start_server(stack, "benchmarks.gateway.paced_upstream").port
        config["upstreams"] = {model: {"base_url": f"http://127.0.0.1:{port}/v1"} for model in config["upstreams"]}
        with pin_cpus(proxy_cpus):
            proxies = {"direct": SimpleNamespace(url=f"http://127.0.0.1:{port}")}
            proxies["nginx"] = start_nginx(stack, directory, port)
            if arguments.bare_relay:
                proxies["bare relay"] = start_server(stack, "benchmarks.alternatives.bare_relay", str(port))
        proxies |= start_gateways(stack, directory, federation, config, proxy_cpus, other_cpus, arguments.other_source)
        stack.enter_context(pin_cpus(cpus[:1]))
        samples = defaultdict(lambda: defaultdict(list))
        for seed in range(arguments.repeats + 1):
            seconds = arguments.seconds if seed else 2
            requests = create_conversations(round(arguments.rate * seconds), seed)
            for label, proxy in proxies.items():
                figures = measure_proxy(proxy, requests, arguments.rate, seed)
                for key, value in figures.items() if seed else ():  # The first run warms up.
                    samples[label][key].append(value)
        print("median (range); CPU time per request and latencies in ms")
        for label, figures in samples.items():
            print(label, *(f"{key}={format_samples(values)}" for key, values in figures.items()))


if __name__ == "__main__":
    main()
