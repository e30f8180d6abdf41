"""The feedback log in a shared firm store. See journal/grades-in-the-store.md."""

import contextlib
import itertools
import os
import time
from collections.abc import Iterator, Mapping, Sequence

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.firm_store import grades
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.files import lock_directory, write_file_atomically
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.feedback.files import (
    FeedbackFiles,
    FeedbackRow,
    list_feedback_files,
    mark_recent_feedback,
    select_new_rows,
)
from fedrouter.router.feedback.index import StoredEvaluation, parse_row
from fedrouter.router.feedback.keys import choose_key, load_keys
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.retention_clock import get_retention_time

_IMPORT_STATE_NAME = "feedback-imported.v1.json"
_IMPORT_ROW_COUNT = 256
_REPEAT_SECONDS = 30.0


class StoredFeedback:
    """It has the methods of FeedbackFiles. Any number of nodes may write at once."""

    def __init__(self, settings: NodeSettings) -> None:
        self._store, self._data_directory = settings.store, settings.data_directory
        self._retention_days, self._erasure_log = (
            settings.feedback_retention_days,
            open_erasure_log(self._data_directory),
        )
        self._upkeep_day = 0.0

    def append_rows(self, day: str, rows: Sequence[FeedbackRow]) -> dict[int, FedRouterError]:
        errors = self._add_rows(rows, [msgspec.json.encode(row) for row in rows])
        with contextlib.suppress(FedRouterError, OSError):
            self._run_daily_upkeep()
        return errors

    def read_lines(self) -> Iterator[bytes]:
        for chunk in self._store.run(grades.list_chunks):
            yield from map(str.encode, self._store.run(grades.read_chunk, chunk).values())

    def import_files(self) -> None:
        """Copy the rows that the node wrote before it had this store. The files stay until they expire."""
        if list_feedback_files(self._data_directory):
            FeedbackFiles(self._data_directory, self._retention_days).delete_expired_files()
        if not (paths := list_feedback_files(self._data_directory)):
            return
        state_path, store_id = self._data_directory / _IMPORT_STATE_NAME, self._store.get_store_id()
        with lock_directory(paths[0].parent):
            sizes: dict[str, int] = {}
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
                sizes = msgspec.json.decode(state_path.read_bytes(), type=dict[str, int])
            for path in paths:
                if sizes.get(key := f"{store_id} {path.name}") != (size := os.path.getsize(path)):
                    with path.open("rb") as file:
                        entries = ((row, line.strip()) for line in file if (row := parse_row(line)))
                        while page := list(itertools.islice(entries, _IMPORT_ROW_COUNT)):
                            self._add_rows([row for row, _ in page], [line for _, line in page], path.stat().st_mtime)
                    sizes[key] = size
                    write_file_atomically(state_path, msgspec.json.encode(sizes))

    def _add_rows(
        self, rows: Sequence[FeedbackRow | StoredEvaluation], lines: Sequence[bytes], write_time: float | None = None
    ) -> dict[int, FedRouterError]:
        errors: dict[int, FedRouterError] = {}

        def select_rows(contents: Mapping[str, str], erased_set: ErasedSet) -> dict[str, str]:
            stored_rows = {key: row for key, content in contents.items() if (row := parse_row(content.encode()))}
            indices = select_new_rows(rows, stored_rows, [erased_set, self._erasure_log.get_erased_set()], errors)
            return {key: lines[index].decode() for key, index in indices.items()}

        self._store.run(grades.add_grades, [row.get_key() for row in rows], select_rows, write_time)
        return errors

    def _run_daily_upkeep(self) -> None:
        """Each write deletes some expired rows, until none is left."""
        if (day := (now := get_retention_time(self._data_directory)) // 86_400) != self._upkeep_day:
            mark_recent_feedback(self._data_directory)
            FeedbackFiles(self._data_directory, days := self._retention_days).delete_expired_files()
            if not days or not self._store.run(grades.delete_expired_grades, now - 86_400 * days):
                self._upkeep_day = day


class GradeSharing:
    """Gives a shared store the node's keys, so that any node accepts its decision IDs, and then its feedback files."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings, self._shared_keys, self._repeat_time = settings, set[bytes](), 0.0

    def share_keys_and_files(self) -> None:
        """This is repeated now and then, for a store that has come back empty."""
        settings = self._settings
        keys = {*load_keys(settings.data_directory), *([choose_key(settings)] if settings.feedback_secret else [])}
        if keys - self._shared_keys or time.monotonic() >= self._repeat_time:
            if keys:
                settings.store.run(grades.add_decision_keys, keys)
            StoredFeedback(settings).import_files()
            self._shared_keys, self._repeat_time = keys, time.monotonic() + _REPEAT_SECONDS


def open_feedback(settings: NodeSettings) -> FeedbackFiles | StoredFeedback:
    """One machine keeps its rows in files, which its client reads as a log."""
    if settings.store.is_shared:
        return StoredFeedback(settings)
    return FeedbackFiles(settings.data_directory, settings.feedback_retention_days)
