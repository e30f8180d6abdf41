"""Counts how a log uses each word of the allowlist, in constant memory, and derives the firm's word list.

journal/firm-word-list.md has the options and the measurements.
"""

from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy.sparse import csr_array

from fedrouter.client.vocabulary.word_list import (
    BUCKET_COUNT,
    LabeledTexts,
    RemovalReason,
    WordList,
    WordUse,
    create_lexicon,
)
from fedrouter.embedders.excerpts import restore_name_hashes
from fedrouter.embedders.word_filter import WordFilter, fold_word, split_words
from fedrouter.embedders.words import NAME_BIT_COUNT
from fedrouter.formats.identifiers import IdentifierKind, hash_identifier
from fedrouter.numerics.arrays import Array

_LABEL_KINDS: tuple[IdentifierKind, ...] = ("client", "matter")
# A word is concentrated if this many clients or matters hold most of its uses...
_TOP_COUNT = 3
# ... and use it this many times as often as the other texts do.
_MIN_RATE_RATIO = 3
# A party's word, such as "bank", stays if this share of the labeled texts outside its top labels uses it, or if that
# many texts do in clients and matters that neither capitalize it nor have it in their labels.
_MIN_ORDINARY_RATE, _MIN_ORDINARY_USE_COUNT = 0.01, 10
# A word with fewer uses is removed. That needs a log with this many distinct texts.
_MIN_USE_COUNT, _MIN_TEXT_COUNT = 6, 300
# The ledger keeps this many of the most frequent words, for a log that rotation leaves with fewer texts.
_MAX_COMMON_WORD_COUNT = 4096
# A repeated text is found by its digest's bit. That skips 4% of 20 million distinct texts.
_SEEN_TEXT_BIT_COUNT = 1 << 28
_MAX_SPARSE_SHARE, _MIN_SAVED_TEXT_COUNT = 0.1, 5000


class WordCounts:
    """Each count is a number of distinct texts."""

    def __init__(self, word_filter: WordFilter) -> None:
        self._word_filter, self._lexicon = word_filter, create_lexicon(word_filter)
        word_count = len(self._lexicon.indices)
        # The first axis is for the rows of `find_buckets`.
        self._use_counts = np.zeros((3, word_count, BUCKET_COUNT + 1), np.uint32)
        self._text_counts = np.zeros((3, BUCKET_COUNT + 1), np.int64)
        self._name_counts = np.zeros((word_count, BUCKET_COUNT + 1), np.uint32)  # By matter.
        # By each name of an unlabeled text. The last row counts the texts.
        self._counts_by_name = np.zeros((word_count + 1, NAME_BIT_COUNT), np.int64)
        self._sparse_text_count = np.zeros(1, np.int64)
        # By client and by matter, a bit for each bucket in which a word may be a party.
        self._party_buckets, self._is_forced = np.zeros((2, word_count), np.uint64), np.zeros(word_count, np.bool_)
        self._seen_labels, self._added_text_count = set[str](), 0
        self._seen_text_bits = np.zeros(_SEEN_TEXT_BIT_COUNT // 8, np.uint8)

    def add_labels(self, labels: Iterable[str]) -> None:
        """Record that the words of each client or matter are parties in its own texts."""
        self._seen_labels |= (labels := set(labels) - self._seen_labels)
        for label, words in self._find_words(labels):
            for buckets, kind in zip(self._party_buckets, _LABEL_KINDS, strict=True) if words else ():
                buckets[words] |= np.uint64(1 << hash_identifier(kind, label) % BUCKET_COUNT)

    def add_parties(self, names: Iterable[str], is_forced: bool = False) -> None:
        """These may be parties in any text. With `is_forced`, even terms and words in wide use are removed."""
        words = [word for _, words in self._find_words(names) for word in words]
        self._party_buckets[:, words] = np.iinfo(np.uint64).max
        self._is_forced[words] |= is_forced

    def _find_words(self, names: Iterable[str]) -> Iterator[tuple[str, list[int]]]:
        for name, content in zip(names := list(names), self._word_filter.encode_texts(names), strict=True):
            indices = (self._lexicon.indices.get(fold_word(word)) for word in split_words(content.decode()))
            yield name, [index for index in indices if index is not None]

    def add_texts(self, batch: LabeledTexts, digests: Array) -> None:
        """A text with the digest of an earlier one is skipped."""
        lexicon, (bits, rows) = self._lexicon, np.unique(digests % _SEEN_TEXT_BIT_COUNT, return_index=True)
        self._added_text_count += len(digests)
        masks = (1 << (bits & 7)).astype(np.uint8)
        rows = rows[self._seen_text_bits[bits >> 3] & masks == 0]
        np.bitwise_or.at(self._seen_text_bits, bits >> 3, masks)
        batch = LabeledTexts([batch.texts[row] for row in rows.tolist()], *(hashes[rows] for hashes in batch[1:]))
        contents = self._word_filter.encode_texts(batch.texts)
        _, sizes, notes = self._word_filter.table.filter_texts(contents)
        restore_name_hashes(batch.texts, notes)
        self._sparse_text_count += np.count_nonzero((notes[:, 0] < 0) | (sizes == 0))
        text_indices, forms, opens_sentence = lexicon.table.find_words(contents)
        words, is_use = lexicon.form_words[forms], (forms >= 0) & ~lexicon.is_name_form[forms]
        is_name = (forms >= 0) & ~opens_sentence & (~is_use | lexicon.is_capitalized[words])
        name_keys = (text_indices[is_name] * 2 + 1) << 32 | lexicon.folded_words[words[is_name]]
        keys = np.sort(np.append(text_indices[is_use] << 33 | words[is_use], name_keys))
        keys = keys[np.diff(keys, prepend=-1) > 0]
        text_indices, is_name, words = keys >> 33, keys >> 32 & 1 == 1, keys & 0xFFFFFFFF
        all_buckets = batch.find_buckets(notes[:, 1])
        np.add.at(self._name_counts, (words[is_name], all_buckets[1, text_indices[is_name]]), np.uint32(1))
        text_indices, words = text_indices[~is_name], words[~is_name]
        name_rows, name_bits = np.nonzero(
            notes[:, 2:] >> np.arange(NAME_BIT_COUNT) & (all_buckets[1:2].T == BUCKET_COUNT)
        )
        names = csr_array((np.ones_like(name_rows), (name_rows, name_bits)), (len(rows), NAME_BIT_COUNT))
        uses = csr_array((np.ones_like(words), (words, text_indices)), (len(self._counts_by_name), len(rows)))
        products = (uses @ names).tocoo()
        self._counts_by_name[products.row, products.col] += products.data
        self._counts_by_name[-1] += np.bincount(name_bits, minlength=NAME_BIT_COUNT)
        for kind, buckets in enumerate(all_buckets):
            self._text_counts[kind] += np.bincount(buckets, minlength=BUCKET_COUNT + 1)
            cells = words * (BUCKET_COUNT + 1) + buckets[text_indices]
            np.add.at(self._use_counts[kind].reshape(-1), cells, np.uint32(1))

    def is_worth_saving(self) -> bool:
        return self._added_text_count >= _MIN_SAVED_TEXT_COUNT

    def export_arrays(self) -> dict[str, Array]:
        """Return each array, or the nonzero entries of a sparse one and their indices."""
        arrays = self._get_arrays()
        for name, array in list(arrays.items()):
            if _MAX_SPARSE_SHARE * len(array) > np.count_nonzero(is_nonzero := array != 0):
                arrays[f"{name}.indices"] = indices = np.flatnonzero(is_nonzero).astype(np.uint32)
                arrays[name] = array[indices]
        return arrays

    def import_arrays(self, arrays: Mapping[str, Array]) -> None:
        """Continue from a result of `export_arrays`. Call this first."""
        for name, array in self._get_arrays().items():
            array[arrays.get(f"{name}.indices", slice(None))] = arrays[name]

    def _get_arrays(self) -> dict[str, Array]:
        return {name: value.reshape(-1) for name, value in vars(self).items() if isinstance(value, np.ndarray)}

    def create_word_list(self, earlier_common_words: bytes | None = None) -> WordList:
        """`earlier_common_words` are the `common_words` of the latest list that had them."""
        lexicon, text_count = self._lexicon, int(self._text_counts[0].sum())
        use_counts, name_counts = self._use_counts[0].sum(axis=1, dtype=np.int64), self._name_counts.sum(axis=1)
        # A capitalized term that mostly stands inside a sentence is tested like any other word.
        may_be_name = lexicon.is_capitalized & (2 * name_counts[lexicon.folded_words] >= np.maximum(use_counts, 1))
        is_general, is_term = lexicon.is_general & ~may_be_name, lexicon.is_term & ~may_be_name
        used = np.flatnonzero(use_counts)
        with ThreadPoolExecutor(len(self._text_counts), "word-list") as executor:
            kind_counts = (counts[used].astype(np.int64) for counts in self._use_counts)
            clients, matters, names = executor.map(_Concentration, kind_counts, self._text_counts)
        # A matter's unlabeled texts have several names, so the other names are no evidence of a usual rate.
        is_suspect = names.step_counts > 0
        # The greatest hash misses a name that stands among changing ones.
        name_bits = np.flatnonzero(self._counts_by_name[-1])
        named_uses, named_texts = self._counts_by_name[np.ix_(used, name_bits)], self._counts_by_name[-1, name_bits]
        other_uses = use_counts[used, None] - named_uses
        is_suspect |= np.any(_is_concentrated(named_uses, named_texts, other_uses, text_count - named_texts), axis=1)
        # The test for concentration needs enough other texts. Without them, nothing shows a word to be ordinary.
        is_suspect |= matters.top_uses >= np.maximum(use_counts[used], _MIN_USE_COUNT)
        keep_rates = np.stack([clients.compute_keep_rates(False), matters.compute_keep_rates(is_suspect)], axis=1)
        keep_rates[is_general[used]], is_ordinary = 1, np.zeros_like(is_general)
        is_ordinary[used] = clients.is_ordinary & matters.is_ordinary & names.is_ordinary
        party_buckets = self._party_buckets[:, lexicon.folded_words]
        is_in_label = party_buckets[:, used, None] >> np.arange(BUCKET_COUNT, dtype=np.uint64) & 1 == 1
        # Removing such a word from all texts would show the party by its absence.
        has_other_use = clients.has_other_use(is_in_label[0])
        has_other_use &= matters.has_other_use(is_in_label[1] | (self._name_counts[used, :-1] > 0))
        is_ordinary[used] |= has_other_use
        # Where a word is mostly capitalized, its lower case is probably a name too, even if the glossary has it.
        is_named = self._name_counts[used] >= np.maximum(self._use_counts[1, used], 1)
        is_named[:, :-1] |= is_in_label[1] & (has_other_use & ~is_term[used])[:, None]
        is_concentrated, is_rare = np.zeros_like(is_general), (use_counts < _MIN_USE_COUNT) & ~is_general
        is_concentrated[used] = np.any(keep_rates.max(axis=2) == 0, axis=1)
        np.minimum(keep_rates[:, 1], matters.thin_buckets(is_named), out=keep_rates[:, 1])
        shows_vocabulary = text_count >= _MIN_TEXT_COUNT and 2 * use_counts[is_rare].sum() < use_counts.sum()
        if not shows_vocabulary:
            # Without an earlier vocabulary, the texts of so small a log would lose most of their words.
            is_rare &= earlier_common_words is not None
            is_rare &= ~np.isin(lexicon.word_hashes, np.frombuffer(earlier_common_words or b"", "<u4"))
        is_party = party_buckets.any(axis=0)
        conditions = {
            RemovalReason.PARTY: (is_party & ~is_term & ~is_ordinary) | self._is_forced[lexicon.folded_words],
            RemovalReason.CAPITALIZED: (name_counts >= np.maximum(use_counts, 1)) & ~is_ordinary & ~is_term,
            RemovalReason.CONCENTRATED: is_concentrated,
            RemovalReason.RARE: is_rare,
        }
        reasons = [None, *conditions]
        reason_indices = np.select(list(conditions.values()), list(range(1, len(reasons))))
        words, is_listed = list(lexicon.indices), (use_counts > 0) | (is_party & ~lexicon.is_capitalized)
        listed = np.flatnonzero(is_listed)
        entries = zip(listed.tolist(), reason_indices[listed].tolist(), use_counts[listed].tolist(), strict=True)
        uses = {words[index]: WordUse(reasons[reason], count) for index, reason, count in entries}
        word_rows = np.minimum(reason_indices, 1)
        is_thinned = (keep_rates < 1).any(axis=(1, 2)) & (word_rows[used] == 0)
        word_rows[used[is_thinned]] = 2 + np.arange(np.count_nonzero(is_thinned))
        constant_rates = np.ones((2, *keep_rates.shape[1:])) * [[[1]], [[0]]]
        keep_rates = np.concatenate([constant_rates, keep_rates[is_thinned]])
        common = np.flatnonzero((word_rows == 0) & ~is_general & (use_counts > 0))
        common = common[np.argsort(-use_counts[common], kind="stable")[:_MAX_COMMON_WORD_COUNT]]
        return WordList(
            self._word_filter, word_rows, keep_rates, uses, self._sparse_text_count.item() / max(text_count, 1),
            np.sort(lexicon.word_hashes[common]).tobytes() if shows_vocabulary else None,
        )  # fmt: skip


def _is_concentrated(top_uses: Array, top_texts: Array, other_uses: Array, other_texts: Array) -> Array:
    has_higher_rate = top_uses * (other_texts + 1) > _MIN_RATE_RATIO * (other_uses + 1) * top_texts
    return np.asarray(has_higher_rate & (top_uses > np.maximum(other_uses, 1)))


class _Concentration:
    """Finds the buckets in which each word is concentrated, for one kind of label. `use_counts` is [word, bucket]."""

    def __init__(self, use_counts: Array, text_counts: Array) -> None:
        self._use_counts, self._text_counts = use_counts, text_counts
        # Sorting one key for count and bucket is five times faster than a stable argsort.
        self._order = np.sort(np.arange(BUCKET_COUNT) - BUCKET_COUNT * use_counts[:, :-1], axis=1) & BUCKET_COUNT - 1
        ranked_uses, starts = (
            np.take_along_axis(use_counts, self._order, axis=1),
            np.arange(0, BUCKET_COUNT, _TOP_COUNT),
        )
        # Axis 1 is for the steps. Each compares _TOP_COUNT buckets with the later ones.
        top_uses = np.add.reduceat(ranked_uses, starts, axis=1)
        top_texts = np.add.reduceat(text_counts[self._order] * (ranked_uses > 0), starts, axis=1)
        other_uses = ranked_uses.sum(axis=1, keepdims=True) - top_uses.cumsum(axis=1)
        other_texts = text_counts[:-1].sum() - top_texts.cumsum(axis=1)
        # Unlabeled texts may be about other matters or about the same ones, so either view suffices.
        is_step = _is_concentrated(top_uses, top_texts, other_uses, other_texts)
        is_step |= _is_concentrated(top_uses, top_texts, other_uses + use_counts[:, -1:], other_texts + text_counts[-1])
        is_step &= ranked_uses[:, starts] > 1
        self.step_counts, self.top_uses = np.logical_and.accumulate(is_step, axis=1).sum(axis=1), ranked_uses[:, 0]
        self.is_ordinary = other_uses[:, 0] >= np.maximum(
            _MIN_ORDINARY_RATE * other_texts[:, 0], _MIN_ORDINARY_USE_COUNT
        )
        # A repeat client or opponent is in a dozen matters, and an ordinary word in a part of all.
        self.is_ordinary &= 2 * np.count_nonzero(ranked_uses, axis=1) > np.count_nonzero(text_counts[:-1])

    def has_other_use(self, is_party: Array) -> Array:
        """Return whether several labeled buckets outside `is_party` [word, bucket] use each word."""
        use_counts = self._use_counts[:, :-1] * ~is_party
        is_spread = np.count_nonzero(use_counts, axis=1) > _TOP_COUNT
        return np.asarray(is_spread & (use_counts.sum(axis=1) >= _MIN_ORDINARY_USE_COUNT))

    def compute_keep_rates(self, is_suspect: Array | bool) -> Array:
        """Return [word, bucket]. The concentrating buckets and the unlabeled texts keep a word at the others' rate.

        A word for which `is_suspect` holds counts as concentrated in its first buckets.
        """
        step_counts, is_thinned = np.maximum(self.step_counts, is_suspect), np.ones(self._use_counts.shape, np.bool_)
        np.put_along_axis(is_thinned, self._order, np.arange(BUCKET_COUNT) < _TOP_COUNT * step_counts[:, None], axis=1)
        keep_rates = self.thin_buckets(is_thinned)
        keep_rates[np.sum(self._use_counts, axis=1, where=~is_thinned) < _MIN_USE_COUNT] = 0
        keep_rates[step_counts == 0] = 1
        return keep_rates

    def thin_buckets(self, is_thinned: Array) -> Array:
        """Return the keep rates that give the cells of `is_thinned` a word's rate in its other labeled buckets."""
        is_usual = ~is_thinned[:, :-1]
        # A thinned bucket without the word still shows how rare it is.
        text_counts = (is_usual | (self._use_counts[:, :-1] == 0)) @ self._text_counts[:-1]
        usual_rates = np.sum(self._use_counts[:, :-1], axis=1, where=is_usual) / np.maximum(text_counts, 1)
        keep_rates = usual_rates[:, None] * self._text_counts / np.maximum(self._use_counts, 1)
        return np.where(is_thinned, np.minimum(keep_rates, 1), 1)
