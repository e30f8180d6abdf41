"""Slows batches to the rate at which a shared store takes their audit records. See journal/audit-backpressure.md."""

import time
from collections.abc import Callable

# The rest of the uploader's time is for single queries, and for a backlog.
_BATCH_SHARE = 0.8
# The batches' share while the backlog of an outage drains, which then takes at most twice as long as without them.
_RECOVERY_SHARE = 0.5
# An upload starts each second, so without a backlog it takes less than this.
_MAX_UPLOAD_SECONDS = 1.0
_BURST_SECONDS, MAX_DELAY_SECONDS = 0.5, 2.0
_RATE_CHECK_SECONDS = 0.25
# The time of a smaller chunk is mostly that of its transaction.
_MIN_CHUNK_ROW_COUNT = 1024
# The weight of the earlier chunks in the measured rate, and the chunk that is assumed before the first.
_DECAY, _INITIAL_ROW_COUNT, _INITIAL_SECONDS = 0.8, 4096, 0.04
# A transaction takes the chunks that the store writes in this time, so that they share its round trips and its commit.
_TRANSACTION_SECONDS, _MAX_TRANSACTION_CHUNK_COUNT = 0.1, 8


class UploadPacer:
    """The follower's side. `publish_rate` gets the batch rows per second of each worker, or 0 for no limit."""

    def __init__(self, publish_rate: Callable[[int], None]) -> None:
        self._publish_rate = publish_rate
        self._row_count, self._seconds, self._stream_count = float(_INITIAL_ROW_COUNT), _INITIAL_SECONDS, 1
        self._stream_ids: set[str] = set()  # Those with a large chunk in the current upload.
        self._may_join_chunks = False
        self._upload_seconds = self._last_upload_seconds = 0.0  # Of the large chunks.
        self._is_recovering = False  # No upload has been short since an outage.

    def count_chunks(self, chunk_row_count: int) -> int:
        """Return the number of chunks for the next transaction. After a slow or failed one, it is 1."""
        chunk_count = int(_TRANSACTION_SECONDS * self._row_count / self._seconds / chunk_row_count)
        return min(max(chunk_count, 1), _MAX_TRANSACTION_CHUNK_COUNT) if self._may_join_chunks else 1

    def record_chunk(self, stream_id: str, row_count: int, start_time: float) -> None:
        if row_count >= _MIN_CHUNK_ROW_COUNT:
            self._row_count = _DECAY * self._row_count + row_count
            self._seconds = _DECAY * self._seconds + time.monotonic() - start_time
            self._may_join_chunks = time.monotonic() - start_time < 4 * _TRANSACTION_SECONDS
            self._upload_seconds += time.monotonic() - start_time
            self._stream_ids.add(stream_id)
            self._stream_count = max(self._stream_count, len(self._stream_ids))
            self._publish_rate(self._compute_rate())

    def record_outage(self) -> None:
        self._is_recovering = True
        self._publish_rate(0)

    def finish_upload(self, is_successful: bool) -> None:
        """A store that is down slows no batch."""
        self._is_recovering &= not is_successful or self._upload_seconds > _MAX_UPLOAD_SECONDS
        self._stream_count, self._stream_ids = len(self._stream_ids) or self._stream_count, set()
        self._upload_seconds, self._last_upload_seconds = 0.0, self._upload_seconds
        self._may_join_chunks &= is_successful
        self._publish_rate(self._compute_rate() if is_successful else 0)

    def _compute_rate(self) -> int:
        """A long upload shows a backlog, which lowers the rate. At the lowest, batches still fill measured chunks."""
        seconds = max(self._upload_seconds, self._last_upload_seconds, _MAX_UPLOAD_SECONDS)
        share = max(_BATCH_SHARE * (_MAX_UPLOAD_SECONDS / seconds) ** 2, _RECOVERY_SHARE * self._is_recovering)
        return max(int(share * self._row_count / self._seconds / self._stream_count), 2 * _MIN_CHUNK_ROW_COUNT)


class BatchPacer:
    """A worker's side. A race between its threads only shortens a delay."""

    def __init__(self) -> None:
        self.rate = 0
        self._end_time = 0.0  # When the store will have the batches so far.

    def set_rate(self, rate: int) -> None:
        """The batches so far drain at a higher `rate` too, and at once without a limit."""
        if self.rate and not 0 < rate <= self.rate:
            now = time.monotonic()
            self._end_time = now + (self._end_time - now) * self.rate / rate if rate else now
        self.rate = rate

    def reserve_rows(self, row_count: int) -> float:
        """Return the seconds until the store has all but a burst of the batches so far."""
        now = time.monotonic()
        self._end_time = max(self._end_time, now) + row_count / rate if (rate := self.rate) else now
        return max(self._end_time - now - _BURST_SECONDS, 0.0)

    def wait_for_rows(self, row_count: int, refresh_rate: Callable[[], None]) -> None:
        """Sleep for the delay of `reserve_rows`, which shrinks as in `set_rate` if `refresh_rate` raises the rate."""
        seconds, rate = self.reserve_rows(row_count), self.rate
        while seconds > 0:
            time.sleep(min(seconds, _RATE_CHECK_SECONDS))
            refresh_rate()
            seconds, old_rate, rate = seconds - _RATE_CHECK_SECONDS, rate, self.rate
            if not 0 < rate <= old_rate:
                seconds = seconds * old_rate / rate if rate else 0.0

    def is_behind(self) -> bool:
        """Whether a server must refuse batches, because a reply waits at most MAX_DELAY_SECONDS."""
        return self._end_time > time.monotonic() + _BURST_SECONDS + MAX_DELAY_SECONDS
