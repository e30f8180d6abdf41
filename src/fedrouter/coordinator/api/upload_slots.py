"""Bounds the memory that the stalled bodies of one member, or of all strangers, can hold over all workers."""

import fcntl
import os
import tempfile
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress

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

    def hold_slot(self, caller: Caller) -> AbstractContextManager[None]:
        first_offset = int(caller.token_digest[:14], 16) * MAX_CONCURRENT_UPLOAD_COUNT
        refusal = f"{caller.role}={caller.name!r} has {MAX_CONCURRENT_UPLOAD_COUNT} uploads in progress"
        return self._hold_offset(range(first_offset, first_offset + MAX_CONCURRENT_UPLOAD_COUNT), refusal)

    def hold_anonymous_slot(self, slot_count: int) -> AbstractContextManager[None]:
        return self._hold_offset(range(slot_count), f"{slot_count} requests without a token are in progress")

    @contextmanager
    def _hold_offset(self, offsets: range, refusal: str) -> Iterator[None]:
        offset = self._lock_free_offset(offsets, refusal)
        self._held_offsets.add(offset)
        try:
            yield
        finally:
            self._held_offsets.remove(offset)
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN, 1, offset)

    def _lock_free_offset(self, offsets: range, refusal: str) -> int:
        for offset in offsets:
            if offset not in self._held_offsets:
                with suppress(BlockingIOError, PermissionError):
                    fcntl.lockf(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
                    return offset
        raise TooManyRequestsError(refusal)
