"""Counts how a log uses each word of the allowlist, in constant memory, and selects the words that may be embedded.

journal/firm-word-list.md has the options and the measurements.
"""

from collections.abc import Iterable, Mapping, Sequence
from enum import Enum
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import xxhash

from fedrouter.embedders.question import sample_text
from fedrouter.embedders.word_filter import WordFilter, fold_word, split_words
from fedrouter.embedders.words import WordTable
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.arrays import Array

# Labels are hashed into buckets. Labels that share one make a word seem more concentrated, which is the safe side.
_BUCKET_COUNT = 64
# A word is concentrated if this many clients or matters hold most of its uses...
_TOP_COUNT = 3
# ... and use it this many times as often as the other texts do.
_MIN_RATE_RATIO = 3
# A party's word, such as "bank", stays if this share of the labeled texts outside its top labels uses it.
_MIN_ORDINARY_RATE, _MIN_ORDINARY_USE_COUNT = 0.01, 10
# A word with fewer uses is removed, also one with none. So a node removes a new matter's words before a log has them.
# That needs a log with this many distinct texts.
_MIN_USE_COUNT, _MIN_TEXT_COUNT = 6, 300
# A repeated text is found by its hash's bit. That skips 4% of 20 million distinct texts.
_SEEN_TEXT_BIT_COUNT = 1 << 28
_MIN_ALLOWED_SHARE, _MIN_RELEASED_SHARE = 0.5, 0.4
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


class WordList(NamedTuple):
    """`uses` has every word that the log or its parties have. `mask` is for `Embedder.apply_word_mask`.

    `allowed_share` is the share of the log's words that the public allowlist keeps.
    """

    mask: bytes = b""
    uses: Mapping[str, WordUse] = {}
    allowed_share: float = 1.0

    def list_party_words(self) -> frozenset[str]:
        return frozenset(word for word, use in self.uses.items() if use.removal_reason is RemovalReason.PARTY)

    def check_allowed_share(self) -> None:
        """Texts that keep only a few common words would fill a floor without hiding one full query among them."""
        if self.allowed_share < _MIN_RELEASED_SHARE:
            raise InvalidLogError(
                f"the log has nothing to release: the allowlist keeps {self.allowed_share:.0%} of its words, expected "
                f"at least {_MIN_RELEASED_SHARE:.0%}; ask the operator for an allowlist in the log's language",
                "too_few_queries",
            )

    def list_warnings(self) -> list[str]:
        warning = (
            f"the federation's allowlist keeps only {self.allowed_share:.0%} of the log's words, so routing hardly "
            "sees what a query asks; a federation in another language needs its own allowlist"
        )
        return [warning] * (self.allowed_share < _MIN_ALLOWED_SHARE)


class _Lexicon:
    """A table of the allowlist's forms, and of the capitalized ones that it removes as names."""

    def __init__(self, word_filter: WordFilter) -> None:
        self.indices = {word: index for index, word in enumerate(word_filter.forms_by_word)}
        forms = sorted(word_filter.allowed_words, key=len)
        name_forms = {form.capitalize(): form for form in forms if form.capitalize() not in word_filter.allowed_words}
        self.table = WordTable([*forms, *name_forms])
        self.form_words = np.array([self.indices[fold_word(form)] for form in (*forms, *name_forms.values())])
        self.is_name_form = np.arange(len(self.form_words)) >= len(forms)
        # The allowlist states that these are no names: function words, requests and legal terms.
        self.is_term = np.array([not all(map(str.islower, entry)) for entry in word_filter.forms_by_word.values()])
        self.is_term &= np.array([word.upper() != word for word in self.indices])


_create_lexicon = lru_cache(2)(_Lexicon)


class WordCounts:
    """Each count is a number of distinct texts."""

    def __init__(self, word_filter: WordFilter) -> None:
        self._word_filter, self._lexicon = word_filter, _create_lexicon(word_filter)
        word_count = len(self._lexicon.indices)
        # By kind of label, word and bucket. The kinds are the client, the matter, and the matter or else a name in the
        # text. The last bucket is for the texts without a label.
        self._use_counts = np.zeros((3, word_count, _BUCKET_COUNT + 1), np.uint32)
        self._text_counts = np.zeros((3, _BUCKET_COUNT + 1), np.int64)
        self._name_counts = np.zeros(word_count, np.int64)
        self._word_count = self._removed_word_count = 0
        self._is_party, self._is_forced = np.zeros((2, word_count), np.bool_)
        self._seen_text_bits = np.zeros(_SEEN_TEXT_BIT_COUNT // 8, np.uint8)

    def add_parties(self, names: Iterable[str], is_forced: bool = False) -> None:
        """With `is_forced`, the words are removed even if they are terms or in wide use."""
        words = (word for name in self._word_filter.encode_texts(list(names)) for word in split_words(name.decode()))
        indices = (self._lexicon.indices.get(fold_word(word)) for word in words)
        selection = [index for index in indices if index is not None]
        self._is_party[selection] = True
        self._is_forced[selection] |= is_forced

    def add_texts(self, texts: Sequence[str], client_hashes: Array, matter_hashes: Array) -> None:
        """The hashes are 0 for a text without that label. A text that was added before is skipped."""
        contents, lexicon = self._word_filter.encode_texts(list(map(sample_text, texts))), self._lexicon
        bits = np.fromiter(map(xxhash.xxh3_64_intdigest, contents), np.uint64, len(contents)) % _SEEN_TEXT_BIT_COUNT
        bits, rows = np.unique(bits, return_index=True)
        masks = (1 << (bits & 7)).astype(np.uint8)
        rows = rows[self._seen_text_bits[bits >> 3] & masks == 0]
        np.bitwise_or.at(self._seen_text_bits, bits >> 3, masks)
        text_indices, forms, keys, is_first = lexicon.table.find_words([contents[row] for row in rows.tolist()])
        is_name = (forms < 0) | (lexicon.is_name_form[forms] & ~is_first)
        self._word_count += len(is_name)
        self._removed_word_count += int(is_name.sum())
        # The greatest hash of a text's names stands for its matter. Texts with mostly the same names often share it.
        name_hashes = np.zeros(len(rows), np.uint64)
        np.maximum.at(name_hashes, text_indices[is_name], (keys[is_name].astype(np.uint64) * _HASH_FACTOR) >> 32)
        is_counted = (forms >= 0) & (is_name | ~lexicon.is_name_form[forms])
        text_indices, forms = text_indices[is_counted], forms[is_counted]
        keys = np.sort((text_indices * 2 + lexicon.is_name_form[forms]) << 32 | lexicon.form_words[forms])
        keys = keys[np.diff(keys, prepend=-1) > 0]
        text_indices, is_name, words = keys >> 33, keys >> 32 & 1 == 1, keys & 0xFFFFFFFF
        self._name_counts += np.bincount(words[is_name], minlength=len(self._name_counts))
        text_indices, words = text_indices[~is_name], words[~is_name]
        clients, matters = client_hashes[rows], matter_hashes[rows]
        clients, matters = np.where(clients, clients, matters), np.where(matters, matters, clients)
        for kind, labels in enumerate([clients, matters, np.where(matters, matters, name_hashes)]):
            buckets = np.where(labels != 0, labels % _BUCKET_COUNT, _BUCKET_COUNT).astype(np.intp)
            self._text_counts[kind] += np.bincount(buckets, minlength=_BUCKET_COUNT + 1)
            cells = words * (_BUCKET_COUNT + 1) + buckets[text_indices]
            np.add.at(self._use_counts[kind].reshape(-1), cells, np.uint32(1))

    def create_word_list(self, earlier_mask: bytes = b"") -> WordList:
        """`earlier_mask` stays in force if too few texts remain, as in a log that is now only feedback."""
        use_counts, is_term = self._use_counts[0].sum(axis=1, dtype=np.int64), self._lexicon.is_term
        used = np.flatnonzero(use_counts)
        is_concentrated, is_ordinary = np.zeros_like(is_term), use_counts > 0
        for counts, text_counts in zip(self._use_counts[:, used], self._text_counts, strict=True):
            is_concentrated_in_kind, is_ordinary_in_kind = _compare_top_labels(counts, text_counts)
            is_concentrated[used] |= is_concentrated_in_kind
            is_ordinary[used] &= is_ordinary_in_kind
        is_rare = (use_counts < _MIN_USE_COUNT) & ~is_term
        earlier_bits = np.unpackbits(np.frombuffer(earlier_mask, np.uint8))
        was_removed = earlier_bits[: len(is_rare)] == 0 if 0 <= len(earlier_bits) - len(is_rare) < 8 else False
        if self._text_counts[0].sum() < _MIN_TEXT_COUNT or 2 * use_counts[is_rare].sum() >= use_counts.sum():
            # So small a log does not show the firm's vocabulary, and its texts would lose most of their words.
            is_rare[:] = was_removed
        elif np.count_nonzero(self._text_counts[1]) <= _TOP_COUNT and not self._text_counts[1, -1]:
            # No other matter can show that a word is ordinary.
            is_rare |= was_removed
        conditions = {
            RemovalReason.PARTY: (self._is_party & ~is_term & ~is_ordinary) | self._is_forced,
            RemovalReason.CAPITALIZED: self._name_counts >= np.maximum(use_counts, 1),
            RemovalReason.CONCENTRATED: is_concentrated,
            RemovalReason.RARE: is_rare,
        }
        reasons = [None, *conditions]
        reason_indices = np.select(list(conditions.values()), list(range(1, len(reasons))))
        words, is_listed = list(self._lexicon.indices), (use_counts > 0) | self._is_party
        uses = {
            words[index]: WordUse(reasons[reason_indices[index]], int(use_counts[index]))
            for index in np.flatnonzero(is_listed).tolist()
        }
        mask = np.packbits(reason_indices == 0).tobytes() if reason_indices.any() else b""
        return WordList(mask, uses, 1 - self._removed_word_count / max(self._word_count, 1))


def _compare_top_labels(use_counts: Array, text_counts: Array) -> tuple[Array, Array]:
    """Return whether each word is concentrated, and whether it is ordinary. `use_counts` is by word and bucket."""
    buckets = np.argsort(use_counts[:, :-1], axis=1, kind="stable")[:, -_TOP_COUNT:]
    top_counts = np.take_along_axis(use_counts, buckets, axis=1).astype(np.int64)
    top_uses, top_texts = top_counts.sum(axis=1), (text_counts[buckets] * (top_counts > 0)).sum(axis=1)
    other_uses, other_texts = use_counts.sum(axis=1, dtype=np.int64) - top_uses, text_counts.sum() - top_texts
    labeled_uses, labeled_texts = other_uses - use_counts[:, -1], other_texts - text_counts[-1]
    # Unlabeled texts may be about other matters or about the same ones, so either view suffices.
    is_concentrated = [
        (top_uses > uses) & (top_uses * (texts + 1) > _MIN_RATE_RATIO * (uses + 1) * top_texts)
        for uses, texts in ((other_uses, other_texts), (labeled_uses, labeled_texts))
    ]
    is_ordinary = labeled_uses >= np.maximum(_MIN_ORDINARY_RATE * labeled_texts, _MIN_ORDINARY_USE_COUNT)
    # A repeat client or opponent is in a dozen matters, and an ordinary word in a part of all.
    is_ordinary &= 2 * np.count_nonzero(use_counts[:, :-1], axis=1) > np.count_nonzero(text_counts[:-1])
    return np.any(is_concentrated, axis=0) & (top_counts[:, -1] > 1), is_ordinary
