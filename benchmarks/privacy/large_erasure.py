"""Erases one client with millions of decisions from a shared firm store, while its node routes and takes grades.

Prints the command's duration and peak memory, the node's memory, the latency of the other traffic, and each warning.
"""

import argparse
import collections
import json
import random
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil

from fedrouter import RouterClient
from fedrouter.client.uploader import upload_log
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.processes import poll_until
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.errors import FedRouterError
from fedrouter.firm_store import usage
from fedrouter.firm_store.controls import wait_for_nodes
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.formats.usage import UsageRecord
from tests.support.logs import create_legal_questions

BATCH_ROW_COUNT, MODELS = 5000, ["small", "large"]


class Traffic:
    """Texts have a digest each, which an erasure must keep. Vectors of a lower `dimension` need less disk."""

    def __init__(self, client, dimension):
        self.client, self.dimension = client, dimension
        self.rng, self.generator = np.random.default_rng(0), random.Random(0)

    def route_rows(self, row_count, **labels):
        if self.dimension:
            return self.client.route_batch(self.rng.standard_normal((row_count, self.dimension), np.float32), **labels)
        return self.client.route_text_batch(create_legal_questions(row_count, self.generator), **labels)

    def create_log(self, path):
        queries = [{"query": text} for text in create_legal_questions(1000, self.generator)]
        if self.dimension:
            vectors = self.rng.standard_normal((1000, self.dimension))
            queries = [{"embedding": row.tolist(), "embedding_space": "any"} for row in vectors]
        rows = (
            query | {"model": MODELS[index % 2], "quality": 0.5, "cost": 0.01, "matter": f"M{index // 10}"}
            for index, query in enumerate(queries)
        )
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        return path


def add_decisions(traffic, store, arguments):
    for start in range(0, arguments.decisions, BATCH_ROW_COUNT):
        batch = traffic.route_rows(BATCH_ROW_COUNT, client="Acme", matter=f"matter-{start // BATCH_ROW_COUNT % 20}")
        traffic.route_rows(50)  # Unlabeled records are compared with the erased queries.
        if start < arguments.usage_records:
            values = int(time.time()), "small", "Acme", "", 10, 0, 10, 0.01, False
            records = [UsageRecord(get_short_decision_id(value), *values) for value in batch.decision_ids]
            store.run(usage.add_batch, usage.Batch("benchmark", records, []))
    wait_for_nodes(store, "audit_revision", 3600)


def send_other_traffic(traffic, stop_event, seconds_by_call, errors):
    while not stop_event.wait(0.05):
        try:
            start_time = time.monotonic()
            decision_id = traffic.route_rows(1, client="Birch").get_decision_id(0)
            seconds_by_call["decision"].append((grade_time := time.monotonic()) - start_time)
            traffic.client.send_feedback(decision_id, 1, 0.01)
            seconds_by_call["grade"].append(time.monotonic() - grade_time)
        except FedRouterError as error:
            errors[str(error)] += 1


def get_memory_mib(process):
    """Return the largest resident set among `process` and its children, without the pages of files."""
    try:
        sizes = (entry.memory_info() for entry in (process, *process.children(recursive=True)))
        return max(size.rss - size.shared for size in sizes) >> 20
    except psutil.NoSuchProcess:
        return 0


def measure_erasure(traffic, node, store_url):
    stop_event, seconds_by_call, errors = threading.Event(), collections.defaultdict(list), collections.Counter()
    thread = threading.Thread(target=send_other_traffic, args=(traffic, stop_event, seconds_by_call, errors))
    thread.start()
    print(f"node before: {get_memory_mib(node)} MiB", flush=True)
    options = "--client=Acme", "--unattributed=keep", f"--store-url={store_url}", "--json"
    start_time, peak_sizes = time.monotonic(), np.zeros(2, int)
    command = psutil.Popen([*FEDROUTER_COMMAND, "client", "erase", *options])
    while command.poll() is None:
        peak_sizes = np.maximum(peak_sizes, [get_memory_mib(command), get_memory_mib(node)])
        time.sleep(0.1)
    print(f"exit status {command.returncode} after {time.monotonic() - start_time:.0f} s", flush=True)
    time.sleep(10)
    stop_event.set()
    thread.join()
    print(f"peak MiB of the command and the node: {peak_sizes}; node afterwards: {get_memory_mib(node)}")
    for call, seconds in seconds_by_call.items():
        print(
            f"{len(seconds)} {call}s, p50, p99 and worst ms: {np.round(1000 * np.percentile(seconds, [50, 99, 100]))}"
        )
    print(f"failed calls: {dict(errors)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--decisions", type=int, default=1_000_000)
    parser.add_argument("--usage-records", type=int, default=100_000, help="how many of the decisions have one")
    parser.add_argument("--dimension", type=int, help="route vectors in place of texts")
    arguments = parser.parse_args()
    space = {"dimension": arguments.dimension, "embedding_space": "any"} if arguments.dimension else {}
    with tempfile.TemporaryDirectory() as name:
        (config_path := (directory := Path(name)) / "gateway.toml").write_text(
            '[upstreams.small]\nbase_url = "http://127.0.0.1:9/v1"\n'  # It gets no request.
        )
        cluster = start_cluster(
            directory / "cluster", MODELS, router_count=0, gateway_count=1, gateway_config=config_path,
            **space or {"embedder": "default"},
        )  # fmt: skip
        options = f"--credentials={cluster.gateways[0].credentials}", f"--store-url={cluster.store_url}"
        command = [*FEDROUTER_COMMAND, "router", "serve", "--port=0", "--workers=1", "--json", *options]
        node = psutil.Popen([*command, f"--data-directory={directory / 'node'}"], stdout=subprocess.PIPE)
        try:
            url = json.loads(node.stdout.readline())["url"]
            with RouterClient([url], (directory / "node/token").read_text()) as client:
                traffic = Traffic(client, arguments.dimension)
                with AdminClient(load_credentials(cluster.admin_credentials)) as admin:
                    firms = admin.add_firms({f"firm-{index}": 1000 for index in range(3)})
                    admin.open_round()
                    for firm in firms.values():
                        upload_log(traffic.create_log(directory / f"{firm.name}.jsonl"), firm, directory / firm.name)
                    admin.close_round()
                poll_until(client.get_table_info, 120)
                with FirmStore(cluster.store_url) as store:
                    add_decisions(traffic, store, arguments)
                measure_erasure(traffic, node, cluster.store_url)
        finally:
            node.terminate()
            node.wait()
            stop_cluster(cluster.directory)


if __name__ == "__main__":
    main()
