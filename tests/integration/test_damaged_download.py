"""A table or an embedder file that is damaged in transit is downloaded again."""

import itertools

import httpx
import pytest

from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.embedders import fetch_embedder_files
from fedrouter.errors import SignatureError
from fedrouter.formats.credentials import load_credentials
from fedrouter.http.transport import CoordinatorConnection
from tests.support.client_logs import MODELS, create_rows
from tests.support.cluster import run_cluster
from tests.support.embedder import get_test_spec


def test_damaged_embedder_file_is_downloaded_again(tmp_path):
    spec = get_test_spec()
    paths, download_counter = fetch_embedder_files(spec), itertools.count()

    def fetch_file(digest):
        return paths[digest].read_bytes() if next(download_counter) else b"damaged"

    assert fetch_embedder_files(spec, tmp_path, fetch_file).keys() == paths.keys()


def test_upload_survives_damaged_tables_but_never_accepts_one(tmp_path, monkeypatch):
    rows, send_request, damaged_offsets = create_rows(300), CoordinatorConnection.send_request, []

    def damage_table(connection, method, path, *arguments, **options):
        response = send_request(connection, method, path, *arguments, **options)
        if not (path.startswith("/v1/tables/") and damaged_offsets):
            return response
        content = bytearray(response.content)
        content[damaged_offsets.pop()] ^= 1
        return httpx.Response(200, content=bytes(content))

    monkeypatch.setattr(CoordinatorConnection, "send_request", damage_table)
    with run_cluster(tmp_path, MODELS) as info, AdminClient(load_credentials(info.admin_credentials)) as admin:
        credentials, round_id = admin.add_firm("firm", 300), admin.open_round().round_id
        upload_log(rows, credentials, tmp_path / "state")
        admin.wait_for_round(round_id)
        admin.open_round()
        damaged_offsets[:] = [-1] * 3
        with pytest.raises(SignatureError):
            upload_log(rows, credentials, tmp_path / "state")
        damaged_offsets[:] = [0, -1]
        assert upload_log(rows, credentials, tmp_path / "state").was_sent and not damaged_offsets
