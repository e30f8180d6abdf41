"""The firm's word list, and its application to the texts of an upload. Routing does not use it."""

from collections.abc import Mapping, Sequence
from enum import Enum
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash

from fedrouter.embedders.word_filter import WordFilter, fold_word, split_words
from fedrouter.embedders.words import WordTable
from fedrouter.numerics.arrays import Array

# Labels are hashed into buckets. Labels that share one make a word seem more concentrated, which is the safe side.
# A further bucket is for the texts without a label.
BUCKET_COUNT = 64
_MAX_SPARSE_SHARE = 0.2
_HASH_FACTOR = np.uint64(0x9E3779B97F4A7C15)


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
    """`texts` are samples, as `Embedder.sample_text` gives. A hash is that of a text's first such label, or 0."""

    texts: Sequence[str]
    client_hashes: Array
    matter_hashes: Array

    def find_buckets(self, name_hashes: Array | None = None) -> Array:
        """Return a row each for the client and the matter, and with `name_hashes` for the matter or else a name."""
        clients = np.where(self.client_hashes, self.client_hashes, self.matter_hashes)
        matters = np.where(self.matter_hashes, self.matter_hashes, clients)
        names = [] if name_hashes is None else [np.where(matters, matters, name_hashes.astype(np.uint64))]
        labels = np.stack([clients, matters, *names])
        return np.where(labels != 0, labels % BUCKET_COUNT, BUCKET_COUNT).astype(np.intp)


class Lexicon:
    """A table of the allowlist's forms, and of the capitalized ones that it removes as names.

    A term passes the allowlist even if capitalized. That spelling is a word of its own, because it may be a party.
    """

    def __init__(self, word_filter: WordFilter) -> None:
        forms, allowed_words = sorted(word_filter.allowed_words, key=len), word_filter.allowed_words
        words = list(word_filter.forms_by_word)
        words += [word.capitalize() for word in words if word != word.capitalize() in allowed_words]
        self.indices = {word: index for index, word in enumerate(words)}
        name_forms = {form.capitalize(): form for form in forms if form.capitalize() not in allowed_words}
        self.table = WordTable([*forms, *name_forms])
        self.form_words = np.array(
            [self.indices.get(form, self.indices[fold_word(form)]) for form in (*forms, *name_forms.values())]
        )
        self.is_name_form = np.arange(len(self.form_words)) >= len(forms)
        self.folded_words = np.array([self.indices.get(fold_word(word), index) for index, word in enumerate(words)])
        self.is_capitalized = self.folded_words != np.arange(len(words))
        # Function words, requests and legal terms.
        self.is_term = np.isin(self.folded_words, self.folded_words[self.is_capitalized])
        self.word_hashes = np.fromiter((xxhash.xxh32_intdigest(word.encode()) for word in words), "<u4")
        self.is_general = self.is_term | np.fromiter(map(_read_glossary().__contains__, words), np.bool_)


create_lexicon = lru_cache(2)(Lexicon)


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

    def list_warnings(self) -> list[str]:
        warning = (
            f"{self.sparse_share:.0%} of the log's texts lose most words to the federation's allowlist, and count as "
            "one query toward a centroid; a federation in another language needs its own allowlist"
        )
        return [warning] * (self.sparse_share > _MAX_SPARSE_SHARE)

    def list_party_words(self) -> frozenset[str]:
        words = (word for word, use in self.uses.items() if use.removal_reason is RemovalReason.PARTY)
        return frozenset(map(fold_word, words))

    def filter_texts(self, batch: LabeledTexts) -> list[str]:
        """Return the texts to embed. One that loses most words to the allowlist is empty, so it fills no floor."""
        word_filter, lexicon = self.word_filter, create_lexicon(self.word_filter)
        contents = word_filter.encode_texts(batch.texts)
        word_surpluses = word_filter.table.filter_texts(contents).notes[:, 0]
        text_indices, forms, _ = lexicon.table.find_words(contents)
        is_allowed = (forms >= 0) & ~lexicon.is_name_form[forms]
        text_indices, words = text_indices[is_allowed], lexicon.form_words[forms[is_allowed]]
        rows, word_hashes = self.word_rows[words], (words + 1).astype(np.uint64) * _HASH_FACTOR
        # A draw depends only on the words that always stay, so every pass repeats it, and no name affects it.
        seeds, drawn = np.zeros(len(contents), np.uint64), np.flatnonzero(rows)
        np.add.at(seeds, text_indices, word_hashes * (rows == 0))
        draws = ((seeds[text_indices[drawn]] >> 32 ^ word_hashes[drawn]) * _HASH_FACTOR >> 40) / 2**24
        buckets = batch.find_buckets()[:, text_indices[drawn]]
        is_removed = word_surpluses[text_indices] < 0
        is_removed[drawn] |= draws >= self.keep_rates[rows[drawn], [[0], [1]], buckets].min(axis=0)
        content, sizes, _ = word_filter.table.filter_texts(contents, is_removed)
        ends = np.cumsum(sizes).tolist()
        return [content[start:end].decode() for start, end in zip([0, *ends], ends, strict=False)]
