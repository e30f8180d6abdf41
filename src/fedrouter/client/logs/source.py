"""`FileLog`: the LogSource for files."""

import dataclasses
import itertools
import os
from collections.abc import Container, Iterator, Sequence
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.client.log_source import LogBatch
from fedrouter.client.logs import readers
from fedrouter.client.logs.columns import FieldRequest, RawBatch, Segment
from fedrouter.client.logs.config import Exclusions, JoinSettings, LogConfig, load_log_config
from fedrouter.client.logs.joins import EmbeddingJoin, ScoreJoin
from fedrouter.client.logs.presets import find_langfuse_observations
from fedrouter.client.logs.report import LogReport, Problem, describe_invalid_row
from fedrouter.client.logs.rows import ConvertedBatch, RowConverter, create_field_request
from fedrouter.client.logs.scalars import encode_categories
from fedrouter.client.logs.vectors import find_dimension
from fedrouter.embedders import Embedder, create_embedder
from fedrouter.embedders.cache import EmbeddingCache
from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, InvalidLogError
from fedrouter.formats.federation import DEFAULT_EMBEDDING_SPACE_NAME, MAX_DIMENSION, EmbeddingSpace
from fedrouter.formats.files import PathLike
from fedrouter.formats.identifiers import IdentifierKind, hash_identifier, normalize_label

# Part of every fingerprint. Increment it when the same bytes would give other rows, so that clients read them again.
_READER_VERSION = 3
_MAX_MODEL_NAME_COUNT = 10_000


@dataclasses.dataclass(frozen=True, eq=False)
class _Part:
    """Files that share one layout: the main log or the feedback log."""

    name: str
    files: list[Path]
    segments: list[Segment]
    config: LogConfig

    def read_cells(self, request: FieldRequest) -> Iterator[RawBatch]:
        return readers.map_batches(self.segments, request, self.config.encoding, lambda batch: batch)


class FileLog:
    """A log of one or more files. `report` describes the latest pass; directories are listed anew for each."""

    def __init__(
        self,
        paths: Sequence[Path],
        config: LogConfig,
        cache_directory: Path | None = None,
        erased_hashes: Sequence[int] = (),
    ) -> None:
        if config.preset == "langfuse":
            scores = config.scores or JoinSettings()
            if "quality" not in config.columns:
                config = replace(config, scores=replace(scores, path=scores.path or paths[0] / "scores"))
            paths = [find_langfuse_observations(path) for path in paths]
        self.config = config
        self.report = LogReport()
        self._paths, self._erased_hashes = paths, erased_hashes
        self._cache_directory = config.cache_directory or cache_directory
        self._erased_texts: set[str] = set()
        self._config_overrides: dict[str, object] = {}
        self._listed_parts = self._list_parts()

    def accept_all_queries(self, pool: Sequence[str]) -> None:
        """Stop skipping rows for their model, cost or exclusion, for a caller that releases none of them."""
        self._config_overrides = {"aliases": {"*": pool[0]}, "default_costs": dict.fromkeys(pool, 0.0)}
        # An embedder must never receive the text of an excluded row.
        if not self.config.embedder:
            self._config_overrides["exclude"] = Exclusions()
        self._listed_parts = self._list_parts()

    def estimate_row_count(self) -> int | None:
        segments = [segment for part in self._listed_parts for segment in part.segments]
        if not all(segment.metadata for segment in segments):
            return None
        return sum(segment.metadata.row_group(segment.row_group_index).num_rows for segment in segments)

    def get_excluded_hashes(self) -> list[int]:
        return [
            hash_identifier(kind, label)
            for kind, labels in self.config.exclude.get_labels().items()
            for label in labels
        ]

    def detect_embedding_space(self) -> EmbeddingSpace:
        """Return the embedder's space, or else the declared name with the dimension of the first rows."""
        if self._embedder:
            return self._embedder.embedding_space
        name = self.config.embedding_space or DEFAULT_EMBEDDING_SPACE_NAME
        if join := self._create_embedding_join(self.config):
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
        """Return the distinct texts of the model column. They are unvalidated cells: do not print them."""
        names: set[str] = set()
        for part in self._listed_parts:
            request = FieldRequest({"model": create_field_request(part.config).candidates["model"]}, ["model"])
            for batch in part.read_cells(request):
                if len(names) < _MAX_MODEL_NAME_COUNT:
                    names.update(encode_categories(batch.get_cells("model"))[0])
        return sorted(names - {""})

    def list_segments(
        self, models: Sequence[str], embedding_space: EmbeddingSpace, *, in_background: bool = False
    ) -> Iterator[bytes]:
        """Yield a fingerprint of each row group or text file and of all else that its rows depend on."""
        self._check_embedding_space(embedding_space)
        self._listed_parts = self._list_parts()
        return self._compute_fingerprints(models, embedding_space, in_background)

    def _compute_fingerprints(
        self, models: Sequence[str], embedding_space: EmbeddingSpace, in_background: bool
    ) -> Iterator[bytes]:
        for part in self._listed_parts:
            joins = (part.config.scores, part.config.embeddings)
            joined_files = [file for join in joins if join and join.path for file in readers.find_files(join.path)]
            if part.config.preset == "langfuse":
                joined_files += part.files  # A later generation can make the score of its trace ambiguous.
            settings = (_READER_VERSION, self._omit_erased_exclusions(part.config), list(models), embedding_space)
            context = msgspec.json.encode(settings, enc_hook=str)
            context += b"".join(readers.compute_fingerprints(readers.list_segments(joined_files)))
            digest = xxhash.xxh3_128_digest(context)
            contents = readers.compute_fingerprints(part.segments, in_background=in_background)
            yield from (digest + content for content in contents)

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        """Yield the usable rows that are not erased. Raise InvalidLogError above `max_invalid_rows` invalid rows."""
        self._listed_parts = self._list_parts()
        for _, batch in self._read_embedded_batches(models, embedding_space, None):
            if self._erased_hashes:
                batch.problems[batch.find_rows(self._erased_hashes)] = Problem.EXCLUDED
            if len((rows := batch.select_usable_rows()).quality):
                yield rows

    def read_segments(
        self, models: Sequence[str], embedding_space: EmbeddingSpace, segment_indices: Container[int] | None
    ) -> Iterator[tuple[int, LogBatch]]:
        """Yield rows for the ledger. They include erased rows that have a vector, so that it retires their sums."""
        for index, batch in self._read_embedded_batches(models, embedding_space, segment_indices):
            for rows in (batch.select_usable_rows(), *batch.repeat_rows_per_label()):
                if len(rows.quality):
                    yield index, rows

    def read_excluded_embeddings(self, embedding_space: EmbeddingSpace) -> Iterator[NDArray[np.float32]]:
        """Yield the embeddings of the excluded rows. Their text is only looked up in the cache."""
        for part in self._listed_parts:
            config, request = part.config, create_field_request(part.config)
            converter = RowConverter(config, (), embedding_space, None, self._create_embedding_join(config))
            for embeddings, texts in readers.map_batches(
                part.segments, request, config.encoding, converter.convert_excluded_rows
            ):
                yield embeddings
                if self._embedder and texts:
                    with EmbeddingCache(self._embedder, self._cache_directory) as cache:
                        yield cache.embed_texts(list(filter(cache.has_text, texts)))

    def delete_erased_embeddings(self) -> None:
        """Delete the cached vectors of rows that got an erased identifier after they were embedded.

        Call after the ledger is saved: until then, only these vectors link such a row to its sums.
        """
        if self._embedder and self._erased_texts:
            with EmbeddingCache(self._embedder, self._cache_directory) as cache:
                cache.delete_texts(self._erased_texts)
            self._erased_texts.clear()

    def check_rows(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> LogReport:
        """Read the whole log, past invalid rows, without embedding any text."""
        for _ in self._convert_batches(models, embedding_space, None):
            pass
        return self.report

    def _read_embedded_batches(
        self,
        models: Sequence[str],
        embedding_space: EmbeddingSpace,
        segment_indices: Container[int] | None,
    ) -> Iterator[tuple[int, ConvertedBatch]]:
        for index, batch in self._convert_batches(models, embedding_space, segment_indices):
            if self.report.invalid_row_count > self.config.max_invalid_rows:
                raise self._create_invalid_row_error(batch, embedding_space)
            if self._embedder and batch.texts:
                with EmbeddingCache(self._embedder, self._cache_directory) as cache:
                    self._embed_rows(batch, cache)
            yield index, batch

    def _embed_rows(self, batch: ConvertedBatch, cache: EmbeddingCache) -> None:
        """Fill in the embeddings of `batch.texts`. The text of an erased row never reaches the embedder."""
        texts = batch.texts
        for row in batch.find_rows(self._erased_hashes).tolist():
            if row in texts and cache.has_text(texts[row]):
                self._erased_texts.add(texts[row])
            elif row in texts:
                batch.problems[row] = Problem.EXCLUDED
                del texts[row]
        rows, hashes = batch.list_identifiers()
        cache.record_identifiers(
            (value, texts[row]) for row, value in zip(rows.tolist(), hashes.tolist(), strict=True) if row in texts
        )
        batch.rows.embeddings[list(texts)] = cache.embed_texts(list(texts.values()))

    def _convert_batches(
        self,
        models: Sequence[str],
        embedding_space: EmbeddingSpace,
        segment_indices: Container[int] | None,
    ) -> Iterator[tuple[int, ConvertedBatch]]:
        self._check_embedding_space(embedding_space)
        self.report, counter = LogReport(), itertools.count()
        indices: dict[tuple[Path, int], int] = {}

        def is_selected(segment: Segment) -> bool:
            return segment_indices is None or indices[segment[:2]] in segment_indices

        for part in self._listed_parts:
            indices = {segment[:2]: next(counter) for segment in part.segments}
            if not any(map(is_selected, part.segments)):
                continue
            config, request, found_fields = part.config, create_field_request(part.config), set()
            scores, embedding_join = config.scores, self._create_embedding_join(config)
            score_join = ScoreJoin(scores.path, scores, config, part.files) if scores and scores.path else None
            if embedding_join:
                embedding_space.check_match(replace(embedding_space, dimension=embedding_join.dimension), "the log")
            row_config = self._omit_erased_exclusions(config)
            converter = RowConverter(row_config, models, embedding_space, score_join, embedding_join)
            for batch in readers.map_batches(
                part.segments, request, config.encoding, converter.convert_batch, is_selected
            ):
                found_fields |= batch.found_fields
                self._record_batch(batch, models)
                yield indices[batch.segment[:2]], batch
            # JSON has no header, so a misspelled column shows only at the end. A few new files may lack an optional
            # key, but never the one that an exclusion depends on.
            if not all(map(is_selected, part.segments)):
                found_fields |= set(request.required_fields) - set(config.exclude.get_labels())
            if found_fields or self.report.problems.keys() == {Problem.MISSING_MODEL}:
                request.check_fields(found_fields, part.name)

    def _omit_erased_exclusions(self, config: LogConfig) -> LogConfig:
        """The ledger must read an erased label's rows: it may have released them before they had the label."""
        erased_hashes = set(self._erased_hashes)

        def select_labels(kind: IdentifierKind, labels: tuple[str | int, ...]) -> tuple[str | int, ...]:
            # An exclusion also matches the whole text of a list-valued cell, which the ledger does not record.
            return tuple(
                label
                for label in labels
                if hash_identifier(kind, str(label)) not in erased_hashes or normalize_label(label)[:1] in "[{("
            )

        clients, matters = config.exclude.clients, config.exclude.matters
        return replace(config, exclude=Exclusions(select_labels("client", clients), select_labels("matter", matters)))

    def _record_batch(self, batch: ConvertedBatch, models: Sequence[str]) -> None:
        report, path = self.report, batch.segment.path
        if unreadable_rows := batch.unreadable_rows:
            report.add_rows(path, np.array(list(unreadable_rows)), np.array(list(unreadable_rows.values()), np.uint8))
        report.add_rows(path, batch.row_numbers, batch.problems)
        if (hashes := batch.rows.query_id_hashes) is not None:
            report.excluded_query_id_hashes += hashes[batch.problems == Problem.EXCLUDED].tolist()
        row_counts = np.bincount(batch.rows.model_indices[batch.problems == Problem.NONE]).tolist()
        report.usable_row_counts.update(dict(zip(models, row_counts, strict=False)))
        if len(report.unknown_model_counts) < _MAX_MODEL_NAME_COUNT:
            report.unknown_model_counts.update(batch.unknown_model_counts)

    def _list_parts(self) -> list[_Part]:
        config, name = self.config, ", ".join(map(str, self._paths))
        feedback_files, main_files = (
            {file.resolve(): file for path in paths for file in readers.find_files(path)}
            for paths in (filter(Path.exists, config.feedback_paths), self._paths)
        )
        if not main_files and not feedback_files:
            raise InvalidLogError(f"{name} contains no Parquet, CSV or JSON Lines file")
        # Feedback rows are written by fedrouter in the standard layout, whatever the layout of the main log.
        feedback_config = LogConfig(exclude=config.exclude, default_costs=config.default_costs)
        layouts = [
            (name, [file for key, file in main_files.items() if key not in feedback_files], config),
            ("the feedback log", list(feedback_files.values()), feedback_config),
        ]
        return [
            _Part(name, files, readers.list_segments(files), replace(config, **self._config_overrides))
            for name, files, config in layouts
        ]

    def _check_embedding_space(self, expected_space: EmbeddingSpace) -> None:
        declared_name = self.config.embedding_space
        if self._embedder:
            expected_space.check_match(self._embedder.embedding_space, "the embedder")
        elif declared_name is None and expected_space.name != DEFAULT_EMBEDDING_SPACE_NAME:
            raise EmbeddingSpaceError(
                f"the log declares no embedding space; if its embeddings come from {expected_space.name!r}, "
                "set embedding_space to that name in the log config"
            )
        expected_space.check_match(replace(expected_space, name=declared_name or expected_space.name), "the log")

    def _create_invalid_row_error(self, batch: ConvertedBatch, space: EmbeddingSpace) -> InvalidInputError:
        problem, summary = next(entry for entry in self.report.problems.items() if entry[1].is_invalid)
        location = summary.first_rows[0]
        if problem == Problem.WRONG_DIMENSION and batch.found_dimension:
            return EmbeddingSpaceError(
                f"{location}: embedding has dimension={batch.found_dimension}, expected {space.dimension}"
            )
        return InvalidLogError(describe_invalid_row(location, problem, self.config.max_invalid_rows))

    @cached_property
    def _embedder(self) -> Embedder | None:
        return create_embedder(self.config.embedder) if self.config.embedder else None

    @staticmethod
    def _create_embedding_join(config: LogConfig) -> EmbeddingJoin | None:
        settings = config.embeddings
        return EmbeddingJoin(settings.path, settings, config) if settings and settings.path else None


def open_log(
    path: PathLike | Sequence[PathLike],
    log_config: PathLike | LogConfig | None = None,
    *,
    cache_directory: PathLike | None = None,
    embedding_space_name: str | None = None,
    erased_hashes: Sequence[int] = (),
) -> FileLog:
    """Open files or directories as one log.

    `cache_directory` holds the embeddings of query texts, and `embedding_space_name` declares the space of the
    log's vectors. The log config's own settings take precedence over both. `erased_hashes` are the ledger's.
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
    return FileLog(paths, config, Path(cache_directory) if cache_directory else None, erased_hashes)
