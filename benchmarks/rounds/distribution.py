"""The time from a publication until every routing node has it.

Most nodes are simulated: they use the product's transport and protocol, each on its own connection, and stop the clock
when a table or its delta has arrived. Each of `--real-nodes` is a `Router` in its own process, which also verifies,
persists and loads the table, and stops the clock at its first decision. Thousands of those would measure the CPUs.

A version is its publication time, so each node computes its delay from its own clock. Without a subcommand, everything
runs on this machine. On several machines with synchronized clocks, run `prepare` once, then `follow` on the firms'
machines and `publish` beside a coordinator, and then `report` on the files of both.
"""

import argparse
import dataclasses
import json
import logging
import os
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.rounds import workload
from benchmarks.rounds.rounds import probe_until
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import RetryLaterError
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.messages import NodeState, PollReply, TablePoll
from fedrouter.formats.table import decode_table
from fedrouter.http.poll_reply import decode_poll_reply
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.router.in_process import Router

CHECK_INTERVAL_SECONDS = 0.02
# With over 100, their threads contend for the interpreter lock for tens of seconds after a publication.
NODES_PER_PROCESS = 25
PAUSE_SECONDS = 4.0
TIMEOUT_SECONDS = 90.0
# Adding one of these models to the pool tells the nodes what to do.
RECONNECT_MODEL = "benchmark-reconnect"
STOP_MODEL = "benchmark-finished"

_DECODE_LOCK = threading.Lock()


def decode_once(response, proofs):
    """Return a reply, or the proof of a table. `proofs` lets the nodes of a process decode each table once."""
    with _DECODE_LOCK:
        if (key := response.content[-256:]) not in proofs:
            if isinstance(reply := decode_poll_reply(response), PollReply) or not reply:
                return reply
            proofs[key] = decode_table(reply)[1]
        return proofs[key]


def simulate_node(credentials, name, proofs, record_version):
    """Poll until STOP_MODEL arrives."""
    connection, proof, log, wait_seconds = CoordinatorConnection(credentials, retry_seconds=0), None, ChangeLog(), 0.0
    while True:
        has_table, digest = proof is not None, log.compute_prefix_digests()[-1]
        node = NodeState(node_id=name, change_digest=digest, is_starting=not has_table, has_table=has_table)
        try:
            poll = TablePoll(name, proof, wait_seconds, node)
            response = connection.send_request("POST", "/v1/tables/poll", poll, timeout_seconds=wait_seconds + 10)
        except RetryLaterError:
            wait_seconds = 0.0
            time.sleep(np.random.uniform(0.25, 1))
            continue
        old_proof, wait_seconds = proof, 10.0
        if isinstance(reply := decode_once(response, proofs), PollReply):
            log, proof = log.extend(reply.changes), proof if reply.delta is None else reply.delta.proof
            if reply.delta is not None and reply.delta.models[-1].name == STOP_MODEL:
                return
            if reply.delta is not None and reply.delta.models[-1].name == RECONNECT_MODEL:
                connection.close()
                connection, wait_seconds = CoordinatorConnection(credentials, retry_seconds=0), 0.0
        elif reply:
            proof = reply
        if old_proof not in (None, proof):
            record_version(proof.version)


def run_simulated_nodes(credentials, node_count):
    """Return [kind, version, seconds] for each node and new version, until STOP_MODEL joins the pool."""
    delays, proofs = [], {}

    def record_version(version):
        delays.append(["simulated", version, time.time() - version / 1000])

    CoordinatorConnection(credentials).close()  # Loads the certificates once.
    with ThreadPoolExecutor(node_count) as executor:
        names = [os.urandom(6).hex() for _ in range(node_count)]
        list(executor.map(lambda name: simulate_node(credentials, name, proofs, record_version), names))
    return delays


def run_real_node(credentials):
    """Return the same as `run_simulated_nodes`."""
    logging.disable(logging.WARNING)
    with (
        tempfile.TemporaryDirectory() as directory,
        Router(
            credentials, Path(directory, "data"), floor_directory=directory, timeout_seconds=TIMEOUT_SECONDS
        ) as router,
    ):
        query = np.random.default_rng(0).normal(size=router.table.embedding_space.dimension)
        version, delays = router.route(query).table_version, []
        while STOP_MODEL not in router.table.models:
            time.sleep(CHECK_INTERVAL_SECONDS)
            if (new_version := router.route(query).table_version) > version:
                version = new_version
                delays.append(["real", version, time.time() - version / 1000])
    return delays


def follow_tables(credentials, arguments):
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # As in `router serve`.
    simulated_count = arguments.nodes - arguments.real_nodes
    process_count = -(-simulated_count // NODES_PER_PROCESS)
    counts = [len(range(index, simulated_count, process_count)) for index in range(process_count)]
    with workload.create_process_pool(process_count + arguments.real_nodes) as executor:
        futures = [executor.submit(run_simulated_nodes, credentials, count) for count in counts]
        futures += [executor.submit(run_real_node, credentials) for _ in range(arguments.real_nodes)]
        return [delay for future in futures for delay in future.result()]


def wait_until_current(admin, node_count):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        # Listing the nodes occupies a coordinator, so it stays out of the first seconds after a publication.
        time.sleep(PAUSE_SECONDS)
        current_count = sum(node.state == "current" and node.poll_age_seconds < 15 for node in admin.list_nodes())
        print(f"{time.strftime('%X')} current_count={current_count}", file=sys.stderr)
        if current_count >= node_count:
            return
        if time.monotonic() > deadline:
            raise TimeoutError(f"fewer than node_count={node_count} nodes have the latest table")


def measure_reconnection(admin, upload_url):
    """Print the latency of repeated uploads, before and after all simulated nodes open a new connection."""
    summary = dataclasses.replace(workload.load_summaries(2)[0], firm_id=f"probe-{os.urandom(4).hex()}")
    firm, round_id = admin.add_firm(summary.firm_id, 1), admin.open_round().round_id
    content = workload.encode_upload(summary, round_id)

    def connect_and_upload(urls):
        with CoordinatorConnection(msgspec.structs.replace(firm, coordinator_urls=urls)) as new_connection:
            workload.send_upload(new_connection, round_id, content)

    with CoordinatorConnection(firm) as connection, ThreadPoolExecutor() as executor:
        probes = {
            "open connection": partial(workload.send_upload, connection, round_id, content),
            "new connection": partial(connect_and_upload, firm.coordinator_urls),
        }
        if upload_url:
            probes["new connection to --upload-url"] = partial(connect_and_upload, (upload_url,))
        for phase in ("warm-up", "idle", "reconnecting"):
            if phase == "reconnecting":
                admin.add_model(RECONNECT_MODEL)
            stop_event = threading.Event()
            threading.Timer(PAUSE_SECONDS, stop_event.set).start()
            results = executor.map(partial(probe_until, stop_event, rate=7), probes.values())
            for name, latencies in zip(probes, results, strict=True):
                print(f"uploads, {phase}, {name}: {workload.format_latencies(latencies)}", file=sys.stderr)
    admin.cancel_round()
    admin.retire_model(RECONNECT_MODEL)


def publish_tables(admin, arguments, paused_pid):
    """Return the scenario of each published version. `admin` must not use the coordinator with `paused_pid`."""
    model, scenarios = admin.list_models()[0].name, {}

    def publish_table(scenario, publish):
        wait_until_current(admin, arguments.nodes)
        time.sleep(PAUSE_SECONDS)
        scenarios[publish()] = scenario

    def change_price():
        return admin.set_model_price(model, np.random.uniform(0.5, 2)).table_version

    def republish_other_round():
        latest, *earlier = admin.list_tables(1000)
        source = next(record for record in earlier if record.cause == "round" and record.round_id != latest.round_id)
        return admin.republish_table(source.version).version

    def publish_during_pause(scenario, publish):
        if paused_pid:
            publish_table(
                f"{scenario}, one coordinator paused", lambda: os.kill(paused_pid, signal.SIGSTOP) or publish()
            )
            wait_until_current(admin, arguments.nodes)
            os.kill(paused_pid, signal.SIGCONT)
        wait_until_current(admin, arguments.nodes)

    try:
        for _ in range(arguments.versions):
            publish_table("new table", republish_other_round)
            publish_table("price change", change_price)
            publish_during_pause("price change", change_price)
            # This also spreads the nodes over all coordinators again.
            measure_reconnection(admin, arguments.upload_url)
        publish_during_pause("new table", republish_other_round)
    finally:
        if paused_pid:
            os.kill(paused_pid, signal.SIGCONT)
        admin.add_model(STOP_MODEL)
        time.sleep(3 * PAUSE_SECONDS)
        admin.retire_model(STOP_MODEL)
    return scenarios


def print_report(scenarios, delays):
    for version, scenario in scenarios.items():
        for kind in ("simulated", "real"):
            values = [seconds for *key, seconds in delays if key == [kind, int(version)]]
            print(f"{scenario}, {len(values)} {kind} nodes: {workload.format_latencies(values)}")


def prepare_tables(admin, credentials, summaries):
    """Publish two rounds, the second without one firm, so that their estimates differ."""
    for participants in (summaries, summaries[1:]):
        report = workload.publish_round(admin, credentials, participants)
        seconds, table = (report.finished_ms - report.sealed_ms) / 1000, admin.list_tables(1)[0]
        print(f"seal to published {seconds:.1f} s; {table.region_count} regions, {table.size_bytes} bytes", flush=True)


def measure_locally(arguments):
    summaries, cpus = workload.load_summaries(arguments.firms), sorted(os.sched_getaffinity(0))
    with workload.run_federation(summaries, cpus[:3], coordinator_count=3) as (cluster, admin, credentials):
        prepare_tables(admin, credentials, summaries)
        os.sched_setaffinity(0, cpus[3:] or cpus)
        first_only = msgspec.structs.replace(admin.credentials, coordinator_urls=tuple(cluster.coordinator_urls[:1]))
        with AdminClient(first_only) as publisher, ThreadPoolExecutor(1) as executor:
            scenarios = executor.submit(publish_tables, publisher, arguments, cluster.get_process("coordinator-2").pid)
            delays = follow_tables(admin.add_node("benchmark"), arguments)
        print_report(scenarios.result(), delays)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subcommand", nargs="?", choices=["prepare", "follow", "publish", "report"])
    parser.add_argument("files", nargs="*", type=Path, help="for `report`: the output of `publish`, then of `follow`")
    parser.add_argument("--credentials", help="a node's for `follow`, else the admin's")
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--nodes", type=int, default=1000, help="on this machine for `follow`, else in all")
    parser.add_argument("--real-nodes", type=int, default=2, help="on this machine")
    parser.add_argument("--versions", type=int, default=3)
    parser.add_argument("--pause-pid", type=int, help="for `publish`: a coordinator on this machine to pause")
    parser.add_argument("--upload-url", help="for `publish`: a coordinator that no node uses")
    arguments = parser.parse_args()
    if arguments.subcommand is None:
        measure_locally(arguments)
    elif arguments.subcommand == "prepare":
        summaries = workload.load_summaries(arguments.firms)
        with workload.join_federation(summaries, arguments.credentials) as (_, admin, credentials):
            prepare_tables(admin, credentials, summaries)
    elif arguments.subcommand == "follow":
        print(json.dumps(follow_tables(load_credentials(arguments.credentials), arguments)))
    elif arguments.subcommand == "publish":
        with AdminClient(load_credentials(arguments.credentials)) as admin:
            print(json.dumps(publish_tables(admin, arguments, arguments.pause_pid)))
    else:
        scenarios, *outputs = (json.loads(path.read_text()) for path in arguments.files)
        print_report(scenarios, [delay for delays in outputs for delay in delays])


if __name__ == "__main__":
    main()
