"""Shrinkage of regions toward coarser regions: exact Gaussian inference on a tree, with one vector per node.

A node's vector has one score per model and equals its parent's vector plus a deviation. The deviations of one
level share a covariance across models, so evidence on one model also informs the models that resemble it.
"""

from collections.abc import Sequence
from itertools import pairwise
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
    variances: Floats  # [K, M]
    root_means: Floats  # [M]
    statistics: list[CovarianceStatistics]


class _Level(NamedTuple):
    """Given its parent's vector p, a node has the covariance `conditionals`, and its mean is linear in `gains @ p`."""

    parents: NDArray[np.intp]
    membership: Any
    prior_precision: Floats
    conditionals: Floats
    gains: Floats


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


class TreeSolver:
    """The posterior given observations `weighted_sums / precisions` [K, M] of the leaves' vectors.

    `covariances` and the returned statistics have one entry per level, then one for the root, whose mean is 0.
    `outlier_variances` [K, M] are the prior variances of further deviations that belong to one leaf and model alone.
    """

    def __init__(
        self, tree: Tree, covariances: Sequence[Floats], precisions: Floats, outlier_variances: Floats | float = 0.0
    ) -> None:
        self._outlier_variances, self._shares = outlier_variances, 1 / (1 + precisions * outlier_variances)
        information: Floats = (self._shares * precisions)[:, :, None] * np.eye(precisions.shape[1])
        self._levels = []
        for parents, covariance in zip([*tree, np.zeros(1, np.intp)], covariances, strict=True):
            prior_precision = np.linalg.inv(covariance)
            conditionals = np.linalg.inv(information + prior_precision)
            gains = (conditionals.reshape(-1, len(covariance)) @ prior_precision).reshape(conditionals.shape)
            membership = create_membership_matrix(parents, int(parents.max()) + 1, np.ones(len(parents)))
            self._levels.append(_Level(parents, membership, prior_precision, conditionals, gains))
            information = (membership @ (information @ gains).reshape(len(parents), -1)).reshape(-1, *covariance.shape)

    def compute_means(self, weighted_sums: Floats) -> Floats:
        return self._add_outliers(self._compute_node_means(weighted_sums)[-1], weighted_sums)

    def compute_posterior(self, weighted_sums: Floats) -> TreePosterior:
        node_means, statistics = self._compute_node_means(weighted_sums), []
        posteriors = np.zeros_like(self._levels[-1].gains)
        for level, (parent_means, means) in zip(self._levels[::-1], pairwise(node_means), strict=True):
            parent_posteriors = posteriors[level.parents]
            cross = level.gains @ parent_posteriors
            posteriors = level.conditionals + cross @ level.gains.mT
            cross_sum = cross.sum(axis=0)
            uncertainty = posteriors.sum(axis=0) + parent_posteriors.sum(axis=0) - cross_sum - cross_sum.T
            deviations = means - parent_means[level.parents]
            statistics.append(compute_statistics(deviations, uncertainty, level.prior_precision))
        variances = self._shares * (self._shares * np.einsum("kii->ki", posteriors) + self._outlier_variances)
        leaf_means = self._add_outliers(node_means[-1], weighted_sums)
        return TreePosterior(leaf_means, np.maximum(variances, 0), node_means[1][0], statistics[::-1])

    def _add_outliers(self, leaf_means: Floats, weighted_sums: Floats) -> Floats:
        return np.asarray(self._shares * (leaf_means + self._outlier_variances * weighted_sums))

    def _compute_node_means(self, weighted_sums: Floats) -> list[Floats]:
        """Return the root's prior mean, and then the posterior means of each level from the root down."""
        potentials, offsets = self._shares * weighted_sums, []
        for level in self._levels:
            offsets.append(np.einsum("kij,kj->ki", level.conditionals, potentials))
            potentials = (level.membership @ offsets[-1]) @ level.prior_precision
        means: list[Floats] = [np.zeros_like(potentials)]
        for level, offset in zip(self._levels[::-1], offsets[::-1], strict=True):
            means.append(np.einsum("kij,kj->ki", level.gains, means[-1][level.parents]) + offset)
        return means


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


def limit_contrasts(covariance: Floats, max_ratios: Floats) -> Floats:
    """Scale each model's difference from the mean model to at most `max_ratios` times the median variance."""
    centering = np.eye(len(covariance)) - 1 / len(covariance)
    variances = np.maximum(np.diag(centering @ covariance @ centering), _MIN_VARIANCE)
    transform = np.sqrt(np.minimum(max_ratios * np.median(variances) / variances, 1))[:, None] * centering
    transform += 1 / len(covariance)
    return np.asarray(transform @ covariance @ transform.T)


def _compute_matrix_power(matrix: Floats, exponent: float) -> Floats:
    values, vectors = np.linalg.eigh(matrix)
    return np.asarray((vectors * np.maximum(values, 1e-12) ** exponent) @ vectors.T)
