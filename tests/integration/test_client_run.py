"""`client run` as a real process, behind an authenticating proxy and with a private CA."""

import json
import os
import signal
import subprocess
from contextlib import contextmanager

import msgspec
import trustme

from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.cluster.ports import allocate_port
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from tests.support.client_logs import MODELS, create_rows
from tests.support.cluster import run_command, wait_until
from tests.support.connect_proxy import run_connect_proxy

HOST_NAME = "coordinator.invalid"


@contextmanager
def run_process(log_path, *arguments, **options):
    command = [*FEDROUTER_COMMAND, *map(str, arguments)]
    with log_path.open("a") as log, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def test_run_joins_each_round_through_a_proxy_and_survives_outages_and_bad_logs(tmp_path):
    authority, port = trustme.CA(), allocate_port(tmp_path)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert(HOST_NAME, "127.0.0.1").private_key_and_cert_chain_pem.write_to_path(tmp_path / "server.pem")
    directory, logs, client_log = tmp_path / "coordinator", tmp_path / "logs", tmp_path / "client.log"
    run_command(
        *("coordinator", "init", "--directory", directory, "--models", ",".join(MODELS)),
        *("--url", f"https://127.0.0.1:{port}", "--ca-certificate", tmp_path / "ca.pem"),
    )
    serve = (tmp_path / "coordinator.log", "coordinator", "serve", "--directory", directory, "--port", port)
    serve += ("--tls-certificate", tmp_path / "server.pem", "--tls-key", tmp_path / "server.pem")
    logs.mkdir()
    create_rows(200).write_parquet(logs / "1.parquet")
    arguments = (
        "client",
        "run",
        logs,
        "--credentials",
        tmp_path / "firm.json",
        "--state-directory",
        tmp_path / "state",
    )
    with run_connect_proxy(HOST_NAME, port) as proxy, AdminClient(load_credentials(directory / "admin.json")) as admin:
        environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        environment["HTTPS_PROXY"] = proxy.url
        with run_process(*serve):
            credentials = admin.add_firm("firm", 200)
            first_round_id = admin.open_round().round_id
        msgspec.structs.replace(credentials, coordinator_urls=(f"https://{HOST_NAME}:{port}",)).save(
            tmp_path / "firm.json"
        )
        with run_process(client_log, *arguments, "--poll-seconds", 0.1, "--json", env=environment) as client:
            wait_until(lambda: "upload_postponed" in client_log.read_text())
            with run_process(*serve):
                assert admin.wait_for_round(first_round_id).state == "published"
                (logs / "2.parquet").write_bytes(b"a partial export")
                second_round_id = admin.open_round().round_id
                wait_until(lambda: "upload_failed" in client_log.read_text())
                redacted_rows = create_rows(200)[:50].replace_columns(embedding=create_rows(50, 2, [9]).embedding)
                (create_rows(200, seed=1) + redacted_rows).write_parquet(logs / "2.parquet")
                assert admin.wait_for_round(second_round_id).state == "published"
                client.send_signal(signal.SIGTERM)
                assert json.loads(client.communicate(timeout=60)[0]) == {"round_ids": [first_round_id, second_round_id]}
                assert client.returncode == 0
    upload_size = sum(path.stat().st_size for path in (tmp_path / "state").glob("uploads/*.summary"))
    assert len(proxy.tunneled_bytes) > upload_size > 0
    assert b"FRSUMMRY" not in proxy.tunneled_bytes and credentials.token.encode() not in proxy.tunneled_bytes
    warnings = [json.loads(line) for line in client_log.read_text().splitlines() if "evaluations_withheld" in line]
    assert [warning["suspected_duplicate"] for warning in warnings] == [50]
    assert "proxy-password" not in client_log.read_text()
