"""Remembers the digests of each distinct label cell, so that a row's labels cost one hash and one lookup."""

import threading
from array import array
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedrouter.client.logs.scalars import convert_identifiers
from fedrouter.client.string_arrays import hash_texts
from fedrouter.formats.identifiers import (
    IdentifierKind,
    hash_identifier,
    list_possible_labels,
    list_stored_digests,
    normalize_label,
    split_label,
)
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.key_index import KeyIndex

LABEL_KINDS: tuple[IdentifierKind, ...] = ("client", "matter")
# A table with more cells starts anew. It then has about 60 MB.
MAX_CELL_COUNT = 1_000_000


class LabelCells(NamedTuple):
    """With `is_column`, each of `strings` is yet to be trimmed, and may spell a missing value."""

    strings: pa.Array
    is_column: bool
    keys: Array

    def list_texts(self, rows: Array) -> list[str]:
        strings = convert_identifiers(self.strings.take(rows)) if self.is_column else self.strings.take(rows)
        return [text or "" for text in strings.to_pylist()]

    def list_new_texts(self, seen_keys: KeyIndex) -> list[str]:
        """Return the texts of the cells that `seen_keys` lacks, and add them to it."""
        return self.list_texts(rows) if len(rows := seen_keys.add_keys(self.keys)[1]) else []


def create_label_cells(strings: pa.Array, is_column: bool) -> LabelCells:
    return LabelCells(strings, is_column, hash_texts(strings) + np.uint64(is_column))


class DigestLists(NamedTuple):
    """List i is `digests[starts[i] : starts[i + 1]]`."""

    starts: Array = np.zeros(1, np.intp)
    digests: Array = np.empty(0, np.uint64)

    def add_lists(self, lists: Sequence[bytes]) -> "DigestLists":
        ends = self.starts[-1] + np.fromiter(map(len, lists), np.intp, len(lists)).cumsum() // 8
        digests = np.frombuffer(b"".join(lists), np.uint64)
        return DigestLists(np.concatenate([self.starts, ends]), np.concatenate([self.digests, digests]))

    def expand_lists(self, rows: Array, indices: Array) -> tuple[Array, Array]:
        """Return pairs of a row and a digest. Each of `rows` has the list that its entry of `indices` selects."""
        starts = self.starts.take(indices)
        counts = self.starts[1:].take(indices) - starts
        if counts.max(initial=0) <= 1:
            selected = np.flatnonzero(counts != 0)
            return rows.take(selected), self.digests.take(starts.take(selected))
        offsets = np.repeat(starts + counts - counts.cumsum(), counts)
        return np.repeat(rows, counts), self.digests.take(offsets + np.arange(len(offsets)))


class LabelTable:
    """The cells of one `role`: a kind of label, or "possible". Thread-safe.

    A label that `erased_digests` has only in an earlier stored form also gets that digest.
    """

    def __init__(self, role: str, erased_digests: frozenset[int]) -> None:
        self._role, self._erased_digests = role, erased_digests
        self._kinds, self._lock = [kind for kind in LABEL_KINDS if role in (kind, "possible")], threading.Lock()
        self._index, self._possible, self._certain = KeyIndex(), DigestLists(), DigestLists()

    def look_up_cells(self, cells: LabelCells) -> tuple[Array, DigestLists, DigestLists]:
        """Return an index for each cell, and by those the labels that it may name and those that it does."""
        with self._lock:
            # The counts differ if an exception has interrupted an earlier call.
            if not self._index.key_count == len(self._certain.starts) - 1 <= MAX_CELL_COUNT:
                self._index, self._possible, self._certain = KeyIndex(), DigestLists(), DigestLists()
            indices, new_rows = self._index.add_keys(cells.keys)
            if len(new_rows):
                possible, certain = zip(*map(self._hash_cell, cells.list_texts(new_rows)), strict=True)
                self._possible, self._certain = self._possible.add_lists(possible), self._certain.add_lists(certain)
            return indices, self._possible, self._certain

    def _hash_cell(self, text: str) -> tuple[bytes, bytes]:
        """Return the packed digests of the labels that `text` may name, and of those that it does."""
        kinds, erased_digests = self._kinds, self._erased_digests
        labels = list(filter(_has_content, list_possible_labels(text)))
        possible, certain = array("Q", [hash_identifier(kind, label) for kind in kinds for label in labels]), array("Q")
        for label in filter(_has_content, split_label(text, self._role)) if self._role in LABEL_KINDS else ():
            certain.append(digest := hash_identifier(kinds[0], label))
            if erased_digests and digest not in erased_digests:
                certain.extend(erased_digests.intersection(list_stored_digests(kinds[0], label)).difference(certain))
        return possible.tobytes(), certain.tobytes()


def _has_content(label: str) -> bool:
    return (label.isascii() and label[:1].isalnum()) or bool(normalize_label(label))


get_label_table = lru_cache(maxsize=3)(LabelTable)
