"""Texts that differ only in names share a vector, and must not keep their clusters from forming groups."""

from dataclasses import replace

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.formats.federation import EmbeddingSpace
from tests.support.client_logs import MODELS, create_rows


class NamedQuestions:
    """Each row has its own text, and the vector of one of `question_count` questions."""

    def __init__(self, row_count, question_count):
        self.questions = np.random.default_rng(0).integers(question_count, size=row_count)
        vectors = create_rows(question_count, 1, topics=range(12), dimension=64).embedding
        self._rows = create_rows(row_count, dimension=64).replace_columns(embedding=vectors[self.questions])

    def estimate_row_count(self):
        return len(self._rows)

    def read_batches(self, models, embedding_space):
        for batch in self._rows.read_batches(models, embedding_space):
            yield replace(batch, text_digests=np.arange(1, len(self._rows) + 1, dtype=np.uint64))


@pytest.mark.parametrize(("row_count", "question_count"), [(3000, 150), (20_000, 500), (20_000, 2000)])
def test_questions_that_repeat_under_other_names_are_released(tmp_path, row_count, question_count):
    log, space = NamedQuestions(row_count, question_count), EmbeddingSpace(dimension=64)
    summary = summarize_log(log, firm_id="f", models=MODELS, state_directory=tmp_path, embedding_space=space)
    assert summary.counts.sum() >= 0.85 * row_count and len(summary.sizes) >= question_count // 100
    groups = LedgerStore(tmp_path).load_ledger().queries.values["group"]
    pairs = np.unique(np.column_stack([groups, log.questions])[groups >= 0], axis=0)
    assert np.bincount(pairs[:, 0]).min() >= 20
