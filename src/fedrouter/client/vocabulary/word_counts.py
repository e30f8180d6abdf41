"""Counts how a log uses each word of the allowlist, in constant memory, and derives the firm's word list.

journal/firm-word-list.md has the options and the measurements.
"""

from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from fedrouter.client.vocabulary.unspaced_parties import UnspacedParties
from fedrouter.client.vocabulary.word_list import (
    BUCKET_COUNT,
    LabeledTexts,
    RemovalReason,
    WordList,
    WordUse,
    create_lexicon,
)
from fedrouter.embedders.word_filter import WordFilter, fold_word, split_words
from fedrouter.embedders.words import NAME_BIT_COUNT, opens_sentence
from fedrouter.formats.identifiers import IdentifierKind, hash_identifier
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.numerics.key_index import KeyIndex

_LABEL_KINDS: tuple[IdentifierKind, ...] = ("client", "matter")
# A word is concentrated if this many clients or matters hold most of its uses...
_TOP_COUNT = 3
# ... and use it this many times as often as the other texts do.
_MIN_RATE_RATIO = 3
# A party's word, such as "bank", stays if this share of the labeled texts outside its top labels uses it, or if that
# many texts do in clients and matters that neither capitalize it nor have it in their labels.
_MIN_ORDINARY_RATE, _MIN_ORDINARY_USE_COUNT = 0.01, 10
# A party's matter keeps its word at this share of the usual rate. At 1 its presence shows, and at 0 its absence.
_PARTY_RATE_SHARE = 0.5
# A word with fewer uses is removed. That needs a log with this many distinct texts.
_MIN_USE_COUNT, _MIN_TEXT_COUNT = 6, 300
# The ledger keeps this many of the most frequent words, for a log that rotation leaves with fewer texts.
_MAX_COMMON_WORD_COUNT = 4096
# A repeated text is found by its digest's bit. That skips 4% of 20 million distinct texts.
_SEEN_TEXT_BIT_COUNT = 1 << 28
# A word's counts: its uses by bucket for each row of `find_buckets`, its uses as a name by matter, and its uses by
# each name of an unlabeled text. `_complete_counts` derives the columns that repeat others.
_KIND_SIZE = BUCKET_COUNT + 1
_NAME_COLUMN, _NAME_BIT_COLUMN = 3 * _KIND_SIZE, 4 * _KIND_SIZE
# The first rows are that of every word without a count, and that which counts all texts.
_EMPTY_ROW, _TEXT_ROW = range(2)
# The low bits of a form's entry. Above them is the row that counts its uses, or _EMPTY_ROW.
_IS_DESCRIBED, _MAY_BE_NAME, _FLAG_COUNT = 1, 2, 2
_MAX_SPARSE_SHARE, _MIN_SAVED_TEXT_COUNT = 0.01, 5000


class WordCounts:
    """Each count is a number of distinct texts."""

    def __init__(self, word_filter: WordFilter) -> None:
        self._word_filter, self._lexicon = word_filter, create_lexicon(word_filter)
        word_count = len(self._lexicon.indices)
        # A word gets the next row when it first occurs, so the pages of the other rows are never touched.
        self._counts = np.zeros((word_count + 2, _NAME_BIT_COLUMN + NAME_BIT_COUNT), np.uint32)
        self._word_rows = np.full(word_count, _EMPTY_ROW, np.uint32)
        self._sparse_text_count = np.zeros(1, np.int64)
        # By client and by matter, a bit for each bucket in which a word may be a party.
        self._party_buckets, self._is_forced = np.zeros((2, word_count), np.uint64), np.zeros(word_count, np.bool_)
        self._added_text_count, self._party_names = 0, set[str]()
        # By 1 more than a form's index, its entry, or 0 until it occurs. A list is not exported.
        self._form_entries = [np.zeros(len(self._lexicon.allowed_words), np.uint32)]
        self._form_entries[0][0] = _IS_DESCRIBED
        self._seen_text_bits = np.zeros(_SEEN_TEXT_BIT_COUNT // 8, np.uint8)

    def add_labels(self, labels: Iterable[str]) -> None:
        """Record that the words of each client or matter are parties in its own texts."""
        entries = [(label, word) for label, words in self._find_words(labels) for word in words]
        for buckets, kind in zip(self._party_buckets, _LABEL_KINDS, strict=True) if entries else ():
            bits = [1 << hash_identifier(kind, label) % BUCKET_COUNT for label, _ in entries]
            np.bitwise_or.at(buckets, [word for _, word in entries], np.array(bits, np.uint64))

    def add_parties(self, names: Iterable[str], is_forced: bool = False) -> None:
        """These may be parties in any text. With `is_forced`, even terms and words in wide use are removed."""
        self._party_names.update(names := list(names))
        words = [word for _, words in self._find_words(names) for word in words]
        self._party_buckets[:, words] = np.iinfo(np.uint64).max
        self._is_forced[words] |= is_forced

    def _find_words(self, names: Iterable[str]) -> Iterator[tuple[str, list[int]]]:
        for name in names:
            words = split_words(self._word_filter.prepare_text(name)) + self._word_filter.list_unspaced_parts(name)
            indices = map(self._lexicon.indices.get, map(fold_word, words))
            yield name, [index for index in indices if index is not None]

    def add_texts(self, batch: LabeledTexts, digests: Array) -> None:
        """A text with the digest of an earlier one is skipped."""
        lexicon, bits = self._lexicon, digests % _SEEN_TEXT_BIT_COUNT
        self._added_text_count += len(digests)
        rows = KeyIndex().add_keys(bits)[1]
        offsets, masks = (bits[rows] >> 3).astype(np.intp), (1 << (bits[rows] & 7)).astype(np.uint8)
        rows = rows[self._seen_text_bits.take(offsets) & masks == 0]
        np.bitwise_or.at(self._seen_text_bits, offsets, masks)
        content, sizes = (batch := batch.select_rows(rows)).encode_texts(self._word_filter)
        occurrences = lexicon.find_original_forms(content, sizes)
        scratch = np.empty((2, np.diff(occurrences.starts).max(initial=0) + 1), np.uint32)
        self._sparse_text_count += _load_counting_kernel()(
            content, sizes, *occurrences, batch.find_buckets(occurrences.notes[:, 1]), lexicon.allowed_count,
            lexicon.form_words, lexicon.folded_words, self._word_rows, self._count_rows(), self._form_entries[0],
            np.zeros((2, len(self._counts)), np.int32), scratch, self._counts,
        )  # fmt: skip

    def _count_rows(self) -> int:
        return int(self._word_rows.max(initial=_TEXT_ROW)) + 1

    def is_worth_saving(self) -> bool:
        return self._added_text_count >= _MIN_SAVED_TEXT_COUNT

    def export_arrays(self) -> dict[str, Array]:
        """Return each array, or the nonzero entries of a sparse one and their indices."""
        arrays = self._get_arrays() | {"_counts": self._counts[: self._count_rows()].reshape(-1)}
        for name, array in list(arrays.items()):
            if _MAX_SPARSE_SHARE * len(array) > np.count_nonzero(array):
                arrays[f"{name}.indices"] = indices = np.flatnonzero(array != 0).astype(np.uint32)
                arrays[name] = array[indices]
        return arrays

    def import_arrays(self, arrays: Mapping[str, Array]) -> None:
        """Continue from a result of `export_arrays`. Call this first."""
        for name, array in self._get_arrays().items():
            if len(arrays[name]) == len(array):  # A copy would cost a page fault for each page.
                setattr(self, name, arrays[name].reshape(getattr(self, name).shape))
            else:
                array[arrays.get(f"{name}.indices", slice(len(arrays[name])))] = arrays[name]

    def _get_arrays(self) -> dict[str, Array]:
        return {name: value.reshape(-1) for name, value in vars(self).items() if isinstance(value, np.ndarray)}

    def create_word_list(self, earlier_common_words: bytes | None = None) -> WordList:
        """`earlier_common_words` are the `common_words` of the latest list that had them."""
        lexicon, counts = self._lexicon, self._counts[: self._count_rows()]
        text_counts = _complete_counts(counts[[_TEXT_ROW]])[0].astype(np.int64)
        text_count = int(text_counts[:_KIND_SIZE].sum())
        kinds = [slice(start, start + _KIND_SIZE) for start in range(0, _NAME_BIT_COLUMN, _KIND_SIZE)]
        use_counts, name_counts = (
            counts[:, columns].sum(1, np.int64)[self._word_rows]
            for columns in (np.s_[_KIND_SIZE:_NAME_COLUMN], kinds[-1])
        )
        # A capitalized term that mostly stands inside a sentence is tested like any other word.
        may_be_name = lexicon.is_capitalized & (2 * name_counts[lexicon.folded_words] >= np.maximum(use_counts, 1))
        is_general, is_term = lexicon.is_general & ~may_be_name, lexicon.is_term & ~may_be_name
        counts = _complete_counts(counts[self._word_rows[used := np.flatnonzero(use_counts)]])
        clients, matters, names = (_Concentration(counts[:, kind], text_counts[kind]) for kind in kinds[:-1])
        # A matter's unlabeled texts have several names, so the other names are no evidence of a usual rate.
        is_suspect = names.step_counts > 0
        # The greatest hash misses a name that stands among changing ones.
        name_columns = _NAME_BIT_COLUMN + np.flatnonzero(text_counts[_NAME_BIT_COLUMN:])
        named_uses, named_texts = counts.take(name_columns, axis=1).astype(np.int64), text_counts[name_columns]
        other_uses = use_counts[used, None] - named_uses
        is_suspect |= np.any(_is_concentrated(named_uses, named_texts, other_uses, text_count - named_texts), axis=1)
        # The test for concentration needs enough other texts. Without them, nothing shows a word to be ordinary.
        is_suspect |= matters.top_uses >= np.maximum(use_counts[used], _MIN_USE_COUNT)
        keep_rates = np.stack([clients.compute_keep_rates(False), matters.compute_keep_rates(is_suspect)], axis=1)
        keep_rates[is_general[used]], is_ordinary = 1, np.zeros_like(is_general)
        is_ordinary[used] = clients.is_ordinary & matters.is_ordinary & names.is_ordinary
        party_buckets = self._party_buckets[:, lexicon.folded_words]
        label_bytes = party_buckets.take(used, axis=1).astype("<u8")[..., None].view(np.uint8)
        is_in_label = np.unpackbits(label_bytes, axis=2, bitorder="little").view(np.bool_)
        # Removing such a word from all texts would show the party by its absence.
        has_other_use = clients.has_other_use(is_in_label[0])
        has_other_use &= matters.has_other_use(is_in_label[1] | (counts[:, kinds[-1]][:, :-1] > 0))
        is_ordinary[used] |= has_other_use
        # Where a word is mostly capitalized, its lower case is probably a name too, even if the glossary has it.
        is_named = counts[:, kinds[-1]] >= np.maximum(counts[:, kinds[1]], 1)
        is_named[:, :-1] |= is_in_label[1] & (has_other_use & ~is_term[used])[:, None]
        is_concentrated, is_rare = np.zeros_like(is_general), (use_counts < _MIN_USE_COUNT) & ~is_general
        is_concentrated[used] = np.any(keep_rates.max(axis=2) == 0, axis=1)
        rows = np.flatnonzero(is_named.any(axis=1))
        party_rates = matters.thin_buckets(rows, is_named[rows]) * np.where(is_named[rows], _PARTY_RATE_SHARE, 1)
        keep_rates[rows, 1] = np.minimum(keep_rates[rows, 1], party_rates)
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
        # A listed word counts without a use, because the firm may have redacted it in the log.
        is_recorded = (use_counts > 0) | (party_buckets == np.iinfo(np.uint64).max).all(axis=0)
        unspaced_parties = UnspacedParties(self._party_names if self._word_filter.unspaced_words else ())
        party_words = lexicon.word_hashes[conditions[RemovalReason.PARTY] & is_recorded]
        return WordList(
            self._word_filter, word_rows, keep_rates, uses, self._sparse_text_count.item() / max(text_count, 1),
            np.sort(lexicon.word_hashes[common]).tobytes() if shows_vocabulary else None,
            np.sort(np.append(party_words, unspaced_parties.compute_hashes())).tobytes(), unspaced_parties,
        )  # fmt: skip


def _complete_counts(counts: Array) -> Array:
    """Change and return `counts`. The kernel adds a labeled text to the first two kinds, and any other to the third."""
    names = slice(2 * _KIND_SIZE, _NAME_COLUMN)
    counts[:, BUCKET_COUNT] = counts[:, _KIND_SIZE + BUCKET_COUNT] = counts[:, names].sum(axis=1)
    counts[:, names][:, :-1] += counts[:, _KIND_SIZE : _KIND_SIZE + BUCKET_COUNT]
    return counts


@compile_inline
def _count_uses(counts: Array, rows: Array, row_count: int, column: int) -> None:
    counts[_TEXT_ROW, np.uint64(column)] += 1
    for index in range(row_count):
        counts[rows[index], np.uint64(column)] += 1


@define_kernel(
    bytes, (np.int64, 1), (np.int64, 1), (np.int32, 1), (np.uint32, 1), (np.int64, 2), (np.int64, 2), int,
    (np.int32, 1), (np.int64, 1), (np.uint32, 1), int, (np.uint32, 1), (np.int32, 2), (np.uint32, 2), (np.uint32, 2),
    nogil=True,
)  # fmt: skip
def _load_counting_kernel(
    content: bytes, sizes: Array, starts: Array, forms: Array, offsets: Array, notes: Array, buckets: Array,
    allowed_count: int, form_words: Array, folded_words: Array, word_rows: Array, row_count: int, form_entries: Array,
    last_texts: Array, scratch: Array, counts: Array,
) -> int:  # fmt: skip
    """Return the number of texts that lose most words. `last_texts` keeps a row from counting twice in a text."""
    sparse_count, text_start, used_rows, candidates = 0, 0, scratch[0], scratch[1]
    for text in range(len(notes)):
        use_count = candidate_count = 0
        last_texts[0, _EMPTY_ROW] = text + 1
        for index in range(np.uint64(starts[text]), np.uint64(starts[text + 1])):
            form = forms[index]
            if not form_entries[np.uint64(form + 1)]:
                word, folded = np.int64(form_words[form]), folded_words[form_words[form]]
                for new_word in (word, folded):
                    if word_rows[new_word] == _EMPTY_ROW:
                        word_rows[new_word], row_count = row_count, row_count + 1
                flags = _IS_DESCRIBED + _MAY_BE_NAME * (folded != word or form >= allowed_count)
                form_entries[form + 1] = (word_rows[word] * (form < allowed_count) << _FLAG_COUNT) + flags
            entry = form_entries[np.uint64(form + 1)]
            row = np.uint64(entry >> _FLAG_COUNT)
            used_rows[np.uint64(use_count)], candidates[np.uint64(candidate_count)] = row, index
            use_count += last_texts[0, row] <= text
            candidate_count += entry & _MAY_BE_NAME != 0
            last_texts[0, row] = text + 1
        if buckets[1, text] < BUCKET_COUNT:
            _count_uses(counts, used_rows, use_count, buckets[0, text])
            _count_uses(counts, used_rows, use_count, _KIND_SIZE + buckets[1, text])
        else:
            _count_uses(counts, used_rows, use_count, 2 * _KIND_SIZE + buckets[2, text])
            name_bits, column = notes[text, 2] & (1 << NAME_BIT_COUNT) - 1, _NAME_BIT_COLUMN
            while name_bits:
                if name_bits & 1:
                    _count_uses(counts, used_rows, use_count, column)
                step = 1 if name_bits & 15 else 4
                name_bits, column = name_bits >> step, column + step
        for candidate in range(candidate_count):
            if not opens_sentence(content, text_start + int(offsets[candidates[candidate]]), text_start):
                name_row = word_rows[folded_words[form_words[forms[candidates[candidate]]]]]
                counts[name_row, _NAME_COLUMN + buckets[1, text]] += last_texts[1, name_row] <= text
                last_texts[1, name_row] = text + 1
        sparse_count, text_start = sparse_count + (notes[text, 0] < 0 or not use_count), text_start + sizes[text]
    return sparse_count


def _is_concentrated(top_uses: Array, top_texts: Array, other_uses: Array, other_texts: Array) -> Array:
    has_higher_rate = top_uses * (other_texts + 1) > _MIN_RATE_RATIO * (other_uses + 1) * top_texts
    return np.asarray(has_higher_rate & (top_uses > np.maximum(other_uses, 1)))


class _Concentration:
    """Finds the buckets in which each word is concentrated, for one kind of label. `use_counts` is [word, bucket]."""

    def __init__(self, use_counts: Array, text_counts: Array) -> None:
        self._use_counts, self._text_counts = use_counts, text_counts
        # Sorting one key for count and bucket is five times faster than a stable argsort.
        key_type: type[np.signedinteger] = np.int32 if BUCKET_COUNT * text_counts.max() < 2**31 else np.int64
        self._keys = np.arange(BUCKET_COUNT, dtype=key_type) - BUCKET_COUNT * use_counts[:, :-1].astype(key_type)
        self._keys.sort(axis=1)
        self.step_counts, self.top_uses = np.zeros(len(use_counts), np.int64), -(self._keys[:, 0] // BUCKET_COUNT)
        rows, other_uses = np.arange(len(use_counts)), use_counts[:, :-1].sum(1, np.int64)
        other_texts = text_counts[:-1].sum()
        # Each step compares _TOP_COUNT buckets with the later ones, for the words that have passed all earlier steps.
        for start in range(0, BUCKET_COUNT, _TOP_COUNT):
            negated_uses, buckets = np.divmod(self._keys[rows, start : start + _TOP_COUNT], BUCKET_COUNT)
            top_uses, top_texts = -negated_uses.sum(axis=1), (text_counts[buckets] * (negated_uses < 0)).sum(axis=1)
            other_uses, other_texts = other_uses - top_uses, other_texts - top_texts
            if start == 0:
                self.is_ordinary = other_uses >= np.maximum(_MIN_ORDINARY_RATE * other_texts, _MIN_ORDINARY_USE_COUNT)
            # Unlabeled texts may be about other matters or about the same ones, so either view suffices.
            is_step = _is_concentrated(top_uses, top_texts, other_uses, other_texts)
            is_step |= _is_concentrated(
                top_uses, top_texts, other_uses + use_counts[rows, -1], other_texts + text_counts[-1]
            )
            is_step &= negated_uses[:, 0] < -1
            rows, other_uses, other_texts = rows[is_step], other_uses[is_step], other_texts[is_step]
            self.step_counts[rows] += 1
        # A repeat client or opponent is in a dozen matters, and an ordinary word in a part of all.
        self.is_ordinary &= 2 * np.count_nonzero(use_counts[:, :-1], axis=1) > np.count_nonzero(text_counts[:-1])

    def has_other_use(self, is_party: Array) -> Array:
        """Return whether several labeled buckets outside `is_party` [word, bucket] use each word."""
        use_counts = self._use_counts[:, :-1] * ~is_party
        is_spread = np.count_nonzero(use_counts, axis=1) > _TOP_COUNT
        return np.asarray(is_spread & (use_counts.sum(axis=1) >= _MIN_ORDINARY_USE_COUNT))

    def compute_keep_rates(self, is_suspect: Array | bool) -> Array:
        """Return [word, bucket]. The concentrating buckets and the unlabeled texts keep a word at the others' rate.

        A word for which `is_suspect` holds counts as concentrated in its first buckets.
        """
        rows = np.flatnonzero(step_counts := np.maximum(self.step_counts, is_suspect))
        keep_rates, is_thinned = np.ones(self._use_counts.shape), np.ones((len(rows), _KIND_SIZE), np.bool_)
        is_top = np.arange(BUCKET_COUNT) < _TOP_COUNT * step_counts[rows, None]
        np.put_along_axis(is_thinned, self._keys[rows] % BUCKET_COUNT, is_top, axis=1)
        has_usual_rate = (self._use_counts[rows] * ~is_thinned).sum(axis=1, keepdims=True) >= _MIN_USE_COUNT
        keep_rates[rows] = self.thin_buckets(rows, is_thinned) * has_usual_rate
        return keep_rates

    def thin_buckets(self, rows: Array, is_thinned: Array) -> Array:
        """Return the keep rates that give the cells `is_thinned` of `rows` the word's rate in other labeled buckets."""
        is_usual, use_counts = ~is_thinned[:, :-1], self._use_counts[rows]
        # A thinned bucket without the word still shows how rare it is.
        text_counts = (is_usual | (use_counts[:, :-1] == 0)) @ self._text_counts[:-1]
        usual_rates = (use_counts[:, :-1] * is_usual).sum(axis=1) / np.maximum(text_counts, 1)
        keep_rates = usual_rates[:, None] * self._text_counts / np.maximum(use_counts, 1)
        return np.where(is_thinned, np.minimum(keep_rates, 1), 1)
