"""`FileLog`: the LogSource for files."""

import copy
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, fields
from functools import cached_property
from pathlib import Path
from typing import Self

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedrouter.client.log_source import LogBatch
from fedrouter.client.logs.config import JoinSettings, LogConfig, load_log_config
from fedrouter.client.logs.joins import EmbeddingJoin, ScoreJoin, find_keys
from fedrouter.client.logs.presets import find_langfuse_observations
from fedrouter.client.logs.readers import count_parquet_rows, find_files, map_batches
from fedrouter.client.logs.report import DESCRIPTIONS, LogReport, Problem, mark_rows
from fedrouter.client.logs.rows import ConvertedBatch, RowConverter, Selection, create_field_request
from fedrouter.client.logs.scalars import encode_categories
from fedrouter.client.logs.vectors import find_dimension
from fedrouter.embedders import Embedder, create_embedder
from fedrouter.embedders.cache import EmbeddingCache
from fedrouter.errors import EmbeddingSpaceError, InvalidLogError
from fedrouter.formats.federation import DEFAULT_EMBEDDING_SPACE_NAME, MAX_DIMENSION, EmbeddingSpace
from fedrouter.formats.files import PathLike


@dataclass(frozen=True)
class _Part:
    """Files that share one layout."""

    name: str
    files: list[Path]
    config: LogConfig


class _SeenKeys:
    """A set of uint64 keys at 8 bytes each: sorted arrays that merge when their sizes are similar."""

    def __init__(self) -> None:
        self._levels: list[NDArray[np.uint64]] = []

    def add_keys(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Return which keys occurred before. The missing key 0 never did."""
        level, first_indices = np.unique(keys, return_index=True)
        is_new = np.ones(len(level), np.bool_)
        for older_level in self._levels:
            is_new &= ~find_keys(older_level, level)[1]
        is_repeated = keys != 0
        is_repeated[first_indices[is_new]] = False
        while self._levels and len(self._levels[-1]) <= 2 * len(level):
            level = np.sort(np.concatenate([self._levels.pop(), level]), kind="stable")
        self._levels.append(level)
        return np.asarray(is_repeated)


class FileLog:
    """A log of one or more files. `report` describes the latest pass; directories are listed anew for each."""

    def __init__(self, paths: Sequence[Path], config: LogConfig, cache_directory: Path | None = None) -> None:
        if config.preset == "langfuse":
            scores = config.scores or JoinSettings()
            if "quality" not in config.columns:
                config = replace(config, scores=replace(scores, path=scores.path or paths[0] / "scores"))
            paths = [find_langfuse_observations(path) for path in paths]
        self.config = config
        self.report = LogReport()
        self._paths = paths
        self._cache_directory = config.cache_directory or cache_directory
        self._selection: Selection | None = None
        self._list_parts()

    def select_rows(self, selection: Selection) -> Self:
        """Return the log of only the rows where a column of `selection` has one of its values, [exclude] or not."""
        selected_log = copy.copy(self)
        selected_log._selection = selection
        return selected_log

    def estimate_row_count(self) -> int | None:
        return count_parquet_rows(path for part in self._list_parts() for path in part.files)

    def get_embedding_space(self) -> EmbeddingSpace:
        """Return the embedder's space, or else the declared name with the dimension of the first rows."""
        if self._embedder:
            return self._embedder.embedding_space
        name = self.config.embedding_space or DEFAULT_EMBEDDING_SPACE_NAME
        if self._embedding_join:
            return EmbeddingSpace(name, self._embedding_join.dimension)
        for part in self._list_parts():
            request = create_field_request(part.config, self._selection)
            for batch in map_batches(part.files, request, part.config.encoding, lambda batch: batch):
                if dimension := find_dimension(batch.get_cells("embedding")):
                    if not 2 <= dimension <= MAX_DIMENSION:
                        raise InvalidLogError(f"{batch.path} has dimension={dimension}, expected 2 to {MAX_DIMENSION}")
                    return EmbeddingSpace(name, dimension)
        # No cell is readable. The pass over the rows reports the cause with row numbers.
        return EmbeddingSpace(name)

    def list_models(self) -> list[str]:
        """Return the texts of the model column. They are unvalidated cells: do not print them."""
        names: set[str] = set()
        for part in self._list_parts():
            request = create_field_request(part.config, self._selection)
            request = type(request)({"model": request.candidates["model"]}, ["model"])
            for batch in map_batches(part.files, request, part.config.encoding, lambda batch: batch):
                names.update(encode_categories(batch.get_cells("model"))[0])
        return sorted(names - {""})

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        """Yield the usable rows. Raise InvalidLogError once more than `max_invalid_rows` rows are invalid."""
        for batch in self._convert_batches(models, embedding_space):
            if self.report.invalid_row_count > self.config.max_invalid_rows:
                raise self._create_invalid_row_error(batch, embedding_space)
            is_usable = batch.problems == Problem.NONE
            if not is_usable.any():
                continue
            rows = batch.rows
            if self._embedder and (text_rows := [row for row in batch.texts if is_usable[row]]):
                with EmbeddingCache(self._embedder, self._cache_directory) as cache:
                    rows.embeddings[text_rows] = cache.embed_texts([batch.texts[row] for row in text_rows])
            if not is_usable.all():
                arrays = (getattr(rows, entry.name) for entry in fields(rows))
                rows = LogBatch(*(array if array is None else array[is_usable] for array in arrays))  # type: ignore[arg-type]
            yield rows

    def check_rows(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> LogReport:
        """Read the whole log, past invalid rows, without embedding any text."""
        for _ in self._convert_batches(models, embedding_space):
            pass
        return self.report

    def _convert_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[ConvertedBatch]:
        self._check_embedding_space(embedding_space)
        report, seen_row_ids = LogReport(), _SeenKeys()
        self.report = report
        for part in self._list_parts():
            request, found_fields = create_field_request(part.config, self._selection), set()
            joins = part.config.scores and self._score_join, part.config.embeddings and self._embedding_join
            converter = RowConverter(part.config, self._selection, models, embedding_space, *joins)
            for batch in map_batches(part.files, request, part.config.encoding, converter.convert_batch):
                found_fields |= batch.found_fields
                if batch.row_id_hashes is not None:
                    usable_ids = np.where(batch.problems == Problem.NONE, batch.row_id_hashes, np.uint64(0))
                    mark_rows(batch.problems, seen_row_ids.add_keys(usable_ids), Problem.DUPLICATE_ROW)
                if unreadable := batch.unreadable_rows:
                    report.add_rows(
                        batch.path, np.array(list(unreadable)), np.array(list(unreadable.values()), np.uint8)
                    )
                report.add_rows(batch.path, batch.row_numbers, batch.problems)
                row_counts = np.bincount(batch.rows.model_indices[batch.problems == Problem.NONE]).tolist()
                report.usable_row_counts.update(dict(zip(models, row_counts, strict=False)))
                if len(report.unknown_model_counts) < 10_000:
                    report.unknown_model_counts.update(batch.unknown_model_counts)
                yield batch
            # JSON has no header, so a misspelled column, such as one in [exclude], shows only at the end.
            if found_fields or (part.files and part.config is self.config and not report.invalid_row_count):
                request.check_fields(found_fields if report.row_count else request.required_fields, part.name)

    def _list_parts(self) -> list[_Part]:
        # Feedback rows are written by fedrouter in the standard layout, whatever the layout of the main log.
        feedback_config = LogConfig(exclude=self.config.exclude, default_costs=self.config.default_costs)
        feedback_files = [file for path in self.config.feedback_paths if path.exists() for file in find_files(path)]
        feedback_set = {file.resolve() for file in feedback_files}
        files = {file.resolve(): file for path in self._paths for file in find_files(path)}
        main_files = [file for resolved_file, file in files.items() if resolved_file not in feedback_set]
        name = ", ".join(map(str, self._paths))
        if not files and not feedback_files:
            raise InvalidLogError(f"{name} contains no Parquet, CSV or JSON Lines file")
        return [_Part(name, main_files, self.config), _Part("the feedback log", feedback_files, feedback_config)]

    def _check_embedding_space(self, expected_space: EmbeddingSpace) -> None:
        config = self.config
        if self._embedder:
            expected_space.check_match(self._embedder.embedding_space, "the embedder")
        elif config.embedding_space is None and expected_space.name != DEFAULT_EMBEDDING_SPACE_NAME:
            raise EmbeddingSpaceError(
                f"the log declares no embedding space; if its embeddings come from {expected_space.name!r}, "
                "set embedding_space to that name in the log config"
            )
        dimension = self._embedding_join.dimension if self._embedding_join else expected_space.dimension
        expected_space.check_match(EmbeddingSpace(config.embedding_space or expected_space.name, dimension), "the log")

    def _create_invalid_row_error(
        self, batch: ConvertedBatch, space: EmbeddingSpace
    ) -> InvalidLogError | EmbeddingSpaceError:
        problem, summary = next(entry for entry in self.report.problems.items() if entry[1].is_invalid)
        location = summary.first_rows[0]
        if problem == Problem.WRONG_DIMENSION and batch.found_dimension:
            return EmbeddingSpaceError(
                f"{location}: embedding has dimension={batch.found_dimension}, expected {space.dimension}"
            )
        return InvalidLogError(
            f"{location}: {DESCRIPTIONS[problem]}. `fedrouter client check` lists every invalid row, "
            f"and max_invalid_rows={self.config.max_invalid_rows} in the log config is how many may be skipped"
        )

    @cached_property
    def _embedder(self) -> Embedder | None:
        return create_embedder(self.config.embedder) if self.config.embedder else None

    @cached_property
    def _embedding_join(self) -> EmbeddingJoin | None:
        settings = self.config.embeddings
        return EmbeddingJoin(settings.path, settings, self.config) if settings and settings.path else None

    @property
    def _score_join(self) -> ScoreJoin | None:
        settings = self.config.scores
        if settings is None or settings.path is None:
            return None
        return ScoreJoin(settings.path, settings, self.config, self._list_parts()[0].files)


def open_log(
    path: PathLike | Sequence[PathLike],
    log_config: PathLike | LogConfig | None = None,
    *,
    cache_directory: PathLike | None = None,
    embedding_space_name: str | None = None,
) -> FileLog:
    """Open files or directories as one log.

    `cache_directory` holds the embeddings of query texts, and `embedding_space_name` declares the space of the
    log's vectors. The log config's own settings take precedence over both.
    """
    config = (
        log_config if isinstance(log_config, LogConfig) else load_log_config(log_config) if log_config else LogConfig()
    )
    if embedding_space_name and not config.embedding_space and not config.embedder:
        config = replace(config, embedding_space=embedding_space_name)
    try:
        paths = [Path(entry) for entry in (path if isinstance(path, list | tuple) else [path])]
    except TypeError:
        raise InvalidLogError(f"log has type={type(path).__name__}, expected a path or a list of paths") from None
    return FileLog(paths, config, Path(cache_directory) if cache_directory else None)
