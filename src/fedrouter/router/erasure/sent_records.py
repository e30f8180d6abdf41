"""A node's copies of the grades and usage in a shared store, as a store of the erasure log."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.text_digest import find_erased_digests
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, StoreMatches
from fedrouter.router.erasure.records import FeedbackStore, RecordChunk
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

    def _select_records(self, chunk: RecordChunk, entry: ErasureEntry) -> NDArray[np.bool_]:
        """`entry` identifies an unattributed calibration row only by its text."""
        has_erased_text = find_erased_digests(ErasedSet([entry]), chunk.text_digests) | (chunk.text_digests == 0)
        return np.asarray(chunk.find_erased(entry) | (has_erased_text & ~chunk.is_decision))

    def _list_files(self) -> list[Path]:
        return [file.path for file in list_sent_files(self._data_directory / GRADES_DIRECTORY_NAME)]
