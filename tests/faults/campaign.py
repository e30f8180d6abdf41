"""Injects seeded faults into a new local cluster under load, and checks the history.

Usage: python -m tests.faults.campaign --directory DIR --seed N --faults N [--replicated] [--packet-filter]

The seed fixes the order, targets and durations of the faults, but not the interleaving of processes.
"""

import argparse
import itertools
import os
import socket
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from fedrouter.formats.credentials import load_credentials
from tests.faults.checker import print_report
from tests.faults.firm_faults import ClientFaults, RouterFaults
from tests.faults.firms import BASE_MODELS
from tests.faults.processes import ProcessControl, create_trigger_environment
from tests.faults.service_faults import ServiceFaults
from tests.faults.workload import Workload
from tests.support.cluster import run_cluster


def find_marker(marker, paths):
    """Return the files among or below `paths` that contain `marker`."""
    files = (file for path in paths for file in (path, *path.rglob("*")) if file.is_file())
    return [file for file in files if marker.encode() in file.read_bytes()]


def inject_faults(cluster, workload, arguments):
    """Inject `arguments.faults` faults into the service, and as many into routers and clients as fit beside them."""
    options = (cluster, workload, arguments.seed, threading.Lock(), arguments.packet_filter)
    stop_event = threading.Event()

    def run_injector(injector, fault_count=None, chosen_faults=None):
        try:
            for role, kind in chosen_faults or itertools.islice(injector.generate_schedule(), fault_count):
                if stop_event.is_set():
                    break
                injector.inject_fault(role, kind)
                for info in cluster.processes if fault_count else ():
                    assert info.role == "router" or injector.control.is_running(info.name), f"{info.name} has exited"
        except Exception:
            workload.record_anomaly(f"{role}:{kind} did not end: {traceback.format_exc()}")
        stop_event.set()

    with ThreadPoolExecutor() as executor:
        for injector_class in (RouterFaults, ClientFaults):
            executor.submit(run_injector, injector_class(*options))
        run_injector(ServiceFaults(*options), arguments.faults, [entry.split(":") for entry in arguments.only])


def run_campaign(arguments):
    directory = arguments.directory.resolve()
    os.environ.update(create_trigger_environment(directory / "triggers"))
    settings = {"router_count": 2, "worker_count": 2, "dimension": 32, "replicated": arguments.replicated}
    settings |= {"coordinator_count": 3 if arguments.replicated else 2}
    settings |= {"router_arguments": ["--floor-directory", directory / "cluster" / "floors"]}
    with run_cluster(directory / "cluster", BASE_MODELS, **settings) as cluster:
        credentials, routers = load_credentials(cluster.admin_credentials), msgspec.to_builtins(cluster.routers)
        workload = Workload(credentials, routers, directory / "history", arguments.seed)
        control = ProcessControl(cluster.directory)
        for router in cluster.routers:
            control.kill(router.name)
            workload.route_through_proxies(load_credentials(router.credentials)).save(router.credentials)
            control.start(router.name)
        try:
            workload.start(arguments.requests_per_second)
            inject_faults(cluster, workload, arguments)
            workload.finish()
        finally:
            workload.stop()
    # Only the logs of the firms may contain query text.
    private_paths = [*directory.glob("history/client-*/state"), *directory.glob("history/client-*/client.log")]
    for path in find_marker(workload.marker, [directory / "cluster", *private_paths]):
        workload.record_anomaly(f"{path} contains query text")
    assert find_marker(workload.marker, directory.glob("history/client-*/log.parquet")), "the marker was not planted"
    return print_report(directory / "history")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="new directory for the cluster and the history")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=30, help="faults on coordinators and the store")
    parser.add_argument("--only", nargs="+", default=[], metavar="ROLE:KIND", help="these, in place of a random choice")
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--requests-per-second", type=float, default=1000, help="upper limit per routing node")
    parser.add_argument("--packet-filter", action="store_true", help="also partition the store; needs `unshare --net`")
    arguments = parser.parse_args()
    if arguments.packet_filter and [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))]:
        parser.error("--packet-filter changes nftables rules, so run it in a new network namespace")
    sys.exit(not run_campaign(arguments))


if __name__ == "__main__":
    main()
