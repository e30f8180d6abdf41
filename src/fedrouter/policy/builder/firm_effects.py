"""The regression's term for each firm: its grader, the selection of its rows, and how well each model serves it."""

from itertools import pairwise

import numpy as np

from fedrouter.policy.builder.design import Design
from fedrouter.policy.builder.effects import ROOT_VARIANCE, Cells, sum_cells
from fedrouter.policy.builder.shrinkage import Floats

_SELECTION_VARIANCE = 0.1
# A stretch near -1 would cancel the scores that a firm helps to fit, and backfitting would diverge.
_MAX_COEFFICIENT = 0.7
# Degrees of freedom of the Student t prior on firm effects, under which one extreme firm does not move the others.
_FIRM_FREEDOM = 5.0


class FirmEffects:
    """Per firm: a constant, a coefficient on each selection covariate, on each grader covariate, and on each model.

    `biases` [C] are the standard deviations of errors that a firm's cells of one model share. They widen the prior
    of that firm's effect on that model, so those cells say little about the model's level.
    """

    def __init__(self, design: Design, selection_count: int, grader_count: int, biases: Cells) -> None:
        basis_count, shape = 1 + selection_count + grader_count, (design.firm_count, design.model_count)
        self._design, self._basis_count, self._selection_count = design, basis_count, selection_count
        bias_sums, counts = (sum_cells(design.firm_models, design.counts * values, *shape) for values in (biases, 1))
        self._bias_variances = np.pad((bias_sums / np.maximum(counts, 1e-9)) ** 2, ((0, 0), (basis_count, 0)))
        self._order = np.argsort(design.firm_models, kind="stable")
        sorted_firm_models = design.firm_models[self._order]
        self._run_starts = np.flatnonzero(np.diff(sorted_firm_models, prepend=-1))
        self._run_firm_models = np.divmod(sorted_firm_models[self._run_starts], design.model_count)
        firm_starts = np.searchsorted(sorted_firm_models, np.arange(design.firm_count + 1) * design.model_count)
        self._firm_rows = [slice(*bounds) for bounds in pairwise(firm_starts.tolist())]
        self.variances = np.concatenate([[0.1], np.full(basis_count - 1, 0.01), np.full(design.model_count, 0.01)])
        self._scales = np.ones((design.firm_count, len(self.variances)))
        # Of each firm's effect on each model, given its other coefficients.
        self.model_variances: Floats = np.zeros((design.firm_count, design.model_count))
        self.coefficients, self.means = np.zeros_like(self._scales), np.zeros_like(self.variances)
        self.parameter_count = 0.0
        self.values: Cells = np.zeros_like(design.counts)

    def update(self, residuals: Cells, weights: Cells, bases: list[Cells]) -> None:
        """Refit jointly with the means over firms of the per-model effects and of the selection coefficients.

        A grader's offset is confounded with the models that the firm tried, so alternating updates converge slowly.
        The per-model means stay in the residuals for the regions to absorb.
        """
        design, basis_count = self._design, self._basis_count
        grams, moments = self._compute_normal_equations(residuals, weights, bases)
        prior_variances = self.variances * self._scales + self._bias_variances
        posteriors = np.linalg.inv(grams + np.eye(len(self.variances)) / prior_variances[:, None, :])
        gains, own = posteriors @ grams, np.einsum("fij,fj->fi", posteriors, moments)
        mean_precisions = np.full(len(self.variances), 1 / ROOT_VARIANCE)
        mean_precisions[:basis_count] = 1e12
        mean_precisions[1 : 1 + self._selection_count] = 1 / _SELECTION_VARIANCE
        mean_gram = (gains / prior_variances[:, :, None]).sum(axis=0) + np.diag(mean_precisions)
        self.means = np.linalg.solve(mean_gram, (own / prior_variances).sum(axis=0))
        self.coefficients = own - gains @ self.means
        models = slice(basis_count, None)
        self.model_variances = 1 / (np.einsum("fii->fi", grams) + 1 / prior_variances)[:, models]
        # The variances are fitted to the part of each coefficient that is not attributed to bias.
        shares = 1 - self._bias_variances / prior_variances
        explained_ratios = 1 - np.einsum("fii->fi", posteriors) / prior_variances
        self._update_variances(shares * self.coefficients, 1 - shares * explained_ratios)
        coefficients = self.coefficients.astype(np.float32)
        self.values = (coefficients[:, basis_count:] + coefficients[:, :1]).ravel()[design.firm_models]
        for index, basis in enumerate(bases, 1):
            # Any other mean over firms belongs to the regions' scores.
            deviations = np.clip(coefficients[:, index], -_MAX_COEFFICIENT, _MAX_COEFFICIENT)
            self.values += (deviations + np.float32(self.means[index] - deviations.mean()))[design.firms] * basis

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

    def _update_variances(self, coefficients: Floats, uncertainty_ratios: Floats) -> None:
        """`uncertainty_ratios` are posterior over prior variances; 1 minus each is an effective observation count."""
        squares = coefficients**2
        scatter, counts = (squares / self._scales).sum(axis=0), (1 - uncertainty_ratios).sum(axis=0)
        self.parameter_count, models = float(counts.sum()), slice(self._basis_count, None)
        scatter[models], counts[models] = scatter[models].sum(), counts[models].sum()
        self.variances = np.maximum((scatter + self.variances) / (counts + 1), 1e-5)
        expected_squares = squares / self.variances + uncertainty_ratios * self._scales
        self._scales = (_FIRM_FREEDOM + expected_squares) / (_FIRM_FREEDOM + 1)
