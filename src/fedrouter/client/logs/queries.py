"""A log's query texts, for sending to models. Unlike an evaluation, such a row needs no model, grade or cost."""

from collections import defaultdict
from functools import partial
from typing import NamedTuple

import numpy as np

from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.labels import Labels
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.rows import EXCLUSION_PROBLEMS, RowConverter
from fedrouter.client.logs.scalars import hash_query_ids, map_cells
from fedrouter.client.logs.texts import extract_texts
from fedrouter.embedders import Embedder
from fedrouter.embedders.excerpts import create_excerpts, split_name_hashes
from fedrouter.embedders.messages import list_user_texts
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.formats.tasks import hash_task


class LoggedQuery(NamedTuple):
    """`model` and `quality` are None unless the row has a valid grade for a model of the pool. A missing ID is 0.

    `filtered_text` is what the firm's word list leaves of `text`.
    """

    text: str
    filtered_text: str
    model: str | None
    quality: float | None
    query_id_hash: int
    client_hashes: set[int]
    matter_hashes: set[int]
    possible_hashes: set[int]  # Of the values that an exclusion can match, such as tags.
    task_hash: int

    def get_embedder_input(self, embedder: Embedder) -> str:
        """An inline embedder gives the vector on which nodes route. Any other gets only what an upload would send."""
        return self.text if embedder.is_inline else self.filtered_text

    def create_excerpt(self, word_filter: WordFilter) -> str:
        """A stored grade has only hashes of its labels, so no later word list could remove their words."""
        filtered_excerpt, excerpt = map(bytes.decode, create_excerpts([self.filtered_text, self.text], word_filter))
        return split_name_hashes(filtered_excerpt)[0] + split_name_hashes(excerpt)[1]

    def __repr__(self) -> str:
        return f"LoggedQuery(query_id_hash={self.query_id_hash})"


def convert_queries(converter: RowConverter, batch: RawBatch) -> tuple[list[LoggedQuery], list[int], set[str]]:
    """Return the queries that are neither excluded nor erased, the excluded query IDs, and the erased texts."""
    assert converter.embedder is not None
    labels = converter.read_labels(batch)
    problems = converter.filter_rows(batch, labels)
    converter.release_filter.mark_undecided_rows(labels, problems)
    extract_text = partial(_extract_user_text, converter.embedder)
    texts = extract_texts(batch.get_cells("query"), np.flatnonzero(problems == Problem.NONE), extract_text, problems)
    inputs = converter.filter_texts(labels, len(problems), texts)
    id_hashes = hash_query_ids(batch.get_cells("query_id"))
    model_indices, quality = converter.convert_models(batch, problems)[0], converter.convert_quality(batch, problems)
    clients, matters = _group_labels(labels.by_kind["client"]), _group_labels(labels.by_kind["matter"])
    possible, tasks = _group_labels(labels.possible), map_cells(batch.get_cells("task"), hash_task, np.uint32).tolist()
    queries, erased_texts = [], set()
    is_erased = converter.release_filter.find_erased_rows(labels, id_hashes, len(problems))
    for row, text in texts.items():
        query = LoggedQuery(
            text, inputs[row], None, None, int(id_hashes[row]), clients[row], matters[row], possible[row], tasks[row]
        )
        if problems[row] == Problem.NONE:
            query = query._replace(model=converter.models[model_indices[row]], quality=float(quality[row]))
        if is_erased[row]:
            erased_texts.add(text)
        else:
            queries.append(query)
    return queries, id_hashes[np.isin(problems, EXCLUSION_PROBLEMS)].tolist(), erased_texts


def _extract_user_text(embedder: Embedder, request: object) -> str:
    """Without a user's text, the embedder's rule would take a system prompt, an answer or a tool's result."""
    return embedder.extract_text(request) if list_user_texts(request) else ""


def _group_labels(labels: Labels) -> defaultdict[int, set[int]]:
    hashes_by_row = defaultdict(set)
    for row, value in zip(labels.rows.tolist(), labels.hashes.tolist(), strict=True):
        hashes_by_row[row].add(value)
    return hashes_by_row
