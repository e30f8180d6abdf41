"""Compares the node's flush of the audit log before each reply with designs that it does not use.

`no_flush` replies at once, so a power loss takes records. `blocking` holds the event loop during each flush, as nodes
did up to release 0.3.4. `no_delay` starts the next group right after a slow flush. `appending` preallocates no zeros.
`--flush-ms` simulates a slower disk. See journal/record-log.md.
"""

import argparse
import asyncio
import functools
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import fedrouter
from benchmarks.routing.federation import Federation, open_federation
from benchmarks.routing.load import BUILD_DIRECTORY, run_load
from benchmarks.routing.suite import REQUIRED_RATE
from benchmarks.routing.traffic import Traffic, sample_embeddings
from fedrouter.http.server.protocol import HttpProtocol
from fedrouter.router.audit import writer
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.serving import query_queue
from fedrouter.router.storage import log_files, record_log
from fedrouter.router.storage.record_log import RecordLog


def disable_flush():
    RecordLog.add_callback = lambda log, position, callback: callback()
    DecisionEngine.flush_records = lambda *arguments: None


def block_event_loop():
    RecordLog.add_callback = lambda log, position, callback: callback()


def disable_commit_delay():
    record_log._SLOW_FLUSH_SECONDS = float("inf")


def delay_flushes(seconds):
    flush_file = log_files.flush_file
    log_files.flush_file = lambda *arguments: (flush_file(*arguments), time.sleep(seconds))


def disable_preallocation():
    writer.PREALLOCATION_SIZE = float("inf")


def write_to_sockets():
    """Unlike the transport, `os.write` releases the interpreter's lock. This ignores partial writes and TLS."""

    def open_connection(connection, transport):
        connection_made(connection, transport)
        methods = {name: getattr(transport, name) for name in dir(transport) if not name.startswith("_")}
        write = functools.partial(os.write, transport.get_extra_info("socket").fileno())
        connection._transport = SimpleNamespace(**methods | {"write": write})

    connection_made, HttpProtocol.connection_made = HttpProtocol.connection_made, open_connection


def halve_groups():
    query_queue._MAX_QUEUE_LENGTH = 64


def defer_decisions(is_after_replies):
    """While replies wait for a flush, further requests are only collected."""

    def end_iteration(queue):
        if not queue._waiting_count:
            queue.flush_replies()
        queue._shedder.end_iteration()
        queue._is_end_scheduled = False

    def write_replies(queue, *arguments):
        if is_after_replies:
            asyncio.get_running_loop().call_soon(queue._schedule_iteration_end)
        else:
            queue.flush_replies()
        original_write_replies(queue, *arguments)

    original_write_replies = query_queue.QueryQueue._write_replies
    query_queue.QueryQueue._end_iteration, query_queue.QueryQueue._write_replies = end_iteration, write_replies


VARIANTS = {
    "default": lambda: None,
    "no_flush": disable_flush,
    "blocking": block_event_loop,
    "no_delay": disable_commit_delay,
    "appending": disable_preallocation,
    "socket_writes": write_to_sockets,
    "small_groups": halve_groups,
    "deferred": functools.partial(defer_decisions, False),
    "deferred_after_replies": functools.partial(defer_decisions, True),
}


def measure_server(federation, traffic, variant, seconds, flush_ms):
    command = sys.executable, "-m", __spec__.name, variant, str(flush_ms)
    federation.get_node_command = lambda *options: [*command, *Federation.get_node_command(federation, *options)[3:]]
    with federation.run_node() as node:
        for rate, connection_count in ((0, 2), (0, 128), (0, 1024), (REQUIRED_RATE // 2, 128)):
            options = {"rate": rate, "connection_count": connection_count}
            figures = run_load(node, traffic, seconds=seconds, get_table_data=federation.get_table_data, **options)
            print("server", variant, options, figures, flush=True)
        batches = Traffic(sample_embeddings(federation.world, 65536), "raw")
        print("batches", variant, run_load(node, batches, seconds=1, connection_count=4), flush=True)


def measure_router(federation, thread_count, has_flush, seconds):
    embedding = sample_embeddings(federation.world, 1024)[0]

    def route_queries(end_time):
        decision_count = 0
        while time.monotonic() < end_time:
            router.route(embedding)
            decision_count += 1
        return decision_count

    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        fedrouter.Router(federation.credentials_path, f"{directory}/data", floor_directory=directory) as router,
        ThreadPoolExecutor(thread_count) as executor,
    ):
        if not has_flush:
            router.flush_decision = lambda decision: decision
        rate = sum(executor.map(route_queries, [time.monotonic() + seconds] * thread_count)) / seconds
    print(f"Router {thread_count=} {has_flush=}: {rate:.0f} decisions/s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--flush-ms", type=float, default=0)
    arguments = parser.parse_args()
    BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open_federation() as federation:
        traffic = Traffic(sample_embeddings(federation.world, 65536), "base64")
        for variant in [*VARIANTS] * arguments.repeats:
            measure_server(federation, traffic, variant, arguments.seconds, arguments.flush_ms)
        for thread_count, has_flush in [(1, False), (1, True), (64, True)] * arguments.repeats:
            measure_router(federation, thread_count, has_flush, arguments.seconds)


if __name__ == "__main__":
    if sys.argv[1:2] and sys.argv[1] in VARIANTS:
        from fedrouter.cli.main import main as run_command

        VARIANTS[sys.argv.pop(1)]()
        if flush_ms := float(sys.argv.pop(1)):
            delay_flushes(flush_ms / 1000)
        run_command()
    else:
        main()
