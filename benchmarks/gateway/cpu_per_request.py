"""The rate and CPU time of 1 KB requests on one core, with a budget and 4,000 keys, by firm store and for nginx.

Usage: python -m benchmarks.gateway.cpu_per_request [--other-source SRC ...]. It needs Linux, nginx and PostgreSQL.

The time is that of all the gateway's processes and threads, without the PostgreSQL server. Every request has labels,
and `turns` continues a conversation, so that the gateway looks it up.
"""

import argparse
import contextlib
import os
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import httpx

from benchmarks.gateway.chats import start_server
from benchmarks.gateway.load import Call, measure_throughput
from benchmarks.gateway.overhead import format_samples, get_cpu_seconds, start_federation, start_nginx, wait_until_idle
from benchmarks.gateway.stores import start_gateways
from benchmarks.gateway.traffic import KEY_COUNT, create_short_requests, create_warm_up_requests
from benchmarks.gateway.upstream import LAST_WORD
from benchmarks.pinning import pin_cpus

# Name -> messages in a request, and connections.
WORKLOADS = {"1 caller": (1, 1), "16 callers": (1, 16), "128 callers": (1, 128), "128 callers, turns": (3, 128)}
# More than a gateway answers in a second, so that no prompt repeats.
_REQUESTS_PER_SECOND = 8000


def create_call(proxy, requests):
    expected_parts = [LAST_WORD.encode(), *[b'"decision_id"'] * hasattr(proxy, "data_directory")]
    return Call(httpx.URL(proxy.url).port, requests, expected_parts)


def warm_up_proxy(proxy):
    call, request_count = create_call(proxy, create_warm_up_requests()), 0
    while request_count < KEY_COUNT:
        request_count += measure_throughput(call, 1)


def measure_closed_loop(proxy, call, seconds, connection_count):
    """The pause lets a gateway move its last records into the store."""
    start_cpu_seconds, start_time = get_cpu_seconds(proxy.process.pid), time.perf_counter()
    request_count = (rate := measure_throughput(call, seconds, connection_count)) * (time.perf_counter() - start_time)
    time.sleep(1.2)
    return {"req/s": rate, "cpu_us": 1e6 * (get_cpu_seconds(proxy.process.pid) - start_cpu_seconds) / request_count}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--other-source", type=Path, nargs="*", default=[], help="src/ of other gateways to compare.")
    parser.add_argument("--minimal-gateway", action="store_true", help="Add one that applies no rule.")
    parser.add_argument("--workloads", nargs="*", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--seconds", type=float, default=3.0)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, cpus = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        port, federation, config = start_federation(stack, directory := Path(name), cpus[1:-1])
        with pin_cpus(cpus[-1:]):
            proxies = {"nginx": start_nginx(stack, directory, port)}
            if arguments.minimal_gateway:
                module, paths = (
                    "benchmarks.alternatives.minimal_gateway",
                    (federation.credentials_path, directory / "minimal"),
                )
                proxies["minimal"] = start_server(stack, module, str(port), *paths)
        proxies |= start_gateways(stack, directory, federation, config, cpus[-1:], cpus[1:-1], arguments.other_source)
        stack.enter_context(pin_cpus(cpus[:1]))
        for proxy in proxies.values():
            wait_until_idle(proxy.process.pid)
            warm_up_proxy(proxy)
        print("median (range)")
        for index, workload in enumerate(arguments.workloads):
            (message_count, connection_count), samples = WORKLOADS[workload], defaultdict(lambda: defaultdict(list))
            for repeat in range(arguments.repeats):
                seconds = arguments.seconds
                requests = create_short_requests(round(seconds * _REQUESTS_PER_SECOND), (index, repeat), message_count)
                for label, proxy in proxies.items():
                    figures = measure_closed_loop(proxy, create_call(proxy, requests), seconds, connection_count)
                    for key, value in figures.items():
                        samples[label][key].append(value)
            for label, figures in samples.items():
                print(workload, label, *(f"{key}={format_samples(v)}" for key, v in figures.items()), flush=True)


if __name__ == "__main__":
    main()
