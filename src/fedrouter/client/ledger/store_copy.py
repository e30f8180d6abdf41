"""Keeps a state directory equal to the ledger in a shared firm store. See journal/ledger-copy.md."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

import xxhash

from fedrouter.client.ledger.checkpoint import CHECKPOINT_FILE_NAME, load_checkpoint
from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.state import LedgerHeader
from fedrouter.errors import LedgerError
from fedrouter.firm_store import ledger as stored
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.formats.credentials import Credentials

if TYPE_CHECKING:
    from fedrouter.client.ledger.store import LedgerStore

_BLOCK_PREFIX = "blocks/"
_BLOCK_BATCH_SIZE, _RECEIPT_BATCH_SIZE = 8, 1000


class LedgerCopy:
    """Each commit reaches `firm_store` before the directory, so the directory is ahead only after a run without it."""

    def __init__(self, store: "LedgerStore", store_url: str, credentials: Credentials | None) -> None:
        self._store, self._firm_store = store, FirmStore(store_url, None, credentials)
        self._listing = stored.LedgerListing("", set())

    @contextmanager
    def synchronize(self) -> Iterator[None]:
        """Requires the lock. A ledger that seems old because another client has just advanced it needs only a retry."""
        with self._firm_store:
            self._merge_ledgers()
            try:
                yield
            except LedgerError:
                self._firm_store.run(stored.check_revision, self._listing.revision)
                raise

    def _merge_ledgers(self) -> None:
        """Replace the earlier of the two ledgers by the later, and log the firm's erasures."""
        store, self._listing = self._store, self._firm_store.run(stored.list_files)
        content, revision = store.read_intact_manifest(), self._listing.revision
        if revision and not (content and _get_revision(content) == revision):
            stored_content = self._firm_store.run(stored.load_manifest, revision)
            headers = [store.decode_manifest(entry).header for entry in (content, stored_content) if entry]
            if content and self._is_ahead(*headers):
                self._send_own_ledger(content)
            else:
                self._fetch_files(content := stored_content)
                store.commit_manifest(content)
            self._repeat_answers(headers)
        elif content and not revision:
            self._send_own_ledger(content)
        entries = self._firm_store.run(load_erasures)
        if content:
            store.erasure_log.append_entries(entries)
        else:
            store.first_erasures = entries

    def _repeat_answers(self, headers: list[LedgerHeader]) -> None:
        """Repeat each `rewritten` answer that the replaced ledger had, because a declaration would release its rows."""
        holds = (hold for header in headers for hold in header.holds)
        keys = {(hold.hold_id, hold.time_ms) for hold in holds if hold.resolution == "rewritten"}
        pending_holds = (hold for hold in self._store.load_header().holds if hold.resolution is None)
        if hold_ids := [hold.hold_id for hold in pending_holds if (hold.hold_id, hold.time_ms) in keys]:
            with self._store.update_ledger() as ledger:
                for hold_id in hold_ids:
                    resolve_hold(ledger, hold_id, "rewritten")

    def save_manifest(self, content: bytes) -> None:
        """Send the blocks and receipts that the store lacks, then compare and set its manifest."""
        directory, (revision, stored_names) = self._store.directory, self._listing
        receipt_names = {f"uploads/{path.name}" for path in directory.glob("uploads/*.receipt.json")}
        receipt_names |= {name for name in stored_names if not name.startswith(_BLOCK_PREFIX)}
        header = self._store.decode_manifest(content).header
        names = {name for name in receipt_names if not header.is_dropped(int(name.removeprefix("uploads/")[:8]))}
        names |= self._list_block_names(content)
        for batch in _split_names(names - stored_names):
            self._firm_store.run(stored.add_files, revision, {name: (directory / name).read_bytes() for name in batch})
        new_revision = _get_revision(content)
        self._firm_store.run(stored.replace_manifest, revision, new_revision, content, names)
        self._listing = stored.LedgerListing(new_revision, names)

    def fetch_block(self, digest: str) -> bytes:
        """Repair a block of the directory. Return nothing if the store has no intact one either."""
        name = _BLOCK_PREFIX + digest
        content = self._firm_store.run(stored.load_files, [name])[name] if name in self._listing.file_names else b""
        if xxhash.xxh3_128_hexdigest(content) != digest:
            return b""
        self._store.write_file(self._store.directory / name, content)
        return content

    def _send_own_ledger(self, content: bytes) -> None:
        self._store.load_ledger()  # This verifies the blocks.
        self.save_manifest(content)

    def _fetch_files(self, content: bytes) -> None:
        names = {name for name in self._listing.file_names if not name.startswith(_BLOCK_PREFIX)}
        names |= self._list_block_names(content)
        for batch in _split_names({name for name in names if not (self._store.directory / name).exists()}):
            for name, file_content in self._firm_store.run(stored.load_files, batch).items():
                self._store.write_file(self._store.directory / name, file_content)

    def _list_block_names(self, content: bytes) -> set[str]:
        return {_BLOCK_PREFIX + digest for digest in self._store.decode_manifest(content).list_block_digests()}

    def _is_ahead(self, own: LedgerHeader, other: LedgerHeader) -> bool:
        """A ledger may be replaced if the other has all its uploads. Its erasures stay in the erasure logs.

        If each has erasures or answers that the other lacks, the coordinator accepts only the one that it has recorded.
        """
        own_kinds, other_kinds = (_list_missing_kinds(*pair) for pair in ((own, other), (other, own)))
        own_releases, other_releases = (kinds - {"erasure", "resolution"} for kinds in (own_kinds, other_kinds))
        if "reset" in own_kinds and own.sequence > other.sequence:
            return True
        if own_releases and other_releases and not ("reset" in other_kinds and other.sequence > own.sequence):
            raise LedgerError(
                f"the ledger in state_directory={str(self._store.directory)!r} has ledger_sequence={own.sequence} and "
                f"that in the firm store {other.sequence}, and each has an upload that the other lacks; use an empty "
                "state_directory if the store's is current, or else run `client reset-ledger` without the store"
            )
        checkpoint = load_checkpoint(self._store.directory / CHECKPOINT_FILE_NAME)
        if checkpoint and not other_releases and checkpoint.is_in_ledger(own) and not checkpoint.is_in_ledger(other):
            return True
        return bool(own_kinds and not other_kinds) or bool(own_releases and not other_releases)


def _list_missing_kinds(header: LedgerHeader, other: LedgerHeader) -> set[str]:
    """Return the kinds of the releases that only `header` has. An upload that a backup has repeated is the same one."""
    digests = {digest for release in other.releases for digest in (release.ledger_digest, release.upload_digest)}
    return {
        release.kind
        for release in header.releases
        if (release.upload_digest or release.ledger_digest) not in digests
        and not (release.kind == "upload" and other.is_dropped(release.sequence))
    }


def _get_revision(content: bytes) -> str:
    """A manifest ends with its checksum."""
    return content[-16:].hex()


def _split_names(names: set[str]) -> Iterator[list[str]]:
    block_names = {name for name in names if name.startswith(_BLOCK_PREFIX)}
    for group, size in ((sorted(block_names), _BLOCK_BATCH_SIZE), (sorted(names - block_names), _RECEIPT_BATCH_SIZE)):
        yield from (group[start : start + size] for start in range(0, len(group), size))
