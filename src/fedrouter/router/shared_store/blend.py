"""Moves the firm's blend through the store. No step writes a row that its erasure log names."""

from collections.abc import Sequence
from contextlib import suppress

import msgspec
import numpy as np

from fedrouter.errors import InvalidInputError, RetryLaterError
from fedrouter.firm_store import blend as blend_topic
from fedrouter.firm_store.blend import BlendVersion
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.formats.erasure_log import ErasureEntry, StoreMatches, merge_entries
from fedrouter.formats.files import lock_directory, write_file_atomically
from fedrouter.formats.signatures import compute_digest
from fedrouter.policy.table.blend import Blend
from fedrouter.router.erasure.blends import BlendFilter, remove_rows
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import get_file_signature

_ORIGIN_FILE_NAME = "blend-origin.v1.json"


def publish_blend(store: FirmStore, blend: Blend) -> None:
    """Make `blend` that of all the firm's nodes."""
    while not _try_replace(store, blend, store.run(blend_topic.get_blend_version)):
        pass


def _try_replace(
    store: FirmStore, blend: Blend | None, previous: BlendVersion, revision: int | None = None
) -> BlendVersion | None:
    entries = store.run(load_erasures, needs_texts=False)
    blend = _remove_erased_rows(blend, entries)
    digest, content = (blend.digest, blend.to_bytes()) if blend else ("", b"")
    return store.run(blend_topic.replace_blend, digest, content, previous, len(entries), revision)


def _remove_erased_rows(blend: Blend | None, entries: Sequence[ErasureEntry]) -> Blend | None:
    """Rows of an earlier format that lack their labels stay, because `client erase` has compared their queries."""
    row_filter = BlendFilter(lambda embeddings: np.zeros(len(embeddings), np.bool_), has_match=False)
    return remove_rows(blend, row_filter.find_rows(blend, merge_entries(entries))) if blend and entries else blend


class StoredBlend:
    """Implements ErasableStore. A record is a row of the blend."""

    name = "blend"

    def __init__(self, store: FirmStore, row_filter: BlendFilter | None = None) -> None:
        self._store, self._filter = store, row_filter or BlendFilter()

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        content = self._load_blend()[1]
        return StoreMatches(int(self._filter.find_rows(Blend.from_bytes(content), entry).sum()) if content else 0)

    def redact_records(self, entry: ErasureEntry) -> int:
        while True:
            version, content = self._load_blend()
            if (
                not content
                or not (is_erased := self._filter.find_rows(blend := Blend.from_bytes(content), entry)).any()
            ):
                return 0
            if _try_replace(self._store, remove_rows(blend, is_erased), version, version.revision):
                return int(is_erased.sum())

    def _load_blend(self) -> tuple[BlendVersion, bytes]:
        self._store.run(blend_topic.wait_for_writers)
        return self._store.run(blend_topic.download_blend)


class _Origin(msgspec.Struct, frozen=True):
    """The store's blend that the node has last exchanged, and the digest of its own file's bytes at that time."""

    version: BlendVersion
    file_digest: str


class BlendExchange:
    """Keeps a node's blend file equal to the store's. See journal/bug-older-blend-replaces-confirmed-blend.md.

    A file that someone puts there goes to the store, unless that has had a later publication. So does the node's
    blend if the store returns from a backup with an earlier one.
    """

    def __init__(self, settings: NodeSettings) -> None:
        self._settings, self._store, self._path = settings, settings.store, settings.get_blend_path()
        self._origin_path = settings.data_directory / _ORIGIN_FILE_NAME
        self._exchanged_state: tuple[BlendVersion, str | None] | None = None

    def exchange_blend(self, polled_version: BlendVersion) -> None:
        signature = get_file_signature(self._path)
        # With `blend_path`, the user has chosen this node's blend.
        if self._settings.blend_path is not None or (polled_version, signature) == self._exchanged_state:
            return
        origin, content, blend = self._read_origin(), b"", None
        with suppress(FileNotFoundError, InvalidInputError):  # The store's blend replaces a damaged file.
            blend = Blend.from_bytes(content := self._path.read_bytes())
        stored = self._store.run(blend_topic.get_blend_version)  # After `origin`, which a worker may have replaced.
        is_changed = origin is None or origin.file_digest != compute_digest(content)
        # A changed file counts as the successor of its origin.
        if blend and (stored.digest is None or (origin and stored.revision < origin.version.revision + is_changed)):
            revision = None if is_changed or origin is None else origin.version.revision
            if not (version := _try_replace(self._store, blend, stored, revision)):
                raise RetryLaterError("the firm's blend or erasure log has changed during the upload of a blend")
            if version.digest == blend.digest:
                self._save_origin(version, content, signature)
            else:
                self._try_download(signature)
        elif stored.digest is None or (origin and not is_changed and stored == origin.version):
            self._exchanged_state = stored, signature
        else:
            self._try_download(signature)

    def replace_blend(self, blend: Blend) -> None:
        """Return once the store and the node's file have `blend`, or a later one."""
        publish_blend(self._store, blend)
        while not self._try_download(get_file_signature(self._path)):
            pass

    def _try_download(self, signature: str | None) -> bool:
        """Return False if the file no longer has `signature`, because it may then hold a later blend."""
        version, content = self._store.run(blend_topic.download_blend)
        # An erasure would otherwise delete the partial file, or write the earlier blend back over this one.
        with lock_directory((path := self._path.resolve()).parent):
            if get_file_signature(path) != signature:
                return False
            entries = open_erasure_log(self._settings.data_directory).read_entries()
            blend = _remove_erased_rows(Blend.from_bytes(content) if content else None, entries)
            if not (content := blend.to_bytes() if blend else b""):
                path.unlink(missing_ok=True)
            elif not path.exists() or path.read_bytes() != content:
                write_file_atomically(path, content)
            self._save_origin(version, content, get_file_signature(path))
        return True

    def _read_origin(self) -> _Origin | None:
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(self._origin_path.read_bytes(), type=_Origin)
        return None

    def _save_origin(self, version: BlendVersion, content: bytes, signature: str | None) -> None:
        self._exchanged_state = version, signature
        with suppress(OSError):  # With an earlier origin, the store's blend prevails.
            write_file_atomically(self._origin_path, msgspec.json.encode(_Origin(version, compute_digest(content))))
