"""Generalized linear mixed models of the cells' mean quality (logit link) and mean cost (log link)."""

from abc import ABC, abstractmethod

import numpy as np
from scipy.special import expit, logit

from fedrouter.policy.builder.design import Design
from fedrouter.policy.builder.effects import Cells, RegionEffects, SlopeEffects
from fedrouter.policy.builder.firm_effects import FirmEffects
from fedrouter.policy.builder.routed_rows import RoutingShifts
from fedrouter.policy.builder.screening import find_cost_errors, find_inverted_firms
from fedrouter.policy.builder.selection import compute_selection_shifts
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.builder.shrinkage import Floats

# The first iterations keep the initial noise variances, under which no firm outweighs the others by its size.
_SCREENING_ITERATION = 2
# A firm's own residual variance gets half the weight once it has this many cells.
_DISPERSION_PRIOR_COUNT = 50
# Bounds the working response of a cell whose fitted quality is near 0 or 1.
_MIN_DERIVATIVE = 0.05
_MIN_DISPERSION = 0.5
_MAX_SQUARED_RESIDUAL = 25
_MIN_NOISE_VARIANCES = (0.02, 1e-4, 0.0)
# At most one contribution per firm and model exceeds this leverage, so joint steps do not add up and overshoot.
_MIN_JOINT_LEVERAGE = 0.5
_MIN_UNABSORBED_SHARE = 0.02


class Regression(ABC):
    """Iteratively reweighted backfitting of `score = region effect + slopes . features + firm effect`."""

    max_noise_variances: tuple[float, float, float]
    # The number of covariates from `_compute_firm_bases` that describe selection, and of the others.
    basis_counts: tuple[int, int]

    def __init__(self, design: Design, initial_scores: Floats, shifts: RoutingShifts, settings: PolicySettings) -> None:
        self.design, self.settings = design, settings
        self.regions = RegionEffects(design, initial_scores, settings)
        self.slopes = SlopeEffects(design, settings)
        self._routing_bases: list[Cells] = [*shifts] if settings.has_routing_terms else []
        selection_count, grader_count = self.basis_counts
        biases = settings.routing_deviation * shifts.advantages
        self.firms = FirmEffects(design, len(self._routing_bases) + selection_count, grader_count, biases)
        # Variance of a cell's score: per unit of sampling variance, constant, and per unit of mixture distance.
        self.noise_variances = np.array([0.5, 0.05, 0.5 * settings.has_mixture_variance])
        self._leverages: Cells = np.zeros_like(design.counts)
        self._weights: Cells = np.zeros_like(design.counts)
        self._iteration_index = 0

    def fit(self) -> None:
        for self._iteration_index in range(self.settings.iteration_count):  # noqa: B020
            shared_scores = self.regions.values + self.slopes.values
            if self._iteration_index == _SCREENING_ITERATION:
                self._screen_firms(shared_scores)
            if self._iteration_index > _SCREENING_ITERATION + 1:
                self.regions.update_outlier_variances()
            self._update_effects(shared_scores)

    def compute_residuals(self) -> tuple[Cells, Cells]:
        """Return each cell's residual under the fitted model, and its precision."""
        return self._linearize(self.regions.values + self.slopes.values + self.firms.values)[0], self._weights

    @abstractmethod
    def _linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        """Return each cell's residual on the scale of `scores`, and its sampling variance up to a constant."""

    @abstractmethod
    def _screen_firms(self, shared_scores: Cells) -> None:
        """Find the firms that contradict `shared_scores`, and contain them."""

    @abstractmethod
    def _compute_firm_bases(self, shared_scores: Cells) -> list[Cells]:
        """Return the covariates on which each firm has a coefficient, besides the constant and the routing shifts."""

    def _update_effects(self, shared_scores: Cells) -> None:
        design, settings = self.design, self.settings
        residuals, sampling_variances = self._linearize(shared_scores + self.firms.values)
        weights = self._weights = self._compute_weights(residuals, sampling_variances)
        if settings.has_firm_effects:
            residuals += self.firms.values
            # Before the regions have converged, these coefficients would absorb differences between topics.
            routing_bases = [basis * (self._iteration_index >= _SCREENING_ITERATION) for basis in self._routing_bases]
            self.firms.update(residuals, weights, routing_bases + self._compute_firm_bases(shared_scores))
            residuals -= self.firms.values
        # A firm's cells in one region share an error, so their total weight is capped at its inverse variance.
        shared_variance = max(self.noise_variances[1], settings.min_firm_deviation**2)
        totals = np.bincount(design.contributions, weights).astype(np.float64)
        shares = self._compute_unabsorbed_shares(totals)
        capped_weights = weights * (shares / (1 + shared_variance * totals)).astype(np.float32)[design.contributions]
        # The per-model means over firms belong to the regions in full, so they are not rescaled.
        deviations = residuals - self.firms.means[-design.model_count :].astype(np.float32)[design.models]
        residuals += self.regions.values
        corrections = deviations * (1 / shares - 1).astype(np.float32)[design.contributions]
        self.regions.update(residuals + corrections, capped_weights)
        residuals += self.slopes.values - self.regions.values
        self.slopes.update(residuals, weights)
        if settings.has_leverage_correction:
            self._leverages = capped_weights * self.regions.variances.astype(np.float32).ravel()[design.region_models]
            self._leverages += (self.slopes.parameter_count + self.firms.parameter_count) / len(weights)

    def _compute_unabsorbed_shares(self, totals: Floats) -> Floats:
        """Return, per contribution of weight `totals`, the share of a change in its score that stays in its residual.

        If a firm tried a model mostly in one region, its effect on that model absorbs the rest, and backfitting
        barely moves. Dividing the residual and multiplying the weight by this share updates both terms jointly.
        """
        leverages = totals * self.firms.model_variances.ravel()[self.design.contribution_firm_models]
        is_joint = (leverages > _MIN_JOINT_LEVERAGE) & (self._iteration_index >= self.settings.first_joint_iteration)
        return np.where(is_joint, np.maximum(1 - leverages, _MIN_UNABSORBED_SHARE), 1)

    def _compute_weights(self, residuals: Cells, sampling_variances: Cells) -> Cells:
        """Refit the noise variances to the squared residuals, and return each cell's precision."""
        design = self.design
        components = np.stack([sampling_variances, np.ones_like(residuals), design.mixture_distances])
        weights = design.is_fitted / (self.noise_variances.astype(np.float32) @ components)
        if self._iteration_index <= _SCREENING_ITERATION:
            return np.asarray(weights)
        # A residual is smaller than the noise by the share that the fit has absorbed.
        shares = np.maximum(1 - self._leverages, np.float32(0.05)) * design.is_fitted
        ratios = residuals**2 * weights
        totals, counts = (np.bincount(design.firms, values, design.firm_count) for values in (ratios, shares))
        has_cells = counts > 0
        typical_ratio = max(float(np.median(totals[has_cells] / counts[has_cells])), 1e-6)
        dispersions = (totals / typical_ratio + _DISPERSION_PRIOR_COUNT) / (counts + _DISPERSION_PRIOR_COUNT)
        cell_dispersions = np.maximum(dispersions, _MIN_DISPERSION).astype(np.float32)[design.firms]
        ratios = np.minimum(ratios / cell_dispersions, _MAX_SQUARED_RESIDUAL * typical_ratio)
        scaled = components * weights
        gram, moments = ((scaled * shares) @ scaled.T).astype(np.float64), scaled @ ratios
        # Multiplicative updates solve the least-squares problem with nonnegative variances.
        for _ in range(50):
            self.noise_variances *= moments / (gram @ self.noise_variances + 1e-20)
        # Only cells that share a region and model tell noise from region effects. Without any, noise would absorb both.
        replicate_share = 1 - np.count_nonzero(self.regions.precisions) / np.count_nonzero(design.is_fitted)
        limits = np.multiply(self.max_noise_variances, (1, replicate_share, 1))
        self.noise_variances = np.maximum(np.minimum(self.noise_variances, limits), _MIN_NOISE_VARIANCES)
        variances = (self.noise_variances.astype(np.float32) @ components) * cell_dispersions
        return np.asarray(design.is_fitted / variances)


class QualityRegression(Regression):
    """A firm with inverted scores has them reversed, and `is_inverted` set."""

    # Independent scores in 0 to 1 have at most the variance of binary ones, a factor of 1.
    max_noise_variances = (1.5, 0.1, np.inf)
    basis_counts = (1, 2)

    def __init__(self, design: Design, shifts: RoutingShifts, settings: PolicySettings) -> None:
        totals = np.bincount(design.models, design.quality, design.model_count)
        means = (totals + 0.5) / (np.bincount(design.models, minlength=design.model_count) + 1)
        super().__init__(design, logit(means), shifts, settings)
        self.is_inverted = np.zeros(design.firm_count, bool)
        self._quality = design.quality
        self._selection_shifts: Cells = np.zeros_like(design.counts)

    def _linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        means = expit(scores)
        derivatives = np.maximum(means * (1 - means), np.float32(_MIN_DERIVATIVE))
        return (self._quality - means) / derivatives, 1 / (self.design.counts * derivatives)

    def _screen_firms(self, shared_scores: Cells) -> None:
        design = self.design
        shares = np.bincount(design.models, minlength=design.model_count) / len(design.models)
        region_scores = self.regions.scores @ shares
        slopes = np.einsum("gmf,m->gf", self.slopes.slopes, shares).astype(np.float32)[design.region_groups]
        common_scores = region_scores.astype(np.float32)[design.centroid_regions]
        common_scores += np.einsum("nf,nf->n", design.centroid_features, slopes[design.centroid_regions])
        self.is_inverted = find_inverted_firms(design, expit(shared_scores), common_scores[design.centroids])
        is_reversed = self.is_inverted[design.firms]
        self._quality = np.where(is_reversed, 1 - design.quality, design.quality)
        self.firms.values[is_reversed] = 0
        if self.settings.has_selection_term:
            # Selection biases a model in proportion to how much its quality depends on difficulty.
            centered = region_scores - region_scores.mean()
            loadings = ((centered @ self.regions.scores + 1) / (centered @ centered + 1)).astype(np.float32)
            self._selection_shifts = compute_selection_shifts(design, common_scores) * loadings[design.models]

    def _compute_firm_bases(self, shared_scores: Cells) -> list[Cells]:
        """Besides shifting logits, a grader may stretch them, or shift qualities, which moves extreme logits most."""
        clipped = np.clip(shared_scores, -3, 3) * self.settings.has_grader_scale
        return [self._selection_shifts, clipped, np.cosh(clipped) / 2 - 0.5]


class CostRegression(Regression):
    """A firm's costs in another unit are rescaled: `cost_errors` [firm_count, M] are the log ratios removed."""

    max_noise_variances = (20.0, 0.5, np.inf)
    basis_counts = (0, 0)

    def __init__(self, design: Design, shifts: RoutingShifts, settings: PolicySettings) -> None:
        super().__init__(design, np.log(design.median_costs), shifts, settings)
        min_costs = (1e-3 * design.median_costs).astype(np.float32)
        self._log_costs = np.log(np.maximum(design.costs, min_costs[design.models]))
        self.cost_errors: Floats = np.zeros((design.firm_count, design.model_count))

    def _linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        residuals = self._log_costs - scores
        if self._iteration_index > _SCREENING_ITERATION + 1:
            # A mean of logarithms converges from any start but is too low; a mean of ratios then removes the bias.
            residuals = np.expm1(np.minimum(residuals, 2))
        return residuals, 1 / self.design.counts

    def _screen_firms(self, shared_scores: Cells) -> None:
        self.cost_errors = find_cost_errors(self.design, self._log_costs - shared_scores)
        self._log_costs -= self.cost_errors.astype(np.float32).ravel()[self.design.firm_models]

    def _compute_firm_bases(self, shared_scores: Cells) -> list[Cells]:
        return []
