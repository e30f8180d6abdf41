"""The state directory: the lock, the ledger, and the bytes and receipts of uploads.

    lock                              held with flock while a process uses the ledger
    ledger                            header, block digests and the short last blocks
    restrictions.json                 a second copy of the header's restrictions, for a reset of an unreadable ledger
    erasures.json                     the erasure log
    blocks/<digest>                   immutable blocks, so a round writes only those that changed
    uploads/<sequence>.summary        the exact bytes of a recent upload
    uploads/<sequence>.receipt.json   its verified receipt

Replacing `ledger` is the only commit point. Blocks are durable before it and are deleted only after it. With a shared
firm store, the commit point is there, and the directory is a cache; see `store_copy`.
"""

import fcntl
import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Literal, TypeVar

import msgspec
import numpy as np
import xxhash

from fedrouter.client.ledger.blocks import Allocator, BlockLayout, StoredArrays
from fedrouter.client.ledger.mapped_arrays import create_mapped_array, should_map_ledger
from fedrouter.client.ledger.migration import (
    LEDGER_FORMAT_VERSION,
    EarlierHeader,
    create_empty_ledger,
    upgrade_header,
    upgrade_ledger,
)
from fedrouter.client.ledger.partial import PartialLedger, read_whole_ledger, write_whole_ledger
from fedrouter.client.ledger.state import Ledger, LedgerHeader, PartialLedgerError, TotalsHeader
from fedrouter.client.ledger.steps import FirstLedger
from fedrouter.errors import InvalidSummaryError, LedgerError, RetryLaterError
from fedrouter.formats.container import ContainerFormat
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, ErasureLog
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.files import (
    PathLike,
    create_private_directory,
    inherit_owner,
    sync_directory,
    write_file_atomically,
)
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.summary import Summary
from fedrouter.numerics.arrays import Array

if TYPE_CHECKING:
    from fedrouter.client.ledger.store_copy import LedgerCopy

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

BLOCK_SIZE = 2 << 20
_CHECKSUM_SIZE = 16
# A pass that loads a part of the ledger also verifies this much of the rest, so that damage does not go unnoticed.
_SCRUBBED_SIZE = 32 << 20
RESET_ADVICE = "restore the latest state directory, or run `fedrouter client reset-ledger`"


class _Manifest(BlockLayout, kw_only=True):
    header: LedgerHeader
    totals: TotalsHeader | None = None
    format_version: int = 1


class _EarlierManifest(_Manifest, kw_only=True):
    header: EarlierHeader


class _Restrictions(msgspec.Struct):
    """The fields of LedgerHeader that a reset cannot derive from the firm's log or the erasure log."""

    barred_text_hashes: list[int] = []
    has_exclusions: bool = False
    format_version: Literal[2] = 2


_FORMAT = ContainerFormat("ledger", b"FRLEDGER", LEDGER_FORMAT_VERSION, _Manifest, LedgerError)
_EARLIER_FORMATS = {
    _FORMAT.magic + version.to_bytes(2, "little"): replace(
        _FORMAT, format_version=version, header_type=_EarlierManifest
    )
    for version in range(1, LEDGER_FORMAT_VERSION)
}


def _decode_manifest(content: bytes) -> tuple[_Manifest, dict[str, Array]]:
    manifest, tails = _EARLIER_FORMATS.get(content[: len(_FORMAT.magic) + 2], _FORMAT).decode(content[:-_CHECKSUM_SIZE])
    if isinstance(manifest.header, EarlierHeader):
        manifest.header = upgrade_header(manifest.header)
    return manifest, tails


class LedgerStore:
    """The files of one state directory. Reading or writing the ledger requires `hold_lock`."""

    def __init__(
        self, state_directory: PathLike, store_url: str | None = None, credentials: Credentials | None = None
    ) -> None:
        self.directory = Path(state_directory)
        self.ledger_path = self.directory / "ledger"
        self.erasure_log = ErasureLog(self.directory, self.ledger_path)
        self._restrictions_path = self.directory / "restrictions.json"
        self._block_directory = self.directory / "blocks"
        self._upload_directory = self.directory / "uploads"
        self.is_shared, self._has_uncommitted_blocks = bool(store_url), False
        # Those of a shared store, with which a firm's first ledger starts.
        self.first_erasures: list[ErasureEntry] = []
        self._copy: LedgerCopy | None = None
        if store_url:
            # Imported on use: SQLAlchemy adds to the start-up time of a client without a store.
            from fedrouter.client.ledger import store_copy

            self._copy = store_copy.LedgerCopy(self, store_url, credentials)

    @contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Exclude other runs, then fetch a later ledger from the firm store, migrate it and finish erasures.

        The kernel releases the lock if the process dies.
        """
        with open(create_private_directory(self.directory) / "lock", "ab") as file:
            inherit_owner(file.name)
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise RetryLaterError(
                    f"state_directory={str(self.directory)!r} is in use by another client run", "ledger_locked"
                ) from None
            with self._copy.synchronize() if self._copy else nullcontext():
                self._update_directory()
                try:
                    yield
                finally:
                    if self._has_uncommitted_blocks:
                        self._delete_uncommitted_blocks()

    def fetch_ledger(self) -> None:
        """Bring the directory up to date with a shared store, for a caller that reads it without the lock."""
        with self.hold_lock() if self._copy else nullcontext():
            pass

    def delete_unfinished_ledger(self) -> None:
        """Delete the blocks of a first pass that was killed. They hold signatures and the hashes of labels."""
        with self.hold_lock() if self._list_block_files() else nullcontext():
            pass

    def _update_directory(self) -> None:
        # Imported on use, because those stores save the ledger through this class.
        from fedrouter.client.erasure.stores import finish_erasures

        # Each caller that needs the ledger reports its damage, and a reset continues without it.
        with suppress(FileNotFoundError, LedgerError):
            if not self._has_ledger():
                # A run was killed between the steps of a first log.
                self._delete_uncommitted_blocks()
            with self.ledger_path.open("rb") as file:
                is_outdated = file.read(len(_FORMAT.magic) + 2) in _EARLIER_FORMATS
            if is_outdated:
                self.save_ledger(self.load_ledger())
            finish_erasures(self, may_catch_up=True)

    def load_header(self) -> LedgerHeader:
        return self._load_manifest()[0].header if self._has_ledger() else self._create_first_header()

    def _create_first_header(self) -> LedgerHeader:
        return LedgerHeader(erasures=list(self.first_erasures))

    def recover_header(self) -> LedgerHeader:
        """Return the stored header. If it is missing or damaged, return one with the copy of its restrictions."""
        with suppress(LedgerError):
            return self.load_header()
        header = LedgerHeader()
        with suppress(FileNotFoundError, ValueError):
            header = upgrade_header(msgspec.json.decode(self._restrictions_path.read_bytes(), type=EarlierHeader))
        header.add_erasures(self.erasure_log.read_entries())
        return header

    def list_erasures(self) -> list[ErasureEntry]:
        """Return every erasure. Without the lock, the log can have entries that the ledger has not applied."""
        return [*self.recover_header().erasures, *self.erasure_log.read_entries()]

    def load_erased_set(self) -> ErasedSet:
        return ErasedSet(self.list_erasures())

    def load_ledger(self) -> Ledger:
        """Return the stored ledger, or an empty one for a directory that has never had one."""
        ledger = Ledger(self._create_first_header())
        if self._has_ledger():
            manifest, tails = self._load_manifest()
            ledger = create_empty_ledger(manifest.header, manifest.format_version)
            size = manifest.block_size * sum(map(len, manifest.block_digests.values()))
            allocate: Allocator = np.empty
            if should_map_ledger(self.directory, size):
                allocate = partial(create_mapped_array, self.directory)
            read_whole_ledger(ledger, self._open_arrays(manifest, tails), manifest.totals, allocate)
            upgrade_ledger(ledger, manifest.format_version)
        ledger.is_stored = True
        return ledger

    def run_pass(self, function: Callable[[Ledger], ResultT]) -> tuple[Ledger, ResultT]:
        """Call `function` with a partial ledger, or else with the whole one. Return that ledger and the result."""
        if ledger := self._open_bounded_ledger():
            try:
                return ledger, function(ledger)
            except PartialLedgerError as error:
                logger.info("whole_ledger_loaded", extra={"reason": str(error)})
                del ledger
        return (whole_ledger := self.load_ledger()), function(whole_ledger)

    def _open_bounded_ledger(self) -> FirstLedger | PartialLedger | None:
        """Return a ledger that need not hold all records in memory, if the stored one allows that."""
        if not self._has_ledger():
            return FirstLedger(self._create_first_header(), self._start_steps)
        manifest, tails = self._load_manifest()
        if manifest.format_version != _FORMAT.format_version:
            return None
        if not any(manifest.entry_counts.values()):
            return FirstLedger(manifest.header, self._start_steps)
        if not manifest.totals:
            return None
        digests, count = sorted(manifest.list_block_digests()), _SCRUBBED_SIZE // manifest.block_size
        for digest in np.roll(digests, -count * manifest.header.sequence)[:count].tolist():
            self._read_block(digest, None)
        return PartialLedger(manifest.header, manifest.totals, self._open_arrays(manifest, tails))

    def _start_steps(self) -> StoredArrays:
        self._has_uncommitted_blocks = True
        return self._create_arrays()

    def _delete_uncommitted_blocks(self) -> None:
        digests = self._load_manifest()[0].list_block_digests() if self._has_ledger() else set()
        self._delete_block_files(self._list_block_files() - digests)
        self._has_uncommitted_blocks = False

    def _create_arrays(self, rewrite_blocks: bool = False) -> StoredArrays:
        return self._open_arrays(BlockLayout(block_size=BLOCK_SIZE, block_digests={}), {}, rewrite_blocks)

    @contextmanager
    def update_ledger(self) -> Iterator[Ledger]:
        """Yield the whole ledger, and commit it unless the body raises."""
        yield (ledger := self.load_ledger())
        self.save_ledger(ledger)

    def _open_arrays(self, layout: BlockLayout, tails: dict[str, Array], rewrite_blocks: bool = False) -> StoredArrays:
        write_block = partial(self._write_block, reusable_digests=set() if rewrite_blocks else self._list_block_files())
        return StoredArrays(layout, tails, self._read_block, write_block)

    def save_ledger(self, ledger: Ledger, *, rewrite_blocks: bool = False) -> None:
        """Commit `ledger`. `rewrite_blocks` distrusts the existing blocks, which no load has verified."""
        create_private_directory(self._block_directory)
        if isinstance(ledger, FirstLedger):
            ledger = ledger.part or ledger
        if isinstance(ledger, PartialLedger):
            ledger.write_changes()
            stored = ledger.stored
        else:
            write_whole_ledger(ledger, stored := self._create_arrays(rewrite_blocks))
        if stored.layout.list_block_digests():
            # A killed run may have renamed a reused block without syncing the directory.
            sync_directory(self._block_directory)
        fields = {name: getattr(stored.layout, name) for name in BlockLayout.__struct_fields__}
        totals, ledger.next_totals = ledger.next_totals.header if ledger.next_totals else None, None
        header = _Manifest(header=ledger.header, totals=totals, format_version=_FORMAT.format_version, **fields)
        manifest = _FORMAT.encode(header, stored.tails)
        content = manifest + xxhash.xxh3_128_digest(manifest)
        if self._copy:
            self._copy.save_manifest(content)
        self.commit_manifest(content)

    def commit_manifest(self, content: bytes) -> None:
        """Make `content` the ledger. Its blocks must be durable."""
        manifest = self.decode_manifest(content)
        self.write_file(self.ledger_path, content)
        if manifest.header.erasures:
            self.erasure_log.append_entries(manifest.header.erasures)
        restrictions = msgspec.convert(manifest.header, _Restrictions, from_attributes=True)
        content, path = msgspec.json.encode(restrictions), self._restrictions_path
        if path.read_bytes() != content if path.exists() else restrictions != _Restrictions():
            self.write_file(path, content)
        self._delete_block_files(self._list_block_files() - manifest.list_block_digests())
        recent_sequence = manifest.header.find_recent_sequence()
        for path in self._upload_directory.glob("[0-9]" * 8 + ".*"):
            sequence = int(path.name[:8])
            if sequence < recent_sequence and (path.suffix == ".summary" or manifest.header.is_dropped(sequence)):
                path.unlink()
        for path in self.directory.glob(".ledger.*.tmp"):
            path.unlink()

    def get_upload_path(self, sequence: int) -> Path:
        return self._upload_directory / f"{sequence:08d}.summary"

    def get_last_upload_sequence(self) -> int:
        return max((int(path.name[:8]) for path in self._upload_directory.glob("[0-9]" * 8 + ".*")), default=0)

    def list_uploaded_spaces(self) -> list[EmbeddingSpace]:
        """Return the space of each stored upload that is readable."""
        spaces = []
        for path in self._upload_directory.glob("*.summary"):
            with suppress(InvalidSummaryError):
                spaces.append(Summary.from_bytes(path.read_bytes()).embedding_space)
        return spaces

    def save_upload(self, sequence: int, content: bytes) -> None:
        self.write_file(self.get_upload_path(sequence), content)

    def save_receipt(self, sequence: int, receipt: Receipt) -> None:
        self.write_file(self._get_receipt_path(sequence), msgspec.json.encode(receipt))

    def load_receipt(self, sequence: int) -> Receipt | None:
        """Return None also for a damaged file: the coordinator repeats the latest receipt."""
        try:
            return msgspec.json.decode(self._get_receipt_path(sequence).read_bytes(), type=Receipt)
        except (FileNotFoundError, msgspec.DecodeError):
            return None

    def _get_receipt_path(self, sequence: int) -> Path:
        return self._upload_directory / f"{sequence:08d}.receipt.json"

    def _has_ledger(self) -> bool:
        if self.ledger_path.exists():
            return True
        if self.get_last_upload_sequence() or self._restrictions_path.exists() or self.erasure_log.path.exists():
            raise self._create_error("is missing although the directory holds earlier uploads or erasures")
        return False

    def read_intact_manifest(self) -> bytes:
        """Return the content of the file `ledger`, or nothing if it is missing or damaged."""
        content = self.ledger_path.read_bytes() if self.ledger_path.exists() else b""
        return content if xxhash.xxh3_128_digest(content[:-_CHECKSUM_SIZE]) == content[-_CHECKSUM_SIZE:] else b""

    def decode_manifest(self, content: bytes) -> _Manifest:
        return _decode_manifest(content)[0]

    def _load_manifest(self) -> tuple[_Manifest, dict[str, Array]]:
        if not (content := self.read_intact_manifest()):
            raise self._create_error("is damaged: its checksum does not match")
        return _decode_manifest(content)

    def _list_block_files(self) -> set[str]:
        return set(os.listdir(self._block_directory)) if self._block_directory.exists() else set()

    def _delete_block_files(self, names: set[str]) -> None:
        for name in names:
            os.unlink(self._block_directory / name)

    def write_file(self, path: Path, content: bytes | memoryview) -> None:
        """Keep the ledger's owner: after an erasure by root, the service must still be able to read its files."""
        if not path.parent.is_dir():
            create_private_directory(path.parent)
        write_file_atomically(path, content, template=self.ledger_path if self.ledger_path.exists() else None)

    def _write_block(self, block: Array, reusable_digests: set[str]) -> str:
        digest = xxhash.xxh3_128_hexdigest(block.data)
        if digest not in reusable_digests:
            self.write_file(self._block_directory / digest, block.data)
        return digest

    def _read_block(self, digest: str, block: Array | None) -> None:
        """Without `block`, only verify the file."""
        with suppress(FileNotFoundError), open(self._block_directory / digest, "rb", buffering=0) as file:
            buffer = np.empty(os.fstat(file.fileno()).st_size, np.uint8) if block is None else block
            is_complete = file.readinto(buffer.data) == len(buffer) and not file.read(1)
            if is_complete and xxhash.xxh3_128_hexdigest(buffer.data) == digest:
                return
        if not (self._copy and (content := self._copy.fetch_block(digest))):
            problem = "does not match its checksum" if (self._block_directory / digest).exists() else "is missing"
            raise self._create_error(f"is damaged: block={digest} {problem}")
        if block is not None:
            block[:] = np.frombuffer(content, np.uint8)

    def _create_error(self, problem: str) -> LedgerError:
        return LedgerError(f"the ledger in state_directory={str(self.directory)!r} {problem}; {RESET_ADVICE}")
