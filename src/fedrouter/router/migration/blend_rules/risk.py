"""Margins that keep a firm from sending much of its traffic to models whose value to this firm is uncertain.

An error in a preference affects every query of its model, so the variance of the firm's mean utility is a quadratic
form in the models' traffic shares. Each margin is proportional to the derivative of that variance. A model with little
traffic therefore has almost none, and collects the grades that remove the uncertainty.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import MEAN_ERROR_FORMAT_VERSION, NO_EVIDENCE_MARGIN, TableData
from fedrouter.numerics.arrays import Floats
from fedrouter.numerics.linear_systems import center_covariance, sum_in_order
from fedrouter.policy.table.blend.rows import Blend
from fedrouter.policy.table.reference import apply_quality_link, compute_estimates

# With this many graded rows per period, the risk aversion is halfway between its limits.
_FEEDBACK_ROW_COUNT = 5.0
# With this many graded rows per period, exploration aims at half of a preference's error. With far fewer, it would
# take the same share of the traffic for hardly any grade.
_EXPLORATION_ROW_COUNT = 100
# A margin approaches this many standard deviations of the preference.
_MAX_DEVIATIONS = 2.0
# The firm's own router could choose a model with this many rows.
_TRIED_ROW_COUNT = 10
# Each request has its own cost weight, so the traffic shares are means over these.
_COST_WEIGHTS = np.array([3.0, 10.0, 30.0])
_QUERY_COUNT, _STEP_COUNT = 512, 20


class RiskSettings(NamedTuple):
    # Log-odds of margin per unit of the derivative: without feedback, and with much. Feedback ends a poor choice after
    # one round, but without a margin the firm is behind its own router in that round.
    max_risk_aversion: float
    min_risk_aversion: float
    # Each preference has this share of the mean variance as a further term that no other model predicts. A covariance
    # that is fitted to few firms has directions with almost no variance, in which a firm's own rows would not count.
    independent_variance_share: float


# By the format version of the blend.
RISK_SETTINGS = {2: RiskSettings(40.0, 0.0, 0.0), 3: RiskSettings(29.0, 8.0, 0.4)}


class PreferenceErrors(NamedTuple):
    covariance: Floats  # [M, M]; in log-odds.
    row_counts: NDArray[np.intp]  # [M]

    def compute_deviations(self) -> Floats:
        """Only differences between models matter, so these [M] are relative to the mix that the firm has tried."""
        shares = (self.row_counts + 1) / (self.row_counts + 1).sum()
        return np.sqrt(np.maximum(center_covariance(self.covariance, shares).diagonal(), 1e-12))


def add_preference_errors(table: TableData, blend: Blend, errors: PreferenceErrors, period_row_count: int) -> TableData:
    """Include `errors` in the margins and deviations of `table`, which has the firm's preferences and costs."""
    if not errors.row_counts.any():
        return table
    arrays, quality = table.arrays, apply_quality_link(table.arrays.quality_scores)
    margins, deviations = arrays.quality_margins, (quality * (1 - quality) * errors.compute_deviations()).astype("f4")
    # The table's errors are independent of the preferences', so they add little where those are larger.
    remainders = np.maximum(np.sqrt(np.square(margins) + np.square(deviations)) - deviations, 0)
    explored_share = period_row_count / (period_row_count + _EXPLORATION_ROW_COUNT)
    arrays = replace(
        arrays,
        quality_margins=np.where(margins < NO_EVIDENCE_MARGIN, remainders, margins),
        quality_deviations=np.sqrt(np.square(arrays.quality_deviations) + np.square(deviations * explored_share)),
    )
    if table.header.format_version > MEAN_ERROR_FORMAT_VERSION:
        # `min_quality` allows for this covariance, so it becomes the part of `errors` that the deviations lack.
        covariance = errors.covariance * (1 - explored_share * explored_share)
        arrays = replace(arrays, firm_covariance=covariance.astype(np.float32))
    feedback = period_row_count / _FEEDBACK_ROW_COUNT
    maximum, minimum, _ = RISK_SETTINGS[blend.format_version]
    risk_aversion = minimum + (maximum - minimum) / (1 + feedback * feedback)
    risks = _solve_margins(TableData(table.header, arrays), blend, errors, risk_aversion).astype(np.float32)
    losses = np.maximum(quality - apply_quality_link(arrays.quality_scores - risks), 0)
    return TableData(table.header, replace(arrays, quality_margins=arrays.quality_margins + losses))


def _solve_margins(table: TableData, blend: Blend, errors: PreferenceErrors, risk_aversion: float) -> Floats:
    """Return the margins [M] in log-odds. They depend on the shares that they cause, so this averages iterates."""
    assert blend.details is not None
    rows, row_counts = slice(None, None, len(blend.queries) // _QUERY_COUNT + 1), errors.row_counts
    estimates = compute_estimates(table, blend.queries[rows].astype(np.float32), blend.details.input_tokens[rows])
    bounds = estimates.quality - estimates.margins - _COST_WEIGHTS[:, None, None] * estimates.cost
    slopes = estimates.quality * (1 - estimates.quality)

    def compute_shares(values: Floats) -> Floats:
        choices = values.argmax(axis=2).ravel()
        return np.bincount(choices, minlength=len(row_counts)) / max(len(choices), 1)

    # The risk is that of falling behind a router that chooses among the tried models.
    is_tried = row_counts >= min(_TRIED_ROW_COUNT, row_counts.max())
    covariance = center_covariance(errors.covariance, compute_shares(np.where(is_tried, bounds, -np.inf)))
    margins, max_margins = np.zeros(len(row_counts)), _MAX_DEVIATIONS * errors.compute_deviations()
    for step in range(_STEP_COUNT):
        targets = risk_aversion * np.maximum(sum_in_order(covariance * compute_shares(bounds - slopes * margins)), 0)
        margins += (targets / (1 + targets / max_margins) - margins) * 2 / (step + 4)
    return margins
