"""One gateway worker under minutes of overload: its answers and memory over time, its recovery, and its usage records.

Usage: python -m benchmarks.gateway.lasting_overload [--workload short --rate 5000]. It needs Linux and 3 cores.

The gateway has a budget and 4,000 keys, and the upstream answers at a model's pace. The loop is open, and every answer
is checked. After the overload, the rate falls to a sixth at once.
"""

import argparse
import contextlib
import gc
import itertools
import json
import resource
import tempfile
import threading
import time
from pathlib import Path

import httpx
import numpy as np
import psutil
import uvloop

from benchmarks.gateway.chats import send_requests, start_server
from benchmarks.gateway.overhead import start_federation, wait_until_idle
from benchmarks.gateway.stores import add_budget
from benchmarks.gateway.traffic import Request, add_keys, create_conversations, create_short_requests
from benchmarks.pinning import pin_cpus
from fedrouter.formats.usage import get_month
from fedrouter.integrations.usage.report import create_report
from tests.support.gateway import format_toml, run_gateway

INTERVAL_SECONDS, RECOVERY_SECONDS = 10, 10


def create_requests(workload):
    """They are sent in rotation."""
    if workload == "chats":
        return create_conversations(8000, 1)
    return [
        Request(number, False, json.dumps({"seed": number} | json.loads(body)).encode(), number % 4000)
        for number, (_, body) in enumerate(create_short_requests(40_000, 1))
    ]


def fetch_call_count(upstream):
    return int(httpx.get(upstream.url, trust_env=False).text)


@contextlib.contextmanager
def print_samples(worker, upstream):
    def print_until_stopped():
        count = fetch_call_count(upstream)
        while not stop_event.wait(INTERVAL_SECONDS):
            rate = -(count - (count := fetch_call_count(upstream))) / INTERVAL_SECONDS
            print(f"calls/s={rate:.0f} rss={worker.memory_info().rss >> 20}MiB sockets={worker.num_fds()}", flush=True)

    stop_event, thread = threading.Event(), threading.Thread(target=print_until_stopped)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def format_latencies(name, latencies_by_index, indices):
    if not (values := [value / 1000 for index, value in latencies_by_index.items() if index in indices]):
        return f"{name}=0"
    return "{}={} (p50={:.0f}ms p99={:.0f}ms)".format(name, len(values), *np.percentile(values, (50, 99)))


def measure_overload(gateway, upstream, workload, rate, seconds):
    (worker,), count, low_rate = psutil.Process(gateway.process.pid).children(), round(rate * seconds), round(rate / 6)
    rates = np.repeat([rate, low_rate], [count, low_rate * RECOVERY_SECONDS])
    requests = list(itertools.islice(itertools.cycle(create_requests(workload)), len(rates)))
    gc.disable()
    with print_samples(worker, upstream):
        added, refusals, _ = uvloop.run(send_requests(httpx.URL(gateway.url).port, requests, rates, True, 1))
    phases = {"overload": range(count), "first second after": range(count, count + low_rate)}
    for name, indices in (phases | {"later": range(count + low_rate, len(rates))}).items():
        print(name, format_latencies("added", added, indices), format_latencies("refused", refusals, indices))
    report = create_report(gateway.data_directory, get_month(time.time())).total
    counts = len(added), fetch_call_count(upstream), report.request_count
    print("answers={} provider_calls={} recorded={}".format(*counts), f"estimated={report.estimated_count}")
    assert len(set(counts)) == 1 and not report.estimated_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--other-source", type=Path, help="src/ of another gateway to run instead.")
    parser.add_argument("--workload", choices=("chats", "short"), default="chats")
    parser.add_argument("--rate", type=float, default=480.0, help="Requests per second.")
    parser.add_argument("--seconds", type=float, default=180.0)
    arguments, cpus = parser.parse_args(), psutil.Process().cpu_affinity()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    environment = arguments.other_source and {"PYTHONPATH": str(arguments.other_source)}
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        _, federation, config = start_federation(stack, directory := Path(name), cpus[:-1])
        with pin_cpus(cpus[1:2]):
            upstream = start_server(stack, "benchmarks.gateway.paced_upstream")
        config["upstreams"] = {model: {"base_url": f"{upstream.url}/v1"} for model in config["upstreams"]}
        with pin_cpus(cpus[-1:]):
            text = format_toml(add_budget(config))
            gateway = stack.enter_context(run_gateway(directory / "gateway", federation, text, environment=environment))
        add_keys(gateway)
        wait_until_idle(gateway.process.pid)
        with pin_cpus(cpus[:1]):
            measure_overload(gateway, upstream, arguments.workload, arguments.rate, arguments.seconds)


if __name__ == "__main__":
    main()
