"""Caches the listing of an audit directory, which takes 0.2 s for the tens of thousands of segments of a large log."""

import contextlib
import itertools
import threading
import time
from pathlib import Path

from fedrouter.errors import InvalidAuditLogError, NotFoundError
from fedrouter.router.audit import segments
from fedrouter.router.audit.reader import AuditRecord, find_record, parse_decision_id
from fedrouter.router.audit.segments import Segment
from fedrouter.router.state.locks import get_file_signature

# A second change of the directory within this time can leave its modification time as it is.
_TIMESTAMP_RESOLUTION_SECONDS = 1.0


class SegmentListing:
    """Threads may share it."""

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory
        self._segments_by_stream: dict[str, list[Segment]] = {}
        # The directory's signature before the listing, when that was first seen, and whether each later change shows.
        self._state: tuple[str | None, float, bool] = "", 0.0, False
        self._lock = threading.Lock()

    def find_record(self, decision_id: str) -> AuditRecord:
        """`reader.find_record`, which lists the directory only if the record may be in a new segment."""
        stream_id = parse_decision_id(decision_id)[0]
        with contextlib.suppress(InvalidAuditLogError):
            try:
                return find_record(self._data_directory, decision_id, self._segments_by_stream.get(stream_id, []))
            except NotFoundError as error:
                if error.code == "erased":
                    raise
        with self._lock:
            self._update_listing()
        return find_record(self._data_directory, decision_id, self._segments_by_stream.get(stream_id, []))

    def _update_listing(self) -> None:
        (known_signature, start_time, is_final), signature = (
            self._state,
            get_file_signature(self._data_directory / "audit"),
        )
        if signature != known_signature:
            start_time = time.monotonic()
        elif is_final:
            return
        is_final = time.monotonic() > start_time + _TIMESTAMP_RESOLUTION_SECONDS
        groups = itertools.groupby(segments.list_segments(self._data_directory), lambda segment: segment.stream_id)
        self._segments_by_stream = {stream_id: list(group) for stream_id, group in groups}
        self._state = signature, start_time, is_final
