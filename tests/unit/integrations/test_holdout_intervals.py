"""The holdout's intervals cover the truth about as often as they state."""

import numpy as np
import pytest

from benchmarks.gateway.holdout import SCENARIOS, Scenario, measure_coverage, simulate_month
from fedrouter.integrations.report.intervals import compute_means, estimate_difference, estimate_ratio


@pytest.mark.parametrize("name", ["small firm", "agent loops", "very uneven sizes", "share changes"])
def test_interval_covers_the_truth_in_simulated_months(name):
    """With 400 months, the coverage of an exact 95% interval has a standard error of 0.011."""
    results = measure_coverage(SCENARIOS[name], range(5000, 5400))
    for subject in ("cost", "quality"):
        interval_share, coverage, _ = results[subject]
        assert interval_share == 1 and 0.9 <= coverage <= 0.99


def test_means_weight_each_day_alike_in_both_arms():
    # The arms are equal on each day, but the holdout is mostly from the dear one. The weights are 5 and 0.9.
    counts = np.array([[10, 10], [9, 1], [7, 0]], float)
    means = compute_means(counts * [[10], [1], [1000]], counts)
    assert means == pytest.approx([(5 * 10 + 0.9 * 1) / 5.9] * 2)


def test_too_few_or_degenerate_values_give_no_interval():
    month = simulate_month(Scenario(400, 0.05, 1, 0.5), seed=0)
    assert estimate_ratio(*month[:2]) is None and estimate_difference(*month[2:4]) is None
    counts = np.ones((1, 64, 2))
    assert estimate_ratio(counts * [1, 0], counts) is None  # The holdout's model is free.
    assert estimate_ratio(counts * [1, 2], counts) == pytest.approx((0.5, 0.5, 0.5))
    assert estimate_difference(counts * [1, 0], counts * [1, 0]) is None
