"""Limits the rate at which a coordinator starts table downloads. See journal/table-distribution.md."""

import asyncio
import mmap
import time

# A worker whose timer was late may catch up by this much.
_MAX_BURST_SECONDS = 0.05


class DownloadPacer:
    """Workers that are forked after its creation share `bytes_per_second`.

    Thousands of downloads at once would overflow the uplink's queue, and then wait for retransmission timeouts.
    """

    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        # A race between two workers only starts one download early, so this needs no lock across processes.
        self._next_time = memoryview(mmap.mmap(-1, 8)).cast("d")
        self._lock = asyncio.Lock()

    async def wait_for_capacity(self, byte_count: int) -> None:
        # Each worker reserves one download at a time, so that all workers share the encryption.
        async with self._lock:
            start_time = max(self._next_time[0], time.monotonic() - _MAX_BURST_SECONDS)
            self._next_time[0] = start_time + byte_count / self._bytes_per_second
            await asyncio.sleep(start_time - time.monotonic())
