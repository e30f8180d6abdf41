"""One locked use of a ledger that has been compared with the coordinator's record of it."""

from collections.abc import Iterator
from contextlib import contextmanager

from fedrouter.client.ledger import LedgerHeader, Release
from fedrouter.client.ledger_store import RESET_ADVICE, LedgerStore
from fedrouter.errors import ConflictError, InvalidInputError, LedgerError, RetryLaterError, SignatureError
from fedrouter.formats.files import PathLike
from fedrouter.formats.messages import FederationStatus, LedgerAdvance
from fedrouter.formats.proofs import Receipt
from fedrouter.transport import CoordinatorConnection


def fetch_status(connection: CoordinatorConnection) -> FederationStatus:
    role = connection.credentials.role
    if role != "firm":
        raise InvalidInputError(f"the credentials have role={role!r}, expected 'firm'")
    return connection.fetch_json("GET", "/v1/federation", FederationStatus)


def is_ledger_current(header: LedgerHeader, status: FederationStatus) -> bool:
    """Return whether the ledger contains the last release that the coordinator knows of.

    A ledger may be ahead: a run was killed before it set the number, or the coordinator was restored.
    """
    return status.ledger_sequence == 0 or any(
        (release.sequence, release.ledger_digest) == (status.ledger_sequence, status.ledger_digest)
        or (release.kind == "reset" and release.sequence > status.ledger_sequence)
        for release in header.releases
    )


class LedgerSession:
    """Use `open_session`."""

    def __init__(self, connection: CoordinatorConnection, store: LedgerStore) -> None:
        self.connection, self.store = connection, store
        self.status = fetch_status(connection)

    def check_ledger(self, header: LedgerHeader) -> None:
        """Refuse a missing or old ledger, which would release some queries a second time in other groups."""
        if not is_ledger_current(header, self.status):
            problem = f"is an old or diverged copy with ledger_sequence={header.sequence}"
            raise LedgerError(
                f"the ledger in state_directory={str(self.store.directory)!r} "
                f"{problem if header.releases else 'is missing'}, but the coordinator has "
                f"ledger_sequence={self.status.ledger_sequence} for this firm; {RESET_ADVICE}"
            )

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

    def find_acknowledged_release(self, header: LedgerHeader) -> Release | None:
        """Return the release that the coordinator's latest receipt acknowledges."""
        receipt = self.status.latest_receipt
        matches = (release for release in header.releases if receipt and release.upload_digest == receipt.upload_digest)
        return next(matches, None)


@contextmanager
def open_session(connection: CoordinatorConnection, state_directory: PathLike) -> Iterator[LedgerSession]:
    store = LedgerStore(state_directory)
    with store.hold_lock():
        yield LedgerSession(connection, store)
