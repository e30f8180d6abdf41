"""The regression's term for each firm: its grader, the selection of its rows, and how well each model serves it."""

from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.grouping import rank_keys
from fedrouter.policy.builder.model.cell_kernels import sum_normal_equations
from fedrouter.policy.builder.model.design import Design, sum_cells
from fedrouter.policy.builder.model.effects import ROOT_VARIANCE, Cells
from fedrouter.policy.builder.model.joint_fit import SourcePrior
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.model.similarity import MAX_BLOCK_SIZE, Deviations, ModelCovariance
from fedrouter.policy.builder.screening import SourceMeans
from fedrouter.policy.builder.settings import PolicySettings

_SELECTION_VARIANCE, _SOURCE_PRIOR_VARIANCE = 0.1, 0.02
# A stretch near -1 would cancel the scores that a firm helps to fit, and backfitting would diverge.
_MAX_COEFFICIENT = 0.7
_COVARIANCE_ITERATION_COUNT, _COVARIANCE_PRIOR_COUNT = 8, 5.0


class FirmEffects:
    """Per firm: a constant, a coefficient on each selection covariate, on each grader covariate, and on each model.

    All have Student t priors, under which one extreme firm does not move the others.
    """

    def __init__(
        self, design: Design, selection_count: int, grader_count: int, settings: PolicySettings, executor: Executor
    ) -> None:
        basis_count, shape = 1 + selection_count + grader_count, (design.firm_count, design.model_count)
        self._design, self._settings, self._executor = design, settings, executor
        self._basis_count, self._selection_count = basis_count, selection_count
        # In a large pool, a firm has tried few of the models.
        self._sources, self._cell_sources = np.flatnonzero(design.sum_by_source(None)), rank_keys(design.firm_models)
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

    def fit_covariance(self, sources: SourceMeans) -> Floats:
        """Return the covariance [M, M] of a firm's source effects, with which a blend predicts an untried model."""
        similarity, variances = self._design.similarity, self.variances
        covariance = ModelCovariance(similarity, variances[0], variances[-1], _COVARIANCE_PRIOR_COUNT)
        models = np.argsort(-sources.precisions, axis=1, kind="stable")[:, :MAX_BLOCK_SIZE]
        means, precisions = (np.take_along_axis(values, models, axis=1) for values in sources)
        pairs, size = (models[:, :, None], models[:, None]), self._design.model_count
        information = precisions[:, :, None] * np.eye(models.shape[1])
        for _ in range(_COVARIANCE_ITERATION_COUNT):
            parts = np.linalg.solve(np.eye(models.shape[1]) + information @ covariance.matrix[pairs], information)
            gradients = np.zeros_like(sources.means)
            np.put_along_axis(gradients, models, (parts @ means[:, :, None])[:, :, 0], axis=1)
            total = sum_cells((pairs[0] * size + pairs[1]).ravel(), parts.ravel(), size, size)
            # Each model's fitted level has taken up the information of one firm.
            covariance.update(Deviations(gradients, total * (1 - 1 / len(models))))
        return covariance.matrix

    def update(self, residuals: Cells, weights: Cells, bases: list[Cells]) -> None:
        """Refit the covariates' coefficients and all prior variances, to `residuals` that include the firms' term.

        The source effects and the means over firms are integrated out; `joint_fit` then fits them with the regions.
        """
        design, basis_count = self._design, self._basis_count
        grams, couplings, precisions, moments = self._compute_normal_equations(residuals, weights, bases)
        prior_variances = self.variances * self._scales
        # A firm's posterior covariance is `diag(conditionals) + responses @ factors.mT`, of rank `basis_count`.
        conditionals = 1 / (precisions + 1 / prior_variances[:, basis_count:])
        absorbed, identity = conditionals[:, :, None] * couplings, np.eye(basis_count)
        factors = np.concatenate([np.broadcast_to(identity, grams.shape), -absorbed], axis=1)
        responses = factors @ np.linalg.inv(
            grams + identity / prior_variances[:, None, :basis_count] - couplings.mT @ absorbed
        )
        conditionals = np.pad(conditionals, ((0, 0), (basis_count, 0)))
        own = conditionals * moments + (responses @ (factors.mT @ moments[:, :, None]))[:, :, 0]
        # The means over firms lower its coefficients by `(diag(gains) - responses @ scaled.mT) @ means`.
        gains, scaled = 1 - conditionals / prior_variances, factors / prior_variances[:, :, None]
        mean_precisions = np.full(len(self.variances), 1 / ROOT_VARIANCE)
        mean_precisions[:basis_count] = 1e12
        mean_precisions[1 : 1 + self._selection_count] = 1 / _SELECTION_VARIANCE
        information = np.diag((gains / prior_variances).sum(axis=0) + mean_precisions)
        information -= np.tensordot(responses / prior_variances[:, :, None], scaled, ((0, 2), (0, 2)))
        mean_covariance = np.linalg.inv(information)
        means = mean_covariance @ (own / prior_variances).sum(axis=0)
        coefficients = own - gains * means + (responses @ (means @ scaled)[:, :, None])[:, :, 0]
        products = np.tensordot(scaled, mean_covariance, (1, 0)).mT
        terms = factors - 2 * gains[:, :, None] * products + responses @ (scaled.mT @ products)
        variances = conditionals + gains**2 * mean_covariance.diagonal() + np.einsum("fib,fib->fi", responses, terms)
        self._update_variances(coefficients**2, np.minimum(variances / prior_variances, 1))
        self.covariate_values = np.zeros_like(design.counts)
        for index, basis in enumerate(bases, 1):
            # Any other mean over firms belongs to the regions' scores.
            deviations = np.clip(coefficients[:, index], -_MAX_COEFFICIENT, _MAX_COEFFICIENT)
            deviations += means[index] - deviations.mean()
            self.covariate_values += deviations.astype(np.float32)[design.firms] * basis

    def _compute_normal_equations(self, residuals: Cells, weights: Cells, bases: list[Cells]) -> tuple[Floats, ...]:
        """Return each firm's Gram matrix as its parts [b, b], [M, b] and the diagonal [M], and its moments [b + M]."""
        design, features = self._design, np.column_stack([np.ones_like(weights), *bases])
        sums = sum_normal_equations(
            features,
            np.arange(len(features)),
            residuals,
            weights,
            self._cell_sources,
            len(self._sources),
            self._executor,
        )
        grams, moments = (np.zeros((*design.source_counts.shape, *values.shape[1:])) for values in sums)
        sources = np.divmod(self._sources, design.model_count)
        grams[sources], moments[sources] = sums
        return grams.sum(axis=1), grams[:, :, 0], grams[:, :, 0, 0], np.hstack([moments.sum(axis=1), moments[:, :, 0]])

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
