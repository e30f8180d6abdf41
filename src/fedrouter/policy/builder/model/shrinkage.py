"""Shrinkage of regions toward coarser regions: Gaussian inference on a tree, with one vector per node.

A node's vector has one score per model and equals its parent's vector plus a deviation. The deviations of one
level share a covariance across models, so evidence on one model also informs the models that resemble it.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import create_membership_matrix, fit_clusters
from fedrouter.policy.builder.model.similarity import Deviations, Similarity
from fedrouter.policy.builder.model.similarity import Floats as Floats

# Per level, from the regions up: the index of each node's parent. The last level has the root as its parent.
Tree = list[NDArray[np.intp]]

LEVEL_COUNT = 3


class TreePosterior(NamedTuple):
    means: Floats  # [K, M]
    variances: Floats  # [K, M]
    deviations: list[Deviations]


class _Level(NamedTuple):
    """Given its parent's vector p, a node has the covariance `conditionals`, and its mean is linear in `gains @ p`."""

    parents: NDArray[np.intp]
    membership: Any
    conditionals: Floats
    gains: Floats
    messages: Floats  # The information that a node's subtree gives about its parent.
    factor_variance: float


def create_tree(points: NDArray[np.float32], branching: float, seed: int) -> Tree:
    """Group the regions at `points` [K, D] into LEVEL_COUNT - 1 coarser levels."""
    tree, weights = [], np.ones(len(points))
    for _ in range(LEVEL_COUNT - 1):
        points, parents = fit_clusters(points, int(np.ceil(len(points) / branching)), weights, seed=seed)
        weights = np.bincount(parents, weights).astype(np.float64)
        tree.append(parents)
    return [*tree, np.zeros(len(points), np.intp)]


class TreeSolver:
    """The posterior given observations `weighted_sums / precisions` [K, M] of the leaves' vectors.

    `covariances` [M, M] and the returned deviations have one entry per level, then one for the root, whose mean is 0.
    With an empty `tree`, each leaf is a root. `own_variances` [K, M] add to the leaves' prior variances.
    Messages pass within each of the similarity's blocks, so the time is linear in M. Between blocks, the prior keeps
    only one factor with `loadings` [M], which a dense system of K unknowns solves for.
    """

    def __init__(
        self, tree: Tree, covariances: Sequence[Floats], precisions: Floats, similarity: Similarity,
        loadings: Floats | None = None, own_variances: Floats | None = None,
    ) -> None:  # fmt: skip
        self._blocks, self._positions, self._precisions = similarity.blocks, similarity.positions, precisions
        self._loadings = loadings = np.ones(precisions.shape[1]) if loadings is None else loadings
        self._pairs, identity = (self._blocks[:, :, None], self._blocks[:, None]), np.eye(self._blocks.shape[1])
        self._levels: list[_Level] = []
        information: Floats = self._split_blocks(precisions)[..., None] * identity
        for parents, covariance in zip(
            [*tree, np.zeros(1 if tree else len(precisions), np.intp)], covariances, strict=True
        ):
            # This is the largest variance that leaves the rest positive semidefinite.
            factor_variance = 1 / (loadings @ np.linalg.solve(covariance, loadings)) if len(self._blocks) > 1 else 0
            rest = (covariance - factor_variance * np.outer(loadings, loadings))[self._pairs]
            if own_variances is not None and not self._levels:
                rest = rest + self._split_blocks(own_variances)[..., None] * identity
            gains = np.linalg.inv(identity + rest @ information)
            membership = create_membership_matrix(parents, int(parents.max(initial=0)) + 1, np.ones(len(parents)))
            messages = information @ gains
            self._levels.append(_Level(parents, membership, gains @ rest, gains, messages, float(factor_variance)))
            information = _sum_children(self._levels[-1], messages)
        self._factor_posterior = self._integrate_factor() if len(self._blocks) > 1 else None

    def compute_means(self, weighted_sums: Floats) -> Floats:
        means = self._pass_messages(weighted_sums)
        if self._factor_posterior is None:
            return means
        factors = self._factor_posterior @ ((weighted_sums - self._precisions * means) @ self._loadings)
        shared_means = np.outer(factors, self._loadings)
        return shared_means + self._pass_messages(weighted_sums - self._precisions * shared_means)

    def compute_posterior(self, weighted_sums: Floats) -> TreePosterior:
        """The means and gradients are exact. The factor's share of the variances and the information is approximate."""
        means, loadings = self.compute_means(weighted_sums), self._split_blocks(self._loadings)
        gradients, deviations = [weighted_sums - self._precisions * means], []
        for level in self._levels[:-1]:
            gradients.append(level.membership @ gradients[-1])
        posteriors = None
        for level in self._levels[::-1]:
            parts, conditionals = level.messages, level.conditionals
            if posteriors is not None:
                parts = parts - parts @ posteriors[level.parents] @ parts
                conditionals = conditionals + level.gains @ posteriors[level.parents] @ level.gains.mT
            posteriors, information = conditionals, np.zeros((len(self._loadings) + 1,) * 2)
            information[self._pairs] = parts.sum(axis=0)
            products = self._join_blocks(_multiply(parts, loadings))
            shares = level.factor_variance / (1 + level.factor_variance * products @ self._loadings)
            deviations.append(Deviations(gradients.pop(), information[:-1, :-1] - (products.T * shares) @ products))
        variances = np.maximum(self._join_blocks(np.einsum("kbii->kbi", conditionals)), 0)
        if (factors := self._factor_posterior) is not None:
            absorbed = _multiply(conditionals, self._split_blocks(self._precisions * self._loadings))
            # The blocks' roots take up the error of the factor's mean.
            errors = factors.diagonal() - (2 * factors.mean(axis=1) - factors.mean()) * (len(self._levels) > 1)
            variances += errors[:, None] * (self._loadings - self._join_blocks(absorbed)) ** 2
        return TreePosterior(means, variances, deviations[::-1])

    def _integrate_factor(self) -> Floats:
        """Return the posterior covariance [K, K] of the factor at the leaves."""
        leaves, loadings = self._levels[0], self._split_blocks(self._loadings)
        products, nodes = _multiply(leaves.messages, loadings), leaves.parents
        information, identity = np.diag(np.tensordot(products, loadings)), np.eye(len(nodes))
        prior = leaves.factor_variance * identity
        for level in self._levels[1:]:
            is_related, responses = nodes[:, None] == nodes, _multiply(level.conditionals[nodes], products)
            information -= is_related * np.tensordot(products, responses, ((1, 2), (1, 2)))
            prior += level.factor_variance * is_related
            products, nodes = _multiply(level.gains[nodes].mT, products), level.parents[nodes]
        return np.asarray(np.linalg.solve(identity + prior @ information, prior))

    def _pass_messages(self, weighted_sums: Floats) -> Floats:
        sums, offsets = self._split_blocks(weighted_sums), []
        for level in self._levels:
            offsets.append(_multiply(level.conditionals, sums))
            sums = _sum_children(level, _multiply(level.gains.mT, sums))
        means = offsets.pop()
        for level in self._levels[-2::-1]:
            means = _multiply(level.gains, means[level.parents]) + offsets.pop()
        return self._join_blocks(means)

    def _split_blocks(self, values: Floats) -> Floats:
        return np.asarray(values.take(self._blocks, axis=-1) * (self._blocks >= 0))

    def _join_blocks(self, values: Floats) -> Floats:
        return values.reshape(len(values), self._blocks.size).take(self._positions, axis=1)


def _multiply(matrices: Floats, vectors: Floats) -> Floats:
    return np.asarray((matrices @ vectors[..., None])[..., 0])


def _sum_children(level: _Level, values: Floats) -> Floats:
    return np.asarray(level.membership @ values.reshape(-1, math.prod(values.shape[1:]))).reshape(-1, *values.shape[1:])
