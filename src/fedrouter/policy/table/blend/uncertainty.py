"""The margins and exploration bonuses that follow from the posterior's uncertainty."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import MEAN_ERROR_FORMAT_VERSION, NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.numerics.arrays import Floats
from fedrouter.numerics.linear_systems import center_covariance
from fedrouter.policy.table.blend.posterior import Posterior, Prior
from fedrouter.policy.table.blend.risk import compute_risk_margins
from fedrouter.policy.table.blend.rows import Blend
from fedrouter.policy.table.blend.traffic import Traffic, compute_grade_values, estimate_sample
from fedrouter.policy.table.reference import apply_quality_link

# A bonus approaches this many standard deviations of its preference.
_MAX_DEVIATIONS = 2.0
# The table's margin beyond this many standard deviations guards against the errors of other firms. A firm trusts its
# own rows, and this many of them halve that part.
_TRUSTED_MARGIN_DEVIATIONS, TRUSTED_ROW_COUNT = 0.3, 30
# Fewer rows may show a preference of up to this many prior deviations. See journal/bug-few-own-rows-win-traffic.md.
_MAX_THIN_DEVIATIONS = 1.0
# Replaces NO_EVIDENCE_MARGIN from TRUSTED_ROW_COUNT rows on.
_UNKNOWN_MODEL_MARGIN = 0.5
# The value of a grade is multiplied by this many times the routed rows so far. It stands for the grades still to come,
# and for the value of their series, which the knowledge gradient of one understates.
_HORIZON = 150.0


def find_deferred_rows(prior: Prior, posterior: Posterior) -> NDArray[np.bool_]:
    """Return the rows that must not yet win traffic for a model whose few rows are far better than the table expects.

    Up to half of TRUSTED_ROW_COUNT, those are all of its rows. Each further one then counts with an earlier one.
    """
    is_deferred, counts = np.zeros(len(posterior.models), np.bool_), posterior.row_counts
    is_better = posterior.sum_by_model(posterior.gradients) > 0
    is_better &= posterior.means > _MAX_THIN_DEVIATIONS * np.sqrt(prior.covariance.diagonal())
    for model in np.flatnonzero(is_better & (counts < TRUSTED_ROW_COUNT)):
        rows = np.flatnonzero((posterior.models == model) & (posterior.precisions > 0))
        is_deferred[rows[: TRUSTED_ROW_COUNT - len(rows)]] = True
    return is_deferred


def add_uncertainty(
    table: TableData, blend: Blend, posterior: Posterior, region_counts: NDArray[np.intp], routed_count: int,
    period_row_count: int,
) -> TableData:  # fmt: skip
    """Set the margins and exploration bonuses of `table`, for the firm's `region_counts` [K + 1, M] of rows."""
    arrays, quality = table.arrays, apply_quality_link(table.arrays.quality_scores)
    margins, errors = _reduce_margins(arrays, region_counts), quality * (1 - quality) * _compute_deviations(posterior)
    # The table's errors are independent of the preferences', so they add little where those are larger.
    margins = np.where(margins < NO_EVIDENCE_MARGIN, np.sqrt(margins * margins + errors * errors) - errors, margins)
    arrays = replace(arrays, quality_margins=np.maximum(margins, 0).astype(np.float32))
    estimates = estimate_sample(TableData(table.header, arrays), blend.queries, blend.get_details())
    traffic = Traffic.from_estimates(estimates, blend.header.cost_weight)
    # A request that is graded gains what the grade adds to all later ones.
    values = _HORIZON * routed_count * compute_grade_values(posterior, traffic)
    bonuses = values * traffic.compute_noise_variances(posterior) / posterior.dispersion
    bonuses /= 1 + bonuses / (_MAX_DEVIATIONS * _compute_deviations(posterior))
    risks = compute_risk_margins(posterior, traffic, bonuses, period_row_count).astype(np.float32)
    losses = np.maximum(quality - apply_quality_link(arrays.quality_scores - risks), 0)
    arrays = replace(
        arrays,
        quality_margins=arrays.quality_margins + losses,
        monitoring_bonuses=np.maximum(arrays.monitoring_bonuses, bonuses.astype(np.float32)),
    )
    if table.header.format_version > MEAN_ERROR_FORMAT_VERSION:
        # `min_quality` allows for this covariance.
        arrays = replace(arrays, firm_covariance=posterior.covariance.astype(np.float32))
    return TableData(table.header, arrays)


def _compute_deviations(posterior: Posterior) -> Floats:
    """Only differences between models matter, so these [M] are relative to the mix that the firm has tried."""
    shares = (posterior.row_counts + 1) / (posterior.row_counts + 1).sum()
    return np.sqrt(np.maximum(center_covariance(posterior.covariance, shares).diagonal(), 1e-12))


def _reduce_margins(arrays: TableArrays, region_counts: NDArray[np.intp]) -> Floats:
    """Lower the margins of each model by the firm's rows of that model, and those in each region by its rows there."""
    margins, model_counts = arrays.quality_margins.astype(np.float64), region_counts.sum(axis=0)
    margins[(margins >= NO_EVIDENCE_MARGIN) & (model_counts >= TRUSTED_ROW_COUNT)] = _UNKNOWN_MODEL_MARGIN
    excess = np.maximum(margins - _TRUSTED_MARGIN_DEVIATIONS * arrays.quality_deviations, 0)
    excess *= margins < NO_EVIDENCE_MARGIN
    model_excess = np.minimum(excess, np.median(excess, axis=0))
    for part, row_counts in ((model_excess, model_counts), (excess - model_excess, region_counts)):
        margins -= part * row_counts / (row_counts + TRUSTED_ROW_COUNT)
    return margins
