"""A node's copies of the grades and usage in a shared store, as a store of the erasure log."""

from pathlib import Path

from fedrouter.formats.erasure_log import ErasureEntry, StoreMatches
from fedrouter.router.erasure.records import FeedbackStore
from fedrouter.router.shared_store.sent_log import GRADES_DIRECTORY_NAME, list_sent_files
from fedrouter.router.shared_store.sent_usage import redact_sent_usage


class SentRecords(FeedbackStore):
    """A grade is blanked, and a usage record loses its labels."""

    name = "sent_records"

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        """The shared store has the same records, so a search would add no link and no count."""
        return StoreMatches()

    def redact_records(self, entry: ErasureEntry) -> int:
        return super().redact_records(entry) + redact_sent_usage(self._data_directory, entry)

    def _list_files(self) -> list[Path]:
        return [file.path for file in list_sent_files(self._data_directory / GRADES_DIRECTORY_NAME)]
