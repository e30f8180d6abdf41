"""Finds the erased texts in rows that no upload has read, so that the judge knows them at once."""

import logging
from functools import partial

import msgspec
import numpy as np
from msgspec.structs import replace

from fedrouter.client.erasure.log_location import load_log_location
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs.columns import FieldRequest, RawBatch
from fedrouter.client.logs.config import LogConfig, load_log_config
from fedrouter.client.logs.rows import RowConverter, create_field_request
from fedrouter.client.logs.scalars import hash_query_ids
from fedrouter.client.logs.source import open_log
from fedrouter.client.logs.texts import extract_texts, read_recorded_digests
from fedrouter.client.vocabulary.log_words import create_word_request
from fedrouter.embedders.messages import extract_query_text, extract_question_text
from fedrouter.embedders.text_digest import apply_digest_key
from fedrouter.errors import FedRouterError, NotFoundError
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, StoreMatches
from fedrouter.formats.packed_sets import DigestSet, merge_digests
from fedrouter.numerics.arrays import Array

_logger = logging.getLogger(__name__)


class LogTexts:
    """Implements ErasableStore. The log is the firm's, so a redaction only adds an entry with its erased texts."""

    name = "log_texts"

    def __init__(self, store: LedgerStore, has_texts: bool = False) -> None:
        """It serves one erasure. `has_texts` means that the ledger has read texts, also through a hosted embedder."""
        self._store, self._has_texts = store, has_texts
        self._keyed_digests: DigestSet | None = None

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        return StoreMatches()

    def redact_records(self, entry: ErasureEntry) -> int:
        return 0 if self._keyed_digests is not None else len(self.record_texts(entry))

    def record_texts(self, entry: ErasureEntry) -> DigestSet:
        """Add an entry for the new texts of the erased rows, and return the keyed digests of all of them.

        A log that cannot be read must not stop an erasure. The next pass over it records the same texts.
        """
        header, digests = self._store.load_header(), DigestSet()
        try:
            digests = self._read_digests(entry, has_pinned_embedder=header.embedder is not None)
        except (FedRouterError, OSError, msgspec.DecodeError) as error:
            _logger.warning(
                "the log cannot be read, so a repeat of an erased text that no upload has read is not yet recognized; "
                "keep the erased rows in the log until the next upload",
                extra={"error": str(error)},
            )
        known_texts = ErasedSet(self._store.list_erasures()).text_fingerprints
        self._keyed_digests = merge_digests(apply_digest_key(digests.subtract(known_texts).values, header.text_key))
        if new_texts := self._keyed_digests.subtract(known_texts):
            self._store.erasure_log.append_entries([ErasureEntry().add_texts(new_texts, [header.text_key])])
        return self._keyed_digests

    def _read_digests(self, entry: ErasureEntry, has_pinned_embedder: bool) -> DigestSet:
        if (location := load_log_location(self._store)) is None and (has_pinned_embedder or self._has_texts):
            raise NotFoundError("no upload from this state directory has recorded where the log is")
        if location is None or not location.paths:
            return DigestSet()
        config = load_log_config(location.log_config) if location.log_config else LogConfig()
        if not (has_pinned_embedder or config.embedder):
            return DigestSet()
        # Without an embedder, this needs neither its files nor its key.
        log = open_log(location.paths, replace(config, embedder=None, feedback_paths=()), erased_set=ErasedSet([entry]))
        convert = partial(_hash_erased_texts, has_pinned_embedder=config.embedder is None)
        return merge_digests(*log.map_main_batches(_create_request, convert))


def _create_request(config: LogConfig) -> FieldRequest:
    id_candidates = create_field_request(config).candidates["query_id"]
    return FieldRequest({**create_word_request(config, "model").candidates, "query_id": id_candidates}, ["model"])


def _hash_erased_texts(converter: RowConverter, batch: RawBatch, has_pinned_embedder: bool) -> Array:
    labels, row_count = converter.read_labels(batch), len(batch.row_numbers)
    is_erased = converter.release_filter.find_erased_rows(
        labels, hash_query_ids(batch.get_cells("query_id")), row_count
    )
    # The label of an unterminated row may be the start of another.
    rows = np.flatnonzero(is_erased & (batch.row_numbers != batch.unterminated_row))
    extract_text = extract_question_text if has_pinned_embedder else extract_query_text
    texts = extract_texts(batch.get_cells("query"), rows, extract_text, np.zeros(row_count, np.uint8))
    return texts.compute_digests(read_recorded_digests(batch))
