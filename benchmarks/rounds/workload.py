"""Real summaries of a simulated cooperative, and a running cluster to upload them to."""

import contextlib
import dataclasses
import functools
import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.simulation.world import create_world

BUILD_DIRECTORY = Path("build/rounds-benchmark")
SEED = 211
# The smallest full-size log. It fills all 256 centroids, which is what a round's cost depends on.
ROW_COUNT = 20_000


def create_process_pool(process_count=None):
    process_count = process_count or len(os.sched_getaffinity(0))
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))


def _summarize_firm(world, firm_index):
    from threadpoolctl import threadpool_limits

    from fedrouter.client.ledger.state import Ledger
    from fedrouter.client.settings import ReleaseSettings
    from fedrouter.client.summarize.summarizer import summarize_with_ledger

    path = BUILD_DIRECTORY / f"summaries-{len(world.firm_ids)}" / f"{firm_index}.summary"
    if not path.exists():
        log, firm_id = world.get_log(firm_index, ROW_COUNT), world.firm_ids[firm_index]
        with threadpool_limits(1):
            settings = ReleaseSettings(thread_count=1)
            summary = summarize_with_ledger(Ledger(), log, firm_id=firm_id, models=world.models, settings=settings)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(summary.to_bytes())
    return path


def load_summaries(firm_count):
    """Return one summary per firm. They are cached under BUILD_DIRECTORY."""
    world = create_world(seed=SEED, firm_count=firm_count)
    with create_process_pool() as executor:
        paths = list(executor.map(functools.partial(_summarize_firm, world), range(firm_count), chunksize=8))
    return [Summary.from_bytes(path.read_bytes()) for path in paths]


def encode_upload(summary, round_id, latest_receipt=None):
    return dataclasses.replace(summary, round_id=round_id, ledger_sequence=0, latest_receipt=latest_receipt).to_bytes()


@contextlib.contextmanager
def join_federation(summaries, admin_credentials, cluster=None):
    """Register the firms of `summaries`, and yield (cluster, admin client, credentials by firm)."""
    with AdminClient(load_credentials(admin_credentials)) as admin:
        yield cluster, admin, admin.add_firms({entry.firm_id: entry.summarized_weight for entry in summaries})


@contextlib.contextmanager
def run_federation(summaries, cpus=None, models=None, **cluster_settings):
    """Yield (cluster, admin client, credentials by firm). The cluster's processes are confined to `cpus`."""
    BUILD_DIRECTORY.mkdir(parents=True, exist_ok=True)
    own_cpus, space = os.sched_getaffinity(0), summaries[0].embedding_space
    # PostgreSQL's service user must be able to reach the directory.
    with tempfile.TemporaryDirectory() as directory:
        os.sched_setaffinity(0, cpus or own_cpus)
        try:
            cluster = start_cluster(
                directory, models or summaries[0].models, router_count=0, embedding_space=space.name, **cluster_settings
            )
        finally:
            os.sched_setaffinity(0, own_cpus)
        try:
            with join_federation(summaries, cluster.admin_credentials, cluster) as federation:
                yield federation
        finally:
            stop_cluster(directory)


def send_upload(connection, round_id, content):
    """Upload, check the receipt, and return the seconds until it arrived."""
    start_time = time.monotonic()
    receipt = connection.fetch_json("PUT", f"/v1/rounds/{round_id}/upload", Receipt, content)
    duration_seconds = time.monotonic() - start_time
    receipt.verify(connection.credentials.public_key)
    if receipt.upload_digest != compute_digest(content):
        raise RuntimeError(f"the receipt of firm={receipt.firm_id} has another digest")
    return duration_seconds


def send_uploads(round_id, uploads, thread_count, start_time=0.0):
    """Send (credentials, content) pairs, each on a new connection. Return their durations and the end time."""
    connections = [CoordinatorConnection(credentials) for credentials, _ in uploads]

    def send_and_close(connection, upload):
        with connection:
            return send_upload(connection, round_id, upload[1])

    time.sleep(max(0.0, start_time - time.monotonic()))
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(send_and_close, connections, uploads)), time.monotonic()


def publish_round(admin, credentials, summaries):
    round_id = admin.open_round().round_id
    send_uploads(round_id, [(credentials[entry.firm_id], encode_upload(entry, round_id)) for entry in summaries], 128)
    return require_published(admin.close_round(round_id))


def require_published(report):
    if report.state != "published":
        raise RuntimeError(f"round_id={report.round_id} was refused: {report.refusal_reason}")
    return report


def format_latencies(seconds):
    p50, p99, maximum = 1000 * np.percentile(seconds, [50, 99, 100])
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, max {maximum:.0f} ms"
