"""The number of rows in a transaction of a backlog, which a slow link must carry within the timeout."""

import contextlib
import time
from collections.abc import Iterator

from fedrouter.database.interface import SHORT_TIMEOUT_SECONDS, StoreUnavailableError

_MIN_ROW_COUNT = 64
_TARGET_SECONDS = SHORT_TIMEOUT_SECONDS / 2


class TransactionSize:
    """`row_count` is quartered after a timeout, and at most doubles after a full transaction that was fast."""

    def __init__(self, max_row_count: int) -> None:
        self.row_count = self._max_row_count = max_row_count

    @contextlib.contextmanager
    def measure_transaction(self, row_count: int) -> Iterator[None]:
        start_time = time.monotonic()
        try:
            yield
        except StoreUnavailableError:
            if row_count > _MIN_ROW_COUNT and time.monotonic() > start_time + _TARGET_SECONDS:
                self.row_count = max(min(self.row_count, row_count) // 4, _MIN_ROW_COUNT)
            raise
        if self.row_count <= row_count:
            factor = _TARGET_SECONDS / min(max(time.monotonic() - start_time, _TARGET_SECONDS / 2), _TARGET_SECONDS)
            self.row_count = min(int(factor * self.row_count), self._max_row_count)
