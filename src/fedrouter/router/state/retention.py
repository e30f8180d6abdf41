"""Bounds a node's audit log, and the tables and blends that its replay needs. See journal/audit-retention.md."""

import contextlib
import os
import shutil
import time
from collections import defaultdict
from collections.abc import Collection
from pathlib import Path

from fedrouter.router.audit.reader import find_start_time_ms
from fedrouter.router.audit.segments import Segment, TableKey, delete_old_segments, read_table_key
from fedrouter.router.feedback.files import FeedbackFiles, list_feedback_files
from fedrouter.router.settings import FEEDBACK_WINDOW_SECONDS, NodeSettings
from fedrouter.router.shared_store.sent_log import delete_old_sent_files
from fedrouter.router.state.retention_clock import get_retention_time, is_file_expired
from fedrouter.router.state.shared_state import ACTIVE_VERSION, AUDIT_START_MS, SharedState
from fedrouter.router.state.table_loader import get_blended_table_path, save_blended_table
from fedrouter.router.state.table_store import RETAINED_TABLE_COUNT, TableStore

# Each table is served with the previous blend, and then with its own.
RETAINED_BLEND_COUNT = 2 * RETAINED_TABLE_COUNT
# Releases with an earlier audit format promised to keep records for as long as they fit.
_FIRST_EXPIRING_FORMAT_VERSION = 5
_CHECK_INTERVAL_SECONDS = 3600
_SENT_CHECK_INTERVAL_SECONDS = 60
# A busy node starts a segment each second, and each check reads the status of all.
_CHECKED_SEGMENTS_PER_SECOND = 1000


class DirectoryRetention:
    def __init__(self, settings: NodeSettings, state: SharedState, tables: TableStore) -> None:
        self._settings, self._state, self._tables = settings, state, tables
        self._directory = settings.data_directory
        self._change_times: list[int] = []
        self._check_time = self._sent_check_time = self._resume_time = 0.0
        self._keys_by_segment: dict[Segment, TableKey | None] = {}
        self._attempted_keys: set[TableKey] = set()

    def delete_old_files(self, uploaded_segments: Collection[Segment] | None = None) -> None:
        """With a shared store, the size limit deletes only `uploaded_segments`.

        Examining a month's segments takes a fraction of a second, so it needs a new file, upload or hour.
        """
        self._delete_sent_files()
        if time.monotonic() < self._resume_time:
            return
        directories = [self._directory / name for name in ("audit", "tables", "blends")]
        change_times = [path.stat().st_mtime_ns for path in directories if path.exists()]
        change_times.append(len(uploaded_segments or ()))
        if abs((now := get_retention_time(self._directory)) - self._check_time) >= _CHECK_INTERVAL_SECONDS:
            self._check_time, self._attempted_keys = now, set()
            if (days := self._settings.feedback_retention_days) and list_feedback_files(self._directory):
                FeedbackFiles(self._directory, days).delete_expired_files()
        elif change_times == self._change_times:
            return
        self._change_times = change_times

        def is_expired(segment: Segment, write_time: float) -> bool:
            # A record is no older than its table, whatever the node's clock said.
            publication_time = segment.table_version / 1000
            age_seconds = now - max(write_time, publication_time if publication_time <= now else 0)
            if age_seconds <= (retention_seconds := 86400 * self._settings.audit_retention_days):
                return False
            is_old = is_file_expired(self._directory, segment.get_name(), write_time, retention_seconds)
            key = self._get_key(segment) if is_old else None
            return key is not None and key[2] >= _FIRST_EXPIRING_FORMAT_VERSION

        def may_rotate(segment: Segment) -> bool:
            return uploaded_segments is None or segment in uploaded_segments

        is_only_copy = self._settings.audit_size_mib is None and uploaded_segments is None
        free_size = shutil.disk_usage(self._directory).free if is_only_copy else None
        segments = delete_old_segments(
            self._directory, self._settings.get_audit_size(), is_expired, may_rotate, free_size
        )
        self._resume_time = time.monotonic() + len(segments) // _CHECKED_SEGMENTS_PER_SECOND
        self._keys_by_segment = {segment: self._get_key(segment) for segment in segments}
        self._state.set_word(AUDIT_START_MS, find_start_time_ms(self._directory, segments))
        versions = {self._state.get_word(ACTIVE_VERSION), *(segment.table_version for segment in segments)}
        self._tables.delete_old_tables(versions)
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):  # An erasure also deletes files there.
            self._delete_old_blends(now, versions.union(self._tables.list_versions()))

    def _delete_sent_files(self) -> None:
        if time.monotonic() >= self._sent_check_time:
            self._sent_check_time = time.monotonic() + _SENT_CHECK_INTERVAL_SECONDS
            delete_old_sent_files(self._directory, self._settings.feedback_retention_days)

    def _get_key(self, segment: Segment) -> TableKey | None:
        return self._keys_by_segment.get(segment) or read_table_key(self._directory, segment)

    def _delete_old_blends(self, now: float, kept_versions: set[int]) -> None:
        """Keep the latest blends for late feedback, and of the audited ones the blend or its tables."""
        directory, statuses, keys_by_digest = self._directory / "blends", {}, defaultdict(set)
        for name in os.listdir(directory):
            if name.endswith(".blend"):
                statuses[name.removesuffix(".blend")] = (directory / name).stat()
            elif name.endswith(".table") and int(name.split("-")[1]) not in kept_versions:
                (directory / name).unlink()
        for key in filter(None, self._keys_by_segment.values()):
            keys_by_digest[key[1]].add(key)
        # A time in the future is from before the clock was set back.
        times, wall_time = {digest: status.st_mtime for digest, status in statuses.items()}, time.time()
        digests = sorted(times, key=lambda digest: (times[digest] <= wall_time, times[digest]))
        # The last blend from before the window was in force within it.
        old_count = sum(times[digest] < now - FEEDBACK_WINDOW_SECONDS for digest in digests)
        for index, digest in enumerate(digests):
            path, size = directory / f"{digest}.blend", statuses[digest].st_size
            is_surplus = size > 0 and index < len(digests) - RETAINED_BLEND_COUNT  # An empty file marks an erasure.
            if not (keys := keys_by_digest[digest]):
                if is_surplus or (index < old_count - 1 and times[digest] < now - FEEDBACK_WINDOW_SECONDS):
                    path.unlink()
            elif is_surplus and self._replace_blend(path, size, keys):
                return

    def _replace_blend(self, path: Path, size: int, keys: set[TableKey]) -> bool:
        """Take one step in replacing a blend by its blended tables, if those are smaller. Return whether it blended."""
        table_paths = [self._tables.get_path(version) for version, *_ in keys]
        if not all(map(os.path.exists, table_paths)) or sum(map(os.path.getsize, table_paths)) >= size:
            return False
        missing_keys = {key for key in keys if not get_blended_table_path(self._directory, key).exists()}
        if not missing_keys:
            path.unlink()
        elif new_keys := missing_keys - self._attempted_keys:
            self._attempted_keys.add(key := min(new_keys))
            save_blended_table(self._directory, key)
            self._change_times = []
            return True
        return False
