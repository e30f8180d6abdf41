"""The routers that a firm can fit to its own log: k-means, ridge regression and blends of the two."""

from collections.abc import Callable, Iterable, Iterator

import numpy as np
from numpy.typing import NDArray
from scipy import linalg

from fedrouter.client.evaluation.shrinkage import (
    QUALITY_PRIOR_COUNTS,
    Floats,
    compute_means,
    create_levels,
    estimate_prices,
    generate_cost_candidates,
    shrink_means,
    sum_cells,
)
from fedrouter.client.log_source import LogBatch
from fedrouter.numerics.clustering import create_membership_matrix

MAX_LOCAL_CLUSTER_COUNT = 256
MIN_ROWS_PER_CLUSTER = 40
SAMPLE_ROWS_PER_CLUSTER = 100
# Candidate penalties of (the slope that all models share, each model's own slope), per unit of embedding variance.
_RIDGE_PENALTIES = ((1, 8), (4, 32), (4, 512), (32, 512))
_MIN_RELATIVE_COST = 0.1


class LogStatistics:
    """Sufficient statistics of one log, for the m models that the firm tried. Their size is bounded."""

    def __init__(
        self,
        batches: Iterable[LogBatch],
        models: NDArray[np.intp],
        centers: NDArray[np.float32],
        assign_clusters: Callable[[NDArray[np.float32]], NDArray[np.intp]],
    ) -> None:
        """`models` holds the ascending model indices of `batches`. `assign_clusters` returns indices into `centers`."""
        self.models, self.assign_clusters = models, assign_clusters
        self.levels, self.origin = create_levels(centers), centers.mean(axis=0)
        shape, dimension = (len(centers), len(self.models)), centers.shape[1]
        self._cell_sums = np.zeros((3, *shape))
        self.embedding_sums = np.zeros((*shape, dimension))
        self.gram_matrices = np.zeros((shape[1], dimension, dimension))
        self._raw_moments = np.zeros((2, shape[1], dimension))
        self.add_batches(batches)

    def add_batches(self, batches: Iterable[LogBatch]) -> None:
        shape = len(self.embedding_sums), len(self.models)
        for batch in batches:
            labels = self.assign_clusters(batch.embeddings)
            columns = np.searchsorted(self.models, batch.model_indices)
            self._cell_sums += sum_cells(labels, columns, (batch.quality, batch.cost), shape)
            targets = np.array([batch.quality, batch.cost], np.float32)
            for column in range(shape[1]):
                rows = np.flatnonzero(columns == column)
                design = batch.embeddings[rows]
                design -= self.origin
                self.embedding_sums[:, column] += create_membership_matrix(labels[rows], shape[0]) @ design
                self.gram_matrices[column] += design.T @ design
                self._raw_moments[:, column] += targets[:, rows] @ design
        self.counts = self._cell_sums[0]
        self.prices = estimate_prices(self.counts, self._cell_sums[2])
        # The targets are quality, and cost as a multiple of the model's price.
        units = np.array([np.ones_like(self.prices), self.prices])
        self.target_sums, self.moments = self._cell_sums[1:] / units[:, None], self._raw_moments / units[:, :, None]

    def generate_slopes(self) -> Iterator[Floats]:
        """Yield slopes [2, m, dimension]: zero, then ridge fits over the whole log and within clusters."""
        yield np.zeros(self.moments.shape)
        cell_sums = self.counts, self.embedding_sums, self.target_sums
        log_sums = self.counts.sum(0)[None], self.embedding_sums.sum(0)[None], self.target_sums.sum(1)[:, None]
        variance = np.einsum("mii", self.gram_matrices).sum() / self.counts.sum()
        identity = max(variance, 1e-6) * np.eye(self.moments.shape[2])
        for counts, embedding_sums, target_sums in (log_sums, cell_sums):
            means = compute_means(embedding_sums, counts[:, :, None]).swapaxes(0, 1)
            grams = self.gram_matrices - embedding_sums.transpose(1, 2, 0) @ means
            moments = self.moments - np.einsum("tkm,mkd->tmd", target_sums, means)
            for shared_penalty, model_penalty in _RIDGE_PENALTIES:
                shared_slopes = _solve_ridge(grams.sum(axis=0) + shared_penalty * identity, moments.sum(axis=1))
                own_slopes = [
                    _solve_ridge(gram + model_penalty * identity, moments[:, column] - shared_slopes @ gram)
                    for column, gram in enumerate(grams)
                ]
                yield shared_slopes[:, None] + np.stack(own_slopes, axis=1)

    def predict_candidates(self, embeddings: NDArray[np.float32]) -> tuple[list[Floats], list[Floats]]:
        """Return each candidate's estimates [n, m] of quality, and of cost in USD."""
        labels, design = self.assign_clusters(embeddings), (embeddings - self.origin).astype(np.float64)
        qualities, costs = [], []
        for slopes in self.generate_slopes():
            residual_sums = self.target_sums - np.einsum("kmd,tmd->tkm", self.embedding_sums, slopes)
            quality_terms, cost_terms = design @ slopes[0].T, design @ slopes[1].T
            # The last prior leaves no cluster effect, which gives plain ridge regression.
            for prior_counts in (*QUALITY_PRIOR_COUNTS, (1e9, 1e9)):
                means = shrink_means(self.counts, residual_sums[0], self.levels, prior_counts)
                qualities.append(quality_terms + means[labels])
            for means in generate_cost_candidates(self.counts, residual_sums[1], self.levels):
                costs.append(self.prices * np.maximum(cost_terms + means[labels], _MIN_RELATIVE_COST))
        return qualities, costs


def _solve_ridge(matrix: Floats, moments: Floats) -> Floats:
    return np.asarray(linalg.cho_solve(linalg.cho_factor(matrix, check_finite=False), moments.T, check_finite=False).T)
