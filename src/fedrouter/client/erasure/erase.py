"""Erasure on request and the ledger reset. Both only ever remove evidence from later uploads."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np

from fedrouter.client.erasure.cache_locations import list_cache_directories, list_recorded_cache_directories
from fedrouter.client.erasure.erased_queries import list_signatures
from fedrouter.client.erasure.exclusion import record_erased_texts
from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.identity.query_index import QueryIndex
from fedrouter.client.ledger.retirement import (
    find_tagged_queries,
    find_unknown_hashes,
    withdraw_queries,
)
from fedrouter.client.ledger.state import (
    LABEL_BITS,
    NO_INDEX,
    EarlierSpace,
    GrowableArray,
    Ledger,
    LedgerHeader,
    Release,
    ReleaseKind,
    WithholdReason,
)
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import LogSource, hash_text
from fedrouter.client.logs import FileLog
from fedrouter.client.logs.report import Problem
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.ingestion import ingest_log
from fedrouter.client.summarize.summarizer import DEFAULT_SETTINGS, get_excluded_hashes, open_source
from fedrouter.client.upload.session import LedgerSession, open_session
from fedrouter.embedders.cache import erase_cached_embeddings, list_cached_text_hashes, read_cached_embeddings
from fedrouter.errors import InvalidInputError, LedgerError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.federation import ModelSpec, get_time_ms
from fedrouter.formats.files import PathLike
from fedrouter.formats.identifiers import IdentifierKind, parse_identifier
from fedrouter.http.transport import CoordinatorConnection

Identifiers = Mapping[IdentifierKind, Sequence[str]]

_FIELDS_KEPT_BY_RESET = ("releases", "erased_hashes", "erased_decision_hashes", "barred_text_hashes", "has_exclusions")


class ReleaseRecord(msgspec.Struct, frozen=True):
    """One entry of the ledger's history. An upload without a receipt may still have reached the coordinator."""

    sequence: int
    kind: ReleaseKind
    time_ms: int
    round_id: int | None
    upload_digest: str | None
    is_acknowledged: bool


class ErasureReport(msgspec.Struct, frozen=True, kw_only=True):
    """`uploads` are the releases that held the erased rows, and each reset, before which any upload may have.

    `unmatched` counts identifiers of no known row.
    """

    query_count: int = 0
    unmatched_identifier_count: int = 0
    retired_group_count: int = 0
    retired_cell_count: int = 0
    uploads: list[ReleaseRecord] = []


class ResetReport(msgspec.Struct, frozen=True):
    ledger_sequence: int
    barred_query_count: int


def describe_release(store: LedgerStore, release: Release) -> ReleaseRecord:
    is_acknowledged = release.kind == "upload" and store.load_receipt(release.sequence) is not None
    return ReleaseRecord(
        release.sequence,
        release.kind,
        release.time_ms,
        release.round_id or None,
        release.upload_digest,
        is_acknowledged,
    )


def hash_identifiers(identifiers: Identifiers) -> set[int]:
    return set().union(*_list_hash_sets(identifiers))


def find_unmatched_identifiers(
    ledger: Ledger, identifiers: Identifiers, matched_hashes: Iterable[int] = ()
) -> set[frozenset[int]]:
    """Return the hashes of each identifier that neither a row of `ledger` nor `matched_hashes` has."""
    unknown_hashes = find_unknown_hashes(ledger, hash_identifiers(identifiers)).difference(matched_hashes)
    return set(filter(unknown_hashes.issuperset, _list_hash_sets(identifiers)))


def _list_hash_sets(identifiers: Identifiers) -> list[frozenset[int]]:
    pairs = ((kind, value) for kind, values in identifiers.items() for value in values if value.strip())
    return [_hash_spellings(*pair) for pair in pairs]


def _hash_spellings(kind: IdentifierKind, value: str) -> frozenset[int]:
    return frozenset(identifier.digest for identifier in parse_identifier(kind, value))


def erase_rows(
    state_directory: PathLike,
    identifiers: Identifiers,
    credentials: Credentials | None = None,
    *,
    dry_run: bool = False,
    cache_directory: Path | None = None,
    decision_hashes: Collection[int] = (),
) -> ErasureReport:
    """Keep the queries with these query IDs, clients or matters out of all later uploads, also rows logged later.

    With `credentials`, the coordinator then refuses any copy of the ledger from before the erasure. Cached embeddings
    of the rows' text are deleted from the state directory, the default cache and `cache_directory`.
    `decision_hashes` are the query IDs of further rows that are known to have one of these identifiers.
    """
    hashes = hash_identifiers(identifiers)
    if not hashes:
        raise InvalidInputError("no query ID, client or matter was given")
    store = LedgerStore(state_directory)
    if not store.ledger_path.exists():
        # A preview may have filled a cache. The reset of a lost ledger still needs those vectors.
        if not (dry_run or store.get_last_upload_sequence()):
            for directory in list_recorded_cache_directories(store.directory) | {cache_directory or store.directory}:
                erase_cached_embeddings(directory, hashes)
        raise LedgerError(
            f"state_directory={str(store.directory)!r} holds no ledger; before the first upload, this command deletes "
            "only cached vectors: "
            "exclude clients and matters in the log config, and omit --state-directory to erase only from nodes"
        )
    with store.hold_lock():
        ledger = store.load_ledger()
        cache_directories = sorted(list_cache_directories(store.directory) | {cache_directory or store.directory})
        # A record without a decision ID has the hash 0.
        decision_hashes = set(decision_hashes) - {0, *hashes}
        hashes |= decision_hashes
        _tag_cached_queries(ledger, cache_directories, hashes)
        report = _erase_identifiers(ledger, store, identifiers, decision_hashes)
        if dry_run:
            return report
        # Once the erased rows have left the log, only these hashes keep a repeat of their text from a hosted embedder.
        text_hashes = (list_cached_text_hashes(directory, hashes) for directory in cache_directories)
        ledger.header.erased_decision_hashes = sorted(set(ledger.header.erased_decision_hashes).union(*text_hashes))
        ledger.header.append_release("erasure")
        # Saved before any request, so that the erasure holds even if the coordinator is down.
        store.save_ledger(ledger)
        for directory in cache_directories:
            erase_cached_embeddings(directory, hashes)
        if credentials:
            with CoordinatorConnection(credentials) as connection:
                session = LedgerSession(connection, store)
                ledger.bind_identity(credentials.name, ledger.header.embedding_space or session.status.embedding_space)
                session.check_ledger(ledger.header)
                session.advance_ledger(ledger.header)
    return report


def _tag_cached_queries(ledger: Ledger, cache_directories: Sequence[Path], hashes: set[int]) -> None:
    """Record the identifiers that a preview or an evaluation has read for known queries, but the ledger has not.

    Once their cached vectors are deleted, no later pass can link those rows to their sums.
    """
    if not ledger.queries.count:
        return
    origin, search = ledger.origin.values, None
    is_tagged = np.zeros(ledger.queries.count, np.bool_)
    is_tagged[find_tagged_queries(ledger, sorted(hashes))] = True
    for directory in cache_directories:
        for value, embeddings in read_cached_embeddings(directory, hashes, len(origin)):
            search = search or MissingQueries(ledger.signatures.values, np.ones_like(is_tagged), None)
            queries = search.find_nearest_queries(compute_signatures(embeddings, origin), MAX_DUPLICATE_DISTANCE)
            queries = np.unique(queries[(queries != NO_INDEX) & ~is_tagged[queries]])
            # Unlike `query_ids`, this table does not take part in identifying rows.
            records = ledger.clients_and_matters.extend(len(queries))
            records["hash"], records["query"] = value, queries


def _erase_identifiers(
    ledger: Ledger, store: LedgerStore, identifiers: Identifiers, decision_hashes: Collection[int]
) -> ErasureReport:
    hashes = sorted(hash_identifiers(identifiers))
    header, query_indices = ledger.header, find_tagged_queries(ledger, [*hashes, *decision_hashes])
    header.erased_hashes = sorted({*header.erased_hashes, *hashes})
    header.erased_decision_hashes = sorted({*header.erased_decision_hashes, *decision_hashes})
    header.passes_since_erasure |= {kind: 0 for kind in LABEL_BITS if any(map(str.strip, identifiers.get(kind, ())))}
    groups, cells = withdraw_queries(ledger, query_indices, WithholdReason.ERASED)
    intervals: set[tuple[int, int]] = set()
    for records in (ledger.groups.values[groups], ledger.cells.values[cells]):
        intervals.update(zip(records["first_sequence"].tolist(), records["end_sequence"].tolist(), strict=True))

    def has_held_rows(sequence: int) -> bool:
        return any(0 < first <= sequence and (end == 0 or sequence < end) for first, end in intervals)

    uploads = [
        describe_release(store, release)
        for release in header.releases
        if release.kind == "reset" or (release.upload_digest and has_held_rows(release.sequence))
    ]
    return ErasureReport(
        query_count=len(query_indices),
        unmatched_identifier_count=len(find_unmatched_identifiers(ledger, identifiers)),
        retired_group_count=len(groups),
        retired_cell_count=len(cells),
        uploads=uploads,
    )


def reset_ledger(
    log: PathLike | LogSource,
    credentials: Credentials,
    state_directory: PathLike,
    *,
    log_config: PathLike | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
    force: bool = False,
) -> ResetReport:
    """Start again after losing the ledger. No query now in `log`, or in a readable old ledger, is released again.

    A current ledger is reset only with `force`.
    """
    with CoordinatorConnection(credentials) as connection, open_session(connection, state_directory) as session:
        store, status = session.store, session.status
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
    for embeddings, texts in source.read_excluded_rows(header.embedding_space):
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
    hashes, first_query = sorted(find_unknown_hashes(ledger, id_hashes)), ledger.queries.count
    records = ledger.query_ids.extend(len(hashes))
    records["hash"], records["query"] = hashes, first_query + np.arange(len(hashes))
    _append_random_signatures(ledger.signatures, len(hashes))
    _append_barred_queries(ledger)


def _copy_erased_queries(old_ledger: Ledger, ledger: Ledger) -> None:
    """Keep their signatures in the spaces of `old_ledger`, by which a repeat of an erased text is recognized."""
    hashes, first_query = old_ledger.header.list_erased_hashes(), ledger.queries.count
    if not len(queries := find_tagged_queries(old_ledger, hashes)):
        return
    for table in (old_ledger.query_ids.values, old_ledger.clients_and_matters.values):
        tags = table[np.isin(table["hash"], np.array(hashes, np.uint64))]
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
    new_queries[:] = (NO_INDEX, NO_INDEX, NO_INDEX, 0, WithholdReason.LEDGER_RESET)
