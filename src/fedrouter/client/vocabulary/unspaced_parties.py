"""Removes the words that cross the start or the end of a listed party's name, in a script without spaces.

The filter splits such a text without knowing the parties. See journal/bug-party-in-unspaced-text.md.
"""

import bisect
import itertools
import unicodedata
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
import xxhash

from fedrouter.embedders.word_filter import UNSPACED_PATTERN
from fedrouter.numerics.arrays import Array


class UnspacedParties:
    """A name and a text are compared by their characters of those scripts alone, because an excerpt has spaces."""

    def __init__(self, names: Iterable[str]) -> None:
        forms = (unicodedata.normalize(form, name) for name in names for form in ("NFC", "NFD"))
        self._names = frozenset("".join(UNSPACED_PATTERN.findall(form)) for form in forms) - {""}
        self._lengths_by_first_character: dict[str, set[int]] = defaultdict(set)
        for name in self._names:
            self._lengths_by_first_character[name[0]].add(len(name))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, UnspacedParties) and self._names == other._names

    def __hash__(self) -> int:
        return hash(self._names)

    def compute_hashes(self) -> Array:
        """Return a value for `LedgerHeader.party_words` of each name. It differs from that of the same word."""
        return np.fromiter((xxhash.xxh32_intdigest(f" {name}".encode()) for name in self._names), "<u4")

    def select_names(self, hashes: Array) -> "UnspacedParties":
        return UnspacedParties(itertools.compress(self._names, np.isin(self.compute_hashes(), hashes)))

    def remove_overlapping_words(self, prepared_text: str) -> str:
        """`prepared_text` is from `WordFilter.prepare_text`. The word list decides about the words within a name."""
        if not self._names:
            return prepared_text
        words = UNSPACED_PATTERN.findall(prepared_text)
        characters = "".join(words)
        boundaries = [
            boundary
            for start, character in enumerate(characters)
            for length in self._lengths_by_first_character.get(character, ())
            if start + length <= len(characters) and characters[start : start + length] in self._names
            for boundary in (start, start + length)
        ]
        if not boundaries:
            return prepared_text
        starts = [0, *itertools.accumulate(map(len, words))]
        for boundary in boundaries:
            if starts[index := bisect.bisect_right(starts, boundary) - 1] != boundary:
                words[index] = ""
        replacements = iter(words)
        return UNSPACED_PATTERN.sub(lambda _: next(replacements), prepared_text)
