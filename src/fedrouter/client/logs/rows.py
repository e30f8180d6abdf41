"""Turns the cells of a batch into evaluation rows, and decides which rows are usable."""

import fnmatch
import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.client.log_source import LogBatch
from fedrouter.client.logs import scalars
from fedrouter.client.logs.columns import FieldRequest, RawBatch, Segment, decode_json_cell
from fedrouter.client.logs.config import MAX_COST_USD, LogConfig
from fedrouter.client.logs.joins import KEY_COLUMNS, EmbeddingJoin, ScoreJoin, parse_quality
from fedrouter.client.logs.optional_columns import convert_optional_columns
from fedrouter.client.logs.presets import PRESETS
from fedrouter.client.logs.report import Problem, mark_rows
from fedrouter.client.logs.vectors import find_dimension, parse_embeddings
from fedrouter.embedders.messages import extract_query_text
from fedrouter.errors import EmbeddingSpaceError
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.identifiers import IdentifierKind

# float32 rounds 1.0 + 1e-7; a score that far outside its range is still a score at the limit.
_QUALITY_TOLERANCE = 1e-6


@dataclass(frozen=True, repr=False)
class ConvertedBatch:
    """Every row of a RawBatch, usable or not. `texts` holds the queries that still need an embedding, by row."""

    segment: Segment
    row_numbers: NDArray[np.int64]
    unreadable_rows: dict[int, Problem]
    found_fields: set[str]
    rows: LogBatch
    problems: NDArray[np.uint8]
    texts: dict[int, str]
    unknown_model_counts: Counter[str]
    found_dimension: int | None
    labels: dict[IdentifierKind, scalars.LabelHashes]

    def list_identifiers(self) -> tuple[NDArray[np.intp], NDArray[np.uint64]]:
        """Return the row index and the hash of every query ID, client and matter."""
        row_indices = np.arange(len(self.problems))
        parts = [(row_indices, hashes) for hashes in [self.rows.query_id_hashes] if hashes is not None]
        for labels in self.labels.values():
            parts += [(row_indices, labels.first_hashes), (labels.extra_rows, labels.extra_hashes)]
        rows, hashes = map(np.concatenate, zip((row_indices[:0], np.empty(0, np.uint64)), *parts, strict=True))
        return rows[hashes != 0], hashes[hashes != 0]

    def find_rows(self, hashes: Sequence[int]) -> NDArray[np.intp]:
        """Return the indices of the rows that have one of the identifiers in `hashes`."""
        rows, row_hashes = self.list_identifiers()
        return np.unique(rows[np.isin(row_hashes, np.array(hashes, np.uint64))])

    def select_usable_rows(self) -> LogBatch:
        is_usable = self.problems == Problem.NONE
        return self.rows if is_usable.all() else self._select_rows(is_usable)

    def repeat_rows_per_label(self) -> Iterator[LogBatch]:
        """Yield a copy of a usable row for each further label of its list-valued cells.

        The ledger averages repeats into one vote and records the label of each, so an erasure finds the query by any.
        """
        for kind, labels in self.labels.items():
            if (is_usable := self.problems[labels.extra_rows] == Problem.NONE).any():
                rows, hashes = self._select_rows(labels.extra_rows[is_usable]), labels.extra_hashes[is_usable]
                yield replace(rows, client_hashes=hashes) if kind == "client" else replace(rows, matter_hashes=hashes)

    def _select_rows(self, selection: NDArray[np.bool_] | NDArray[np.intp]) -> LogBatch:
        return LogBatch(**{name: array[selection] for name, array in vars(self.rows).items() if array is not None})


def create_field_request(config: LogConfig) -> FieldRequest:
    """Return the fields that `RowConverter` needs."""
    preset = PRESETS[config.preset]
    candidates: dict[str, tuple[str, ...]] = dict(preset.columns) | {
        role: (name,) for role, name in config.columns.items()
    }
    if config.embeddings or (config.embedder and not config.embedding_space):
        del candidates["embedding"]  # With an embedder, vectors of an undeclared space must not be mixed in.
    if not config.embedder:
        del candidates["query"]
    if config.scores:
        del candidates["quality"]
    expected_roles = ["model", "quality", "query" if config.embedder else "embedding", *config.columns]
    required_fields: list[str] = [
        role for role in expected_roles + ["cost"] * (not config.default_costs) if role in candidates
    ]
    for name, join in (("score_key", config.scores), ("embedding_key", config.embeddings)):
        if join:
            default_keys = (join.key, *KEY_COLUMNS) if join.key else KEY_COLUMNS
            candidates[name] = (join.log_key,) if join.log_key else default_keys
            required_fields.append(name)
    if config.preset == "langfuse":
        candidates["trace_id"] = ("trace_id",)
    candidates |= {f"filter:{row_filter.column}": (row_filter.column,) for row_filter in preset.filters}
    required_fields += [kind for kind, labels in config.exclude.get_labels().items() if labels]
    return FieldRequest(candidates, list(dict.fromkeys(required_fields)))


def create_model_resolver(models: Sequence[str], aliases: Mapping[str, str]) -> Callable[[str], int]:
    """Return a function from a logged name to its index in `models`, or to a negated Problem code."""
    indices = {name.casefold(): index for index, name in enumerate(models)} | {n: i for i, n in enumerate(models)}
    exact_aliases = {pattern.casefold(): target for pattern, target in aliases.items()}

    def resolve_model(name: str) -> int:
        key = name.casefold()
        if key in exact_aliases:
            name = exact_aliases[key]
        elif name and key != "auto" and key not in indices:
            name = next(
                (target for pattern, target in exact_aliases.items() if fnmatch.fnmatchcase(key, pattern)), name
            )
        problem = {"": Problem.MISSING_MODEL, "auto": Problem.ROUTER_ALIAS}.get(key, Problem.MODEL_NOT_IN_POOL)
        return indices.get(name, indices.get(name.casefold(), -problem))

    return resolve_model


@dataclass(frozen=True)
class RowConverter:
    """Has no mutable state, so batches can be converted on several threads."""

    config: LogConfig
    models: Sequence[str]
    embedding_space: EmbeddingSpace
    score_join: ScoreJoin | None
    embedding_join: EmbeddingJoin | None

    def convert_batch(self, batch: RawBatch) -> ConvertedBatch:
        problems = self._filter_rows(batch)
        model_indices, unknown_model_counts = self._convert_models(batch, problems)
        quality = self._convert_quality(batch, problems)
        cost = self._convert_costs(batch, model_indices, problems)
        timestamps = None
        if "timestamp" in batch.cells:
            timestamps = scalars.parse_timestamps(batch.cells["timestamp"], self.config.timestamp_format)
            mark_rows(problems, timestamps == scalars.INVALID_TIMESTAMP, Problem.INVALID_TIMESTAMP)
        optional_fields = convert_optional_columns(batch, problems)
        self._check_space_names(batch, problems)
        embeddings, problems, texts = self._convert_embeddings(batch, problems)
        wrong_rows = np.flatnonzero(problems == Problem.WRONG_DIMENSION)
        query_ids = scalars.hash_identifiers(batch.cells["query_id"]) if "query_id" in batch.cells else None
        kinds = self.config.exclude.get_labels()
        labels = {kind: scalars.hash_labels(kind, batch.cells[kind]) for kind in kinds if kind in batch.cells}
        clients, matters = (labels[kind].first_hashes if kind in labels else None for kind in kinds)
        return ConvertedBatch(
            batch.segment,
            batch.row_numbers,
            batch.unreadable_rows,
            set(batch.cells),
            LogBatch(
                embeddings,
                model_indices,
                quality,
                cost,
                query_ids,
                timestamps,
                clients,
                matters,
                **optional_fields,
            ),
            problems,
            texts,
            unknown_model_counts,
            find_dimension(batch.get_cells("embedding").take(wrong_rows[:1])) if len(wrong_rows) else None,
            labels,
        )

    def convert_excluded_rows(self, batch: RawBatch) -> tuple[NDArray[np.float32], list[str]]:
        """Return the valid embeddings of the excluded rows, and the texts of those that have none."""
        rows = np.flatnonzero(self._filter_rows(batch) == Problem.EXCLUDED)
        cells = {name: column.take(rows) for name, column in batch.cells.items()}
        excluded_batch = RawBatch(batch.segment, batch.row_numbers[rows], cells)
        embeddings, problems, texts = self._convert_embeddings(excluded_batch, np.zeros(len(rows), np.uint8))
        has_embedding = problems == Problem.NONE
        has_embedding[list(texts)] = False
        return embeddings[has_embedding], list(texts.values())

    def _convert_embeddings(
        self, batch: RawBatch, problems: NDArray[np.uint8]
    ) -> tuple[NDArray[np.float32], NDArray[np.uint8], dict[int, str]]:
        """Return the embeddings, `problems` with theirs added, and the text to embed for each row that needs it."""
        if self.embedding_join:
            embeddings, vector_problems = self.embedding_join.get_embeddings(batch)
        else:
            embeddings, vector_problems = parse_embeddings(batch.get_cells("embedding"), self.embedding_space.dimension)
        texts = {}
        if self.config.embedder:
            needs_embedding = (vector_problems == Problem.MISSING_EMBEDDING) & (problems == Problem.NONE)
            texts = _extract_texts(batch.get_cells("query"), np.flatnonzero(needs_embedding), vector_problems)
        return embeddings, np.where(problems == Problem.NONE, vector_problems, problems), texts

    def _filter_rows(self, batch: RawBatch) -> NDArray[np.uint8]:
        problems = np.zeros(len(batch.row_numbers), np.uint8)
        for kind, labels in self.config.exclude.get_labels().items():
            if labels:
                mark_rows(problems, scalars.match_labels(batch.get_cells(kind), labels), Problem.EXCLUDED)
        for row_filter in PRESETS[self.config.preset].filters:
            if (cells := batch.cells.get(f"filter:{row_filter.column}")) is not None:
                pattern = re.compile(f"(?=.)(?:{row_filter.pattern})", re.IGNORECASE)
                mark_rows(problems, scalars.map_cells(cells, pattern.fullmatch, np.bool_), row_filter.problem)
        return problems

    def _convert_models(self, batch: RawBatch, problems: NDArray[np.uint8]) -> tuple[NDArray[np.int32], Counter[str]]:
        names, name_indices = scalars.encode_categories(batch.get_cells("model"))
        resolved = np.array(list(map(create_model_resolver(self.models, self.config.aliases), names)), np.int32)
        model_indices = resolved[name_indices]
        is_unresolved = (model_indices < 0) & (problems == Problem.NONE)
        problems[is_unresolved] = -model_indices[is_unresolved]
        unknown_counts: Counter[str] = Counter()
        row_counts = np.bincount(name_indices[problems == Problem.MODEL_NOT_IN_POOL])
        for index in np.flatnonzero(row_counts):
            unknown_counts[names[index][:256]] += int(row_counts[index])
        return np.maximum(model_indices, 0), unknown_counts

    def _convert_quality(self, batch: RawBatch, problems: NDArray[np.uint8]) -> NDArray[np.float64]:
        if self.score_join:
            quality, is_ambiguous = self.score_join.get_quality(batch)
            mark_rows(problems, is_ambiguous, Problem.AMBIGUOUS_SCORE)
        else:
            quality = parse_quality(batch.get_cells("quality"), self.config.score_range)
        mark_rows(problems, np.isnan(quality), Problem.MISSING_QUALITY)
        mark_rows(problems, np.isinf(quality), Problem.INVALID_QUALITY)
        mark_rows(problems, np.abs(quality - 0.5) > 0.5 + _QUALITY_TOLERANCE, Problem.QUALITY_OUT_OF_RANGE)
        return np.clip(quality, 0, 1)

    def _convert_costs(
        self, batch: RawBatch, model_indices: NDArray[np.int32], problems: NDArray[np.uint8]
    ) -> NDArray[np.float64]:
        cost = scalars.parse_numbers(batch.get_cells("cost")) * self.config.cost_factor
        mark_rows(problems, (cost < 0) | (cost > MAX_COST_USD), Problem.INVALID_COST)
        default_costs = np.array([self.config.default_costs.get(name, np.nan) for name in self.models] or [np.nan])
        cost = np.where(cost > 0, cost, default_costs[model_indices])
        mark_rows(problems, np.isnan(cost), Problem.UNKNOWN_COST)
        return cost

    def _check_space_names(self, batch: RawBatch, problems: NDArray[np.uint8]) -> None:
        if "embedding_space" not in batch.cells or "embedding" not in batch.cells:
            return
        expected_names = ("", self.embedding_space.name)
        is_foreign = ~scalars.map_cells(batch.cells["embedding_space"], expected_names.__contains__, np.bool_)
        if len(numbers := batch.row_numbers[is_foreign & (problems == Problem.NONE)]):
            raise EmbeddingSpaceError(
                f"{batch.path}:{numbers[0]} names another embedding_space than {self.embedding_space.name!r}"
            )


def _extract_texts(cells: pa.Array, rows: NDArray[np.intp], problems: NDArray[np.uint8]) -> dict[int, str]:
    """Return the text to embed for each of `rows`, and replace their entries in `problems`."""
    texts = {}
    for row, cell in zip(rows.tolist(), cells.take(rows).to_pylist(), strict=True):
        text = _extract_text(cell)
        if not text.strip() or text == "\\N":
            problems[row] = Problem.MISSING_TEXT
        elif "redacted-by-litellm" in text:
            problems[row] = Problem.REDACTED_TEXT
        elif "litellm_truncated" in text:
            problems[row] = Problem.TRUNCATED_TEXT
        else:
            problems[row], texts[row] = Problem.NONE, text
    return texts


def _extract_text(cell: object) -> str:
    """A cell is plain text, or a request, a message or a list of messages, possibly as JSON text."""
    value = decode_json_cell(cell)
    if isinstance(value, dict):
        value = (
            [value] if "role" in value else next(filter(None, map(value.get, ("messages", "input", "prompt"))), value)
        )
    if isinstance(value, str) or (isinstance(value, list) and any(isinstance(v, dict) and "role" in v for v in value)):
        return extract_query_text(value)
    return extract_query_text(cell) if value and isinstance(cell, str) else ""
