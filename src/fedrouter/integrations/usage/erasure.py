"""The usage in a data directory's files, which the firm store does not have yet, as a store of the erasure log."""

from pathlib import Path

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.usage_erasure import UsageLabels, match_records
from fedrouter.formats.erasure_log import ErasureEntry, StoreMatches
from fedrouter.integrations.usage.call_log import DIRECTORY_NAME
from fedrouter.integrations.usage.migration import read_earlier_records
from fedrouter.integrations.usage.reading import read_logged_records, ship_logs


class UsageFiles:
    """Implements ErasableStore. A running writer removes the labels from its own log within a second."""

    name = "usage_files"

    def __init__(self, store: FirmStore, data_directory: Path) -> None:
        self._store, self._data_directory = store, data_directory

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        records = [*read_earlier_records(self._data_directory), *read_logged_records(self._data_directory)]
        records_by_id = {record.decision_id: record for record in records if record.outcome != "unsent"}
        if records_by_id and (self._store.is_shared or (self._data_directory / STORE_FILE_NAME).exists()):
            for record in self._store.run(usage.find_records, records_by_id):
                del records_by_id[record.decision_id]
        return match_records(entry, [(key, record.client, record.matter) for key, record in records_by_id.items()])

    def redact_records(self, entry: ErasureEntry) -> int:
        if not (self._data_directory / DIRECTORY_NAME).exists():
            return 0
        record_count = self.find_records(entry).record_count
        ship_logs(self._store, self._data_directory)
        UsageLabels(self._store).redact_records(entry)
        return record_count
