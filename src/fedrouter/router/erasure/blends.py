"""Removes erased rows from blend files. A blend is only a sample of the log, so it may lose more rows than those."""

import contextlib
import glob
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidInputError
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry, StoreMatches
from fedrouter.formats.files import BLEND_FILE_NAME, lock_directory, sync_directory, write_file_atomically
from fedrouter.formats.migrations.label_pairs import MULTIPLE_LABELS_HASH, find_label_pairs
from fedrouter.policy.table.blend import Blend, load_blend
from fedrouter.policy.table.blend.rows import is_blend_damaged
from fedrouter.router.erasure.records import LABEL_KINDS, QueryFilter, find_other_labels
from fedrouter.router.state.table_loader import save_blended_tables


@dataclass(frozen=True)
class BlendFilter:
    """What `client erase` knows beyond an entry. The defaults are for a node, which has no erased embedding.

    `match_embeddings` finds the rows whose labels an earlier format lacks. `has_match` means that the ledger or a node
    has one of the identifiers, so that they are not all misspelled.
    """

    match_embeddings: QueryFilter = lambda embeddings: np.ones(len(embeddings), np.bool_)
    erase_unattributed: bool = False
    has_match: bool = True

    def find_rows(self, blend: Blend, entry: ErasureEntry) -> NDArray[np.bool_]:
        erased_set, kinds = ErasedSet([entry]), {kind for kind, _ in entry.identifiers} - {"untyped"}
        is_erased = np.zeros(len(blend.quality), np.bool_)
        is_uncertain = np.full_like(is_erased, blend.details is None and bool(kinds))
        if (details := blend.details) is not None:
            is_erased |= erased_set.query_id_digests.find_members(details.query_id_hashes)
            for kind, column in zip(LABEL_KINDS, (details.client_hashes, details.matter_hashes), strict=True):
                is_erased |= np.isin(column, blend.list_label_values(erased_set.get_digests(kind)))
                if blend.format_version < 4:
                    # Neither the ledger nor a node need have read a row whose labels the blend had no room for.
                    has_many_labels = (column == MULTIPLE_LABELS_HASH) & bool(kinds)
                    is_erased |= find_label_pairs(column, erased_set.get_digests(kind))
                    is_erased |= has_many_labels & (kind in kinds and self.has_match)
                    is_uncertain |= has_many_labels
            if self.erase_unattributed:
                is_uncertain |= ~find_other_labels(entry, details.client_hashes != 0, details.matter_hashes != 0)
        if is_uncertain.any():
            is_erased[is_uncertain] |= self.match_embeddings(blend.queries[is_uncertain].astype(np.float32))
        return is_erased


def remove_rows(blend: Blend, is_erased: NDArray[np.bool_]) -> Blend | None:
    """Return None if nothing remains, and `blend` itself if no row is erased."""
    if is_erased.all() and not blend.header.prices:
        return None
    return blend.select_rows(~is_erased) if is_erased.any() else blend


def erase_blend_rows(path: Path, entry: ErasureEntry, row_filter: BlendFilter, dry_run: bool) -> int:
    """Write the blend again without the erased rows, or delete it if nothing remains. Return their count."""
    # A damaged blend may hold any row. A file of another name may be no blend at all, and is refused.
    if path.name == BLEND_FILE_NAME and path.exists() and is_blend_damaged(path):
        if not dry_run:
            path.resolve().unlink()
            delete_partial_files(path.parent, path.name)
        return 0
    # Replacing a symbolic link would leave the rows in its target.
    path = path.resolve()
    # Without the lock, a concurrent erasure would write back the rows that this one removes.
    with contextlib.nullcontext() if dry_run else lock_directory(path.parent):
        blend = load_blend(path)
        is_erased = row_filter.find_rows(blend, entry)
        if not dry_run:
            if (remaining_blend := remove_rows(blend, is_erased)) is None:
                path.unlink()
            elif remaining_blend is not blend:
                write_file_atomically(path, remaining_blend.to_bytes(), template=path)
            delete_partial_files(path.parent, path.name)
    return int(np.count_nonzero(is_erased))


class BlendStore:
    """Implements ErasableStore for a data directory's own blend, and for the copies that a replay needs.

    A record is a whole blend. A running node takes up its own blend without the erased rows. A copy is emptied, and
    its decisions still replay.
    """

    name = "blends"

    def __init__(self, data_directory: Path, row_filter: BlendFilter | None = None) -> None:
        self._data_directory, self._filter = data_directory, row_filter or BlendFilter()

    def find_records(self, entry: ErasureEntry) -> StoreMatches:
        return StoreMatches(len(self.find_copies(entry)) + bool(self._erase_own_rows(entry, dry_run=True)))

    def find_copies(self, entry: ErasureEntry) -> list[Path]:
        return self._select_copies(
            lambda path: not is_blend_damaged(path) and erase_blend_rows(path, entry, self._filter, dry_run=True) > 0
        )

    def redact_records(self, entry: ErasureEntry) -> int:
        own_count = bool(self._erase_own_rows(entry, dry_run=False))
        paths, directory = self.find_copies(entry), self._data_directory / "blends"
        if directory.is_dir():
            save_blended_tables(self._data_directory, {path.stem for path in paths})
            for path in paths:
                with _ignore_deleted_copy(path):
                    write_file_atomically(path, b"", template=path)
            # A damaged copy may hold any row. The node stores a missing one again if it still serves that blend.
            for path in self._select_copies(is_blend_damaged):
                path.unlink(missing_ok=True)
            delete_partial_files(directory, "")
        return len(paths) + own_count

    def _select_copies(self, is_selected: Callable[[Path], bool]) -> list[Path]:
        paths = []
        for path in (self._data_directory / "blends").glob("*.blend"):
            with _ignore_deleted_copy(path):
                if path.stat().st_size and is_selected(path):
                    paths.append(path)
        return paths

    def _erase_own_rows(self, entry: ErasureEntry, dry_run: bool) -> int:
        if (path := self._data_directory / BLEND_FILE_NAME).exists():
            return erase_blend_rows(path, entry, self._filter, dry_run)
        if not dry_run:
            with lock_directory(self._data_directory):  # Waits for a download from the firm store.
                delete_partial_files(self._data_directory, BLEND_FILE_NAME)
        return 0


@contextlib.contextmanager
def _ignore_deleted_copy(path: Path) -> Iterator[None]:
    """A running node deletes its oldest copy when it loads a new blend, such as the one that an erasure writes."""
    try:
        yield
    except (FileNotFoundError, InvalidInputError):
        if path.exists():
            raise


def delete_partial_files(directory: Path, name: str) -> None:
    """Delete what killed calls of `write_file_atomically` left of files whose name starts with `name`, and sync."""
    for path in directory.glob(f".{glob.escape(name)}*.tmp"):
        path.unlink(missing_ok=True)
    sync_directory(directory)
