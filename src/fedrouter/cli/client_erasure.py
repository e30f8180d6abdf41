"""The part of `fedrouter client erase` that joins the ledger with the files of routing nodes."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.client.erasure.erase import Identifiers, hash_identifiers
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.ledger.retirement import find_unknown_hashes
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import NotFoundError
from fedrouter.formats.identifiers import IdentifierKind, hash_identifier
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

    def find_erased_hashes(row: erasure.FeedbackRow) -> set[int]:
        values: dict[IdentifierKind, str | None] = {
            "query_id": row.query_id,
            "client": row.client,
            "matter": row.matter,
        }
        return {hash_identifier(kind, value) for kind, value in values.items() if value} & erased_hashes

    def decode_embedding(row: erasure.FeedbackRow) -> NDArray[np.float32]:
        return np.frombuffer(row.embedding, np.float32)[None].copy()

    def is_erased(row: erasure.FeedbackRow) -> bool:
        return bool(find_erased_hashes(row) or queries.match_embeddings(decode_embedding(row))[0])

    for directory in data_directories:
        for *_, row in erasure.read_feedback_rows(directory):
            if row_hashes := find_erased_hashes(row):
                unmatched_hashes -= row_hashes
                queries.add_embeddings(decode_embedding(row))
    for path in blend_paths:
        report.blend_row_count += erasure.erase_blend_rows(path, queries.match_embeddings, dry_run)
    for directory in data_directories:
        report.audit_record_count += erasure.erase_audit_queries(directory, queries.match_embeddings, dry_run)
        report.served_blend_count += erasure.erase_served_blends(directory, queries.match_embeddings, dry_run)
    # Last, because only these rows link a query that the ledger has not read to its identifiers.
    for directory in data_directories:
        report.feedback_row_count += erasure.erase_feedback_rows(directory, is_erased, dry_run)
    return report, len(unmatched_hashes)
