"""Only a few downloads of a file are in flight, and none keeps its slot for ever."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from fedrouter.coordinator.api import download_slots
from fedrouter.coordinator.api.download_slots import MAX_CONCURRENT_DOWNLOAD_COUNT, DownloadSlots
from fedrouter.errors import RetryLaterError
from fedrouter.formats.admin_messages import FILES_PATH
from fedrouter.formats.signatures import compute_digest
from fedrouter.http.transport import CoordinatorConnection
from tests.support.coordinator import run_coordinator


def test_download_waits_for_stalled_ones_and_starts_when_they_disconnect(tmp_path):
    content = bytes(30 << 20)  # Above the sockets' buffers.
    with (
        run_coordinator(tmp_path / "coordinator") as coordinator,
        CoordinatorConnection(coordinator.admin.credentials, retry_seconds=30) as connection,
        ThreadPoolExecutor(1) as executor,
    ):
        connection.send_request("POST", FILES_PATH, content)
        digest, headers = compute_digest(content), {"authorization": f"Bearer {connection.credentials.token}"}
        with ExitStack() as stack:
            for _ in range(MAX_CONCURRENT_DOWNLOAD_COUNT):
                stream = coordinator.http.stream("GET", f"/v1/files/{digest}", headers=headers)
                assert stack.enter_context(stream).status_code == 200
            future = executor.submit(connection.fetch_file, digest)
            with pytest.raises(TimeoutError):
                future.result(1)
        assert future.result() == content
        assert all(connection.fetch_file(digest) == content for _ in range(MAX_CONCURRENT_DOWNLOAD_COUNT))


def test_full_queue_asks_for_a_retry_and_a_slot_is_released_once(monkeypatch):
    async def exhaust_slots():
        slots = DownloadSlots()
        monkeypatch.setattr(download_slots, "MAX_SLOT_SECONDS", 0.01)
        releases = [await slots.acquire_slot() for _ in range(MAX_CONCURRENT_DOWNLOAD_COUNT)]
        monkeypatch.setattr(download_slots, "MAX_SLOT_SECONDS", 3600)
        for _ in releases:
            await slots.acquire_slot()
        for release_slot in releases:
            release_slot()
        monkeypatch.setattr(download_slots, "QUEUE_TIMEOUT_SECONDS", 0.01)
        with pytest.raises(RetryLaterError, match="downloads of files are in progress"):
            await slots.acquire_slot()

    asyncio.run(exhaust_slots())
