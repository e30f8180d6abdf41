"""Designs that the routing node does not use. See journal/routing-workers.md and journal/routing-latency.md.

`reuse_port` lets the kernel assign connections to workers. `polling` keeps a worker awake after each request.
`unconditional_slices` gives batches a slice in every iteration, and needs --texts. See journal/routing-text.md.
"""

import argparse
import os
import socket
import sys
import time
from pathlib import Path

from benchmarks.routing.federation import Federation, open_federation
from benchmarks.routing.suite import REQUIRED_RATE, Suite
from benchmarks.routing.text import TextSuite

POLLING_SECONDS = 0.0004


def use_reuse_port():
    from fedrouter.http.server import listeners

    def bind_listeners(host, port, count):
        result = []
        for _ in range(count):
            result.append(listeners.Listener(fileno=socket.create_server((host, port), reuse_port=True).detach()))
            result[-1].worker_index, result[-1].connection_counts, port = 0, [0], result[-1].getsockname()[1]
        return result

    listeners.bind_listeners = bind_listeners


def use_polling():
    from fedrouter.router.serving.query_queue import QueryQueue

    end_iteration = QueryQueue._end_iteration

    def end_iteration_and_poll(queue):
        end_iteration(queue)
        if time.perf_counter() < queue._start_time + POLLING_SECONDS:
            queue._schedule_iteration_end()

    QueryQueue._end_iteration = end_iteration_and_poll


def use_unconditional_slices():
    from fedrouter.router.serving import batches

    batches._CREDIT_FACTOR = 0


VARIANTS = {
    "default": lambda: None,
    "reuse_port": use_reuse_port,
    "polling": use_polling,
    "unconditional_slices": use_unconditional_slices,
}


def select_variant(federation, variant):
    federation.get_node_command = lambda *arguments: [
        *(sys.executable, "-m", __spec__.name, variant),
        *Federation.get_node_command(federation, *arguments)[3:],
    ]


def measure_variant(suite, variant, worker_count, rate, connection_count):
    select_variant(suite.federation, variant)
    with suite.federation.run_node(worker_count) as node:
        figures = suite.load_node(node, rate=rate, connection_count=connection_count)
    print(f"{variant} x{worker_count}:", *(figures[key] for key in ("p50_ms", "p99_ms", "shed_count")), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--texts", type=Path, help="compare the slices of batches instead of the other variants")
    parser.set_defaults(baseline_python=None)
    arguments = parser.parse_args()
    if arguments.texts:
        with open_federation(arguments.texts) as federation:
            suite = TextSuite(federation, arguments)
            for variant in ["default", "unconditional_slices"] * arguments.repeats:
                select_variant(federation, variant)
                print(variant, {key: value for key, value in suite.measure_latency().items() if "batches" in key})
        return
    worker_count = min(4, len(os.sched_getaffinity(0)) // 3)
    print("p50 and p99 in ms, and refused requests")
    with open_federation() as federation:
        suite = Suite(federation, arguments.seconds)
        for variant in ["default", "polling"] * arguments.repeats:
            measure_variant(suite, variant, 1, REQUIRED_RATE, 64)
        for variant in ["default", "reuse_port"] * arguments.repeats:
            measure_variant(suite, variant, worker_count, 150_000 * worker_count, 2 * worker_count)


if __name__ == "__main__":
    if sys.argv[1:2] and sys.argv[1] in VARIANTS:
        from fedrouter.cli.main import main as run_command

        VARIANTS[sys.argv.pop(1)]()
        run_command()
    else:
        main()
