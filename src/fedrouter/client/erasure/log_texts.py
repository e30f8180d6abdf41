"""Reads the erased texts from the log: for the judge, those that no upload has read, and for nodes, their vectors."""

import logging
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager

import msgspec
import numpy as np
from msgspec.structs import replace

from fedrouter.client.erasure.log_location import LogLocation, load_log_locations
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.logs.columns import FieldRequest, RawBatch
from fedrouter.client.logs.config import LogConfig, load_log_config
from fedrouter.client.logs.rows import RowConverter, create_field_request
from fedrouter.client.logs.scalars import hash_query_ids
from fedrouter.client.logs.source import open_log
from fedrouter.client.logs.texts import RowTexts, extract_texts, read_recorded_digests
from fedrouter.client.vocabulary.log_words import create_word_request
from fedrouter.embedders import load_embedder
from fedrouter.embedders.messages import extract_query_text, extract_question_text
from fedrouter.embedders.model_files import FileFetcher
from fedrouter.embedders.text_digest import apply_digest_key
from fedrouter.errors import FedRouterError, NotFoundError
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, StoreMatches
from fedrouter.formats.packed_sets import DigestSet, merge_digests
from fedrouter.numerics.arrays import Array

_logger = logging.getLogger(__name__)

_UNREADABLE_LOG_WARNING = (
    "the log cannot be read, so a repeat of an erased text that no upload has read is not yet recognized; "
    "keep the erased rows in the log until the next upload"
)
_UNEMBEDDED_TEXT_WARNING = (
    "the erased texts of the log cannot be embedded, so an unlabeled request that gave only the vector of one "
    "may be missed; keep the erased rows in the log, and repeat the erasure with --credentials"
)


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
        header = self._store.load_header()
        digests = merge_digests(*self._read_digests(entry, has_pinned_embedder=header.embedder is not None))
        known_texts = ErasedSet(self._store.list_erasures()).text_fingerprints
        self._keyed_digests = merge_digests(apply_digest_key(digests.subtract(known_texts).values, header.text_key))
        if new_texts := self._keyed_digests.subtract(known_texts):
            self._store.erasure_log.append_entries([ErasureEntry().add_texts(new_texts, [header.text_key])])
        return self._keyed_digests

    def _read_digests(self, entry: ErasureEntry, has_pinned_embedder: bool) -> Iterator[Array]:
        def compute_digests(texts: RowTexts, batch: RawBatch) -> Array:
            return texts.compute_digests(read_recorded_digests(batch))

        with _warn_on_error(_UNREADABLE_LOG_WARNING):
            if not (locations := load_log_locations(self._store)) and (has_pinned_embedder or self._has_texts):
                raise NotFoundError("no upload from this state directory has recorded where the log is")
            for location in locations:
                with _warn_on_error(_UNREADABLE_LOG_WARNING):
                    yield from _map_erased_texts(location, entry, has_pinned_embedder, compute_digests)


def embed_erased_texts(
    store: LedgerStore, entry: ErasureEntry, spec: EmbedderSpec, fetch_file: FileFetcher | None
) -> Iterator[Array]:
    """Yield the vectors that an application computes for the log's erased texts, without the firm's word list."""
    with _warn_on_error(_UNEMBEDDED_TEXT_WARNING):
        embed_texts = load_embedder(spec, fetch_file=fetch_file).embed_texts
        for location in load_log_locations(store):
            with _warn_on_error(_UNEMBEDDED_TEXT_WARNING):
                yield from _map_erased_texts(location, entry, True, lambda texts, _: embed_texts([*texts.values()]))


@contextmanager
def _warn_on_error(warning: str) -> Iterator[None]:
    try:
        yield
    except (FedRouterError, OSError, msgspec.DecodeError) as error:
        _logger.warning(warning, extra={"error": str(error)})


def _map_erased_texts(
    location: LogLocation,
    entry: ErasureEntry,
    has_pinned_embedder: bool,
    convert: Callable[[RowTexts, RawBatch], Array],
) -> Iterable[Array]:
    """Return `convert` of the erased texts of each batch of the log at `location`."""
    if not location.paths:
        return ()
    config = load_log_config(location.log_config) if location.log_config else LogConfig()
    if not (has_pinned_embedder or config.embedder):
        return ()
    extract_text = extract_query_text if config.embedder else extract_question_text
    # Without an embedder, this needs neither its files nor its key.
    log = open_log(location.paths, replace(config, embedder=None, feedback_paths=()), erased_set=ErasedSet([entry]))
    return log.map_main_batches(
        _create_request, lambda converter, batch: convert(_select_erased_texts(converter, batch, extract_text), batch)
    )


def _create_request(config: LogConfig) -> FieldRequest:
    id_candidates = create_field_request(config).candidates["query_id"]
    return FieldRequest({**create_word_request(config, "model").candidates, "query_id": id_candidates}, ["model"])


def _select_erased_texts(converter: RowConverter, batch: RawBatch, extract_text: Callable[[object], str]) -> RowTexts:
    labels, row_count = converter.read_labels(batch), len(batch.row_numbers)
    is_erased = converter.release_filter.find_erased_rows(
        labels, hash_query_ids(batch.get_cells("query_id")), row_count
    )
    # The label of an unterminated row may be the start of another.
    rows = np.flatnonzero(is_erased & (batch.row_numbers != batch.unterminated_row))
    return extract_texts(batch.get_cells("query"), rows, extract_text, np.zeros(row_count, np.uint8))
