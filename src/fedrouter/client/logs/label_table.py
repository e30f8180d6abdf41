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
# A table with more cells starts anew. It then has about 40 MB.
_MAX_CELL_COUNT = 1 << 18


class LabelNames(NamedTuple):
    """The cells `texts[i]` for each i of `indices`, and a hash of each of those."""

    texts: Sequence[str]
    indices: Array
    keys: Array

    def list_new_names(self, seen_keys: KeyIndex) -> list[str]:
        """Return the cells that `seen_keys` lacks, and add them to it."""
        return list(map(self.texts.__getitem__, self.indices[seen_keys.add_keys(self.keys)[1]].tolist()))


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

    With `is_column`, a cell is first trimmed and may spell a missing value. A label that `erased_digests` has only in
    an earlier stored form also gets that digest.
    """

    def __init__(self, role: str, is_column: bool, erased_digests: frozenset[int]) -> None:
        self._role, self._is_column, self._erased_digests = role, is_column, erased_digests
        self._kinds, self._lock = [kind for kind in LABEL_KINDS if role in (kind, "possible")], threading.Lock()
        self._clear_cells()

    def _clear_cells(self) -> None:
        self._index, self._texts, self._possible, self._certain = KeyIndex(), list[str](), DigestLists(), DigestLists()

    def look_up_cells(self, cells: pa.Array) -> tuple[LabelNames, DigestLists, DigestLists]:
        """Return the string `cells`, and by their indices the labels that they may name and those that they do."""
        keys = hash_texts(cells) + np.uint64(self._is_column)
        with self._lock:
            # The counts differ if an exception has interrupted an earlier call.
            if not self._index.key_count == len(self._texts) <= _MAX_CELL_COUNT:
                self._clear_cells()
            indices, new_rows = self._index.add_keys(keys)
            if len(new_rows):
                new_cells = convert_identifiers(cells.take(new_rows)) if self._is_column else cells.take(new_rows)
                texts = [text or "" for text in new_cells.to_pylist()]
                possible, certain = zip(*map(self._hash_cell, texts), strict=True)
                self._possible, self._certain = self._possible.add_lists(possible), self._certain.add_lists(certain)
                self._texts += texts
            return LabelNames(self._texts, indices, keys), self._possible, self._certain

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


get_label_table = lru_cache(maxsize=6)(LabelTable)
