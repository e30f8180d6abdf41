"""Starting, restarting and restoring coordinator processes."""

import asyncio
import base64
import contextlib
import functools
import shutil
import socket
import sqlite3
import time
from unittest.mock import AsyncMock, Mock

import msgspec
import psutil
import pytest
import trustme
import uvloop

from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.coordinator.backup import back_up_coordinator
from fedrouter.coordinator.distribution import UNKNOWN_TOKEN_PROOF_SECONDS, TableDistributor
from fedrouter.coordinator.rounds.rules import BUILD_LEASE_MS
from fedrouter.coordinator.rounds.scheduler import RoundScheduler
from fedrouter.coordinator.settings import initialize_coordinator, rotate_admin_token, rotate_signing_key
from fedrouter.coordinator.store.change_log import read_admin_change_log
from fedrouter.coordinator.store.members import list_firms
from fedrouter.coordinator.store.recovery import UNKNOWN_TOKEN_EVIDENCE
from fedrouter.errors import AuthenticationError, InvalidInputError, RetryLaterError
from fedrouter.formats.admin_messages import RECOVER, RETIRE_MODEL, Request
from fedrouter.formats.changes import Change, ChangeLog, load_change_log
from fedrouter.formats.messages import LedgerAdvance
from fedrouter.formats.poll_header import POLL_HEADER_NAME, encode_poll_header
from fedrouter.formats.proofs import TableProof
from fedrouter.formats.signatures import generate_private_key
from fedrouter.formats.table import decode_table
from fedrouter.http.transport import CoordinatorConnection
from tests.faults.federation import connect_to, encode_request_head, read_until_closed
from tests.faults.processes import limit_file_size
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import (
    MODELS,
    StoreDriver,
    authorize,
    create_poll,
    find_free_port,
    poll_table,
    run_coordinator,
)
from tests.support.sockets import list_readable_sockets


@pytest.fixture
def directory(tmp_path):
    initialize_coordinator(tmp_path / "coordinator", MODELS, [f"http://127.0.0.1:{find_free_port()}"])
    return tmp_path / "coordinator"


def test_serve_refuses_plain_http_off_loopback_and_a_missing_store(directory):
    (directory / "store.sqlite").unlink()
    arguments = "coordinator", "serve", "--directory", directory, "--port", 0
    assert "--tls-certificate" in run_command(*arguments, "--host", "0.0.0.0", expected_status=1).stderr
    assert "restore" in run_command(*arguments, expected_status=1).stderr
    assert not (directory / "store.sqlite").exists()


def test_tls_with_a_private_ca_and_admin_rotation(tmp_path):
    authority, pem_path = trustme.CA(), tmp_path / "server.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem_path)
    arguments = f"--tls-certificate={pem_path}", f"--tls-key={pem_path}"
    with run_coordinator(tmp_path / "tls", arguments, "https", authority.cert_pem.bytes().decode()) as coordinator:
        untrusting = msgspec.structs.replace(coordinator.admin.credentials, ca_certificate=None)
        with AdminClient(untrusting, 0) as client, pytest.raises(RetryLaterError, match="CERTIFICATE_VERIFY_FAILED"):
            client.get_status()
        with AdminClient(rotate_admin_token(coordinator.directory)) as client:
            assert client.get_status().firm_count == 0
        with pytest.raises(AuthenticationError):
            coordinator.admin.get_status()


def test_new_coordinator_finishes_a_sealed_round_after_its_worker_is_killed(directory):
    driver = StoreDriver(directory)
    driver.add_firms(x=100, y=100)
    round_id = driver.seal_full_round()
    driver.store.close()
    with run_coordinator(directory) as coordinator:
        wait_until(lambda: "build_started" in coordinator.log_path.read_text(), interval_seconds=0.005)
        wait_until(psutil.Process(coordinator.process.pid).children, interval_seconds=0.005)[0].kill()
        assert coordinator.admin.wait_for_round(round_id).state == "published"
        assert "status=-9" in coordinator.log_path.read_text()


def test_worker_that_dies_before_reading_its_round_is_a_failed_build(directory):
    class DyingWorkerScheduler(RoundScheduler):
        async def _start_worker(self):
            worker = await super()._start_worker()
            worker.kill()
            await worker.wait()
            while not worker.stdin.is_closing():
                await asyncio.sleep(0.01)
            return worker

    reason = uvloop.run(DyingWorkerScheduler(Mock(), directory, 60)._run_worker(1))
    assert reason == "the build process ended with status=-9"


def test_failed_write_is_logged_and_polls_continue(directory):
    with run_coordinator(directory) as coordinator:
        firm = coordinator.admin.add_firm("x", 100)
        round_id = coordinator.admin.open_round().round_id
        with contextlib.closing(sqlite3.connect(directory / "store.sqlite", timeout=60)) as blocker:
            blocker.execute("BEGIN IMMEDIATE")
            with pytest.raises(RetryLaterError):
                coordinator.upload(firm, round_id)
            with CoordinatorConnection(firm, retry_seconds=0) as connection:
                assert (
                    connection.send_request("POST", "/v1/tables/poll", create_poll(connection, "node")).status_code
                    == 204
                )
        assert "transaction_failed" in coordinator.log_path.read_text()
        assert coordinator.upload(firm, round_id).credited_weight == 100


def test_build_that_exceeds_its_timeout_refuses_the_round(directory):
    with run_coordinator(directory, build_timeout_seconds=0.001) as coordinator:
        report = coordinator.run_round([coordinator.admin.add_firm("x", 100)])
    assert report.refusal_reason == "the build failed 3 times: it exceeded build_timeout_seconds=0.001"
    # After each failure, another coordinator has had the time of a lease to claim the build.
    assert report.finished_ms - report.sealed_ms >= 2 * BUILD_LEASE_MS


@pytest.mark.parametrize("witness", ["node", "firm"])
def test_old_disk_is_detected_and_members_continue_after_recovery(directory, tmp_path, witness):
    with run_coordinator(directory) as coordinator:
        firm = coordinator.admin.add_firm("x", 100)
        connection = CoordinatorConnection(firm, retry_seconds=0)
        connection.send_request("POST", "/v1/ledger", LedgerAdvance(0, 1, "1" * 64))
        coordinator.run_round([firm], ledger_sequence=1)
        shutil.copytree(directory, tmp_path / "old", ignore=shutil.ignore_patterns("*-shm"))
        connection.send_request("POST", "/v1/ledger", LedgerAdvance(1, 2, "2" * 64))
        receipt = coordinator.upload(firm, coordinator.admin.open_round().round_id, ledger_sequence=2)
        proof = decode_table(coordinator.admin.download_table(coordinator.admin.close_round().table_version))[1]
    with run_coordinator(tmp_path / "old") as coordinator, connection:
        poll, empty_poll = create_poll(connection, "node", proof), create_poll(connection, "empty node")
        requests = [("/v1/tables/poll", poll), ("/v1/ledger", LedgerAdvance(2, 3, "3" * 64, receipt))]
        for request in (requests[witness == "firm"], ("/v1/tables/poll", empty_poll)):
            with pytest.raises(RetryLaterError, match="admin recover"):
                connection.send_request("POST", *request)
        assert coordinator.get_metric("restore_alarm") == 1
        version = coordinator.admin.recover().table_version
        connection.send_request("POST", *requests[1])
        assert decode_table(poll_table(firm, proof))[1].version == version > proof.version
        assert coordinator.run_round([firm], ledger_sequence=3, latest_receipt=receipt).state == "published"


def test_workers_share_a_port_and_label_their_metrics(tmp_path):
    with run_coordinator(tmp_path / "coordinator", ["--workers=2"]) as coordinator:
        assert coordinator.run_round([coordinator.admin.add_firm("x", 100)]).state == "published"

        def has_metric(line):
            return line in coordinator.http.get("/metrics", headers={"connection": "close"}).text

        for index in range(2):
            wait_until(functools.partial(has_metric, f'store_up{{worker="{index}"}} 1'))


def test_coordinator_without_its_store_serves_no_federation_metrics(tmp_path):
    with run_coordinator(tmp_path / "coordinator") as coordinator:

        def has_firm_count():
            return "fedrouter_coordinator_firms " in coordinator.http.get("/metrics").raise_for_status().text

        assert has_firm_count()
        # Another coordinator's directory on the same store.
        shutil.copytree(tmp_path / "coordinator", tmp_path / "other", ignore=shutil.ignore_patterns("*.sqlite*"))
        path = tmp_path / "coordinator" / "store.sqlite"
        (tmp_path / "other" / path.name).symlink_to(path)
        run_command("coordinator", "rotate-key", "--directory", tmp_path / "other")
        wait_until(lambda: not has_firm_count(), timeout_seconds=30)
        (tmp_path / "other/signing.key").replace(tmp_path / "coordinator/signing.key")
        wait_until(has_firm_count)


def test_delayed_exchange_does_not_replace_a_newer_copy_of_the_change_log(tmp_path):
    with (
        run_coordinator(tmp_path / "coordinator") as coordinator,
        CoordinatorConnection(coordinator.admin.credentials) as delayed,
        CoordinatorConnection(coordinator.admin.credentials) as other,
    ):
        path, exchange_changes = tmp_path / "changes.json", delayed.exchange_changes

        def exchange_before_another_command(*arguments):
            log, delayed.exchange_changes = exchange_changes(*arguments), exchange_changes
            coordinator.admin.add_firm("second", 100)
            other.update_change_file(path)
            return log

        coordinator.admin.add_firm("first", 100)
        delayed.exchange_changes = exchange_before_another_command
        delayed.update_change_file(path)
        assert load_change_log(path) == other.exchange_changes(ChangeLog())


def test_header_timeout_covers_the_tls_handshake(tmp_path):
    authority, pem_path = trustme.CA(), tmp_path / "server.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem_path)
    options = (f"--tls-certificate={pem_path}", f"--tls-key={pem_path}"), "https", authority.cert_pem.bytes().decode()
    with (
        run_coordinator(tmp_path / "tls", *options, header_timeout_seconds=2) as coordinator,
        socket.create_connection(("127.0.0.1", coordinator.port), timeout=30) as connection,
    ):
        assert read_until_closed(connection) == b""


def test_workers_share_the_limit_of_concurrent_uploads(tmp_path):
    with run_coordinator(tmp_path / "coordinator", ["--workers=2"]) as coordinator, contextlib.ExitStack() as stack:
        firm = coordinator.admin.add_firm("x", 100)
        head = encode_request_head("PUT", f"/v1/rounds/{coordinator.admin.open_round().round_id}/upload", firm.token, 9)
        connections = [stack.enter_context(connect_to(coordinator.url)) for _ in range(40)]
        for connection in connections:
            connection.sendall(head)
        wait_until(lambda: len(list_readable_sockets(connections, 0)) >= 8, timeout_seconds=30)
        replies = [connection.recv(12) for connection in list_readable_sockets(connections, 0)]
        assert replies == [b"HTTP/1.1 429"] * 8
        stack.close()
        with CoordinatorConnection(firm) as member:
            member.send_request("POST", "/v1/changes", ChangeLog())


@pytest.mark.replicated
@pytest.mark.parametrize("encoding", ["SQL_ASCII", "LATIN1"])
def test_database_stores_every_name_or_is_refused(postgres_server, tmp_path, encoding):
    name = f"test_{encoding.lower()}"
    postgres_server.execute_statement(
        f"CREATE DATABASE {name} OWNER fedrouter ENCODING '{encoding}' TEMPLATE template0"
    )
    url = f"postgresql://fedrouter@127.0.0.1:{postgres_server.port}/{name}"
    initialize = functools.partial(
        initialize_coordinator, tmp_path / "store", MODELS, ["http://127.0.0.1:1"], database_url=url
    )
    if encoding == "LATIN1":
        with pytest.raises(InvalidInputError, match="encoding=LATIN1"):
            initialize()
        return
    initialize()
    driver = StoreDriver(tmp_path / "store")
    with contextlib.closing(driver.store):
        driver.add_firms(**{"Şahin Law": 100})
        assert [firm.name for firm in driver.run(list_firms, Request())] == ["Şahin Law"]


def test_writes_that_fail_on_a_full_disk_are_counted(directory):
    with run_coordinator(directory) as coordinator:
        assert coordinator.get_metric("store_failures_total") == 0
        limit_file_size([psutil.Process(coordinator.process.pid)], 0)
        headers = {"authorization": f"Bearer {coordinator.admin.credentials.token}"}
        response = coordinator.http.post(RETIRE_MODEL.path, json={"name": "a"}, headers=headers)
        assert response.json()["error"]["code"] == "store_unavailable"
        assert coordinator.get_metric("store_failures_total") >= 1


def test_restored_store_does_not_call_a_token_invalid_that_it_may_have_lost(directory, tmp_path):
    with run_coordinator(directory) as coordinator:
        revoked = coordinator.admin.add_firm("revoked", 100)
        coordinator.admin.revoke_member("revoked")
        back_up_coordinator(directory, tmp_path / "backup")
        later = coordinator.admin.add_firm("later", 100)
    with run_coordinator(tmp_path / "backup") as restored:

        def fetch_status_code(credentials):
            headers = authorize(credentials)
            return restored.http.get("/v1/federation", headers=headers).status_code

        assert (fetch_status_code(revoked), fetch_status_code(later)) == (401, 503)
        restored.admin.call(RECOVER, Request())
        assert fetch_status_code(msgspec.structs.replace(later, token="x" * len(later.token))) == 401


@pytest.mark.parametrize("byte_index", [0, 8, -1], ids=["magic", "version", "signature"])
def test_damaged_latest_table_removes_only_the_metrics_of_its_models(directory, byte_index):
    driver = StoreDriver(directory)
    driver.add_firms(x=100)
    driver.publish_round()
    driver.store.close()
    with contextlib.closing(sqlite3.connect(directory / "store.sqlite")) as connection, connection:
        content = bytearray(connection.execute("SELECT content FROM routing_tables").fetchone()[0])
        content[byte_index] ^= 0xFF
        connection.execute("UPDATE routing_tables SET content = ?", [content])
    with run_coordinator(directory) as coordinator:
        text = coordinator.http.get("/metrics").raise_for_status().text
    for name in ("restore_alarm 0", "firms 1", "table_version ", "last_round_refused 0", 'nodes{state="lagging"}'):
        assert f"\nfedrouter_coordinator_{name}" in text
    assert "model_provisional" not in text


def test_unknown_token_raises_the_alarm_only_with_a_lost_statement_of_the_trusted_key(directory):
    driver = StoreDriver(directory)
    driver.add_firms(x=100)
    driver.publish_round()
    superseded_key, version = driver.store.private_key, rotate_signing_key(directory)
    driver.store.reload_private_key()
    stored_proof, stored_log = driver.read_table(version)[1], driver.run(read_admin_change_log)
    driver.store.close()
    lost_proof = TableProof(version + 1, "0" * 64)
    with run_coordinator(directory) as coordinator:

        def send_poll(headers):
            return coordinator.http.post("/v1/tables/poll", headers=headers | {"authorization": "Bearer unknown"})

        for headers in (
            {},
            {POLL_HEADER_NAME: "not base64"},
            {POLL_HEADER_NAME: base64.b64encode(b'{"node_id": "\xff"}')},
            {POLL_HEADER_NAME: base64.b64encode(b'{"unknown": ' + b"[" * 8000)},
            encode_poll_header("id", stored_proof, ChangeLog()),
            encode_poll_header("id", None, stored_log),
            encode_poll_header("id", lost_proof.sign(generate_private_key()), ChangeLog()),
            encode_poll_header("id", lost_proof.sign(superseded_key), ChangeLog()),
        ):
            assert send_poll(headers).status_code == 401
        assert coordinator.admin.get_status().restore_alarm is None
        oversized_log = ChangeLog((Change(version + 2, "setting rubric", "x" * 20_000),))
        headers = encode_poll_header("id", lost_proof.sign(driver.store.private_key), oversized_log)
        assert send_poll(headers).json()["error"]["code"] == "restore_detected"
        assert coordinator.admin.get_status().restore_alarm == UNKNOWN_TOKEN_EVIDENCE


def test_unknown_token_raises_no_alarm_long_after_the_start():
    private_key, snapshot = generate_private_key(), Mock(used_digests=set())
    follower = Mock(
        store=Mock(private_key=private_key), get_recent_snapshot=AsyncMock(return_value=snapshot), call=AsyncMock()
    )
    headers = encode_poll_header("id", TableProof(1, "0" * 64).sign(private_key), ChangeLog())
    for age_seconds, expected_call_count in ((UNKNOWN_TOKEN_PROOF_SECONDS, 0), (0, 1)):
        follower.first_read_time = time.monotonic() - age_seconds
        asyncio.run(TableDistributor(follower, Mock()).record_refused_poll("unknown", headers))
        assert follower.call.await_count == expected_call_count
