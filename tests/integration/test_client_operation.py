"""A client keeps working, and refuses a leaked key, while the operator replaces keys and tokens."""

import json
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import httpx
import pytest
import trustme

from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.upload.blend_refresh import BlendRefresher
from fedrouter.client.upload.pass_inputs import DIRECTORY_NAME
from fedrouter.client.uploader import prepare_upload, send_upload, upload_log
from fedrouter.cluster.layout import FEDROUTER_COMMAND
from fedrouter.errors import FedRouterError, SignatureError
from fedrouter.formats.credentials import load_credentials
from fedrouter.formats.federation import parse_model_list
from fedrouter.formats.signatures import generate_successor_key
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.policy.table.blend.rows import Blend
from tests.faults.federation import DIMENSION, Federation
from tests.support.client_logs import create_rows
from tests.support.cluster import run_command, wait_until


@pytest.fixture
def federation(create_cluster, tmp_path):
    """One firm that has uploaded `log.parquet` with `firm.json` and `state` in `tmp_path`, and the resulting table."""
    federation = Federation(create_cluster(dimension=DIMENSION, router_count=0), [400])
    create_rows(400, dimension=DIMENSION).write_parquet(tmp_path / "log.parquet")
    federation.firms[0].save(tmp_path / "firm.json")
    federation.admin.open_round()
    upload_log(tmp_path / "log.parquet", federation.firms[0], tmp_path / "state")
    federation.table_version = federation.admin.close_round().table_version
    return federation


@contextmanager
def start_command(*arguments):
    with subprocess.Popen([*FEDROUTER_COMMAND, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.mark.parametrize("source_of_key", ["table", "credentials"])
def test_tables_and_receipts_of_a_superseded_key_are_refused(federation, tmp_path, source_of_key):
    admin_path, firm = Path(federation.cluster.admin_credentials), federation.firms[0]
    log, state = tmp_path / "log.parquet", tmp_path / "state"
    leaked_key = (admin_path.parent / "signing.key").read_text().strip()
    old_table = federation.admin.download_table(federation.table_version)
    refresher = BlendRefresher(log, None, state, (), None, ())
    run_command("coordinator", "rotate-key", "--directory", admin_path.parent)
    if source_of_key == "credentials":
        new_path = tmp_path / "new.json"
        run_command("admin", "--credentials", admin_path, "firm", "replace-token", firm.name, "--output", new_path)
        firm = load_credentials(new_path)
    federation.admin.open_round()
    with CoordinatorConnection(firm) as connection:
        if source_of_key == "table":
            refresher.refresh_blend(connection)
            # The client's copy of the current table would make the next download needless.
            (state / "latest.table").write_bytes(old_table)
        send_request = connection.send_request

        def replace_table(method, path, *arguments, **options):
            if path.startswith("/v1/tables/"):
                return httpx.Response(200, content=old_table)
            return send_request(method, path, *arguments, **options)

        with (
            mock.patch.object(connection, "send_request", replace_table),
            pytest.raises(SignatureError, match=r"table version=\d+ is not signed by the key of rotation_count=1"),
        ):
            refresher.refresh_blend(connection)
        prepared = prepare_upload(log, connection, state)
        receipt = send_upload(prepared, connection, state)
        for key in (leaked_key, generate_successor_key(leaked_key)):
            with (
                mock.patch.object(connection, "fetch_json", return_value=receipt.sign(key)),
                pytest.raises(SignatureError, match="the receipt is not signed by the key of rotation_count=1"),
            ):
                send_upload(prepared, connection, state)


def test_upload_from_before_a_rotation_stays_acknowledged(federation, tmp_path):
    arguments = tmp_path / "log.parquet", federation.firms[0], tmp_path / "state"
    federation.admin.add_firm("absent", 1)
    federation.admin.open_round()
    first = upload_log(*arguments)
    run_command("coordinator", "rotate-key", "--directory", Path(federation.cluster.admin_credentials).parent)
    with CoordinatorConnection(federation.firms[0]) as connection:
        refresher = BlendRefresher(arguments[0], None, arguments[2], (), None, ())
        wait_until(lambda: refresher.refresh_blend(connection) and (tmp_path / "state" / "key-proof.json").exists())
    second = upload_log(*arguments)
    assert (second.was_sent, second.receipt.upload_digest) == (False, first.receipt.upload_digest)


def test_running_client_follows_a_new_token_and_reaches_a_node_with_a_private_ca(federation, tmp_path):
    authority, credentials = trustme.CA(), tmp_path / "firm.json"
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(tmp_path / "node.pem")
    node_arguments = "--credentials", credentials, "--data-directory", tmp_path / "node", "--port", 0
    tls_arguments = "--tls-certificate", tmp_path / "node.pem", "--tls-key", tmp_path / "node.pem"
    with start_command("router", "serve", *node_arguments, *tls_arguments) as node:
        arguments = ["--credentials", credentials, "--state-directory", tmp_path / "state", "--poll-seconds", 0.1]
        arguments += ["--node-url", node.stdout.readline().split()[1], "--node-token-file", tmp_path / "node" / "token"]
        arguments += ["--node-ca-certificate", tmp_path / "ca.pem", "--max-rounds", 1]
        with start_command("client", "run", tmp_path / "log.parquet", *arguments) as client:
            wait_until((tmp_path / "node" / "firm.blend").exists)
            replacement = "firm", "replace-token", federation.firms[0].name, "--output", tmp_path / "new.json"
            run_command("admin", "--credentials", federation.cluster.admin_credentials, *replacement)
            with pytest.raises(subprocess.TimeoutExpired):
                client.wait(7)
            shutil.copy(tmp_path / "new.json", credentials)
            run_command("admin", "--credentials", federation.cluster.admin_credentials, "round", "open")
            assert client.wait(120) == 0
    assert federation.admin.close_round().upload_count == 1


def test_unwritable_data_directory_keeps_the_blend_from_no_other_node(federation, tmp_path):
    directories, sent_blends = [tmp_path / "unwritable", tmp_path / "node"], []
    (directories[0] / "firm.blend").mkdir(parents=True)
    directories[1].mkdir()
    refresher = BlendRefresher(tmp_path / "log.parquet", None, tmp_path / "state", directories, sent_blends.append, ())
    with (
        CoordinatorConnection(federation.firms[0]) as connection,
        pytest.raises((FedRouterError, OSError), match="unwritable/firm"),
    ):
        refresher.refresh_blend(connection)
    assert sent_blends == [(directories[1] / "firm.blend").read_bytes()]


def test_blend_is_refreshed_after_a_model_with_an_own_price_is_retired(federation, tmp_path):
    def refresh_blend(prices):
        refresher = BlendRefresher(
            tmp_path / "log.parquet", None, tmp_path / "state", (), None, parse_model_list(prices)
        )
        with CoordinatorConnection(federation.firms[0]) as connection:
            refresher.refresh_blend(connection)
        return [model.name for model in Blend.from_bytes((tmp_path / "state/firm.blend").read_bytes()).header.prices]

    for name in ("small", "large"):
        federation.admin.set_model_price(name, input_price=1, output_price=4)
    federation.admin.retire_model("large")
    assert refresh_blend("small=1/2,large=1/2") == ["small"]
    with pytest.raises(FedRouterError, match="model='lrage'"):
        refresh_blend("small=1/2,lrage=1/2")


@pytest.mark.parametrize("has_backup", [False, True])
def test_running_client_makes_no_blend_with_a_ledger_from_before_an_erasure(federation, tmp_path, has_backup):
    if has_backup:
        shutil.copytree(tmp_path / "state", tmp_path / "restored")
    erase_rows(tmp_path / "state", {"client": ["client-0"]}, federation.firms[0])
    # With the erasure's record, the backup would catch up.
    shutil.rmtree(tmp_path / DIRECTORY_NAME)
    options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "restored"
    command = [*FEDROUTER_COMMAND, "client", "run", tmp_path / "log.parquet", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 1
    assert ("is an old or diverged copy" if has_backup else "is missing") in " ".join(result.stderr.split())
    assert not (tmp_path / "restored/firm.blend").exists()


def test_upload_whose_blend_fails_prints_its_receipt_and_does_not_exit_1(federation, tmp_path):
    round_id = federation.admin.open_round().round_id
    arguments = ["--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state", "--json"]
    command = [*FEDROUTER_COMMAND, "client", "upload", tmp_path / "log.parquet", *arguments, "--prices", "typo=1/2"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert (result.returncode, json.loads(result.stdout)["receipt"]["round_id"]) == (3, round_id)
    assert "typo" in result.stderr
