"""The variance of a cell's score around the regression's prediction."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.effects import Cells
from fedrouter.policy.builder.screening import MAX_FAULTY_FIRM_COUNT, compute_medians

# A firm's or a source's own residual variance gets half the weight once it has this many cells.
_DISPERSION_PRIOR_COUNT = 30
_MIN_DISPERSION = 0.5
# A noisy grader explains up to this dispersion. Larger errors are systematic and do not average out over the cells.
_MAX_GRADER_DISPERSION = 3.0
# A source's weight grows by at most this factor per iteration, so it must agree with the others before it leads.
_MAX_STEP = 3.0
_MAX_SQUARED_RESIDUAL = 25
_MIN_VARIANCES = (0.02, 1e-4, 0.0)


class NoiseModel:
    """A cell's variance is its source's dispersion times the sum of three components.

    `variances` are their factors: per unit of sampling variance, constant, and per unit of mixture distance.
    """

    def __init__(self, design: Design, max_variances: tuple[float, float, float]) -> None:
        self._design, self._max_variances = design, max_variances
        self.variances = np.array([0.5, 0.05, 0.5])
        # At first, no source outweighs its model's median source, whatever counts it claims.
        median_counts = np.maximum(
            compute_medians(np.ma.masked_array(design.source_counts, design.source_counts == 0)), 1
        )
        self.dispersions = self._initial_dispersions = np.maximum(design.source_counts / median_counts, 1)
        self._is_restarted = np.zeros(design.model_count, bool)

    def compute_variances(self, sampling_variances: Cells) -> Cells:
        """Return each cell's variance at a dispersion of 1."""
        sampling, constant, mixture = self.variances.astype(np.float32)
        return np.asarray(sampling * sampling_variances + (constant + mixture * self._design.mixture_distances))

    def get_dispersions(self) -> Cells:
        return np.asarray(self.dispersions.astype(np.float32).ravel()[self._design.firm_models])

    def update_scale(self, residuals: Cells, sampling_variances: Cells, freedoms: Cells) -> None:
        """Fit the sampling component alone, for too few cells to tell the components or the sources apart."""
        scale = np.sum(residuals**2 / sampling_variances * (freedoms > 0)) / max(float(freedoms.sum()), 1e-6)
        self.variances = np.clip([scale, 0, 0], _MIN_VARIANCES, self._max_variances)
        self.dispersions = np.maximum(self.dispersions / _MAX_STEP, 1)

    def update(self, residuals: Cells, sampling_variances: Cells, freedoms: Cells) -> None:
        """`freedoms` are the shares of each cell's noise that the fit leaves in its residual; 0 for an unused cell."""
        design, precisions = self._design, (freedoms > 1e-6) / self.compute_variances(sampling_variances)
        ratios = residuals**2 * precisions
        totals, counts, sums, precision_sums = map(
            design.sum_by_source, (ratios, freedoms, residuals * precisions, precisions)
        )
        # A source's mean residual is a matter of its level, which screening judges.
        totals -= sums**2 / np.maximum(precision_sums, 1e-30)
        firm_totals, firm_counts = (values.sum(axis=1, keepdims=True) for values in (totals, counts))
        if not (has_cells := firm_counts > 0.5).any():
            return
        typical_ratio = max(float(np.median(firm_totals[has_cells] / firm_counts[has_cells])), 1e-6)
        # One wrong source says little about the firm's other sources.
        firm_totals = np.minimum(totals, _MAX_GRADER_DISPERSION * typical_ratio * counts).sum(axis=1, keepdims=True)
        dispersions = np.ones(1)
        for total, count in ((firm_totals, firm_counts), (totals, counts)):
            prior_total = _DISPERSION_PRIOR_COUNT * dispersions
            dispersions = (total / typical_ratio + prior_total) / (count + _DISPERSION_PRIOR_COUNT)
        dispersions = np.maximum(dispersions, _MIN_DISPERSION)
        penalties = np.maximum(dispersions / _MAX_GRADER_DISPERSION, 1) ** 2
        self.dispersions = np.maximum(dispersions * penalties, self.dispersions / _MAX_STEP)
        self._restart_dispersions(dispersions > _MAX_GRADER_DISPERSION, counts > 0.5)
        ratios /= dispersions.astype(np.float32).ravel()[design.firm_models]
        ratios = np.minimum(ratios, _MAX_SQUARED_RESIDUAL * typical_ratio)
        scaled = np.stack([sampling_variances * precisions, precisions, design.mixture_distances * precisions])
        # BLAS is slower at a matrix product with so few rows.
        gram, moments = np.array([scaled @ row for row in scaled * freedoms], np.float64), scaled @ ratios
        # Multiplicative updates solve the least-squares problem with nonnegative variances.
        for _ in range(50):
            self.variances *= moments / (gram @ self.variances + 1e-20)
        self.variances = np.clip(self.variances, _MIN_VARIANCES, self._max_variances)

    def _restart_dispersions(self, is_noisy: NDArray[np.bool_], is_source: NDArray[np.bool_]) -> None:
        """Restart each model whose fit suits at most MAX_FAULTY_FIRM_COUNT sources, with the weight on the others.

        False sources with cells in every region outvote each true one separately. If the others really are noisy, they
        lose their weight again, so a model restarts only once. Both arguments are [firm_count, M].
        """
        is_fitted = is_source & ~is_noisy
        needs_restart = is_fitted.any(axis=0) & (is_fitted.sum(axis=0) <= MAX_FAULTY_FIRM_COUNT) & ~self._is_restarted
        needs_restart &= (is_source & is_noisy).sum(axis=0) > MAX_FAULTY_FIRM_COUNT
        restarted_dispersions = np.where(is_fitted, self.dispersions.max(axis=0), self._initial_dispersions)
        self.dispersions = np.where(needs_restart, restarted_dispersions, self.dispersions)
        self._is_restarted |= needs_restart
