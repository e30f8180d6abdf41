"""The words that all processes of one node share, in a memory-mapped file of the data directory."""

import fcntl
import mmap
from pathlib import Path

from fedrouter.router.locks import open_private_file, try_lock_file

# Indices into `SharedState.words`. Only the process that follows the coordinator writes them.
ACTIVE_VERSION = 0  # The version that every process must serve, or 0 while the node may not answer.
LAST_CONTACT_MS = 1
SYNC_FAILURE_COUNT = 2
_SIZE = 64


class SharedState:
    """Each process holds a shared lock on the file, so the first process of a node can tell that it is the first."""

    def __init__(self, data_directory: Path) -> None:
        self._file = open_private_file(data_directory / "state")
        # Converting a lock is not atomic, so a second lock serializes the processes that attach.
        with open_private_file(data_directory / "state.lock") as guard:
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
