"""The term that is linear in the whole embedding, within regions and between them. See journal/linear-term.md.

A text's task, subject and difficulty vary independently, so regions cannot hold all their combinations.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy import sparse

from fedrouter.numerics.clustering import compute_squared_norms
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

    def __init__(self, design: Design, settings: PolicySettings) -> None:
        self._design, self._settings = design, settings
        self._bands = np.searchsorted(_BAND_STARTS, np.arange(len(design.linear_directions)), "right")
        self._variances = np.full(len(self._bands), _INITIAL_VARIANCE)
        self.covariance = ModelCovariance(design.similarity, 2 / 3, 1 / 3, _COVARIANCE_PRIOR_COUNT)
        order = np.argsort(design.models, kind="stable")
        starts = np.searchsorted(design.models[order], np.arange(design.model_count + 1))
        self._model_cells = [order[start:end] for start, end in pairwise(starts)]
        self.coefficients: Floats = np.zeros((len(self._bands), design.model_count))
        self._squared_norms = compute_squared_norms(design.centroid_coordinates)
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
        (old_weights, old_grams), grams = self._hessians, np.zeros_like(self._hessians[1])
        old_totals, totals = (
            np.bincount(design.models, values, len(grams)) + 1e-20 for values in (old_weights, weights)
        )
        ratios = np.minimum(totals / old_totals, 1e6).astype(np.float32)
        changes = np.bincount(design.models, np.abs(old_weights * ratios[design.models] - weights), len(grams)) / totals
        for model, cells in enumerate(self._model_cells):
            if changes[model] < _MAX_WEIGHT_CHANGE or not len(cells):
                grams[model] = ratios[model] * old_grams[model]
                continue
            sizes = weights[cells] * self._squared_norms[design.centroids[cells]].astype(np.float64)
            shares = np.minimum(_MAX_HESSIAN_CELL_COUNT * sizes / (sizes.sum() + 1e-30), 1)
            shares = shares if len(cells) > _MAX_HESSIAN_CELL_COUNT else np.ones_like(shares)
            is_sampled = np.diff(np.floor(shares.cumsum()), prepend=0) > 0
            scales = np.sqrt(weights[cells[is_sampled]] / shares[is_sampled], dtype=np.float32)
            sample = coordinates[design.centroids[cells[is_sampled]]] * scales[:, None]
            grams[model] = sample.T @ sample
            np.fill_diagonal(grams[model], grams[model].diagonal() * (1 + _DAMPING * (1 - is_sampled.mean())))
        is_reused = (changes < _MAX_WEIGHT_CHANGE)[design.models]
        hessians = np.where(is_reused, old_weights * ratios[design.models], weights), grams
        # In the order of the centroids, the product reads `coordinates` once.
        order, shape = self._centroid_order, (design.model_count, len(coordinates))
        indices = design.models[order], design.centroids[order]
        moments = sparse.coo_array(((weights * residuals).astype(np.float32)[order], indices), shape) @ coordinates
        precision, variances = np.linalg.inv(self.covariance.matrix), self._variances[:, None]
        gradient = moments.T - self.coefficients @ precision / variances
        return LinearSystem(gradient, *hessians, self.covariance.matrix, precision, variances)

    def apply_step(self, step: Floats, uncertainty: LinearUncertainty) -> None:
        """Add `step` [L, M], and raise the marginal likelihood of the prior, given its `uncertainty`."""
        design, self.coefficients, self._hessians = self._design, self.coefficients + step, uncertainty.hessians
        values = design.centroid_coordinates @ self.coefficients.astype(np.float32)
        self.values = values[design.centroids, design.models]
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
