"""Uploads a log to the open round, exactly once.

The order makes a kill at any point safe: commit the ledger, write the exact bytes, compare and set the sequence
number at the coordinator, send, then store the verified receipt. A later run resumes at the first missing step.
"""

import os
import shlex
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec

from fedrouter.client.erasure.log_location import record_log_location
from fedrouter.client.ledger.discarded_rows import Periods
from fedrouter.client.ledger.state import Ledger, LedgerHeader, Release
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import FileLogSource, LogSource, set_default_embedder
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.segments import is_log_unchanged
from fedrouter.client.summarize.space_change import follow_embedding_space
from fedrouter.client.summarize.summarizer import (
    DEFAULT_SETTINGS,
    ReleaseStatistics,
    create_summary,
    get_excluded_hashes,
    open_source,
    update_ledger,
)
from fedrouter.client.upload.pass_inputs import (
    HeldPass,
    PassInputs,
    compute_held_digest,
    create_pass_inputs,
    save_held_pass,
    save_pass_inputs,
)
from fedrouter.client.upload.release_records import is_log_read_only, save_release_inputs
from fedrouter.client.upload.replay import replay_lost_uploads
from fedrouter.client.upload.session import LedgerSession, fetch_status, fetch_table, open_session
from fedrouter.client.upload.trusted_key import TrustedKey
from fedrouter.client.vocabulary.stored_vectors import find_new_party_words
from fedrouter.errors import ConflictError, InvalidLogError, InvalidSummaryError, RetryLaterError, SignatureError
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.embedder import adds_default_allowlist
from fedrouter.formats.federation import get_time_ms
from fedrouter.formats.files import PathLike
from fedrouter.formats.messages import RepeatedUpload
from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import DEFAULT_RETRY_SECONDS, CoordinatorConnection

# A round that closed, or an earlier attempt that arrived after all, makes the client look at the status again.
_STALE_STATUS_CODES = ("round_closed", "upload_conflict")
_MAX_ATTEMPT_COUNT = 3


@dataclass(frozen=True)
class PreparedUpload:
    """Bytes that the ledger has recorded. `statistics` is None if an earlier run prepared them.

    `repeated_receipt` is the summary's `latest_receipt`, if that upload had the same content.
    """

    round_id: int
    sequence: int
    content: bytes = field(repr=False)
    statistics: ReleaseStatistics | None = None
    repeated_receipt: Receipt | None = None

    @property
    def digest(self) -> str:
        return compute_digest(self.content)

    @property
    def path(self) -> str:
        """The target of the request."""
        return f"/v1/rounds/{self.round_id}/upload"


class UploadResult(msgspec.Struct, frozen=True):
    """`was_sent` is false if the coordinator had already acknowledged an earlier run's upload."""

    round_id: int
    receipt: Receipt
    was_sent: bool
    statistics: ReleaseStatistics | None = None


def upload_log(
    log: PathLike | LogSource,
    credentials: Credentials | CoordinatorConnection,
    state_directory: PathLike,
    *,
    log_config: PathLike | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
    approved_digest: str | None = None,
    retry_seconds: float = DEFAULT_RETRY_SECONDS,
    store_url: str | None = None,
    prepare_blend: bool = False,
) -> UploadResult:
    """Take part in the open round. An upload that misses its round moves on to the next one if that is open.

    With `approved_digest`, the `content_digest` of a preview, other content is refused. Raises RetryLaterError if no
    round is open or the outcome is unknown; calling again is always safe. With `store_url`, the ledger is in that
    shared firm store before anything is sent, and a lost or old `state_directory` continues from it.
    `credentials` may be an open connection. With `prepare_blend`, a pass over the whole log fills the blend's sample.
    """
    with (
        credentials.use_retry_time(retry_seconds)
        if isinstance(credentials, CoordinatorConnection)
        else CoordinatorConnection(credentials, retry_seconds) as connection,
        open_session(connection, state_directory, store_url) as session,
    ):
        catch_up_ledger(session, log, log_config, settings)
        source = open_source(log, log_config, session.store)
        record_log_location(session.store, log, log_config)
        if isinstance(source, FileLogSource):
            source.fills_sample = prepare_blend
        for _ in range(_MAX_ATTEMPT_COUNT):
            header = session.load_current_header()
            is_recovered = _recover_receipt(session, header)
            receipt, open_round = session.status.latest_receipt, session.status.open_round
            if receipt and (receipt.round_id == open_round.round_id if open_round else is_recovered):
                _verify_receipt(receipt, connection.credentials, session.store, receipt.round_id, receipt.upload_digest)
                return UploadResult(receipt.round_id, receipt, was_sent=False)
            prepared = _prepare_upload(session, header, log, source, settings, approved_digest)
            try:
                receipt = send_upload(prepared, connection, state_directory)
            except ConflictError as error:
                if error.code not in _STALE_STATUS_CODES:
                    raise
                session.status = fetch_status(connection)
            else:
                return UploadResult(receipt.round_id, receipt, was_sent=True, statistics=prepared.statistics)
    raise RetryLaterError(f"{_MAX_ATTEMPT_COUNT} rounds in a row closed before the upload arrived", "round_closed")


def prepare_upload(
    log: PathLike | LogSource,
    connection: CoordinatorConnection,
    state_directory: PathLike,
    *,
    log_config: PathLike | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
) -> PreparedUpload:
    """Do every step of `upload_log` that precedes the first byte. In one round it returns the same bytes again."""
    with open_session(connection, state_directory) as session:
        catch_up_ledger(session, log, log_config, settings)
        header = session.load_current_header()
        _recover_receipt(session, header)
        record_log_location(session.store, log, log_config)
        return _prepare_upload(session, header, log, open_source(log, log_config, session.store), settings, None)


def send_upload(prepared: PreparedUpload, connection: CoordinatorConnection, state_directory: PathLike) -> Receipt:
    """Send with retries, and keep the verified receipt. Raises ConflictError with code `round_closed` if late."""
    store, receipt = LedgerStore(state_directory), None
    if prepared.repeated_receipt:
        request = RepeatedUpload(prepared.sequence, prepared.repeated_receipt, prepared.digest)
        try:
            receipt = connection.fetch_json("POST", prepared.path, Receipt, request)
        except ConflictError as error:
            if error.code != "upload_missing":
                raise
    receipt = receipt or connection.fetch_json("PUT", prepared.path, Receipt, prepared.content)
    _verify_receipt(receipt, connection.credentials, store, prepared.round_id, prepared.digest)
    store.save_receipt(prepared.sequence, receipt)
    return receipt


def compute_content_digest(summary: Summary) -> str:
    """Return the digest of everything in `summary` but its round, sequence number and receipt."""
    return compute_digest(replace(summary, round_id=0, ledger_sequence=0, latest_receipt=None).to_bytes())


def apply_federation_floors(session: LedgerSession, settings: ReleaseSettings) -> ReleaseSettings:
    """The coordinator may raise the floors, never lower them."""
    return replace(
        settings,
        min_centroid_size=max(settings.min_centroid_size, session.status.min_centroid_size),
        min_cell_size=max(settings.min_cell_size, session.status.min_cell_size),
    )


def load_pending_upload(
    session: LedgerSession, header: LedgerHeader, source: LogSource, settings: ReleaseSettings
) -> PreparedUpload | None:
    """Return the bytes that an earlier run prepared for the open round, unless they may no longer be sent."""
    open_round = session.status.open_round
    release = header.releases[-1] if header.releases else None
    if not (open_round and release and release.round_id == open_round.round_id):
        return None
    path = session.store.get_upload_path(release.sequence)
    content = path.read_bytes() if path.exists() else b""
    if (compute_digest(content), _compute_exclusion_digest(source, settings)) != (
        release.upload_digest,
        release.exclusion_digest,
    ):
        return None
    # A changed log or log config can give a row of those bytes an excluded or erased identifier, or name a new party.
    set_default_embedder(source, session.status.embedder, session.connection.fetch_file)
    if not is_log_unchanged(header, source, open_round.models, session.status.embedding_space) and (
        header.has_exclusions or header.erasures or len(find_new_party_words(header, source))
    ):
        return None
    try:
        Summary.from_bytes(content).validate(settings.min_centroid_size, settings.min_cell_size)
    except InvalidSummaryError:
        return None
    return PreparedUpload(release.round_id, release.sequence, content)


def create_round_summary(
    session: LedgerSession,
    ledger: Ledger,
    source: LogSource,
    settings: ReleaseSettings,
    now_ms: int | None = None,
    accepted_table_digest: str | None = None,
) -> tuple[Summary, ReleaseStatistics]:
    """Update `ledger` in memory and return the summary for the open round, or with round_id=0 if none is open."""
    status, open_round = session.status, session.status.open_round
    firm_id, pool = session.connection.credentials.name, (open_round or status).models
    set_default_embedder(source, status.embedder, session.connection.fetch_file)
    if settings.rounds_max_age is None:
        settings = replace(settings, rounds_max_age=is_log_read_only(session.store))
    ledger.disclosed_sequence = session.find_disclosed_sequence(ledger.header)
    periods = Periods(status.table_version or INITIAL_PERIOD, status.discarded_periods)
    follow_embedding_space(ledger, source, pool, status.embedding_space, settings, periods)
    table = fetch_table(session.connection, status, session.store.directory, accepted_digest=accepted_table_digest)
    summary, statistics = create_summary(
        ledger, source, firm_id, pool, status.embedding_space, settings, table, periods, status.tasks, now_ms
    )
    round_id = open_round.round_id if open_round else 0
    receipt = session.find_latest_receipt(ledger.header)
    return replace(summary, round_id=round_id, latest_receipt=receipt), statistics


def catch_up_ledger(
    session: LedgerSession, log: PathLike | LogSource, log_config: PathLike | None, settings: ReleaseSettings
) -> None:
    """Repeat what a restored backup lacks, as far as that is possible. `check_ledger` refuses one that stays behind."""

    def summarize_again(ledger: Ledger, source: LogSource, inputs: PassInputs) -> Summary:
        limits = msgspec.structs.asdict(inputs.limits) if inputs.limits else {}
        if limits:
            # The log was writable at that pass.
            limits["rounds_max_age"] = bool(settings.rounds_max_age)
        earlier_settings = replace(apply_federation_floors(session, settings), **limits)
        summary, _ = create_round_summary(
            session, ledger, source, earlier_settings, inputs.start_ms, inputs.table_digest
        )
        return replace(summary, latest_receipt=inputs.latest_receipt or summary.latest_receipt)

    replay_lost_uploads(session, log, log_config, settings, summarize_again)


def _prepare_upload(
    session: LedgerSession,
    header: LedgerHeader,
    log: PathLike | LogSource,
    source: LogSource,
    settings: ReleaseSettings,
    approved_digest: str | None,
) -> PreparedUpload:
    if session.status.open_round is None:
        raise RetryLaterError(_describe_closed_round(session, header), "no_open_round")
    settings = apply_federation_floors(session, settings)
    if prepared := load_pending_upload(session, header, source, settings):
        _check_approval(Summary.from_bytes(prepared.content), approved_digest)
    else:
        if approved_digest is None:
            _check_embedder_consent(session, header, settings)
        header, prepared = _commit_upload(session, header, log, source, settings, approved_digest)
    session.advance_ledger(header)
    receipt, content_digest = session.find_latest_receipt(header), header.releases[-1].content_digest
    digests = {release.upload_digest for release in header.releases[:-1] if release.content_digest == content_digest}
    return replace(prepared, repeated_receipt=receipt if receipt and receipt.upload_digest in digests else None)


def _commit_upload(
    session: LedgerSession,
    old_header: LedgerHeader,
    log: PathLike | LogSource,
    source: LogSource,
    settings: ReleaseSettings,
    approved_digest: str | None,
) -> tuple[LedgerHeader, PreparedUpload]:
    """Run a pass, and store the ledger, the upload's bytes and the records from which a backup repeats the pass."""
    store, now_ms, held_digest = session.store, get_time_ms(), ""
    # No backup can repeat a first upload, and a shared store needs no backup.
    is_repeatable = old_header.sequence > 0 and not store.is_shared
    log_path = Path(log) if is_repeatable and isinstance(log, str | os.PathLike) else None

    def prepare_bytes(ledger: Ledger) -> tuple[LedgerHeader, PreparedUpload]:
        nonlocal held_digest
        try:
            summary, statistics = create_round_summary(session, ledger, source, settings, now_ms)
        except InvalidLogError:
            held_digest = compute_held_digest(ledger, len(old_header.holds))
            raise
        _check_approval(summary, approved_digest)
        upload = PreparedUpload(summary.round_id, summary.ledger_sequence, summary.to_bytes(), statistics)
        ledger.header.append_release(
            "upload",
            round_id=upload.round_id,
            upload_digest=upload.digest,
            content_digest=compute_content_digest(summary),
            exclusion_digest=_compute_exclusion_digest(source, settings),
        )
        return ledger.header, upload

    try:
        header, prepared = update_ledger(store, source, prepare_bytes)
    except InvalidLogError:
        if log_path and len(store.load_header().holds) > len(old_header.holds):
            inputs = create_pass_inputs(log_path, source, now_ms, get_time_ms(), session.status, settings)
            save_held_pass(log_path, old_header, HeldPass(inputs, held_digest))
        raise
    store.save_upload(prepared.sequence, prepared.content)
    if log_path:
        inputs = create_pass_inputs(log_path, source, now_ms, header.releases[-1].time_ms, session.status, settings)
        inputs = msgspec.structs.replace(inputs, latest_receipt=session.find_latest_receipt(old_header))
        save_pass_inputs(log_path, prepared.digest, inputs)
        save_release_inputs(store, header)
    return header, prepared


def _recover_receipt(session: LedgerSession, header: LedgerHeader) -> bool:
    """Store the receipt of an upload whose acknowledgement was lost. Return whether there was one."""
    release: Release | None = session.find_acknowledged_release(header)
    receipt = session.status.latest_receipt
    if not (release and receipt) or session.store.load_receipt(release.sequence):
        return False
    _verify_receipt(receipt, session.connection.credentials, session.store, release.round_id, release.upload_digest)
    session.store.save_receipt(release.sequence, receipt)
    return True


def _verify_receipt(
    receipt: Receipt, credentials: Credentials, store: LedgerStore, round_id: int, upload_digest: str | None
) -> None:
    receipt.verify(credentials.public_key)
    TrustedKey(credentials, store.directory).check_signer(receipt.signature, "the receipt")
    if (receipt.round_id, receipt.firm_id, receipt.upload_digest) != (round_id, credentials.name, upload_digest):
        raise SignatureError(
            f"the receipt is for round_id={receipt.round_id} and upload_digest={receipt.upload_digest}, "
            f"expected {round_id} and {upload_digest}"
        )


def _check_approval(summary: Summary, approved_digest: str | None) -> None:
    if approved_digest is not None and approved_digest != (digest := compute_content_digest(summary)):
        raise ConflictError(
            f"the upload has content_digest={digest}, but approved_digest={approved_digest}; nothing was sent. "
            "The log, the table or the settings changed after the preview",
            "not_approved",
        )


def _check_embedder_consent(session: LedgerSession, header: LedgerHeader, settings: ReleaseSettings) -> None:
    """A model with one coordinate per word would make each centroid a list of its queries' words."""
    embedder, space = session.status.embedder, session.status.embedding_space
    if not embedder or settings.accepted_embedding_space == space.name:
        return
    is_accepted = header.embedding_space in (None, space) or adds_default_allowlist(header.embedding_space, space)
    # A reset takes the coordinator's space without consent.
    if [release.kind for release in header.releases if release.kind in ("upload", "reset")][-1:] == ["reset"]:
        spaces = session.store.list_uploaded_spaces()
        is_accepted &= any(entry == space or adds_default_allowlist(entry, space) for entry in spaces)
    if not (is_accepted and embedder.allowlist):
        raise ConflictError(
            f"the operator has set the embedder to model={embedder.model!r} with dimension={space.dimension} and "
            f"allowlist={embedder.allowlist and embedder.allowlist.digest[:12]}, which "
            "the state directory does not show as accepted; nothing was sent. The embedder decides what a centroid "
            "reveals. If the firm agrees, run `fedrouter client upload` once with "
            f"--accept-embedding-space {shlex.quote(space.name)}",
            "embedder_not_accepted",
        )


def _compute_exclusion_digest(source: LogSource, settings: ReleaseSettings) -> str:
    """Return a digest of the exclusions and of the retention limits that are set."""
    limits = {name: getattr(settings, name) for name in ("max_age_days", "expired_round_count")}
    set_limits = [(name, float(value)) for name, value in limits.items() if value is not None]
    return compute_digest(msgspec.json.encode([*sorted(map(int, get_excluded_hashes(source))), *set_limits]))


def _describe_closed_round(session: LedgerSession, header: LedgerHeader) -> str:
    release = next((release for release in reversed(header.releases) if release.kind == "upload"), None)
    if release is None:
        return "no round is open"
    outcome = "was acknowledged" if session.store.load_receipt(release.sequence) else "was too late and is not counted"
    return f"no round is open; the upload for round_id={release.round_id} {outcome}"
