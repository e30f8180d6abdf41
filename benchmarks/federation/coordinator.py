"""The coordinator's machine: enrols the members, and opens each round a fixed time after the last one has ended."""

import shutil
import time

import msgspec
import numpy as np

from benchmarks.federation.plan import ROUND_NAMES
from benchmarks.federation.sampling import SampledProcess, freeze_processes
from fedrouter.cluster.processes import poll_until
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials

TIMEOUT_SECONDS = 1200
# A round that lacks firms ends at its deadline.
FAULT_DEADLINE_SECONDS = 45


def start_server(plan, directory, output_directory, port, worker_count):
    shutil.copytree(plan.directory / "coordinator", directory)
    arguments = ["--directory", directory, "--host=0.0.0.0", f"--port={port}", f"--workers={worker_count}"]
    arguments += ["--tls-certificate", plan.directory / "coordinator.pem"]
    return SampledProcess(output_directory / f"{directory.name}.log", "coordinator", "serve", *arguments)


def run_lost_coordinator(plan, state_directory, output_directory, worker_count):
    """Freeze once a fortieth of the firms has uploaded here in the second round."""
    directory = state_directory / "lost-coordinator"
    with start_server(plan, directory, output_directory, plan.port - 1, worker_count) as server:

        def count_uploads():
            round_ids = [event["round_id"] for event in server.list_events("upload_acknowledged")]
            return sum(round_id > round_ids[0] for round_id in round_ids)

        poll_until(lambda: count_uploads() >= plan.firm_count / 40, 2 * TIMEOUT_SECONDS)
        freeze_processes(server)


def run_coordinator(plan, state_directory, output_directory, pause_seconds, worker_count):
    directory = state_directory / "coordinator"
    with (
        start_server(plan, directory, output_directory, plan.port, worker_count) as server,
        AdminClient(load_credentials(directory / "admin.json")) as admin,
    ):
        admin.enrol_members({plan.load_credentials("firm", index): n for index, n in enumerate(plan.row_counts)})
        admin.enrol_members({plan.load_credentials("node", index): None for index in range(plan.firm_count)})
        (output_directory / "ready").touch()
        poll_until(lambda: len(admin.list_nodes()) >= plan.firm_count, TIMEOUT_SECONDS)
        time.sleep(15)
        rounds = []
        for _ in ROUND_NAMES:
            deadline_seconds = FAULT_DEADLINE_SECONDS if plan.has_faults and rounds else TIMEOUT_SECONDS
            report = admin.wait_for_round(admin.open_round(deadline_seconds).round_id, 2 * TIMEOUT_SECONDS)
            if report.state != "published":
                raise RuntimeError(f"round_id={report.round_id} has state={report.state}: {report}")
            rounds.append({**msgspec.to_builtins(report), "size": len(admin.download_table(report.table_version))})
            print(f"published after {(report.finished_ms - report.opened_ms) / 1000:.1f} s", flush=True)
            time.sleep(pause_seconds)
    content = np.frombuffer(msgspec.json.encode({"rounds": rounds}), np.uint8)
    np.savez_compressed(output_directory / "coordinator.npz", record=content, samples=server.samples)
