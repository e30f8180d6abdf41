"""Generalized linear mixed models of the cells' mean quality (logit link) and mean cost (log link)."""

from abc import ABC, abstractmethod
from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logit

from fedrouter.numerics.chunked import multiply_rows
from fedrouter.policy.builder.model.cell_kernels import multiply_row_pairs
from fedrouter.policy.builder.model.design import MIN_COST, Design
from fedrouter.policy.builder.model.effects import Cells, RegionEffects, SlopeEffects
from fedrouter.policy.builder.model.firm_effects import FirmEffects
from fedrouter.policy.builder.model.joint_fit import Contributions, JointFit, fit_jointly
from fedrouter.policy.builder.model.linear import LinearEffects
from fedrouter.policy.builder.model.noise import NoiseModel
from fedrouter.policy.builder.model.selection import SelectionModel
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening import (
    MAX_FIRM_COST_RATIO,
    MIN_FIRM_COST_RATIO,
    FittedLevels,
    Screening,
    SourceMeans,
    fit_cost_mixture,
    screen_sources,
)
from fedrouter.policy.builder.screening.discounts import Mixture
from fedrouter.policy.builder.settings import PolicySettings

# Bounds the working response of a cell whose fitted quality is near 0 or 1.
_MIN_DERIVATIVE = 0.05
# The iteration does not resolve scores more finely than this variance.
_MIN_SCORE_VARIANCE = 0.01
_MIN_NOISE_FREEDOM = 5
# Families are sought once, after this iteration at the latest.
_FAMILY_ITERATION = 4
# Conjugate-gradient steps. An iteration needs fewer than a single solution, because the next one continues it.
_MAX_STEP_COUNT, _ITERATION_STEP_COUNT = 15, 8
# With their full precision, two included sources whose cells contradict all others could get those others excluded.
_MAX_SCREENING_PRECISION_FACTOR = 10.0
# Normal logits with mean s and variance v have a mean quality of about expit(s / sqrt(1 + _ATTENUATION * v)).
_ATTENUATION = 0.35
_MAX_LOGIT_STEP, _MAX_LOG_RATIO = 3.5, 1.25


class Regression(ABC):
    """Iteratively reweighted least squares for `score = offset + linear term + region + slopes + firm effect`.

    After `fit`, `residuals` and `weights` are each cell's residual on the scale of the scores and its precision.
    `trend` [K, M] is the part of the regions' scores that is linear in their centers.
    """

    max_noise_variances: tuple[float, float, float]
    # The number of covariates from `_compute_firm_bases` that describe selection, and of the others.
    basis_counts: tuple[int, int]
    joint_fit: JointFit
    weights: Cells
    capped_weights: Cells
    _weights_with_excluded: tuple[Cells, Cells]

    def __init__(
        self,
        design: Design,
        initial_scores: Floats,
        offsets: Cells,
        is_fitted: NDArray[np.bool_] | bool,
        settings: PolicySettings,
        executor: Executor,
    ) -> None:
        self.design, self.settings, self.initial_scores, self._executor = design, settings, initial_scores, executor
        self.regions = RegionEffects(design, initial_scores, settings)
        self.slopes, self.linear = SlopeEffects(design, settings, executor), LinearEffects(design, settings, executor)
        self.firms = FirmEffects(design, *self.basis_counts, settings, executor)
        self.noise = NoiseModel(design, self.max_noise_variances)
        self._offsets, self._is_fitted = offsets + initial_scores.astype(np.float32)[design.models], is_fitted
        self._source_values: Cells = np.zeros_like(design.counts)
        self.sources = SourceMeans(*np.zeros((2, *design.source_counts.shape)))
        self.is_excluded = np.zeros(design.source_counts.shape, bool)
        self.iteration_count, self.min_iteration_count, self.is_converged = 0, 2, False
        self.trend: Floats = np.zeros_like(self.regions.scores)
        self._slope_trend: Floats = np.zeros_like(self.trend)

    def iterate(self) -> None:
        """Update every term once, unless the regions' scores and the spread of the sources have stopped changing."""
        if self.is_converged:
            return
        if self.iteration_count == 0:
            self._update_residuals()
            self._update_weights()
        self.iteration_count += 1
        scores, variance = self.regions.scores + self.trend, self.firms.variances[-1]
        self._update_effects()
        self._extend_slopes()
        self._update_residuals()
        self._update_noise()
        self._update_weights()
        self._update_sources()
        weights = self.design.sample_counts[:-1].sum(axis=1)
        squares = (self.regions.scores + self.trend - scores) ** 2 / (self.regions.variances + _MIN_SCORE_VARIANCE)
        spread_change = abs(np.sqrt(variance) - np.sqrt(self.firms.variances[-1])) / np.sqrt(_MIN_SCORE_VARIANCE)
        self._change = max(np.sqrt(np.average(squares.mean(axis=1), weights=weights)), spread_change)

    def exclude_sources(self, is_excluded: NDArray[np.bool_]) -> None:
        """Set the weights of the sources `is_excluded` [firm_count, M] to 0 until the end of the next iteration."""
        is_stable = (is_excluded != self.is_excluded).sum(axis=0) <= self.design.firm_counts[-1] // 20
        is_settled = self.iteration_count >= self.min_iteration_count and self._change < self.settings.tolerance
        self.is_converged = is_settled and is_stable.all()
        self.is_excluded, is_included = is_excluded, ~is_excluded.ravel()[self.design.firm_models]
        self.weights, self.capped_weights = (values * is_included for values in self._weights_with_excluded)

    def unpool_scores(self, is_selected: NDArray[np.bool_]) -> None:
        """Stop shrinking the scores `is_selected` [K, M], so that their sources' effects do not absorb them."""
        self.is_converged &= bool(self.regions.is_unpooled[is_selected].all())
        self.regions.is_unpooled |= is_selected

    def find_families(self) -> bool:
        """Merge the families of models that deviate from the fit together, and return whether there were any."""
        gradients = [entry.gradients for entry in (*self.slopes.covariances, self.linear.covariance)]
        region_gradients = self.regions.list_gradients(self.joint_fit.posterior)
        return self.design.similarity.merge_families(np.vstack([*gradients, *region_gradients]))

    def compute_levels(self) -> FittedLevels:
        weights = self.design.firm_counts[:-1].sum(axis=1)
        levels = self.initial_scores + np.average(self.regions.scores + self.trend, axis=0, weights=weights)
        return FittedLevels(levels, self._screened_sources, self.is_excluded)

    def get_included_sources(self) -> SourceMeans:
        return SourceMeans(self.sources.means, self.sources.precisions * ~self.is_excluded)

    def estimate_levels(self) -> SourceMeans:
        """Return each source's own estimate of its model's level, relative to the fitted level."""
        return self.firms.remove_constants(self.sources, self.is_excluded)

    def compute_contributions(self) -> Contributions:
        """Return the observations of the region scores plus the source effects."""
        responses = self.residuals + self.regions.values + self._source_values
        indices, weights = self.design.contributions, self.capped_weights
        return Contributions(*(np.bincount(indices, weights * values).astype(np.float64) for values in (1, responses)))

    def fit_shares(self, shares: Floats, max_step_count: int = _MAX_STEP_COUNT) -> JointFit:
        """Solve for the regions, the linear term and the sources, with `shares` of each contribution's weight."""
        design, firms = self.design, self.firms
        contributions = Contributions(*(values * shares for values in self.compute_contributions()))
        # Before the regions have a first fit, their differences would pass for variation within them.
        weights = self.capped_weights * shares[design.contributions] * (self.iteration_count > 1)
        system = self.linear.create_system(self.residuals, weights)
        prior = firms.get_prior()
        return fit_jointly(design, self.regions, prior, contributions, firms.source_effects, system, max_step_count)

    @abstractmethod
    def _linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        """Return each cell's residual on the scale of `scores`, and its sampling variance up to a constant."""

    @abstractmethod
    def _compute_firm_bases(self) -> list[Cells]:
        """Return the covariates on which each firm has a coefficient, besides the constant."""

    def _update_residuals(self) -> None:
        self._shared_scores = self._offsets + self.regions.values + self.slopes.values + self.linear.values
        scores = self._shared_scores + self.firms.covariate_values + self._source_values
        self.residuals, self._sampling_variances = self._linearize(scores)

    def _update_weights(self) -> None:
        variances = self.noise.compute_variances(self._sampling_variances) * self.noise.get_dispersions()
        self.weights = self._is_fitted / variances
        # A firm's cells in one region share an error, so their total weight is capped at its inverse variance.
        shared_variance = max(self.noise.variances[1], self.settings.min_firm_deviation**2)
        factors = 1 / (1 + shared_variance * np.bincount(self.design.contributions, self.weights))
        self.capped_weights = self.weights * factors.astype(np.float32)[self.design.contributions]
        self._weights_with_excluded = self.weights, self.capped_weights

    def _update_sources(self) -> None:
        design, effects = self.design, self.firms.source_effects
        precisions, sums = (design.sum_by_source(self.capped_weights * values) for values in (1, self.residuals))
        self.sources = SourceMeans(effects + sums / np.maximum(precisions, 1e-30), precisions)
        # A source that a wrong majority has given a high dispersion can still contradict that majority.
        max_factors = np.where(self.is_excluded, np.inf, _MAX_SCREENING_PRECISION_FACTOR)
        precisions = precisions * np.clip(self.noise.dispersions / 2, 1, max_factors)
        self._screened_sources = SourceMeans(self.sources.means, precisions)

    def _update_effects(self) -> None:
        firms, regions = self.firms, self.regions
        self.residuals += firms.covariate_values
        # Before the regions have a first fit, the firms would absorb the differences between their topics.
        if self.iteration_count > 1:
            firms.update(self.residuals + self._source_values, self.capped_weights, self._compute_firm_bases())
        self.residuals -= firms.covariate_values
        fit = self.fit_shares(np.ones(len(self.design.contribution_counts)), _ITERATION_STEP_COUNT)
        self.residuals += self.linear.values - self._add_trend(fit.trend_step)
        self.linear.apply_step(fit.linear_step, fit.linear_uncertainty)
        self.residuals -= self.linear.values
        self.residuals += regions.values + self._source_values
        self.joint_fit, firms.source_effects = fit, np.where(self.is_excluded, self.sources.means, fit.source_effects)
        posterior = fit.posterior._replace(variances=fit.posterior.variances + fit.trend_variances)
        regions.update(posterior, fit.precisions, fit.weighted_sums, self.is_excluded)
        self._source_values = firms.source_effects.astype(np.float32).ravel()[self.design.firm_models]
        self.residuals += self.slopes.values - regions.values - self._source_values
        self.slopes.update(self.residuals, self.weights, self.linear.coefficients)
        self.residuals -= self.slopes.values

    def _extend_slopes(self) -> None:
        """Move the share of the regions' differences that the global slopes explain into `trend`, which is not shrunk.

        The share is near 1 if regions are parts of one topic, and near 0 if they are separate topics. It is fitted by
        generalized least squares, with a prior of 0.5 +/- 0.5.
        """
        fit, basis = self.joint_fit, self.design.region_features @ self.slopes.global_slopes.T
        residuals = basis - fit.solver.compute_means(fit.precisions * basis)
        moment = np.vdot(residuals, fit.weighted_sums + fit.precisions * self._slope_trend)
        share = np.clip((moment + 2) / (np.vdot(residuals, fit.precisions * basis) + 4), 0, 1)
        step, self._slope_trend = share * basis - self._slope_trend, share * basis
        self.joint_fit = fit._replace(weighted_sums=fit.weighted_sums - fit.precisions * step)
        self.regions.scores = self.regions.scores - step
        self.regions.values -= self._add_trend(step)

    def _add_trend(self, step: Floats) -> Cells:
        """Add `step` [K, M] to `trend`, and return its value for each cell."""
        cell_steps = step.astype(np.float32).ravel()[self.design.region_models]
        self.trend, self._offsets = self.trend + step, self._offsets + cell_steps
        return cell_steps

    def _update_noise(self) -> None:
        """Differences within a region and model are noise. The cells' common residual is due to shrinkage.

        A cell that is alone has no such difference, and its residual lacks the share that the fit has absorbed.
        """
        indices, weights = self.design.region_models, self.capped_weights
        shares = weights / (np.bincount(indices, weights) + 1e-30).astype(np.float32)[indices]
        means, is_alone = np.bincount(indices, shares * self.residuals).astype(np.float32)[indices], shares == 1
        leverages = np.where(is_alone, weights * self.regions.variances.astype(np.float32).ravel()[indices], shares)
        parameter_count = self.slopes.parameter_count + self.linear.parameter_count + self.firms.parameter_count
        absorbed_share = min(parameter_count / len(shares), 0.5)
        freedoms = np.maximum(1 - leverages, 0) * self._is_fitted * (1 - absorbed_share)
        # Such cells show only an upper limit of the noise, so they are used only if there are too few others.
        if freedoms @ ~is_alone >= _MIN_NOISE_FREEDOM:
            self.noise.update(self.residuals - means, self._sampling_variances, freedoms * ~is_alone)
        else:
            self.noise.update_scale(self.residuals - means * ~is_alone, self._sampling_variances, freedoms)


class QualityRegression(Regression):
    # Independent scores in 0 to 1 have at most the variance of binary ones, a factor of 1.
    max_noise_variances = (1.5, 0.1, np.inf)
    basis_counts = (1, 2)

    def __init__(self, design: Design, settings: PolicySettings, executor: Executor) -> None:
        selection = executor.submit(SelectionModel, design)
        sums = np.array([np.bincount(design.models, values, design.model_count) for values in (design.quality, None)])
        # An untried model starts from its family.
        totals, counts = np.where(sums[1] > 0, sums, sums @ design.similarity.kernels[0])
        super().__init__(design, logit((totals + 0.5) / (counts + 1)), design.quality_offsets, True, settings, executor)
        self._selection = selection.result()

    def _linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        means = expit(scores / np.sqrt(1 + _ATTENUATION * self.slopes.query_variances))
        errors = self.design.quality - means
        # Far from the fit, a full Newton step would overshoot and oscillate. Shortening it keeps the solution.
        derivatives = np.maximum(means * (1 - means), np.maximum(np.abs(errors) / _MAX_LOGIT_STEP, _MIN_DERIVATIVE))
        return errors / derivatives, 1 / (self.design.counts * derivatives)

    def _compute_firm_bases(self) -> list[Cells]:
        """Besides shifting logits, a grader may stretch them, or shift qualities, which moves extreme logits most."""
        clipped = np.clip(self._shared_scores, -3, 3) * self.settings.has_grader_scale
        return [self._update_selection_shifts() * self.settings.has_selection_term, clipped, np.cosh(clipped) / 2 - 0.5]

    def _update_selection_shifts(self) -> Cells:
        design = self.design
        shares = design.firm_counts[-1] / design.firm_counts[-1].sum()
        model_scores = self.regions.scores + self.trend
        region_scores = model_scores @ shares
        slopes = np.einsum("gmf,m->gf", self.slopes.slopes, shares).astype(np.float32)[design.region_groups]
        scores = region_scores.astype(np.float32)[design.centroid_regions]
        rows, coefficients = np.arange(len(scores)), (self.linear.coefficients @ shares).astype(np.float32)
        scores += multiply_row_pairs(design.centroid_features, rows, slopes, design.centroid_regions, self._executor)
        scores += multiply_rows(design.centroid_coordinates, coefficients, self._executor)
        # Selection biases a model in proportion to how much its quality depends on difficulty.
        centered = region_scores - region_scores.mean()
        loadings = ((centered @ model_scores + 1) / (centered @ centered + 1)).astype(np.float32)
        return np.asarray(self._selection.update_shifts(scores) * loadings[design.models])


class CostRegression(Regression):
    """A cost of 0 says nothing about a price."""

    max_noise_variances = (20.0, 0.5, np.inf)
    basis_counts = (0, 0)

    def __init__(self, design: Design, settings: PolicySettings, executor: Executor) -> None:
        self._log_costs, is_paid = np.log(np.maximum(design.costs, np.float32(MIN_COST))), design.costs > MIN_COST
        totals, counts = (
            np.bincount(design.models, is_paid * values, design.model_count) for values in (self._log_costs, 1)
        )
        means = np.where(counts > 0, totals / np.maximum(counts, 1), np.log(MIN_COST))
        super().__init__(design, means, design.cost_offsets, is_paid, settings, executor)

    def _linearize(self, scores: Cells) -> tuple[Cells, Cells]:
        # A mean of logarithms is too low and a mean of ratios is not. Far from the fit, only the former converges.
        log_ratios = self._log_costs - scores - self.slopes.query_variances / 2
        bounded = np.clip(log_ratios, -_MAX_LOG_RATIO, _MAX_LOG_RATIO)
        return np.expm1(bounded) + (log_ratios - bounded), 1 / self.design.counts

    def _compute_firm_bases(self) -> list[Cells]:
        return []


def fit_regressions(quality: Regression, cost: Regression, list_prices: Floats, executor: Executor) -> Screening:
    """Iterate both regressions to convergence. Every source is screened again after each iteration."""
    has_families = False

    def iterate_cost() -> Mixture | None:
        cost.iterate()
        return fit_cost_mixture(cost.compute_levels().sources)

    for iteration in range(quality.settings.max_iteration_count):
        if not cost.is_converged:
            cost_mixture = executor.submit(iterate_cost)
        quality.iterate()
        levels = quality.compute_levels()
        levels = levels._replace(sources=quality.firms.remove_constants(levels.sources, levels.is_excluded))
        mixture = cost_mixture.result()
        screening = screen_sources(quality.design, levels, cost.compute_levels(), mixture, list_prices)
        # A firm with another unit or only discounts is used just for a model that no other firm has costs of.
        ratios = np.exp(screening.firm_cost_errors)
        has_other_unit = (ratios < MIN_FIRM_COST_RATIO) | (ratios > MAX_FIRM_COST_RATIO)
        is_replaceable = ((cost.sources.precisions > 0) & ~has_other_unit).any(axis=0)
        quality.exclude_sources(screening.quality_errors != 0)
        quality.unpool_scores(screening.is_specialty)
        cost.unpool_scores(screening.is_cost_specialty)
        cost.exclude_sources((screening.source_cost_errors != 0) | (has_other_unit & is_replaceable))
        if not has_families and (quality.is_converged or iteration >= _FAMILY_ITERATION):
            has_families = True
            if quality.find_families():
                quality.min_iteration_count, quality.is_converged = quality.iteration_count + 3, False
        if quality.is_converged and cost.is_converged:
            break
    # Such a model's costs are converted from a smaller unit. Low costs may be discounts that do not apply to it.
    errors = np.ma.masked_array(
        screening.firm_cost_errors * (ratios > MAX_FIRM_COST_RATIO) * ~is_replaceable, cost.sources.precisions == 0
    )
    cost.initial_scores = cost.initial_scores - errors.min(axis=0).filled(0)
    return screening
