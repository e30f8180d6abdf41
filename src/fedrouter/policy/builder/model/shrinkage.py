"""Shrinkage of regions toward coarser regions: Gaussian inference on a tree, with one vector per node.

A node's vector has one score per model and equals its parent's vector plus a deviation. The deviations of one
level share a covariance across models, so evidence on one model also informs the models that resemble it.
"""

import math
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import fit_clusters
from fedrouter.numerics.compilation import ALIGNMENT
from fedrouter.policy.builder.model.similarity import Deviations, Similarity
from fedrouter.policy.builder.model.similarity import Floats as Floats
from fedrouter.policy.builder.model.tree_kernels import (
    ROW_WIDTH,
    load_factorization,
    load_marginalization,
    load_message_passing,
)

# Per level, from the regions up: the index of each node's parent. The last level has the root as its parent.
Tree = list[NDArray[np.intp]]

LEVEL_COUNT = 3


class TreePosterior(NamedTuple):
    means: Floats  # [K, M]
    variances: Floats  # [K, M]
    deviations: list[Deviations]


class _Level(NamedTuple):
    parents: NDArray[np.intp]  # Indices into the next level.
    nodes: slice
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
        self._pairs, (block_count, size) = (self._blocks[:, :, None], self._blocks[:, None]), self._blocks.shape
        level_parents = [*tree, np.zeros(1 if tree else len(precisions), np.intp)]
        starts = list(accumulate(map(len, level_parents), initial=0))
        self._levels: list[_Level] = []
        # Each block has its own copy of the tree.
        self._parents, prior_indices = np.full((2, starts[-1], block_count), -1)
        priors, blocks = np.zeros((len(level_parents), block_count, size, ROW_WIDTH)), np.arange(block_count)
        for index, (parents, covariance) in enumerate(zip(level_parents, covariances, strict=True)):
            # This is the largest variance that leaves the rest positive semidefinite.
            factor_variance = 1 / (loadings @ np.linalg.solve(covariance, loadings)) if block_count > 1 else 0
            rest = covariance - factor_variance * np.outer(loadings, loadings) if factor_variance else covariance
            nodes = slice(starts[index], starts[index + 1])
            priors[index, :, :, :size], prior_indices[nodes] = rest[self._pairs], index * block_count + blocks
            self._levels.append(_Level(parents, nodes, float(factor_variance)))
            if index < len(tree):
                self._parents[nodes] = (nodes.stop + parents[:, None]) * block_count + blocks
        self._parents = self._parents.ravel()
        if len(precisions) != starts[1] or self._parents.max(initial=-1) >= len(self._parents):
            raise ValueError(f"precisions have shape={precisions.shape}, which the tree does not match")
        leaves = np.zeros((2, starts[1], block_count, size))
        leaves[0] = 0 if own_variances is None else self._split_blocks(own_variances)
        leaves[1] = self._split_blocks(precisions)
        self._matrices, scratch = _allocate_rows(4, len(self._parents), size), _allocate_rows(2, size)
        load_factorization()(
            self._parents, prior_indices.ravel(), priors.reshape(-1, size, ROW_WIDTH), *leaves.reshape(2, -1, size),
            self._matrices, scratch, np.empty(size, np.intp),
        )  # fmt: skip
        self._factor_posterior = self._integrate_factor() if len(self._blocks) > 1 else None
        self._uncertainty = self._compute_uncertainty()

    def compute_means(self, weighted_sums: Floats) -> Floats:
        means = self._pass_messages(weighted_sums)
        if self._factor_posterior is None:
            return means
        factors = self._factor_posterior @ ((weighted_sums - self._precisions * means) @ self._loadings)
        shared_means = np.outer(factors, self._loadings)
        return shared_means + self._pass_messages(weighted_sums - self._precisions * shared_means)

    def compute_posterior(self, weighted_sums: Floats) -> TreePosterior:
        """The means and gradients are exact. The factor's share of the variances and the information is approximate."""
        means, model_count = self.compute_means(weighted_sums), len(self._loadings)
        gradients, (variances, informations) = [weighted_sums - self._precisions * means], self._uncertainty
        for level in self._levels[:-1]:
            indices = level.parents[:, None] * model_count + np.arange(model_count)
            sums = np.asarray(np.bincount(indices.ravel(), gradients[-1].ravel()), np.float64)
            gradients.append(sums.reshape(-1, model_count))
        return TreePosterior(means, variances, list(map(Deviations, gradients, informations)))

    def _compute_uncertainty(self) -> tuple[Floats, list[Floats]]:
        """Return the leaves' variances and each level's information. Neither depends on the weighted sums."""
        size, informations = self._blocks.shape[1], list[Floats]()
        results = _allocate_rows(2, len(self._parents), size)
        load_marginalization()(self._parents, self._matrices, results, _allocate_rows(size))
        covariances, messages = self._remove_padding(results)
        for level in self._levels:
            information = np.zeros((len(self._loadings) + 1,) * 2)
            information[self._pairs] = messages[level.nodes].sum(axis=0)
            if level.factor_variance:
                products = self._join_blocks(_multiply(messages[level.nodes], self._split_blocks(self._loadings)))
                shares = level.factor_variance / (1 + level.factor_variance * products @ self._loadings)
                information[:-1, :-1] -= (products.T * shares) @ products
            informations.append(information[:-1, :-1])
        conditionals = covariances[self._levels[0].nodes]
        variances = np.maximum(self._join_blocks(np.einsum("kbii->kbi", conditionals)), 0)
        if (factors := self._factor_posterior) is not None:
            absorbed = _multiply(conditionals, self._split_blocks(self._precisions * self._loadings))
            # The blocks' roots take up the error of the factor's mean.
            errors = factors.diagonal() - (2 * factors.mean(axis=1) - factors.mean()) * (len(self._levels) > 1)
            variances += errors[:, None] * (self._loadings - self._join_blocks(absorbed)) ** 2
        return variances, informations

    def _integrate_factor(self) -> Floats:
        """Return the posterior covariance [K, K] of the factor at the leaves."""
        leaves, loadings = self._levels[0], self._split_blocks(self._loadings)
        # Given its parent's vector p, a node has the covariance `conditionals`, and a mean linear in `gains @ p`.
        # `messages` are the information that a node's subtree gives about its parent.
        gains, _, conditionals, messages = self._remove_padding(self._matrices)
        products, nodes = _multiply(messages[leaves.nodes], loadings), leaves.parents
        information, identity = np.diag(np.tensordot(products, loadings)), np.eye(len(nodes))
        prior = leaves.factor_variance * identity
        for level in self._levels[1:]:
            is_related = nodes[:, None] == nodes
            responses = _multiply(conditionals[level.nodes][nodes], products)
            information -= is_related * np.tensordot(products, responses, ((1, 2), (1, 2)))
            prior += level.factor_variance * is_related
            products, nodes = _multiply(gains[level.nodes][nodes].mT, products), level.parents[nodes]
        return np.asarray(np.linalg.solve(identity + prior @ information, prior))

    def _pass_messages(self, weighted_sums: Floats) -> Floats:
        (block_count, size), rows = self._blocks.shape, _allocate_rows(2, len(self._parents))
        sums, means = rows.reshape(2, -1, block_count, ROW_WIDTH)[:, self._levels[0].nodes, :, :size]
        sums[:] = self._split_blocks(weighted_sums)
        load_message_passing()(self._parents, self._matrices, *rows)
        return self._join_blocks(means)

    def _remove_padding(self, matrices: Floats) -> Floats:
        """Return a view [n, node_count, block_count, B, B] of the kernels' `matrices`."""
        return matrices.reshape(len(matrices), -1, *self._blocks.shape, ROW_WIDTH)[..., : self._blocks.shape[1]]

    def _split_blocks(self, values: Floats) -> Floats:
        parts = values.take(self._blocks, axis=-1)
        return parts if self._blocks.size == len(self._positions) else np.asarray(parts * (self._blocks >= 0))

    def _join_blocks(self, values: Floats) -> Floats:
        return values.reshape(len(values), self._blocks.size).take(self._positions, axis=1)


def _multiply(matrices: Floats, vectors: Floats) -> Floats:
    return np.asarray((matrices @ vectors[..., None])[..., 0])


def _allocate_rows(*shape: int) -> Floats:
    """Return zeros [*shape, ROW_WIDTH] whose rows start on cache lines."""
    buffer = np.zeros((math.prod(shape) + 1) * ROW_WIDTH)
    start = -buffer.ctypes.data % ALIGNMENT // buffer.itemsize
    return buffer[start : start - ROW_WIDTH].reshape(*shape, ROW_WIDTH)
