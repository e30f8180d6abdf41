"""Upgrades a local replicated cluster one machine at a time, under rounds of uploads, as docs/replication.md says.

The previous release is the `src` directory of another checkout, which runs in this environment.
"""

import argparse
import json
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from fedrouter.cluster.info import load_cluster_info
from fedrouter.cluster.launcher import start_cluster, start_process, stop_cluster
from fedrouter.cluster.processes import stop_groups
from fedrouter.formats.table import decode_table
from tests.faults.federation import DIMENSION, FULL_WEIGHT, Federation
from tests.support.cluster import DEFAULT_MODELS, wait_until
from tests.support.replicated_store import ReplicatedStore

FIRM_COUNT = 40
UPLOAD_INTERVAL_SECONDS = 0.1
STOP_ORDER = ("coordinator", "postgres", "etcd")


def run_rounds(federation, stop_event, receipts_by_round):
    """Add each round's receipts to `receipts_by_round`, until `stop_event` is set."""
    while not stop_event.is_set():
        report = federation.admin.open_round()
        receipts = receipts_by_round[report.round_id] = []
        for firm in federation.firms:
            receipts.append(federation.send_upload(firm, report))
            time.sleep(UPLOAD_INTERVAL_SECONDS)
        federation.admin.close_round(report.round_id)


def repeat_upload(federation, report, stop_event, durations):
    """A repeated upload needs a commit too, and is possible between rounds."""
    while not stop_event.wait(UPLOAD_INTERVAL_SECONDS):
        start_time = time.monotonic()
        federation.send_upload(federation.firms[0], report)
        durations.append(time.monotonic() - start_time)


def upgrade_machine(store, index):
    names = [f"{role}-{index}" for role in STOP_ORDER]
    for name in names:
        stop_groups([load_cluster_info(store.directory).get_process(name)])
    for name in reversed(names):
        start_process(store.directory, name)
    store.wait_until_healthy()


def count_damaged_rounds(federation, receipts_by_round):
    """Count the rounds whose manifest differs from their receipts, or that have no table built from that manifest."""
    admin, damaged_count = federation.admin, 0
    for round_id, receipts in receipts_by_round.items():
        manifest, version = admin.get_manifest(round_id), admin.get_round(round_id).table_version
        expected_digests = {receipt.firm_id: receipt.upload_digest for receipt in receipts}
        table = version and decode_table(admin.download_table(version), admin.credentials.public_key)[0]
        has_table = bool(table) and table.header.manifest_digest == manifest.manifest_digest
        digests = {entry.firm_id: entry.upload_digest for entry in manifest.uploads}
        damaged_count += not has_table or digests != expected_digests
    return damaged_count


def run_upgrade(cluster, is_primary_first):
    store, federation = ReplicatedStore(Path(cluster.directory)), Federation(cluster, [FULL_WEIGHT] * FIRM_COUNT)
    stop_event, receipts_by_round, durations = threading.Event(), {}, []
    federation.publish_round()
    first_report = federation.admin.get_round()
    primary, *standbys = store.wait_until_healthy()
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(run_rounds, federation, stop_event, receipts_by_round),
            executor.submit(repeat_upload, federation, first_report, stop_event, durations),
        ]
        try:
            for index in (primary, *standbys) if is_primary_first else (*standbys, primary):
                role = "primary" if index == store.wait_until_healthy()[0] else "standby"
                start_time, first_index, round_count = time.monotonic(), len(durations), len(receipts_by_round)
                upgrade_machine(store, index)
                step = {"machine": index, "role": role, "seconds_to_healthy": round(time.monotonic() - start_time, 1)}
                # One whole round runs on each mixture of the two releases.
                wait_until(lambda round_count=round_count: len(receipts_by_round) > round_count + 2, 300)
                print(json.dumps(step | {"longest_upload_seconds": round(max(durations[first_index:]), 1)}), flush=True)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    damaged_count = count_damaged_rounds(federation, receipts_by_round)
    totals = {"round_count": len(receipts_by_round), "receipt_count": sum(map(len, receipts_by_round.values()))}
    print(json.dumps(totals | {"damaged_round_count": damaged_count}))
    return damaged_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_source", type=Path)
    parser.add_argument("--primary-first", action="store_true", help="fail over while the standbys are not upgraded")
    arguments = parser.parse_args()
    if not (arguments.previous_source / "fedrouter").is_dir():
        parser.error(f"previous_source={arguments.previous_source} does not hold the package fedrouter")
    with tempfile.TemporaryDirectory() as directory:
        with mock.patch.dict(os.environ, PYTHONPATH=str(arguments.previous_source.resolve())):
            cluster = start_cluster(directory, DEFAULT_MODELS, router_count=0, dimension=DIMENSION, replicated=True)
        try:
            damaged_count = run_upgrade(cluster, arguments.primary_first)
        finally:
            stop_cluster(directory)
    raise SystemExit(1 if damaged_count else 0)


if __name__ == "__main__":
    main()
