"""The ledger reset, after which no query that may have been released is released again."""

from collections.abc import Sequence
from contextlib import suppress

import msgspec
import numpy as np

from fedrouter.client.erasure.erased_queries import list_signatures
from fedrouter.client.erasure.exclusion import record_erased_texts
from fedrouter.client.erasure.stores import finish_erasures
from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.query_index import QueryIndex
from fedrouter.client.ledger.retirement import find_erased_queries, withdraw_queries
from fedrouter.client.ledger.state import (
    NO_INDEX,
    EarlierSpace,
    GrowableArray,
    Ledger,
    LedgerHeader,
    WithholdReason,
)
from fedrouter.client.log_source import LogSource, hash_text
from fedrouter.client.logs import FileLog
from fedrouter.client.logs.report import Problem
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.ingestion import ingest_log
from fedrouter.client.summarize.summarizer import DEFAULT_SETTINGS, get_excluded_hashes, open_source
from fedrouter.client.upload.session import open_session
from fedrouter.errors import LedgerError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.federation import ModelSpec, get_time_ms
from fedrouter.formats.files import PathLike
from fedrouter.http.transport import CoordinatorConnection

_FIELDS_KEPT_BY_RESET = ("releases", "erasures", "barred_text_hashes", "has_exclusions", "common_words")


class ResetReport(msgspec.Struct, frozen=True):
    ledger_sequence: int
    barred_query_count: int


def reset_ledger(
    log: PathLike | LogSource,
    credentials: Credentials,
    state_directory: PathLike,
    *,
    log_config: PathLike | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
    force: bool = False,
    store_url: str | None = None,
) -> ResetReport:
    """Start again after losing the ledger. No query now in `log`, or in a readable old ledger, is released again.

    A current ledger is reset only with `force`.
    """
    with (
        CoordinatorConnection(credentials) as connection,
        open_session(connection, state_directory, store_url) as session,
    ):
        store, status = session.store, session.status
        with suppress(LedgerError):
            finish_erasures(store)
        # The restrictions and the history may be readable although a block is not.
        old_header, is_usable = store.recover_header(), False
        ledger = Ledger(LedgerHeader(**{name: getattr(old_header, name) for name in _FIELDS_KEPT_BY_RESET}))
        other_space_ledger = Ledger(LedgerHeader())
        with suppress(LedgerError):
            old_ledger = store.load_ledger()
            if old_header.embedding_space in (None, status.embedding_space):
                ledger = old_ledger
            else:
                other_space_ledger = old_ledger
            session.check_ledger(old_ledger.header)
            is_usable = True
        if is_usable and not force:
            raise LedgerError(
                "the ledger is current, and a reset would withhold every existing row forever; "
                "pass --force to reset it anyway",
                "ledger_current",
            )
        ledger.bind_identity(credentials.name, status.embedding_space)
        source = open_source(log, log_config, store)
        ledger.header.has_exclusions |= bool(get_excluded_hashes(source))
        if isinstance(source, FileLog):
            source.set_default_embedder(status.embedder, connection.fetch_file)
            # The lost ledger may have released rows that are excluded by now, or whose model has left the pool.
            source.accept_all_queries([model.name for model in status.models])
        withhold_existing_queries(ledger, source, status.models, settings)
        other_space_ids = set(other_space_ledger.query_ids.values["hash"].tolist())
        if isinstance(source, FileLog) and Problem.OTHER_EMBEDDING_SPACE in source.report.problems:
            other_space_ids |= source.list_other_space_ids(ledger.header.models, status.embedding_space)
        _withhold_query_ids(ledger, other_space_ids)
        _copy_erased_queries(other_space_ledger, ledger)
        last_sequence = max(ledger.header.sequence, session.last_known_sequence, store.get_last_upload_sequence())
        ledger.header.append_release("reset", sequence=last_sequence + 1)
        store.save_ledger(ledger, rewrite_blocks=True)
        session.advance_ledger(ledger.header)
    return ResetReport(ledger.header.sequence, ledger.queries.count)


def withhold_existing_queries(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], settings: ReleaseSettings
) -> None:
    """Mark every query of `ledger` and of `source` as never to be released."""
    withdraw_queries(ledger, np.arange(ledger.queries.count), WithholdReason.LEDGER_RESET)
    ledger.cluster_masses.values[:] = 1
    ingest_log(ledger, source, pool, settings, get_time_ms(), withhold_queries=True)
    if not ledger.rows.count:
        raise LedgerError("the log has no usable row; a reset needs every row that may have been released")
    record_erased_texts(ledger, source)
    if isinstance(source, FileLog) and source.cached_texts:
        # The pass omitted every row with an erased text that has no cached vector, also those of other clients.
        text_hashes = map(hash_text, source.cached_texts.get_erased_texts())
        ledger.header.barred_text_hashes = sorted({*ledger.header.barred_text_hashes, *text_hashes})
    if isinstance(source, FileLog) and source.get_excluded_hashes():
        _withhold_excluded_rows(ledger, source)


def _withhold_excluded_rows(ledger: Ledger, source: FileLog) -> None:
    """Bar the rows that stay excluded because the embedder is hosted: by their vectors, or else by their texts."""
    header = ledger.header
    assert header.embedding_space is not None
    text_hashes, index = set(header.barred_text_hashes), QueryIndex(ledger, 0, np.zeros(0, np.bool_))
    for embeddings, texts, _ in source.read_excluded_rows(header.embedding_space):
        text_hashes.update(map(hash_text, texts))
        if len(embeddings):
            index.identify_rows(compute_signatures(embeddings, ledger.origin.values), None)
    _append_barred_queries(ledger)
    header.barred_text_hashes = sorted(text_hashes)


def _withhold_query_ids(ledger: Ledger, id_hashes: set[int]) -> None:
    """Bar the queries that have no vector in the present space. A return to their space links them by these IDs."""
    if 0 in id_hashes:
        raise LedgerError(
            "a reset cannot bar the rows that have another embedding_space and no query_id; "
            "give them IDs or vectors of the present space, or remove them from the log for good"
        )
    hashes, first_query = sorted(id_hashes.difference(ledger.query_ids.values["hash"].tolist())), ledger.queries.count
    records = ledger.query_ids.extend(len(hashes))
    records["hash"], records["query"] = hashes, first_query + np.arange(len(hashes))
    _append_random_signatures(ledger.signatures, len(hashes))
    _append_barred_queries(ledger)


def _copy_erased_queries(old_ledger: Ledger, ledger: Ledger) -> None:
    """Keep their signatures in the spaces of `old_ledger`, by which a repeat of an erased text is recognized."""
    erased_set, first_query = ErasedSet(old_ledger.header.erasures), ledger.queries.count
    if not len(queries := find_erased_queries(old_ledger, erased_set)):
        return
    for table in (old_ledger.query_ids.values, old_ledger.clients_and_matters.values):
        tags = table[erased_set.all_digests.find_members(table["hash"])]
        tags = tags[np.isin(tags["query"], queries)]
        records = ledger.clients_and_matters.extend(len(tags))
        records["hash"], records["query"] = tags["hash"], first_query + np.searchsorted(queries, tags["query"])
    _append_random_signatures(ledger.signatures, len(queries))
    _append_barred_queries(ledger)
    spaces = zip(old_ledger.header.list_embedders(), list_signatures(old_ledger, queries), strict=True)
    for embedder, (origin, signatures) in spaces:
        ledger.header.earlier_spaces.append(EarlierSpace(origin.tolist(), first_query + len(signatures), embedder))
        _append_random_signatures(ledger.earlier_signatures, first_query)
        ledger.earlier_signatures.extend(len(signatures))[:] = signatures


def _append_random_signatures(signatures: GrowableArray, count: int) -> None:
    """No row matches a random signature."""
    generator, values = np.random.default_rng(signatures.count), signatures.extend(count)
    values[:] = generator.integers(0, 2**64, values.shape, np.uint64)


def _append_barred_queries(ledger: Ledger) -> None:
    """Add a query without rows for each new signature."""
    new_queries = ledger.queries.extend(ledger.signatures.count - ledger.queries.count)
    new_queries[:] = (NO_INDEX, NO_INDEX, NO_INDEX, 0, WithholdReason.LEDGER_RESET, False, 0)
