"""Compares the node's flush of the audit log before each reply with two designs that it does not use.

`no_flush` replies at once, so a power loss takes records. `group` keeps deciding while a thread flushes, and then
writes all replies that the flush covers. It orders only the replies of /v1/route, so it gets no batches.
See journal/bug-power-loss-takes-audit-records.md.
"""

import argparse
import asyncio
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import fedrouter
from benchmarks.routing.federation import Federation, open_federation
from benchmarks.routing.load import BUILD_DIRECTORY, run_load
from benchmarks.routing.suite import REQUIRED_RATE
from benchmarks.routing.traffic import Traffic, sample_embeddings
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.serving.query_queue import QueryQueue


def disable_flush():
    DecisionEngine.flush_records = lambda *arguments: None


def use_group_commit():
    pending_groups, tasks = [], []
    disable_flush()

    async def write_flushed_replies(writer):
        while groups := pending_groups[:]:
            pending_groups.clear()
            await asyncio.to_thread(writer.flush_records, writer.next_sequence - 1)
            for connections, content, ends in groups:
                for connection, start, end in zip(connections, [0, *ends], ends, strict=False):
                    connection.write(content[start:end])
        tasks.clear()

    def queue_replies(queue):
        connections, bodies, queue._connections, queue._bodies = queue._connections, queue._bodies, [], []
        if bodies:
            pending_groups.append((connections, *queue._route_requests(bodies)))
            if not tasks:
                tasks.append(asyncio.create_task(write_flushed_replies(queue._engine.audit_writer)))

    QueryQueue.flush_replies = queue_replies


VARIANTS = {"default": lambda: None, "no_flush": disable_flush, "group": use_group_commit}


def measure_server(federation, traffic, variant, seconds):
    command = sys.executable, "-m", __spec__.name, variant
    federation.get_node_command = lambda *options: [*command, *Federation.get_node_command(federation, *options)[3:]]
    with federation.run_node() as node:
        for rate, connection_count in ((0, 2), (0, 128), (REQUIRED_RATE, 128)):
            options = {"rate": rate, "connection_count": connection_count}
            figures = run_load(node, traffic, seconds=seconds, get_table_data=federation.get_table_data, **options)
            print("server", variant, options, figures, flush=True)
        if variant != "group":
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
    arguments = parser.parse_args()
    BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with open_federation() as federation:
        traffic = Traffic(sample_embeddings(federation.world, 65536), "base64")
        for variant in [*VARIANTS] * arguments.repeats:
            measure_server(federation, traffic, variant, arguments.seconds)
        for thread_count, has_flush in [(1, False), (1, True), (64, True)] * arguments.repeats:
            measure_router(federation, thread_count, has_flush, arguments.seconds)


if __name__ == "__main__":
    if sys.argv[1:2] and sys.argv[1] in VARIANTS:
        from fedrouter.cli.main import main as run_command

        VARIANTS[sys.argv.pop(1)]()
        run_command()
    else:
        main()
