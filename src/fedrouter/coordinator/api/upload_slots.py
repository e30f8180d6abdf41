"""Bounds the memory that one member's stalled bodies can hold, over all workers of a coordinator."""

import fcntl
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from fedrouter.coordinator.api.requests import TooManyRequestsError
from fedrouter.coordinator.store.members import Caller
from fedrouter.formats.files import create_volatile_directory

MAX_CONCURRENT_UPLOAD_COUNT = 32


class UploadSlots:
    """Create it before the workers fork. A slot is a lock on one byte of an empty file, so it ends with its worker."""

    def __init__(self) -> None:
        self._descriptor, path = tempfile.mkstemp(dir=create_volatile_directory())
        os.unlink(path)
        # A process does not conflict with its own locks.
        self._held_offsets: set[int] = set()

    @contextmanager
    def hold_slot(self, caller: Caller) -> Iterator[None]:
        offset = self._lock_free_offset(caller)
        self._held_offsets.add(offset)
        try:
            yield
        finally:
            self._held_offsets.remove(offset)
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN, 1, offset)

    def _lock_free_offset(self, caller: Caller) -> int:
        first_offset = int(caller.token_digest[:14], 16) * MAX_CONCURRENT_UPLOAD_COUNT
        for offset in range(first_offset, first_offset + MAX_CONCURRENT_UPLOAD_COUNT):
            if offset not in self._held_offsets:
                with suppress(BlockingIOError, PermissionError):
                    fcntl.lockf(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
                    return offset
        raise TooManyRequestsError(
            f"{caller.role}={caller.name!r} has {MAX_CONCURRENT_UPLOAD_COUNT} uploads in progress"
        )
