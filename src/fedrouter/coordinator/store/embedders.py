"""The federation's embedder and its files, which members download by digest."""

from contextlib import suppress

from sqlalchemy import insert, select

from fedrouter.coordinator.store.change_log import log_commands
from fedrouter.coordinator.store.federation import get_status
from fedrouter.coordinator.store.rounds import check_rounds_finished
from fedrouter.coordinator.store.schema import embedder_files
from fedrouter.coordinator.store.tables import (
    find_table_record,
    has_earlier_filter,
    read_table_data,
    republish_latest_table,
)
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Transaction, procedure
from fedrouter.errors import InputTooLargeError, InvalidTableError, NotFoundError, SignatureError
from fedrouter.formats.admin_messages import FederationReport, NewEmbeddingSpace, Request
from fedrouter.formats.commands import SetEmbedder
from fedrouter.formats.signatures import compute_digest

# SQLite and PostgreSQL limit a value to 1 GB, and PostgreSQL's text format doubles it.
MAX_FILE_SIZE = 500_000_000


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def store_embedder_file(transaction: Transaction, content: bytes) -> None:
    if len(content) > MAX_FILE_SIZE:
        raise InputTooLargeError(f"an embedder file has size={len(content)} bytes, expected <= {MAX_FILE_SIZE}")
    if not _has_file(transaction, digest := compute_digest(content)):
        transaction.execute(insert(embedder_files).values(digest=digest, content=content))


@procedure("read", LONG_TIMEOUT_SECONDS)
def read_embedder_file(transaction: Transaction, digest: str) -> bytes:
    content = transaction.execute(select(embedder_files.c.content).filter_by(digest=digest)).scalar()
    if content is None:
        raise NotFoundError(
            "no embedder file has the digest in the URL; after a restore, `fedrouter admin recover` returns lost files"
        )
    return bytes(content)


@procedure("exclusive")
def change_embedder(transaction: Transaction, request: NewEmbeddingSpace) -> FederationReport:
    """Collect the next rounds in another embedding space. The current table stays in force until one publishes."""
    check_rounds_finished(transaction)
    if request.embedder is not None:
        request.embedding_space.check_match(request.embedder.embedding_space, "the embedder")
        for file in request.embedder.files:
            if not _has_file(transaction, file.digest):
                raise NotFoundError(f"the embedder's file={file.name!r} has not been uploaded")
    log_commands(transaction, [SetEmbedder(request)])
    return get_status(transaction, Request())


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def publish_filtered_table(transaction: Transaction) -> None:
    """Give an unfiltered table the allowlist without waiting for a round, to which its feedback could not count."""
    with suppress(InvalidTableError, SignatureError):  # A round replaces a damaged table.
        latest = find_table_record(transaction)
        if latest and has_earlier_filter(transaction, read_table_data(transaction, latest.version).header):
            republish_latest_table(transaction, "name filter")


def _has_file(transaction: Transaction, digest: str) -> bool:
    return transaction.execute(select(embedder_files.c.digest).filter_by(digest=digest)).first() is not None
