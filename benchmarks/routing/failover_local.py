"""Failover over loopback: TLS nodes and `AsyncRouterClient` processes, each on its own CPU, through several faults."""

import argparse
import contextlib
import multiprocessing
import os
import signal
import tempfile
import time
from pathlib import Path

import psutil
import trustme

from benchmarks.routing.failover import Load, merge_results, print_interval, print_stored_grades
from benchmarks.routing.federation import TOKEN, open_federation
from benchmarks.routing.load import BUILD_DIRECTORY
from benchmarks.routing.peers import run_nginx
from fedrouter.formats.files import write_file_atomically
from fedrouter.router.feedback.files import list_feedback_files

_START_DELAY_SECONDS = 4
# Each event comes this long after its phase begins, so the requests that it interrupts count in that phase.
_EVENT_DELAY_SECONDS = 0.5
_BLEND_DELAY_SECONDS = 0.3


def send_signal(node, number):
    """Signal the supervisor first, so that it replaces no worker."""
    supervisor = psutil.Process(node.process.pid)
    for process in [supervisor, *supervisor.children()]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def measure_phases(federation, nodes, load, phases):
    """`phases` has the name, the seconds and the event of each phase. The first node fails."""
    with multiprocessing.Pool(len(load.cpus)) as pool:
        phase_time = time.time() + _START_DELAY_SECONDS
        results = load.start_processes(pool, phase_time)
        for _, seconds, event in phases:
            time.sleep(max(0, phase_time + _EVENT_DELAY_SECONDS - time.time()))
            phase_time += seconds
            if event == "publish":
                federation.admin.republish_table(load.min_version)
                if load.blend:  # As a firm's client does after each table, while the nodes still prepare that.
                    time.sleep(_BLEND_DELAY_SECONDS)
                    write_file_atomically(load.blend, load.blend.read_bytes())
            elif event:
                send_signal(nodes[0], event)
        histogram, graded_ids = merge_results(results.get())
    if graded_ids:
        print_stored_grades([path for node in nodes for path in list_feedback_files(node.data_directory)], graded_ids)
    start_seconds = 0
    for name, seconds, _ in phases:
        print_interval(name, histogram, start_seconds, start_seconds + seconds, load.batch_size)
        start_seconds += seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=10, help="the other CPUs run clients")
    parser.add_argument("--rate", type=float, default=300_000, help="decisions per second")
    parser.add_argument("--batch-size", type=int, default=1)
    parser.add_argument("--texts", type=Path, help="send these texts to nodes with a blend, and grade every tenth")
    parser.add_argument("--seconds", type=int, default=5, help="of each phase")
    parser.add_argument("--control", action="store_true", help="first measure the C generator on nginx and the nodes")
    arguments = parser.parse_args()
    events = {"steady": None, "paused": signal.SIGSTOP, "resumed": signal.SIGCONT, "new table": "publish"}
    phases = [("cold start", 1, None)]
    phases += [(name, arguments.seconds, event) for name, event in (events | {"killed": signal.SIGKILL}).items()]
    cpus, authority = sorted(os.sched_getaffinity(0)), trustme.CA()
    with open_federation(arguments.texts) as federation, contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY)))
        authority.cert_pem.write_to_path(directory / "ca.pem")
        authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(directory / "node.pem")
        (directory / "table").write_bytes(federation.admin.download_table(federation.get_latest_version()))
        options = [f"--tls-certificate={directory}/node.pem"]
        options += [f"--blend={federation.blend_path}"] if arguments.texts else []
        keywords = {"texts": arguments.texts, "blend": federation.blend_path, "feedback_interval": 10}
        nodes = [stack.enter_context(federation.run_node(1, *options, cpus=[cpu])) for cpu in cpus[-arguments.nodes :]]
        stack.callback(send_signal, nodes[0], signal.SIGKILL)  # A paused node would ignore SIGTERM.

        def measure_load(urls, phases, is_control):
            load = Load(
                urls, TOKEN, directory / "ca.pem", directory / "table", cpus[: -arguments.nodes], arguments.rate,
                sum(seconds for _, seconds, _ in phases), arguments.batch_size, is_control=is_control,
                **(keywords if arguments.texts else {}),
            )  # fmt: skip
            measure_phases(federation, nodes, load, phases)

        if arguments.control:
            with run_nginx(arguments.nodes) as peer:
                measure_load(
                    [f"http://127.0.0.1:{peer.port}"] * len(nodes), [("C, nginx", arguments.seconds, None)], True
                )
            measure_load([node.url for node in nodes], [("C, nodes", arguments.seconds, None)], True)
        measure_load([node.url for node in nodes], phases, False)


if __name__ == "__main__":
    main()
