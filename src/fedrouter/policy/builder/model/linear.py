"""The term that is linear in the whole embedding, within regions and between them. See journal/linear-term.md.

A text's task, subject and difficulty vary independently, so regions cannot hold all their combinations.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy import sparse

from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.effects import Cells
from fedrouter.policy.builder.model.shrinkage import (
    MIN_VARIANCE,
    Deviations,
    Floats,
    create_covariance,
    update_covariance,
)
from fedrouter.policy.builder.settings import PolicySettings

# The directions from each of these indices to the next share a prior variance.
_BAND_STARTS = (16, 32, 64, 128)
_INITIAL_VARIANCE = 0.15
# Pseudo-observations that pull the covariance across models toward equal correlations.
_COVARIANCE_PRIOR_COUNT = 5.0
# A model's Hessian comes from at most this many cells, and is then damped, because a sample understates it in some
# directions. The gradient uses all cells, so neither changes the solution.
_MAX_HESSIAN_CELL_COUNT, _DAMPING = 2048, 0.4


class LinearSystem(NamedTuple):
    """The normal equations of a step [L, M] in the coefficients, from their prior and the variation within regions."""

    gradient: Floats  # [L, M]
    grams: Floats  # [M, L, L]
    prior_precision: Floats  # [M, M]; at a variance of 1.
    prior_variances: Floats  # [L, 1]

    def multiply_step(self, step: Floats) -> Floats:
        products = (self.grams @ step.T[:, :, None].astype(np.float32))[:, :, 0].T
        return np.asarray(products + step @ self.prior_precision / self.prior_variances)

    def compute_posteriors(self, region_information: Floats) -> Floats:
        """Return each direction's covariance [L, M, M] given the others. Regions add `region_information` [L, M]."""
        information = (np.einsum("mll->lm", self.grams) + region_information)[:, :, None] * np.eye(len(self.grams))
        return np.asarray(np.linalg.inv(information + self.prior_precision / self.prior_variances[:, :, None]))


class LinearEffects:
    """One coefficient per direction and model. Their prior is a variance per band times a covariance across models.

    `joint_fit` solves for each step together with the regions and the sources.
    """

    def __init__(self, design: Design, settings: PolicySettings) -> None:
        self._design, self._settings = design, settings
        self._bands = np.searchsorted(_BAND_STARTS, np.arange(len(design.linear_directions)), "right")
        self._variances = np.full(len(self._bands), _INITIAL_VARIANCE)
        self._covariance = create_covariance(design.model_count, 2 / 3, 1 / 3)
        order = np.argsort(design.models, kind="stable")
        starts = np.searchsorted(design.models[order], np.arange(design.model_count + 1))
        self._model_cells = [order[start:end] for start, end in pairwise(starts)]
        self.coefficients: Floats = np.zeros((len(self._bands), design.model_count))
        self.parameter_count = 0.0
        self.values: Cells = np.zeros_like(design.counts)  # Relative to the cell's region.

    def create_system(self, residuals: Cells, weights: Cells) -> LinearSystem:
        """`residuals` are net of all terms, this one included."""
        design, coordinates = self._design, self._design.centroid_coordinates
        grams = np.zeros((design.model_count, len(self._bands), len(self._bands)), np.float32)
        for gram, cells in zip(grams, self._model_cells, strict=True):
            stride = 1 + len(cells) // _MAX_HESSIAN_CELL_COUNT
            sample_weights = weights[cells[::stride]]
            sample_weights = sample_weights * (weights[cells].sum() / (sample_weights.sum() + 1e-20))
            sample = coordinates[design.centroids[cells[::stride]]] * np.sqrt(sample_weights, dtype=np.float32)[:, None]
            gram[:] = sample.T @ sample
            np.fill_diagonal(gram, gram.diagonal() * (1 + _DAMPING * (1 - 1 / stride)))
        indices, shape = (design.models, design.centroids), (design.model_count, len(coordinates))
        moments = sparse.coo_array(((weights * residuals).astype(np.float32), indices), shape) @ coordinates
        precision, variances = np.linalg.inv(self._covariance), self._variances[:, None]
        return LinearSystem(moments.T - self.coefficients @ precision / variances, grams, precision, variances)

    def apply_step(self, step: Floats, posteriors: Floats) -> None:
        """Add `step` [L, M], and raise the marginal likelihood of the prior, given `posteriors` [L, M, M]."""
        design, self.coefficients = self._design, self.coefficients + step
        values = design.centroid_coordinates @ self.coefficients.astype(np.float32)
        self.values = values[design.centroids, design.models]
        precision = np.linalg.inv(self._covariance)
        scaled, posteriors = (
            self.coefficients / np.sqrt(self._variances)[:, None],
            posteriors / self._variances[:, None, None],
        )
        counts = design.model_count - np.einsum("lij,ij->l", posteriors, precision)
        squares = np.einsum("lm,lm->l", scaled @ precision, scaled)
        self.parameter_count = float(counts.sum())
        prior_count = self._settings.linear_prior_count
        ratios = (np.bincount(self._bands, squares) + 1) / (np.bincount(self._bands, counts) + 1 + prior_count)
        self._variances = np.maximum(self._variances * ratios[self._bands], MIN_VARIANCE)
        information = len(posteriors) * precision - precision @ posteriors.sum(axis=0) @ precision
        deviations = Deviations(scaled @ precision, information)
        covariance = update_covariance(self._covariance, deviations, _COVARIANCE_PRIOR_COUNT)
        self._covariance = covariance / covariance.diagonal().mean()
