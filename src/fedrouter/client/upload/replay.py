"""Brings a backup of the ledger up to date, by repeating the uploads, erasures and answers that it lacks.

If every upload has the digest of its receipt, all values that ever left the firm are sums of this ledger's groups and
cells, which is all that the original guaranteed. See journal/ledger-replay.md.
"""

import logging
import os
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedrouter.client.erasure.exclusion import record_erased_texts
from fedrouter.client.erasure.stores import repeat_erasure
from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.state import Ledger, LedgerHeader
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import LogSource
from fedrouter.client.settings import AGE_STEP_MS, ReleaseSettings
from fedrouter.client.summarize.space_change import get_text_embedder
from fedrouter.client.summarize.summarizer import open_source
from fedrouter.client.upload.pass_inputs import (
    HeldPass,
    PassInputs,
    compute_held_digest,
    get_record_directory,
    load_held_pass,
    load_pass_inputs,
)
from fedrouter.client.upload.release_records import (
    ReleaseInputs,
    find_next_change,
    load_later_releases,
    restore_recorded_erasures,
)
from fedrouter.client.upload.session import LedgerSession
from fedrouter.errors import FedRouterError, InvalidLogError
from fedrouter.formats.erasure_log import ErasedSet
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
    settings: ReleaseSettings,
    summarize_again: Callable[[Ledger, LogSource, PassInputs], Summary],
) -> None:
    """Stop at the first upload that differs. `check_ledger` then refuses the ledger, which is still an old one.

    `summarize_again` must use `session.status`, which this sets to that of each lost round.
    """
    store, status = session.store, session.status
    log_path = Path(log) if isinstance(log, str | os.PathLike) else None
    directory = get_record_directory(log_path) if log_path else None
    releases = list_lost_releases(session, header := store.load_header(), directory)
    records = restore_recorded_erasures(store, header, directory)

    def replay_held_passes() -> None:
        """A pass that gives other holds is left out. It has released nothing, so only a later release can differ."""
        while directory and (held_pass := load_held_pass(directory, header := store.load_header())):
            if header.embedding_space != status.embedding_space:
                return
            source = next(_open_earlier_logs(store, log, log_config, held_pass.inputs, 0), None)
            session.status = _get_recorded_status(status, OpenRound(0, 0, status.models), held_pass.inputs)
            if not (source and _replay_held_pass(store, held_pass, source, summarize_again)):
                return

    try:
        for upload, record in releases:
            replay_held_passes()
            if upload is None:
                assert record is not None
                if not _replay_change(store, record):
                    return
                continue
            inputs = load_pass_inputs(log_path, upload.receipt.upload_digest) if log_path else None
            attempts = (
                (source, earlier_status, earlier_inputs)
                for earlier_inputs in _list_earlier_inputs(upload, inputs, settings)
                for source in _open_earlier_logs(store, log, log_config, inputs, upload.end_ms)
                for earlier_status in _list_earlier_statuses(status, upload, inputs)
            )
            for source, session.status, earlier_inputs in attempts:
                if _replay_upload(session, upload, record, source, earlier_inputs, summarize_again):
                    break
            else:
                return
            logger.warning(
                "the ledger was an old copy, and has repeated the upload of round_id=%d", upload.receipt.round_id
            )
        # The coordinator learns of an answer, or of an erasure without credentials, only with the next upload.
        # The ledger is usable without these steps: it then asks again, and applies the erasure log before a pass.
        with suppress(FedRouterError):
            replay_held_passes()
            while (record := find_next_change(store.load_header(), records)) and _replay_change(store, record):
                replay_held_passes()
    finally:
        session.status = status


def list_lost_releases(
    session: LedgerSession, header: LedgerHeader, record_directory: Path | None
) -> list[tuple[AcknowledgedUpload | None, ReleaseInputs | None]]:
    """Return nothing unless each missing sequence number has a receipt, or the record of an erasure or a resolution."""
    status, uploads = session.status, [release for release in header.releases if release.kind == "upload"]
    is_behind = header.sequence < status.ledger_sequence == session.last_known_sequence
    if not (uploads and is_behind and header.embedding_space == status.embedding_space) or status.is_ledger_restored:
        return []
    entries = session.connection.fetch_json("GET", "/v1/receipts", list[AcknowledgedUpload])
    for entry in entries:
        entry.receipt.verify(session.connection.credentials.public_key)
        is_latest = entry.receipt.upload_digest == uploads[-1].upload_digest
        if is_latest and not session.store.load_receipt(uploads[-1].sequence):
            # The next upload held this receipt, and the backup may precede it. A stored one may have an earlier key.
            session.store.save_receipt(uploads[-1].sequence, entry.receipt)
    entries = [entry for entry in entries if entry.receipt.round_id > uploads[-1].round_id]
    if records := load_later_releases(record_directory, header, status.ledger_digest) if record_directory else []:
        by_digest: dict[str | None, AcknowledgedUpload] = {entry.receipt.upload_digest: entry for entry in entries}
        releases = [(by_digest.get(record.release.upload_digest), record) for record in records]
        is_complete = all(upload or record.release.kind in ("erasure", "resolution") for upload, record in releases)
        return [*releases] if is_complete else []
    return [(entry, None) for entry in entries] if len(entries) == status.ledger_sequence - header.sequence else []


def _replay_change(store: LedgerStore, record: ReleaseInputs) -> bool:
    """Apply an erasure or the answer to a hold again. Return False if the ledger lacks the hold that was answered."""
    if record.release.kind == "erasure":
        repeat_erasure(store, record)
        return True
    ledger = store.load_ledger()
    # The digest covers the queries and models of the hold.
    if max(record.resolutions) > len(ledger.header.holds):
        return False
    for hold_id, resolution in record.resolutions.items():
        resolve_hold(ledger, hold_id, resolution)
    if ledger.header.releases[-1].ledger_digest != record.release.ledger_digest:
        return False
    store.save_ledger(ledger)
    logger.warning("the ledger was an old copy, and has repeated its lost resolution")
    return True


def _replay_held_pass(
    store: LedgerStore,
    held_pass: HeldPass,
    source: LogSource,
    summarize_again: Callable[[Ledger, LogSource, PassInputs], Summary],
) -> bool:
    """Commit the pass if it holds the same queries and has nothing to release, and return whether it did."""
    hold_count = len(store.load_header().holds)

    def hold_rows(ledger: Ledger) -> bool:
        try:
            summarize_again(ledger, source, held_pass.inputs)
        except InvalidLogError as error:
            return error.code == "too_few_queries" and compute_held_digest(ledger, hold_count) == held_pass.held_digest
        return False

    ledger, is_repeated = store.run_pass(hold_rows)
    if is_repeated:
        record_erased_texts(ledger, source)
        store.save_ledger(ledger)
    return is_repeated


def _list_earlier_inputs(
    upload: AcknowledgedUpload, inputs: PassInputs | None, settings: ReleaseSettings
) -> list[PassInputs]:
    """Without a recorded time, try one for each age limit that a pass during the round can have had."""
    if (inputs and inputs.start_ms) or settings.max_age_days is None:
        return [inputs or PassInputs({})]
    # A round's ID is at least the time at which it opened.
    end_ms = min(upload.end_ms, get_time_ms())
    times_ms = [*range(min(upload.receipt.round_id, end_ms), end_ms, AGE_STEP_MS), end_ms, None]
    return [replace(inputs or PassInputs({}), start_ms=time_ms) for time_ms in times_ms]


def _list_earlier_statuses(
    status: FederationStatus, upload: AcknowledgedUpload, inputs: PassInputs | None
) -> list[FederationStatus]:
    """Return the recorded status of `upload`, or else one for each table that was in force during its round."""
    status = _get_recorded_status(status, OpenRound(upload.receipt.round_id, upload.end_ms, upload.models), inputs)
    if inputs and inputs.start_ms:
        return [status]
    return [replace(status, table_version=version) for version in (upload.table_version, *upload.later_table_versions)]


def _get_recorded_status(
    status: FederationStatus, open_round: OpenRound, inputs: PassInputs | None
) -> FederationStatus:
    open_round = replace(open_round, models=(inputs and inputs.models) or open_round.models)
    status = replace(status, open_round=open_round, table_digest=None)
    if not (inputs and inputs.start_ms):
        return status
    periods = inputs.discarded_periods
    return replace(status, table_version=inputs.table_version, discarded_periods=periods, tasks=inputs.tasks)


def _open_earlier_logs(
    store: LedgerStore, log: PathLike | LogSource, log_config: PathLike | None, inputs: PassInputs | None, end_ms: int
) -> Iterator[LogSource]:
    """Yield what the log may have been at a pass before `end_ms`: its files at their recorded sizes, or all of it."""
    # Imported on use, as in `open_source`.
    from fedrouter.client.logs import FileLog

    header = store.load_header()
    precedes_erasure = any(entry not in header.erasures for entry in store.erasure_log.read_entries())
    log_path = Path(log) if isinstance(log, str | os.PathLike) else None
    for limited_path in dict.fromkeys([log_path, None]):
        source = open_source(log, log_config, store)
        if source is not log and isinstance(source, FileLog):
            source.erased_set = ErasedSet(header.erasures)
            if limited_path and inputs:
                source.limit_files(partial(inputs.get_file_size, limited_path), inputs.key_ids)
            elif limited_path:
                # A read-only log has no record. Its files from before the round's end may then be the right ones.
                source.limit_files(lambda path: sys.maxsize * (1000 * path.stat().st_mtime <= end_ms))
        # The pass would send the erased texts to a hosted embedder.
        if not (precedes_erasure and (embedder := get_text_embedder(source)) and embedder.provider):
            yield source


def _replay_upload(
    session: LedgerSession,
    upload: AcknowledgedUpload,
    record: ReleaseInputs | None,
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
    fields = {"ledger_digest": record.release.ledger_digest} if record else fields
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
