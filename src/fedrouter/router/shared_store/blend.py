"""Moves the firm's blend through the store. No step writes a row that its erasure log names."""

from collections.abc import Sequence

import numpy as np

from fedrouter.errors import InvalidInputError
from fedrouter.firm_store import blend as blend_topic
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.formats.erasure_log import ErasureEntry, StoreMatches, merge_entries
from fedrouter.formats.files import lock_directory, write_file_atomically
from fedrouter.policy.table.blend import Blend, load_blend
from fedrouter.router.erasure.blends import BlendFilter, remove_rows
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.settings import NodeSettings
from fedrouter.router.state.locks import get_file_signature


def publish_blend(store: FirmStore, blend: Blend) -> None:
    """Make `blend` that of all the firm's nodes."""
    while not _try_replace(store, blend, store.run(blend_topic.get_blend_digest)):
        pass


def _try_replace(store: FirmStore, blend: Blend | None, previous_digest: str | None) -> bool:
    entries = store.run(load_erasures)
    blend = _remove_erased_rows(blend, entries)
    digest, content = (blend.digest, blend.to_bytes()) if blend else ("", b"")
    return digest == previous_digest or store.run(
        blend_topic.replace_blend, digest, content, previous_digest, len(entries)
    )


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
        content = self._store.run(blend_topic.load_blend)[1]
        return StoreMatches(int(self._filter.find_rows(Blend.from_bytes(content), entry).sum()) if content else 0)

    def redact_records(self, entry: ErasureEntry) -> int:
        while True:
            digest, content = self._store.run(blend_topic.load_blend)
            if (
                not content
                or not (is_erased := self._filter.find_rows(blend := Blend.from_bytes(content), entry)).any()
            ):
                return 0
            if _try_replace(self._store, remove_rows(blend, is_erased), digest):
                return int(is_erased.sum())


class BlendExchange:
    """Keeps a node's blend file equal to the store's. A file that someone puts there goes to the store."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings, self._path = settings, settings.get_blend_path()
        self._digest: str | None = None
        self._signature: str | None = None

    def exchange_blend(self, stored_digest: str | None) -> None:
        if self._settings.blend_path is not None:
            return  # The user has chosen this node's blend.
        store, signature = self._settings.store, get_file_signature(self._path)
        if stored_digest not in (None, self._digest) or (stored_digest and signature is None):
            stored_digest, content = store.run(blend_topic.load_blend)
            # An erasure would otherwise delete the partial file, or write the earlier blend back over this one.
            with lock_directory((path := self._path.resolve()).parent):
                entries = open_erasure_log(self._settings.data_directory).read_entries()
                if (blend := _remove_erased_rows(Blend.from_bytes(content) if content else None, entries)) is None:
                    path.unlink(missing_ok=True)
                elif not path.exists() or path.read_bytes() != blend.to_bytes():
                    write_file_atomically(path, blend.to_bytes())
                signature = get_file_signature(path)
        elif signature is not None and (signature != self._signature or stored_digest is None):
            try:
                blend = load_blend(self._path)
            except InvalidInputError:
                stored_digest = None  # The next call replaces the damaged file.
            else:
                _try_replace(store, blend, stored_digest)
        self._digest, self._signature = stored_digest, signature
