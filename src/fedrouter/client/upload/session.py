"""One locked use of a ledger that has been compared with the coordinator's record of it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedrouter.client.erasure.stores import finish_erasures
from fedrouter.client.grade_copy import update_grade_copy
from fedrouter.client.ledger.checkpoint import CHECKPOINT_FILE_NAME, Checkpoint, get_checkpoint_path, load_checkpoint
from fedrouter.client.ledger.state import LedgerHeader, Release
from fedrouter.client.ledger.store import RESET_ADVICE, LedgerStore
from fedrouter.client.upload.trusted_key import TrustedKey
from fedrouter.errors import (
    ConflictError,
    InvalidInputError,
    InvalidTableError,
    LedgerError,
    NotFoundError,
    RetryLaterError,
    SignatureError,
)
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.files import PathLike, write_file_atomically
from fedrouter.formats.messages import FederationStatus, LedgerAdvance
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest
from fedrouter.formats.table import TableData, decode_table
from fedrouter.formats.table_patch import PATCH_MAGIC, apply_patch
from fedrouter.http.transport import CoordinatorConnection

# Returns a routing node's unverified copy of the table with the given version, or no bytes.
TableReader = Callable[[int], bytes]

_MAX_DOWNLOAD_COUNT = 3
_TABLE_FILE_NAME = "latest.table"


def fetch_status(connection: CoordinatorConnection) -> FederationStatus:
    role = connection.credentials.role
    if role != "firm":
        raise InvalidInputError(f"the credentials have role={role!r}, expected 'firm'")
    return connection.fetch_json("GET", "/v1/federation", FederationStatus)


def fetch_table(
    connection: CoordinatorConnection,
    status: FederationStatus,
    state_directory: Path,
    read_node_table: TableReader | None = None,
    accepted_digest: str | None = None,
) -> TableData | None:
    """Return the verified table in force, or None if the federation has none in its present embedding space."""
    if status.table_version is None:
        return None
    try:
        table = download_table(
            connection, status.table_version, state_directory, status.table_digest, read_node_table, accepted_digest
        )
    except NotFoundError as error:
        # The store was restored after it had reported `status`.
        raise RetryLaterError(f"the coordinator no longer has table version={status.table_version}") from error
    return table if table.header.embedding_space == status.embedding_space else None


def download_table(
    connection: CoordinatorConnection,
    version: int,
    state_directory: Path | None,
    digest: str | None = None,
    read_node_table: TableReader | None = None,
    accepted_digest: str | None = None,
) -> TableData:
    """Return a verified table. A download that fails verification may be damaged in transit, and is repeated.

    With `digest`, a copy in `state_directory` serves later calls, because a blend and the next upload share a table.
    A node's copy with that digest saves the download, and an earlier table in `state_directory` most of its bytes.
    A table with `accepted_digest` was verified by an earlier pass, so its key may since have been superseded.
    """
    key = TrustedKey(connection.credentials, state_directory)
    path = state_directory / _TABLE_FILE_NAME if digest and state_directory else None

    def has_digest(content: bytes, expected_digest: str | None = digest) -> bool:
        return compute_digest(memoryview(content)[:-SIGNATURE_SIZE]) == expected_digest

    def accept_and_save(content: bytes) -> TableData:
        if accepted_digest and has_digest(content, accepted_digest):
            return decode_table(content)[0]
        table = key.accept_table(content)
        if path:
            with suppress(OSError):
                write_file_atomically(path, content)
        return table

    def download_once() -> TableData:
        return accept_and_save(connection.send_request("GET", f"/v1/tables/{version}").content)

    with suppress(OSError, InvalidTableError, SignatureError):
        if path and has_digest(content := path.read_bytes()):
            return key.accept_table(content)
    with suppress(OSError, InvalidTableError, SignatureError):
        if read_node_table and has_digest(content := read_node_table(version)):
            return accept_and_save(content)
    with suppress(OSError, InvalidTableError, SignatureError):
        if path and (source := decode_table(path.read_bytes())[0]).header.version < version:
            target = f"/v1/tables/{version}?source_version={source.header.version}"
            content = connection.send_request("GET", target).content
            return accept_and_save(apply_patch(source.arrays, content) if content.startswith(PATCH_MAGIC) else content)
    for _ in range(_MAX_DOWNLOAD_COUNT - 1):
        with suppress(InvalidTableError, SignatureError):
            return download_once()
    return download_once()


class LedgerSession:
    """Use `open_session`."""

    def __init__(self, connection: CoordinatorConnection, store: LedgerStore) -> None:
        self.connection, self.store = connection, store
        # A restored coordinator learns from this copy which changes it has lost.
        with suppress(RetryLaterError):
            connection.update_change_file(store.directory / "changes.json")
        self.status = fetch_status(connection)
        self._checkpoint_path = get_checkpoint_path(connection.credentials)
        self._checkpoint = load_checkpoint(self._checkpoint_path)
        # It exists from `confirm_ledger` until the coordinator's record is current again. An idle machine keeps it
        # beyond that, so it names its recovery.
        self._confirmation_path = self._checkpoint_path.with_suffix(".confirmed")
        if not self.status.is_ledger_restored:
            self._confirmation_path.unlink(missing_ok=True)

    @property
    def last_known_sequence(self) -> int:
        return max(self.status.ledger_sequence, self._checkpoint.sequence if self._checkpoint else 0)

    def load_current_header(self) -> LedgerHeader:
        """Call `check_ledger`, then apply the erasures that have waited for a catch-up. This requires the lock."""
        self.check_ledger(self.store.load_header())
        finish_erasures(self.store)
        return self.store.load_header()

    def check_ledger(self, header: LedgerHeader) -> None:
        """Refuse a missing or old ledger, which would release some queries a second time in other groups."""
        recorded = self._require_checkpoints(header)
        if self.status.is_ledger_restored and self.store.is_shared and not self._is_recovery_confirmed():
            raise LedgerError(
                "the coordinator was restored, and any machine with the firm store may have made the last upload, so "
                "the store's ledger cannot be verified. Run `fedrouter client confirm-ledger` if the firm store was "
                "not restored, or if this state directory is intact and made the last upload; otherwise "
                f"{RESET_ADVICE}",
                "ledger_unconfirmed",
            )
        if self.status.is_ledger_restored and self._checkpoint is None:
            raise LedgerError(
                "the coordinator was restored and this machine has no record of its last upload, so the ledger in "
                f"state_directory={str(self.store.directory)!r} cannot be verified. If that directory was neither "
                f"restored nor lost, run `fedrouter client confirm-ledger`; otherwise {RESET_ADVICE}",
                "ledger_unconfirmed",
            )
        if self._checkpoint is None or self._checkpoint.sequence < recorded.sequence:
            self._save_checkpoint(recorded)

    def confirm_ledger(self, header: LedgerHeader) -> None:
        """Accept the firm's statement that the ledger is current, unless a record contradicts it."""
        self._checkpoint = self._checkpoint or Checkpoint(0, "")
        self._require_checkpoints(header)
        if self.status.is_ledger_restored and self.store.is_shared:
            write_file_atomically(self._confirmation_path, b"%d" % self.status.recovery_identifier)
        self.check_ledger(header)
        self._save_checkpoint(self._checkpoint)

    def _is_recovery_confirmed(self) -> bool:
        path = self._confirmation_path
        return path.exists() and path.read_bytes() == b"%d" % self.status.recovery_identifier

    def _require_checkpoints(self, header: LedgerHeader) -> Checkpoint:
        """Return the coordinator's."""
        recorded = Checkpoint(self.status.ledger_sequence, self.status.ledger_digest)
        self._require_checkpoint(header, recorded, "the coordinator has")
        if self._checkpoint is not None:
            self._require_checkpoint(header, self._checkpoint, "this machine has seen")
        return recorded

    def _require_checkpoint(self, header: LedgerHeader, checkpoint: Checkpoint, holder: str) -> None:
        if not checkpoint.is_in_ledger(header):
            problem = f"is an old or diverged copy with ledger_sequence={header.sequence}"
            advice = "unless `fedrouter client upload` brings it up to date, " if header.releases else ""
            raise LedgerError(
                f"the ledger in state_directory={str(self.store.directory)!r} "
                f"{problem if header.releases else 'is missing'}, but {holder} "
                f"ledger_sequence={checkpoint.sequence} for this firm; {advice}{RESET_ADVICE}"
            )

    def _save_checkpoint(self, checkpoint: Checkpoint) -> None:
        if self.store.is_shared:
            self.store.write_file(self.store.directory / CHECKPOINT_FILE_NAME, msgspec.json.encode(checkpoint))
        checkpoint.save(self._checkpoint_path)
        self._checkpoint = checkpoint

    def advance_ledger(self, header: LedgerHeader) -> None:
        """Compare and set the coordinator's sequence number to that of the ledger, which is on disk."""
        request = LedgerAdvance(
            expected_sequence=self.status.ledger_sequence,
            new_sequence=header.sequence,
            ledger_digest=header.releases[-1].ledger_digest,
            latest_receipt=self.find_latest_receipt(header),
        )
        try:
            self.connection.send_request("POST", "/v1/ledger", request)
        except ConflictError as error:
            if error.code != "ledger_conflict":
                raise
            # Either another copy of the ledger advanced first, or the coordinator was restored meanwhile.
            self.status = fetch_status(self.connection)
            self.check_ledger(header)
            raise RetryLaterError(f"the coordinator's record changed during this run: {error}", error.code) from error
        self._save_checkpoint(Checkpoint(request.new_sequence, request.ledger_digest))
        if request.new_sequence != request.expected_sequence:
            self.status = replace(self.status, is_ledger_restored=False)
            self._confirmation_path.unlink(missing_ok=True)

    def find_latest_receipt(self, header: LedgerHeader) -> Receipt | None:
        for release in reversed(header.releases):
            if release.kind == "upload" and (receipt := self.store.load_receipt(release.sequence)):
                try:
                    receipt.verify(self.connection.credentials.public_key)
                except SignatureError:
                    # The firm has since joined another federation.
                    return None
                return receipt
        return None

    def find_disclosed_sequence(self, header: LedgerHeader) -> int:
        """Return the sequence number of the latest release that is known to have left the firm, or 0."""
        acknowledged_release = self.find_acknowledged_release(header)
        for release in reversed(header.releases):
            if (
                release.kind == "summary"
                or release is acknowledged_release
                or self.store.load_receipt(release.sequence)
            ):
                return release.sequence
        return 0

    def find_acknowledged_release(self, header: LedgerHeader) -> Release | None:
        """Return the release that the coordinator's latest receipt acknowledges."""
        receipt = self.status.latest_receipt
        matches = (release for release in header.releases if receipt and release.upload_digest == receipt.upload_digest)
        return next(matches, None)


@contextmanager
def open_session(
    connection: CoordinatorConnection, state_directory: PathLike, store_url: str | None = None
) -> Iterator[LedgerSession]:
    store = LedgerStore(state_directory, store_url, connection.credentials)
    with store.hold_lock():
        if store_url:
            with FirmStore(store_url, None, connection.credentials) as firm_store:
                update_grade_copy(firm_store, store.directory)
        yield LedgerSession(connection, store)
