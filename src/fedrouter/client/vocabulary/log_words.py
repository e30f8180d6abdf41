"""Reads the texts, labels and parties of a log for its word list."""

import itertools
import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors.numpy
import xxhash

from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.config import LogConfig
from fedrouter.client.logs.labels import list_label_texts
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.rows import RowConverter
from fedrouter.client.logs.texts import compute_digests, label_texts, read_recorded_digests, read_texts
from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import LabeledTexts, WordList
from fedrouter.embedders.word_filter import WordFilter, split_words
from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import write_file_atomically
from fedrouter.numerics.arrays import Array

logger = logging.getLogger(__name__)


class BatchWords(NamedTuple):
    """`labels` are those of all rows."""

    texts: LabeledTexts
    digests: Array
    labels: list[str]


def convert_words(converter: RowConverter, batch: RawBatch) -> BatchWords:
    """Return the texts that are neither excluded nor erased. A row needs no score."""
    assert converter.embedder is not None
    labels = converter.read_labels(batch)
    problems = converter.filter_rows(batch, labels)
    problems[converter.release_filter.find_erased_rows(labels, None, len(problems))] = Problem.ERASED
    texts = read_texts(batch, np.flatnonzero(problems == Problem.NONE), converter.embedder, problems)
    digests = compute_digests(texts, read_recorded_digests(batch))
    return BatchWords(label_texts(texts, labels, converter.embedder, len(problems)), digests, list_label_texts(batch))


def create_word_list(
    word_filter: WordFilter, config: LogConfig, read_segments: Callable[[range], Iterable[BatchWords]],
    fingerprints: Sequence[bytes], cache_path: Path | None, earlier_common_words: bytes | None,
) -> WordList:  # fmt: skip
    """`fingerprints` has one entry for each segment of the log.

    `cache_path` keeps the counts of the leading segments that two passes have found unchanged. The result is the same
    without it.
    """
    counts, hashes = WordCounts(word_filter), np.fromiter(map(xxhash.xxh3_64_intdigest, fingerprints), np.uint64)
    counted_count, stable_count = 0, len(hashes)
    if cache_path and (arrays := _load_arrays(cache_path)):
        pairs = zip(hashes, arrays["hashes"], strict=False)
        stable_count = len(list(itertools.takewhile(lambda pair: pair[0] == pair[1], pairs)))
        if arrays["counted_count"].item() <= stable_count:
            counts.import_arrays(arrays)
            counted_count = arrays["counted_count"].item()

    def add_segments(indices: range) -> None:
        for texts, digests, labels in read_segments(indices):
            counts.add_parties(labels)
            counts.add_texts(texts, digests)

    add_segments(range(counted_count, stable_count))
    if cache_path:
        arrays = counts.export_arrays() | {"hashes": hashes, "counted_count": np.array([stable_count])}
        content = safetensors.numpy.save(arrays)
        write_file_atomically(cache_path, xxhash.xxh3_64_digest(content) + content)
    add_segments(range(stable_count, len(hashes)))
    counts.add_parties(parties := list(_read_parties(config)))
    counts.add_parties((name for name in parties if len(split_words(name)) == 1), is_forced=True)
    for warning in (word_list := counts.create_word_list(earlier_common_words)).list_warnings():
        logger.warning("%s", warning)
    return word_list


def _load_arrays(path: Path) -> dict[str, Array]:
    """Return nothing for a missing or damaged file, because the log can be read again."""
    content = path.read_bytes() if path.exists() else b""
    return safetensors.numpy.load(content[8:]) if content[:8] == xxhash.xxh3_64_digest(content[8:]) else {}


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
