"""The part of `fedrouter client erase` that joins the ledger with the files of routing nodes and gateways."""

import contextlib
import functools
import sys
from collections.abc import Callable, Sequence, Set
from dataclasses import replace
from pathlib import Path

import msgspec
import typer

from fedrouter.client.erasure.erase import Identifiers, find_unmatched_identifiers, hash_identifiers
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.erasure.pending_erasures import find_pending_decisions
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import ConflictError, NotFoundError
from fedrouter.formats.files import BLEND_FILE_NAME
from fedrouter.formats.identifiers import IdentifierKind, hash_label_entries
from fedrouter.integrations.usage.store import OVERHEAD_SUFFIX, erase_usage, find_usage_record
from fedrouter.router import erasure
from fedrouter.router.audit.attempts import find_other_attempts
from fedrouter.router.audit.label_lists import find_label_lists


class CopyReport(msgspec.Struct):
    """`served_blend_count` counts the blends that nodes had stored for replay.

    The first two counts include the unattributed records only if those are erased.
    """

    feedback_row_count: int = 0
    audit_record_count: int = 0
    unattributed_feedback_row_count: int = 0
    unattributed_audit_record_count: int = 0
    unattributed_decision_ids: list[str] = []
    usage_record_count: int = 0
    served_blend_count: int = 0
    blend_row_count: int = 0


def list_blend_paths(state_directory: Path | None, blend_paths: Sequence[Path]) -> list[Path]:
    """Add the blend that `client run` keeps in the state directory."""
    own_paths = state_directory.glob(BLEND_FILE_NAME) if state_directory else ()
    return list({path.resolve(): path for path in (*own_paths, *blend_paths)}.values())


def check_data_directories(data_directories: Sequence[Path]) -> None:
    for directory in data_directories:
        if not any((directory / name).is_dir() for name in ("tables", "audit", "feedback")):
            raise NotFoundError(f"data_directory={str(directory)!r} holds no files of a routing node")


def list_other_attempts(data_directory: Path, query_ids: Sequence[str]) -> list[str]:
    """A gateway's or plug-in's reply names only one decision of its request."""
    read_graded_ids = functools.cache(erasure.read_feedback_ids)

    @functools.cache
    def has_answer(decision_id: str) -> bool:
        with contextlib.suppress(NotFoundError):
            records = (find_usage_record(data_directory, decision_id + suffix) for suffix in ("", "-all"))
            if any(record and not record.model.endswith(OVERHEAD_SUFFIX) for record in records):
                return True
        return decision_id in read_graded_ids(data_directory)

    return find_other_attempts(data_directory, query_ids, has_answer)


def find_erased_decisions(identifiers: Identifiers, data_directories: Sequence[Path]) -> dict[Path, set[int]]:
    """Return the hashes of the decision IDs that each node attributes to `identifiers`.

    The ledger may have released such a decision before a grade labeled it, and the erasure deletes that grade.
    """
    hashes, kinds = hash_identifiers(identifiers), _list_kinds(identifiers)
    hashes |= _find_label_lists(data_directories, hashes, dry_run=True)
    return {
        directory: find_pending_decisions(directory, hashes).union(
            erasure.find_decision_hashes(directory, hashes, kinds)
        )
        for directory in data_directories
    }


def erase_copies(
    state_directory: Path | None,
    identifiers: Identifiers,
    data_directories: Sequence[Path],
    blend_paths: Sequence[Path],
    unattributed: str | None,
    dry_run: bool,
    decision_hashes: Set[int] = frozenset(),
    erase_decisions: Callable[[Set[int]], None] | None = None,
) -> tuple[CopyReport, int]:
    """Remove the records of `identifiers` from the given nodes and blends.

    `unattributed` is "erase", "keep", or None to ask. Also return the number of `identifiers` that no record has.
    `erase_decisions` gets the ID hashes of the unattributed decisions before their records are erased.
    """
    ledger, new_hashes, kinds = Ledger(), hash_identifiers(identifiers), _list_kinds(identifiers)
    new_hashes |= _find_label_lists(data_directories, new_hashes, dry_run)
    if state_directory:
        with (store := LedgerStore(state_directory)).hold_lock():
            ledger = store.load_ledger()
    queries = ErasedQueries(ledger, new_hashes)
    has_match = find_unmatched_identifiers(ledger, identifiers) != find_unmatched_identifiers(Ledger(), identifiers)
    for directory in data_directories:
        for embeddings in erasure.read_erased_embeddings(directory, new_hashes, kinds):
            queries.add_embeddings(embeddings)
            has_match = True
    # The records of an earlier erasure stay, because its repeat needs their decision IDs and embeddings.
    hashes = frozenset(new_hashes)
    request = erasure.ErasureRequest(hashes, queries.match_embeddings, kinds, unattributed == "erase", has_match)
    if unattributed == "erase" or (unattributed is None and not dry_run):
        preview = erasure.erase_node_records(data_directories, request, dry_run=True)
        if unattributed is None and preview.unattributed_decision_ids:
            request = replace(request, erase_unattributed=_ask_user(preview))
        if request.erase_unattributed and preview.unattributed_hashes and erase_decisions:
            erase_decisions(preview.unattributed_hashes)
    matched_hashes: set[int] = set()

    def is_usage_erased(client: str | None, matter: str | None) -> bool:
        labels = {"client": client, "matter": matter}
        record_hashes = hashes & hash_identifiers({kind: [labels.get(kind) or ""] for kind in kinds})
        matched_hashes.update(record_hashes)
        return bool(record_hashes)

    # A blend's row from the firm's own log can have only the ID of a decision whose label a node has.
    blend_request = replace(request, hashes=hashes.union(decision_hashes - {0}, ledger.header.list_erased_hashes()))
    counts = {
        "blend_row_count": sum(erasure.erase_blend_rows(path, blend_request, dry_run) for path in blend_paths),
        "served_blend_count": sum(
            erasure.erase_served_blends(path, blend_request, dry_run) for path in data_directories
        ),
    }
    # After the blends, because only these records link a query that the ledger has not read to its identifiers.
    node_fields = msgspec.structs.asdict(erasure.erase_node_records(data_directories, request, dry_run))
    matched_hashes |= node_fields.pop("matched_hashes")
    # The nodes now know the erased hashes, so no later usage record can bring a label back.
    id_hashes = hash_identifiers({"query_id": identifiers.get("query_id", ())})
    counts["usage_record_count"] = sum(
        erase_usage(path, is_usage_erased, dry_run, id_hashes) for path in data_directories
    )
    return msgspec.convert(node_fields | counts, CopyReport), len(
        find_unmatched_identifiers(ledger, identifiers, matched_hashes)
    )


def _list_kinds(identifiers: Identifiers) -> frozenset[IdentifierKind]:
    return frozenset(filter(identifiers.get, identifiers))


def _find_label_lists(data_directories: Sequence[Path], hashes: set[int], dry_run: bool) -> set[int]:
    """Return the hashes of labels such as `Acme; Beta` that list one of `hashes`. A node hashes them whole.

    Without `dry_run`, this commits the spooled usage records, which would otherwise lose their labels uncounted.
    """
    pairs: set[tuple[str | None, str | None]] = set()

    def record_labels(client: str | None, matter: str | None) -> bool:
        pairs.add((client, matter))
        return False

    for directory in data_directories:
        pairs.update(erasure.read_feedback_labels(directory))
        erase_usage(directory, record_labels, dry_run)
    lists = [hash_label_entries("client", client) for client, _ in pairs]
    lists += [hash_label_entries("matter", matter) for _, matter in pairs]
    audited_hashes = (find_label_lists(directory, hashes) for directory in data_directories)
    return {entries[0] for entries in lists if not hashes.isdisjoint(entries)}.union(*audited_hashes)


def _ask_user(preview: erasure.NodeErasureReport) -> bool:
    """Return whether to erase the unattributed records. Without a terminal, raise ConflictError."""
    description = (
        f"{preview.unattributed_feedback_row_count} feedback rows and {preview.unattributed_audit_record_count} audit "
        "records hold the same query as an erased row, but no label says whose they are; the first decision_id is "
        f"{preview.unattributed_decision_ids[0]}"
    )
    if not sys.stdin.isatty():
        raise ConflictError(
            f"{description}. No node or blend was changed. Repeat the command with --unattributed erase or "
            "--unattributed keep; --dry-run lists more of the decisions",
            "unattributed_records",
        )
    return typer.confirm(f"{description}. Erase them too?", default=None, err=True)
