"""Records a history on the machines of a deployment, while faults are injected by any other means.

Usage: python -m tests.faults.deployment --cluster-file FILE --history-directory DIR COMMAND ...

FILE has the keys `admin_credentials` and `routers` of cluster.json; node_requests.py has a node's further keys. The
federation must have no firms, the models a, b and c, and the embedding space of `provider.create_embedding_space`.
`rounds`, `routing` and `clients` run until SIGTERM; stop `rounds` last. docs/guarantees.md has the procedure.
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

from fedrouter.formats.credentials import load_credentials
from tests.faults.firms import ALL_MODELS, ClientFirm, create_queries, wait_for_uploads
from tests.faults.history import HistoryWriter, load_history
from tests.faults.node_files import save_query_blend
from tests.faults.node_state import record_node_state
from tests.faults.provider import create_embedding_space
from tests.faults.routing_load import RoutingLoad, RoutingLoadSettings
from tests.faults.workload import MARKER, RECOVERY_TIMEOUT_SECONDS, Workload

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
    """Run the operator, the raw firms and two clients. Write DIR/NAME.json for each client on another machine."""
    workload = Workload(admin_credentials, nodes, arguments.history_directory, arguments.seed, arguments.remote_firms)
    context, ports = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), itertools.count(arguments.first_port)
    if arguments.remote_firms:
        context.load_cert_chain(arguments.tls_certificate, arguments.tls_key)
    for credentials in workload.remote_credentials:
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
    np.save(directory / "queries.npy", create_queries(arguments.dimension))
    settings = RoutingLoadSettings(
        directory, nodes, ALL_MODELS, arguments.requests_per_second, arguments.processes,
        admin_credentials.ca_certificate, MARKER, tuple(arguments.targets), arguments.client_index,
    )  # fmt: skip
    with RoutingLoad(settings):
        wait_for_sigterm()


def run_clients(arguments, nodes, admin_credentials):
    """Upload in every round. The command may be killed and started again; DIR must not lose writes."""
    writer, stop_event = HistoryWriter(arguments.history_directory), threading.Event()
    space = create_embedding_space(arguments.dimension)
    firms = [
        ClientFirm(
            credentials, writer.directory / credentials.name, space, MARKER, writer,
            secrets.randbits(64), arguments.state_directory / credentials.name,
        )
        for credentials in map(load_credentials, arguments.credentials)
    ]  # fmt: skip

    def run_client(firm):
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


def write_blend(arguments, nodes, admin_credentials):
    """Write the blend of every node that has a `blend_path`. Do this on its machine and on that of `rounds`."""
    for path in {node["blend_path"] for node in nodes if "blend_path" in node}:
        save_query_blend(create_queries(arguments.dimension), create_embedding_space(arguments.dimension), path)


def read_node_state(arguments, nodes, admin_credentials):
    """Record the audit log and the feedback of a stopped node."""
    history, writer = load_history(arguments.rounds_directory), HistoryWriter(arguments.history_directory)
    record_node_state(arguments.name, arguments.data_directories, history, writer)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster-file", type=Path, required=True)
    parser.add_argument("--history-directory", type=Path, required=True)
    parser.add_argument("--dimension", type=int, default=256)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, function):
        subparser = subparsers.add_parser(name, help=function.__doc__)
        subparser.set_defaults(function=function)
        return subparser.add_argument

    add_command("blend", write_blend)
    add_argument = add_command("rounds", run_rounds)
    add_argument("--seed", type=int, default=0)
    add_argument("--remote-firms", nargs="+", default=[], help="their uploads pass through this machine")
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
