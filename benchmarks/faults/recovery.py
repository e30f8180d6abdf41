"""Measures how long uploads stop when a coordinator or the database primary fails, and beside stalled uploads.

Usage: python -m benchmarks.faults.recovery [--trials N]
"""

import argparse
import contextlib
import itertools
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedrouter.http.transport import CoordinatorConnection
from tests.faults.federation import Federation
from tests.faults.processes import is_ready
from tests.support.cluster import run_cluster, wait_until

FIRM_COUNT = 400
STALLED_FIRM_COUNT = 80


def summarize_seconds(values):
    return {"min": round(min(values), 3), "median": round(statistics.median(values), 3), "max": round(max(values), 3)}


def measure_outage(federation, name, fail):
    """Return the longest time from the fault to a first acknowledgement, over firms that use each coordinator."""
    cluster, control, report = federation.cluster, federation.control, federation.admin.open_round()
    firms = federation.firms[:12]
    connections = [CoordinatorConnection(firm) for firm in firms]
    for connection in connections:
        connection.send_request("GET", "/v1/federation")

    def upload_summary(firm, connection):
        connection.send_request("PUT", f"/v1/rounds/{report.round_id}/upload", federation.encode_summary(firm, report))
        connection.close()
        return time.monotonic()

    fail(name)
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(firms)) as executor:
        seconds = max(executor.map(upload_summary, firms, connections)) - start_time
    control.resume(name)
    control.start(name)
    with control.open_store_status() as fetch_status:
        wait_until(lambda: fetch_status().is_healthy and all(map(is_ready, cluster.coordinator_urls)), 180)
    assert federation.admin.cancel_round().upload_count == len(firms)
    return seconds


def measure_stalled_round(federation, stalled_firm_count):
    """Return the latencies of 320 full-size uploads from 8 senders, and the delay of the seal after the deadline."""
    report = federation.admin.open_round(deadline_seconds=20)

    def time_upload(firm):
        content = federation.encode_summary(firm, report, centroid_count=256)
        start_time = time.monotonic()
        federation.send_upload(firm, report, content)
        return time.monotonic() - start_time

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as executor:
        for firm in federation.firms[:stalled_firm_count]:
            stack.enter_context(federation.stall_upload(firm, report)[0])
        latencies = list(executor.map(time_upload, federation.firms[STALLED_FIRM_COUNT:]))
        outcome = federation.admin.wait_for_round(report.round_id)
    assert (outcome.state, outcome.upload_count) == ("published", FIRM_COUNT - STALLED_FIRM_COUNT)
    return {"upload_seconds": summarize_seconds(latencies), "seal_delay_ms": outcome.sealed_ms - outcome.deadline_ms}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--trials", type=int, default=5)
    trial_count = parser.parse_args().trials
    with tempfile.TemporaryDirectory() as directory:
        with run_cluster(Path(directory, "sqlite"), router_count=0) as cluster:
            federation = Federation(cluster, [500] * FIRM_COUNT)
            for count in (0, STALLED_FIRM_COUNT):
                print(json.dumps({"stalled_firms": count, **measure_stalled_round(federation, count)}), flush=True)
        with run_cluster(Path(directory, "replicated"), router_count=0, replicated=True) as cluster:
            federation = Federation(cluster, [500] * FIRM_COUNT)
            control = federation.control
            for role, fail in itertools.product(("coordinator", "postgres"), (control.kill, control.pause)):
                seconds = []
                for trial_index in range(trial_count):
                    index = control.find_primary_index() if role == "postgres" else trial_index % 3
                    seconds.append(measure_outage(federation, f"{role}-{index}", fail))
                print(json.dumps({"role": role, "fault": fail.__name__, **summarize_seconds(seconds)}), flush=True)


if __name__ == "__main__":
    main()
