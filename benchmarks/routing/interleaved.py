"""Compares nodes on one core of a busy machine, whose speed varies by 20% from one second to the next.

All nodes are under a closed-loop load, and take turns of 0.1 s while the others are paused. Every reply is checked.
Each node is a variant of `benchmarks.alternatives.audit_commit`.
"""

import argparse
import contextlib
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

import fedrouter
from benchmarks.alternatives.audit_commit import VARIANTS
from benchmarks.routing.breakdown import create_cases
from benchmarks.routing.federation import TOKEN, Federation, open_federation
from benchmarks.routing.load import WARM_UP_SECONDS, run_load

_TURN_SECONDS = 0.1


def start_node(federation, stack, name):
    def get_command(*options):
        command = Federation.get_node_command(federation, *options)
        return [*command[:2], "benchmarks.alternatives.audit_commit", name, "0", *command[3:]]

    federation.get_node_command = get_command
    node = stack.enter_context(federation.run_node(1, f"--blend={federation.blend_path}"))
    with fedrouter.RouterClient(node.url, TOKEN) as client:  # Starts the exploration.
        client.send_feedback(client.route_text("Draft a lease").decision_id, 1, 0)
    return node


def list_processes(node):
    """Include the node's load generators, which poll without sleeping."""
    supervisor = psutil.Process(node.process.pid)
    generators = [child for child in psutil.Process().children() if child.cmdline()[1:2] == [str(node.port)]]
    return [supervisor, *supervisor.children(), *generators]


def send_signal(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def take_turns(nodes, barrier, seconds):
    barrier.wait()
    time.sleep(WARM_UP_SECONDS / 2)
    groups = list(map(list_processes, nodes))
    send_signal(itertools.chain(*groups), signal.SIGSTOP)
    end_time = time.monotonic() + WARM_UP_SECONDS / 2 + seconds
    for group in itertools.cycle(groups):
        send_signal(group, signal.SIGCONT)
        time.sleep(_TURN_SECONDS)
        if time.monotonic() > end_time:
            break
        send_signal(group, signal.SIGSTOP)
    send_signal(itertools.chain(*groups), signal.SIGCONT)
    barrier.wait()


def measure_nodes(federation, nodes, traffic, options, seconds):
    barrier = threading.Barrier(len(nodes) + 1)
    options = options | {"barrier": barrier, "get_table_data": federation.get_table_data}
    with ThreadPoolExecutor(len(nodes)) as executor:
        futures = [executor.submit(run_load, node, traffic, seconds=seconds, **options) for node in nodes]
        take_turns(nodes, barrier, seconds)
    runs = [future.result() for future in futures]
    return [len(nodes) * run["decisions_per_second"] for run in runs]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", nargs="+", choices=VARIANTS)
    parser.add_argument("--texts", type=Path, required=True)
    parser.add_argument("--cases", nargs="+", default=["vectors", "texts"], help="see `breakdown.create_cases`")
    parser.add_argument("--seconds", type=float, default=2.5, help="of each node in each run")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with open_federation(arguments.texts) as federation, contextlib.ExitStack() as stack:
        cases = create_cases(federation, arguments.texts)
        nodes = [start_node(federation, stack, name) for name in arguments.nodes]
        time.sleep(1)
        for case in arguments.cases:
            seconds = arguments.seconds * len(nodes)
            runs = [measure_nodes(federation, nodes, *cases[case], seconds) for _ in range(arguments.repeats)]
            for index, name in enumerate(arguments.nodes):
                print(case, name, *(f"{rates[index]}/s ({rates[index] / rates[0]:.2f})" for rates in runs), flush=True)


if __name__ == "__main__":
    main()
