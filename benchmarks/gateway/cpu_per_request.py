"""The CPU time of a chat request in a gateway, by firm store, with and without a budget.

Usage: python -m benchmarks.gateway.cpu_per_request [--other-source SRC ...]. It needs Linux and PostgreSQL.

The time is that of all the gateway's processes and threads, without the PostgreSQL server. Every request has labels,
and `turns` continues a conversation, so that the gateway looks it up.
"""

import argparse
import contextlib
import functools
import itertools
import os
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import httpx
import psutil

from benchmarks.gateway.load import Call, encode_request, measure_throughput
from benchmarks.gateway.overhead import format_samples, sample_texts, start_federation
from benchmarks.gateway.upstream import LAST_WORD
from tests.support.cluster import wait_until
from tests.support.gateway import format_toml, run_gateway
from tests.support.postgres import run_postgres_server

# Name -> messages in a request, and connections.
WORKLOADS = {"1 caller": (1, 1), "128 callers": (1, 128), "128 callers, turns": (3, 128)}


def create_call(gateway, message_count):
    requests = []
    for seed in range(2000):
        texts = sample_texts(message_count, 1000 // message_count, seed)
        messages = [{"role": ("user", "assistant")[index % 2], "content": text} for index, text in enumerate(texts)]
        labels = {"client": f"client {seed % 50}", "matter": f"matter {seed % 200}"}
        body = {"model": "auto", "messages": messages, "fedrouter": labels}
        requests.append(encode_request("/v1/chat/completions", gateway.token, body))
    return Call(httpx.URL(gateway.url).port, requests, [LAST_WORD.encode(), b'"decision_id"'])


def get_cpu_seconds(gateway):
    process = psutil.Process(gateway.process.pid)
    return sum(sum(entry.cpu_times()[:2]) for entry in (process, *process.children(recursive=True)))


def is_idle(gateway):
    """A new gateway compiles its kernels in the background."""
    start_seconds = get_cpu_seconds(gateway)
    time.sleep(1)
    return get_cpu_seconds(gateway) - start_seconds < 0.05


def measure_cpu_microseconds(gateway, call, seconds, connection_count):
    """The pause lets the gateway move its last records into the store."""
    start_cpu_seconds, start_time = get_cpu_seconds(gateway), time.perf_counter()
    request_count = measure_throughput(call, seconds, connection_count) * (time.perf_counter() - start_time)
    time.sleep(1.2)
    return 1e6 * (get_cpu_seconds(gateway) - start_cpu_seconds) / request_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--other-source", type=Path, nargs="*", default=[], help="src/ of other gateways to compare.")
    parser.add_argument("--workloads", nargs="*", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--seconds", type=float, default=3.0)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, cpus = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        _, federation, config = start_federation(stack, directory := Path(name), cpus[:-1])
        postgres = stack.enter_context(run_postgres_server(Path(stack.enter_context(tempfile.TemporaryDirectory()))))
        for upstream in config["upstreams"].values():
            upstream |= {"input_price": 1, "output_price": 4}
        variants = [
            ("SQLite", None),
            ("PostgreSQL", None),
            *((path.parent.name, path) for path in arguments.other_source),
        ]
        gateways = {}
        for (label, source), budget in itertools.product(variants, ({}, {"monthly_budget": 1e6})):
            settings = config | budget | ({"store_url": postgres.create_database()} if label == "PostgreSQL" else {})
            (path := directory / f"gateway-{len(gateways)}").mkdir()
            environment = source and {"PYTHONPATH": str(source)}
            context = run_gateway(path, federation, format_toml(settings), environment=environment)
            gateways[label + ", budget" * bool(budget)] = stack.enter_context(context)
        for gateway in gateways.values():
            wait_until(functools.partial(is_idle, gateway), timeout_seconds=300)
            for process in psutil.Process(gateway.process.pid).children():
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, cpus[-1:])
        print("CPU µs per request: median (range)")
        for workload in arguments.workloads:
            message_count, connection_count = WORKLOADS[workload]
            calls, samples = (
                {label: create_call(gateway, message_count) for label, gateway in gateways.items()},
                defaultdict(list),
            )
            for call in calls.values():
                measure_throughput(call, 0.5, connection_count)
            for _, (label, gateway) in itertools.product(range(arguments.repeats), gateways.items()):
                samples[label].append(
                    measure_cpu_microseconds(gateway, calls[label], arguments.seconds, connection_count)
                )
            for label, values in samples.items():
                print(f"{workload:20} {label:24} {format_samples(values)}", flush=True)


if __name__ == "__main__":
    main()
