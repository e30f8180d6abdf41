"""Only a few downloads of a file are in flight, and none keeps its slot for ever."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

from fedrouter.coordinator.api import download_slots
from fedrouter.coordinator.api.download_slots import MAX_CONCURRENT_DOWNLOAD_COUNT, DownloadSlots
from fedrouter.coordinator.api.requests import create_binary_response
from fedrouter.errors import RetryLaterError
from fedrouter.formats.admin_messages import FILES_PATH
from fedrouter.formats.signatures import compute_digest
from fedrouter.http.transport import CoordinatorConnection
from tests.support.coordinator import run_coordinator


@pytest.mark.parametrize("stays_connected", [False, True])
def test_download_waits_for_stalled_ones_and_starts_before_their_slots_expire(tmp_path, stays_connected):
    content = bytes(30 << 20)  # Above the sockets' buffers.
    with (
        run_coordinator(tmp_path / "coordinator") as coordinator,
        CoordinatorConnection(coordinator.admin.credentials, retry_seconds=30) as connection,
        ThreadPoolExecutor(1) as executor,
    ):
        connection.send_request("POST", FILES_PATH, content)
        digest, headers = compute_digest(content), {"authorization": f"Bearer {connection.credentials.token}"}
        start_time = time.monotonic()
        with ExitStack() as stack:
            for _ in range(MAX_CONCURRENT_DOWNLOAD_COUNT):
                stream = coordinator.http.stream("GET", f"/v1/files/{digest}", headers=headers)
                assert stack.enter_context(stream).status_code == 200
            future = executor.submit(connection.fetch_file, digest)
            with suppress(TimeoutError):
                future.result(None if stays_connected else 1)
            assert time.monotonic() - start_time >= 1
        assert future.result() == content
        assert all(connection.fetch_file(digest) == content for _ in range(MAX_CONCURRENT_DOWNLOAD_COUNT))


def test_full_queue_asks_for_a_retry_and_a_slot_is_released_once(monkeypatch):
    async def exhaust_slots():
        slots = DownloadSlots()
        monkeypatch.setattr(download_slots, "MAX_SLOT_SECONDS", 0.01)
        releases = [await slots.acquire_slot() for _ in range(MAX_CONCURRENT_DOWNLOAD_COUNT)]
        monkeypatch.setattr(download_slots, "MAX_SLOT_SECONDS", 3600)
        monkeypatch.setattr(download_slots, "MAX_STALL_SECONDS", 3600)
        for _ in releases:
            await slots.acquire_slot()
        for release_slot in releases:
            release_slot(0)
        monkeypatch.setattr(download_slots, "QUEUE_TIMEOUT_SECONDS", 0.01)
        with pytest.raises(RetryLaterError, match="downloads of files are in progress"):
            await slots.acquire_slot()

    asyncio.run(exhaust_slots())


def test_download_keeps_its_slot_while_it_progresses_and_releases_it_at_its_end(monkeypatch):
    async def send_file():
        slots, loop = DownloadSlots(), asyncio.get_running_loop()
        # The event loop's clock advances only here, so the test does not depend on the machine's load.
        times = [0.0]
        monkeypatch.setattr(loop, "time", lambda: times[-1])
        chunks = create_binary_response(bytes(2 << 20), await slots.acquire_slot()).body_iterator
        next_download = asyncio.create_task(slots.acquire_slot())
        async for _ in chunks:
            times.append(times[-1] + 0.8 * download_slots.MAX_STALL_SECONDS)
            for _ in range(5):
                await asyncio.sleep(0)
            assert not next_download.done()
        for _ in range(5):
            await asyncio.sleep(0)
        assert next_download.result() and times[-1] > download_slots.MAX_STALL_SECONDS

    monkeypatch.setattr(download_slots, "MAX_CONCURRENT_DOWNLOAD_COUNT", 1)
    monkeypatch.setattr(download_slots, "QUEUE_TIMEOUT_SECONDS", 3600)
    asyncio.run(send_file())
