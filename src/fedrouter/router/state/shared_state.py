"""The words and the follower lock that all processes of one node share.

Each exists twice: in the data directory, and beside the second floor. A process that starts after one of the two
directories was replaced or deleted still finds the running processes through the other. If both were, the running
processes attach to the new file beside the second floor.
"""

import fcntl
import mmap
import os
import sys
from contextlib import suppress
from io import FileIO
from pathlib import Path

from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import open_private_file, try_lock_file
from fedrouter.router.state.release_lock import STATE_FILE_NAME, lock_release, lock_state_file, lock_store_kind
from fedrouter.router.state.version_floor import open_floors

# Indices of the words. Followers change them, and the version never falls.
ACTIVE_VERSION = 0  # The version that every process must serve, or 0 while the node may not answer.
LAST_CONTACT_MS = 1
SYNC_FAILURE_COUNT = 2
REFUSED_MS = 3  # Above LAST_CONTACT_MS if a coordinator has since refused the token, or sent an invalid signature.
# While the node cannot store the latest table: a bit for each model of table RETIREMENT_VERSION that the latest lacks.
# The mask can fall. These words outlast a restart, which is safe because they apply to one table only.
RETIREMENT_VERSION, _RETIRED_MASK_WORDS = 4, (5, *range(16, 23))
_INODE = 6  # Of the file itself, so that a copy of the file can be recognized.
# A lower bound of the time: that of a coordinator's last reply, plus the follower's running time since. It can fall.
COORDINATOR_TIME_MS = 7
HEARTBEAT = 8  # Each follower changes it every few seconds.
BLOCK_CHANGE = 9  # Whoever changes the block list changes it afterwards.
AUDIT_START_MS = 10  # The time of the oldest audit record.
# The version floor while the disk has no space for `floor.json`, or 0. It is overwritten in place, and flushed.
UNSAVED_FLOOR = 11
STORE_UPLOAD_MS = 12  # A shared store has every audit record from before this time.
STORE_BATCH_RATE = 13  # The batch rows per second of each worker whose records a shared store can take, or 0.
# A follower that takes over from a paused one has its own word for ACTIVE_VERSION, and the highest of them applies.
# So the paused one cannot lower the version with a store that it was about to make.
_FIRST_STANDBY_VERSION, FOLLOWER_SLOT_COUNT = 24, 8
_SIZE = 8 * (_FIRST_STANDBY_VERSION + FOLLOWER_SLOT_COUNT - 1)
FOLLOWER_LOCK_NAME = "sync.lock"


class _WordFile:
    """Each process holds a shared lock on the file, so the first process of a node can tell that it is the first."""

    def __init__(self, path: Path, is_in_data_directory: bool = False) -> None:
        """In the data directory, a file that cannot be cleared is replaced with memory that forked children share."""
        self.path, self._is_mapped = path, True
        with lock_state_file(path):
            self._release_file = lock_release(path.parent) if is_in_data_directory else None
            self._file = open_private_file(path)
            self.status = os.fstat(self._file.fileno())
            if try_lock_file(self._file):
                # The file may come from a backup. An overwrite needs free space only on a copy-on-write file system.
                kept_words = os.pread(self._file.fileno(), 8 * _FIRST_STANDBY_VERSION, 0)[8 * RETIREMENT_VERSION :]
                try:
                    os.pwrite(self._file.fileno(), (bytes(8 * RETIREMENT_VERSION) + kept_words).ljust(_SIZE, b"\0"), 0)
                except OSError:
                    if not is_in_data_directory:
                        self._file.close()
                        raise
                    self._is_mapped = False
            fcntl.flock(self._file, fcntl.LOCK_SH if self._is_mapped else fcntl.LOCK_UN)
        self._mapping = mmap.mmap(self._file.fileno() if self._is_mapped else -1, _SIZE)
        self.words = memoryview(self._mapping).cast("Q")
        self._standby_versions = self.words[_FIRST_STANDBY_VERSION:]

    def get_version(self) -> int:
        return max(self.words[ACTIVE_VERSION], *self._standby_versions)

    def prepare_store(self) -> None:
        """Raise OSError if a store to `words` would raise SIGBUS, as on a read-only or full copy-on-write disk.

        The kernel takes the page fault for a read into the mapping. On a frozen disk that fault would hold the
        process's memory-map lock, so a write of the unchanged word waits first.
        """
        if self._is_mapped:
            with self.words[_INODE : _INODE + 1] as buffer:
                with suppress(OSError):
                    os.pwrite(self._file.fileno(), buffer.tobytes(), 8 * _INODE)
                try:
                    os.preadv(self._file.fileno(), [buffer], 8 * _INODE)
                except OSError as error:
                    raise OSError(error.errno, "the disk is full or read-only", str(self.path)) from None

    def try_set_word(self, index: int, value: int) -> None:
        with suppress(OSError):
            self.prepare_store()
            self.words[index] = value
            if not self._is_mapped and index == COORDINATOR_TIME_MS:  # `read_stored_word` reads it from the file.
                os.pwrite(self._file.fileno(), value.to_bytes(8, sys.byteorder), 8 * index)

    def is_replaced(self) -> bool:
        try:
            return not os.path.samestat(self.status, self.path.stat())
        except FileNotFoundError:
            return True

    def close(self) -> None:
        self._standby_versions.release()
        self.words.release()
        self._mapping.close()
        self._file.close()
        if self._release_file is not None:
            self._release_file.close()


def read_stored_word(data_directory: Path, index: int) -> int | None:
    """Read a word without joining the node. Return None if no node has used `data_directory`."""
    try:
        descriptor = os.open(f"{data_directory}/{STATE_FILE_NAME}", os.O_RDONLY)
    except FileNotFoundError:
        return None
    try:
        return int.from_bytes(os.pread(descriptor, 8, 8 * index), sys.byteorder)
    finally:
        os.close(descriptor)


def write_stored_word(path: Path, index: int, value: int) -> None:
    """Durably overwrite a word of a state file without joining the node."""
    with FileIO(path, "r+") as file:
        os.pwrite(file.fileno(), value.to_bytes(8, sys.byteorder), 8 * index)
        os.fsync(file.fileno())


class SharedState:
    def __init__(self, settings: NodeSettings) -> None:
        floor_path = open_floors(settings)[1].path
        self._store_kind_file = lock_store_kind(settings.data_directory, settings.store.is_shared)
        self._files = [
            _WordFile(settings.data_directory / STATE_FILE_NAME, is_in_data_directory=True),
            _WordFile(floor_path.with_suffix(".state")),
        ]
        self._highest_version = 0
        self._first_words, self._second_words = (file.words for file in self._files)
        self._lock_paths = settings.data_directory / FOLLOWER_LOCK_NAME, floor_path.with_suffix(".sync.lock")
        self.follower_slot = 0  # That of this process's follower, once it holds the slot's locks.

    def list_follower_locks(self, slot: int) -> list[Path]:
        return [path.with_suffix(f".{slot}.lock") if slot else path for path in self._lock_paths]

    def get_block_changes(self) -> tuple[int, int]:
        return self._first_words[BLOCK_CHANGE], self._second_words[BLOCK_CHANGE]

    def get_word(self, index: int) -> int:
        if index == ACTIVE_VERSION:
            return max(self._files[0].get_version(), self._files[-1].get_version())
        first, second = self._first_words[index], self._second_words[index]
        return first if first > second else second

    def set_word(self, index: int, value: int) -> None:
        """Skip a file that its disk refuses. Raise OSError if that would leave processes on an earlier version."""
        files = self._files[-1], self._files[0]
        for file in files:
            if index == ACTIVE_VERSION and file.get_version():
                file.prepare_store()
        if index == ACTIVE_VERSION and self.follower_slot:
            index = _FIRST_STANDBY_VERSION + self.follower_slot - 1
        for file in files:
            file.try_set_word(index, value)

    def get_retired_mask(self, version: int) -> int:
        """One file can still hold the mask of an earlier table, if its disk has refused the later one."""
        all_words = self._first_words, self._second_words
        masks = (
            sum(words[word] << 64 * index for index, word in enumerate(_RETIRED_MASK_WORDS))
            for words in all_words
            if words[RETIREMENT_VERSION] == version
        )
        return max(masks, default=0)

    def set_retired_mask(self, version: int, mask: int) -> None:
        for index, word in enumerate(_RETIRED_MASK_WORDS):
            self.set_word(word, mask >> 64 * index & 2**64 - 1)
        self.set_word(RETIREMENT_VERSION, version)

    def repair_words(self) -> None:
        """Keep the version visible to processes that start after both files were replaced or overwritten."""
        self._highest_version = max(self._highest_version, self.get_word(ACTIVE_VERSION))
        # A missing directory may be about to be put back, so it is not created here.
        if self._files[0].is_replaced() and (file := self._files[-1]).is_replaced() and file.path.parent.exists():
            self._files.append(_WordFile(file.path))
            self._second_words = self._files[-1].words
        if self._files[-1].get_version() < self._highest_version:
            self._files[-1].try_set_word(ACTIVE_VERSION, self._highest_version)

    def is_floor_directory_copied(self) -> bool:
        """Return whether the second floor has come from a backup, and so may be outdated."""
        return self._second_words[_INODE] not in (0, self._files[-1].status.st_ino)

    def confirm_floor_directory(self) -> None:
        self._files[-1].try_set_word(_INODE, self._files[-1].status.st_ino)

    def close(self) -> None:
        for file in self._files:
            file.close()
        self._store_kind_file.close()
