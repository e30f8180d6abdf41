"""The storage in which all processes of one data directory share circuits and conversations."""

import contextlib
import fcntl
import functools
import mmap
import os
import time
import uuid
import weakref
from io import FileIO
from pathlib import Path

import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.formats.files import create_volatile_directory, lock_directory, write_file_atomically
from fedrouter.integrations.rules.shared_map import BUCKET_SIZE, ENTRY_SIZE, SharedMap, merge_entries
from fedrouter.router.state.external_files import register_external_file
from fedrouter.router.state.locks import get_file_signature, open_private_file, try_lock_file

_FORMAT_VERSION = 1
_IDENTITY_FILE_NAME = "shared-memory-id"
# A bucket has 4 entries. The files are sparse, and grow to 0.4 and 24 MiB.
_BUCKET_COUNTS = {"circuits": 1 << 12, "conversations": 1 << 18}
_CHECK_INTERVAL_SECONDS = 0.1
# Whole buckets and whole pages.
_BLOCK_SIZE = 128 * BUCKET_SIZE


def get_map_path(data_directory: Path, name: str) -> Path:
    """The file outlasts a restart but not a reboot, so hashes of prompts reach no disk and no backup."""
    identity_path = data_directory / _IDENTITY_FILE_NAME
    with lock_directory(data_directory):
        if not identity_path.exists():
            try:
                write_file_atomically(identity_path, uuid.uuid4().hex.encode())
            except OSError:  # An empty file needs no free space.
                open_private_file(identity_path).close()
    return _get_volatile_path(identity_path, name)


def find_volatile_path(data_directory: Path, name: str) -> Path | None:
    """Return None if no gateway or plug-in has used `data_directory`."""
    try:
        return _get_volatile_path(data_directory / _IDENTITY_FILE_NAME, name)
    except OSError:
        return None


def _get_volatile_path(identity_path: Path, name: str) -> Path:
    identity = identity_path.read_text() or get_file_signature(identity_path)
    return create_volatile_directory() / f"{identity}.{name}-v{_FORMAT_VERSION}"


def open_shared_map(data_directory: Path, name: str) -> "VolatileMap":
    return VolatileMap(_VolatileBuffer(data_directory, name))


class VolatileMap(SharedMap):
    _buffer: "_VolatileBuffer"

    def close(self) -> None:
        """Any later access raises OSError."""
        self._buffer.close()


@functools.lru_cache(16)
def get_circuit_memory(data_directory: Path) -> mmap.mmap:
    """Return the circuits' storage for a full /dev/shm. Processes that are forked after the first call share it."""
    return mmap.mmap(-1, _BUCKET_COUNTS["circuits"] * BUCKET_SIZE)


class _VolatileBuffer:
    """A sparse file that is created again once it is deleted, as systemd-logind does when its owner logs out.

    Otherwise a process that starts later would share nothing with the running ones.
    A block is accessed through `mmap` once it is allocated. Before, a full /dev/shm would raise SIGBUS.
    """

    _memory: mmap.mmap | None
    _memory_by_block: list[mmap.mmap | None]

    def __init__(self, data_directory: Path, name: str) -> None:
        self._data_directory, self._path = data_directory, get_map_path(data_directory, name)
        self._size, self._check_time = _BUCKET_COUNTS[name] * BUCKET_SIZE, 0.0
        self._fallback_memory = get_circuit_memory(data_directory) if name == "circuits" else None
        with self._open_file() as file:
            self._descriptor = os.dup(file.fileno())
        self._close_descriptor = weakref.finalize(self, os.close, self._descriptor)
        self._close_descriptor.atexit = False
        self._map_file()

    def __len__(self) -> int:
        return self._size

    def __getitem__(self, indices: slice) -> bytes:
        """SharedMap also reads before each write."""
        if (now := time.monotonic()) >= self._check_time:
            self._check_time = now + _CHECK_INTERVAL_SECONDS
            with contextlib.suppress(FedRouterError, OSError):
                if not os.fstat(self._descriptor).st_nlink:
                    self._restore_file()
        if (memory := self._memory_by_block[indices.start // _BLOCK_SIZE]) is not None:
            return memory[indices]  # type: ignore[no-any-return]
        size = indices.stop - indices.start
        content = os.pread(self._descriptor, size, indices.start).ljust(size, b"\0")
        return content if self._fallback_memory is None else merge_entries(content, self._fallback_memory[indices])

    def __setitem__(self, indices: slice, content: bytes) -> None:
        index, is_written = indices.start // _BLOCK_SIZE, False
        if (memory := self._memory_by_block[index] or self._allocate_block(index)) is not None:
            memory[indices] = content
            return
        with contextlib.suppress(OSError):
            is_written = os.pwrite(self._descriptor, content, indices.start) == len(content)
        if self._fallback_memory is not None:
            self._fallback_memory[indices] = bytes(len(content)) if is_written else content

    def close(self) -> None:
        self._descriptor, self._memory, self._memory_by_block = -1, None, [None] * len(self._memory_by_block)
        self._close_descriptor()

    def _map_file(self) -> None:
        self._memory, self._memory_by_block = None, [None] * (self._size // _BLOCK_SIZE)
        with contextlib.suppress(OSError, ValueError):
            self._memory = mmap.mmap(self._descriptor, self._size)
        if self._fallback_memory is not None:  # Unrelated processes then share it after /dev/shm has filled up.
            for index in range(len(self._memory_by_block)):
                self._allocate_block(index)

    def _allocate_block(self, index: int) -> mmap.mmap | None:
        """A block stays unmapped while the fallback memory has entries for it."""
        offset, memory, memory_by_block = index * _BLOCK_SIZE, self._memory, self._memory_by_block
        with contextlib.suppress(OSError):
            os.posix_fallocate(self._descriptor, offset, _BLOCK_SIZE)
            if self._fallback_memory is None or not self._fallback_memory[offset : offset + _BLOCK_SIZE].strip(b"\0"):
                memory_by_block[index] = memory
        return memory_by_block[index]

    def _open_file(self) -> FileIO:
        register_external_file(self._path, self._data_directory)
        file = open_private_file(self._path)
        with contextlib.suppress(OSError):
            try_lock_file(file, fcntl.LOCK_SH)  # See `register_external_file`.
            file.truncate(self._size)
        return file

    def _restore_file(self) -> None:
        old_content = os.pread(self._descriptor, self._size, 0).ljust(self._size, b"\0")
        create_volatile_directory()
        with self._open_file() as file:
            os.dup2(file.fileno(), self._descriptor, inheritable=False)
        self._map_file()
        # Small blocks keep the file sparse, and leave little time for overwriting another process's new entry.
        for offset in range(0, self._size, block_size := 32 * BUCKET_SIZE):
            old_entries = np.frombuffer(old_content, np.uint8, block_size, offset).reshape(-1, ENTRY_SIZE)
            if old_entries.any():
                indices = slice(offset, offset + block_size)
                entries = np.frombuffer(self[indices], np.uint8).reshape(old_entries.shape)
                self[indices] = np.where(entries.any(axis=1, keepdims=True), entries, old_entries).tobytes()
