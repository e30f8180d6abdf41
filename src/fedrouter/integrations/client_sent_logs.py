"""The sent logs of the rows that a client or a calibration gives a shared store without a node.

They are in the state directory, and the client sends, erases and expires them as a node's follower does.
See journal/bug-restore-loses-rows-without-a-node.md.
"""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from fedrouter.client.grade_copy import get_copy_directory
from fedrouter.errors import InvalidInputError
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.files import create_private_directory, write_file_atomically
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.usage.shipping import add_single_batch
from fedrouter.router.erasure.log import exchange_erasures, open_erasure_log
from fedrouter.router.erasure.sent_records import SentRecords
from fedrouter.router.feedback.stored import StoredFeedback
from fedrouter.router.shared_store.sent_log import CLIENT_FILE_NAME, delete_old_sent_files
from fedrouter.router.shared_store.sent_usage import send_missing_usage


class _ClientFile(msgspec.Struct, tag_field="format_version", tag=1):
    """`feedback_retention_days` is that of the latest calibration."""

    feedback_retention_days: int | None = None


class ClientSentLogs:
    """It has the attributes of FeedbackSettings. Until a row needs `data_directory`, no method creates a file."""

    name = "client"

    def __init__(self, store: FirmStore, state_directory: Path) -> None:
        self.store, self.data_directory = store, get_copy_directory(state_directory) / "sent"
        self._path = self.data_directory / CLIENT_FILE_NAME

    @property
    def feedback_retention_days(self) -> int | None:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_ClientFile).feedback_retention_days
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{self._path} is damaged; delete its directory: {error}") from None

    def create_directory(self, feedback_retention_days: int | None) -> None:
        """Call this before the store gets a row, so that each later erasure finds the directory."""
        for directory in self.data_directory.parent, self.data_directory:
            create_private_directory(directory)
        write_file_atomically(self._path, msgspec.json.encode(_ClientFile(feedback_retention_days)))

    def add_records(self, records: Sequence[UsageRecord]) -> None:
        """A lone store gets them without a copy."""
        if self.store.is_shared and not self._path.exists():
            self.create_directory(None)
        add_single_batch(self.store, self.data_directory, self.name, records)

    def apply_erasures(self) -> None:
        if self._has_logs():
            exchange_erasures(self.store, self.data_directory)
            open_erasure_log(self.data_directory).finish_entries([SentRecords(self.data_directory)])

    def send_missing_rows(self) -> None:
        """Delete the expired files, and give the store the rows that it has confirmed and lost."""
        if self._has_logs():
            delete_old_sent_files(self.data_directory, self.feedback_retention_days)
            self.apply_erasures()
            send_missing_usage(self.store, self.data_directory, self.name)
            StoredFeedback(self).send_missing_rows()

    def _has_logs(self) -> bool:
        return self.store.is_shared and self._path.exists()
