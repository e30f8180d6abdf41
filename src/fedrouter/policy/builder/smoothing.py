"""Smoothing across neighboring regions, for embeddings in which topics have no sharp borders.

A single query often lands in another region than the centroid that summarizes it. Averaging each region with its
neighbors approximates the mean over those assignments, at no cost per decision.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.design import sum_cells
from fedrouter.policy.builder.regions import normalize_rows
from fedrouter.policy.builder.regression import Regression
from fedrouter.policy.builder.shrinkage import Floats

_FOLD_COUNT = 5
# With few regions, one split is noisy and further splits are cheap.
_SMALL_REGION_COUNT, _SMALL_REPEAT_COUNT = 150, 6
# In units of the median distance from a region to its nearest neighbor.
_BANDWIDTHS = np.geomspace(0.1, 1.4, 16)
# Queries are noisier than the centroids that validation uses, and need a wider kernel. The bandwidth grows past the
# best one until the loss exceeds the unsmoothed loss by this multiple of the best gain, so no gain means no smoothing.
_LOSS_TOLERANCE = 6.0
# In units of chi-squared. A smaller gain is chance.
_MIN_GAIN = 2.0


def fit_smoothing_matrix(quality: Regression, centers: NDArray[np.float32], weights: Floats) -> NDArray[np.float32]:
    """Return [K, K] averaging weights for regions with `centers` and traffic `weights`, chosen by cross-validation."""
    matrix = np.eye(len(centers), dtype=np.float32)
    if len(centers) < 3 or not quality.settings.has_smoothing:
        return matrix
    distances = np.maximum(np.linalg.norm(centers, axis=1)[:, None] - centers @ normalize_rows(centers).T, 0)
    distances /= max(float(np.median(np.partition(distances, 1, axis=1)[:, 1])), 1e-6)
    np.fill_diagonal(distances, 0)

    rng = np.random.default_rng(quality.settings.seed)
    repeat_count = _SMALL_REPEAT_COUNT if len(centers) <= _SMALL_REGION_COUNT else 1
    held_out_scores, precisions, sums = np.concatenate([_cross_validate(quality, rng) for _ in range(repeat_count)], 1)
    if not precisions.any():
        return matrix

    def compute_loss(candidate: NDArray[np.float32]) -> float:
        """Return the weighted squared error on held-out cells, up to a constant."""
        predictions = candidate @ held_out_scores.astype(np.float32)
        return float(np.vdot(predictions, precisions * predictions - 2 * sums))

    smoothed, unsmoothed_loss, best_gain = matrix, compute_loss(matrix), 0.0
    for bandwidth in _BANDWIDTHS:
        # The cap keeps the weights away from subnormal numbers, which are slow.
        candidate = np.exp(-np.minimum(distances / np.float32(bandwidth), 40)) * np.sqrt(weights, dtype=np.float32)
        candidate /= candidate.sum(axis=1, keepdims=True)
        gain = unsmoothed_loss - compute_loss(candidate)
        best_gain = max(best_gain, gain)
        if gain < -_LOSS_TOLERANCE * best_gain:
            break
        smoothed = candidate
    return smoothed if best_gain > _MIN_GAIN * repeat_count else matrix


def _cross_validate(quality: Regression, rng: np.random.Generator) -> Floats:
    """Return [3, fold_count, K, M]: the scores fitted without each fold, and its precisions and weighted sums."""
    design, effects = quality.design, quality.regions
    region_count, model_count = effects.scores.shape
    responses, weights = quality.residuals + effects.values, quality.capped_weights
    folds = rng.integers(_FOLD_COUNT, size=len(design.centroid_firms))
    indices = folds[design.centroids] * effects.scores.size + design.region_models
    precisions, sums = (
        sum_cells(indices, values, _FOLD_COUNT * region_count, model_count).reshape(_FOLD_COUNT, region_count, -1)
        for values in (weights, weights * responses)
    )
    scores = [
        effects.create_solver(precisions.sum(axis=0) - precisions[fold]).compute_means(sums.sum(axis=0) - sums[fold])
        for fold in range(_FOLD_COUNT)
    ]
    # A region with all its evidence in one fold would always favor its neighbors, so it is not validated.
    is_validated = np.count_nonzero(precisions.any(axis=2), axis=0)[:, None] > 1
    return np.stack([np.stack(scores), precisions * is_validated, sums * is_validated])
