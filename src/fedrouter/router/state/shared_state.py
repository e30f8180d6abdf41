"""The words and the follower lock that all processes of one node share.

Each exists twice: in the data directory, and beside the second floor. A process that starts after one of the two
directories was replaced or deleted still finds the running processes through the other.
"""

import fcntl
import mmap
from pathlib import Path

from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import open_private_file, try_lock_file
from fedrouter.router.state.version_floor import open_floors

# Indices of the words. Only the holder of the follower lock writes them, and none of them ever falls.
ACTIVE_VERSION = 0  # The version that every process must serve, or 0 while the node may not answer.
LAST_CONTACT_MS = 1
SYNC_FAILURE_COUNT = 2
REFUSED_MS = 3  # When a coordinator last refused the token, or sent something that the node had to refuse.
_SIZE = 64
FOLLOWER_LOCK_NAME = "sync.lock"


class _WordFile:
    """Each process holds a shared lock on the file, so the first process of a node can tell that it is the first."""

    def __init__(self, path: Path) -> None:
        self._file = open_private_file(path)
        # Converting a lock is not atomic, so a second lock serializes the processes that attach.
        with open_private_file(path.with_name(f"{path.name}.lock")) as guard:
            fcntl.flock(guard, fcntl.LOCK_EX)
            if try_lock_file(self._file):
                # The file may come from a backup. Overwriting it in place also works on a full disk.
                self._file.write(bytes(_SIZE))
            fcntl.flock(self._file, fcntl.LOCK_SH)
        self._mapping = mmap.mmap(self._file.fileno(), _SIZE)
        self.words = memoryview(self._mapping).cast("Q")

    def close(self) -> None:
        self.words.release()
        self._mapping.close()
        self._file.close()


class SharedState:
    def __init__(self, settings: NodeSettings) -> None:
        floor_path = open_floors(settings)[1].path
        self._files = _WordFile(settings.data_directory / "state"), _WordFile(floor_path.with_suffix(".state"))
        self._first_words, self._second_words = (file.words for file in self._files)
        self.follower_lock_paths = settings.data_directory / FOLLOWER_LOCK_NAME, floor_path.with_suffix(".sync.lock")

    def get_word(self, index: int) -> int:
        first, second = self._first_words[index], self._second_words[index]
        return first if first > second else second

    def set_word(self, index: int, value: int) -> None:
        self._second_words[index] = self._first_words[index] = value

    def close(self) -> None:
        for file in self._files:
            file.close()
