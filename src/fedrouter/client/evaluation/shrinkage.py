"""Means per cluster and model, shrunk toward coarser clusters and toward the other models."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import create_membership_matrix, fit_clusters

Floats = NDArray[np.float64]
Levels = Sequence[NDArray[np.intp]]

# Candidate prior counts of (the effect that a cluster has on all models, its effect on one model).
QUALITY_PRIOR_COUNTS = ((2, 5), (5, 20), (10, 60), (20, 200), (60, 600), (200, 3000))
_COST_PRIOR_COUNTS = ((1, 30), (1, 1e9), (5, 1e9), (25, 1e9), (1e9, 1e9))
_COARSENING_FACTOR = 6
_SWEEP_COUNT = 6


def create_levels(centers: NDArray[np.float32]) -> Levels:
    """Return nested partitions of `centers` as labels [k], from the coarsest to the identity."""
    levels = [np.arange(len(centers))]
    while len(centers) >= 3 * _COARSENING_FACTOR:
        centers, parents = fit_clusters(centers, len(centers) // _COARSENING_FACTOR)
        levels.insert(0, parents[levels[0]])
    return levels


def sum_cells(
    labels: NDArray[np.intp], model_indices: NDArray[Any], values: Sequence[Any], shape: tuple[int, int]
) -> Floats:
    """Return the count, then the sum of each of `values`, per cluster and model: [1 + len(values), *shape]."""
    cells = labels * shape[1] + model_indices
    return np.stack([np.bincount(cells, entry, shape[0] * shape[1]).reshape(shape) for entry in (None, *values)])


def compute_means(sums: Floats, counts: Floats) -> Floats:
    """Return `sums / counts`, with 0 where a count is 0."""
    return sums / np.maximum(counts, 1e-300)


def shrink_means(counts: Floats, sums: Floats, levels: Levels, prior_counts: tuple[float, float]) -> Floats:
    """Fit a mean per model plus penalized cluster effects on each level by backfitting. Arrays are [k, model_count]."""
    shared_prior, model_prior = prior_counts
    memberships = [create_membership_matrix(labels, labels.max() + 1) for labels in levels]
    level_counts = [membership @ counts for membership in memberships]
    effects = [(np.zeros((len(entry), 1)), np.zeros(entry.shape)) for entry in level_counts]
    estimates = np.zeros(sums.shape)
    for _ in range(_SWEEP_COUNT):
        estimates += compute_means((sums - counts * estimates).sum(axis=0), counts.sum(axis=0))
        for index, (labels, membership, totals) in enumerate(zip(levels, memberships, level_counts, strict=True)):
            old_effects = effects[index][0] + effects[index][1]
            residuals = membership @ (sums - counts * estimates) + totals * old_effects
            # The exact joint solution for a cluster's shared effect and its effects on each model.
            discounts = model_prior / (totals + model_prior)
            precisions = (discounts * totals).sum(axis=1, keepdims=True) + shared_prior
            shared_effects = (discounts * residuals).sum(axis=1, keepdims=True) / precisions
            effects[index] = shared_effects, (residuals - totals * shared_effects) / (totals + model_prior)
            estimates += (effects[index][0] + effects[index][1] - old_effects)[labels]
    return estimates


def estimate_prices(counts: Floats, cost_sums: Floats) -> Floats:
    """Return each model's mean cost [model_count], corrected for the clusters in which it was tried."""
    lengths = np.ones(len(counts))
    for _ in range(4 * _SWEEP_COUNT):
        prices = np.maximum(compute_means(cost_sums.sum(axis=0), lengths @ counts), 1e-12)
        lengths = ((cost_sums / prices).sum(axis=1) + 1) / (counts.sum(axis=1) + 1)
    return prices


def generate_cost_candidates(counts: Floats, relative_cost_sums: Floats, levels: Levels) -> Iterator[Floats]:
    """Yield estimates [k, model_count] of cost as a multiple of each model's price."""
    for prior_counts in _COST_PRIOR_COUNTS:
        yield shrink_means(counts, relative_cost_sums, levels, prior_counts)
