"""The longest time that an upload waits when a coordinator or the database primary is killed or paused.

Sixteen firms send uploads without a pause, spread over three coordinators. The first is new and the others repeat
it; a repeat takes the same locks and the same replicated commit.
"""

import argparse
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from benchmarks.rounds import workload
from fedrouter.cluster.launcher import start_cluster
from fedrouter.cluster.processes import find_group_members, kill_group, send_signal
from fedrouter.cluster.store.postmaster import find_server_processes
from fedrouter.coordinator.settings import load_settings
from fedrouter.http.transport import CoordinatorConnection

FIRM_COUNT = 16
UPLOAD_INTERVAL_SECONDS = 0.05


def upload_until(stop_event, credentials, round_id, content):
    durations = []
    with CoordinatorConnection(credentials, retry_seconds=120) as connection:
        while not stop_event.wait(UPLOAD_INTERVAL_SECONDS):
            durations.append(workload.send_upload(connection, round_id, content))
    return max(durations)


def find_primary(cluster):
    settings = load_settings(Path(cluster.admin_credentials).parent)
    with psycopg.connect(settings.database_url, target_session_attrs="read-write") as connection:
        port = connection.info.port
    return next(process for process in cluster.processes if port in process.ports)


def find_processes(target):
    """Return the process group and the PostgreSQL server, which runs outside it."""
    servers = find_server_processes(Path(target.data_directory, "pgdata"))
    if target.role == "postgres" and not servers:
        raise RuntimeError(f"{target.name} runs no server")
    return find_group_members(target) + servers


def measure_fault(admin, credentials, summaries, target, is_pause):
    round_id, stop_event = admin.open_round().round_id, threading.Event()
    uploads = [(credentials[entry.firm_id], round_id, workload.encode_upload(entry, round_id)) for entry in summaries]
    with ThreadPoolExecutor(FIRM_COUNT) as executor:
        futures = [executor.submit(upload_until, stop_event, *upload) for upload in uploads]
        time.sleep(2)
        members = find_processes(target)
        send_signal(members, signal.SIGSTOP)
        if not is_pause:
            send_signal(members, signal.SIGKILL)
        time.sleep(4)
        stop_event.set()
        longest_wait = max(future.result() for future in futures)
    send_signal(members, signal.SIGKILL)
    kill_group(target)
    if (upload_count := admin.cancel_round().upload_count) != FIRM_COUNT:
        raise RuntimeError(f"upload_count={upload_count}, expected {FIRM_COUNT}")
    return longest_wait


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicated", action="store_true")
    parser.add_argument("--role", choices=["coordinator", "postgres"], default="coordinator")
    parser.add_argument("--trials", type=int, default=5)
    arguments = parser.parse_args()
    summaries = workload.load_summaries(FIRM_COUNT)
    is_replicated = arguments.replicated or arguments.role == "postgres"
    federation = workload.run_federation(summaries, coordinator_count=3, replicated=is_replicated)
    with federation as (cluster, admin, credentials):
        admin.add_firm("absent", 1)
        for is_pause in (False, True):
            waits = []
            for trial_index in range(arguments.trials):
                coordinators = [process for process in cluster.processes if process.role == "coordinator"]
                target = find_primary(cluster) if arguments.role == "postgres" else coordinators[trial_index % 3]
                waits.append(measure_fault(admin, credentials, summaries, target, is_pause))
                cluster = start_cluster(cluster.directory)
                # A former primary is cloned again before it can vote.
                time.sleep(25 if arguments.role == "postgres" else 1)
            fault = f"{arguments.role} {'paused' if is_pause else 'killed'}"
            print(f"{fault}: longest wait in each trial {', '.join(f'{wait:.2f}' for wait in waits)} s", flush=True)


if __name__ == "__main__":
    main()
