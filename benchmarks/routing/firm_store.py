"""What a shared firm store costs a routing node, how far its audit log lags, and how long firm-wide commands take.

Two nodes of one federation get the same paced batches in turn. One has the store, and the other is a lone node.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import httpx
import numpy as np
import psutil
import psycopg

from fedrouter import RouterClient
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.processes import poll_until
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.router.audit.records import get_record_dtype
from fedrouter.simulation.world import create_world

BATCHES_PER_SECOND = 50
CLIENT_COUNT = 100


def run_command(*arguments):
    """Return the wall time and the result."""
    start_time = time.monotonic()
    output = subprocess.run([*FEDROUTER_COMMAND, *map(str, arguments), "--json"], stdout=subprocess.PIPE, check=True)
    return time.monotonic() - start_time, json.loads(output.stdout)


@contextlib.contextmanager
def run_node(router, directory, *arguments):
    """Yield a client of a new node, its process, and the seconds until it was ready."""
    start_time, options = time.monotonic(), [f"--credentials={router.credentials}", f"--data-directory={directory}"]
    command = [*FEDROUTER_COMMAND, "router", "serve", "--port=0", "--json", f"--name={directory.name}", *options]
    with subprocess.Popen([*command, *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            url = json.loads(process.stdout.readline())["url"]
            assert poll_until(lambda: httpx.get(f"{url}/readyz", trust_env=False, timeout=60).is_success, 120)
            with RouterClient([url], (directory / "token").read_text()) as client:
                yield client, psutil.Process(process.pid), time.monotonic() - start_time
        finally:
            process.terminate()


def get_cpu_seconds(process):
    return sum(sum(member.cpu_times()[:2]) for member in (process, *process.children()))


def measure_node(client, process, rng, shape, seconds, count_stored_records=None):
    """Return the node's CPU share, and the largest age of an answered decision that the store lacked."""
    start_time, cpu_seconds, answer_times, max_lag = time.monotonic(), get_cpu_seconds(process), [], 0.0
    first_count = count_stored_records() if count_stored_records else 0
    for index in range(int(seconds * BATCHES_PER_SECOND)):
        time.sleep(max(0.0, start_time + index / BATCHES_PER_SECOND - time.monotonic()))
        client.route_batch(rng.standard_normal(shape, np.float32), client=f"client-{index % CLIENT_COUNT}")
        answer_times.append(time.monotonic())
        if count_stored_records and index % 5 == 0:
            stored_batch_count = (count_stored_records() - first_count) // shape[0]
            max_lag = max(max_lag, time.monotonic() - answer_times[min(stored_batch_count, index)])
    time.sleep(2)
    return (get_cpu_seconds(process) - cpu_seconds) / seconds, max_lag


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[300, 30_000], help="decisions per second")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    arguments, world = parser.parse_args(), create_world(firm_count=4)
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        (config_path := (directory := Path(name)) / "gateway.toml").write_text(
            f'[upstreams."{world.models[0]}"]\nbase_url = "http://127.0.0.1:9/v1"\n'  # It gets no request.
        )
        cluster = start_cluster(
            directory / "cluster", world.models, router_count=0, gateway_count=1, gateway_config=config_path
        )
        stack.callback(stop_cluster, cluster.directory)
        with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
            firms = admin.add_firms({f"firm-{index}": 1000 for index in range(4)})
            admin.open_round()
            for index, firm in enumerate(firms.values()):
                upload_log(world.get_log(index, row_count=20_000), firm, directory / firm.name)
            admin.close_round()
        router, store_option = cluster.gateways[0], f"--store-url={cluster.store_url}"
        lone_node = stack.enter_context(run_node(router, directory / "lone"))
        shared_node = stack.enter_context(run_node(router, directory / "shared", store_option))
        connection = stack.enter_context(psycopg.connect(cluster.store_url, autocommit=True))
        record_size = get_record_dtype(256, len(world.models)).itemsize

        def count_stored_records():
            return (
                int(connection.execute("SELECT coalesce(sum(size), 0) FROM audit_segments").fetchone()[0])
                // record_size
            )

        poll_until(lambda: connection.execute("SELECT to_regclass('audit_segments')").fetchone()[0], 10)
        for rate in arguments.rates:
            rng, shape = np.random.default_rng(rate), (rate // BATCHES_PER_SECOND, 256)
            for _ in range(arguments.repeats):
                lone_share, _ = measure_node(*lone_node[:2], rng, shape, arguments.seconds)
                share, lag = measure_node(*shared_node[:2], rng, shape, arguments.seconds, count_stored_records)
                print(f"{rate}/s: cores lone={lone_share:.3f} shared={share:.3f}, largest lag={lag:.2f} s", flush=True)
        record_count = count_stored_records()
        durations = [run_command("router", verb, world.models[0], store_option)[0] for verb in ("block", "unblock") * 3]
        print(f"block or unblock: median={statistics.median(durations):.2f} s, max={max(durations):.2f} s")
        seconds, report = run_command("audit", "replay", f"--credentials={router.credentials}", store_option)
        assert report["replayed_count"] == record_count
        print(f"replay of {record_count} records: {seconds:.1f} s")
        seconds, report = run_command("client", "erase", "--client=client-1", "--unattributed=keep", store_option)
        print(f"erasure of {report['audit_record_count']} of them: {seconds:.1f} s")
        psutil.Process(cluster.get_process("coordinator-0").pid).terminate()
        with run_node(router, directory / "new", store_option) as (*_, start_seconds):
            print(f"start of a new node: {start_seconds:.1f} s during an outage, {lone_node[2]:.1f} s as a lone node")


if __name__ == "__main__":
    main()
