"""Where readers find audit segments: in a data directory, or in the firm store."""

from contextlib import AbstractContextManager
from dataclasses import dataclass
from io import FileIO
from pathlib import Path
from typing import Protocol

from fedrouter.router.audit import label_sets, segments
from fedrouter.router.audit.label_sets import LabelTable
from fedrouter.router.audit.segments import Segment
from fedrouter.router.storage.log_files import open_log_file


class SegmentSource(Protocol):
    def list_segments(self, stream_id: str = "") -> list[Segment]:
        """Return the segments of one stream, or of all, in order."""

    def open_segment(self, segment: Segment, is_writable: bool = False) -> AbstractContextManager[FileIO]:
        """Raise FileNotFoundError if it has been deleted. Changes are durable at the end of the block."""

    def has_writer(self, file: FileIO) -> bool: ...

    def read_label_table(self) -> LabelTable: ...

    def list_rotated_streams(self) -> set[str]: ...


@dataclass(frozen=True)
class _LocalSegments:
    data_directory: Path

    def list_segments(self, stream_id: str = "") -> list[Segment]:
        return segments.list_segments(self.data_directory, stream_id)

    def open_segment(self, segment: Segment, is_writable: bool = False) -> AbstractContextManager[FileIO]:
        return open_log_file(segment.get_path(self.data_directory), is_writable)

    def has_writer(self, file: FileIO) -> bool:
        return segments.has_writer(file)

    def read_label_table(self) -> LabelTable:
        return label_sets.read_label_table(self.data_directory)

    def list_rotated_streams(self) -> set[str]:
        return segments.list_rotated_streams(self.data_directory)


def open_source(location: Path | SegmentSource) -> SegmentSource:
    """A path is that of a data directory."""
    return _LocalSegments(location) if isinstance(location, Path) else location
