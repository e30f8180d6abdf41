"""Margins against the risk that the firm ends up behind a router of its own. See journal/own-router-risk.md.

An error in a preference affects every query of its model. So the lead over another router has the variance `g'Cg`, for
the posterior covariance `C` and the lead's gradient `g` by the preferences.
"""

import math
from typing import Any

import numpy as np

from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.linear_systems import multiply_matrices, sum_pairwise
from fedrouter.policy.table.reference import apply_cost_link
from fedrouter.router.migration.audit_5_blend_rules.posterior import Posterior
from fedrouter.router.migration.audit_5_blend_rules.traffic import Traffic

# The margins maximize the utility less this multiple of the probability of a negative lead. Feedback ends a loss, and a
# margin delays that, so the multiple is lower while grades are scarce.
_LOSS_PENALTY = 5.0
# It applies to the risk from untried models. Among the others, deferring to one own router soon loses to the next.
_MIN_LOSS_PENALTY = 0.3
# An own router can choose a model from the first row count on. At the second, it knows half of how that model's quality
# depends on the query.
_MIN_ROW_COUNT, _HALF_KNOWN_ROW_COUNT = 10, 100
# Noise costs an own router this much utility, plus this share of the standard error of its models' mean scores.
_MIN_NOISE_LOSS, _NOISE_LOSS_SHARE = 0.0005, 0.3
_INITIAL_DAMPING, _STEP_COUNT = 3, 24
# A model that gets this many grades under one table needs no more traffic to be learned.
_AMPLE_GRADE_COUNT = 100


def compute_risk_margins(posterior: Posterior, traffic: Traffic, bonuses: Floats, period_row_count: int) -> Floats:
    """Return the margins [M] in log-odds: the best of a damped fixed-point iteration on the penalty's gradient.

    A model's bonus offsets its margin, until its share of `period_row_count` grades is enough to learn from.
    """
    own_utilities, own_gradients = traffic.evaluate_choices(_estimate_own_utilities(posterior, traffic))
    own_shares = own_gradients / np.maximum(sum_pairwise(own_gradients), 1e-12)[..., None]
    precisions = np.maximum(posterior.sum_by_model(posterior.precisions), 1e-12)
    errors = np.sqrt(sum_pairwise(own_gradients * own_gradients / precisions))
    own_utilities, margins = own_utilities - _MIN_NOISE_LOSS - _NOISE_LOSS_SHARE * errors, np.zeros(len(bonuses))
    iterates, loss_penalty = (
        [],
        _LOSS_PENALTY / math.sqrt(1 + _discount_ample_grades(period_row_count, period_row_count)),
    )
    untried_variances = posterior.covariance.diagonal() * ~_select_tried_models(posterior)
    for step in range(_STEP_COUNT):
        utilities, gradients = traffic.evaluate_choices(traffic.bounds - traffic.slopes * margins)
        differences = (gradients - own_gradients).reshape(-1, len(margins))
        risks = multiply_matrices(differences, posterior.covariance)
        variances = np.maximum(sum_pairwise(risks * differences), 0) + 1e-10
        leads = np.maximum(utilities - own_utilities, 1e-6).ravel()
        untried_shares = np.minimum(sum_pairwise(differences * differences * untried_variances) / variances, 1)
        penalties = np.maximum(loss_penalty * untried_shares, _MIN_LOSS_PENALTY)
        densities = 0.4 * penalties / apply_cost_link((leads * leads / variances / 2).astype(np.float32))
        shares = sum_pairwise(gradients.T) / max(float(sum_pairwise(gradients.ravel())), 1e-12)
        offsets = _discount_ample_grades(bonuses, period_row_count * shares)
        # The normal tail, from its density.
        penalty = sum_pairwise(densities / (leads / np.sqrt(variances) + 0.8))
        iterates.append((float(sum_pairwise(utilities + sum_pairwise(gradients * offsets)) - penalty), margins))
        weights = densities / np.sqrt(variances)
        aversions = weights * leads / variances
        targets = sum_pairwise((risks.T - sum_pairwise(risks * own_shares.reshape(risks.shape))) * aversions)
        targets = (targets - len(utilities) * offsets) / (len(utilities) + sum_pairwise(weights))
        margins = margins + (np.maximum(targets, 0) - margins) / (step / 2 + _INITIAL_DAMPING)
    return max(iterates, key=lambda entry: entry[0])[1]


def _discount_ample_grades(values: Any, grade_counts: Any) -> Any:
    return values / (1 + np.square(grade_counts / _AMPLE_GRADE_COUNT))


def _select_tried_models(posterior: Posterior) -> Array:
    return np.asarray(posterior.row_counts >= min(_MIN_ROW_COUNT, posterior.row_counts.max()))


def _estimate_own_utilities(posterior: Posterior, traffic: Traffic) -> Floats:
    """Return [2, W, n, M]: what two own routers expect. One has the posterior's levels, and one the mean scores."""
    counts, is_tried = posterior.row_counts, _select_tried_models(posterior)
    means, slopes = (sum_pairwise(values.T) / len(values) for values in (traffic.quality, traffic.slopes))
    variations = traffic.quality - means
    variations -= sum_pairwise(variations[:, is_tried])[:, None] / np.count_nonzero(is_tried)
    utilities = np.where(is_tried, means + variations * (counts / (counts + _HALF_KNOWN_ROW_COUNT)), -np.inf)
    gradients, precisions = map(posterior.sum_by_model, (posterior.gradients, posterior.precisions))
    residuals = slopes * gradients / np.maximum(precisions, 1e-12)
    return np.asarray(np.stack([utilities, utilities + residuals])[:, None] - traffic.costs)
