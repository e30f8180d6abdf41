"""Counts how a log uses each word of the allowlist, in constant memory, and derives the firm's word list.

journal/firm-word-list.md has the options and the measurements.
"""

from collections.abc import Iterable, Mapping

import numpy as np

from fedrouter.client.vocabulary.word_list import (
    BUCKET_COUNT,
    KIND_COUNT,
    LabeledTexts,
    RemovalReason,
    WordList,
    WordUse,
    create_lexicon,
)
from fedrouter.embedders.word_filter import WordFilter, fold_word, split_words
from fedrouter.numerics.arrays import Array

# A word is concentrated if this many clients or matters hold most of its uses...
_TOP_COUNT = 3
# ... and use it this many times as often as the other texts do.
_MIN_RATE_RATIO = 3
# A party's word, such as "bank", stays if this share of the labeled texts outside its top labels uses it.
_MIN_ORDINARY_RATE, _MIN_ORDINARY_USE_COUNT = 0.01, 10
# A word with fewer uses is removed. That needs a log with this many distinct texts.
_MIN_USE_COUNT, _MIN_TEXT_COUNT = 6, 300
# A repeated text is found by its digest's bit. That skips 4% of 20 million distinct texts.
_SEEN_TEXT_BIT_COUNT = 1 << 28
# By kind of label. A whole log can have one client, or one name in a standing notice, and still many matters.
_IS_MATTER = False, True, False


class WordCounts:
    """Each count is a number of distinct texts."""

    def __init__(self, word_filter: WordFilter) -> None:
        self._word_filter, self._lexicon = word_filter, create_lexicon(word_filter)
        word_count = len(self._lexicon.indices)
        self._use_counts = np.zeros((KIND_COUNT, word_count, BUCKET_COUNT + 1), np.uint32)
        self._text_counts = np.zeros((KIND_COUNT, BUCKET_COUNT + 1), np.int64)
        self._name_counts = np.zeros(word_count, np.int64)
        self._sparse_text_count = np.zeros(1, np.int64)
        self._is_party, self._is_forced = np.zeros((2, word_count), np.bool_)
        self._seen_text_bits = np.zeros(_SEEN_TEXT_BIT_COUNT // 8, np.uint8)

    def add_parties(self, names: Iterable[str], is_forced: bool = False) -> None:
        """With `is_forced`, the words are removed even if they are terms or in wide use."""
        words = (word for name in self._word_filter.encode_texts(list(names)) for word in split_words(name.decode()))
        indices = (self._lexicon.indices.get(fold_word(word)) for word in words)
        selection = [index for index in indices if index is not None]
        self._is_party[selection] = True
        self._is_forced[selection] |= is_forced

    def add_texts(self, batch: LabeledTexts, digests: Array) -> None:
        """A text with the digest of an earlier one is skipped."""
        lexicon, (bits, rows) = self._lexicon, np.unique(digests % _SEEN_TEXT_BIT_COUNT, return_index=True)
        masks = (1 << (bits & 7)).astype(np.uint8)
        rows = rows[self._seen_text_bits[bits >> 3] & masks == 0]
        np.bitwise_or.at(self._seen_text_bits, bits >> 3, masks)
        batch = LabeledTexts([batch.texts[row] for row in rows.tolist()], *(hashes[rows] for hashes in batch[1:]))
        contents = self._word_filter.encode_texts(batch.texts)
        _, sizes, notes = self._word_filter.table.filter_texts(contents)
        self._sparse_text_count += np.count_nonzero((notes[:, 0] < 0) | (sizes == 0))
        text_indices, forms, opens_sentence = lexicon.table.find_words(contents)
        is_counted = (forms >= 0) & ~(lexicon.is_name_form[forms] & opens_sentence)
        text_indices, forms = text_indices[is_counted], forms[is_counted]
        keys = np.sort((text_indices * 2 + lexicon.is_name_form[forms]) << 32 | lexicon.form_words[forms])
        keys = keys[np.diff(keys, prepend=-1) > 0]
        text_indices, is_name, words = keys >> 33, keys >> 32 & 1 == 1, keys & 0xFFFFFFFF
        self._name_counts += np.bincount(words[is_name], minlength=len(self._name_counts))
        text_indices, words = text_indices[~is_name], words[~is_name]
        for kind, buckets in enumerate(batch.find_buckets(notes[:, 1])):
            self._text_counts[kind] += np.bincount(buckets, minlength=BUCKET_COUNT + 1)
            cells = words * (BUCKET_COUNT + 1) + buckets[text_indices]
            np.add.at(self._use_counts[kind].reshape(-1), cells, np.uint32(1))

    def export_arrays(self) -> dict[str, Array]:
        """Return the nonzero entries of each array, and their indices."""
        indices = {name: np.flatnonzero(array) for name, array in self._get_arrays().items()}
        values = {name: array[indices[name]] for name, array in self._get_arrays().items()}
        return values | {f"{name}.indices": array for name, array in indices.items()}

    def import_arrays(self, arrays: Mapping[str, Array]) -> None:
        """Continue from a result of `export_arrays`. Call this first."""
        for name, array in self._get_arrays().items():
            array[arrays[f"{name}.indices"]] = arrays[name]

    def _get_arrays(self) -> dict[str, Array]:
        return {name: value.reshape(-1) for name, value in vars(self).items() if isinstance(value, np.ndarray)}

    def create_word_list(self) -> WordList:
        lexicon, text_count = self._lexicon, int(self._text_counts[0].sum())
        is_general = lexicon.is_general
        use_counts = self._use_counts[0].sum(axis=1, dtype=np.int64)
        used = np.flatnonzero(use_counts)
        kinds = list(map(_compare_labels, self._use_counts[:, used].astype(np.int64), self._text_counts, _IS_MATTER))
        keep_rates, is_ordinary = np.stack([rates for rates, _ in kinds], axis=1), np.zeros_like(is_general)
        is_ordinary[used] = np.all([flags for _, flags in kinds], axis=0)
        keep_rates[is_general[used]] = 1
        is_concentrated, is_rare = np.zeros_like(is_general), (use_counts < _MIN_USE_COUNT) & ~is_general
        is_concentrated[used] = np.any(keep_rates.max(axis=2) == 0, axis=1)
        # So small a log does not show the firm's vocabulary, and its texts would lose most of their words.
        is_rare &= text_count >= _MIN_TEXT_COUNT and 2 * use_counts[is_rare].sum() < use_counts.sum()
        conditions = {
            RemovalReason.PARTY: (self._is_party & ~lexicon.is_term & ~is_ordinary) | self._is_forced,
            RemovalReason.CAPITALIZED: self._name_counts >= np.maximum(use_counts, 1),
            RemovalReason.CONCENTRATED: is_concentrated,
            RemovalReason.RARE: is_rare,
        }
        reasons = [None, *conditions]
        reason_indices = np.select(list(conditions.values()), list(range(1, len(reasons))))
        words, is_listed = list(lexicon.indices), (use_counts > 0) | self._is_party
        uses = {
            words[index]: WordUse(reasons[reason_indices[index]], int(use_counts[index]))
            for index in np.flatnonzero(is_listed).tolist()
        }
        word_rows = np.minimum(reason_indices, 1)
        is_thinned = (keep_rates < 1).any(axis=(1, 2)) & (word_rows[used] == 0)
        word_rows[used[is_thinned]] = 2 + np.arange(np.count_nonzero(is_thinned))
        constant_rates = np.ones((2, *keep_rates.shape[1:])) * [[[1]], [[0]]]
        keep_rates = np.concatenate([constant_rates, keep_rates[is_thinned]])
        return WordList(
            self._word_filter, word_rows, keep_rates, uses, self._sparse_text_count.item() / max(text_count, 1)
        )


def _compare_labels(use_counts: Array, text_counts: Array, is_matter: bool) -> tuple[Array, Array]:
    """Return the keep rates for `use_counts` [word, bucket], and whether each word is in ordinary use.

    The buckets in which a word is concentrated, and the unlabeled texts, keep it at its rate in the other buckets.
    """
    order = np.argsort(-use_counts[:, :-1], axis=1, kind="stable")
    ranked_uses, ranked_texts = np.take_along_axis(use_counts, order, axis=1), text_counts[order]
    # Axis 1 is for the steps. Each compares _TOP_COUNT buckets with the later ones.
    starts = np.arange(0, BUCKET_COUNT, _TOP_COUNT)
    top_uses = np.add.reduceat(ranked_uses, starts, axis=1)
    top_texts = np.add.reduceat(ranked_texts * (ranked_uses > 0), starts, axis=1)
    other_uses = ranked_uses.sum(axis=1, keepdims=True) - top_uses.cumsum(axis=1)
    other_texts = text_counts[:-1].sum() - top_texts.cumsum(axis=1)
    # Unlabeled texts may be about other matters or about the same ones, so either view suffices.
    views = (other_uses, other_texts), (other_uses + use_counts[:, -1:], other_texts + text_counts[-1])
    is_concentrated = np.any(
        [
            (top_uses > uses) & (top_uses * (texts + 1) > _MIN_RATE_RATIO * (uses + 1) * top_texts)
            for uses, texts in views
        ],
        axis=0,
    )
    if is_matter:
        # That test needs enough other texts. Without them, nothing shows that one matter's word is ordinary.
        is_concentrated[:, 0] |= ranked_uses[:, 0] >= np.maximum(use_counts.sum(axis=1), _MIN_USE_COUNT)
    step_counts = np.logical_and.accumulate(is_concentrated & (ranked_uses[:, starts] > 1), axis=1).sum(axis=1)
    usual_uses, usual_texts = (array[np.arange(len(order)), step_counts - 1] for array in (other_uses, other_texts))
    is_thinned = np.ones(use_counts.shape, np.bool_)
    np.put_along_axis(is_thinned, order, np.arange(BUCKET_COUNT) < _TOP_COUNT * step_counts[:, None], axis=1)
    usual_rates = (usual_uses / np.maximum(usual_texts, 1))[:, None]
    keep_rates = np.where(is_thinned, np.minimum(usual_rates * text_counts / np.maximum(use_counts, 1), 1), 1)
    keep_rates[usual_uses < _MIN_USE_COUNT], keep_rates[step_counts == 0] = 0, 1
    is_ordinary = other_uses[:, 0] >= np.maximum(_MIN_ORDINARY_RATE * other_texts[:, 0], _MIN_ORDINARY_USE_COUNT)
    # A repeat client or opponent is in a dozen matters, and an ordinary word in a part of all.
    is_ordinary &= 2 * np.count_nonzero(ranked_uses, axis=1) > np.count_nonzero(text_counts[:-1])
    return keep_rates, is_ordinary
