"""Operators' own credentials, the history with their names, and a coordinator that moves to another URL."""

import json
import socket
import subprocess
import sys
from contextlib import ExitStack, contextmanager

import msgspec
import pytest

from fedrouter import Router
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.coordinator.api.application import MAX_REVOCATION_REQUEST_COUNT
from fedrouter.coordinator.backup import back_up_coordinator
from fedrouter.formats.changes import ChangeLog, load_change_log
from fedrouter.formats.commands import RevokeToken, sign_commands
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.signatures import compute_digest, generate_private_key
from tests.support.client_logs import create_rows
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import authorize, find_free_port, run_coordinator


@pytest.fixture
def coordinator(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        yield coordinator


def run_admin(credentials_path, command, expected_status=0):
    arguments = "--credentials", credentials_path, "--retry-seconds", 10, *command.split(), "--json"
    result = run_command("admin", *arguments, expected_status=expected_status)
    return result.stdout + result.stderr if expected_status else json.loads(result.stdout)


def test_history_names_each_operator_also_after_a_restore(coordinator, tmp_path):
    root, ada = coordinator.credentials_path, tmp_path / "ada.json"
    back_up_coordinator(coordinator.directory, tmp_path / "backup")
    run_admin(root, f"operator add ada --output {ada}")
    run_admin(ada, "model retire b")
    assert coordinator.http.get("/console", auth=("", load_credentials(ada).token)).status_code == 200
    assert "cannot revoke itself" in run_admin(ada, "operator revoke ada", 1)
    run_admin(root, "operator revoke ada")
    assert "revoked" in run_admin(ada, "status", 1)
    expected = [
        ("admin", 'revoke-member role="admin" name="ada"'),
        ("admin", 'revoke-token role="admin" name="ada"'),
        ("ada", 'retire-model name="b"'),
        ("admin", 'enrol-member role="admin" name="ada"'),
    ]
    assert [(entry["operator"], entry["command"]) for entry in run_admin(root, "history --limit 4")] == expected
    coordinator.process.kill()
    coordinator.process.wait()
    with run_coordinator(tmp_path / "backup") as restored:
        restored.admin.recover()
        history = [(entry.operator, entry.command) for entry in restored.admin.list_history(5)]
        assert history == [("admin", "recover refused_round_id=null"), *expected]
        assert run_admin(root, "operator list") == [
            {"name": "ada", "state": "revoked"},
            {"name": "admin", "state": "active"},
        ]


@contextmanager
def run_second_coordinator(directory, port):
    command = [*FEDROUTER_COMMAND, "coordinator", "serve", f"--directory={directory}", f"--port={port}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            assert process.stdout.readline()
            yield
        finally:
            process.kill()


def test_members_follow_the_coordinator_to_a_new_url(coordinator, tmp_path):
    root, port = coordinator.credentials_path, find_free_port()
    url, firm = f"http://127.0.0.1:{port}", coordinator.admin.add_firm("x", 100)
    firm.save(tmp_path / "x.json")
    coordinator.run_round([firm])
    create_rows(600, models=("a", "b", "c")).write_parquet(tmp_path / "log.parquet")
    client_arguments = (
        tmp_path / "log.parquet",
        "--credentials",
        tmp_path / "x.json",
        "--state-directory",
        tmp_path / "x",
    )
    assert "ConnectError" in run_admin(root, f"url add {url}", 75)
    with run_coordinator(tmp_path / "foreign") as foreign:
        assert "no coordinator of this federation" in run_admin(root, f"url add {foreign.url}", 1)
    assert "the last one" in run_admin(root, f"url remove {coordinator.url}", 1)
    with run_second_coordinator(coordinator.directory, port), Router(firm, tmp_path / "node") as router:
        assert run_admin(root, f"url add {url}")["coordinator_urls"] == [coordinator.url, url]
        wait_until(lambda: url in str(load_change_log(tmp_path / "node" / "changes.json")))
        run_admin(root, "round open")
        run_command("client", "upload", *client_arguments)
        run_admin(root, "round close")
        coordinator.process.kill()
        run_admin(root, "round open")
        run_command("client", "run", *client_arguments, "--max-rounds", 1)
        run_admin(root, "round close")
        version = run_admin(root, "model retire b")["table_version"]
        wait_until(lambda: router.table.version == version)
        router.close()

        # A new process has only the stored change log and the credential with the first URL.
        version = run_admin(root, "model retire c")["table_version"]
        program = (
            "import sys, time; from fedrouter import Router; router = Router(*sys.argv[1:])\n"
            f"while router.table.version != {version}: time.sleep(0.05)"
        )
        subprocess.run([sys.executable, "-c", program, tmp_path / "x.json", tmp_path / "node"], check=True, timeout=120)
        assert run_admin(root, f"url remove {coordinator.url}")["coordinator_urls"] == [url]
        run_admin(root, f"node add edge --output {tmp_path / 'edge.json'}")
        assert load_credentials(tmp_path / "edge.json").coordinator_urls == (url,)


def test_request_without_a_token_returns_only_signed_revocations_of_valid_tokens(coordinator):
    firm, private_key = coordinator.admin.add_firm("x", 100), (coordinator.directory / "signing.key").read_text()
    digest, version = compute_digest(firm.token.encode()), get_time_ms() + 1000

    def return_revocation(token_digest, key):
        log = ChangeLog(tuple(sign_commands([RevokeToken(token_digest)], version, "", 1, key)))
        assert coordinator.http.post("/v1/revocations", content=msgspec.json.encode(log)).status_code == 204
        return coordinator.admin.list_firms()[0].state, bool(coordinator.admin.get_status().restore_alarm)

    assert coordinator.http.post("/v1/revocations", content="not JSON").status_code == 400
    damaged = {"changes": [{"version": 1, "key": "token x", "value": "[]"}]}
    assert coordinator.http.post("/v1/revocations", json=damaged).status_code == 204
    with ExitStack() as stack:
        for _ in range(MAX_REVOCATION_REQUEST_COUNT):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", coordinator.port)))
            connection.sendall(b"POST /v1/revocations HTTP/1.1\r\nhost: x\r\ncontent-length: 9\r\n\r\n{")
        wait_until(lambda: coordinator.http.post("/v1/revocations", json={}).status_code == 429)
    wait_until(lambda: coordinator.http.post("/v1/revocations", json={}).status_code == 204)
    assert return_revocation(digest, generate_private_key()) == ("active", False)
    assert return_revocation("1" * 64, private_key) == ("active", False)
    assert return_revocation(digest, private_key) == ("revoked", True)


def test_history_names_the_operator_of_each_action_on_a_round(coordinator, tmp_path):
    root, ada = coordinator.credentials_path, tmp_path / "ada.json"
    coordinator.admin.add_firm("x", 100)
    run_admin(root, f"operator add ada --output {ada}")
    for command in (
        "round open",
        "round cancel",
        "model retire b",
        "round open",
        "round close",
        "round delete-uploads",
    ):
        run_admin(ada, command, int(command == "round close"))
    expected = ["delete-uploads", "close-round", "open-round", "retire-model", "cancel-round", "open-round"]
    history = run_admin(root, "history --limit 6")
    assert [(entry["operator"], entry["command"].split()[0]) for entry in history] == [
        ("ada", name) for name in expected
    ]


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_repeated_request_has_no_second_effect_after_a_restore(coordinator, tmp_path, is_in_backup):
    def send_price(target):
        path, headers = "/v1/admin/models/set-price?request_id=nightly", authorize(target.admin.credentials)
        return target.http.post(path, json={"name": "a", "factor": 2}, headers=headers).raise_for_status().json()

    back_up_coordinator(coordinator.directory, tmp_path / "earlier")
    reply = send_price(coordinator)
    coordinator.admin.set_model_price("a", 0.75)
    back_up_coordinator(coordinator.directory, tmp_path / "backup")
    coordinator.process.kill()
    coordinator.process.wait()
    with run_coordinator(tmp_path / ("backup" if is_in_backup else "earlier")) as restored:
        restored.admin.recover()
        assert (send_price(restored) == reply, restored.admin.list_models()[0].price_factor) == (is_in_backup, 0.75)


def test_members_keep_a_url_that_a_restored_store_has_lost(coordinator, tmp_path):
    """Each member runs in a new process, which knows only its credential and its directory."""
    root, port, firm = coordinator.credentials_path, find_free_port(), coordinator.admin.add_firm("x", 100)
    firm.save(tmp_path / "x.json")
    coordinator.run_round([firm])
    back_up_coordinator(coordinator.directory, tmp_path / "backup")
    create_rows(600, models=("a", "b", "c")).write_parquet(tmp_path / "log.parquet")
    upload = "client", "upload", tmp_path / "log.parquet", "--credentials", tmp_path / "x.json"
    upload += "--state-directory", tmp_path / "x", "--retry-seconds", 3
    url, change_path = f"http://127.0.0.1:{port}", tmp_path / "node" / "changes.json"

    def run_node_until(condition):
        arguments = "router", "serve", "--credentials", tmp_path / "x.json", "--data-directory", tmp_path / "node"
        command = [*FEDROUTER_COMMAND, *map(str, arguments), f"--port={find_free_port()}", "--workers=1"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until(condition)
            finally:
                process.terminate()

    with run_second_coordinator(coordinator.directory, port):
        run_admin(root, f"url add {url}")
        run_admin(root, "round open")
        run_command(*upload)
        run_node_until(lambda: url in str(load_change_log(change_path)))
    coordinator.process.kill()
    with run_second_coordinator(tmp_path / "backup", port):
        run_node_until(lambda: url not in str(load_change_log(change_path)))
        run_command(*upload, expected_status=75)
        assert url not in str(load_change_log(tmp_path / "x" / "changes.json"))
        run_admin(root, "recover")
        run_admin(root, "round open")
        run_command(*upload)
        run_node_until(lambda: url in str(load_change_log(change_path)))
