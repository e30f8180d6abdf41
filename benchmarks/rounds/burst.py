"""The coordinator's CPU time when all firms join a round at once, over TLS, with the requests of a real client."""

import argparse
import dataclasses
import ssl
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psutil

from benchmarks.federation.plan import FEDROUTER
from benchmarks.rounds import workload
from fedrouter.client.upload.session import fetch_status, fetch_table
from fedrouter.cluster.store.certificates import CertificateAuthority
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.formats.messages import LedgerAdvance
from fedrouter.http.transport import CoordinatorConnection
from tests.support.coordinator import find_free_port

PROCESS_COUNT, SUMMARY_COUNT = 4, 8


def join_round(directory, member):
    credentials, summary = member
    (state_directory := directory / credentials.name).mkdir(exist_ok=True)
    with CoordinatorConnection(credentials) as connection:
        connection.update_change_file(state_directory / "changes.json", 60)
        status = fetch_status(connection)
        fetch_table(connection, status, state_directory)
        sequence, round_id = status.ledger_sequence, status.open_round.round_id
        advance = LedgerAdvance(sequence, sequence + 1, "0" * 64, status.latest_receipt)
        connection.send_request("POST", "/v1/ledger", advance)
        fields = {"firm_id": credentials.name, "round_id": round_id, "latest_receipt": status.latest_receipt}
        content = dataclasses.replace(summary, **fields, ledger_sequence=sequence + 1).to_bytes()
        workload.send_upload(connection, round_id, content)


def join_rounds(directory, members):
    with ThreadPoolExecutor(len(members)) as executor:
        list(executor.map(partial(join_round, directory), members))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    summaries, authority, port = workload.load_summaries(SUMMARY_COUNT), CertificateAuthority(), find_free_port()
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
        server = psutil.Popen([*FEDROUTER, "coordinator", "serve", *options], stderr=subprocess.DEVNULL)
        print(f"pid={server.pid}, {ssl.OPENSSL_VERSION}", flush=True)
        try:
            with AdminClient(credentials) as admin:
                firms = admin.add_firms({f"firm-{index}": 1000 for index in range(arguments.firms)})
                members = [(firm, summaries[index % SUMMARY_COUNT]) for index, firm in enumerate(firms.values())]
                groups = [members[index::PROCESS_COUNT] for index in range(PROCESS_COUNT)]
                for _ in range(arguments.rounds):
                    round_id = admin.open_round().round_id
                    start_time, start_cpu_seconds = time.monotonic(), sum(server.cpu_times()[:2])
                    list(executor.map(partial(join_rounds, directory), groups))
                    cpu_ms = 1000 * (sum(server.cpu_times()[:2]) - start_cpu_seconds) / arguments.firms
                    print(f"{time.monotonic() - start_time:.1f} s, {cpu_ms:.1f} ms of CPU per firm", flush=True)
                    workload.require_published(admin.wait_for_round(round_id))
        finally:
            server.terminate()
            server.wait()


if __name__ == "__main__":
    main()
