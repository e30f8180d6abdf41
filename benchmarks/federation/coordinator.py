"""The coordinator's machine: enrols the members, and opens each round a fixed time after the last one has ended."""

import shutil
import time

import msgspec
import numpy as np

from benchmarks.federation.plan import ROUND_NAMES
from benchmarks.federation.sampling import SampledProcess
from fedrouter.cluster.processes import poll_until
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials

TIMEOUT_SECONDS = 1200


def run_coordinator(plan, state_directory, output_directory, pause_seconds, worker_count):
    directory = shutil.copytree(plan.directory / "coordinator", state_directory / "coordinator")
    arguments = ["--directory", directory, "--host=0.0.0.0", f"--port={plan.port}", f"--workers={worker_count}"]
    arguments += ["--tls-certificate", plan.directory / "coordinator.pem"]
    with (
        SampledProcess(output_directory / "coordinator.log", "coordinator", "serve", *arguments) as server,
        AdminClient(load_credentials(directory / "admin.json")) as admin,
    ):
        admin.enrol_members({plan.load_credentials("firm", index): n for index, n in enumerate(plan.row_counts)})
        admin.enrol_members({plan.load_credentials("node", index): None for index in range(plan.firm_count)})
        (output_directory / "ready").touch()
        poll_until(lambda: len(admin.list_nodes()) >= plan.firm_count, TIMEOUT_SECONDS)
        time.sleep(15)
        rounds = []
        for _ in ROUND_NAMES:
            report = admin.wait_for_round(admin.open_round(TIMEOUT_SECONDS).round_id, 2 * TIMEOUT_SECONDS)
            if report.state != "published":
                raise RuntimeError(f"round_id={report.round_id} has state={report.state}: {report}")
            rounds.append({**msgspec.to_builtins(report), "size": len(admin.download_table(report.table_version))})
            print(f"published after {(report.finished_ms - report.opened_ms) / 1000:.1f} s", flush=True)
            time.sleep(pause_seconds)
        record = {"rounds": rounds, "uploads": server.list_events("upload_acknowledged")}
    content = np.frombuffer(msgspec.json.encode(record), np.uint8)
    np.savez_compressed(output_directory / "coordinator.npz", record=content, samples=server.samples)
