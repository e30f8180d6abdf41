"""Time without acknowledged commits after each kind of fault, and commit throughput, on a local replicated store."""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tests.support.cluster import wait_until
from tests.support.replicated_store import ALL_NAMES, get_machine_names, run_replicated_store

UPLOAD_BYTE_COUNT = 300_000
WRITER_COUNT = 16
FAULTS = ("kill_primary", "pause_primary", "restart_primary", "kill_standby", "crash_all")


def measure_fault(store, fault):
    """Return the longest gap between acknowledgements, and the time from the repair to full redundancy."""
    primary, standby, _ = store.wait_until_healthy()
    names = ALL_NAMES if fault == "crash_all" else get_machine_names(standby if fault == "kill_standby" else primary)
    with store.write_continuously(UPLOAD_BYTE_COUNT) as times:

        def wait_for_acknowledgements():
            start_count = len(times)
            wait_until(lambda: len(times) >= start_count + 10, 150)

        wait_for_acknowledgements()
        if fault == "pause_primary":
            with store.pause_processes(store.find_processes(*names)):
                wait_for_acknowledgements()
        else:
            store.kill_processes(*names)
            if fault.startswith("kill"):
                wait_for_acknowledgements()
        repair_time = time.monotonic()
        store.start_processes(*names)
        store.wait_until_healthy()
        rejoin_seconds = time.monotonic() - repair_time
        wait_for_acknowledgements()
    return {"gap_seconds": round(float(np.diff(times).max()), 1), "rejoin_seconds": round(rejoin_seconds, 1)}


def measure_throughput(store, commit_count):
    def time_commit(_):
        start_time = time.monotonic()
        store.write_records(1, UPLOAD_BYTE_COUNT)
        return time.monotonic() - start_time

    start_time = time.monotonic()
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        latencies = list(executor.map(time_commit, range(commit_count)))
    return {
        "commits_per_second": round(commit_count / (time.monotonic() - start_time)),
        "p99_seconds": round(float(np.quantile(latencies, 0.99)), 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
    arguments = parser.parse_args()
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory() as directory, run_replicated_store(Path(directory)) as store:
        print(json.dumps({"start_seconds": round(time.monotonic() - start_time, 1)}), flush=True)
        for fault in arguments.faults:
            for _ in range(arguments.trials):
                print(json.dumps({"fault": fault, **measure_fault(store, fault)}), flush=True)
        for _ in range(arguments.trials):
            print(json.dumps(measure_throughput(store, 500)), flush=True)
        lost_count = len(store.find_lost_ids())
        print(json.dumps({"acknowledged_count": len(store.acknowledged_ids), "lost_count": lost_count}))
    raise SystemExit(1 if lost_count else 0)


if __name__ == "__main__":
    main()
