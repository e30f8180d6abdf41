"""Reads the texts, labels and parties of a log for its word list."""

import itertools
import logging
import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedrouter.client.logs.columns import MAX_INLINE_BATCH_ROW_COUNT, FieldRequest, RawBatch
from fedrouter.client.logs.config import LogConfig
from fedrouter.client.logs.label_table import LabelCells
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.rows import RowConverter, create_field_request
from fedrouter.client.logs.texts import label_texts, read_recorded_digests, read_texts
from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import LabeledTexts, WordList
from fedrouter.embedders.word_filter import split_words
from fedrouter.errors import InvalidInputError
from fedrouter.numerics.arrays import Array

logger = logging.getLogger(__name__)

_CELL_SEPARATOR_PATTERN = re.compile(r"[,;|\t]")


class BatchWords(NamedTuple):
    """`labels` are those of all rows."""

    texts: LabeledTexts
    digests: Array
    labels: Sequence[LabelCells]


def create_word_request(config: LogConfig, required_field: str) -> FieldRequest:
    """Return the fields that `convert_words` needs. The name of a label's or a filter's field has a colon."""
    names = "model", "query", "trace_id", "text_digest", "encrypted_digests", "excerpt"
    candidates = create_field_request(config, has_embedder=True).candidates
    candidates = {name: value for name, value in candidates.items() if name in names or ":" in name}
    return FieldRequest(candidates, [required_field], MAX_INLINE_BATCH_ROW_COUNT)


def convert_words(converter: RowConverter, batch: RawBatch) -> BatchWords:
    """Return the texts that are neither excluded nor erased. A row needs no score."""
    assert converter.embedder is not None
    labels = converter.read_labels(batch)
    problems = converter.filter_rows(batch, labels)
    problems[converter.release_filter.find_erased_rows(labels, None, len(problems))] = Problem.ERASED
    texts = read_texts(batch, np.flatnonzero(problems == Problem.NONE), converter.embedder, problems)
    digests = texts.compute_digests(read_recorded_digests(batch))
    return BatchWords(label_texts(texts, labels, converter.embedder, len(problems)), digests, labels.names)


def create_word_list(counts: WordCounts, config: LogConfig, earlier_common_words: bytes | None) -> WordList:
    """Add the parties of `config` to the `counts` of the log."""
    if not (parties := read_parties(config)) and config.party_list:
        logger.warning("party_list=%r has no name, so it removes no word", str(config.party_list))
    counts.add_parties(parties := [*parties, *itertools.chain(*config.exclude.get_labels().values())])
    counts.add_parties((name for name in parties if len(split_words(name)) == 1), is_forced=True)
    for warning in (word_list := counts.create_word_list(earlier_common_words)).list_warnings():
        logger.warning("%s", warning)
    return word_list


def read_party_list(config: LogConfig) -> str:
    try:
        return config.party_list.read_text(config.encoding) if config.party_list else ""
    except (OSError, UnicodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else f"it is no text with encoding={config.encoding!r}"
        raise InvalidInputError(f"cannot read party_list={str(config.party_list)!r}: {cause}") from None


def count_party_lines(config: LogConfig) -> int:
    """Return the number of lines of `party_list` that have a word."""
    return sum(map(bool, map(split_words, read_party_list(config).splitlines())))


def read_parties(config: LogConfig) -> list[str]:
    """Return each cell of `party_list` that has a word. Any column of an export may be that of the names."""
    if "\0" in (text := read_party_list(config)):
        raise InvalidInputError(f"party_list={str(config.party_list)!r} is no text with encoding={config.encoding!r}")
    lines = text.lstrip("\ufeff").splitlines()
    return [cell for line in lines for cell in _CELL_SEPARATOR_PATTERN.split(line) if split_words(cell)]
