"""Which models resemble each other, and the covariances across models that follow. See journal/large-pools.md."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import ModelSpec
from fedrouter.policy.builder.settings import compute_critical_score

Floats = NDArray[np.floating[Any]]

MIN_VARIANCE = 1e-8
# The cost of exact inference grows with the square of this size.
MAX_BLOCK_SIZE = 16
# A multiplicative step cannot raise a variance of 0, so each is at least this share of the largest.
_MIN_VARIANCE_SHARE = 0.003
# Pseudo-observations of the current value of a shared variance, and of each kernel's.
PRIOR_COUNTS = np.array([1, 0.25, 0.25, 0.25, 0.25])


class Deviations(NamedTuple):
    """What the data say about n vectors with the prior covariance S. Their posterior means are `gradients @ S`.

    The derivative of the log marginal likelihood with respect to S is half of `gradients.T @ gradients - information`.
    """

    gradients: Floats  # [n, M]
    information: Floats  # [M, M]


class Similarity:
    """The families of a pool. Until `merge_families` finds more, they are those stated, or else equal list prices.

    `kernels` [4, M, M] mark the pairs of one family, those that also have equal prices or an equal effort, and each
    model itself. `blocks` [b, B] lists the models with each family in one row, padded with -1, and `positions` [M]
    has each model's flat index there.
    """

    def __init__(self, pool: Sequence[ModelSpec]) -> None:
        prices = [(model.input_price, model.output_price) for model in pool]
        families = {model.family for model in pool}
        # A family that is named after a model includes it.
        names = [model.family or (model.name if model.name in families else None) for model in pool]
        self._is_stated = np.array([name is not None for name in names])
        keys = [name or (key if any(key) else model.name) for name, key, model in zip(names, prices, pool, strict=True)]
        self._attributes = _compare_keys(prices), _compare_keys([model.effort for model in pool])
        self._set_families(_compare_keys(keys))

    def merge_families(self, gradients: Floats) -> bool:
        """Merge families whose `gradients` [n, M] are significantly correlated. Return whether there were any."""
        members = np.unique(self.kernels[0], axis=0)
        sums, is_stated = members @ gradients.T, members @ self._is_stated > 0
        products, squares = sums @ sums.T, sums**2 @ sums.T**2
        while True:
            sizes = members.sum(axis=1)
            is_allowed = (sizes[:, None] + sizes <= MAX_BLOCK_SIZE) & ~np.outer(is_stated, is_stated)
            scores = np.triu(is_allowed * products / np.sqrt(squares + 1e-30), 1)
            first, second = np.unravel_index(scores.argmax(), scores.shape)
            if scores[first, second] < compute_critical_score():
                break
            for values in (members, sums, is_stated):
                values[first] += values[second]
                values[second] = 0
            for row in (first, second):
                products[row] = products[:, row] = sums @ sums[row]
                squares[row] = squares[:, row] = sums**2 @ sums[row] ** 2
        self._set_families(members.T @ members)
        return not members.any(axis=1).all()

    def _set_families(self, is_related: Floats) -> None:
        self.kernels = np.array([is_related, *(is_related * self._attributes), np.eye(len(is_related))])
        labels, rows = is_related.argmax(axis=1), [list[int]() for _ in is_related]
        for family in np.argsort(-np.bincount(labels), kind="stable"):
            models = np.flatnonzero(labels == family).tolist()
            for start in range(0, len(models), MAX_BLOCK_SIZE):
                part = models[start : start + MAX_BLOCK_SIZE]
                next(row for row in rows if len(row) + len(part) <= MAX_BLOCK_SIZE).extend(part)
        width = max(map(len, rows))
        self.blocks = np.array([row + [-1] * (width - len(row)) for row in rows if row])
        self.positions = np.argsort(self.blocks, axis=None)[-len(labels) :]


def _compare_keys(keys: Sequence[object]) -> Floats:
    labels = np.array([keys.index(key) for key in keys])
    return np.asarray(labels[:, None] == labels, float)


class ModelCovariance:
    """A covariance `matrix` across models: one variance that all share, and one for each of the similarity's kernels.

    In a pool of one block, every entry is fitted, and `prior_count` pseudo-observations pull it toward that form.
    `gradients` are those of the last update, in units of the models' own deviation.
    """

    def __init__(self, similarity: Similarity, shared_variance: float, own_variance: float, prior_count: float) -> None:
        self._similarity, self._prior_count = similarity, prior_count
        self._kernels, self.gradients = similarity.kernels, np.zeros((0, len(similarity.positions)))
        self.matrix: Floats = shared_variance + own_variance * similarity.kernels.mean(axis=0)

    def update(self, deviations: Deviations) -> None:
        """Take one step toward the highest marginal likelihood.

        It solves `S information S = scatter`, which converges much faster than EM if each vector is weakly observed.
        """
        gradients, information = deviations
        bases = np.concatenate([np.ones_like(self._kernels[:1]), self._kernels])
        variances = np.linalg.lstsq(np.tensordot(bases, bases, ((1, 2), (1, 2))), np.tensordot(bases, self.matrix))[0]
        variances = np.maximum(variances, _MIN_VARIANCE_SHARE * variances.max())
        squares, counts = (variances * np.tensordot(bases, sums) for sums in (gradients.T @ gradients, information))
        self.gradients = gradients * np.sqrt(variances[1:].sum())
        # After a merge, each variance applies to the new families.
        self._kernels = bases[1:] = self._similarity.kernels
        target = (
            np.tensordot(variances * np.sqrt((squares + PRIOR_COUNTS) / (counts + PRIOR_COUNTS)), bases, 1)
            + MIN_VARIANCE * bases[-1]
        )
        if len(self._similarity.blocks) > 1:
            self.matrix = target
            return
        means, precision = gradients @ self.matrix, np.linalg.inv(self.matrix)
        root = _compute_square_root(information + self._prior_count * precision)
        inverse_root, scatter = np.linalg.inv(root), means.T @ means + self._prior_count * target
        self.matrix = inverse_root @ _compute_square_root(root @ scatter @ root) @ inverse_root


def _compute_square_root(matrix: Floats) -> Floats:
    values, vectors = np.linalg.eigh(matrix)
    return np.asarray((vectors * np.sqrt(np.maximum(values, 1e-12))) @ vectors.T)
