"""Compares the shared table's prediction for each new evaluation with that for the center of its cluster.

A routed model gets the queries of a cluster that suit it, so its mean overstates it at the centroid. The difference
between the two predictions lets the builder remove that bias. See journal/learning-in-operation.md.
"""

import numpy as np

from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.pricing import remove_input_costs
from fedrouter.policy.table.reference import Estimates, compute_center_estimates, compute_estimates

_CHUNK_ROW_COUNT = 2048
_QUALITY_RANGE = (1e-3, 1 - 1e-3)
_MIN_COST = 1e-12


class Predictor:
    """Predicts scores for one pass. A score is the pair of the logit of quality and the logarithm of cost."""

    def __init__(self, table: TableData, ledger: Ledger) -> None:
        self.table_version, self._ledger = table.header.version, ledger
        # Token sums account for the cost of the input.
        self._table = remove_input_costs(table)
        self._predictions: list[tuple[Array, Array]] = []

    def add_evaluations(self, evaluation_indices: Array, model_indices: Array, embeddings: Array) -> None:
        """Predict new evaluations. Any thread may call this."""
        for start in range(0, len(embeddings), _CHUNK_ROW_COUNT):
            rows = slice(start, start + _CHUNK_ROW_COUNT)
            scores = self._convert_estimates(compute_estimates(self._table, embeddings[rows]))
            self._predictions.append((evaluation_indices[rows], scores[np.arange(len(scores)), model_indices[rows]]))

    def save_offsets(self) -> None:
        """Store the offsets of the added evaluations. Call this once the pass has saved its clusters."""
        ledger, center_scores = self._ledger, self.compute_center_scores()
        evaluations = ledger.evaluations.values
        for all_indices, all_scores in self._predictions:
            # A query that is never released has no cluster.
            has_cluster = ledger.queries.values["cluster"][evaluations["query"][all_indices]] != NO_INDEX
            indices, scores = all_indices[has_cluster], all_scores[has_cluster]
            clusters = ledger.get_query_clusters(evaluations["query"][indices])
            evaluations["offsets"][indices] = scores - center_scores[clusters, evaluations["model"][indices]]

    def compute_center_scores(self) -> Array:
        """Return the scores [cluster_count, model_count, 2] at the ledger's cluster centers."""
        return self._convert_estimates(compute_center_estimates(self._table, self._ledger.cluster_centers.values))

    def _convert_estimates(self, estimates: Estimates) -> Array:
        """Return scores [n, model_count, 2] for the ledger's models; NaN for one that the table lacks."""
        quality = np.clip(estimates.quality, *_QUALITY_RANGE)
        scores = np.log(np.stack([quality / (1 - quality), np.maximum(estimates.cost, _MIN_COST)], axis=2))
        columns_by_name = {model.name: column for column, model in enumerate(self._table.header.models)}
        columns = np.array([columns_by_name.get(name, -1) for name in self._ledger.header.models])
        return np.where(columns[:, None] < 0, np.nan, scores[:, columns])
