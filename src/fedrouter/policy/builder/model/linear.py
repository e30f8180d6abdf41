"""The term that is linear in the whole embedding, within regions and between them. See journal/linear-term.md.

A text's task, subject and difficulty vary independently, so regions cannot hold all their combinations.
"""

from concurrent.futures import Executor
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy import sparse

from fedrouter.numerics.chunked import multiply_rows, sum_chunks
from fedrouter.numerics.clustering import compute_squared_norms
from fedrouter.policy.builder.model.cell_kernels import CHUNK_CELL_COUNT
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.effects import Cells
from fedrouter.policy.builder.model.shrinkage import Floats, TreeSolver
from fedrouter.policy.builder.model.similarity import MIN_VARIANCE, Deviations, ModelCovariance, Similarity
from fedrouter.policy.builder.settings import PolicySettings

# The directions from each of these indices to the next share a prior variance.
_BAND_STARTS = (16, 32, 64, 128)
_INITIAL_VARIANCE, _FEW_FIRM_COUNT = 0.15, 4
# Pseudo-observations that pull the covariance across models toward equal correlations.
_COVARIANCE_PRIOR_COUNT = 5.0
# A model's Hessian comes from about this many cells, drawn by their share of its trace: without a distant cell, the
# steps would diverge. A sample still understates some directions, so it is damped. The gradient uses all cells.
_MAX_HESSIAN_CELL_COUNT, _DAMPING = 2048, 0.4
# It is computed again once this share of the model's weight has moved between its cells.
_MAX_WEIGHT_CHANGE = 0.2


class LinearUncertainty(NamedTuple):
    """Each direction's posterior given the others. `solver` has the coefficients in units of their prior deviation."""

    solver: TreeSolver
    variances: Floats  # [L, M]
    parameter_counts: Floats  # [L]
    information: Floats  # [M, M]
    hessians: tuple[Cells, Floats]


class LinearSystem(NamedTuple):
    """The normal equations of a step [L, M] in the coefficients, from their prior and the variation within regions."""

    gradient: Floats  # [L, M]
    gram_weights: Cells  # Those that `grams` were computed with.
    grams: Floats  # [M, L, L]
    prior_covariance: Floats  # [M, M]; at a variance of 1.
    prior_precision: Floats  # Its inverse.
    prior_variances: Floats  # [L, 1]

    def multiply_step(self, step: Floats) -> Floats:
        products = (self.grams @ step.T[:, :, None].astype(np.float32))[:, :, 0].T
        return np.asarray(products + step @ self.prior_precision / self.prior_variances)

    def compute_uncertainty(self, region_information: Floats, similarity: Similarity) -> LinearUncertainty:
        """The regions add `region_information` [L, M]."""
        precisions = (np.einsum("mll->lm", self.grams) + region_information) * self.prior_variances
        solver = TreeSolver([], [self.prior_covariance], precisions, similarity)
        _, variances, (deviations,) = solver.compute_posterior(np.zeros_like(precisions))
        counts = (precisions * variances).sum(axis=1)
        return LinearUncertainty(
            solver, variances * self.prior_variances, counts, deviations.information, (self.gram_weights, self.grams)
        )


class LinearEffects:
    """One coefficient per direction and model. Their prior is a variance per band times a covariance across models.

    `joint_fit` solves for each step together with the regions and the sources.
    """

    def __init__(self, design: Design, settings: PolicySettings, executor: Executor | None = None) -> None:
        self._design, self._settings, self._executor = design, settings, executor
        self._bands = np.searchsorted(_BAND_STARTS, np.arange(len(design.linear_directions)), "right")
        self._variances = np.full(len(self._bands), _INITIAL_VARIANCE)
        self.covariance = ModelCovariance(design.similarity, 2 / 3, 1 / 3, _COVARIANCE_PRIOR_COUNT)
        order = np.argsort(design.models.astype(np.uint16), kind="stable")
        starts = np.searchsorted(design.models[order], np.arange(design.model_count + 1))
        self._model_cells = [order[start:end] for start, end in pairwise(starts)]
        self.coefficients: Floats = np.zeros((len(self._bands), design.model_count))
        self._squared_norms = compute_squared_norms(design.centroid_coordinates, executor)
        self._centroid_order = np.argsort(design.centroids, kind="stable")
        # The `gram_weights` and `grams` of the last iteration's system.
        self._hessians = (
            np.zeros_like(design.counts),
            np.zeros((design.model_count, *self._bands.shape * 2), np.float32),
        )
        self.parameter_count = 0.0
        self.values: Cells = np.zeros_like(design.counts)  # Relative to the cell's region.

    def create_system(self, residuals: Cells, weights: Cells) -> LinearSystem:
        """`residuals` are net of all terms, this one included."""
        design, coordinates = self._design, self._design.centroid_coordinates
        (old_weights, old_grams), gram_weights = self._hessians, np.empty_like(weights)
        grams = np.empty_like(old_grams)

        def update_hessian(model: int) -> None:
            cells = self._model_cells[model]
            old, new = old_weights[cells], weights[cells]
            old_total, total = (values.sum(dtype=np.float64) + 1e-20 for values in (old, new))
            ratio = np.float32(min(total / old_total, 1e6))
            if np.abs(old * ratio - new).sum(dtype=np.float64) < _MAX_WEIGHT_CHANGE * total:
                gram_weights[cells], grams[model] = ratio * old, ratio * old_grams[model]
                return
            sizes = new * self._squared_norms[design.centroids[cells]].astype(np.float64)
            shares = np.minimum(_MAX_HESSIAN_CELL_COUNT * sizes / (sizes.sum() + 1e-30), 1)
            shares = shares if len(cells) > _MAX_HESSIAN_CELL_COUNT else np.ones_like(shares)
            is_sampled = np.diff(np.floor(shares.cumsum()), prepend=0) > 0
            scales = np.sqrt(new[is_sampled] / shares[is_sampled], dtype=np.float32)
            sample = coordinates[design.centroids[cells[is_sampled]]] * scales[:, None]
            gram_weights[cells], grams[model] = new, sample.T @ sample
            np.fill_diagonal(grams[model], grams[model].diagonal() * (1 + _DAMPING * (1 - is_sampled.mean())))

        def sum_moments(chunk: slice) -> Floats:
            # In the order of the centroids, the product reads `coordinates` once.
            cells, shape = self._centroid_order[chunk], (design.model_count, len(coordinates))
            indices = design.models[cells], design.centroids[cells]
            return np.asarray(sparse.coo_array((products[cells], indices), shape) @ coordinates)

        is_large, products = len(weights) > CHUNK_CELL_COUNT, (weights * residuals).astype(np.float32)
        list((self._executor.map if self._executor and is_large else map)(update_hessian, range(len(grams))))
        moments = sum_chunks(sum_moments, len(weights), self._executor, CHUNK_CELL_COUNT)
        precision, variances = np.linalg.inv(self.covariance.matrix), self._variances[:, None]
        gradient = moments.T - self.coefficients @ precision / variances
        return LinearSystem(gradient, gram_weights, grams, self.covariance.matrix, precision, variances)

    def apply_step(self, step: Floats, uncertainty: LinearUncertainty) -> None:
        """Add `step` [L, M], and raise the marginal likelihood of the prior, given its `uncertainty`."""
        design, self.coefficients, self._hessians = self._design, self.coefficients + step, uncertainty.hessians
        values = multiply_rows(design.centroid_coordinates, self.coefficients.astype(np.float32), self._executor)
        self.values = values.ravel()[design.centroids * design.model_count + design.models]
        scaled, counts = self.coefficients / np.sqrt(self._variances)[:, None], uncertainty.parameter_counts
        gradients = np.linalg.solve(self.covariance.matrix, scaled.T).T
        squares = np.einsum("lm,lm->l", gradients, scaled)
        self.parameter_count = float(counts.sum())
        # Few firms barely determine the order of the directions.
        prior_count = self._settings.linear_prior_count * (1 + _FEW_FIRM_COUNT / design.firm_count)
        ratios = (np.bincount(self._bands, squares) + 1) / (np.bincount(self._bands, counts) + 1 + prior_count)
        self._variances = np.maximum(self._variances * ratios[self._bands], MIN_VARIANCE)
        self.covariance.update(Deviations(gradients, uncertainty.information))
        self.covariance.matrix /= self.covariance.matrix.diagonal().mean()
