"""Injects seeded faults into a new local cluster under load, and checks the history.

Usage: python -m tests.faults.campaign --directory DIR --seed N --faults N [OPTION ...]

The seed fixes the order, targets and durations of the faults, but not the interleaving of processes.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import socket
import ssl
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from fedrouter.cluster.info import ProcessInfo, load_cluster_info
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.ports import allocate_port
from fedrouter.cluster.processes import poll_until
from fedrouter.cluster.store.certificates import CertificateAuthority
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from tests.faults.checker import find_missing_activity, print_report
from tests.faults.client_faults import ClientFaults, IdleClientFaults
from tests.faults.closed_loop import run_closed_loop
from tests.faults.closed_loop_traffic import FIRM_NAME
from tests.faults.file_systems import mount_data_directories, mount_file_system
from tests.faults.firms import ALL_MODELS, BASE_MODELS, LARGE_POOL, MARKER, find_marker
from tests.faults.history import load_history
from tests.faults.node_faults import RouterFaults
from tests.faults.node_files import create_initial_blend
from tests.faults.node_state import record_node_state
from tests.faults.processes import ProcessControl, create_trigger_environment
from tests.faults.provider import create_embedding_space, start_provider
from tests.faults.routing_load import RoutingLoad, RoutingLoadSettings
from tests.faults.service_faults import ServiceFaults
from tests.faults.workload import RAW_FIRM_COUNT, RECOVERY_TIMEOUT_SECONDS, Workload
from tests.support.cluster import run_cluster
from tests.support.embedder import get_test_model_directory, get_test_spec

DIMENSION = 32
EXPLORATION_RATE = 0.02
# These are counted from the final state.
_FINAL_ACTIVITY_NAMES = {"published_rounds", "refused_rounds", "audit_records", "billed_answers"}
_FINAL_ACTIVITY_NAMES |= {"judge_grades", "refreshed_blends"}


def configure_nodes(cluster, embedder_spec=None):
    """Add a gateway and an application with a `Router` to cluster.json, and return all nodes.

    router-0 has the default options. router-1 explores and has a blend, the gateway explores, and the application
    has a blend. With an embedder, another application has the LiteLLM plug-in, and router-0 rotates its audit log.
    All of this applies from the next start.
    """
    directory, nodes = Path(cluster.directory), msgspec.to_builtins(cluster.routers)
    cluster, token = load_cluster_info(directory), cluster.routers[0].token
    blend_paths = {name: str(directory / f"{name}.blend") for name in ("router-1", "application")}
    for path in blend_paths.values():
        create_initial_blend(DIMENSION, embedder_spec).save(path)
    nodes[1] |= {"exploration_rate": EXPLORATION_RATE, "blend_path": blend_paths["router-1"]}
    cluster.get_process("router-1").argv += [
        f"--exploration-rate={EXPLORATION_RATE}",
        f"--blend={blend_paths['router-1']}",
    ]
    if embedder_spec:
        nodes[0] |= {"audit_size_mib": 1}
        cluster.get_process("router-0").argv += ["--audit-size-mib=1"]
    for kind in ("gateway", "application", *["plugin"] * bool(embedder_spec)):
        port, credentials_path = allocate_port(directory), directory / "credentials" / f"{kind}.json"
        with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
            admin.add_node(kind).save(credentials_path)
        if kind == "gateway":
            argv = [*FEDROUTER_COMMAND, "gateway", "serve", "--config", directory / "gateway.toml", "--workers", 2]
            argv += ["--credentials", credentials_path, "--data-directory", directory / kind, "--port", port]
            argv += ["--token-file", directory / "credentials" / "router-token"]
            options = {"exploration_rate": EXPLORATION_RATE}
        else:
            options = {"blend_path": blend_paths[kind]} if kind in blend_paths else {}
            argv = [sys.executable, "-m", "tests.faults.application", credentials_path, directory / kind]
            argv += ["127.0.0.1", port, token, json.dumps(options | {"floor_directory": str(directory / "floors")})]
        if kind == "plugin":
            argv, options = [*argv, directory / "gateway.toml"], {"kind": "gateway", "is_plugin": True}
        paths = {"data_directory": str(directory / kind), "log_path": str(directory / "logs" / f"{kind}.log")}
        cluster.processes.append(
            ProcessInfo(name=kind, role="router", argv=list(map(str, argv)), ports=[port], **paths)
        )
        url = f"http://127.0.0.1:{port}"
        nodes.append({"name": kind, "kind": kind, "url": url, "token": token, "credentials": str(credentials_path)})
        nodes[-1] |= options
    cluster.save()
    return nodes


def enable_tls(cluster, nodes):
    """Restart the coordinators with TLS, which the servers and the gateway use from their next start.

    Return the changed ClusterInfo, and the `listener` of a RecordingProxy.
    """
    directory, authority = Path(cluster.directory), CertificateAuthority()
    paths = directory / "tls-certificate.pem", directory / "tls-key.pem"
    for path, content in zip(paths, authority.issue_certificate("test", ["127.0.0.1"], is_client=False), strict=True):
        path.write_bytes(content)
    cluster, control = load_cluster_info(directory), ProcessControl(directory)
    cluster.coordinator_urls = [url.replace("http:", "https:") for url in cluster.coordinator_urls]
    fields = {"coordinator_urls": tuple(cluster.coordinator_urls), "ca_certificate": authority.certificate.decode()}
    for path in (cluster.admin_credentials, *(node["credentials"] for node in nodes)):
        msgspec.structs.replace(load_credentials(path), **fields).save(path)
    coordinator_names = [info.name for info in cluster.get_processes("coordinator")]
    tls_nodes = [node for node in nodes if node.get("kind") != "application" and not node.get("is_plugin")]
    for node in tls_nodes:
        node["url"] = node["url"].replace("http:", "https:")
    for name in (*coordinator_names, *(node["name"] for node in tls_nodes)):
        cluster.get_process(name).argv += [f"--tls-certificate={paths[0]}", f"--tls-key={paths[1]}"]
    cluster.save()
    control.kill(*coordinator_names)
    for name in coordinator_names:
        control.start(name)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*paths)
    return cluster, ("127.0.0.1", 0, context)


def inject_faults(cluster, workload, arguments):
    """Inject `arguments.faults` faults into the service, and as many into routers and clients as fit beside them."""
    options = (cluster, workload, arguments.seed, threading.Lock(), arguments.packet_filter)
    stop_event = threading.Event()

    def run_injector(injector, fault_count=None):
        roles = {role for role, _ in injector.list_faults()}
        chosen_faults = [entry.split(":") for entry in arguments.only if entry.split(":")[0] in roles]
        if not fault_count:
            chosen_faults = chosen_faults and itertools.cycle(chosen_faults)
        try:
            for role, kind, *node_names in chosen_faults or itertools.islice(injector.generate_schedule(), fault_count):
                if stop_event.is_set():
                    break
                injector.inject_fault(role, kind, *node_names)
                for info in cluster.processes if fault_count else ():
                    assert info.role == "router" or injector.control.is_running(info.name), f"{info.name} has exited"
        except Exception:
            workload.record_anomaly(f"{role}:{kind} did not end: {traceback.format_exc()}")
        stop_event.set()

    with ThreadPoolExecutor() as executor:
        for injector_class in (RouterFaults, ClientFaults, IdleClientFaults):
            executor.submit(run_injector, injector_class(*options))
        run_injector(ServiceFaults(*options), arguments.faults)


def has_enough_activity(workload):
    """Return whether the counts of `check_activity` that depend on the machine's speed have reached their minima."""
    try:
        history = load_history(workload.writer.directory)
    except msgspec.DecodeError:  # Another process is appending an event.
        return False
    has_refused_round = any(entry.state == "refused" for entry in workload.admin.list_rounds())
    return has_refused_round and find_missing_activity(history).keys() <= _FINAL_ACTIVITY_NAMES


def run_campaign(arguments, mounts):
    """The file systems stay mounted until the ExitStack `mounts` closes."""
    directory = arguments.directory.resolve()
    random.seed(arguments.seed)
    os.environ.update(create_trigger_environment(directory / "triggers"))
    os.environ["XDG_STATE_HOME"] = str(directory / "operator")
    embedders = [get_test_spec(seed=seed) for seed in range(2)] if arguments.text or arguments.extended else []
    settings = {"router_count": 2, "worker_count": 2, "replicated": arguments.replicated}
    settings |= {"coordinator_count": 3 if arguments.replicated else 2}
    if embedders:
        settings |= {"embedder": str(get_test_model_directory(0))}
    else:
        settings |= {"dimension": DIMENSION, "embedding_space": create_embedding_space(DIMENSION).name}
    floor_directory = directory / "cluster" / "floors"
    settings |= {"router_arguments": ["--floor-directory", floor_directory]}
    with run_cluster(directory / "cluster", LARGE_POOL if embedders else BASE_MODELS, **settings) as cluster:
        if arguments.file_systems:
            stop_cluster(cluster.directory)
            mount_data_directories(cluster, mounts)
            for name in ("gateway", "application", *["plugin"] * bool(embedders)):
                mounts.enter_context(mount_file_system(directory / "cluster" / name))
            cluster = start_cluster(cluster.directory)
        nodes, control = configure_nodes(cluster, *embedders[:1]), ProcessControl(cluster.directory)
        cluster, listener = enable_tls(cluster, nodes) if arguments.tls else (cluster, None)
        admin_credentials = load_credentials(cluster.admin_credentials)
        workload = Workload(
            admin_credentials, nodes, directory / "history", arguments.seed, [FIRM_NAME] * arguments.extended,
            embedders, arguments.raw_firms, arguments.extended, lambda: listener,
        )  # fmt: skip
        if arguments.file_systems:
            for path in [firm.state_directory for firm in workload.client_firms] + [directory / FIRM_NAME]:
                mounts.enter_context(mount_file_system(path))
        config_path = control.directory / "gateway.toml"
        options = {"floor_directory": str(floor_directory), "exploration_rate": EXPLORATION_RATE}
        provider = start_provider(workload.queries, config_path, **options)
        for node in nodes:
            control.kill(node["name"])
            workload.route_through_proxies(load_credentials(node["credentials"])).save(node["credentials"])
            control.start(node["name"])
        try:
            workload.start()
            rate = arguments.requests_per_second
            with contextlib.ExitStack() as stack:
                for credentials in map(workload.route_through_proxies, workload.remote_credentials):
                    options = credentials, admin_credentials, directory, workload.writer
                    stack.enter_context(run_closed_loop(*options, simulates_power_loss=True))
                options = {"ca_certificate": admin_credentials.ca_certificate, "marker": MARKER}
                load_settings = RoutingLoadSettings(directory / "history", nodes, ALL_MODELS, rate, **options)
                stack.enter_context(RoutingLoad(load_settings))
                workload.waits_for_clients = not arguments.short_rounds
                inject_faults(cluster, workload, arguments)
                workload.wait_for_recovery()
                poll_until(lambda: has_enough_activity(workload), RECOVERY_TIMEOUT_SECONDS, interval_seconds=2)
            workload.finish()
        finally:
            workload.stop()
            provider.close()
    history = load_history(directory / "history")
    for node in nodes:
        record_node_state(node["name"], control.list_disks(node["name"]), history, workload.writer)
    # Only the logs of the firms may contain query text.
    private_paths = [*directory.glob("history/client-*/state"), *directory.glob("history/client-*/client.log")]
    for path in find_marker(MARKER, [directory / "cluster", *private_paths]):
        workload.record_anomaly(f"{path} contains query text")
    assert find_marker(MARKER, directory.glob("history/client-*/log.parquet")), "the marker was not planted"
    return print_report(directory / "history")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="new directory for the cluster and the history")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=30, help="faults on coordinators and the store")
    parser.add_argument("--only", nargs="+", default=[], metavar="ROLE:KIND[:NODE]", help="in place of a random choice")
    parser.add_argument("--text", action="store_true", help="texts, 14 models and an embedder that changes")
    parser.add_argument("--extended", action="store_true", help="--text, and a firm with a judge, budgets and erasures")
    parser.add_argument("--tls", action="store_true", help="on the coordinators, the servers and the gateway")
    parser.add_argument("--short-rounds", action="store_true", help="none waits for a client that is fast enough")
    parser.add_argument("--raw-firms", type=int, default=RAW_FIRM_COUNT)
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--requests-per-second", type=float, default=1000, help="upper limit per routing node")
    parser.add_argument("--packet-filter", action="store_true", help="also partition the store; needs `unshare --net`")
    parser.add_argument("--file-systems", action="store_true", help="real power losses and full disks; needs root")
    arguments = parser.parse_args()
    if arguments.packet_filter and [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))]:
        parser.error("--packet-filter changes nftables rules, so run it in a new network namespace")
    with contextlib.ExitStack() as mounts:
        sys.exit(not run_campaign(arguments, mounts))


if __name__ == "__main__":
    main()
