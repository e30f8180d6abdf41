"""Shrinkage of regions toward coarser regions: exact Gaussian inference on a tree, with one vector per node.

A node's vector has one score per model and equals its parent's vector plus a deviation. The deviations of one
level share a covariance across models, so evidence on one model also informs the models that resemble it.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import create_membership_matrix, fit_clusters

Floats = NDArray[np.floating[Any]]
# Per level, from the regions up: the index of each node's parent. The last level has the root as its parent.
Tree = list[NDArray[np.intp]]

LEVEL_COUNT = 3
_MIN_VARIANCE = 1e-8


class CovarianceStatistics(NamedTuple):
    """Sums over deviations d with prior covariance S: d d', and the information that the data gave about them."""

    scatter: Floats
    information: Floats


class TreePosterior(NamedTuple):
    means: Floats  # [K, M]
    covariances: Floats  # [K, M, M]
    root_means: Floats  # [M]
    statistics: list[CovarianceStatistics]


def create_tree(points: NDArray[np.float32], branching: float, seed: int) -> Tree:
    """Group the regions at `points` [K, D] into LEVEL_COUNT - 1 coarser levels."""
    tree, weights = [], np.ones(len(points))
    for _ in range(LEVEL_COUNT - 1):
        points, parents = fit_clusters(points, int(np.ceil(len(points) / branching)), weights, seed=seed)
        weights = np.bincount(parents, weights).astype(np.float64)
        tree.append(parents)
    return [*tree, np.zeros(len(points), np.intp)]


def create_covariance(model_count: int, shared_variance: float, own_variance: float) -> Floats:
    return np.asarray(shared_variance + own_variance * np.eye(model_count))


def infer_tree(tree: Tree, covariances: Sequence[Floats], precisions: Floats, weighted_sums: Floats) -> TreePosterior:
    """Return the posterior given observations `weighted_sums / precisions` [K, M] of the leaves' vectors.

    `covariances` and the returned statistics have one entry per level, then one for the root, whose mean is 0.
    """
    model_count = precisions.shape[1]
    identity = np.eye(model_count)
    information: Floats = precisions[:, :, None] * identity
    potentials = weighted_sums
    messages = []
    for parents, covariance in zip(tree, covariances[:-1], strict=True):
        prior_precision = np.linalg.inv(covariance)
        # Given its parent's vector p, a node has mean `gains @ p + offsets` and covariance `conditionals`.
        conditionals = np.linalg.inv(information + prior_precision)
        gains = (conditionals.reshape(-1, model_count) @ prior_precision).reshape(conditionals.shape)
        offsets = np.einsum("kij,kj->ki", conditionals, potentials)
        messages.append((prior_precision, conditionals, gains, offsets))
        information = _sum_children(parents, information @ gains)
        potentials = _sum_children(parents, offsets @ prior_precision)
    root_precision = np.linalg.inv(covariances[-1])
    posteriors = np.linalg.inv(information + root_precision)
    means = np.einsum("kij,kj->ki", posteriors, potentials)
    root_means, statistics = means[0], [compute_statistics(means, posteriors[0], root_precision)]
    for parents, (prior_precision, conditionals, gains, offsets) in zip(tree[::-1], messages[::-1], strict=True):
        parent_means, parent_posteriors = means[parents], posteriors[parents]
        means = np.einsum("kij,kj->ki", gains, parent_means) + offsets
        cross = gains @ parent_posteriors
        posteriors = conditionals + cross @ gains.transpose(0, 2, 1)
        cross_sum = cross.sum(axis=0)
        uncertainty = posteriors.sum(axis=0) + parent_posteriors.sum(axis=0) - cross_sum - cross_sum.T
        statistics.append(compute_statistics(means - parent_means, uncertainty, prior_precision))
    return TreePosterior(means, posteriors, root_means, statistics[::-1])


def compute_statistics(deviations: Floats, uncertainty: Floats, prior_precision: Floats) -> CovarianceStatistics:
    """Summarize posterior means `deviations` [n, M], whose posterior covariances sum to `uncertainty`."""
    information = len(deviations) * prior_precision - prior_precision @ uncertainty @ prior_precision
    return CovarianceStatistics(deviations.T @ deviations, information)


def update_covariance(covariance: Floats, statistics: CovarianceStatistics, prior_count: float) -> Floats:
    """Take one step toward the covariance of highest marginal likelihood.

    The step solves `S information S = scatter`, which converges much faster than EM when each deviation is weakly
    observed. `prior_count` pseudo-observations pull S toward equal variances and equal correlations.
    """
    model_count = len(covariance)
    mean_projection = np.full(covariance.shape, 1 / model_count)
    target = _MIN_VARIANCE * np.eye(model_count)
    for projection in (mean_projection, np.eye(model_count) - mean_projection)[:model_count]:
        variance = np.vdot(projection, covariance) / np.trace(projection)
        scatter = np.vdot(projection, statistics.scatter) + variance
        information = np.vdot(projection, statistics.information) + 1 / variance
        target += projection * np.sqrt(scatter / information)
    precision = np.linalg.inv(covariance)
    root = _compute_matrix_power(statistics.information + prior_count * precision, 0.5)
    inverse_root = np.linalg.inv(root)
    scatter = statistics.scatter + prior_count * target
    return np.asarray(inverse_root @ _compute_matrix_power(root @ scatter @ root, 0.5) @ inverse_root)


def _sum_children(parents: NDArray[np.intp], values: Floats) -> Floats:
    if not parents.any():
        return np.asarray(values.sum(axis=0, keepdims=True))
    sums = create_membership_matrix(parents, int(parents.max()) + 1) @ values.reshape(len(parents), -1)
    return np.asarray(sums.reshape(-1, *values.shape[1:]))


def _compute_matrix_power(matrix: Floats, exponent: float) -> Floats:
    values, vectors = np.linalg.eigh(matrix)
    return np.asarray((vectors * np.maximum(values, 1e-12) ** exponent) @ vectors.T)
