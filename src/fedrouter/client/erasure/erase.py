"""Erasure on request, which only ever removes evidence from later uploads."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from fedrouter.client.erasure.cache_locations import (
    list_cache_directories,
    list_recorded_cache_directories,
    record_cache_directory,
)
from fedrouter.client.erasure.erased_queries import add_ledger_texts
from fedrouter.client.erasure.stores import CacheRecords, LedgerRecords
from fedrouter.client.ledger.retirement import (
    add_erased_copies,
    find_frozen_sums,
    find_known_identifiers,
)
from fedrouter.client.ledger.state import (
    Ledger,
    Release,
    ReleaseKind,
)
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.upload.release_records import find_record_directory
from fedrouter.client.upload.replay import list_lost_releases
from fedrouter.client.upload.session import LedgerSession
from fedrouter.errors import FedRouterError, InvalidInputError, LedgerError, RetryLaterError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.erasure_log import ErasureEntry, ErasureLog, create_erasure_entry
from fedrouter.formats.files import PathLike
from fedrouter.formats.identifiers import Identifier, IdentifierKind, parse_identifier
from fedrouter.http.transport import MIN_CONTACT_TIMEOUT_SECONDS, CoordinatorConnection
from fedrouter.numerics.arrays import Array

if TYPE_CHECKING:
    from fedrouter.client.erasure.log_texts import LogTexts

Identifiers = Mapping[IdentifierKind, Sequence[str]]


class ReleaseRecord(msgspec.Struct, frozen=True):
    """One entry of the ledger's history. An upload without a receipt may still have reached the coordinator."""

    sequence: int
    kind: ReleaseKind
    time_ms: int
    round_id: int | None
    upload_digest: str | None
    is_acknowledged: bool
    dropped_count: int = 0  # The uploads before it on the same day, of which no record is kept.


class ErasureReport(msgspec.Struct, frozen=True, kw_only=True):
    """`uploads` are the releases that held the erased rows, and each reset, before which any upload may have.

    `unmatched` counts identifiers of no known row.
    """

    query_count: int = 0
    unmatched_identifier_count: int = 0
    retired_group_count: int = 0
    retired_cell_count: int = 0
    uploads: list[ReleaseRecord] = []


class UnannouncedErasureError(RetryLaterError):
    """The ledger has the erasure that `report` describes, but no coordinator has learned of it.

    It has the `code` and `exit_status` of `cause`, which can also be a refusal of the token or of the ledger.
    """

    def __init__(self, cause: FedRouterError, report: ErasureReport) -> None:
        super().__init__(
            "the rows are erased, but the coordinator may still reuse the last upload; "
            f"repeat this command or upload once this is resolved: {cause}",
            cause.code,
        )
        self.report, self.exit_status = report, cause.exit_status


def describe_release(store: LedgerStore, release: Release) -> ReleaseRecord:
    is_acknowledged = release.kind == "upload" and store.load_receipt(release.sequence) is not None
    return ReleaseRecord(
        release.sequence,
        release.kind,
        release.time_ms,
        release.round_id or None,
        release.upload_digest,
        is_acknowledged,
        release.dropped_count,
    )


def find_unmatched_identifiers(
    ledger: Ledger, identifiers: Identifiers, matches: Iterable[Identifier] = ()
) -> set[frozenset[Identifier]]:
    """Return the stored forms of each identifier that neither a row of `ledger` nor `matches` has."""
    forms = {parse_identifier(kind, value) for kind in identifiers for value in identifiers[kind] if value.strip()}
    known_identifiers = find_known_identifiers(ledger, frozenset[Identifier]().union(*forms)).union(matches)
    return set(filter(known_identifiers.isdisjoint, forms))


def erase_rows(
    state_directory: PathLike,
    identifiers: Identifiers,
    credentials: Credentials | None = None,
    *,
    dry_run: bool = False,
    cache_directory: Path | None = None,
    decision_hashes: Collection[int] = (),
    text_fingerprints: Collection[int] = (),
    links: ErasureEntry | None = None,
    store_url: str | None = None,
) -> ErasureReport:
    """Keep the queries with these query IDs, clients or matters out of all later uploads, also rows logged later.

    With `credentials`, the coordinator then refuses any copy of the ledger from before the erasure. Cached embeddings
    of the rows' text are deleted from the state directory, the default cache and `cache_directory`.
    `decision_hashes` are the query IDs of further rows that are known to have one of these identifiers, and
    `text_fingerprints` their texts. `links` has the decisions and texts that the nodes have found.
    """
    entry = create_erasure_entry(identifiers).add_decisions(frozenset(decision_hashes) - {0}, ())
    entry = entry.add_links(links or ErasureEntry()).add_texts(text_fingerprints)
    if not entry.identifiers:
        raise InvalidInputError("no query ID, client or matter was given")
    store = LedgerStore(state_directory, store_url, credentials)
    store.fetch_ledger()
    if not store.ledger_path.exists():
        # A preview may have filled a cache. The reset of a lost ledger still needs those vectors.
        if not (dry_run or store.get_last_upload_sequence()):
            directories = list_recorded_cache_directories(store.directory) | {cache_directory or store.directory}
            CacheRecords(sorted(directories)).redact_records(entry)
            store.delete_unfinished_ledger()
        raise LedgerError(
            f"state_directory={str(store.directory)!r} holds no ledger; before the first upload, this command deletes "
            "only cached vectors: "
            "exclude clients and matters in the log config, and omit --state-directory to erase only from nodes"
        )
    with store.hold_lock(), _open_connection(credentials) as connection:
        cache_directories = sorted(list_cache_directories(store.directory) | {cache_directory or store.directory})
        records = LedgerRecords(store, cache_directories)
        ledger = records.ledger
        report = _describe_erasure(ledger, store, identifiers, records.find_queries(entry))
        if dry_run:
            return report
        if connection:
            _refuse_backup(store, connection)
        if cache_directory:
            record_cache_directory(store.directory, cache_directory)
        # The entry has the log's texts too, because a backup that catches up repeats only this one.
        log_texts = _open_log_texts(store, has_texts=ledger.text_digests.count > 0)
        entry = entry.add_texts(log_texts.record_texts(entry), [ledger.header.text_key])
        if (entry := add_ledger_texts(entry, ledger)) in ledger.header.erasures:
            entry = entry.create_repeat()
        # Before any repeated request, so that the erasure holds even if the coordinator is down.
        store.erasure_log.apply_entry(entry, [records, CacheRecords(cache_directories), log_texts])
        if connection:
            try:
                _announce_erasure(LedgerSession(connection, store), ledger)
            except FedRouterError as error:
                raise UnannouncedErasureError(error, report) from error
    return report


def record_log_texts(store: LedgerStore) -> None:
    """Add an entry with the texts that the log has of the erasures since the last call. Call this with the lock."""
    store.erasure_log.finish_entries([_open_log_texts(store)])


def embed_log_texts(
    state_directory: Path | None, entry: ErasureEntry, spec: EmbedderSpec | None, credentials: Credentials | None
) -> Iterator[Array]:
    """Yield `embed_erased_texts`, if the ledger has the `spec` of an embedder that runs in this process."""
    if state_directory and spec:
        from fedrouter.client.erasure.log_texts import embed_erased_texts

        with _open_connection(credentials) as connection:
            fetch_file = connection.fetch_file if connection else None
            yield from embed_erased_texts(LedgerStore(state_directory), entry, spec, fetch_file)


def _open_log_texts(store: LedgerStore, has_texts: bool = False) -> "LogTexts":
    # Imported on use, as in `open_source`.
    from fedrouter.client.erasure.log_texts import LogTexts

    return LogTexts(store, has_texts)


def list_text_entries(state_directory: Path) -> list[ErasureEntry]:
    """Return the entries that only add texts to an erasure."""
    return [entry for entry in ErasureLog(state_directory).read_entries() if entry.texts and not entry.has_records()]


def _open_connection(credentials: Credentials | None) -> AbstractContextManager[CoordinatorConnection | None]:
    """An erasure holds without the coordinator, so it waits only briefly for one."""
    if credentials is None:
        return nullcontext()
    seconds = MIN_CONTACT_TIMEOUT_SECONDS
    return CoordinatorConnection(credentials, seconds, contact_timeout_seconds=seconds)


def _announce_erasure(session: LedgerSession, ledger: Ledger) -> None:
    name = session.connection.credentials.name
    ledger.bind_identity(name, ledger.header.embedding_space or session.status.embedding_space)
    session.check_ledger(ledger.header)
    session.advance_ledger(ledger.header)


def _refuse_backup(store: LedgerStore, connection: CoordinatorConnection) -> None:
    """After an erasure, a backup could not repeat the releases that it lacks, and only a reset would remain."""
    lost_count = 0
    with suppress(FedRouterError), connection.use_retry_time(0):
        session, directory = LedgerSession(connection, store), find_record_directory(store)
        lost_count = len(list_lost_releases(session, store.load_header(), directory))
    if lost_count:
        raise LedgerError(
            f"the ledger in state_directory={str(store.directory)!r} is an old copy that lacks {lost_count} uploads, "
            "erasures or answers, and nothing was erased. Run `fedrouter client upload` with `--approved-digest none`, "
            "which brings the ledger up to date and sends nothing, or else `reset-ledger`; then repeat this command"
        )


def _describe_erasure(
    ledger: Ledger, store: LedgerStore, identifiers: Identifiers, query_indices: Array
) -> ErasureReport:
    header, (groups, cells) = ledger.header, find_frozen_sums(ledger, add_erased_copies(ledger, query_indices))
    intervals: set[tuple[int, int]] = set()
    for records in (ledger.groups.values[groups], ledger.cells.values[cells]):
        intervals.update(zip(records["first_sequence"].tolist(), records["end_sequence"].tolist(), strict=True))

    def has_held_rows(release: Release) -> bool:
        start = release.dropped_sequences.start
        return any(0 < first <= release.sequence and (end == 0 or start < end) for first, end in intervals)

    uploads = [
        describe_release(store, release)
        for release in header.releases
        if release.kind == "reset" or (release.upload_digest and has_held_rows(release))
    ]
    return ErasureReport(
        query_count=len(query_indices),
        unmatched_identifier_count=len(find_unmatched_identifiers(ledger, identifiers)),
        retired_group_count=len(groups),
        retired_cell_count=len(cells),
        uploads=uploads,
    )
