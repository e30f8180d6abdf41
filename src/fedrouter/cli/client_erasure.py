"""The part of `fedrouter client erase` that joins the ledger with the files of routing nodes."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from fedrouter.client.erasure.erase import Identifiers, hash_identifiers
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.ledger.retirement import find_unknown_hashes
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import NotFoundError
from fedrouter.router import erasure


class CopyReport(msgspec.Struct):
    """`served_blend_count` counts the blends that nodes had stored for replay."""

    feedback_row_count: int = 0
    audit_record_count: int = 0
    served_blend_count: int = 0
    blend_row_count: int = 0


def check_data_directories(data_directories: Sequence[Path]) -> None:
    for directory in data_directories:
        if not any((directory / name).is_dir() for name in ("tables", "audit", "feedback")):
            raise NotFoundError(f"data_directory={str(directory)!r} holds no files of a routing node")


def erase_copies(
    state_directory: Path,
    identifiers: Identifiers,
    data_directories: Sequence[Path],
    blend_paths: Sequence[Path],
    dry_run: bool,
) -> tuple[CopyReport, int]:
    """Remove the queries with `identifiers`, and those of all earlier erasures, from the given nodes and blends.

    Also return the number of `identifiers` that neither the ledger nor a feedback row has.
    """
    store, report = LedgerStore(state_directory), CopyReport()
    with store.hold_lock():
        ledger = store.load_ledger()
    erased_hashes = {*ledger.header.erased_hashes, *hash_identifiers(identifiers)}
    unmatched_hashes = find_unknown_hashes(ledger, hash_identifiers(identifiers))
    queries = ErasedQueries(ledger, erased_hashes)

    for directory in data_directories:
        for embeddings in erasure.read_erased_embeddings(directory, erased_hashes):
            queries.add_embeddings(embeddings)
    request = erasure.ErasureRequest(frozenset(erased_hashes), queries.match_embeddings, erase_unattributed=True)
    for path in blend_paths:
        report.blend_row_count += erasure.erase_blend_rows(path, request, dry_run)
    for directory in data_directories:
        report.served_blend_count += erasure.erase_served_blends(directory, request, dry_run)
    node_report = erasure.erase_node_records(data_directories, request, dry_run)
    report.feedback_row_count, report.audit_record_count = (
        node_report.feedback_row_count,
        node_report.audit_record_count,
    )
    unmatched_hashes -= node_report.matched_hashes
    return report, len(unmatched_hashes)
