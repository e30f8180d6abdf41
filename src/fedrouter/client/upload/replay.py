"""Brings a backup of the ledger up to date, by computing the uploads that it lacks again.

If every one has the digest of its receipt, all values that ever left the firm are sums of this ledger's groups and
cells, which is all that the original guaranteed. See journal/ledger-replay.md.
"""

import logging
import os
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedrouter.client.erasure.exclusion import record_erased_texts
from fedrouter.client.ledger.state import Ledger, LedgerHeader
from fedrouter.client.log_source import LogSource
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.client.upload.pass_inputs import PassInputs, load_pass_inputs
from fedrouter.client.upload.session import LedgerSession
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import PathLike
from fedrouter.formats.messages import AcknowledgedUpload, FederationStatus, OpenRound
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary

logger = logging.getLogger(__name__)


def replay_lost_uploads(
    session: LedgerSession,
    log: PathLike | LogSource,
    log_config: PathLike | None,
    summarize_again: Callable[[Ledger, LogSource, PassInputs], Summary],
) -> None:
    """Stop at the first upload that differs. `check_ledger` then refuses the ledger, which is still an old one.

    `summarize_again` must use `session.status`, which this sets to that of each lost round.
    """
    status = session.status
    try:
        for upload in list_lost_uploads(session, session.store.load_header()):
            digest = upload.receipt.upload_digest
            inputs = load_pass_inputs(Path(log), digest) if isinstance(log, str | os.PathLike) else None
            sources = _open_earlier_logs(session, log, log_config, upload, inputs)
            statuses = _list_earlier_statuses(status, upload, inputs)
            for source, session.status in ((source, earlier) for source in sources for earlier in statuses):
                if _replay_upload(session, upload, source, inputs or PassInputs({}), summarize_again):
                    break
            else:
                return
            logger.warning(
                "the ledger was an old copy, and has repeated the upload of round_id=%d", upload.receipt.round_id
            )
    finally:
        session.status = status


def list_lost_uploads(session: LedgerSession, header: LedgerHeader) -> list[AcknowledgedUpload]:
    """Return nothing unless each missing sequence number has a receipt. Any other may be an erasure."""
    status, uploads = session.status, [release for release in header.releases if release.kind == "upload"]
    is_behind = header.sequence < status.ledger_sequence == session.last_known_sequence
    if not (uploads and is_behind and header.embedding_space == status.embedding_space) or status.is_ledger_restored:
        return []
    entries = session.connection.fetch_json("GET", "/v1/receipts", list[AcknowledgedUpload])
    for entry in entries:
        entry.receipt.verify(session.connection.credentials.public_key)
        if entry.receipt.upload_digest == uploads[-1].upload_digest:
            # The next upload held this receipt, and the backup may precede it.
            session.store.save_receipt(uploads[-1].sequence, entry.receipt)
    entries = [entry for entry in entries if entry.receipt.round_id > uploads[-1].round_id]
    return entries if len(entries) == status.ledger_sequence - header.sequence else []


def _list_earlier_statuses(
    status: FederationStatus, upload: AcknowledgedUpload, inputs: PassInputs | None
) -> list[FederationStatus]:
    """Return the recorded status of `upload`, or else one for each table that was in force during its round."""
    open_round = OpenRound(upload.receipt.round_id, upload.end_ms, (inputs and inputs.models) or upload.models)
    status = replace(status, open_round=open_round, table_digest=None)
    if inputs and inputs.start_ms:
        periods = inputs.discarded_periods
        return [replace(status, table_version=inputs.table_version, discarded_periods=periods, tasks=inputs.tasks)]
    return [replace(status, table_version=version) for version in (upload.table_version, *upload.later_table_versions)]


def _open_earlier_logs(
    session: LedgerSession,
    log: PathLike | LogSource,
    log_config: PathLike | None,
    upload: AcknowledgedUpload,
    inputs: PassInputs | None,
) -> Iterator[LogSource]:
    """Yield what the log may have been at `upload`: its files at their recorded sizes, or all of it."""
    if isinstance(log, str | os.PathLike):
        # Imported on use, as in `open_source`.
        from fedrouter.client.logs.firm_log import open_filtered_log

        source = open_filtered_log(log, log_config, session.store, session.store.load_header())
        if inputs:
            source.limit_files(partial(inputs.get_file_size, Path(log)), inputs.key_ids)
        else:
            # A read-only log has no record. Its files from before the round's end may then be the right ones.
            source.limit_files(lambda path: sys.maxsize * (1000 * path.stat().st_mtime <= upload.end_ms))
        yield source
    yield open_source(log, log_config, session.store)


def _replay_upload(
    session: LedgerSession,
    upload: AcknowledgedUpload,
    source: LogSource,
    inputs: PassInputs,
    summarize_again: Callable[[Ledger, LogSource, PassInputs], Summary],
) -> bool:
    """Commit the pass if it gives the bytes of `upload`, and return whether it did."""
    store, status, receipt = session.store, session.status, upload.receipt
    try:
        ledger, content = store.run_pass(lambda ledger: summarize_again(ledger, source, inputs).to_bytes())
    except InvalidLogError:
        return False
    if compute_digest(content) != receipt.upload_digest:
        return False
    fields = {"ledger_digest": status.ledger_digest} if ledger.header.sequence + 1 == status.ledger_sequence else {}
    release = ledger.header.append_release(
        "upload",
        round_id=receipt.round_id,
        upload_digest=receipt.upload_digest,
        time_ms=inputs.end_ms or min(upload.end_ms, get_time_ms()),
        **fields,
    )
    record_erased_texts(ledger, source)
    store.save_ledger(ledger)
    store.save_upload(release.sequence, content)
    store.save_receipt(release.sequence, receipt)
    return True
