"""The time from publishing a table until every routing node decides with it.

Each node is a real in-process `Router` with its own directory and connection: it downloads, verifies, persists and
loads the table. A version is its publication time, so a node computes its delay from its own clock.

Without a subcommand, everything runs on this machine. On several machines, run `follow` on the firms' machines and
`publish` once, with synchronized clocks.
"""

import argparse
import contextlib
import json
import logging
import os
import secrets
import tempfile
import threading
import time
from pathlib import Path

import httpx
import numpy as np
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.rounds import workload
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.in_process import Router

CHECK_INTERVAL_SECONDS = 0.02
PAUSE_SECONDS = 3.0
TIMEOUT_SECONDS = 400.0


def run_nodes(credentials, node_count, version_count):
    """Return {version: seconds until each node's first decision with it} for the next `version_count` versions."""
    logging.disable(logging.WARNING)
    delays, deadline = {}, time.monotonic() + TIMEOUT_SECONDS
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        names = [secrets.token_hex(6) for _ in range(node_count)]
        paths = [Path(directory, name) for name in names]
        routers = [
            stack.enter_context(Router(credentials, path, name=path.name, floor_directory=f"{path}-floor"))
            for path in paths
        ]
        query = np.random.default_rng(0).normal(size=routers[0].table.data.header.embedding_space.dimension)
        versions = [router.route(query).table_version for router in routers]
        while len(delays) < version_count or len(set(versions)) > 1:
            if time.monotonic() > deadline:
                raise TimeoutError(f"saw {len(delays)} of version_count={version_count}")
            time.sleep(CHECK_INTERVAL_SECONDS)
            for index, router in enumerate(routers):
                if router.table.version > versions[index]:
                    versions[index] = version = router.route(query).table_version
                    delays.setdefault(version, []).append(time.time() - version / 1000)
        time.sleep(PAUSE_SECONDS)
    return delays


def follow_tables(credentials, node_count, version_count):
    process_count, delays = min(node_count, len(os.sched_getaffinity(0))), {}
    counts = [len(range(index, node_count, process_count)) for index in range(process_count)]
    with workload.create_process_pool(process_count) as executor:
        for future in [executor.submit(run_nodes, credentials, count, version_count) for count in counts]:
            for version, values in future.result().items():
                delays.setdefault(version, []).extend(values)
    return delays


def publish_tables(admin, node_count, version_count):
    """Republish `version_count` times, each time after all nodes have reported the latest version."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for _ in range(version_count):
        while sum(node.state == "current" for node in admin.list_nodes()) < node_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"fewer than node_count={node_count} nodes serve the latest table")
            time.sleep(0.5)
        time.sleep(2 * PAUSE_SECONDS)
        admin.republish_table(admin.list_tables(1)[0].version)


def read_counter(url, name):
    families = text_string_to_metric_families(httpx.get(f"{url}/metrics", trust_env=False).text)
    return sum(sample.value for family in families for sample in family.samples if sample.name == name)


def measure_locally(arguments):
    summaries, cpus = workload.load_summaries(400), sorted(os.sched_getaffinity(0))
    with workload.run_federation(summaries, cpus[:2]) as (cluster, admin, credentials):
        workload.publish_round(admin, credentials, summaries)
        print(f"{arguments.nodes} nodes, table of {admin.list_tables(1)[0].size_bytes} bytes", flush=True)
        os.sched_setaffinity(0, cpus[2:] or cpus)
        names = [f"fedrouter_coordinator_{name}_total" for name in ("snapshot_reads", "requests")]
        names.append("process_cpu_seconds_total")
        start_time, start_values = time.monotonic(), [read_counter(cluster.coordinator_urls[0], name) for name in names]
        threading.Thread(target=publish_tables, args=(admin, arguments.nodes, arguments.versions), daemon=True).start()
        for values in follow_tables(admin.add_node("benchmark"), arguments.nodes, arguments.versions).values():
            print(f"published to served on {len(values)} nodes: {workload.format_latencies(values)}")
        reads, requests, cpu_seconds = (
            read_counter(cluster.coordinator_urls[0], name) - value
            for name, value in zip(names, start_values, strict=True)
        )
        print(
            f"in {time.monotonic() - start_time:.0f} s the coordinator answered {requests:.0f} requests with "
            f"{reads:.0f} shared store reads and {cpu_seconds:.1f} s of CPU time"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subcommand", nargs="?", choices=["follow", "publish"])
    parser.add_argument("--credentials", help="a node's for `follow`, the admin's for `publish`")
    parser.add_argument("--nodes", type=int, default=1000, help="on this machine for `follow`, else in all")
    parser.add_argument("--versions", type=int, default=3)
    arguments = parser.parse_args()
    if arguments.subcommand is None:
        measure_locally(arguments)
    elif arguments.subcommand == "follow":
        print(json.dumps(follow_tables(load_credentials(arguments.credentials), arguments.nodes, arguments.versions)))
    else:
        with AdminClient(load_credentials(arguments.credentials)) as admin:
            publish_tables(admin, arguments.nodes, arguments.versions)


if __name__ == "__main__":
    main()
