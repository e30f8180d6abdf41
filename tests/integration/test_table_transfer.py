"""A firm downloads a round's table once, as a patch, and its node gets the blend before that table."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from fedrouter import Router
from fedrouter.client.upload.blend_refresh import BlendRefresher
from fedrouter.client.upload.participant import join_rounds
from fedrouter.client.upload.session import fetch_status, fetch_table
from fedrouter.client.uploader import upload_log
from fedrouter.formats.table import decode_table
from fedrouter.formats.table_patch import PATCH_MAGIC
from fedrouter.http.poll_reply import TablePatch
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.policy.table.blend.rows import load_blend
from fedrouter.router.state import synchronizer, table_wait
from fedrouter.router.state.table_store import get_table_path
from tests.support.client_logs import create_rows
from tests.support.cluster import wait_until
from tests.support.coordinator import MODELS, run_coordinator
from tests.support.samples import create_table_data


@pytest.fixture
def coordinator(tmp_path):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        yield coordinator


def test_node_applies_a_patch_and_gets_the_whole_table_after_an_unusable_one(coordinator, tmp_path, monkeypatch):
    firm, reply_types, decode_poll_reply = coordinator.admin.add_firm("x", 100), [], synchronizer.decode_poll_reply

    def record_reply(response):
        if (reply := decode_poll_reply(response)) and isinstance(reply, TablePatch | bytes):
            reply_types.append(type(reply))
        is_second_patch = isinstance(reply, TablePatch) and reply_types.count(TablePatch) == 2
        return TablePatch(reply.content[:-20]) if is_second_patch else reply

    monkeypatch.setattr(synchronizer, "decode_poll_reply", record_reply)
    coordinator.run_round([firm])
    with Router(firm, tmp_path / "node") as router:
        for _ in range(3):
            version = coordinator.run_round([firm]).table_version
            wait_until(lambda version=version: router.route(np.ones(256)).table_version == version)
            assert get_table_path(tmp_path / "node", version).read_bytes() == coordinator.admin.download_table(version)
    assert reply_types == [bytes, TablePatch, TablePatch, bytes, TablePatch]


def test_client_takes_the_table_of_its_node_and_writes_one_blend_per_round(coordinator, tmp_path, monkeypatch):
    admin, log, node, paths = coordinator.admin, tmp_path / "log", tmp_path / "node", []
    (firm := admin.add_firms({"x": 600, "absent": 1})["x"]).save(tmp_path / "firm.json")
    send_request, refreshed_digests, stop_event = CoordinatorConnection.send_request, [], threading.Event()

    def record_request(connection, method, path, *arguments, **options):
        paths.append((connection.credentials.role, method, path))
        return send_request(connection, method, path, *arguments, **options)

    def count_uploads():
        return admin.get_round().upload_count

    monkeypatch.setattr(CoordinatorConnection, "send_request", record_request)
    monkeypatch.setattr(table_wait, "TIMEOUT_SECONDS", 60)
    log.mkdir()
    create_rows(600, models=MODELS).write_parquet(log / "0.parquet")
    refresher = BlendRefresher(
        log, None, tmp_path / "state", [node], None, (), read_node_table=table_wait.wait_for_table
    )
    upload = partial(upload_log, log, state_directory=tmp_path / "state")
    admin.open_round()
    upload(firm)
    admin.close_round()

    def refresh_blend(connection):
        refreshed_digests.append(refresher.refresh_blend(connection))

    with Router(firm, node), ThreadPoolExecutor(1) as executor:
        arguments = tmp_path / "firm.json", upload, stop_event, 3600, None, refresh_blend, refresher.prepare_blend
        future = executor.submit(join_rounds, *arguments)
        try:
            wait_until(lambda: len(refreshed_digests) == 1)
            create_rows(100, models=MODELS, seed=1).write_parquet(log / "1.parquet")
            admin.open_round()
            wait_until(lambda: count_uploads() and len(load_blend(node / "firm.blend").quality) == 700)
            inode = (node / "firm.blend").stat().st_ino
            create_rows(50, models=MODELS, seed=2).write_parquet(log / "2.parquet")
            admin.close_round()
            wait_until(lambda: len(refreshed_digests) == 2)
            assert (node / "firm.blend").stat().st_ino == inode
            assert refreshed_digests[1] == load_blend(node / "firm.blend").digest
            # A table that follows no upload gets a new blend.
            admin.add_model("d")
            wait_until(lambda: len(refreshed_digests) == 3)
            assert len(load_blend(node / "firm.blend").quality) == 750
        finally:
            stop_event.set()
        future.result()
    assert not [path for role, method, path in paths if (role, method) == ("firm", "GET") and "/tables/" in path]


def test_client_downloads_the_table_that_a_stopped_node_lacks_or_has_damaged(coordinator, tmp_path, monkeypatch):
    monkeypatch.setattr(table_wait, "TIMEOUT_SECONDS", 3600)
    firm, log, node = coordinator.admin.add_firm("x", 600), tmp_path / "log.parquet", tmp_path / "node"
    create_rows(600, models=MODELS).write_parquet(log)
    coordinator.admin.open_round()
    upload_log(log, firm, tmp_path / "state")
    first_version = coordinator.admin.close_round().table_version
    Router(firm, node).close()
    refresher = BlendRefresher(
        log, None, tmp_path / "state", [node], None, (), read_node_table=table_wait.wait_for_table
    )
    with CoordinatorConnection(firm) as connection:
        for name, has_wrong_copy in (("d", False), ("e", True)):
            version = coordinator.admin.add_model(name).table_version
            if has_wrong_copy:
                shutil.copy(get_table_path(node, first_version), get_table_path(node, version))
            refresher.refresh_blend(connection)
            assert decode_table((tmp_path / "state/latest.table").read_bytes())[1].version == version


def test_client_without_a_node_gets_a_patch_unless_its_earlier_table_is_wrong(coordinator, tmp_path, monkeypatch):
    firm, are_patches, path = coordinator.admin.add_firm("x", 100), [], tmp_path / "latest.table"
    version = coordinator.run_round([firm]).table_version
    with CoordinatorConnection(firm) as connection:

        def record_reply(method, target, body=None, send_request=connection.send_request):
            response = send_request(method, target, body)
            are_patches.extend([response.content.startswith(PATCH_MAGIC)] * target.startswith("/v1/tables/"))
            return response

        def download_latest_table():
            are_patches.clear()
            status = fetch_status(connection)
            fetch_table(connection, status, tmp_path)
            assert path.read_bytes() == coordinator.admin.download_table(status.table_version)
            return are_patches

        monkeypatch.setattr(connection, "send_request", record_reply)
        assert download_latest_table() == [False]
        coordinator.admin.add_model("d")
        assert download_latest_table() == [True]
        path.write_bytes(create_table_data(version).to_bytes())
        assert download_latest_table() == [True, False]
        path.write_bytes(create_table_data(version - 1).to_bytes())
        assert download_latest_table() == [False]
