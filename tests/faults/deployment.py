"""Records a history on the machines of a deployment, while faults are injected by any other means.

Usage: python -m tests.faults.deployment --cluster-file FILE --history-directory DIR COMMAND ...

FILE has the keys `admin_credentials` and `routers` of cluster.json; node_requests.py has a node's further keys. The
federation must have no firms, the models of `firms.LARGE_POOL`, and the first of --embedders. `rounds`, `routing`,
`clients` and `closed-loop` run until SIGTERM; stop `rounds` last. On SIGUSR1, `rounds` removes a firm, replaces a
token, retires a model and lowers a price. Send it SIGUSR2 before a restore of the store and again after the recovery.
README.md in this directory has the procedure.
"""

import argparse
import itertools
import json
import random
import secrets
import signal
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from fedrouter.embedders import resolve_embedder
from fedrouter.formats.credentials import load_credentials
from tests.faults.closed_loop import run_closed_loop
from tests.faults.firms import ALL_MODELS, MARKER, QUERY_COUNT, ClientFirm, create_texts, wait_for_uploads
from tests.faults.history import HistoryWriter, load_history
from tests.faults.node_files import create_initial_blend
from tests.faults.node_state import record_node_state
from tests.faults.routing_load import RoutingLoad, RoutingLoadSettings
from tests.faults.workload import RAW_FIRM_COUNT, RECOVERY_TIMEOUT_SECONDS, Workload

# Per attempt of the last client of a machine.
_ERASURE_PROBABILITY = 0.02


def wait_for_sigterm():
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print("started", flush=True)
    try:
        while True:
            time.sleep(1)
    except KeyboardInterrupt:
        return


def run_rounds(arguments, nodes, admin_credentials):
    """Run the operator, the raw firms and two clients. Write DIR/NAME.json for each remote firm and node."""
    options = arguments.remote_firms, list(map(resolve_embedder, arguments.embedders)), arguments.raw_firms
    workload = Workload(
        admin_credentials, nodes, arguments.history_directory, arguments.seed, *options, is_extended=True
    )
    signal.signal(signal.SIGUSR1, lambda *arguments: workload.make_permanent_change())
    signal.signal(signal.SIGUSR2, lambda *arguments: workload.set_store_restored(not workload.is_store_restored))
    context, ports = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), itertools.count(arguments.first_port)
    if arguments.remote_firms or arguments.remote_nodes:
        context.load_cert_chain(arguments.tls_certificate, arguments.tls_key)
    for credentials in (*workload.remote_credentials, *map(workload.admin.add_node, arguments.remote_nodes)):
        credentials = workload.route_through_proxies(credentials, lambda: (arguments.host, next(ports), context))
        credentials.save(arguments.history_directory / f"{credentials.name}.json")
    try:
        workload.start()
        wait_for_sigterm()
        workload.wait_for_recovery()
        workload.finish()
    finally:
        workload.stop()


def run_routing(arguments, nodes, admin_credentials):
    """Send requests to the targets, which no other machine may have, and through the clients to all nodes."""
    directory = HistoryWriter(arguments.history_directory).directory
    np.save(directory / "queries.npy", create_texts(QUERY_COUNT, MARKER))
    settings = RoutingLoadSettings(
        directory, nodes, ALL_MODELS, arguments.requests_per_second, arguments.processes,
        admin_credentials.ca_certificate, MARKER, tuple(arguments.targets), arguments.client_index,
    )  # fmt: skip
    with RoutingLoad(settings):
        wait_for_sigterm()


def run_clients(arguments, nodes, admin_credentials):
    """Upload in every round. The command may be killed and started again; DIR must not lose writes."""
    writer, stop_event = HistoryWriter(arguments.history_directory), threading.Event()
    firms = [
        ClientFirm(
            credentials, writer.directory / credentials.name, None, MARKER, writer,
            secrets.randbits(64), arguments.state_directory / credentials.name,
        )
        for credentials in map(load_credentials, arguments.credentials)
    ]  # fmt: skip

    def run_client(firm):
        firm.may_be_unconfirmed = arguments.confirm_ledgers
        while not stop_event.wait(0.3):
            if firm is firms[-1] and firm.success_count and random.random() < _ERASURE_PROBABILITY:
                firm.request_erasure()
            firm.upload_log()
        firm.record_state()

    with ThreadPoolExecutor(len(firms)) as executor:
        results = executor.map(run_client, firms)
        try:
            wait_for_sigterm()
            wait_for_uploads(firms, RECOVERY_TIMEOUT_SECONDS)
        finally:
            stop_event.set()
        list(results)


def run_firm(arguments, nodes, admin_credentials):
    """Run the remote firm `closed-loop`. Start it again after a power loss; DIR must not lose writes."""
    credentials, writer = load_credentials(arguments.credentials), HistoryWriter(arguments.history_directory)
    with run_closed_loop(credentials, admin_credentials, arguments.state_directory, writer):
        wait_for_sigterm()


def write_blend(arguments, nodes, admin_credentials):
    """Write the blend of every node that has a `blend_path`. Do this on its machine and on that of `rounds`."""
    spec = resolve_embedder(arguments.embedders[0])
    for path in {node["blend_path"] for node in nodes if "blend_path" in node}:
        create_initial_blend(spec.dimension, spec).save(path)


def read_node_state(arguments, nodes, admin_credentials):
    """Record the audit log and the feedback of a stopped node."""
    history, writer = load_history(arguments.rounds_directory), HistoryWriter(arguments.history_directory)
    record_node_state(arguments.name, arguments.data_directories, history, writer)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--history-directory", type=Path, required=True)
    parser.add_argument("--embedders", nargs=2, help="for `blend` and `rounds`: two models with 256 dimensions")
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, function):
        subparser = subparsers.add_parser(name, help=function.__doc__)
        subparser.set_defaults(function=function)
        return subparser.add_argument

    add_command("blend", write_blend)
    add_argument = add_command("rounds", run_rounds)
    add_argument("--seed", type=int, default=0)
    add_argument("--raw-firms", type=int, default=RAW_FIRM_COUNT)
    add_argument("--remote-firms", nargs="+", default=[], help="their uploads pass through this machine")
    add_argument("--remote-nodes", nargs="+", default=[], help="likewise their polls, which a run with restores needs")
    add_argument("--host", help="the name under which remote firms reach this machine")
    add_argument("--first-port", type=int, default=9000)
    add_argument("--tls-certificate", help="for --host, signed by the federation's CA")
    add_argument("--tls-key")
    add_argument = add_command("routing", run_routing)
    add_argument("--targets", nargs="+", default=[], help="names of nodes; by default all")
    add_argument("--requests-per-second", type=float, default=2000, help="upper limit per target")
    add_argument("--processes", type=int, default=1)
    add_argument("--client-index", type=int, default=0, help="unique among the machines")
    add_argument = add_command("clients", run_clients)
    add_argument("--credentials", nargs="+", required=True, help="files that `rounds` has written")
    add_argument("--confirm-ledgers", action="store_true", help="for a run in which the store is restored")
    add_argument("--state-directory", type=Path, required=True)
    add_argument = add_command("closed-loop", run_firm)
    add_argument("--credentials", required=True, help="the file that `rounds` has written")
    add_argument("--state-directory", type=Path, required=True)
    add_argument = add_command("node-state", read_node_state)
    add_argument("--name", required=True)
    add_argument("--rounds-directory", type=Path, required=True, help="a copy of the finished history of `rounds`")
    add_argument("--data-directories", type=Path, nargs="+", required=True, help="with those that the node has lost")
    arguments = parser.parse_args()
    cluster = json.loads(arguments.cluster_file.read_text())
    arguments.function(arguments, cluster["routers"], load_credentials(cluster["admin_credentials"]))


if __name__ == "__main__":
    main()
