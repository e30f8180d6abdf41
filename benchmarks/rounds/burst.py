"""The coordinator's part of a round of 400 firms, over TLS, with the requests of `client run` and of their nodes.

Each firm waits in a long poll on its own connection, uploads a prepared summary, and then waits for the table as its
node would. The rounds have first logs, new rows, and from then on unchanged logs, which are uploaded by digest.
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

from benchmarks.federation.plan import FEDROUTER, ROUND_NAMES
from benchmarks.rounds import workload
from benchmarks.rounds.legal_uploads import LegalUploads
from fedrouter.client.upload.session import fetch_status
from fedrouter.cluster.store.certificates import CertificateAuthority
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.formats.changes import load_change_log
from fedrouter.formats.messages import LedgerAdvance, NodeState, Progress, ProgressPoll, RepeatedUpload, TablePoll
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import decode_table
from fedrouter.http.transport import CoordinatorConnection
from tests.support.coordinator import find_free_port

PROCESS_COUNT = 4
# For all firms to connect.
PAUSE_SECONDS = 5


@dataclasses.dataclass(frozen=True)
class RoundPlan:
    directory: Path
    previous_round_id: int
    previous_proof: object
    is_unchanged: bool


def wait_for_table(connection, change_path, proof):
    """Return the size of the table's encoding."""
    digest = load_change_log(change_path).compute_prefix_digests()[-1]
    node = NodeState(node_id="1", change_digest=digest, has_table=proof is not None, accepts_patch=True)
    poll, content = TablePoll("node", proof, 50, node), b"{"
    while content.startswith(b"{"):
        content = connection.send_request("POST", "/v1/tables/poll", poll, timeout_seconds=60).content.lstrip(b"\n")
    return len(content)


def join_round(plan, member):
    """Return the times at which the firm learned of the round, got its receipt and got the table, and its size."""
    credentials, path = member
    summary, change_path = Summary.from_bytes(path.read_bytes()), plan.directory / f"{credentials.name}.json"
    with CoordinatorConnection(credentials) as connection:
        progress = Progress(plan.previous_round_id)
        while progress.round_id == plan.previous_round_id:
            progress = connection.fetch_json("POST", "/v1/progress", Progress, ProgressPoll(progress, 10))
        wake_time = time.time()
        connection.update_change_file(change_path, 60)
        status = fetch_status(connection)
        sequence, round_id, receipt = status.ledger_sequence, status.open_round.round_id, status.latest_receipt
        connection.send_request("POST", "/v1/ledger", LedgerAdvance(sequence, sequence + 1, "0" * 64, receipt))
        fields = {"round_id": round_id, "ledger_sequence": sequence + 1, "latest_receipt": receipt}
        content = dataclasses.replace(summary, **fields).to_bytes()
        if plan.is_unchanged:
            request = RepeatedUpload(sequence + 1, receipt, compute_digest(content))
            connection.fetch_json("POST", f"/v1/rounds/{round_id}/upload", Receipt, request)
        else:
            workload.send_upload(connection, round_id, content)
        receipt_time, size = time.time(), wait_for_table(connection, change_path, plan.previous_proof)
        return wake_time, receipt_time, time.time(), size


def join_rounds(plan, members):
    CoordinatorConnection(members[0][0]).close()  # Otherwise each thread would load the system's certificates.
    with ThreadPoolExecutor(len(members)) as executor:
        return list(executor.map(partial(join_round, plan), members))


def measure_cpu_seconds(server):
    """Return the CPU time of the workers, which unlike the build process have the server's command line."""
    workers = [child for child in server.children() if child.cmdline() == server.cmdline()]
    return sum(sum(process.cpu_times()[:2]) for process in (server, *workers))


def run_round(server, admin, executor, plan, members):
    """Print the round's times, and return its report."""
    results = executor.map(partial(join_rounds, plan), [members[i::PROCESS_COUNT] for i in range(PROCESS_COUNT)])
    time.sleep(PAUSE_SECONDS)
    start_cpu_seconds, round_id = measure_cpu_seconds(server), admin.open_round().round_id
    while admin.list_rounds(1)[0].state == "open":
        time.sleep(0.2)
    cpu_ms = 1000 * (measure_cpu_seconds(server) - start_cpu_seconds) / len(members)
    report = workload.require_published(admin.wait_for_round(round_id))
    wake_times, receipt_times, table_times, sizes = np.concatenate(list(results)).T
    opened, sealed, published = np.array([report.opened_ms, report.sealed_ms, report.finished_ms]) / 1000
    print(
        f"{cpu_ms:.1f} ms of CPU per firm; last wake-up {wake_times.max() - opened:.2f} s, "
        f"median receipt {np.median(receipt_times) - opened:.2f} s, sealed {sealed - opened:.2f} s; "
        f"build {published - sealed:.2f} s; table of {sizes.mean() / 1000:.0f} KB after "
        f"{np.median(table_times) - published:.2f} s at the median, {table_times.max() - published:.2f} s at most",
        flush=True,
    )
    return report


def run_rounds(server, admin, executor, directory, uploads, round_count):
    firms = admin.add_firms({entry.firm_id: entry.summarized_weight for entry in uploads.load_summaries(0)})
    round_id, proof = 0, None
    for round_index in range(round_count):
        print(ROUND_NAMES[min(round_index, 2)], end=": ")
        paths = (uploads.get_summary_path(min(round_index, 1), index) for index in range(len(firms)))
        plan = RoundPlan(directory, round_id, proof, round_index > 1)
        report = run_round(server, admin, executor, plan, list(zip(firms.values(), paths, strict=True)))
        round_id, proof = report.round_id, decode_table(admin.download_table(report.table_version))[1]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, default=workload.BUILD_DIRECTORY)
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4)
    arguments = parser.parse_args()
    (uploads := LegalUploads(arguments.cache_directory, firm_count=arguments.firms)).fill_cache()
    authority, port = CertificateAuthority(), find_free_port()
    with tempfile.TemporaryDirectory() as name, workload.create_process_pool(PROCESS_COUNT) as executor:
        directory = Path(name)
        certificate = authority.issue_certificate("coordinator", ["127.0.0.1"], is_client=False)
        (directory / "server.pem").write_bytes(b"".join(certificate))
        credentials = initialize_coordinator(
            directory / "coordinator",
            uploads.world.model_specs,
            [f"https://127.0.0.1:{port}"],
            embedding_space=Summary.from_bytes(uploads.get_summary_path(0, 0).read_bytes()).embedding_space,
            ca_certificate=authority.certificate.decode(),
        )
        options = [f"--directory={name}/coordinator", f"--port={port}", f"--tls-certificate={name}/server.pem"]
        command = [*FEDROUTER, "coordinator", "serve", *options, f"--workers={arguments.workers}"]
        server = psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        print(f"pid={server.pid}, {ssl.OPENSSL_VERSION}", flush=True)
        try:
            with AdminClient(credentials) as admin:
                run_rounds(server, admin, executor, directory, uploads, arguments.rounds)
            time.sleep(2)
            sizes = [process.memory_info().rss >> 20 for process in server.children(recursive=True)]
            print(f"MiB of the idle workers and build process: {sizes}")
        finally:
            server.terminate()
            server.wait()


if __name__ == "__main__":
    main()
