"""The firm's word list, and its application to the texts of an upload. Routing does not use it."""

import itertools
from collections.abc import Iterable, Mapping
from enum import Enum
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from fedrouter.client.string_arrays import convert_strings, join_strings, select_strings
from fedrouter.client.vocabulary.unspaced_parties import UnspacedParties
from fedrouter.embedders.excerpts import restore_name_hashes
from fedrouter.embedders.word_filter import DEFAULT_ALLOWLIST_PATH, WordFilter, fold_words, split_words
from fedrouter.embedders.word_hashes import PADDING_SIZE
from fedrouter.embedders.words import FIRST_FORM_COLUMN, Content, FilteredTexts, Occurrences, WordTable, remove_words
from fedrouter.formats.caching import cached_property
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel
from fedrouter.numerics.hashing import HASH_MULTIPLIER

# Labels are hashed into buckets. Labels that share one make a word seem more concentrated, which is the safe side.
# A further bucket is for the texts without a label.
BUCKET_COUNT = 1 << 6
_MAX_SPARSE_SHARE = 0.2
_NO_PARTIES = UnspacedParties(())


class RemovalReason(Enum):
    PARTY = "party"  # In a label or in the firm's list of parties.
    CAPITALIZED = "capitalized"  # The log capitalizes it inside a sentence at least as often as in lower case.
    CONCENTRATED = "concentrated"
    RARE = "rare"


class WordUse(NamedTuple):
    """`text_count` counts the distinct texts in which the allowlist lets the word pass."""

    removal_reason: RemovalReason | None
    text_count: int


class LabeledTexts(NamedTuple):
    """`texts` are samples, as `Embedder.sample_texts` gives. A hash is that of a text's first such label, or 0."""

    texts: pa.Array
    client_hashes: Array
    matter_hashes: Array

    def select_rows(self, rows: Array) -> "LabeledTexts":
        """`rows` must ascend."""
        return LabeledTexts(select_strings(self.texts, rows), self.client_hashes[rows], self.matter_hashes[rows])

    def encode_texts(self, word_filter: WordFilter, parties: UnspacedParties = _NO_PARTIES) -> tuple[Content, Array]:
        """Return `word_filter.encode_texts`, which like `parties` changes only a text in a script without spaces."""
        if not word_filter.unspaced_words:
            return join_strings(self.texts)

        def prepare_texts(texts: Iterable[str]) -> list[str]:
            return [parties.remove_overlapping_words(word_filter.prepare_text(text)) for text in texts]

        return join_strings(convert_strings(self.texts, pc.invert(pc.string_is_ascii(self.texts)), prepare_texts))

    def find_buckets(self, name_hashes: Array | None = None) -> Array:
        """Return a row each for the client and the matter, and with `name_hashes` for the matter or else a name."""
        # `np.where` branches for each value, and labels are missing at random.
        clients = self.client_hashes | self.matter_hashes * (self.client_hashes == 0)
        matters = self.matter_hashes | clients * (self.matter_hashes == 0)
        names = [] if name_hashes is None else [matters | name_hashes.astype(np.uint64) * (matters == 0)]
        labels = np.stack([clients, matters, *names])
        return np.asarray((labels & BUCKET_COUNT - 1).view(np.int64) + BUCKET_COUNT * (labels == 0))


class Lexicon:
    """A table of the allowlist's forms, and of the capitalized ones that it removes as names.

    A term passes the allowlist even if capitalized. That spelling is a word of its own, because it may be a party.
    """

    def __init__(self, word_filter: WordFilter) -> None:
        # Each step over all words is one `map`, which takes a fifth of the time of a comprehension.
        forms, allowed_words = word_filter.sorted_words, word_filter.allowed_words
        words = sorted(set(folded_forms := fold_words(forms)))
        is_allowed = map(allowed_words.__contains__, map(str.capitalize, words))
        words += [word.capitalize() for word in itertools.compress(words, is_allowed) if word != word.capitalize()]
        self.indices = dict(zip(words, itertools.count()))
        form_words = np.fromiter(map(self.indices.get, forms, map(self.indices.get, folded_forms)), np.int32)
        name_forms = dict(zip(map(str.capitalize, forms), itertools.count()))
        for form in allowed_words.intersection(name_forms):
            del name_forms[form]
        self._table, self.allowed_count = WordTable([*forms, *name_forms]), len(forms)
        self._word_filter, self._name_forms = word_filter, list(name_forms)
        self.form_words = np.concatenate([form_words, form_words[np.fromiter(name_forms.values(), np.intp)]])
        # By 1 more than a form's index: 1 more than that of its word if it is allowed, or else 0.
        self.allowed_words = np.zeros(len(self.form_words) + 1, np.uint32)
        self.allowed_words[1 : len(forms) + 1] = self.form_words[: len(forms)] + 1
        self.folded_words = np.fromiter(map(self.indices.get, folded := fold_words(words), itertools.count()), np.int64)
        self.is_capitalized = self.folded_words != np.arange(len(words))
        # Function words, requests and legal terms. Another language's list may capitalize every noun, and so a name.
        self.is_term = np.isin(self.folded_words, self.folded_words[self.is_capitalized])
        self.is_term &= np.fromiter(map(_read_terms().__contains__, folded), np.bool_)
        self.word_hashes = np.fromiter(map(xxhash.xxh32_intdigest, map(str.encode, words)), "<u4")
        self.is_general = self.is_term | np.fromiter(map(_read_glossary().__contains__, words), np.bool_)

    def find_forms(self, content: Content, sizes: Array) -> Occurrences:
        """A word index from `allowed_count` on is that of a capitalized form which the allowlist removes."""
        return self._table.find_words(content, sizes, self.allowed_count)

    def find_original_forms(self, content: Content, sizes: Array) -> Occurrences:
        """Return `find_forms`, with the names and the capitalized words that each excerpt records of its text.

        Such a word has the offset of its excerpt's last byte, where no sentence opens.
        """
        starts, forms, offsets, notes = occurrences = self.find_forms(content, sizes)
        rows, hashes = restore_name_hashes(content, sizes, notes)
        if not rows:
            return occurrences
        positions = starts[1:][rows]
        forms = np.insert(forms, positions, [self._forms_by_hash.get(value, -1) for value in hashes])
        starts = starts + np.searchsorted(rows, np.arange(len(starts)))
        return Occurrences(starts, forms, np.insert(offsets, positions, sizes[rows] - 1), notes)

    @cached_property
    def _forms_by_hash(self) -> dict[int, int]:
        texts = self._word_filter.encode_texts([f"0 {form}" for form in self._name_forms])
        hashes = self._word_filter.table.filter_texts(*texts).notes[:, FIRST_FORM_COLUMN].tolist()
        forms = sorted(enumerate(self._name_forms), key=lambda entry: entry[1])  # A collision has one outcome.
        return {hashes[index]: self.allowed_count + index for index, _ in forms}


create_lexicon = lru_cache(2)(Lexicon)


def _read_terms() -> set[str]:
    """Return the words that the default allowlist lets pass in every case."""
    return set(fold_words(list(itertools.filterfalse(str.islower, DEFAULT_ALLOWLIST_PATH.read_text("utf-8").split()))))


def _read_glossary() -> set[str]:
    lines = Path(__file__).with_name("glossary.txt").read_text("utf-8").splitlines()
    words = [word for line in lines for word in split_words(line.partition("#")[0])]
    stems = [word.removesuffix("e") for word in words] + [word[:-1] + "i" for word in words if word.endswith("y")]
    return {*words, *(word + "s" for word in words), *(stem + end for stem in stems for end in ("es", "ed", "ing"))}


class WordList(NamedTuple):
    """`uses` has every word that the log or its parties have.

    `keep_rates` [row, client or matter, bucket] is the share of a bucket's texts that keep a word, and `word_rows`
    has the row of each word of the lexicon. Row 0 keeps a word everywhere, and row 1 nowhere.
    """

    word_filter: WordFilter
    word_rows: Array
    keep_rates: Array
    uses: Mapping[str, WordUse]
    sparse_share: float  # Of the texts, those that lose most words to the allowlist.
    common_words: bytes | None  # For `LedgerHeader.common_words`, or None if the log is too small to show them.
    party_words: bytes  # For `LedgerHeader.party_words`.
    unspaced_parties: UnspacedParties = _NO_PARTIES

    def list_warnings(self) -> list[str]:
        warning = (
            f"{self.sparse_share:.0%} of the log's texts lose most words to the federation's allowlist, and count as "
            "one query toward a centroid; a federation in another language needs its own allowlist"
        )
        return [warning] * (self.sparse_share > _MAX_SPARSE_SHARE)

    def search_texts(self, batch: LabeledTexts, word_hashes: Array) -> Array:
        """Return whether the allowlist lets a word with one of `word_hashes` pass in each text.

        A word that overlaps a name with such a hash counts too.
        """
        lexicon = create_lexicon(self.word_filter)
        content, sizes = batch.encode_texts(self.word_filter)
        has_overlap = batch.encode_texts(self.word_filter, self.unspaced_parties.select_names(word_hashes))[1] != sizes
        starts, forms, *_ = lexicon.find_forms(content, sizes)
        form_hashes = lexicon.word_hashes[lexicon.form_words[: lexicon.allowed_count]]
        is_match = np.isin(forms[: starts[-1]], np.flatnonzero(np.isin(form_hashes, word_hashes)))
        return np.asarray(has_overlap | (np.diff(np.append(0, is_match.cumsum())[starts]) > 0))

    def filter_texts(self, batch: LabeledTexts) -> list[str]:
        """Return the texts to embed. One that loses most words to the allowlist is empty, so it fills no floor."""
        return self.filter_into_bytes(batch).decode()

    def filter_into_bytes(self, batch: LabeledTexts) -> FilteredTexts:
        """The result has the `notes` of Occurrences."""
        content, sizes = batch.encode_texts(self.word_filter, self.unspaced_parties)
        lexicon = create_lexicon(self.word_filter)
        occurrences, output = lexicon.find_forms(content, sizes), np.empty(len(content) + PADDING_SIZE, np.uint8)
        is_kept = np.append(False, self.word_rows == 0)
        scratch = np.empty(np.diff(occurrences.starts).max(initial=0) + 1, np.uint32)
        size = _load_removal_kernel()(
            content, sizes, *occurrences, lexicon.allowed_words, is_kept, self.word_rows, self.keep_rates,
            batch.find_buckets(), scratch, output,
        )  # fmt: skip
        return FilteredTexts(output[:size].tobytes(), sizes, occurrences.notes)


@define_kernel(
    bytes, (np.int64, 1), (np.int64, 1), (np.int32, 1), (np.uint32, 1), (np.int64, 2), (np.uint32, 1), (np.uint8, 1),
    (np.int64, 1), (np.float64, 3), (np.int64, 2), (np.uint32, 1), (np.uint8, 1), nogil=True,
)  # fmt: skip
def _load_removal_kernel(
    content: bytes, sizes: Array, starts: Array, forms: Array, offsets: Array, notes: Array, allowed_words: Array,
    is_kept: Array, word_rows: Array, keep_rates: Array, buckets: Array, candidates: Array, output: Array,
) -> int:  # fmt: skip
    """Write the filtered texts to `output` and their sizes to `sizes`, and return the total size.

    `is_kept` is 1 for each value of `allowed_words` whose word always stays.
    """
    end = position = 0
    for text in range(len(notes)):
        text_start, end, first_position, removed_count = end, end + sizes[text], position, 0
        word_sum = candidate_count = np.uint64(0)
        for index in range(np.uint64(starts[text]), np.uint64(starts[text + 1])):
            number = allowed_words[np.uint64(forms[index] + 1)]
            candidates[candidate_count] = index
            word_sum += np.uint64(number) * np.uint64(is_kept[number])
            candidate_count += np.uint64(1 - is_kept[number])
        # A draw depends only on the words that always stay, so every pass repeats it, and no name affects it.
        seed = word_sum * HASH_MULTIPLIER >> np.uint64(32)
        for candidate in range(candidate_count):
            number, is_removed = allowed_words[forms[candidates[candidate]] + 1], True
            if number:
                row = word_rows[number - 1]
                draw = (seed ^ np.uint64(number) * HASH_MULTIPLIER) * HASH_MULTIPLIER >> np.uint64(40)
                rate = min(keep_rates[row, 0, buckets[0, text]], keep_rates[row, 1, buckets[1, text]])
                is_removed = draw / 2**24 >= rate
            candidates[removed_count] = offsets[candidates[candidate]]
            removed_count += is_removed
        if notes[text, 0] >= 0 and removed_count < starts[text + 1] - starts[text]:
            position = remove_words(content, text_start, end, candidates, removed_count, output, position)
        sizes[text] = position - first_position
    return position
