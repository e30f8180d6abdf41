"""Removes names from a text before it is embedded: every word that the allowlist lacks.

journal/name-filter.md has the design and the measurements.
"""

import re
import unicodedata
import zlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from fedrouter.embedders.words import (
    DIGIT_SEPARATORS,
    MAX_NAME_HASH,
    NAME_BIT_COUNT,
    NOTE_COUNT,
    NUMBER_PLACEHOLDER,
    WORD_PATTERN,
    FilteredTexts,
    WordTable,
    hash_form,
    join_texts,
    note_form,
)
from fedrouter.errors import InvalidInputError
from fedrouter.formats.caching import cached_property
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import is_compiling

DEFAULT_ALLOWLIST_PATH = Path(__file__).parent / "allowlist" / "english.txt"
MAX_ALLOWLIST_SIZE = 50_000_000
# Thai, Lao, Burmese, Khmer, kana and ideographs.
UNSPACED_PATTERN = re.compile("[\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3005\u3040-\u30ff\u3400-\u9fff]+")
_MAX_UNSPACED_WORD_LENGTH = 16
_SPACED_WORD_PATTERN = re.compile(f"({WORD_PATTERN.pattern})( ?)")


class WordFilter:
    """Keeps the `allowed_words`, in exactly their spelling and case. Immutable and thread-safe."""

    def __init__(self, allowed_words: frozenset[str], unspaced_words: frozenset[str] = frozenset()) -> None:
        """`unspaced_words` are the list's words in scripts without spaces, by which such text is split."""
        self.allowed_words, self.unspaced_words = allowed_words, unspaced_words

    @cached_property
    def forms_by_word(self) -> dict[str, list[str]]:
        """The allowed spellings of each `fold_word`."""
        forms: dict[str, list[str]] = {}
        for form in self.allowed_words:
            forms.setdefault(fold_word(form), []).append(form)
        return {word: forms[word] for word in sorted(forms)}

    def filter_text(self, text: str) -> str:
        """Return the text that is embedded. Only the count of numbers shows what was removed.

        A text without an allowed word becomes empty. Its punctuation would let it fill a floor as a distinct query.
        """
        text, parts, end, number_end = self.prepare_text(text), list[str](), 0, -2
        for match in _SPACED_WORD_PATTERN.finditer(text):
            if match[1] in self.allowed_words:
                continue
            kept_text, is_number = text[end : match.start()], "0" <= match[1][0] <= "9"
            if not (is_number and match.start() == number_end + 1 and text[number_end] in DIGIT_SEPARATORS):
                parts += filter(None, (kept_text, NUMBER_PLACEHOLDER * is_number))
            number_end = match.end(1) if is_number else number_end
            end = match.end() if not parts or parts[-1][-1] <= " " else match.end(1)
        return "" if self.allowed_words.isdisjoint(split_words(text)) else "".join(parts) + text[end:]

    def list_removed_words(self, text: str) -> list[str]:
        """Return the words that `filter_text` removes or replaces, in the order of the text."""
        return [word for word in split_words(self.prepare_text(text)) if word not in self.allowed_words]

    def filter_into_bytes(self, texts: Sequence[str]) -> FilteredTexts:
        """Return each text's `filter_text`."""
        if is_compiling():
            content, sizes = join_texts([self.filter_text(text).encode("utf-8", "replace") for text in texts])
            return FilteredTexts(
                content, sizes, np.array(list(map(self._compute_notes, texts))).reshape(-1, NOTE_COUNT)
            )
        return self.table.filter_texts(*self.encode_texts(texts))

    def _compute_notes(self, text: str) -> Array:
        """Return a row of `FilteredTexts.notes`. A sentence's first word counts, and the bits differ."""
        removed_words = self.list_removed_words(text)
        hashes = [zlib.crc32(word.encode()) for word in removed_words if not "0" <= word[0] <= "9"]
        known_count = len(split_words(self.prepare_text(text))) - len(removed_words)
        name_bits = sum({1 << value % NAME_BIT_COUNT for value in hashes})
        notes = np.zeros(NOTE_COUNT, np.int64)
        notes[:3] = known_count - len(hashes), max(hashes) % MAX_NAME_HASH + 1 if hashes else 0, name_bits
        for word in dict.fromkeys(removed_words):
            if word[0].lower() + word[1:] in self.allowed_words:
                note_form(notes, compute_form_hash(word))
        return notes

    def encode_texts(self, texts: Sequence[str]) -> tuple[bytes, Array]:
        """Return the joined `texts` and their sizes, as a `WordTable` reads them."""
        return join_texts([self.prepare_text(text).encode("utf-8", "replace") for text in texts])

    def prepare_text(self, text: str) -> str:
        """Put spaces between the words of a script without them."""
        return UNSPACED_PATTERN.sub(self._insert_spaces, text) if self.unspaced_words else text

    def list_unspaced_parts(self, name: str) -> list[str]:
        """Return each listed word within `name`. The characters before a name decide into which of them it is split."""
        parts = (
            run[start:end]
            for run in (UNSPACED_PATTERN.findall(name) if self.unspaced_words else ())
            for start in range(len(run))
            for end in range(start + 1, min(start + _MAX_UNSPACED_WORD_LENGTH, len(run)) + 1)
        )
        return list(filter(self.unspaced_words.__contains__, parts))

    def _insert_spaces(self, match: re.Match[str]) -> str:
        """Split a run of characters into the longest listed words, from the left, and single other characters."""
        run, words, start = match[0], [], 0
        while start < len(run):
            candidates = (run[start : start + length] for length in range(_MAX_UNSPACED_WORD_LENGTH, 1, -1))
            words.append(next(filter(self.unspaced_words.__contains__, candidates), run[start]))
            start += len(words[-1])
        return f" {' '.join(words)} "

    @cached_property
    def sorted_words(self) -> list[str]:
        """The allowed words, shortest first."""
        return sorted(self.allowed_words, key=len)

    @cached_property
    def table(self) -> WordTable:
        return WordTable(self.sorted_words)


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
    return WordFilter(frozenset(entries), frozenset(filter(UNSPACED_PATTERN.fullmatch, entries)))


def compute_form_hash(word: str) -> int:
    with np.errstate(over="ignore"):
        return hash_form(content := word.encode(), 0, len(content))


def split_words(text: str) -> list[str]:
    return WORD_PATTERN.findall(text)


def fold_words(words: Sequence[str]) -> list[str]:
    return fold_word("\n".join(words)).split("\n") if words else []


def fold_word(word: str) -> str:
    """Return the one spelling of a word that a firm's list has."""
    return word.lower() if word.isascii() else unicodedata.normalize("NFC", word.casefold())
