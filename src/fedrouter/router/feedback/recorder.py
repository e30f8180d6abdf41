"""Turns feedback on decisions into an evaluation log, in the data directory's `feedback/`."""

import base64
import fcntl
import functools
import os
import threading
from datetime import UTC, datetime, timedelta
from io import BufferedRandom
from pathlib import Path

import msgspec
import numpy as np

from fedrouter.errors import ConflictError, InvalidAuditLogError, InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.formats.files import create_private_directory, sync_directory
from fedrouter.formats.table import TableHeader
from fedrouter.policy.table.kernels import NO_MODEL
from fedrouter.router.audit.reader import AuditRecord, find_record
from fedrouter.router.messages import Feedback, FeedbackReceipt
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import open_private_file
from fedrouter.router.state.table_store import TableStore


class _Evaluation(msgspec.Struct, frozen=True, gc=False):
    query_id: str
    model: str
    quality: float
    cost: float


class _Row(_Evaluation, frozen=True):
    timestamp: datetime
    embedding_space: str
    client: str | None
    matter: str | None
    embedding: str


class _FileIndex:
    """The evaluations in the first `size` bytes of one file. Other processes append too."""

    def __init__(self) -> None:
        self.size = 0
        self.values_by_key: dict[tuple[str, str], tuple[float, float]] = {}

    def read_new_rows(self, file: BufferedRandom) -> None:
        if file.seek(0, os.SEEK_END) < self.size:
            self.size, self.values_by_key = 0, {}
        file.seek(self.size)
        for line in file:
            if not line.endswith(b"\n"):
                file.truncate(self.size)  # A crash or a full disk cut this row short, so it was not acknowledged.
                break
            self.size += len(line)
            try:
                row = msgspec.json.decode(line, type=_Evaluation)
            except ValueError:
                continue  # `client check` reports damaged rows.
            self.values_by_key[row.query_id, row.model] = row.quality, row.cost
        file.seek(self.size)


class FeedbackLog:
    """One JSON Lines file per day of decisions. It is thread-safe, and several processes may write at once."""

    def __init__(self, settings: NodeSettings) -> None:
        self._data_directory = settings.data_directory
        self._retention_days = settings.feedback_retention_days
        self._store = TableStore(settings.data_directory, settings.credentials.public_key)
        self._mutex = threading.Lock()
        self._get_header = functools.lru_cache(64)(self._load_header)
        self._get_index = functools.lru_cache(4)(lambda path, inode: _FileIndex())

    def record_feedback(self, feedback: Feedback) -> FeedbackReceipt:
        """Return once the row is durable. Repeating a call changes nothing, and other values are a conflict."""
        record = self._find_record(feedback.decision_id)
        header = self._get_header(record.header.table_version)
        model = feedback.model or header.models[int(record.decision["ranking"]) & NO_MODEL].name
        if all(entry.name != model for entry in header.models):
            raise InvalidInputError(f"model is not in the pool of table_version={header.version}")
        time = datetime.fromtimestamp(record.time_ms / 1000, UTC)
        embedding = base64.b64encode((record.query / np.linalg.norm(record.query)).astype("<f4").data).decode()
        row = _Row(
            feedback.decision_id, model, feedback.quality, feedback.cost, time, header.embedding_space.name,
            feedback.client, feedback.matter, embedding,
        )  # fmt: skip
        try:
            self._append_row(self._data_directory / "feedback" / f"{time.date()}.jsonl", row)
        except OSError as error:
            raise RetryLaterError(f"feedback cannot be written: {error}", "feedback_failed") from error
        return FeedbackReceipt(feedback.decision_id, model)

    def _find_record(self, decision_id: str) -> AuditRecord:
        """A damaged record counts as missing, because the request is valid and a retry cannot succeed."""
        try:
            return find_record(self._data_directory, decision_id)
        except InvalidAuditLogError as error:
            raise NotFoundError(str(error)) from error
        except OSError as error:
            raise RetryLaterError(f"the audit log cannot be read: {error}", "feedback_failed") from error

    def _load_header(self, version: int) -> TableHeader:
        try:
            return self._store.load_table(version)[0].header
        except InvalidInputError as error:
            raise RetryLaterError(f"the node's table file is unusable: {error}", "feedback_failed") from error

    def _delete_expired_files(self, new_path: Path) -> None:
        if self._retention_days is not None:
            first_kept_name = str((datetime.now(UTC) - timedelta(days=self._retention_days)).date())
            for path in new_path.parent.glob("????-??-??.jsonl"):
                if path.stem < first_kept_name and path != new_path:
                    path.unlink(missing_ok=True)

    def _append_row(self, path: Path, row: _Row) -> None:
        create_private_directory(path.parent)
        with BufferedRandom(open_private_file(path)) as file:
            with self._mutex:
                fcntl.flock(file, fcntl.LOCK_EX)
                index = self._get_index(path, os.fstat(file.fileno()).st_ino)
                index.read_new_rows(file)
                if index.size == 0:
                    self._delete_expired_files(path)
                    sync_directory(path.parent)
                stored_values = index.values_by_key.get((row.query_id, row.model))
                if stored_values is None:
                    try:
                        file.raw.seek(index.size)
                        content = msgspec.json.encode(row) + b"\n"
                        while content:
                            content = content[file.raw.write(content) :]
                    except OSError:
                        file.raw.truncate(index.size)
                        raise
                elif stored_values != (row.quality, row.cost):
                    raise ConflictError(f"decision_id={row.query_id} already has other feedback for model={row.model}")
                fcntl.flock(file, fcntl.LOCK_UN)
            # Outside the locks, so that concurrent calls share one flush of the disk.
            os.fsync(file.fileno())
