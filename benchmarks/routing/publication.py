"""Latency around publications: busy nodes with a blend, and one `AsyncRouterClient` that sends batches of texts.

Each node has one CPU, and the client the remaining ones. Batches let one client process load several nodes.
"""

import argparse
import contextlib
import os
import sys
import tempfile
from pathlib import Path

from benchmarks.routing.failover import Load
from benchmarks.routing.failover_local import measure_phases
from benchmarks.routing.federation import TOKEN, open_federation
from benchmarks.routing.load import BUILD_DIRECTORY
from fedrouter.router.audit.reader import find_start_time_ms
from fedrouter.router.audit.segments import list_segments


def print_switch_times(nodes, first_version):
    """From the audit logs: when each node first decided with each new table, whose version is its time."""
    segment_lists = [(node.data_directory, list_segments(node.data_directory)) for node in nodes]
    for version in sorted(
        {entry.table_version for _, segments in segment_lists for entry in segments} - {first_version}
    ):
        times = [
            find_start_time_ms(directory, [entry for entry in segments if entry.table_version >= version])
            for directory, segments in segment_lists
        ]
        if all(times):
            print(f"first switch after {min(times) - version} ms, last {max(times) - min(times)} ms later")
        else:
            print(f"{times.count(0)} nodes had not switched at the end")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--texts", type=Path, required=True)
    parser.add_argument("--models", type=int, help="by default the pool has 14")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--rate", type=float, default=70_000, help="decisions per second")
    parser.add_argument("--batch-size", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=8, help="of each phase")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--python", default=sys.executable, help="the nodes' interpreter, as of another release")
    arguments, cpus = parser.parse_args(), sorted(os.sched_getaffinity(0))
    phases = [("cold start", 2, None), ("steady", arguments.seconds, None)]
    phases += [("new table", arguments.seconds, "publish")] * arguments.repeats
    with open_federation(arguments.texts, arguments.models) as federation, contextlib.ExitStack() as stack:
        table_path = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY)), "table")
        table_path.write_bytes(federation.admin.download_table(federation.get_latest_version()))
        option = f"--blend={federation.blend_path}"
        nodes = [
            stack.enter_context(federation.run_node(1, option, cpus=[cpu], python=arguments.python))
            for cpu in cpus[: arguments.nodes]
        ]
        load = Load(
            [node.url for node in nodes], TOKEN, None, table_path, cpus[arguments.nodes :], arguments.rate,
            sum(seconds for _, seconds, _ in phases), arguments.batch_size, texts=arguments.texts,
            blend=federation.blend_path,
        )  # fmt: skip
        measure_phases(federation, nodes, load, phases)
        print_switch_times(nodes, load.min_version)


if __name__ == "__main__":
    main()
