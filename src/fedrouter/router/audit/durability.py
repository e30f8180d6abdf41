"""Flushes the audit log to the disk in the background, which bounds what a power loss can take."""

import contextlib
import logging
import os
import threading
from io import FileIO
from pathlib import Path

from fedrouter.formats.files import sync_directory
from fedrouter.router.audit.label_lists import LABEL_LISTS_FILE_NAME
from fedrouter.router.audit.segments import Segment, list_segments

SYNC_INTERVAL_SECONDS = 1.0

_logger = logging.getLogger(__name__)


class SegmentFlusher:
    """Each writer runs one for its `stream_id`. The follower runs one for all streams, which covers killed writers."""

    def __init__(self, data_directory: Path, stream_id: str = "") -> None:
        self._data_directory, self._stream_id = data_directory, stream_id
        # Stream ID -> its last flushed segment, and that segment's flushed size.
        self._positions: dict[str, tuple[Segment, int]] = {}
        self._flushed_label_lists_size = 0

    def run(self, stop_event: threading.Event) -> None:
        """The first flush is immediate, because a killed process may have left records in the page cache."""
        has_failed = False
        while not stop_event.is_set():
            try:
                self.flush_segments()
                has_failed = False
            except OSError as error:
                if not has_failed:
                    _logger.error("audit log cannot be flushed", extra={"error": str(error)})
                has_failed = True
            stop_event.wait(SYNC_INTERVAL_SECONDS)

    def flush_segments(self) -> None:
        """Make every record durable that was written before this call."""
        positions, has_new_segment = {}, False
        self._flush_label_lists()
        for segment in list_segments(self._data_directory, self._stream_id):
            last_segment, flushed_size = self._positions.get(segment.stream_id, (None, 0))
            if last_segment is not None and segment < last_segment:
                continue
            path = segment.get_path(self._data_directory)
            with contextlib.suppress(FileNotFoundError):
                position = segment, path.stat().st_size
                if position != (last_segment, flushed_size):
                    with FileIO(path) as file:
                        os.fsync(file.fileno())
                has_new_segment |= segment != last_segment
                positions[segment.stream_id] = position
        if has_new_segment:
            sync_directory(self._data_directory / "audit")
        self._positions = positions

    def _flush_label_lists(self) -> None:
        path = self._data_directory / "audit" / LABEL_LISTS_FILE_NAME
        with contextlib.suppress(FileNotFoundError), FileIO(path) as file:
            if (size := os.fstat(file.fileno()).st_size) != self._flushed_label_lists_size:
                os.fsync(file.fileno())
                sync_directory(path.parent)
                self._flushed_label_lists_size = size
