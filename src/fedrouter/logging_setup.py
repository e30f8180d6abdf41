"""Structured logs: one JSON object per line on standard error."""

import logging
import os
import sys
import threading
from collections import deque
from contextlib import suppress
from datetime import UTC, datetime

import msgspec

_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({}))) | {"message", "color_message"}
_WRITE_TIMEOUT_SECONDS = 1.0
_MAX_QUEUED_LINE_COUNT = 10_000


class JsonFormatter(logging.Formatter):
    """Writes the message as `event`, and each key of the call's `extra` as a field."""

    def format(self, record: logging.LogRecord) -> str:
        entry = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "event": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info:
            entry["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(entry, enc_hook=str).decode()


class _TimeoutHandler(logging.Handler):
    """Waits a limited time for standard error, and then queues the latest lines until that accepts them.

    Its thread ends when the queue is empty, because a supervisor forks.
    """

    def __init__(self) -> None:
        super().__init__()
        self._reset_queue()
        os.register_at_fork(after_in_child=self._reset_queue)

    def emit(self, record: logging.LogRecord) -> None:
        try:
            self._queue_line(f"{self.format(record)}\n".encode())
        except Exception:
            self.handleError(record)

    def _reset_queue(self) -> None:
        self._lines: deque[bytes] = deque(maxlen=_MAX_QUEUED_LINE_COUNT)
        self._mutex, self._is_writing = threading.RLock(), False

    def _queue_line(self, line: bytes) -> None:
        with self._mutex:
            self._lines.append(line)
            if self._is_writing:
                return
            (thread := threading.Thread(target=self._write_lines, name="fedrouter-log", daemon=True)).start()
            self._is_writing = True
        thread.join(_WRITE_TIMEOUT_SECONDS)

    def _write_lines(self) -> None:
        while True:
            with self._mutex:
                if not self._lines:
                    self._is_writing = False
                    return
                line = self._lines.popleft()
            # A blocked `sys.stderr.write` would hold the lock of its buffer, which the interpreter needs to exit.
            with suppress(OSError, ValueError):
                while line:
                    line = line[os.write(sys.stderr.fileno(), line) :]


def configure_logging(has_write_timeout: bool = False) -> None:
    """With `has_write_timeout`, a standard error that blocks does not stop the process."""
    handler = _TimeoutHandler() if has_write_timeout and sys.stderr else logging.StreamHandler()
    handler.setFormatter(JsonFormatter())
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("fedrouter").setLevel(logging.INFO)
    # A log on a full disk must not interrupt the service.
    logging.raiseExceptions = False
