"""Compares the shared table's prediction for each new evaluation with that for the center of its cluster.

A routed model gets the queries of a cluster that suit it, so its mean overstates it at the centroid. The difference
between the two predictions lets the builder remove that bias. See journal/learning-in-operation.md.
"""

import numpy as np

from fedrouter.client.ledger.state import NO_INDEX, Ledger
from fedrouter.formats.table import TableData
from fedrouter.formats.tasks import find_task_numbers
from fedrouter.numerics.arrays import Array
from fedrouter.policy.table.pricing import remove_input_costs
from fedrouter.policy.table.projections import create_projector
from fedrouter.policy.table.reference import apply_quality_link, compute_center_estimates, compute_estimates

_CHUNK_ROW_COUNT = 2048
_QUALITY_RANGE = (1e-3, 1 - 1e-3)
_MIN_COST = 1e-12


class Predictor:
    """Predicts scores for one pass. A score is the pair of the logit of quality and the logarithm of cost."""

    def __init__(self, table: TableData, ledger: Ledger) -> None:
        self.table_version, self._ledger = table.header.version, ledger
        # Token sums account for the cost of the input.
        self._table = remove_input_costs(table)
        self._project = create_projector(self._table.arrays)
        # Evaluation indices, their scores, and whether the table is unfamiliar with their queries.
        self._predictions: list[tuple[Array, Array, Array]] = [(np.empty(0, np.intp), np.empty((0, 2)), np.empty(0))]

    def add_evaluations(
        self, evaluation_indices: Array, model_indices: Array, embeddings: Array, task_hashes: Array
    ) -> None:
        """Predict new evaluations. Any thread may call this."""
        for start in range(0, len(embeddings), _CHUNK_ROW_COUNT):
            rows = slice(start, start + _CHUNK_ROW_COUNT)
            task_numbers = find_task_numbers(task_hashes[rows], self._table.header.tasks)
            estimates = compute_estimates(
                self._table, embeddings[rows], task_numbers=task_numbers, project=self._project
            )
            scores = self._convert_estimates(estimates.quality, estimates.cost)
            scores = scores[np.arange(len(scores)), model_indices[rows]]
            self._predictions.append((evaluation_indices[rows], scores, estimates.is_unfamiliar))

    def save_offsets(self) -> None:
        """Store the offsets of the added evaluations. Call this once the pass has saved its clusters."""
        indices, clusters, scores, is_new_topic = self._locate_predictions()
        evaluations = self._ledger.evaluations.values
        offsets = scores - self.compute_center_scores()[clusters, evaluations["model"][indices]]
        evaluations["offsets"][indices] = offsets * ~is_new_topic[clusters, None]

    def compute_center_scores(self) -> Array:
        """Return the scores [cluster_count, model_count, 2] at the cluster centers; overall ones for a new topic."""
        arrays, is_new_topic = self._table.arrays, self._locate_predictions()[-1]
        _, _, quality, costs, *_ = compute_center_estimates(self._table, self._ledger.cluster_centers.values)
        quality[is_new_topic], costs[is_new_topic] = apply_quality_link(arrays.quality_scores[-1]), arrays.costs[-1]
        return self._convert_estimates(quality, costs)

    def compute_task_scores(self, clusters: Array, model_indices: Array, task_hashes: Array) -> Array:
        """Return [n, 2]: what each tag adds to the scores of a model at the center of a cluster."""
        arrays, numbers = self._table.arrays, find_task_numbers(task_hashes, self._table.header.tasks)
        if not len(arrays.task_scores):
            return np.zeros((len(clusters), 2))
        features = self._ledger.cluster_centers.values @ arrays.task_vectors.T - arrays.task_means
        center_scores, columns = (
            np.tensordot(features, arrays.task_slopes, 1),
            self._list_model_columns()[model_indices],
        )
        scores = arrays.task_scores[numbers.astype(int) - 1, :, columns] + center_scores[clusters, :, columns]
        return np.asarray(scores * ((numbers > 0) & (columns >= 0))[:, None])

    def _list_model_columns(self) -> Array:
        """Return the table's index of each of the ledger's models, or -1."""
        columns_by_name = {model.name: column for column, model in enumerate(self._table.header.models)}
        return np.array([columns_by_name.get(name, -1) for name in self._ledger.header.models])

    def _locate_predictions(self) -> tuple[Array, Array, Array, Array]:
        """Return the added evaluations, their clusters and scores, and which clusters are mostly unfamiliar."""
        ledger, (indices, scores, is_unfamiliar) = (
            self._ledger,
            map(np.concatenate, zip(*self._predictions, strict=True)),
        )
        queries = ledger.evaluations.values["query"][indices]
        # A query that is never released has no cluster.
        has_cluster = ledger.queries.values["cluster"][queries] != NO_INDEX
        clusters = ledger.get_query_clusters(queries[has_cluster])
        is_new_topic = np.bincount(clusters, is_unfamiliar[has_cluster] - 0.5, ledger.cluster_centers.count) > 0
        return indices[has_cluster], clusters, scores[has_cluster], is_new_topic

    def _convert_estimates(self, quality: Array, costs: Array) -> Array:
        """Return scores [n, model_count, 2] for the ledger's models; NaN for one that the table lacks."""
        quality = np.clip(quality, *_QUALITY_RANGE)
        scores = np.log(np.stack([quality / (1 - quality), np.maximum(costs, _MIN_COST)], axis=2))
        columns = self._list_model_columns()
        return np.where(columns[:, None] < 0, np.nan, scores[:, columns])
