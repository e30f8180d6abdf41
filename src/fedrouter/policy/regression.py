"""Generalized linear mixed models of the cells' mean quality (logit link) and mean cost (log link)."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logit

from fedrouter.policy.design import Design
from fedrouter.policy.effects import Cells, FirmEffects, RegionEffects, SlopeEffects, sum_cells
from fedrouter.policy.settings import PolicySettings
from fedrouter.policy.shrinkage import Floats

MIN_COST = 1e-9
_MAX_STANDARD_RESIDUAL = 4.0
# A firm's own residual variance counts once it has about this many cells.
_DISPERSION_PRIOR_COUNT = 50


class Regression:
    """Iteratively reweighted backfitting. Subclasses define the link function."""

    def __init__(self, design: Design, initial_scores: Floats, basis_count: int, settings: PolicySettings) -> None:
        self.design, self.settings = design, settings
        self.regions = RegionEffects(design, initial_scores, settings)
        self.slopes = SlopeEffects(design, settings)
        self.firms = FirmEffects(design, basis_count)
        self.is_firm_used = np.ones(design.firm_count, bool)
        # Variance of a cell's score: per unit of sampling variance, constant, and per unit of mixture distance.
        self.noise_variances = np.array([0.5, 0.05, 0.5 * settings.has_mixture_variance])
        self.dispersions = np.ones(design.firm_count, np.float32)
        self.iteration_index = 0

    def linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        """Return each cell's residual on the scale of `scores`, and its sampling variance up to a constant."""
        raise NotImplementedError

    def compute_firm_bases(self, scores: Cells) -> list[Cells]:
        return []

    def run_iteration(self) -> None:
        design, settings = self.design, self.settings
        shared_scores = self.regions.values + self.slopes.values
        residuals, sampling_variances = self.linearize(shared_scores + self.firms.values)
        weights = self._compute_weights(residuals, sampling_variances)
        if settings.has_firm_effects:
            residuals += self.firms.values
            bases = self.compute_firm_bases(shared_scores)
            self.firms.update(residuals, weights, bases)
            residuals -= self.firms.values
        residuals += self.regions.values
        # A firm's cells in one region share an error, so their total weight is capped at its inverse variance.
        shared_variance = max(self.noise_variances[1], settings.min_firm_deviation**2)
        caps = (1 / (1 + shared_variance * np.bincount(design.contributions, weights))).astype(np.float32)
        self.regions.update(residuals, weights * caps[design.contributions])
        residuals += self.slopes.values - self.regions.values
        self.slopes.update(residuals, weights)
        self.iteration_index += 1

    def _compute_weights(self, residuals: Cells, sampling_variances: Cells) -> Cells:
        design = self.design
        components = np.stack([sampling_variances, np.ones_like(residuals), design.mixture_distances])
        variances = self.noise_variances.astype(np.float32) @ components
        is_used = self.is_firm_used[design.firms]
        if self.iteration_index < 2:
            return np.asarray(is_used / variances)
        ratios = residuals**2 / variances
        totals, cell_counts = (
            np.bincount(design.firms, np.minimum(ratios, 1e3), design.firm_count),
            np.bincount(design.firms, minlength=design.firm_count),
        )
        typical = max(float(np.median((totals / np.maximum(cell_counts, 1))[cell_counts > 0])), 1e-6)
        dispersions = (totals / typical + _DISPERSION_PRIOR_COUNT) / (cell_counts + _DISPERSION_PRIOR_COUNT)
        self.dispersions = np.maximum(dispersions, 0.3).astype(np.float32)
        cell_dispersions = self.dispersions[design.firms]
        ratios = np.minimum(ratios / cell_dispersions, 25 * typical)
        scaled = components * (is_used / variances)
        gram, moments = (scaled @ scaled.T).astype(np.float64), (scaled @ ratios).astype(np.float64)
        # The initial values count as a few cells, and multiplicative updates keep the variances positive.
        for _ in range(50):
            self.noise_variances *= (moments + 1e-9) / (gram @ self.noise_variances + 1e-9)
        self.noise_variances[:2] = np.maximum(self.noise_variances[:2], [0.02, 1e-4])
        variances = (self.noise_variances.astype(np.float32) @ components) * cell_dispersions
        return np.asarray(is_used / variances)


class QualityRegression(Regression):
    def __init__(self, design: Design, settings: PolicySettings) -> None:
        totals = np.bincount(design.models, design.quality, design.model_count)
        means = (totals + 0.5) / (np.bincount(design.models, minlength=design.model_count) + 1)
        super().__init__(design, logit(means), 3 if settings.has_grader_scale else 1, settings)

    def linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        means = expit(scores)
        derivatives = np.maximum(means * (1 - means), np.float32(0.01))
        return (self.design.quality - means) / derivatives, 1 / (self.design.counts * derivatives)

    def compute_firm_bases(self, scores: Cells) -> list[Cells]:
        """Besides shifting logits, a grader may stretch them, or shift qualities, which moves extreme logits most."""
        if not self.settings.has_grader_scale:
            return []
        clipped = np.clip(scores, -3, 3)
        return [clipped, np.cosh(clipped) / 2 - 0.5]


class CostRegression(Regression):
    def __init__(self, design: Design, settings: PolicySettings) -> None:
        self._log_costs = np.log(np.maximum(design.costs, np.float32(MIN_COST)))
        cell_counts = np.bincount(design.models, minlength=design.model_count)
        means = np.bincount(design.models, self._log_costs, design.model_count) / np.maximum(cell_counts, 1)
        super().__init__(design, np.where(cell_counts > 0, means, means[cell_counts > 0].max()), 1, settings)

    def linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        residuals = self._log_costs - scores
        if self.iteration_index >= 3:
            # The mean of logarithms converges from any start but is biased; ratios then remove the bias.
            residuals = np.expm1(np.minimum(residuals, 2))
        return residuals, 1 / self.design.counts
