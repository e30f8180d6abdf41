"""`benchmarks.year.every_firm` with the margins that lost: a lead of 2.5 deviations over the best tried models.

python -m benchmarks.alternatives.lead_constraint --families heterogeneous --seeds 5

See journal/own-router-risk.md.
"""

import numpy as np

from benchmarks.year import every_firm
from fedrouter.policy.table.blend import uncertainty

_LEAD_DEVIATIONS, _NEGLIGIBLE_LOSS, _MAX_DEVIATIONS = 2.5, 0.0005, 2.0


def compute_constraint_margins(posterior, traffic, bonuses, period_row_count):
    is_tried = posterior.row_counts >= min(10, posterior.row_counts.max())
    own_utilities, own_gradients = traffic.evaluate_choices(np.where(is_tried, traffic.bounds, -np.inf))
    own_shares = own_gradients / own_gradients.sum(axis=1, keepdims=True)
    margins, aversions = np.zeros(len(is_tried)), np.full(len(own_utilities), 17.0)
    max_margins = _MAX_DEVIATIONS * uncertainty._compute_deviations(posterior)
    for step in range(24):
        utilities, gradients = traffic.evaluate_choices(traffic.bounds - traffic.slopes * margins)
        risks = (gradients - own_gradients) @ posterior.covariance
        variances = (risks * (gradients - own_gradients)).sum(axis=1)
        allowed_deviations = np.maximum(utilities - own_utilities + _NEGLIGIBLE_LOSS, 1e-6) / _LEAD_DEVIATIONS
        aversions = np.clip(aversions * np.clip(variances / allowed_deviations**2, 0.5, 2), 0.3, 1000)
        targets = np.maximum((risks.T - (risks * own_shares).sum(axis=1)) @ aversions, 0)
        grade_counts = period_row_count * gradients.sum(axis=0) / gradients.sum()
        targets = targets / (1 + targets / max_margins) - bonuses / (1 + (grade_counts / 100) ** 2)
        margins += (np.maximum(targets, 0) - margins) * 2 / (step + 6)
    return margins


# Worker processes import this module too.
uncertainty.compute_risk_margins = compute_constraint_margins

if __name__ == "__main__":
    every_firm.main()
