"""Bounds the downloads of embedder files that one worker sends at a time. See journal/round-latency.md."""

import asyncio
from collections.abc import Callable

from fedrouter.coordinator.api.requests import TooManyRequestsError

MAX_CONCURRENT_DOWNLOAD_COUNT = 8
# Below a member's timeout for the first byte of a reply.
QUEUE_TIMEOUT_SECONDS = 10.0
# A slow download then goes on without its slot.
MAX_SLOT_SECONDS = 60.0
# So does one whose socket takes no chunk for this time, which is below QUEUE_TIMEOUT_SECONDS.
MAX_STALL_SECONDS = 5.0


class DownloadSlots:
    """A download starts when another has ended or stalled, so the uplink's queue stays short at any rate."""

    def __init__(self) -> None:
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_DOWNLOAD_COUNT)

    async def acquire_slot(self) -> Callable[[int], None]:
        """Return a function to call with the number of bytes left after each chunk. At 0, it releases the slot."""
        try:
            async with asyncio.timeout(QUEUE_TIMEOUT_SECONDS):
                await self._semaphore.acquire()
        except TimeoutError:
            raise TooManyRequestsError(f"{MAX_CONCURRENT_DOWNLOAD_COUNT} downloads of files are in progress") from None
        loop, is_held = asyncio.get_running_loop(), True
        deadline = loop.time() + MAX_SLOT_SECONDS
        timer: asyncio.TimerHandle

        def start_timer() -> asyncio.TimerHandle:
            return loop.call_at(min(loop.time() + MAX_STALL_SECONDS, deadline), report_progress, 0)

        def report_progress(remaining_byte_count: int) -> None:
            nonlocal is_held, timer
            timer.cancel()
            if is_held and remaining_byte_count and loop.time() < deadline:
                timer = start_timer()
            elif is_held:
                is_held = False
                self._semaphore.release()

        timer = start_timer()
        return report_progress
