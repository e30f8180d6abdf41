"""Derives the firm's word list from its log, and selects the list under which new rows are released."""

import logging
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.config import LogConfig
from fedrouter.client.logs.labels import LABEL_KINDS, list_label_texts
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.rows import RowConverter
from fedrouter.client.logs.texts import extract_texts
from fedrouter.client.vocabulary.word_counts import WordCounts, WordList
from fedrouter.embedders.word_filter import WordFilter, split_words
from fedrouter.errors import InvalidInputError
from fedrouter.numerics.arrays import Array

logger = logging.getLogger(__name__)


class LabeledTexts(NamedTuple):
    """The hashes are those of each text's first client and matter, or 0. `labels` are those of all rows."""

    texts: list[str]
    client_hashes: Array
    matter_hashes: Array
    labels: list[str]


def convert_labeled_texts(converter: RowConverter, batch: RawBatch) -> LabeledTexts:
    """Return the texts that are neither excluded nor erased. A row needs no score."""
    assert converter.embedder is not None
    labels = converter.read_labels(batch)
    problems = converter.filter_rows(batch, labels)
    problems[converter.release_filter.find_erased_rows(labels, None, len(problems))] = Problem.ERASED
    cells = batch.get_cells("query")
    rows = np.flatnonzero((problems == Problem.NONE) & cells.is_valid().to_numpy(zero_copy_only=False))
    texts = extract_texts(cells, rows, converter.embedder, problems)
    clients, matters = (labels.by_kind[kind].split_first(len(problems))[0][list(texts)] for kind in LABEL_KINDS)
    return LabeledTexts(list(texts.values()), clients, matters, list_label_texts(batch))


def create_word_list(
    word_filter: WordFilter, config: LogConfig, batches: Iterable[LabeledTexts], earlier_mask: bytes
) -> WordList:
    counts = WordCounts(word_filter)
    counts.add_parties(parties := list(_read_parties(config)))
    counts.add_parties((name for name in parties if len(split_words(name)) == 1), is_forced=True)
    for texts, client_hashes, matter_hashes, labels in batches:
        counts.add_parties(labels)
        counts.add_texts(texts, client_hashes, matter_hashes)
    for warning in (word_list := counts.create_word_list(earlier_mask)).list_warnings():
        logger.warning("%s", warning)
    return word_list


def read_party_list(config: LogConfig) -> str:
    try:
        return config.party_list.read_text(config.encoding) if config.party_list else ""
    except (OSError, UnicodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else f"it is no text with encoding={config.encoding!r}"
        raise InvalidInputError(f"cannot read party_list={str(config.party_list)!r}: {cause}") from None


def _read_parties(config: LogConfig) -> Iterator[str]:
    yield from read_party_list(config).lstrip("\ufeff").splitlines()
    for labels in config.exclude.get_labels().values():
        yield from labels


def select_release_mask(word_mask: bytes, earlier_mask: bytes) -> bytes:
    """Return `word_mask` without the words that the nodes, which have `earlier_mask`, still remove.

    A logged request then has the vector of its feedback and its audit record, by which the ledger links them.
    """
    if len(earlier_mask) != len(word_mask):
        return word_mask
    bits = int.from_bytes(word_mask)
    common_bits = bits & int.from_bytes(earlier_mask)
    # Otherwise an archive that follows a small first log would be released with that log's vocabulary.
    return common_bits.to_bytes(len(word_mask)) if 2 * common_bits.bit_count() > bits.bit_count() else word_mask
