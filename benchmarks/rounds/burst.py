"""The coordinator's time when all firms join a round at once, over TLS, with the requests of `client run`.

Each firm waits in a long poll on its own connection. The rounds alternate between uploads of bytes and by digest.
"""

import argparse
import dataclasses
import ssl
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from benchmarks.federation.plan import FEDROUTER
from benchmarks.rounds import workload
from fedrouter.client.upload.session import fetch_status
from fedrouter.cluster.store.certificates import CertificateAuthority
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.formats.messages import LedgerAdvance, Progress, ProgressPoll, RepeatedUpload
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from tests.support.coordinator import find_free_port

PROCESS_COUNT, SUMMARY_COUNT = 4, 8
# For all firms to connect, and for the build process to start.
PAUSE_SECONDS = 5


def join_round(directory, previous_round_id, is_repeated, member):
    """Return the times at which the firm learned of the round and got its receipt."""
    credentials, summary = member
    (state_directory := directory / credentials.name).mkdir(exist_ok=True)
    with CoordinatorConnection(credentials) as connection:
        progress = Progress(previous_round_id)
        while progress.round_id == previous_round_id:
            progress = connection.fetch_json("POST", "/v1/progress", Progress, ProgressPoll(progress, 10))
        wake_time = time.time()
        connection.update_change_file(state_directory / "changes.json", 60)
        status = fetch_status(connection)
        sequence, round_id, receipt = status.ledger_sequence, status.open_round.round_id, status.latest_receipt
        connection.send_request("POST", "/v1/ledger", LedgerAdvance(sequence, sequence + 1, "0" * 64, receipt))
        fields = {"firm_id": credentials.name, "round_id": round_id, "latest_receipt": receipt}
        content = dataclasses.replace(summary, **fields, ledger_sequence=sequence + 1).to_bytes()
        if is_repeated:
            request = RepeatedUpload(sequence + 1, receipt, compute_digest(content))
            connection.fetch_json("POST", f"/v1/rounds/{round_id}/upload", Receipt, request)
        else:
            workload.send_upload(connection, round_id, content)
        return wake_time, time.time()


def join_rounds(directory, previous_round_id, is_repeated, members):
    CoordinatorConnection(members[0][0]).close()  # Otherwise each thread would load the system's certificates.
    with ThreadPoolExecutor(len(members)) as executor:
        return list(executor.map(partial(join_round, directory, previous_round_id, is_repeated), members))


def measure_cpu_seconds(server):
    """Return the CPU time of the workers, which unlike the build process have the server's command line."""
    workers = [child for child in server.children() if child.cmdline() == server.cmdline()]
    return sum(sum(process.cpu_times()[:2]) for process in (server, *workers))


def run_round(server, admin, executor, join_group, groups, has_build):
    results = executor.map(join_group, groups)
    time.sleep(PAUSE_SECONDS)
    start_cpu_seconds, round_id = measure_cpu_seconds(server), admin.open_round().round_id
    times = np.concatenate(list(results))
    cpu_ms = 1000 * (measure_cpu_seconds(server) - start_cpu_seconds) / len(times)
    report = workload.require_published(admin.wait_for_round(round_id)) if has_build else admin.cancel_round(round_id)
    wake_seconds, receipt_seconds = (times - report.opened_ms / 1000).T
    result = (
        f"{cpu_ms:.1f} ms of CPU per firm; median wake-up {np.median(wake_seconds):.2f} s, median receipt "
        f"{np.median(receipt_seconds):.2f} s, last {receipt_seconds.max():.2f} s"
    )
    if has_build:
        sealed_seconds, end_seconds = (
            (time_ms - report.opened_ms) / 1000 for time_ms in (report.sealed_ms, report.finished_ms)
        )
        result += f", sealed {sealed_seconds:.2f} s, published {end_seconds:.2f} s"
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summaries", type=Path, nargs="*", help="files of uploads; by default, of simulated vectors")
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--no-build", action="store_true", help="cancel each round after the last receipt")
    arguments = parser.parse_args()
    summaries = [Summary.from_bytes(path.read_bytes()) for path in arguments.summaries]
    summaries = summaries or workload.load_summaries(SUMMARY_COUNT)
    authority, port = CertificateAuthority(), find_free_port()
    with tempfile.TemporaryDirectory() as name, workload.create_process_pool(PROCESS_COUNT) as executor:
        directory = Path(name)
        certificate = authority.issue_certificate("coordinator", ["127.0.0.1"], is_client=False)
        (directory / "server.pem").write_bytes(b"".join(certificate))
        credentials = initialize_coordinator(
            directory / "coordinator",
            summaries[0].models,
            [f"https://127.0.0.1:{port}"],
            embedding_space=summaries[0].embedding_space,
            ca_certificate=authority.certificate.decode(),
        )
        options = [f"--directory={name}/coordinator", f"--port={port}", f"--tls-certificate={name}/server.pem"]
        command = [*FEDROUTER, "coordinator", "serve", *options, f"--workers={arguments.workers}"]
        server = psutil.Popen(command, stderr=subprocess.DEVNULL)
        print(f"pid={server.pid}, {ssl.OPENSSL_VERSION}", flush=True)
        try:
            with AdminClient(credentials) as admin:
                firms = admin.add_firms({f"firm-{index}": 1000 for index in range(arguments.firms)})
                members = [(firm, summaries[index % len(summaries)]) for index, firm in enumerate(firms.values())]
                groups = [members[index::PROCESS_COUNT] for index in range(PROCESS_COUNT)]
                for index in range(arguments.rounds):
                    previous_round_id = admin.list_rounds()[0].round_id if index else 0
                    join_group = partial(join_rounds, directory, previous_round_id, is_repeated := index % 2)
                    result = run_round(server, admin, executor, join_group, groups, not arguments.no_build)
                    print(f"{'by digest' if is_repeated else 'bytes'}: {result}", flush=True)
        finally:
            server.terminate()
            server.wait()


if __name__ == "__main__":
    main()
