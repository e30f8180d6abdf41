"""One erasure across a firm's ledger, routing nodes, gateways and blends.

The links are resolved read-only first. The ledger then records the erasure, the log of every node and store gets the
entry, and only after that is any record redacted. The nodes of a shared store redact their own files.
"""

import collections
import contextlib
import functools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedrouter.cli.client_copies import wait_for_clients
from fedrouter.cli.firm_blocks import report_silent_nodes
from fedrouter.client.erasure.erase import (
    ErasureReport,
    Identifiers,
    UnannouncedErasureError,
    embed_log_texts,
    erase_rows,
    find_unmatched_identifiers,
    list_text_entries,
)
from fedrouter.client.erasure.erased_queries import ErasedQueries, RecordSignatures, add_ledger_texts
from fedrouter.client.grade_copy import fetch_grades, get_copy_directory
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import NotFoundError
from fedrouter.firm_store.controls import NodeTimeoutError, wait_for_nodes
from fedrouter.firm_store.core import STORE_FILE_NAME, FirmStore
from fedrouter.firm_store.erasure_lease import hold_erasure_lease
from fedrouter.firm_store.erasures import (
    apply_stored_erasures,
    count_erasures,
    find_missing_ids,
    load_erasures,
    save_erasures,
)
from fedrouter.formats.caching import cached_property
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.erasure_log import (
    ErasableStore,
    ErasedSet,
    ErasureEntry,
    ErasureLog,
    create_erasure_entry,
    merge_entries,
    resolve_links,
)
from fedrouter.formats.files import BLEND_FILE_NAME, create_private_directory
from fedrouter.formats.identifiers import Identifier
from fedrouter.integrations.usage.erasure import UsageFiles
from fedrouter.integrations.usage.reading import has_answer_record
from fedrouter.numerics.arrays import Array
from fedrouter.router.erasure.attempts import find_other_attempts
from fedrouter.router.erasure.blends import BlendFilter, BlendStore, delete_partial_files, erase_blend_rows
from fedrouter.router.erasure.follower import apply_erasure, lock_erasures
from fedrouter.router.erasure.log import append_erasures, open_erasure_log
from fedrouter.router.erasure.records import (
    AuditStore,
    FeedbackStore,
    GradeStore,
    RecordChunk,
    RecordStore,
    read_feedback_ids,
)
from fedrouter.router.erasure.sent_records import SentRecords
from fedrouter.router.erasure.stored import finish_store_erasures, list_stored_records
from fedrouter.router.erasure.unattributed import UnattributedRecords, find_candidates, find_unattributed_records
from fedrouter.router.feedback.key_directory import KeyDirectory
from fedrouter.router.shared_store.audit_erasure import StoredAuditStore
from fedrouter.router.state.key_copies import update_key_copies
from fedrouter.router.state.release_lock import check_release

# Holds a log of the unattributed decisions that await the user's answer. `client run` may deliver the erasure to the
# nodes meanwhile, which then no longer have the queries to which those records are equal.
_UNANSWERED_DIRECTORY_NAME = "unattributed"
_UPLOAD_TIMEOUT_SECONDS, _REDACTION_TIMEOUT_SECONDS = 10.0, 600.0


class CopyReport(msgspec.Struct):
    """`served_blend_count` counts the blends that nodes had stored for replay.

    The first two counts include the unattributed records only if those are erased. `silent_nodes`, which include
    the clients' state directories, redact their files when they next reach the shared store.
    """

    feedback_row_count: int = 0
    audit_record_count: int = 0
    unattributed_feedback_row_count: int = 0
    unattributed_audit_record_count: int = 0
    unattributed_decision_ids: list[str] = []
    usage_record_count: int = 0
    served_blend_count: int = 0
    blend_row_count: int = 0
    silent_nodes: list[str] = []


@dataclass(frozen=True)
class FirmErasure:
    """`confirm_unattributed` returns whether to erase those records too. It may raise, and then no node is changed."""

    state_directory: Path | None
    data_directories: Sequence[Path]
    confirm_unattributed: Callable[[UnattributedRecords], bool]
    blend_paths: Sequence[Path] = ()
    credentials: Credentials | None = None
    cache_directory: Path | None = None
    dry_run: bool = False
    store_url: str | None = None
    # Raised at the end, so that an absent coordinator keeps no copy from being erased.
    _deferred_errors: list[UnannouncedErasureError] = field(default_factory=list)

    @cached_property
    def _shared_store(self) -> FirmStore | None:
        return FirmStore(self.store_url, None, self.credentials) if self.store_url else None

    @cached_property
    def _firm_stores(self) -> list[FirmStore]:
        """Only a node creates its SQLite file, so that a command leaves none that the node's user cannot open."""
        if self._shared_store:
            return [self._shared_store]
        stores = {path: FirmStore(None, path) for path in self.data_directories}
        return [store for path, store in stores.items() if (path / STORE_FILE_NAME).exists()]

    def erase_identifiers(self, identifiers: Identifiers) -> tuple[ErasureReport, CopyReport | None]:
        """Raise NotFoundError if no store has, or has had, a record of `identifiers`."""
        for directory in self.data_directories:
            if not any((directory / name).is_dir() for name in ("tables", "audit", "feedback")):
                raise NotFoundError(f"data_directory={str(directory)!r} holds no files of a routing node")
            check_release(directory)
        live_ids = set[str]()
        if self._firm_stores and (store := self._shared_store):
            # The latest decisions belong in the report. A node that cannot send them redacts them by itself.
            with contextlib.suppress(NodeTimeoutError):
                live_ids = wait_for_nodes(store, "audit_revision", _UPLOAD_TIMEOUT_SECONDS).follower_ids
        # `client run` delivers the erasure as soon as the ledger has it, and a node would redact what is read here.
        with contextlib.ExitStack() as stack:
            if not self.dry_run and (store := self._shared_store):
                stack.enter_context(hold_erasure_lease(store, may_share=True))
            with lock_erasures(() if self.dry_run else self.data_directories):
                report, copies = self._erase_locked_stores(identifiers)
            if copies and not self.dry_run and store:
                confirmation = wait_for_nodes(store, "erasure_revision", _REDACTION_TIMEOUT_SECONDS, live_ids)
                finish_store_erasures(store)  # A node may have linked further decisions.
                erasure_count = store.run(count_erasures)
                names = wait_for_clients(store, str(self.store_url), self.state_directory, _REDACTION_TIMEOUT_SECONDS)
                if store.run(count_erasures) != erasure_count:  # A client has added the texts of its unread rows.
                    confirmation = wait_for_nodes(store, "erasure_revision", _REDACTION_TIMEOUT_SECONDS, live_ids)
                copies.silent_nodes = [*confirmation.silent_nodes, *names]
                report_silent_nodes(confirmation._replace(silent_nodes=copies.silent_nodes))
        return report, copies

    def _erase_locked_stores(self, identifiers: Identifiers) -> tuple[ErasureReport, CopyReport | None]:
        query_ids = identifiers.get("query_id", ())
        paths = [*self.data_directories, *[None] * bool(self._shared_store)] if query_ids else []
        attempt_ids = sorted({value for path in paths for value in self._list_other_attempts(path, query_ids)})
        identifiers = {**identifiers, "query_id": [*query_ids, *attempt_ids]}
        entry = create_erasure_entry(identifiers)
        # An earlier erasure has removed the labels that linked these decisions, perhaps without the ledger.
        entries = [other for path in self.data_directories for other in open_erasure_log(path).read_entries()]
        entries += self._shared_store.run(load_erasures) if self._shared_store else []
        entry = functools.reduce(ErasureEntry.add_links, _list_related_entries(entry, entries), entry)
        del entries  # They can be large.
        usage_stores = [UsageFiles(self._open_store(path), path) for path in self.data_directories]
        entry = resolve_links(entry, [*self._list_local_records(), *self._list_stored_records(), *usage_stores])
        # A node that already holds the store's lease may redact these, once the ledger has the erasure.
        signatures = RecordSignatures(self._load_ledger())
        for store in self._list_record_stores():
            for embeddings in store.read_embeddings(entry):
                signatures.add_embeddings(embeddings)
        report, copies = self._erase_ledger_rows(identifiers, entry), None
        own_paths = self.state_directory.glob(BLEND_FILE_NAME) if self.state_directory else ()
        blend_paths = list({path.resolve(): path for path in (*own_paths, *self.blend_paths)}.values())
        if self.data_directories or self.store_url or blend_paths:
            report, copies = self._erase_copies(identifiers, entry, report, blend_paths, signatures)
        if self.state_directory and not self.dry_run:
            delete_partial_files(self.state_directory, BLEND_FILE_NAME)
            FeedbackStore(get_copy_directory(self.state_directory)).redact_records(entry)
            if self._shared_store and get_copy_directory(self.state_directory).exists():  # For unattributed rows.
                fetch_grades(self._shared_store, self.state_directory)
        if self._deferred_errors:
            raise self._deferred_errors.pop()
        if not report.query_count and not entry.has_links() and copies in (None, CopyReport()):
            raise NotFoundError(
                "no row of the ledger or record of a node has one of these identifiers; check their spelling and "
                "the log's query_id, client and matter columns"
                + (". Later rows with them are withheld" if self.state_directory and not self.dry_run else "")
            )
        return report, copies

    def _open_store(self, data_directory: Path | None) -> FirmStore:
        return self._shared_store or FirmStore(None, data_directory)

    def _list_other_attempts(self, data_directory: Path | None, query_ids: Sequence[str]) -> list[str]:
        """A gateway's or plug-in's reply names only one decision of its request. None stands for the shared store."""
        store, read_graded_ids = self._open_store(data_directory), functools.cache(read_feedback_ids)

        @functools.cache
        def has_answer(decision_id: str) -> bool:
            return has_answer_record(store, data_directory, decision_id) or (
                data_directory is not None and decision_id in read_graded_ids(data_directory)
            )

        audit_store = AuditStore(data_directory) if data_directory else StoredAuditStore(store)
        return find_other_attempts(audit_store, query_ids, has_answer)

    def _list_local_records(self) -> list[RecordStore]:
        return [store for path in self.data_directories for store in (AuditStore(path), FeedbackStore(path))]

    def _list_stored_records(self, blend_filter: BlendFilter | None = None) -> list[ErasableStore]:
        return [records for store in self._firm_stores for records in list_stored_records(store, blend_filter)]

    def _list_record_stores(self) -> list[RecordStore]:
        stored_records = (store for store in self._list_stored_records() if isinstance(store, RecordStore))
        return [*self._list_local_records(), *stored_records]

    def _load_ledger(self) -> Ledger:
        if self.state_directory is None:
            return Ledger()
        (store := LedgerStore(self.state_directory, self.store_url, self.credentials)).fetch_ledger()
        if not store.ledger_path.exists():  # `erase_rows` refuses this.
            return Ledger()
        with store.hold_lock():
            return store.load_ledger()

    def _erase_ledger_rows(self, identifiers: Identifiers, entry: ErasureEntry) -> ErasureReport:
        if self.state_directory is None:
            return ErasureReport()
        self._deferred_errors.clear()
        try:
            return erase_rows(
                self.state_directory, identifiers, self.credentials, dry_run=self.dry_run,
                cache_directory=self.cache_directory, links=entry, store_url=self.store_url,
            )  # fmt: skip
        except UnannouncedErasureError as error:
            self._deferred_errors.append(error)
            return error.report

    def _erase_copies(
        self, identifiers: Identifiers, entry: ErasureEntry, report: ErasureReport, blend_paths: Sequence[Path],
        signatures: RecordSignatures,
    ) -> tuple[ErasureReport, CopyReport]:  # fmt: skip
        ledger = self._load_ledger()
        named_entry, spec = ErasureEntry(identifiers=entry.identifiers), ledger.header.embedder
        embed_texts = functools.partial(embed_log_texts, self.state_directory, named_entry, spec, self.credentials)
        queries = ErasedQueries(ledger, ErasedSet([named_entry]), embed_texts)
        has_match = find_unmatched_identifiers(ledger, identifiers) != find_unmatched_identifiers(Ledger(), identifiers)
        has_match |= bool(signatures.list_spaces())
        queries.add_signatures(signatures)
        unattributed = self._find_unattributed_records(entry, queries)
        if erase_unattributed := self.confirm_unattributed(unattributed):
            entry = entry.add_decisions(unattributed.decision_digests, unattributed.all_decision_ids)
            report = self._erase_ledger_rows(identifiers, entry) if unattributed.decision_digests else report
        entry = add_ledger_texts(entry, ledger)

        def select_calibration_rows(chunk: RecordChunk) -> Array:
            return find_candidates(chunk, entry, queries.match_records) & ~chunk.is_decision

        blend_filter = BlendFilter(queries.match_embeddings, erase_unattributed, has_match)
        select_more = select_calibration_rows if erase_unattributed else None
        blend_stores = {path: BlendStore(path, blend_filter) for path in self.data_directories}
        other_stores: dict[Path, list[ErasableStore]] = {
            path: [
                FeedbackStore(path, select_more),
                AuditStore(path),
                UsageFiles(self._open_store(path), path),
                KeyDirectory(path),
                SentRecords(path),
            ]
            for path in blend_stores
        }
        matches = [(store.name, store.find_records(entry)) for stores in other_stores.values() for store in stores]
        counts = collections.Counter[str]()
        for name, match in matches:
            counts[name] += match.record_count
        stored_records, stored_counts = self._list_stored_records(blend_filter), collections.Counter[str]()
        for store in stored_records:
            if isinstance(store, GradeStore):
                store.select_more = select_more
            matches.append((store.name, match := store.find_records(entry)))
            stored_counts[store.name] += match.record_count
            if isinstance(store, GradeStore):  # By these, a node finds its copies of unattributed calibration rows.
                entry = entry.add_texts(match.text_fingerprints)
        counts |= stored_counts  # The larger of each, because a shared store has copies of the nodes' records.
        copies = CopyReport(
            counts["feedback"],
            counts["audit"],
            unattributed.feedback_row_count,
            unattributed.audit_record_count,
            unattributed.decision_ids,
            counts["usage"] + counts[UsageFiles.name],
            sum(len(store.find_copies(entry)) for store in blend_stores.values()),
            sum(erase_blend_rows(path, entry, blend_filter, dry_run=True) for path in blend_paths) or counts["blend"],
        )
        if not self.dry_run:
            entries = [entry, *(list_text_entries(self.state_directory) if self.state_directory else ())]
            for path in self.data_directories:
                append_erasures(path, entries)
            shared_store = self._shared_store
            if shared_store and not shared_store.run(find_missing_ids, [entry.erasure_id]):
                entries.append(entry.create_repeat())
            for firm_store in self._firm_stores:
                save_erasures(firm_store, entries)
            # Only the nodes' records link a query that the ledger has not read to its identifiers, so they go last.
            for path in blend_paths:
                erase_blend_rows(path, entry, blend_filter, dry_run=False)
            apply_erasure(entry, {path: [store, *other_stores[path]] for path, store in blend_stores.items()})
            for firm_store in self._firm_stores:
                own_records = stored_records if self._shared_store else list_stored_records(firm_store)
                apply_stored_erasures(firm_store, entries, own_records)
            for path in self.data_directories:
                if self._shared_store or (path / STORE_FILE_NAME).exists():
                    update_key_copies(self._open_store(path), path)
        matched_identifiers = {identifier for _, match in matches for identifier in match.identifiers}
        unmatched_count = len(find_unmatched_identifiers(ledger, identifiers, matched_identifiers))
        return replace(report, unmatched_identifier_count=unmatched_count), copies

    def _find_unattributed_records(self, entry: ErasureEntry, queries: ErasedQueries) -> UnattributedRecords:
        if self.state_directory is None:
            return find_unattributed_records(self._list_record_stores(), entry, queries.match_records)
        template = LedgerStore(self.state_directory).ledger_path
        log = ErasureLog(self.state_directory / _UNANSWERED_DIRECTORY_NAME, template)
        known_digests = merge_entries(_list_related_entries(entry, log.read_entries())).decision_digests
        records = find_unattributed_records(self._list_record_stores(), entry, queries.match_records, known_digests)
        if records.decision_digests and not self.dry_run:
            create_private_directory(log.path.parent)
            log.append_entries(
                [ErasureEntry(identifiers=entry.identifiers).add_decisions(records.decision_digests, ())]
            )
        return records


def _list_related_entries(entry: ErasureEntry, other_entries: Sequence[ErasureEntry]) -> list[ErasureEntry]:
    """Return those `other_entries` that name one of the identifiers of `entry`."""
    identifiers = entry.identifiers | {Identifier("untyped", digest) for _, digest in entry.identifiers}
    return [other for other in other_entries if other.identifiers & identifiers]
