"""Scores and embeddings that are stored apart from the log and matched to its rows by ID."""

import tempfile
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.client.logs.columns import FieldRequest, RawBatch
from fedrouter.client.logs.config import JoinSettings, LogConfig
from fedrouter.client.logs.model_names import ModelResolver
from fedrouter.client.logs.presets import PRESETS
from fedrouter.client.logs.readers import find_files, list_segments, map_batches
from fedrouter.client.logs.report import Problem, mark_rows, select_printable_names
from fedrouter.client.logs.scalars import (
    convert_to_text,
    encode_categories,
    find_booleans,
    hash_identifiers,
    map_cells,
    match_labels,
    parse_numbers,
    parse_timestamps,
)
from fedrouter.client.logs.vectors import find_dimension, parse_embeddings
from fedrouter.errors import InvalidLogError
from fedrouter.formats.files import create_private_directory

# `id` is last, because beside another of these it numbers the rows of the joined file itself.
KEY_COLUMNS = ("request_id", "query_id", "id")
_SCORE_DTYPE = np.dtype(
    [("key", "u8"), ("model", "u8"), ("trace", "u8"), ("id", "u8"), ("time", "i8"), ("quality", "f8")]
)
# The share of scored answers that may be the only one of their ID, and yet be scored only under other models' names.
_MAX_UNEXPLAINED_SHARE = 0.1
# How spreadsheets and pandas write an integer that has too many digits for them.
_ROUNDED_ID_PATTERN = r"^\d[.,]\d+[eE]\+\d\d$"


def parse_quality(cells: Any, score_range: tuple[float, float], placeholders: Sequence[float]) -> NDArray[np.float64]:
    """Map scores to 0 to 1: NaN if missing or a placeholder, infinity if unreadable, and beyond if out of range."""
    worst_score, best_score = score_range
    scores = parse_numbers(cells, percent_scale=max(score_range))
    if max(score_range) != 1 or min(score_range) != 0:
        scores = np.where(find_booleans(cells), np.where(scores, max(score_range), min(score_range)), scores)
    scores = np.where(np.isclose(scores[:, None], placeholders, rtol=1e-6, atol=0).any(axis=1), np.nan, scores)
    return (scores - worst_score) / (best_score - worst_score)


def find_keys(sorted_keys: NDArray[np.uint64], keys: NDArray[np.uint64]) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return the index of each key in `sorted_keys`, and whether it is there. The missing key 0 never is."""
    indices = np.minimum(np.searchsorted(sorted_keys, keys), max(len(sorted_keys) - 1, 0))
    return indices, (sorted_keys[indices] == keys) & (keys != 0) if len(sorted_keys) else np.zeros(len(keys), np.bool_)


def _hash_keys(batch: RawBatch, field_name: str) -> NDArray[np.uint64]:
    """Return `hash_identifiers` of a field. A rounded ID is refused, because it matches the rows of other IDs."""
    cells = batch.get_cells(field_name)
    if pa.types.is_floating(cells.type):
        is_rounded = pc.greater(pc.abs(cells), 2.0 ** (np.finfo(f"f{cells.type.byte_width}").nmant + 1))
    else:
        is_rounded = pc.match_substring_regex(convert_to_text(cells), _ROUNDED_ID_PATTERN)
    if (row := pc.index(is_rounded, True).as_py()) >= 0:
        raise InvalidLogError(
            f"{batch.path}:{batch.row_numbers[row]}: the ID was rounded to a floating-point number; export it as text"
        )
    return hash_identifiers(cells)


def request_key_fields(field_name: str, names: Sequence[str]) -> dict[str, tuple[str, ...]]:
    """Return `field_name`, which any of the columns `names` satisfies, and a field for each of them."""
    return {field_name: tuple(names)} | {f"{field_name}:{name}": (name,) for name in names}


def _list_key_columns(batch: RawBatch, field_name: str) -> list[str]:
    """Return the columns of `request_key_fields` that `batch` has, in order of preference."""
    pairs = (name.partition(":")[::2] for name in batch.cells)
    return [column for role, column in pairs if role == field_name and column]


class _JoinKey:
    """Pairs one ID column of the joined file with one of the log."""

    def __init__(self, log_field_name: str, log_column: str | None) -> None:
        self._log_field_name, self._log_column = log_field_name, log_column
        self._columns: list[str] = []

    def hash_joined_keys(self, batch: RawBatch) -> NDArray[np.uint64]:
        """The first batch that has an ID column chooses the column."""
        self._columns = self._columns or _list_key_columns(batch, "key")
        return _hash_keys(batch, f"key:{next(iter(self._columns), '')}")

    def hash_log_keys(self, batch: RawBatch) -> NDArray[np.uint64]:
        columns = _list_key_columns(batch, self._log_field_name)
        column = self._log_column or next(iter(self._columns), "")
        if column not in columns and columns and self._columns and not self._log_column:
            column = columns[0]
            if max(len(columns), len(self._columns)) > 1:
                raise InvalidLogError(
                    f"{batch.path} has the ID columns {columns}, and the joined file {self._columns}; "
                    "set key and log_key in the log config"
                )
        return _hash_keys(batch, f"{self._log_field_name}:{column}")


def _find_shared_keys(keys: NDArray[np.uint64], model_hashes: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return the sorted keys that occur with several nonzero `model_hashes`."""
    keys, model_hashes = keys[model_hashes != 0], model_hashes[model_hashes != 0]
    order = np.argsort(keys)
    keys, model_hashes = keys[order], model_hashes[order]
    return np.unique(keys[1:][(keys[1:] == keys[:-1]) & (model_hashes[1:] != model_hashes[:-1])])


class _MeanScores:
    """The mean score of each key. One invalid score makes the key's mean invalid."""

    def __init__(self, keys: NDArray[np.uint64], quality: NDArray[np.float64]) -> None:
        self._keys, indices, counts = np.unique(keys, return_inverse=True, return_counts=True)
        self._means = np.bincount(indices, np.clip(quality, 0, 1), len(counts)) / counts
        is_invalid = (quality < 0) | (quality > 1)
        self._means[indices[is_invalid]] = quality[is_invalid]

    def get_quality(self, keys: NDArray[np.uint64]) -> NDArray[np.float64]:
        indices, is_found = find_keys(self._keys, keys)
        quality = np.full(len(keys), np.nan)
        quality[is_found] = self._means[indices[is_found]]
        return quality


class ScoreJoin:
    """Scores by row ID, and also by model where several models share the ID.

    In a Langfuse export, a trace's score also applies to the trace's only generation.
    """

    def __init__(
        self,
        paths: Sequence[Path],
        settings: JoinSettings,
        config: LogConfig,
        shared_traces: NDArray[np.uint64],
        models: Sequence[str],
    ) -> None:
        resolver = ModelResolver(models, config.aliases)
        self._pool_hashes = np.array(list(map(resolver.hash_name, models)), np.uint64)
        self._preset, self._hash_model = PRESETS[config.preset], lru_cache(maxsize=1024)(resolver.hash_name)
        is_langfuse, path_names = config.preset == "langfuse", ", ".join(map(str, paths))
        segments = list_segments(file for path in paths for file in find_files(path))
        key_columns = [settings.key] if settings.key else ["observation_id"] if is_langfuse else KEY_COLUMNS
        self._key = _JoinKey("score_key", settings.log_key or ("id" if is_langfuse and not settings.key else None))
        candidates: dict[str, Sequence[str]] = {
            **request_key_fields("key", key_columns),
            "score": [settings.column] if settings.column else ["quality", "score", "value"],
            "model": [config.columns.get("model", "model"), "model"],
        }
        if is_langfuse or settings.name:
            candidates |= {"name": ["name"]}
        if is_langfuse:
            candidates |= {"trace": ["trace_id"], "id": ["id"], "time": ["updated_at"], "type": ["data_type"]}
        request = FieldRequest(candidates, ["trace" if is_langfuse else "key", "score"])
        name_counts: Counter[str] = Counter()
        parts = [np.empty(0, _SCORE_DTYPE)]
        found_fields: set[str] = set()
        boolean_range = (0.0, 1.0) if config.score_range[0] < config.score_range[1] else (1.0, 0.0)
        for batch in map_batches(segments, request, config.encoding, RawBatch.check_rows):
            found_fields.update(batch.cells)
            scores = np.zeros(len(batch.row_numbers), _SCORE_DTYPE)
            scores["key"], scores["model"] = self._key.hash_joined_keys(batch), self._hash_models(batch)
            for name in ("trace", "id"):
                scores[name] = hash_identifiers(batch.get_cells(name))
            scores["time"] = parse_timestamps(batch.get_cells("time"))
            scores["quality"] = np.where(
                match_labels(batch.get_cells("type"), ["boolean"]),
                parse_quality(batch.get_cells("score"), boolean_range, ()),
                parse_quality(batch.get_cells("score"), config.score_range, config.placeholder_scores),
            )
            # The value of a categorical score is an index, and that of a text score is always 0.
            is_used = match_labels(batch.get_cells("type"), ["", "numeric", "boolean"]) & ~np.isnan(scores["quality"])
            is_used &= batch.row_numbers != batch.unterminated_row
            names, indices = encode_categories(batch.get_cells("name"))
            name_counts.update(names[index] for index in indices[is_used].tolist())
            if settings.name:
                is_used &= match_labels(batch.get_cells("name"), [settings.name])
            parts.append(scores[is_used])
        request.check_fields(found_fields, path_names)
        scores = np.concatenate(parts)
        if (len(name_counts) > 1 and not settings.name) or (name_counts and not len(scores)):
            raise InvalidLogError(
                f"{path_names} has scores of {len(name_counts)} names, "
                f"such as {list(select_printable_names(name_counts))}; "
                "set name in [scores] of the log config to the one that measures quality"
            )
        # An edited score is exported again, so only the latest version of each ID counts.
        scores = scores[np.lexsort((scores["time"], scores["id"]))]
        scores = scores[(scores["id"] == 0) | (scores["id"] != np.append(scores["id"][1:], np.uint64(0)))]
        self._row_scores = _MeanScores(scores["key"], scores["quality"])
        self._model_scores = _MeanScores(scores["key"] ^ scores["model"], scores["quality"])
        self._shared_keys = _find_shared_keys(scores["key"], scores["model"] * (not is_langfuse))
        self._scored_models = np.unique(scores["model"])
        self._pool_keys = np.unique(scores["key"][np.isin(scores["model"], self._pool_hashes)])
        trace_scores = scores[scores["key"] == 0]
        self._trace_scores = _MeanScores(trace_scores["trace"], trace_scores["quality"])
        self._shared_traces, self._path_names = shared_traces, path_names

    def find_shared_keys(self, log_batches: Iterable[RawBatch]) -> None:
        """Note the IDs that several models answered in the log. Call this before `get_quality`."""
        key_parts, model_parts = [np.empty(0, np.uint64)], [np.empty(0, np.uint64)]
        for batch in log_batches:
            self._preset.apply_filters(batch, problems := np.zeros(len(batch.row_numbers), np.uint8))
            key_parts.append(self._key.hash_log_keys(batch)[problems == Problem.NONE])
            model_parts.append(self._hash_models(batch)[problems == Problem.NONE])
        keys, model_hashes = np.concatenate(key_parts), np.concatenate(model_parts)
        shared_keys = _find_shared_keys(keys, model_hashes)
        is_scored = ~np.isnan(self._row_scores.get_quality(keys)) & np.isin(model_hashes, self._pool_hashes)
        lacks_own_score = np.isnan(self._model_scores.get_quality(keys ^ model_hashes))
        is_unexplained = is_scored & lacks_own_score & ~find_keys(shared_keys, keys)[1]
        other_model_keys = np.intersect1d(keys[is_unexplained], self._pool_keys)
        if len(self._scored_models) == 1 or is_unexplained.sum() > _MAX_UNEXPLAINED_SHARE * is_scored.sum():
            if len(other_model_keys):
                raise InvalidLogError(
                    f"in {self._path_names}, the column 'model' names another model of the pool for "
                    f"{len(other_model_keys)} logged answers; rename the column if it names the judge, "
                    "or else remove the scores of answers that the log lacks"
                )
            # The scores' column `model` names something else, such as the judge.
            self._model_scores, self._shared_keys = _MeanScores(keys[:0], np.empty(0)), keys[:0]
        else:
            # A score under another model of the pool belongs to an answer that the log lacks.
            shared_keys = np.union1d(shared_keys, other_model_keys)
        self._shared_keys = np.union1d(self._shared_keys, shared_keys)

    def _hash_models(self, batch: RawBatch) -> NDArray[np.uint64]:
        return map_cells(batch.get_cells("model"), self._hash_model, np.uint64)

    def get_quality(self, batch: RawBatch) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
        """Return the result of `parse_quality` for each row, and whether its score is ambiguous."""
        keys = self._key.hash_log_keys(batch)
        quality, has_shared_key = self._row_scores.get_quality(keys), find_keys(self._shared_keys, keys)[1]
        model_quality = self._model_scores.get_quality(keys ^ self._hash_models(batch))
        is_ambiguous = has_shared_key & np.isnan(model_quality) & ~np.isnan(quality)
        quality = np.where(has_shared_key & ~is_ambiguous, model_quality, quality)
        traces = hash_identifiers(batch.get_cells("trace_id"))
        trace_quality, is_shared = self._trace_scores.get_quality(traces), find_keys(self._shared_traces, traces)[1]
        is_ambiguous |= np.isnan(quality) & ~np.isnan(trace_quality) & is_shared
        return np.where(np.isnan(quality), trace_quality, quality), is_ambiguous


class EmbeddingJoin:
    """Embeddings by row ID, held in an unnamed temporary file. The last row of an ID applies."""

    def __init__(self, path: Path, settings: JoinSettings, config: LogConfig) -> None:
        candidates = request_key_fields("key", [settings.key] if settings.key else KEY_COLUMNS)
        candidates["embedding"] = (settings.column or "embedding",)
        self._key = _JoinKey("embedding_key", settings.log_key)
        request = FieldRequest(candidates, ["key", "embedding"])
        batches = map_batches(list_segments(find_files(path)), request, config.encoding, RawBatch.check_rows)
        dimension = next(filter(None, (find_dimension(batch.get_cells("embedding")) for batch in batches)), None)
        if dimension is None:
            raise InvalidLogError(f"{path} has no readable embedding in the column {candidates['embedding'][0]!r}")
        self.dimension = dimension

        def convert_batch(batch: RawBatch) -> tuple[RawBatch, NDArray[np.float32], NDArray[np.uint8]]:
            return batch.check_rows(), *parse_embeddings(batch.get_cells("embedding"), dimension)

        key_parts, problem_parts = [], []
        with tempfile.TemporaryFile(
            dir=config.cache_directory and create_private_directory(config.cache_directory)
        ) as file:
            for batch, values, problems in map_batches(
                list_segments(find_files(path)), request, config.encoding, convert_batch
            ):
                file.write(values.data)
                key_parts.append(self._key.hash_joined_keys(batch))
                problem_parts.append(problems)
            file.flush()
            self._values = np.asarray(np.memmap(file, np.float32, "r")).reshape(-1, dimension)
        self._problems = np.concatenate(problem_parts)
        self._keys, reversed_rows = np.unique(np.concatenate(key_parts)[::-1], return_index=True)
        self._rows = len(self._problems) - 1 - reversed_rows

    def get_embeddings(self, batch: RawBatch) -> tuple[NDArray[np.float32], NDArray[np.uint8]]:
        """Return the result of `parse_embeddings` for each row."""
        indices, is_found = find_keys(self._keys, self._key.hash_log_keys(batch))
        problems = np.where(is_found, self._problems[self._rows[indices]], 0).astype(np.uint8)
        mark_rows(problems, ~is_found, Problem.MISSING_EMBEDDING)
        return self._values[self._rows[indices]], problems
