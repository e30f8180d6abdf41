"""Commands whose coordinator drops every packet. Each attempt to connect lasts for its whole timeout."""

import contextlib
import json
import signal
import socket
import threading
import time

import psutil
import pytest

import fedrouter
from fedrouter.errors import RetryLaterError
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.signatures import derive_public_key, generate_private_key
from fedrouter.formats.usage import UsageRecord
from fedrouter.http.transport import CoordinatorConnection
from tests.integration.test_client_run import run_process
from tests.support.cluster import run_command, wait_until
from tests.support.logs import create_frame
from tests.support.usage import list_monthly_totals, write_records

_LONG_SECONDS = 3600


def create_credentials(*urls):
    public_key = derive_public_key(generate_private_key())
    return Credentials(role="firm", name="firm", token="token", coordinator_urls=urls, public_key=public_key)


@contextlib.contextmanager
def drop_connections():
    """Yield the URL of a listener whose queue is full, so that the kernel drops each SYN packet."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as server, socket.create_connection(server.getsockname()):
        yield f"http://127.0.0.1:{server.getsockname()[1]}"


@pytest.mark.parametrize("url_count", [1, 3])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_attempt_is_abandoned_at_a_stop_or_the_contact_timeout(url_count, is_stopped):
    stop_event = threading.Event()
    keywords = {"stop_event": stop_event} if is_stopped else {"contact_timeout_seconds": 0.1}
    threading.Timer(0.1, stop_event.set).start()
    with contextlib.ExitStack() as stack:
        credentials = create_credentials(*(stack.enter_context(drop_connections()) for _ in range(url_count)))
        connection = stack.enter_context(CoordinatorConnection(credentials, _LONG_SECONDS, **keywords))
        with pytest.raises(RetryLaterError, match="GET /v1/federation failed: no coordinator answered"):
            connection.send_request("GET", "/v1/federation", timeout_seconds=_LONG_SECONDS)


@pytest.fixture
def options(tmp_path):
    create_frame(100, 64).assign(client=["Acme", "Other"] * 50).to_parquet(tmp_path / "log.parquet")
    with drop_connections() as url:
        create_credentials(url).save(tmp_path / "firm.json")
        yield "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state", "--json"


def test_run_stops_before_its_attempt_to_connect_times_out(tmp_path, options, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "from fedrouter.http.transport import CoordinatorConnection\n"
        f"CoordinatorConnection.send_request.__kwdefaults__['timeout_seconds'] = {_LONG_SECONDS}"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with run_process(
        log_path := tmp_path / "client.log", "client", "run", tmp_path / "log.parquet", *options
    ) as client:
        wait_until(
            lambda: psutil.CONN_SYN_SENT in [entry.status for entry in psutil.Process(client.pid).net_connections()]
        )
        client.send_signal(signal.SIGTERM)
        assert json.loads(client.communicate(timeout=60)[0]) == {"round_ids": []}
    assert "failed: no coordinator answered" in log_path.read_text().splitlines()[-1]


def test_upload_without_retries_ends_before_its_attempt_to_connect_times_out(tmp_path, options):
    result = run_command(
        "client", "upload", tmp_path / "log.parquet", *options, "--retry-seconds=0", expected_status=75
    )
    assert "failed: no coordinator answered" in result.stdout


def test_erasure_reaches_a_node_without_a_coordinator(tmp_path, options):
    log_path, directory = tmp_path / "log.parquet", tmp_path / "data"
    fedrouter.summarize_log(log_path, firm_id="firm", models=["a", "b", "c"], state_directory=tmp_path / "state")
    (directory / "audit").mkdir(parents=True)
    with FirmStore(None, directory) as store:
        write_records(store, directory, [UsageRecord("d-4", int(time.time()), "a", "Acme", "", 10, 0, 10, 1.0, False)])
    result = run_command(
        "client", "erase", "--client=Acme", "--data-directory", directory, *options, expected_status=75
    )
    assert [(total.client, total.cost) for total in list_monthly_totals(directory) if total.cost] == [("", 1.0)]
    assert "the rows are erased" in result.stdout and "failed: no coordinator answered" in result.stdout
