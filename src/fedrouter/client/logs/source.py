"""`FileLog`: the LogSource for files."""

import codecs
import copy
import dataclasses
import logging
import os
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import nullcontext, suppress
from functools import cache, cached_property, partial  # noqa: TID251
from itertools import compress
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.client.erasure.cache_locations import (
    LOG_CACHE_NAME,
    list_recorded_cache_directories,
    record_cache_directory,
    record_embedding_space,
)
from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.client.erasure.erased_texts import EarlierErasedTexts
from fedrouter.client.ledger.state import EarlierSpace
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import ExcludedQueries, LogBatch, list_free_periods
from fedrouter.client.logs import langfuse, readers
from fedrouter.client.logs.cached_texts import CachedTexts
from fedrouter.client.logs.columns import MAX_INLINE_BATCH_ROW_COUNT, FieldRequest, FileSegment, RawBatch
from fedrouter.client.logs.config import Exclusions, JoinSettings, LogConfig, load_log_config
from fedrouter.client.logs.feedback_files import decrypt_cells, find_feedback_keys, is_feedback_file
from fedrouter.client.logs.fingerprints import ContentDigests, FileListing
from fedrouter.client.logs.joins import EmbeddingJoin, ScoreJoin
from fedrouter.client.logs.label_table import MAX_CELL_COUNT
from fedrouter.client.logs.labels import request_label_fields
from fedrouter.client.logs.migration import compute_earlier_vectors
from fedrouter.client.logs.model_names import ModelResolver
from fedrouter.client.logs.parquet_reader import has_typed_numbers
from fedrouter.client.logs.queries import LoggedQuery, convert_queries
from fedrouter.client.logs.release_filter import ReleaseFilter
from fedrouter.client.logs.report import MODEL_NAME_PATTERN, LogReport, Problem
from fedrouter.client.logs.row_sample import RowSample
from fedrouter.client.logs.rows import EXCLUSION_PROBLEMS, ConvertedBatch, RowConverter, create_field_request
from fedrouter.client.logs.running_totals import Totals, save_totals, update_totals
from fedrouter.client.logs.scalars import encode_categories
from fedrouter.client.logs.vectors import find_dimension
from fedrouter.client.segments import SegmentRecord, SegmentSelection
from fedrouter.client.settings import RowIdentity
from fedrouter.client.vocabulary.log_words import (
    BatchWords,
    convert_words,
    count_party_lines,
    create_word_list,
    create_word_request,
    read_party_list,
)
from fedrouter.client.vocabulary.word_counts import WordCounts
from fedrouter.client.vocabulary.word_list import WordList
from fedrouter.embedders import Embedder, create_embedder, load_embedder
from fedrouter.embedders.cache import FILE_NAME as CACHE_FILE_NAME
from fedrouter.embedders.text_digest import find_erased_texts
from fedrouter.embedders.text_encryption import DigestDecryptor, get_key_directory
from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, InvalidLogError, LedgerError
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.federation import DEFAULT_EMBEDDING_SPACE_NAME, MAX_DIMENSION, EmbeddingSpace, ModelSpec
from fedrouter.formats.files import PathLike
from fedrouter.formats.identifiers import IdentifierKind
from fedrouter.formats.key_files import compute_key_id, save_key
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.key_index import KeyIndex

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

# Part of every fingerprint. Increment it when the same bytes would give other rows, so that clients read them again.
_READER_VERSION = 9
_MAX_MODEL_NAME_COUNT, _MAX_RECORDED_NAME_COUNT = 10_000, 1024


@dataclasses.dataclass(frozen=True, eq=False)
class _Part:
    """Files that share one layout: the main log or the feedback log."""

    name: str
    files: list[Path]
    segments: list[FileSegment]
    config: LogConfig
    first_index: int = 0  # Of its segments, among those of the log.
    score_paths: Sequence[Path] = ()
    trace_files: Sequence[Path] = ()
    keys: Sequence[bytes] = dataclasses.field(default=(), repr=False)

    def add_decryption(self, convert: Callable[[RawBatch], ResultT]) -> Callable[[RawBatch], ResultT]:
        decryptor = DigestDecryptor(self.keys)
        return lambda batch: convert(decrypt_cells(decryptor, batch))

    def read_cells(self, request: FieldRequest) -> Iterator[RawBatch]:
        return readers.map_batches(self.segments, request, self.config.encoding, lambda batch: batch)

    def select_segments(self, selection: SegmentSelection | None) -> dict[int, FileSegment]:
        """Return the unread part of each of its segments in `selection`, by index."""
        segments = dict(enumerate(self.segments, self.first_index))
        if selection is None:
            return segments
        return {
            index: segment._replace(start=record.size, first_row=record.last_row) if record.size else segment
            for index, segment in segments.items()
            if (record := selection.get(index))
        }

    def map_batches(
        self, request: FieldRequest, convert: Callable[[RawBatch], ResultT], selection: SegmentSelection | None
    ) -> Iterator[tuple[int, ResultT]]:
        """Yield (segment index, result of `convert`), and record in `selection` how far each segment has been read."""
        segments, encoding = self.select_segments(selection), self.config.encoding
        indices, convert = {segment[:2]: index for index, segment in segments.items()}, self.add_decryption(convert)
        for index, last_row, result in readers.map_batches(
            [*segments.values()], request, encoding, lambda raw: (indices[raw.segment[:2]], raw.last_row, convert(raw))
        ):
            if selection and codecs.lookup(encoding).name.startswith("utf-8"):
                selection[index].last_row = last_row
            yield index, result

    def list_joined_files(self) -> list[Path]:
        """Return the files on which the rows of every segment depend."""
        config = self.config
        paths = filter(None, [*self.score_paths, config.embeddings.path if config.embeddings else None])
        files = [file for path in paths for file in readers.find_files(path)]
        # Any other file can supersede a row, label it, or make its score ambiguous.
        return [*files, *self.files, *self.trace_files] if config.preset == "langfuse" or config.scores else files

    def create_embedding_join(self) -> EmbeddingJoin | None:
        settings = self.config.embeddings
        return EmbeddingJoin(settings.path, settings, self.config) if settings and settings.path else None


class FileLog:
    """A log of one or more files. `report` describes the latest pass; directories are listed anew for each."""

    def __init__(
        self,
        paths: Sequence[Path],
        config: LogConfig,
        cache_directory: Path | None = None,
        erased_set: ErasedSet | None = None,
    ) -> None:
        if config.preset == "langfuse" and "quality" not in config.columns:
            config = replace(config, scores=config.scores or JoinSettings())
        self.config, self.report, self.erased_set = config, LogReport(), erased_set or ErasedSet()
        self._paths, self._cache_directory, self._accepts_any_model = paths, cache_directory, False
        self.embedder_spec: EmbedderSpec | None = None
        self._fetch_file: Callable[[str], bytes] | None = None
        self.earlier_models: Sequence[str] = ()
        self.unfiltered_space: EarlierSpace | None = None
        self.earlier_common_words: bytes | None = None
        self._digests = ContentDigests(cache_directory and cache_directory / LOG_CACHE_NAME / "file-digests")
        self._can_store_totals, self._parts_with_exclusions = False, dict[_Part, list[FileSegment]]()
        self.fills_sample, self._embeds_texts, self._reads_queries = False, True, False
        self._free_models: list[str] = []
        self._cut_embeddings: list[NDArray[np.float32]] = []
        self._unembedded_digests: list[int] = []
        self._cut_rows: list[tuple[int, LogBatch]] = []
        self._get_max_size: Callable[[Path], int] | None = None
        self._key_ids: Collection[bytes] | None = None
        self._listed_parts = self._list_parts()

    def list_file_sizes(self) -> dict[Path, int]:
        """Return how much of each file the latest pass has read, in the units of `FileSegment.size`."""
        segments = (segment for part in self._listed_parts for segment in part.segments)
        return {segment.path: segment.first_row + segment.size for segment in segments}

    def list_key_ids(self) -> list[bytes]:
        """Return the IDs of the feedback keys that the latest pass had."""
        return list(map(compute_key_id, self._listed_parts[1].keys))

    def limit_files(self, get_max_size: Callable[[Path], int], key_ids: Collection[bytes] | None = None) -> None:
        """Read only the start of each file, and with `key_ids` use only those keys. Joined files stay whole."""
        self._get_max_size, self._key_ids = get_max_size, key_ids
        self._listed_parts = self._list_parts()

    def set_default_embedder(self, spec: EmbedderSpec | None, fetch_file: Callable[[str], bytes] | None = None) -> None:
        """Embed text with the federation's embedder, unless the log config names its own or joins vectors."""
        if spec not in (None, self.embedder_spec) and not (self.config.embedder or self.config.embeddings):
            self.embedder_spec, self._fetch_file = spec, fetch_file
            for name in ("embedder", "word_list", "cached_texts", "_earlier_cached_texts"):
                vars(self).pop(name, None)

    def set_model_pool(self, pool: Sequence[ModelSpec]) -> None:
        """Accept a cost of 0 for each model that has ever had list prices of 0."""
        self._free_models = sorted({model.name for model in pool if any(list_free_periods(model))})

    @cached_property
    def embedder(self) -> Embedder | None:
        if self.embedder_spec:
            return load_embedder(self.embedder_spec, fetch_file=self._fetch_file)
        return create_embedder(self.config.embedder) if self.config.embedder else None

    @cached_property
    def word_list(self) -> WordList | None:
        """The firm's own words."""
        if not (self.embedder and self.embedder.word_filter):
            return None
        counts, space = WordCounts(self.embedder.word_filter), self.embedder.embedding_space

        def add_segments(selection: SegmentSelection | None) -> None:
            seen_keys = KeyIndex()
            for texts, digests, labels in self._read_words(selection):
                # Adding a label again changes nothing.
                seen_keys = seen_keys if seen_keys.key_count < MAX_CELL_COUNT else KeyIndex()
                counts.add_labels(name for names in labels for name in names.list_new_texts(seen_keys))
                counts.add_texts(texts, digests)

        self.fill_totals("word-counts", counts, add_segments, (), space)
        return create_word_list(counts, self.config, self.earlier_common_words)

    def _read_words(self, selection: SegmentSelection | None) -> Iterator[BatchWords]:
        for part in (part for part in self._listed_parts if part.select_segments(selection)):
            has_only_queries = self._reads_queries and part is self._listed_parts[0]
            request = create_word_request(part.config, "query" if has_only_queries else "model")
            convert = partial(convert_words, self._create_converter(part, (), self.detect_embedding_space()))
            yield from (words for _, words in part.map_batches(request, convert, selection))

    def map_main_batches(
        self, create_request: Callable[[LogConfig], FieldRequest], convert: Callable[[RowConverter, RawBatch], ResultT]
    ) -> Iterator[ResultT]:
        """Yield `convert` of each batch of the log without its feedback, for a caller that needs no model or vector."""
        converter = self._create_converter(
            part := self._listed_parts[0], (), EmbeddingSpace(DEFAULT_EMBEDDING_SPACE_NAME)
        )
        yield from (
            result for _, result in part.map_batches(create_request(part.config), partial(convert, converter), None)
        )

    def get_party_words(self) -> bytes:
        return self.word_list.party_words if self.word_list else b""

    def count_party_lines(self) -> int:
        return count_party_lines(self.config)

    def search_texts(self, word_hashes: NDArray[np.uint32]) -> tuple[NDArray[np.uint64], NDArray[np.bool_]]:
        assert self.word_list is not None
        digests, has_word = [np.empty(0, np.uint64)], [np.empty(0, np.bool_)]
        for words in self._read_words(None):
            digests.append(words.digests)
            has_word.append(self.word_list.search_texts(words.texts, word_hashes))
        return np.concatenate(digests), np.concatenate(has_word)

    def fill_totals(
        self, name: str, totals: Totals, add_segments: Callable[[SegmentSelection | None], None], models: Sequence[str],
        space: EmbeddingSpace,
    ) -> None:  # fmt: skip
        """Call `add_segments` for the whole log, or for what the stored totals `name` lack if they are enabled."""
        if not (self._can_store_totals and self._cache_directory):
            return add_segments(None)
        return update_totals(totals, add_segments, self._create_listing(models, space), *self._locate_totals(name))

    def _locate_totals(self, name: str) -> tuple[Path, object]:
        """Return their path, and what they depend on beside the log."""
        assert self._cache_directory is not None
        digest_sets = self.erased_set.all_digests, self.erased_set.query_id_digests
        context = *(xxhash.xxh3_64_intdigest(part.to_bytes()) for part in digest_sets), self.erased_set.text_digests
        return self._cache_directory / LOG_CACHE_NAME / name, context

    def get_common_words(self) -> bytes | None:
        """Return `WordList.common_words`, or None if no pass has needed the list."""
        return word_list.common_words if (word_list := vars(self).get("word_list")) else None

    def fill_sample(self, sample: RowSample, models: Sequence[str], space: EmbeddingSpace) -> None:
        """Add the usable rows that are not erased."""
        log = self
        if self.embedder and self.embedder.is_inline:
            vars(log := copy.copy(self)).update(word_list=None, _embeds_texts=False, _cut_embeddings=[])

        def add_segments(selection: SegmentSelection | None) -> None:
            if selection is None:
                log._listed_parts = log._list_parts()
            for _, batch in log._read_embedded_batches(models, space, selection, omits_erased_rows=True):
                batch.add_to_sample(sample, log.embedder)

        log.fill_totals(sample.name, sample, add_segments, models, space)

    @cached_property
    def cached_texts(self) -> CachedTexts | None:
        if not self.embedder or self.embedder.is_inline:
            return None
        if self._cache_directory:
            record_cache_directory(self._cache_directory, self.config.cache_directory)
        return self._create_cached_texts(self.embedder)

    @cached_property
    def _earlier_cached_texts(self) -> list[CachedTexts]:
        """The caches that earlier embedders have left, if the present one is inline."""
        if not (self._cache_directory and self.embedder and self.embedder.is_inline):
            return []
        directories = list_recorded_cache_directories(self._cache_directory) | {self.config.cache_directory}
        paths = sorted(path for path in directories if path and os.access(path / CACHE_FILE_NAME, os.W_OK))
        return [self._create_cached_texts(self.embedder, directory=path) for path in paths]

    def _create_cached_texts(self, embedder: Embedder, directory: Path | None = None) -> CachedTexts:
        directory, space_names = directory or self.config.cache_directory, [embedder.embedding_space.name]
        if self._cache_directory:
            space_names = record_embedding_space(self._cache_directory, space_names[0])
        directory = directory or self._cache_directory
        return CachedTexts(embedder, directory, self.erased_set, space_names, self._cache_directory)

    def load_earlier_embedders(self, queries: ErasedQueries) -> EarlierErasedTexts:
        return EarlierErasedTexts(queries, self.detect_embedding_space(), self._fetch_file)

    @cached_property
    def _earlier_erased_texts(self) -> EarlierErasedTexts | None:
        """Each caller that fills the cache of a state directory holds its lock."""
        if not (self.erased_set and self._cache_directory):
            return None
        store = LedgerStore(self._cache_directory)
        # A reset continues without a damaged ledger.
        with suppress(LedgerError) if self._accepts_any_model else nullcontext():
            if any(spec not in (None, self.embedder_spec) for spec in store.load_header().list_embedders()):
                return self.load_earlier_embedders(ErasedQueries(store.load_ledger(), self.erased_set))
        return None

    def accept_all_queries(self, pool: Sequence[str]) -> None:
        """Stop skipping rows for their model, cost or exclusion, for a caller that releases none of them."""
        # An embedder outside this process must never receive the text of an excluded row.
        exclusions = self.config.exclude if self.config.embedder and self.config.embedder.base_url else Exclusions()
        self.config = replace(self.config, default_costs=dict.fromkeys(pool, 0.0), exclude=exclusions)
        self._accepts_any_model, self._listed_parts = True, self._list_parts()

    def estimate_row_count(self) -> int | None:
        segments = [segment for part in self._listed_parts for segment in part.segments]
        if not all(segment.metadata for segment in segments):
            return None
        return sum(segment.metadata.row_group(segment.row_group_index).num_rows for segment in segments)

    def get_paid_shares(self) -> dict[str, float]:
        return self.config.paid_shares

    def get_row_identity(self) -> RowIdentity | None:
        return self.config.row_identity

    def get_append_only(self) -> bool | None:
        return self.config.append_only

    def get_excluded_hashes(self) -> list[int]:
        return self.config.exclude.list_hashes()

    def get_exclusion_kinds(self) -> dict[IdentifierKind, bool]:
        return dict.fromkeys(self.config.exclude.get_labels(), self.config.exclude.unlabeled_rows != "keep")

    def detect_embedding_space(self) -> EmbeddingSpace:
        """Return the embedder's space, or else the declared name with the dimension of the first rows."""
        if self.embedder:
            return self.embedder.embedding_space
        name = self.config.embedding_space or DEFAULT_EMBEDDING_SPACE_NAME
        if join := self._listed_parts[0].create_embedding_join():
            return EmbeddingSpace(name, join.dimension)
        for part in self._listed_parts:
            for batch in part.read_cells(create_field_request(part.config)):
                if dimension := find_dimension(batch.get_cells("embedding")):
                    if not 2 <= dimension <= MAX_DIMENSION:
                        raise InvalidLogError(f"{batch.path} has dimension={dimension}, expected 2 to {MAX_DIMENSION}")
                    return EmbeddingSpace(name, dimension)
        # No cell is readable. The pass over the rows reports the cause with row numbers.
        return EmbeddingSpace(name)

    def list_model_cells(self) -> list[str]:
        """Return the texts of the model column, most frequent first. They are unvalidated cells: do not print them."""
        names: Counter[str] = Counter()
        for part in self._listed_parts:
            request = FieldRequest({"model": create_field_request(part.config).candidates["model"]}, ["model"])
            for batch in part.read_cells(request):
                if len(names) < _MAX_MODEL_NAME_COUNT:
                    texts, indices = encode_categories(batch.get_cells("model"))
                    names.update(map(texts.__getitem__, indices.tolist()))
        return [name for name, _ in names.most_common() if name]

    def list_segments(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> FileListing:
        """List each row group or text file, with a fingerprint of it and of all else that its rows depend on."""
        self._check_embedding_space(embedding_space)
        self._listed_parts = self._list_parts()
        self.enable_stored_totals()
        return self._create_listing(models, embedding_space)

    def enable_stored_totals(self) -> None:
        """The caller must hold the lock of the state directory, or the totals could outlast an erasure."""
        self._can_store_totals = bool(self._cache_directory and self._cache_directory.is_dir())

    def _create_listing(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> FileListing:
        segments: list[FileSegment] = []
        joined_segments, contexts, erased_set = segments.copy(), list[bytes](), self.erased_set
        for part in self._listed_parts:
            config, joined = part.config, readers.list_segments(part.list_joined_files())
            erased_hashes = erased_set.all_digests if config.exclude.get_labels() else erased_set.untyped_digests
            settings = [_READER_VERSION, config, sorted(erased_hashes), self._accepts_any_model, embedding_space]
            # A file of scores names models too.
            settings += [read_party_list(self.config), self._digests.compute_digests(joined), config.scores and models]
            digest = xxhash.xxh3_128_digest(msgspec.json.encode([*settings, *part.keys], enc_hook=str))
            # Of two equal files of an export, only the later has usable rows.
            contexts += [
                digest + (index * (config.preset == "langfuse")).to_bytes(4) for index in range(len(part.segments))
            ]
            segments, joined_segments = segments + part.segments, joined_segments + joined
        listing = FileListing(segments, joined_segments, contexts, self._digests, partial(self._hash_names, models))
        if self._can_store_totals:
            self._digests.save_digests(segments + joined_segments)
        if self._can_store_totals and self._cache_directory:
            for key in self._listed_parts[1].keys:  # A backup of the feedback may outlast its node.
                save_key(get_key_directory(self._cache_directory), key)
        return listing

    def _hash_names(self, models: Sequence[str], names: frozenset[str] | None) -> int:
        """Return a digest of what the logged model `names` mean, which most changes of the pool do not affect."""
        aliases, meanings = self._get_aliases(models), [(name, name in self._free_models) for name in models]
        if names is None:
            return xxhash.xxh3_64_intdigest(msgspec.json.encode((aliases, meanings)))
        indices = map(ModelResolver(models, aliases).resolve_name, sorted(names))
        return xxhash.xxh3_64_intdigest(msgspec.json.encode([(i, i >= 0 and meanings[i]) for i in indices]))

    def _get_aliases(self, models: Sequence[str]) -> dict[str, str]:
        """The name of a retired model must not fall to another model's alias with `*`."""
        return {name: name for name in self.earlier_models if name not in models} | self.config.aliases

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        """Yield the usable rows that are not erased. Raise InvalidLogError above `max_invalid_rows` invalid rows."""
        self._listed_parts = self._list_parts()
        for _, batch in self._read_embedded_batches(models, embedding_space, None, omits_erased_rows=True):
            if len((rows := batch.select_rows_with_label_sets(batch.problems == Problem.NONE)).quality):
                yield rows

    def read_segments(
        self, models: Sequence[str], embedding_space: EmbeddingSpace, selection: SegmentSelection | None
    ) -> Iterator[tuple[int, LogBatch]]:
        """Yield rows for the ledger. They include erased rows that have a vector, so that it retires their sums."""
        self._cut_rows = []
        main_records = {
            index: record
            for index, record in (selection or {}).items()
            if not (record.size or self.is_feedback_segment(index))
        }
        is_whole_log = 0 < len(main_records) == len(self._listed_parts[0].segments)
        can_sample = self.fills_sample and self._can_store_totals and is_whole_log and not self.erased_set
        sample = RowSample(embedding_space) if can_sample else None
        for index, batch in self._read_embedded_batches(models, embedding_space, selection, omits_erased_rows=False):
            if sample and index in main_records:
                batch.add_to_sample(sample, self.embedder)
                # A blend takes the vector of a row with a recorded digest, and the ledger takes its excerpt.
                sample = sample if batch.rows.text_digests is None else None
            if batch.has_excerpts and not (self.embedder or self._accepts_any_model):
                raise InvalidLogError(
                    f"{batch.segment.path} holds feedback on texts, which the client must embed again without the "
                    "firm's own words; copy the gateway's [embedder] table to the log config, or name the embedder"
                )
            batch = batch.add_text_digests()
            if self.is_feedback_segment(index):
                batch = batch.add_fields(is_feedback=np.ones(len(batch.problems), np.bool_))
            if batch.texts and (earlier := self.unfiltered_space) and len(earlier.origin) == embedding_space.dimension:
                space = replace(embedding_space, name=earlier.unfiltered_name)
                batch = self._add_earlier_vectors(batch, batch.texts, space, self._unfiltered_embedder).mark_excerpts()
            elif batch.python_cells:
                batch = self._add_earlier_vectors(batch, batch.python_cells, embedding_space, self.embedder)
            self._cut_rows += [(index, batch.cut_row)] if batch.cut_row else []
            yield from ((index, rows) for rows in batch.list_ledger_rows())
        if sample:
            listing, arrays = self._create_listing(models, embedding_space), sample.export_arrays()
            records = listing.complete_records({index: replace(record) for index, record in main_records.items()})
            save_totals(*self._locate_totals(sample.name), records, arrays | {"is_new": np.ones(1)})
        for warning in self.report.list_warnings():
            logger.warning("%s", warning)

    def is_feedback_segment(self, segment_index: int) -> bool:
        return segment_index >= len(self._listed_parts[0].segments)

    @cached_property
    def _unfiltered_embedder(self) -> Embedder | None:
        spec = self.unfiltered_space.embedder if self.unfiltered_space else None
        return load_embedder(spec, fetch_file=self._fetch_file) if spec else None

    def _add_earlier_vectors(
        self, batch: ConvertedBatch, texts: Mapping[int, str], space: EmbeddingSpace, embedder: Embedder | None
    ) -> ConvertedBatch:
        directory = self.config.cache_directory or self._cache_directory
        vectors = compute_earlier_vectors(texts, len(batch.problems), space, embedder, directory)
        return batch.add_fields(previous_embeddings=vectors)

    def read_excluded_queries(self, embedding_space: EmbeddingSpace, is_new: bool = False) -> Iterator[ExcludedQueries]:
        """Yield the queries of the excluded rows. Their text reaches only an inline embedder."""
        for embeddings, texts, digests in self.read_excluded_rows(embedding_space, is_new):
            if self.cached_texts and texts:
                embeddings = np.concatenate([embeddings, self.cached_texts.look_up_texts(texts)])
            yield ExcludedQueries(embeddings, digests)

    def read_excluded_rows(
        self, embedding_space: EmbeddingSpace, is_new: bool = False
    ) -> Iterator[tuple[Array, list[str], Array]]:
        """Yield the embeddings of the excluded rows, their texts and their text digests."""
        parts = self._parts_with_exclusions if is_new else {part: part.segments for part in self._listed_parts}
        for part, segments in parts.items():
            convert = self._create_converter(part, (), embedding_space).convert_excluded_rows
            request = create_field_request(part.config, bool(self.embedder))
            yield from readers.map_batches(segments, request, part.config.encoding, part.add_decryption(convert))

    def list_other_space_ids(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> set[int]:
        """Return the query ID hashes of the rows that have only a vector of another space. A missing ID is 0."""
        id_hashes: set[int] = set()
        for _, batch in self.convert_batches(models, embedding_space, omits_erased_rows=False):
            is_selected, hashes = batch.problems == Problem.OTHER_EMBEDDING_SPACE, batch.rows.query_id_hashes
            id_hashes.update([0] * int(is_selected.any()) if hashes is None else hashes[is_selected].tolist())
        return id_hashes

    def read_queries(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LoggedQuery]:
        """Use no query before the pass has ended, nor one whose ID is then in `report.excluded_query_id_hashes`."""
        self._check_embedding_space(embedding_space)
        part, self._reads_queries = self._listed_parts[0], True
        candidates = create_field_request(part.config, has_embedder=True).candidates
        request = FieldRequest({**candidates, **request_label_fields(part.config)}, ["query"])
        _check_label_fields(part, request)
        convert = partial(convert_queries, self._create_converter(part, models, embedding_space, self.word_list))
        read_batches = partial(readers.map_batches, part.segments, request, part.config.encoding, convert)
        # A row without an erased identifier can repeat an erased text.
        erased_texts = {text for *_, texts in (read_batches() if self.erased_set else ()) for text in texts}
        # An earlier embedder may have cached the texts, also if the present one does not.
        cached_texts = self._create_cached_texts(self.embedder) if self.embedder and self.erased_set else None
        for queries, excluded_ids, _ in read_batches():
            self.report.excluded_query_id_hashes += excluded_ids
            texts = [query.text for query in queries]
            if cached_texts:
                erased_texts.update(filter(cached_texts.has_erased_hash, texts))
            if self.erased_set.text_fingerprints:
                erased_texts.update(compress(texts, find_erased_texts(self.erased_set, texts)))
            yield from (query for query in queries if query.text not in erased_texts)

    def read_in_two_spaces(
        self,
        models: Sequence[str],
        space: EmbeddingSpace,
        previous_space: EmbeddingSpace,
        previous_spec: EmbedderSpec | None,
    ) -> Iterator[LogBatch]:
        """Yield the rows of `read_segments` but no label copies, with the `previous_embeddings` of their texts."""
        embedder = load_embedder(previous_spec, fetch_file=self._fetch_file) if previous_spec else None
        self._listed_parts = self._list_parts()

        def select_rows(batch: ConvertedBatch, texts: Mapping[int, str]) -> LogBatch:
            batch = self._add_earlier_vectors(batch, texts, previous_space, embedder)
            return batch.add_text_digests().select_usable_rows()

        has_python_cells = False
        for _, batch in self._read_embedded_batches(models, space, None, omits_erased_rows=False):
            has_python_cells |= bool(batch.python_cells)
            if len((rows := select_rows(batch, batch.texts)).quality):
                yield rows
        # The ledger may know such a row by the vector of its whole cell.
        for _, batch in self._read_embedded_batches(models, space, None, False) if has_python_cells else ():
            if len((rows := select_rows(batch, batch.python_cells)).quality):
                yield rows

    def hash_erased_texts(self) -> set[int]:
        """Return a hash of each text that the passes so far have read with an erased identifier."""
        return self.cached_texts.get_erased_text_hashes() if self.cached_texts else set()

    def delete_erased_embeddings(self) -> None:
        """Delete the cached vectors of rows that got an erased identifier after they were embedded.

        Call after the ledger is saved: until then, only these vectors link such a row to its sums.
        """
        for cached_texts in [self.cached_texts] if self.cached_texts else self._earlier_cached_texts:
            cached_texts.delete_erased_texts()

    def _read_embedded_batches(
        self,
        models: Sequence[str],
        embedding_space: EmbeddingSpace,
        selection: SegmentSelection | None,
        omits_erased_rows: bool,
    ) -> Iterator[tuple[int, ConvertedBatch]]:
        if self.cached_texts and self.erased_set:
            batches = self.convert_batches(models, embedding_space, omits_erased_rows=False)
            self.cached_texts.find_erased_texts(batch for _, batch in batches)
        for index, batch in self.convert_batches(models, embedding_space, selection, omits_erased_rows):
            if problem := self.report.find_blocking_problem(self.config.max_invalid_rows):
                raise self._create_invalid_row_error(problem, batch, embedding_space)
            if self._accepts_any_model and (summary := self.report.problems.get(Problem.MISSING_FEEDBACK_KEY)):
                raise InvalidLogError(f"{summary.first_rows[0]}: {summary.description}")  # A reset would miss the row.
            if self.cached_texts and batch.texts:
                digests = batch.add_text_digests().rows.text_digests
                assert digests is not None
                if omitted_rows := self.cached_texts.embed_rows(batch, self._earlier_erased_texts):
                    self._unembedded_digests += [
                        int(digests[row])
                        for row in omitted_rows
                        if batch.is_erased[row] and batch.row_numbers[row] != batch.unterminated_row
                    ]
                    self.report.add_problem(Problem.ERASED, batch.segment.path, batch.row_numbers[omitted_rows])
            for earlier_cache in self._earlier_cached_texts:
                earlier_cache.label_earlier_vectors(batch)
            if self.erased_set and not self._accepts_any_model:
                # Such a row is still usable only if its label is an erased one, which may be the start of another.
                rows = np.flatnonzero((batch.row_numbers == batch.unterminated_row) & (batch.problems == Problem.NONE))
                self._cut_embeddings += list(batch.rows.embeddings[rows])
                batch.omit_rows(rows.tolist(), Problem.INCOMPLETE_LINE)
            yield index, batch

    def get_cut_rows(self) -> list[tuple[int, LogBatch]]:
        return self._cut_rows

    def take_cut_embeddings(self) -> list[NDArray[np.float32]]:
        """Return and forget the vectors of the omitted last rows that had an erased label but no line break."""
        embeddings, self._cut_embeddings = self._cut_embeddings, []
        return embeddings

    def take_unembedded_digests(self) -> NDArray[np.uint64]:
        """Return and forget the text digests of the erased rows that were omitted for lack of a cached vector."""
        digests, self._unembedded_digests = self._unembedded_digests, []
        return np.array(digests, np.uint64)

    def convert_batches(
        self,
        models: Sequence[str],
        embedding_space: EmbeddingSpace,
        selection: SegmentSelection | None = None,
        omits_erased_rows: bool = True,
    ) -> Iterator[tuple[int, ConvertedBatch]]:
        """Yield (segment index, batch) and fill `report`, past invalid rows. Only an inline embedder gets any text."""
        self._check_embedding_space(embedding_space)
        self.report, self._parts_with_exclusions, is_whole_log = LogReport(), {}, True
        self.report.ignored_files = self._ignored_files
        for part in self._listed_parts:
            segments = list(part.select_segments(selection).values())
            request, found_fields = create_field_request(part.config, bool(self.embedder)), set()
            if self.embedder and self.embedder.is_inline and has_typed_numbers(segments, request):
                request = dataclasses.replace(request, max_row_count=MAX_INLINE_BATCH_ROW_COUNT)
            if segments:
                if part is self._listed_parts[0]:
                    _check_label_fields(part, request)
                convert = self._create_converter(part, models, embedding_space, self.word_list).convert_batch
                for index, batch in part.map_batches(request, convert, selection):
                    found_fields |= batch.found_fields
                    if omits_erased_rows:
                        batch.omit_rows(np.flatnonzero(batch.is_erased).tolist(), Problem.ERASED)
                    self._record_batch(batch, models)
                    if np.isin(batch.problems, EXCLUSION_PROBLEMS).any():
                        self._parts_with_exclusions[part] = segments
                    if selection:
                        _record_model_names(selection[index], {name for name, _ in batch.name_counts})
                    yield index, batch
            # JSON has no header, so a misspelled column shows only at the end. A few new files may lack a key.
            if segments != part.segments:
                is_whole_log = False
            elif found_fields or (part.segments and self.report.problems.keys() == {Problem.MISSING_MODEL}):
                request.check_fields(found_fields, part.name)
        foreign_rows = self.report.problems.get(Problem.OTHER_EMBEDDING_SPACE)
        if foreign_rows and is_whole_log and not self.report.usable_row_count:
            raise EmbeddingSpaceError(
                f"{foreign_rows.first_rows[0]} names another embedding_space than {embedding_space.name!r}"
            )

    def _create_converter(
        self, part: _Part, models: Sequence[str], space: EmbeddingSpace, word_list: WordList | None = None
    ) -> RowConverter:
        config, embedding_join = part.config, part.create_embedding_join()
        default_costs = dict.fromkeys(self._free_models, 0.0) | config.default_costs
        config = replace(config, aliases=self._get_aliases(models), default_costs=default_costs)
        if embedding_join:
            space.check_match(replace(space, dimension=embedding_join.dimension), "the log")
        index = score_join = None
        if config.preset == "langfuse":
            index = langfuse.LangfuseIndex(part.files, part.trace_files, config, self.erased_set.label_digests)
        if config.scores:
            shared_traces = index.shared_traces if index else np.empty(0, np.uint64)
            score_join = ScoreJoin(part.score_paths, config.scores, config, shared_traces, models)
            if not index or config.scores.key or config.scores.log_key:
                candidates = create_field_request(config).candidates
                names = [name for name in candidates if name.partition(":")[0] in ("score_key", "model", "filter")]
                request = FieldRequest({name: candidates[name] for name in names}, ["model", "score_key"])
                score_join.find_shared_keys(part.read_cells(request))
        return RowConverter(
            config=config,
            models=models,
            embedding_space=space,
            release_filter=ReleaseFilter(config.exclude, self.erased_set, self._accepts_any_model),
            embedder=self.embedder,
            word_list=word_list,
            score_join=score_join,
            embedding_join=embedding_join,
            langfuse_index=index,
            accepts_any_model=self._accepts_any_model,
            embeds_texts=self._embeds_texts,
        )

    def _record_batch(self, batch: ConvertedBatch, models: Sequence[str]) -> None:
        report, path = self.report, batch.segment.path
        if unreadable_rows := batch.unreadable_rows:
            report.add_rows(path, np.array(list(unreadable_rows)), np.array(list(unreadable_rows.values()), np.uint8))
        report.add_rows(path, batch.row_numbers, batch.problems)
        report.unpriced_reasoning.add_rows(path, batch.row_numbers[batch.has_unpriced_reasoning])
        if (hashes := batch.rows.query_id_hashes) is not None:
            report.excluded_query_id_hashes += hashes[np.isin(batch.problems, EXCLUSION_PROBLEMS)].tolist()
        row_counts = np.bincount(batch.rows.model_indices[batch.problems == Problem.NONE]).tolist()
        report.usable_row_counts.update(dict(zip(models, row_counts, strict=False)))
        if len(report.name_counts) < _MAX_MODEL_NAME_COUNT:
            report.name_counts.update(batch.name_counts)

    def _list_parts(self) -> list[_Part]:
        config, paths, name = self.config, self._paths, ", ".join(map(str, self._paths))
        score_paths, trace_paths = [config.scores.path] if config.scores and config.scores.path else [], []
        if config.preset == "langfuse":
            if config.scores:
                score_paths = score_paths or langfuse.find_tables(paths, "scores") or [paths[0] / "scores"]
            trace_paths = langfuse.find_tables(paths, "traces")
            paths = [table for path in paths for table in langfuse.find_observations(path)]
        list_files, resolve_path = cache(readers.list_files), cache(os.path.realpath)
        feedback_files, main_files, trace_files, all_files = (
            {resolve_path(file): file for path in group for file in list_files(path)[0]}
            for group in (filter(Path.exists, config.feedback_paths), paths, trace_paths, self._paths)
        )
        feedback_files |= {key: file for key, file in (all_files | main_files).items() if is_feedback_file(file)}
        if not main_files and not feedback_files:
            raise InvalidLogError(f"{name} contains no Parquet, CSV or JSON Lines file")
        self._ignored_files = [file for path in paths for file in list_files(path)[1]]
        files, other_files = (
            [file for key, file in main_files.items() if key not in feedback_files],
            [*feedback_files.values()],
        )
        # Feedback rows are written by fedrouter in the standard layout, whatever the layout of the main log.
        feedback_config = LogConfig(
            exclude=config.exclude,
            aliases=config.aliases,
            default_costs=config.default_costs,
            embedding_space=config.embedding_space,
        )
        verified, keys = self._digests.start_listing(), find_feedback_keys(feedback_files, self._cache_directory)
        keys = [key for key in keys if self._key_ids is None or compute_key_id(key) in self._key_ids]
        segments, other_segments = (
            readers.list_segments(group, self._get_max_size, verified) for group in (files, other_files)
        )
        # The main log can hold feedback that the firm has renamed or converted. No preset has its columns.
        main_keys = () if config.preset else keys
        return [
            _Part(name, files, segments, config, 0, score_paths, list(trace_files.values()), main_keys),
            _Part("the feedback log", other_files, other_segments, feedback_config, len(segments), keys=keys),
        ]

    def _check_embedding_space(self, expected_space: EmbeddingSpace) -> None:
        if self.embedder:
            expected_space.check_match(self.embedder.embedding_space, "the embedder")
        declared_space = replace(expected_space, name=self.config.embedding_space or expected_space.name)
        expected_space.check_match(declared_space, "the log")

    def _create_invalid_row_error(
        self, problem: Problem, batch: ConvertedBatch, space: EmbeddingSpace
    ) -> InvalidInputError:
        if problem == Problem.WRONG_DIMENSION and batch.found_dimension:
            location = self.report.problems[problem].first_rows[0]
            return EmbeddingSpaceError(
                f"{location}: embedding has dimension={batch.found_dimension}, expected {space.dimension}"
            )
        return InvalidLogError(self.report.describe_blocking_problem(problem, self.config.max_invalid_rows))


def _record_model_names(record: SegmentRecord, names: set[str]) -> None:
    """A wrong column mapping can put query text where a model name belongs, and that must not be stored."""
    if record.model_names is not None and not names <= record.model_names:
        is_valid = all(map(MODEL_NAME_PATTERN.fullmatch, names - {""}))
        is_valid &= len(record.model_names | names) <= _MAX_RECORDED_NAME_COUNT
        record.model_names = record.model_names | names if is_valid else None


def _check_label_fields(part: _Part, request: FieldRequest) -> None:
    """Whatever the firm decided about unlabeled rows, a log without the column of an exclusion is a mistake.

    Call this before any row is used. JSON has no header, so it reads until it has seen each column.
    """
    found_roles, batches = set[str](), part.read_cells(request)
    for kind in () if part.trace_files else part.config.exclude.get_labels():
        while not found_roles & {kind, "metadata"} and (batch := next(batches, None)):
            found_roles.update(name.partition(":")[0] for name in batch.cells)
        if found_roles and not found_roles & {kind, "metadata"}:
            raise InvalidLogError(f"{part.name} has no column {kind!r}; name it in [columns] of the log config")


def open_log(
    path: PathLike | Sequence[PathLike],
    log_config: PathLike | LogConfig | None = None,
    *,
    cache_directory: PathLike | None = None,
    embedding_space_name: str | None = None,
    erased_set: ErasedSet | None = None,
    earlier_models: Sequence[str] = (),
) -> FileLog:
    """Open files or directories as one log.

    `cache_directory` holds the embeddings of query texts, and `embedding_space_name` declares the space of the
    log's vectors. The log config's own settings take precedence over both.
    `erased_set` and `earlier_models` are the ledger's.
    """
    config = log_config or LogConfig()
    if not isinstance(config, LogConfig):
        config = load_log_config(config)
    if embedding_space_name and not config.embedding_space and not config.embedder:
        config = replace(config, embedding_space=embedding_space_name)
    try:
        paths = [Path(entry) for entry in ([path] if isinstance(path, str | os.PathLike) else path)]
    except TypeError:
        raise InvalidLogError(f"log has type={type(path).__name__}, expected a path or a list of paths") from None
    log = FileLog(paths, config, Path(cache_directory) if cache_directory else None, erased_set)
    log.earlier_models = earlier_models
    return log
