"""Turns the cells of a batch into evaluation rows, and decides which rows are usable."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache, partial  # noqa: TID251
from typing import Any, cast

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.client.log_source import LogBatch
from fedrouter.client.logs import scalars
from fedrouter.client.logs.columns import MAX_TEXT_BATCH_ROW_COUNT, FieldRequest, FileSegment, RawBatch
from fedrouter.client.logs.config import MAX_COST_USD, LogConfig
from fedrouter.client.logs.joins import KEY_COLUMNS, EmbeddingJoin, ScoreJoin, parse_quality, request_key_fields
from fedrouter.client.logs.label_table import LABEL_KINDS
from fedrouter.client.logs.labels import Labels, RowLabels, join_labels, read_labels, request_label_fields
from fedrouter.client.logs.langfuse import LangfuseIndex, add_token_counts
from fedrouter.client.logs.migration import find_python_cells
from fedrouter.client.logs.model_names import ModelResolver
from fedrouter.client.logs.optional_columns import convert_optional_columns, find_estimates, find_unpriced_reasoning
from fedrouter.client.logs.presets import PRESETS
from fedrouter.client.logs.release_filter import ReleaseFilter
from fedrouter.client.logs.report import Problem, mark_rows
from fedrouter.client.logs.row_sample import RowSample
from fedrouter.client.logs.scalars import convert_to_text
from fedrouter.client.logs.texts import (
    RowTexts,
    embed_distinct_texts,
    embed_labeled_texts,
    label_texts,
    read_recorded_digests,
    read_texts,
)
from fedrouter.client.logs.vectors import find_dimension, parse_embeddings
from fedrouter.client.string_arrays import select_strings
from fedrouter.client.vocabulary.name_punctuation import remove_name_punctuation
from fedrouter.client.vocabulary.word_list import WordList
from fedrouter.embedders import Embedder
from fedrouter.errors import EmbeddingSpaceError
from fedrouter.formats.federation import DEFAULT_EMBEDDING_SPACE_NAME, EmbeddingSpace
from fedrouter.formats.identifiers import IdentifierKind

EXCLUSION_PROBLEMS = (Problem.EXCLUDED, Problem.UNLABELED)
# float32 rounds 1.0 + 1e-7; a score that far outside its range is still a score at the limit.
_QUALITY_TOLERANCE = 1e-6


@dataclass(frozen=True, repr=False)
class ConvertedBatch:
    """Every row of a RawBatch, usable or not.

    `texts` holds, by row, the queries without a vector in the log. Only an inline embedder has filled in theirs.
    `python_cells` holds the result of `find_python_cells`.
    `name_counts` counts the rows that passed the filters by their logged model name and its `resolve_name`.
    """

    segment: FileSegment
    row_numbers: NDArray[np.int64]
    unreadable_rows: dict[int, Problem]
    found_fields: set[str]
    rows: LogBatch
    problems: NDArray[np.uint8]
    has_unpriced_reasoning: NDArray[np.bool_]
    texts: RowTexts
    filter_texts: Callable[[RowTexts], Mapping[int, str]]
    name_counts: Counter[tuple[str, int]]
    found_dimension: int | None
    labels: dict[IdentifierKind, Labels]
    matched_exclusions: set[int]
    possible_labels: Labels
    unterminated_row: int
    python_cells: dict[int, str]
    is_erased: NDArray[np.bool_]
    query_cells: pa.Array
    has_excerpts: bool
    cut_row: LogBatch | None  # What a last row that is skipped for lack of its line break would be.

    @cached_property
    def inputs(self) -> Mapping[int, str]:
        """What the firm's word list leaves of `texts`."""
        return self.filter_texts(self.texts)

    def omit_rows(self, rows: list[int], problem: Problem) -> None:
        self.problems[rows] = problem
        self.texts.omit_rows(rows)

    def add_text_digests(self) -> "ConvertedBatch":
        """Return this batch with the `text_hashes` and `text_digests` of its texts."""
        if not self.texts:
            return self
        hashes, digests = np.zeros((2, len(self.problems)), np.uint64)
        if self.rows.text_digests is not None:
            digests[:] = self.rows.text_digests
        hashes[self.texts.rows], digests[self.texts.rows] = self.texts.hashes, self.texts.compute_digests(digests)
        return self.add_fields(text_hashes=hashes, text_digests=digests)

    def mark_excerpts(self) -> "ConvertedBatch":
        """Return this batch, which has its `text_digests`, with `is_excerpt`."""
        assert self.rows.text_digests is not None
        is_excerpt, rows = np.zeros(len(self.problems), np.bool_), self.texts.rows
        is_excerpt[rows] = self.texts.compute_digests(0 * self.rows.text_digests) != self.rows.text_digests[rows]
        return self.add_fields(is_excerpt=is_excerpt)

    def add_fields(self, **fields: NDArray[Any]) -> "ConvertedBatch":
        """Return this batch with further `fields` of its LogBatch."""
        return replace(self, rows=replace(self.rows, **cast(Any, fields)))

    def select_usable_rows(self) -> LogBatch:
        is_usable = self.problems == Problem.NONE
        return self.rows if is_usable.all() else self._select_rows(is_usable)

    def add_to_sample(self, sample: RowSample, embedder: Embedder | None) -> None:
        """A blend needs the vectors on which nodes route, so an inline `embedder` embeds the candidates' whole texts.

        The cache has one vector for each text, so a slower embedder keeps those of the uploads.
        """
        hashes = np.zeros(len(self.problems), np.uint64)
        hashes[self.texts.rows] = self.texts.hashes
        batch = self.add_fields(text_hashes=hashes)
        is_selected = sample.find_candidates(batch.rows) & (self.problems == Problem.NONE)
        if embedder and embedder.is_inline and (has_text := is_selected & (hashes != 0)).any():
            rows = batch.add_fields(embeddings=self.rows.embeddings[:, :0]).select_rows_with_label_sets(has_text)
            texts = select_strings(self.texts.strings, np.flatnonzero(has_text[self.texts.rows]))
            sample.add_texts(rows, texts, partial(embed_distinct_texts, embedder))
            if not (is_selected := is_selected & ~has_text).any():
                return
        sample.add_batch(batch.select_rows_with_label_sets(is_selected))

    def select_rows_with_label_sets(self, is_selected: NDArray[np.bool_]) -> LogBatch:
        """Return copies of the selected rows. Its first label alone would hide a row from an erasure by another."""
        label_sets, columns = [], {}
        for kind, labels in self.labels.items():
            if len(extra_rows := labels.split_first(len(self.problems))[1].rows):
                is_member = np.isin(labels.rows, extra_rows)
                pairs = np.column_stack([labels.rows.astype(np.uint64), labels.hashes])[is_member]
                rows, hashes = np.unique(pairs, axis=0).T
                # The sum of its hashes identifies a set, in any order.
                column = columns[f"{kind}_hashes"] = getattr(self.rows, f"{kind}_hashes").copy()
                column[rows] = 0
                np.add.at(column, rows, hashes)
                label_sets.append(np.column_stack([column[rows], hashes]))
        selected_rows = self.add_fields(**columns)._select_rows(is_selected)
        return replace(selected_rows, label_sets=np.concatenate(label_sets) if label_sets else None)

    def list_ledger_rows(self) -> Iterator[LogBatch]:
        """Yield the usable rows, and then a label copy of a row for each of its further labels.

        The ledger records the label of each, so an erasure finds the query by any. With quality=NaN, a copy has no
        weight in the mean of its query's repeats. The order of rows and copies affects the clusters, so that of texts
        does not depend on the size of their batch.
        """
        row_count = len(self.problems)
        has_copies = any(len(labels.split_first(row_count)[1].rows) for labels in self.labels.values())
        if not (has_copies and "query" in self.found_fields):
            yield from self._list_rows_and_copies()
            return
        for start in range(0, row_count, MAX_TEXT_BATCH_ROW_COUNT):
            rows = slice(start, start + MAX_TEXT_BATCH_ROW_COUNT)
            problems = np.full_like(self.problems, Problem.EXCLUDED)
            problems[rows] = self.problems[rows]
            yield from replace(self, problems=problems)._list_rows_and_copies()

    def _list_rows_and_copies(self) -> Iterator[LogBatch]:
        if len((rows := self.select_usable_rows()).quality):
            yield replace(rows, possible_labels=self._select_possible_labels())
        for kind, labels in self.labels.items():
            extra_rows, extra_hashes = labels.split_first(len(self.problems))[1]
            if (is_usable := self.problems[extra_rows] == Problem.NONE).any():
                rows, hashes = self._select_rows(extra_rows[is_usable]), extra_hashes[is_usable]
                rows.quality[:] = np.nan
                yield replace(rows, client_hashes=hashes) if kind == "client" else replace(rows, matter_hashes=hashes)

    def _select_possible_labels(self) -> Labels:
        """Return the usable rows' possible labels that are no certain ones, by index among those rows."""
        is_usable, possible = self.problems == Problem.NONE, self.possible_labels
        is_selected, other_labels = is_usable[possible.rows], []
        for labels in self.labels.values():
            first_hashes, others = labels.split_first(len(is_usable))
            is_selected &= first_hashes[possible.rows] != possible.hashes
            other_labels.append(others)
        indices, certain = np.flatnonzero(is_selected), join_labels(other_labels)
        if len(certain.rows):
            keys, certain_keys = (labels.hashes + labels.rows.astype(np.uint64) for labels in (possible, certain))
            indices = indices[~np.isin(keys[indices], certain_keys)]
        indices = indices[np.argsort(possible.rows[indices], kind="stable")]
        return Labels((np.cumsum(is_usable) - 1)[possible.rows[indices]], possible.hashes[indices])

    def _select_rows(self, selection: NDArray[np.bool_] | NDArray[np.intp]) -> LogBatch:
        rows = np.flatnonzero(selection) if selection.dtype == np.bool_ else selection
        return LogBatch(**{name: array[rows] for name, array in vars(self.rows).items() if array is not None})


def create_field_request(config: LogConfig, has_embedder: bool = False) -> FieldRequest:
    """Return the fields that `RowConverter` needs."""
    preset = PRESETS[config.preset]
    candidates: dict[str, tuple[str, ...]] = dict(preset.columns) | request_label_fields(config)
    candidates |= {role: (name,) for role, name in config.columns.items()}
    if config.embeddings:
        del candidates["embedding"]
    if not has_embedder:
        del candidates["query"]
    if config.scores:
        del candidates["quality"]
    expected_roles = ["model", "quality", "query" if has_embedder else "embedding", *config.columns]
    if config.preset == "langfuse":  # Such a column may exist only in the traces.
        expected_roles = [
            role
            for role in expected_roles
            if role not in LABEL_KINDS or candidates[role][0] not in preset.owner_columns
        ]
    required_fields: list[str] = [
        role for role in expected_roles + ["cost"] * (not config.default_costs) if role in candidates
    ]
    for name, join in (("score_key", config.scores), ("embedding_key", config.embeddings)):
        if join:
            default_keys = (join.key, *KEY_COLUMNS) if join.key else KEY_COLUMNS
            candidates |= request_key_fields(name, (join.log_key,) if join.log_key else default_keys)
            required_fields.append(name)
    candidates |= {f"filter:{row_filter.column}": (row_filter.column,) for row_filter in preset.filters}
    return FieldRequest(candidates, list(dict.fromkeys(required_fields)))


@dataclass(frozen=True, kw_only=True)
class RowConverter:
    """Has no mutable state, so batches can be converted on several threads.

    With `accepts_any_model`, a row of a model outside `models` counts for the first.
    """

    config: LogConfig
    models: Sequence[str]
    embedding_space: EmbeddingSpace
    release_filter: ReleaseFilter
    embedder: Embedder | None
    word_list: WordList | None
    score_join: ScoreJoin | None
    embedding_join: EmbeddingJoin | None
    langfuse_index: LangfuseIndex | None
    accepts_any_model: bool
    embeds_texts: bool

    @cached_property
    def _resolve_model_name(self) -> Callable[[str], int]:
        return lru_cache(maxsize=1024)(ModelResolver(self.models, self.config.aliases).resolve_name)

    def convert_batch(self, batch: RawBatch) -> ConvertedBatch:
        batch, labels = add_token_counts(batch), self.read_labels(batch)
        problems = self.filter_rows(batch, labels)
        cut_row = self._skip_cut_row(batch, labels, problems) if batch.unterminated_row else None
        model_indices, name_counts = self.convert_models(batch, problems)
        quality = self.convert_quality(batch, problems)
        cost = self._convert_costs(batch, model_indices, problems)
        fields = convert_optional_columns(batch, self.config.timestamp_format, problems)
        self.release_filter.mark_undecided_rows(labels, problems)
        embeddings, problems, texts = self._convert_embeddings(batch, problems)
        if texts and self.word_list and self.embedder and self.embedder.is_inline:
            labeled_texts = label_texts(texts, labels, self.embedder, len(problems))
            fields["word_digests"] = word_digests = np.zeros(len(problems), np.uint32)
            vectors, word_digests[texts.rows] = embed_labeled_texts(
                self.embedder, self.word_list, labeled_texts, texts.hashes
            )
            if len(texts) == len(embeddings):
                embeddings = vectors
            else:
                embeddings[texts.rows] = vectors
        else:
            self._embed_texts(texts, embeddings)
        wrong_rows = np.flatnonzero(problems == Problem.WRONG_DIMENSION)
        excluded_hashes = self.release_filter.excluded_hashes
        found_kinds = [kind for kind in LABEL_KINDS if len(labels.by_kind[kind].rows)]
        fields |= {f"{kind}_hashes": labels.by_kind[kind].split_first(len(problems))[0] for kind in found_kinds}
        return ConvertedBatch(
            batch.segment,
            batch.row_numbers,
            batch.unreadable_rows,
            set(batch.cells),
            LogBatch(embeddings, model_indices, quality, cost, possible_labels=None, **fields),
            problems,
            find_unpriced_reasoning(batch) & (problems == Problem.NONE),
            texts,
            partial(self.filter_texts, labels, len(problems)),
            name_counts,
            find_dimension(batch.get_cells("embedding").take(wrong_rows[:1])) if len(wrong_rows) else None,
            labels.by_kind,
            excluded_hashes & set(labels.possible.hashes.tolist() if excluded_hashes else ()),
            labels.possible,
            batch.unterminated_row,
            find_python_cells(batch.get_cells("query"), texts),
            self.release_filter.find_erased_rows(labels, fields.get("query_id_hashes"), len(problems)),
            batch.get_cells("query"),
            batch.get_cells("excerpt").null_count < len(problems),
            cut_row,
        )

    def _skip_cut_row(self, batch: RawBatch, labels: RowLabels, problems: NDArray[np.uint8]) -> LogBatch | None:
        """Mark a row that may be cut, and return it if it is otherwise usable."""
        is_cut = self.release_filter.find_cut_rows(labels, batch.row_numbers == batch.unterminated_row)
        if not len(rows := np.flatnonzero(is_cut & (problems == Problem.NONE))):
            return None
        problems[rows] = Problem.INCOMPLETE_LINE
        row = self.convert_batch(batch.take_rows(rows)).add_text_digests().select_usable_rows()
        return row if len(row.quality) else None

    def convert_excluded_rows(self, batch: RawBatch) -> tuple[NDArray[np.float32], list[str], NDArray[np.uint64]]:
        """Return the excluded rows' valid embeddings, texts and text digests. Only an inline embedder gets a text."""
        rows = np.flatnonzero(np.isin(self.filter_rows(batch, self.read_labels(batch)), EXCLUSION_PROBLEMS))
        excluded_batch = batch.take_rows(rows)
        embeddings, problems, texts = self._convert_embeddings(excluded_batch, np.zeros(len(rows), np.uint8))
        self._embed_texts(texts, embeddings)
        has_embedding, digests = problems == Problem.NONE, read_recorded_digests(excluded_batch)
        digests[texts.rows] = texts.compute_digests(digests)
        has_embedding[texts.rows] = bool(self.embedder and self.embedder.is_inline)
        return embeddings[has_embedding], list(texts.values()), digests[digests != 0]

    def filter_texts(self, labels: RowLabels, row_count: int, texts: RowTexts) -> Mapping[int, str]:
        """Return what the word list leaves of `texts`, by row."""
        if not (texts and self.embedder and self.word_list):
            return texts
        inputs = self.word_list.filter_texts(label_texts(texts, labels, self.embedder, row_count))
        return dict(
            zip(texts, inputs if self.embedder.is_inline else map(remove_name_punctuation, inputs), strict=True)
        )

    def _embed_texts(self, texts: RowTexts, embeddings: NDArray[np.float32]) -> None:
        if texts and self.embeds_texts and self.embedder and self.embedder.is_inline:
            embeddings[texts.rows] = embed_distinct_texts(self.embedder, texts.strings.to_pylist())

    def read_labels(self, batch: RawBatch) -> RowLabels:
        labels = read_labels(batch, self.release_filter.erased_set.label_digests)
        return self.langfuse_index.add_trace_labels(batch, labels) if self.langfuse_index else labels

    def filter_rows(self, batch: RawBatch, labels: RowLabels) -> NDArray[np.uint8]:
        problems = self.release_filter.mark_rows(labels, batch.row_numbers == batch.unterminated_row)
        if self.langfuse_index:
            problems[self.langfuse_index.find_superseded_rows(batch)] = Problem.SUPERSEDED
        PRESETS[self.config.preset].apply_filters(batch, problems)
        if "encrypted_digests" in batch.cells:
            is_encrypted = convert_to_text(batch.cells["encrypted_digests"]).is_valid()
            mark_rows(problems, np.asarray(is_encrypted), Problem.MISSING_FEEDBACK_KEY)
        return problems

    def convert_models(
        self, batch: RawBatch, problems: NDArray[np.uint8]
    ) -> tuple[NDArray[np.int32], Counter[tuple[str, int]]]:
        names, name_indices = scalars.encode_categories(batch.get_cells("model"))
        resolved = np.array(list(map(self._resolve_model_name, names)), np.int32)
        row_counts, name_counts = np.bincount(name_indices[problems == Problem.NONE]), Counter[tuple[str, int]]()
        for index in np.flatnonzero(row_counts):
            name_counts[names[index][:256], int(resolved[index])] += int(row_counts[index])
        model_indices = resolved[name_indices]
        is_unresolved = (model_indices < 0) & (problems == Problem.NONE) & (not self.accepts_any_model)
        problems[is_unresolved] = -model_indices[is_unresolved]
        return np.maximum(model_indices, 0), name_counts

    def convert_quality(self, batch: RawBatch, problems: NDArray[np.uint8]) -> NDArray[np.float64]:
        if self.score_join:
            quality, is_ambiguous = self.score_join.get_quality(batch)
            mark_rows(problems, is_ambiguous & (not self.accepts_any_model), Problem.AMBIGUOUS_SCORE)
        else:
            quality = parse_quality(batch.get_cells("quality"), self.config.score_range, self.config.placeholder_scores)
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
        default_costs = default_costs[model_indices]
        if (is_estimate := find_estimates(batch)).any():
            # The grade of a row with an estimate still counts. Its cost of 0 is unknown to the ledger and the builder.
            cost, default_costs[is_estimate] = np.where(is_estimate, 0, cost), np.nan_to_num(default_costs[is_estimate])
        cost = np.where(cost > 0, cost, default_costs)
        mark_rows(problems, np.isnan(cost), Problem.UNKNOWN_COST)
        return cost

    def _convert_embeddings(
        self, batch: RawBatch, problems: NDArray[np.uint8]
    ) -> tuple[NDArray[np.float32], NDArray[np.uint8], RowTexts]:
        """Return the embeddings, `problems` with theirs added, and the text of each row that has no usable vector."""
        space, default_name = self.embedding_space, self.config.embedding_space or DEFAULT_EMBEDDING_SPACE_NAME
        names, name_indices = scalars.encode_categories(batch.get_cells("embedding_space"))
        is_in_space = np.array([(name or default_name) == space.name for name in names])[name_indices]
        if self.embedding_join:
            embeddings, vector_problems = self.embedding_join.get_embeddings(batch)
        else:
            cells = batch.get_cells("embedding") if is_in_space.any() else pa.nulls(len(problems))
            embeddings, vector_problems = parse_embeddings(cells, space.dimension)
        vector_problems[~is_in_space] = Problem.MISSING_EMBEDDING
        texts = RowTexts(np.empty(0, np.intp), pa.array([], pa.string()), np.empty(0, np.intp))
        if self.embedder:
            # A node's vector has passed only the allowlist.
            is_unfiltered = (read_recorded_digests(batch) != 0) & is_in_space & (self.word_list is not None)
            vector_problems[is_unfiltered] = Problem.MISSING_EMBEDDING
            rows = np.flatnonzero((vector_problems == Problem.MISSING_EMBEDDING) & (problems == Problem.NONE))
            texts = read_texts(batch, rows, self.embedder, vector_problems)
            vector_problems[is_unfiltered & (vector_problems == Problem.MISSING_TEXT)] = Problem.MISSING_EXCERPT
            embeddings = np.require(embeddings, requirements="W") if texts else embeddings
        has_no_text = np.isin(vector_problems, (Problem.MISSING_EMBEDDING, Problem.MISSING_TEXT))
        is_foreign = ~is_in_space & has_no_text & (problems == Problem.NONE)
        if not self.embedding_join:
            is_foreign &= batch.get_cells("embedding").is_valid().to_numpy(zero_copy_only=False)
        if len(numbers := batch.row_numbers[is_foreign & (np.array(names) == "")[name_indices]]):
            raise EmbeddingSpaceError(
                f"{batch.path}:{numbers[0]} has an embedding, but the log declares no embedding space; if its "
                f"embeddings come from {space.name!r}, set embedding_space to that name in the log config"
            )
        vector_problems[is_foreign] = Problem.OTHER_EMBEDDING_SPACE
        return embeddings, np.where(problems == Problem.NONE, vector_problems, problems), texts
