"""Lets the local WAL receiver open one connection for each comparison of WAL. See journal/snapshot-resume.md."""

import contextlib
import fcntl
import itertools
import os
import secrets
import shutil
import tempfile
import threading
from pathlib import Path
from typing import NamedTuple

from fedrouter.errors import RetryLaterError

_SERVICE_NAME = "upstream"


class Permit(NamedTuple):
    """The upstream refuses the connection unless it has the role `role_name`."""

    idle_period: str
    role_name: str = "none"


class ReceiverGate:
    """A libpq service file that is a FIFO. The receiver reads it before each connection, and fails if it is empty.

    A server has one receiver at a time, so a refused attempt proves that the previous connection has ended. It starts
    an `idle_period`, in which the local WAL cannot change. A permit is valid only within the period that it names.
    """

    def __init__(self) -> None:
        # Outside the data directory, because a FIFO breaks programs that copy it.
        directory = Path(tempfile.mkdtemp(prefix="fedrouter-gate-"))
        self._path = directory / "upstream-verified.conf"
        self._spare_paths = [directory / f"upstream-spare-{index}.conf" for index in range(2)]
        self.server_environment = {"PGSERVICE": _SERVICE_NAME, "PGSERVICEFILE": str(self._path)}
        self.idle_period: str | None = None
        self.permit: Permit | None = None
        self._descriptors = [os.open(directory, os.O_RDONLY)]
        fcntl.flock(self._descriptors[0], fcntl.LOCK_SH)  # systemd-tmpfiles skips a locked directory.
        for path in self._spare_paths:
            os.mkfifo(path, 0o600)
            self._descriptors.append(os.open(path, os.O_PATH))
        threading.Thread(target=self._answer_attempts, name="receiver-gate", daemon=True).start()

    def check_files(self) -> None:
        """Raise RetryLaterError if a FIFO was deleted. The receiver could not reconnect until a restart."""
        if not all(os.fstat(descriptor).st_nlink for descriptor in self._descriptors):
            raise RetryLaterError(f"a file in directory={str(self._path.parent)!r} was deleted, so PostgreSQL restarts")

    def close(self) -> None:
        """Remove the files. The thread ends once a last reader has woken it."""
        while self._descriptors:
            os.close(self._descriptors.pop())
        with contextlib.suppress(FileNotFoundError):
            directory = self._path.parent.rename(self._path.parent.with_suffix(".closed"))
            for path in directory.iterdir():
                os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
            shutil.rmtree(directory)

    def _answer_attempts(self) -> None:
        # Two FIFOs alternate, so that a reader which has not closed its own yet is not taken for the next attempt.
        with contextlib.suppress(FileNotFoundError):
            for spare_path in itertools.cycle(self._spare_paths):
                spare_path.rename(self._path)
                with contextlib.suppress(BrokenPipeError), open(os.open(self._path, os.O_WRONLY), "w") as fifo:
                    self._path.rename(spare_path)
                    fifo.write(self._answer_attempt())

    def _answer_attempt(self) -> str:
        if self.idle_period is None:
            self.idle_period = secrets.token_hex(8)
        elif (permit := self.permit) and permit.idle_period == self.idle_period:
            self.idle_period = None
            return f"[{_SERVICE_NAME}]\noptions=-c role={permit.role_name}\n"
        return ""
