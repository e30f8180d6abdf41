"""The usage record as a store of the erasure log. An erased request loses both labels, and keeps its cost."""

from pathlib import Path

from fedrouter.formats.erasure_log import ErasableStore, ErasedSet, ErasureEntry, StoreMatches
from fedrouter.formats.identifiers import Identifier, parse_labels
from fedrouter.integrations.usage.store import DIRECTORY_NAME, compute_decision_digest, open_usage_store


class UsageLabels:
    """Implements ErasableStore. The database holds labels as text, because the report prints them."""

    name = "usage"

    def __init__(self, data_directory: Path) -> None:
        self._data_directory = data_directory

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        return self._erase_labels(entry, is_dry_run=True)

    def redact_records(self, entry: ErasureEntry) -> int:
        return self._erase_labels(entry, is_dry_run=False).record_count

    def _erase_labels(self, entry: ErasureEntry, is_dry_run: bool) -> StoreMatches:
        if not (self._data_directory / DIRECTORY_NAME).exists():
            return StoreMatches()
        erased_set = ErasedSet([entry])
        with open_usage_store(self._data_directory, is_read_only=is_dry_run) as store:
            counts = store.count_labeled_requests()
            # An untyped digest may be another kind's, whose labels would be lost for good.
            labels = [pair for pair in counts if not entry.identifiers.isdisjoint(parse_labels(*pair).identifiers)]
            linked_ids, other_ids = store.list_decision_ids(labels), []
            if not is_dry_run:
                store.remove_labels(labels)
            if id_digests := erased_set.get_digests("query_id"):
                other_ids = store.list_decision_ids(list(counts.keys() - labels))
                other_ids = [value for value in other_ids if compute_decision_digest(value) in id_digests]
            if not is_dry_run:
                store.remove_request_labels(other_ids)
        digests = frozenset(map(compute_decision_digest, (*linked_ids, *other_ids)))
        identifiers = {identifier for pair in labels for identifier in parse_labels(*pair).identifiers}
        identifiers.update(Identifier("query_id", digest) for digest in digests)
        return StoreMatches(
            sum(map(counts.__getitem__, labels)) + len(other_ids), entry.identifiers & identifiers, digests
        )


def list_erasable_stores(data_directory: Path) -> list[ErasableStore]:
    """Return what a gateway or the plug-in stores beside its node's files. Calibration writes only feedback."""
    return [UsageLabels(data_directory)]
