"""Bounds the downloads of embedder files that one worker sends at a time. See journal/round-latency.md."""

import asyncio
from collections.abc import Callable

from fedrouter.coordinator.api.requests import TooManyRequestsError

MAX_CONCURRENT_DOWNLOAD_COUNT = 8
# Below a member's timeout for the first byte of a reply.
QUEUE_TIMEOUT_SECONDS = 10.0
# A slow or stalled download then goes on without its slot.
MAX_SLOT_SECONDS = 60.0


class DownloadSlots:
    """A download starts when another has ended, so the uplink's queue stays short at any rate."""

    def __init__(self) -> None:
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_DOWNLOAD_COUNT)

    async def acquire_slot(self) -> Callable[[], None]:
        """Return a function that releases the slot, and may be called more than once."""
        try:
            async with asyncio.timeout(QUEUE_TIMEOUT_SECONDS):
                await self._semaphore.acquire()
        except TimeoutError:
            raise TooManyRequestsError(f"{MAX_CONCURRENT_DOWNLOAD_COUNT} downloads of files are in progress") from None
        is_held = True

        def release_slot() -> None:
            nonlocal is_held
            if is_held:
                is_held = False
                timer.cancel()
                self._semaphore.release()

        timer = asyncio.get_running_loop().call_later(MAX_SLOT_SECONDS, release_slot)
        return release_slot
