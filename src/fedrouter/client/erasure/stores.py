"""The client's stores that apply the erasure log: the ledger and the embedding caches."""

import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from fedrouter.client.erasure.cache_locations import LOG_CACHE_NAME, list_cache_directories, select_writable_caches
from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.ledger.retirement import find_erased_queries, find_known_identifiers, withdraw_queries
from fedrouter.client.ledger.state import LABEL_BITS, NO_INDEX, Ledger, WithholdReason
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.upload.pass_inputs import load_held_pass
from fedrouter.client.upload.release_records import (
    ReleaseInputs,
    find_next_change,
    find_record_directory,
    restore_recorded_erasures,
    save_release_inputs,
)
from fedrouter.embedders.cache import (
    QUERY_ID_MASK,
    erase_cached_embeddings,
    list_cache_identifiers,
    list_cached_text_hashes,
    read_cached_embeddings,
)
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, StoreMatches
from fedrouter.formats.signatures import compute_digest
from fedrouter.numerics.arrays import Array

logger = logging.getLogger(__name__)


class CacheRecords:
    """Implements ErasableStore. A record is a text's vector. Results derived from the log are deleted whole."""

    name = "embedding_cache"

    def __init__(self, directories: Sequence[Path]) -> None:
        self._directories = directories

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        erased_set = ErasedSet([entry])
        parts = (list_cached_text_hashes(path, list_cache_identifiers(erased_set)) for path in self._directories)
        digests = frozenset[int]().union(*parts)
        return StoreMatches(len(digests), text_digests=digests)

    def redact_records(self, entry: ErasureEntry) -> int:
        record_count = self.find_records(entry).record_count
        for directory in self._directories:
            erase_cached_embeddings(directory, list_cache_identifiers(ErasedSet([entry])))
            for path in directory.glob(f"{LOG_CACHE_NAME}/*"):
                path.unlink(missing_ok=True)
        return record_count


class LedgerRecords:
    """Implements ErasableStore. A record is a query. Redact it before the caches, whose vectors link further ones."""

    name = "ledger"

    def __init__(self, store: LedgerStore, cache_directories: Sequence[Path]) -> None:
        self._store, self._cache_directories, self.ledger = store, cache_directories, store.load_ledger()

    def find_queries(self, entry: ErasureEntry) -> Array:
        """Return every query of `entry`. This changes only the ledger in memory."""
        _tag_cached_queries(self.ledger, self._cache_directories, erased_set := ErasedSet([entry]))
        return find_erased_queries(self.ledger, erased_set)

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        reasons = self.ledger.queries.values["withhold_reasons"][self.find_queries(entry)]
        record_count = int(np.count_nonzero(reasons & WithholdReason.ERASED.value == 0))
        return StoreMatches(record_count, find_known_identifiers(self.ledger, entry.identifiers))

    def redact_records(self, entry: ErasureEntry) -> int:
        header, record_count = self.ledger.header, self.find_records(entry).record_count
        # Once the erased rows have left the log, only these digests keep a repeat of their text from a hosted embedder.
        text_digests = CacheRecords(self._cache_directories).find_records(entry).text_digests
        header.add_erasures([entry, ErasureEntry(text_digests=text_digests)])
        withdraw_queries(self.ledger, self.find_queries(entry), WithholdReason.ERASED)
        if entry.identifiers and header.common_words:
            # A word may be frequent only in the erased rows. The next pass over a large log records the others again.
            header.common_words = b""
        kinds = {kind for kind, _ in entry.identifiers}
        header.passes_since_erasure |= {kind: 0 for kind in LABEL_BITS if kind in kinds}
        if entry.identifiers:
            # Two copies of a ledger that apply one erasure stay the same ledger. The key hides the entry.
            key = header.text_key, [release.ledger_digest for release in header.releases[-1:]], entry.erasure_id
            header.append_release("erasure", ledger_digest=compute_digest(msgspec.json.encode(key)))
        self._store.save_ledger(self.ledger)
        if entry.identifiers:
            save_release_inputs(self._store, header, entry, ErasureEntry(text_digests=text_digests))
        return record_count


def repeat_erasure(store: LedgerStore, record: ReleaseInputs) -> None:
    """Apply an erasure that followed the latest release of this ledger in another copy of it."""
    directories = select_writable_caches(list_cache_directories(store.directory))
    (records := LedgerRecords(store, directories)).ledger.header.add_erasures(record.erasures)
    records.redact_records(record.erasures[0])
    store.erasure_log.apply_entry(record.erasures[0], [CacheRecords(directories)])
    logger.warning("the ledger was an old copy, and has repeated its lost erasure")


def finish_erasures(store: LedgerStore, *, may_catch_up: bool = False) -> None:
    """Apply the entries that a killed erasure has left, or that a restored ledger lacks. Call this with the lock.

    With `may_catch_up`, stop at a recorded erasure that followed a pass or an answer which the ledger lacks: those
    can be repeated only before it. Readers of the log omit its rows meanwhile. A caller that releases sums must not
    pass `may_catch_up`.
    """
    if not store.ledger_path.exists():
        return
    log, header = store.erasure_log, store.load_header()
    log.append_entries(header.erasures)
    releases = restore_recorded_erasures(store, header, directory := find_record_directory(store))
    while any(record.erasures and record.release.sequence > header.sequence for record in releases):
        record = find_next_change(header, releases)
        if not (record and record.erasures and directory) or load_held_pass(directory, header):
            if may_catch_up:
                return
            break
        repeat_erasure(store, record)
        header = store.load_header()
    entries = [entry for entry in log.read_entries() if entry not in header.erasures]
    has_work = entries or any(entry.identifiers for entry in log.list_incomplete_entries(CacheRecords.name))
    directories = select_writable_caches(list_cache_directories(store.directory)) if has_work else []
    if entries:
        records = LedgerRecords(store, directories)
        for entry in entries:
            records.redact_records(entry)
    # A backup that was copied over the directory has brought back vectors of entries that are marked complete.
    for entry in dict.fromkeys([*entries, *log.list_incomplete_entries(CacheRecords.name)]):
        # Without identifiers, an entry only describes vectors that a pass deletes once the ledger has linked them.
        log.apply_entry(entry, [CacheRecords(directories if entry.identifiers else ())])


def _tag_cached_queries(ledger: Ledger, cache_directories: Sequence[Path], erased_set: ErasedSet) -> None:
    """Record the identifiers that a preview or an evaluation has read for known queries, but the ledger has not.

    Once their cached vectors are deleted, no later pass can link those rows to their sums.
    """
    if not ledger.queries.count:
        return
    origin, search = ledger.origin.values, None
    is_tagged = np.zeros(ledger.queries.count, np.bool_)
    is_tagged[find_erased_queries(ledger, erased_set)] = True
    for directory in cache_directories:
        for value, embeddings in read_cached_embeddings(directory, list_cache_identifiers(erased_set), len(origin)):
            search = search or MissingQueries(ledger.signatures.values, np.ones_like(is_tagged), None)
            queries = search.find_nearest_queries(compute_signatures(embeddings, origin), MAX_DUPLICATE_DISTANCE)
            queries = np.unique(queries[(queries != NO_INDEX) & ~is_tagged[queries]])
            # Unlike `query_ids`, this table does not take part in identifying rows.
            records = ledger.clients_and_matters.extend(len(queries))
            records["hash"] = value if value in erased_set.all_digests else value ^ QUERY_ID_MASK
            records["query"] = queries
