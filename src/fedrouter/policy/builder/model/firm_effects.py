"""The regression's term for each firm: its grader, the selection of its rows, and how well each model serves it."""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.effects import ROOT_VARIANCE, Cells
from fedrouter.policy.builder.model.joint_fit import SourcePrior
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening import SourceMeans
from fedrouter.policy.builder.settings import PolicySettings

_SELECTION_VARIANCE, _SOURCE_PRIOR_VARIANCE = 0.1, 0.02
# A stretch near -1 would cancel the scores that a firm helps to fit, and backfitting would diverge.
_MAX_COEFFICIENT = 0.7


class FirmEffects:
    """Per firm: a constant, a coefficient on each selection covariate, on each grader covariate, and on each model.

    All have Student t priors, under which one extreme firm does not move the others.
    """

    def __init__(self, design: Design, selection_count: int, grader_count: int, settings: PolicySettings) -> None:
        basis_count, shape = 1 + selection_count + grader_count, (design.firm_count, design.model_count)
        self._design, self._settings = design, settings
        self._basis_count, self._selection_count = basis_count, selection_count
        self._order = np.argsort(design.firm_models, kind="stable")
        sorted_firm_models = design.firm_models[self._order]
        self._run_starts = np.flatnonzero(np.diff(sorted_firm_models, prepend=-1))
        self._run_firm_models = np.divmod(sorted_firm_models[self._run_starts], design.model_count)
        firm_starts = np.searchsorted(sorted_firm_models, np.arange(design.firm_count + 1) * design.model_count)
        self._firm_rows = [slice(*bounds) for bounds in pairwise(firm_starts.tolist())]
        # The variance of the sources starts wide, so that the regions do not absorb a source's wrong level.
        self.variances = np.concatenate([[0.1], np.full(basis_count - 1, 1e-3), np.full(design.model_count, 1.0)])
        self._scales = np.ones((design.firm_count, len(self.variances)))
        # A source's effect is the sum of its firm's constant and its firm's coefficient on its model.
        self.source_effects: Floats = np.zeros(shape)
        self.parameter_count = 0.0
        self.covariate_values: Cells = np.zeros_like(design.counts)

    def get_prior(self) -> SourcePrior:
        variances = self.variances * self._scales
        return SourcePrior(variances[:, 0], variances[:, self._basis_count :])

    def remove_constants(self, sources: SourceMeans, is_excluded: NDArray[np.bool_]) -> SourceMeans:
        """Subtract from each source's mean its firm's constant, as the firm's other included sources estimate it."""
        prior = self.get_prior()
        weights = ~is_excluded * sources.precisions / (1 + sources.precisions * prior.source_variances)
        sums, totals = (values.sum(axis=1, keepdims=True) - values for values in (weights * sources.means, weights))
        totals += 1 / prior.firm_variances[:, None]
        variance = self.variances[-1] / (1 - 2 / self._settings.firm_freedom)
        precisions = sources.precisions / (1 + sources.precisions * (variance + 1 / totals))
        return SourceMeans(sources.means - sums / totals, precisions)

    def update(self, residuals: Cells, weights: Cells, bases: list[Cells]) -> None:
        """Refit the covariates' coefficients and all prior variances, to `residuals` that include the firms' term.

        The source effects and the means over firms are integrated out; `joint_fit` then fits them with the regions.
        """
        design, basis_count = self._design, self._basis_count
        grams, moments = self._compute_normal_equations(residuals, weights, bases)
        prior_variances = self.variances * self._scales
        posteriors = np.linalg.inv(grams + np.eye(len(self.variances)) / prior_variances[:, None, :])
        gains, own = posteriors @ grams, np.einsum("fij,fj->fi", posteriors, moments)
        mean_precisions = np.full(len(self.variances), 1 / ROOT_VARIANCE)
        mean_precisions[:basis_count] = 1e12
        mean_precisions[1 : 1 + self._selection_count] = 1 / _SELECTION_VARIANCE
        mean_covariance = np.linalg.inv((gains / prior_variances[:, :, None]).sum(axis=0) + np.diag(mean_precisions))
        means = mean_covariance @ (own / prior_variances).sum(axis=0)
        coefficients = own - gains @ means
        variances = np.einsum("fii->fi", posteriors) + np.einsum("fij,fij->fi", gains @ mean_covariance, gains)
        self._update_variances(coefficients**2, np.minimum(variances / prior_variances, 1))
        self.covariate_values = np.zeros_like(design.counts)
        for index, basis in enumerate(bases, 1):
            # Any other mean over firms belongs to the regions' scores.
            deviations = np.clip(coefficients[:, index], -_MAX_COEFFICIENT, _MAX_COEFFICIENT)
            deviations += means[index] - deviations.mean()
            self.covariate_values += deviations.astype(np.float32)[design.firms] * basis

    def _compute_normal_equations(self, residuals: Cells, weights: Cells, bases: list[Cells]) -> tuple[Floats, Floats]:
        design, basis_count = self._design, self._basis_count
        size, covariates = len(self.variances), slice(1, basis_count)
        # Rows: the constant, the bases and the residuals. Cells are sorted by firm and model.
        values = np.stack([np.ones_like(weights), *(entry[self._order] for entry in (*bases, residuals))])
        weighted = values * weights[self._order]
        sums = np.zeros((design.firm_count, design.model_count, len(values)))
        sums[self._run_firm_models] = np.add.reduceat(weighted, self._run_starts, axis=1, dtype=np.float64).T
        grams, moments = np.zeros((design.firm_count, size, size)), np.zeros((design.firm_count, size))
        grams[:, basis_count:, :basis_count], moments[:, basis_count:] = sums[:, :, :-1], sums[:, :, -1]
        grams[:, :basis_count, basis_count:] = sums[:, :, :-1].transpose(0, 2, 1)
        grams[:, 0, :basis_count] = grams[:, :basis_count, 0] = sums[:, :, :-1].sum(axis=1)
        moments[:, 0] = sums[:, :, -1].sum(axis=1)
        products = np.stack([weighted[covariates, rows] @ values[1:, rows].T for rows in self._firm_rows])
        grams[:, covariates, covariates], moments[:, covariates] = products[:, :, :-1], products[:, :, -1]
        diagonal = np.arange(basis_count, size)
        grams[:, diagonal, diagonal] = grams[:, 0, basis_count:]
        return grams, moments

    def _update_variances(self, squares: Floats, uncertainty_ratios: Floats) -> None:
        """`uncertainty_ratios` are posterior over prior variances; 1 minus each is an effective observation count."""
        models, freedom = slice(self._basis_count, None), self._settings.firm_freedom
        expected_squares = squares / self.variances + uncertainty_ratios * self._scales
        self._scales = (freedom + expected_squares) / (freedom + 1)
        scatter, counts = (squares / self._scales).sum(axis=0), (1 - uncertainty_ratios).sum(axis=0)
        self.parameter_count = float(counts.sum())
        scatter[models], counts[models] = scatter[models].sum(), counts[models].sum()
        # One pseudo-observation keeps a variance that the data do not determine, but not at its wide start.
        self.variances[models] = np.minimum(self.variances[models], _SOURCE_PRIOR_VARIANCE)
        self.variances = np.maximum((scatter + self.variances) / (counts + 1), 1e-5)
        self.variances[models] = np.maximum(self.variances[models], self._settings.min_firm_deviation**2)
