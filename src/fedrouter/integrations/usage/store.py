"""The earlier names, until their last users have moved to `reading.py` and `formats/usage.py`."""

from pathlib import Path

from msgspec.structs import replace

from fedrouter.firm_store.core import SHARED_MARKER_NAME, FirmStore
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.usage.reading import find_record

OVERHEAD_SUFFIX = " overhead"


def find_usage_record(data_directory: Path, decision_id: str) -> UsageRecord | None:
    if not (data_directory / "usage").exists() or (data_directory / SHARED_MARKER_NAME).exists():
        return None
    with FirmStore(None, data_directory) as store:
        record = find_record(store, data_directory, decision_id)
    return record and (record if record.outcome == "answer" else replace(record, model=record.model + OVERHEAD_SUFFIX))
