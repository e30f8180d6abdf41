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
MIN_VARIANCE = 1e-8


class Deviations(NamedTuple):
    """What the data say about the deviations of one level, whose prior covariance is S.

    Their posterior means are `gradients @ S`. The derivative of the log marginal likelihood with respect to S is half
    of `gradients.T @ gradients - information`.
    """

    gradients: Floats  # [n, M]
    information: Floats  # [M, M]


class TreePosterior(NamedTuple):
    means: Floats  # [K, M]
    variances: Floats  # [K, M]
    root_means: Floats  # [M]
    deviations: list[Deviations]


class _Level(NamedTuple):
    """Given its parent's vector p, a node has the covariance `conditionals`, and its mean is linear in `gains @ p`."""

    parents: NDArray[np.intp]
    membership: Any
    conditionals: Floats
    gains: Floats
    messages: Floats  # The information that a node's subtree gives about its parent.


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

    `covariances` and the returned deviations have one entry per level, then one for the root, whose mean is 0.
    A level's covariance is [M, M], or [n, M, M] with one for each node.
    """

    def __init__(self, tree: Tree, covariances: Sequence[Floats], precisions: Floats) -> None:
        identity, self._levels = np.eye(precisions.shape[1]), []
        information: Floats = precisions[:, :, None] * identity
        for parents, covariance in zip([*tree, np.zeros(1, np.intp)], covariances, strict=True):
            gains = np.linalg.inv(identity + covariance @ information)
            membership = create_membership_matrix(parents, int(parents.max()) + 1, np.ones(len(parents)))
            messages = information @ gains
            self._levels.append(_Level(parents, membership, gains @ covariance, gains, messages))
            information = (membership @ messages.reshape(len(parents), -1)).reshape(-1, *identity.shape)

    def compute_means(self, weighted_sums: Floats) -> Floats:
        return self._pass_messages(weighted_sums)[0][-1]

    def compute_posterior(self, weighted_sums: Floats) -> TreePosterior:
        (means, potentials), deviations = self._pass_messages(weighted_sums), []
        posteriors = np.zeros_like(self._levels[-1].gains)
        for level, parent_means, potential in zip(self._levels[::-1], means, potentials, strict=False):
            parent_posteriors, messages = posteriors[level.parents], level.messages
            gradients = potential - np.einsum("kij,kj->ki", messages, parent_means[level.parents])
            deviations.append(Deviations(gradients, (messages - messages @ parent_posteriors @ messages).sum(axis=0)))
            posteriors = level.conditionals + level.gains @ parent_posteriors @ level.gains.mT
        return TreePosterior(means[-1], np.maximum(np.einsum("kii->ki", posteriors), 0), means[1][0], deviations[::-1])

    def _pass_messages(self, weighted_sums: Floats) -> tuple[list[Floats], list[Floats]]:
        """Return, from the root down, the posterior means after the root's prior mean, and each node's upward sums."""
        sums, offsets, potentials = weighted_sums, [], []
        for level in self._levels:
            offsets.append(np.einsum("kij,kj->ki", level.conditionals, sums))
            potentials.append(np.einsum("kji,kj->ki", level.gains, sums))
            sums = level.membership @ potentials[-1]
        means: list[Floats] = [np.zeros_like(sums)]
        for level, offset in zip(self._levels[::-1], offsets[::-1], strict=True):
            means.append(np.einsum("kij,kj->ki", level.gains, means[-1][level.parents]) + offset)
        return means, potentials[::-1]


def update_covariance(covariance: Floats, deviations: Deviations, prior_count: float) -> Floats:
    """Take one step toward the covariance of highest marginal likelihood.

    The step solves `S information S = scatter`, which converges much faster than EM when each deviation is weakly
    observed. `prior_count` pseudo-observations pull S toward equal variances and equal correlations.
    """
    model_count, means = len(covariance), deviations.gradients @ covariance
    total_scatter, total_information = means.T @ means, deviations.information
    mean_projection = np.full(covariance.shape, 1 / model_count)
    target = MIN_VARIANCE * np.eye(model_count)
    for projection in (mean_projection, np.eye(model_count) - mean_projection)[:model_count]:
        variance = np.vdot(projection, covariance) / np.trace(projection)
        scatter = np.vdot(projection, total_scatter) + variance
        information = np.vdot(projection, total_information) + 1 / variance
        target += projection * np.sqrt(scatter / information)
    precision = np.linalg.inv(covariance)
    root = _compute_matrix_power(total_information + prior_count * precision, 0.5)
    inverse_root = np.linalg.inv(root)
    scatter = total_scatter + prior_count * target
    return np.asarray(inverse_root @ _compute_matrix_power(root @ scatter @ root, 0.5) @ inverse_root)


def _compute_matrix_power(matrix: Floats, exponent: float) -> Floats:
    values, vectors = np.linalg.eigh(matrix)
    return np.asarray((vectors * np.maximum(values, 1e-12) ** exponent) @ vectors.T)
