"""Removes names from a text before it is embedded: every word that the allowlist lacks, and a firm's own words.

journal/name-filter.md has the design and the measurements.
"""

import re
import unicodedata
from collections.abc import Iterable, Sequence
from functools import cached_property
from pathlib import Path

import numpy as np

from fedrouter.embedders.words import NUMBER_PLACEHOLDER, WORD_PATTERN, WordTable
from fedrouter.errors import InvalidInputError
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import is_compiling

DEFAULT_ALLOWLIST_PATH = Path(__file__).parent / "allowlist" / "english.txt"
MAX_ALLOWLIST_SIZE = 50_000_000
_SPACED_WORD_PATTERN = re.compile(f"({WORD_PATTERN.pattern})( ?)")


class WordFilter:
    """Keeps the `allowed_words`, in exactly their spelling and case. Immutable and thread-safe."""

    def __init__(self, allowed_words: frozenset[str]) -> None:
        self.allowed_words = allowed_words

    def exclude_words(self, words: Iterable[str]) -> "WordFilter":
        """Return a filter that also removes the lower-case `words`, in every case."""
        excluded_words = frozenset(words)
        return WordFilter(frozenset(word for word in self.allowed_words if fold_word(word) not in excluded_words))

    def filter_text(self, text: str) -> str:
        """Return the text that is embedded. Only the count of numbers shows what was removed."""
        text, parts, end = _normalize_text(text), [], 0
        for match in _SPACED_WORD_PATTERN.finditer(text):
            if match[1] in self.allowed_words:
                continue
            if kept_text := text[end : match.start()]:
                parts.append(kept_text)
            if "0" <= match[1][0] <= "9":
                parts.append(NUMBER_PLACEHOLDER)
            end = match.end() if not parts or parts[-1][-1] <= " " else match.end(1)
        return "".join(parts) + text[end:]

    def list_removed_words(self, text: str) -> list[str]:
        """Return the words that `filter_text` removes or replaces, in the order of the text."""
        return [word for word in split_words(text) if word not in self.allowed_words]

    def list_kept_words(self, text: str) -> list[str]:
        return [word for word in split_words(text) if word in self.allowed_words]

    def filter_into_bytes(self, texts: Sequence[str]) -> tuple[bytes, Array]:
        """Return the joined UTF-8 of each text's `filter_text`, and the size of each."""
        if is_compiling():
            return join_texts(list(map(self.filter_text, texts)))
        return self._table.filter_texts([_normalize_text(text).encode("utf-8", "replace") for text in texts])

    @cached_property
    def _table(self) -> WordTable:
        return WordTable(self.allowed_words)


def read_allowlist(path: Path) -> WordFilter:
    """Read a UTF-8 file of words. One with a capital letter is allowed in every case, any other only as written."""
    try:
        if (size := path.stat().st_size) > MAX_ALLOWLIST_SIZE:
            raise InvalidInputError(f"allowlist={str(path)!r} has size={size} bytes, expected <= {MAX_ALLOWLIST_SIZE}")
        text = path.read_text("utf-8-sig")
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"cannot read allowlist={str(path)!r}: {error}") from error
    text = re.sub("#.*", "", text)
    entries = {entry for form in ("NFC", "NFD") for entry in WORD_PATTERN.findall(unicodedata.normalize(form, text))}
    if not entries:
        raise InvalidInputError(f"allowlist={str(path)!r} has no words")
    cased_entries = [entry for entry in entries if not entry.islower()]
    entries.update(*(map(convert, cased_entries) for convert in (str.lower, str.upper, str.capitalize)))
    return WordFilter(frozenset(entries))


def split_words(text: str) -> list[str]:
    return WORD_PATTERN.findall(_normalize_text(text))


def fold_word(word: str) -> str:
    """Return the one spelling of a word that a firm's list has."""
    return word.lower() if word.isascii() else unicodedata.normalize("NFC", word.casefold())


def _normalize_text(text: str) -> str:
    """In a text without lower case, capitals mark no name."""
    return text.lower() if text.isupper() else text


def join_texts(texts: Sequence[str]) -> tuple[bytes, Array]:
    """Return the joined UTF-8 of `texts`, and the size of each."""
    parts = [text.encode("utf-8", "replace") for text in texts]
    return b"".join(parts), np.fromiter(map(len, parts), np.int64, len(parts))
