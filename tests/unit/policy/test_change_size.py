"""The comparison from which a recorded change of quality gets its size."""

from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import logit

from fedrouter import ModelSpec
from fedrouter.policy.builder.incremental.changes import _ModelHistory
from fedrouter.policy.builder.incremental.contrasts import QUALITY, Observations, PeriodComparison
from fedrouter.policy.builder.incremental.residuals import Topics
from fedrouter.policy.builder.incremental.spatial_scan import SpatialScan

FIRM_COUNT, TOPIC_COUNT, PREDICTED_QUALITY = 200, 8, 0.8


def analyze_periods(qualities, counts):
    """Return one model's history for noise-free cells, with a quality and a count per period. Period 0 is unrouted."""
    firms, topics, periods = np.indices((FIRM_COUNT, TOPIC_COUNT, len(qualities))).reshape(3, -1)
    values = np.array(counts, float)[periods], np.array(qualities)[periods], np.full(len(firms), PREDICTED_QUALITY)
    comparison = PeriodComparison(
        Observations(0 * firms, firms, topics, periods, *values), QUALITY, FIRM_COUNT, TOPIC_COUNT
    )
    shares, quality = np.full(TOPIC_COUNT, 1 / TOPIC_COUNT), np.full((TOPIC_COUNT, 1), PREDICTED_QUALITY)
    residuals = SimpleNamespace(
        table=SimpleNamespace(header=SimpleNamespace(models=[ModelSpec("model")], model_changes=())),
        periods=np.arange(len(qualities)),
        topics=Topics(np.arange(TOPIC_COUNT), shares, quality, 0 * quality, SpatialScan(np.eye(TOPIC_COUNT), shares)),
    )
    history = _ModelHistory(residuals, comparison, model=0, version=len(qualities))
    history.compare_with_earlier_periods(list(range(1, len(qualities))))
    return history


def test_loss_is_sized_by_the_routed_periods_that_detect_it():
    # The first logs are 0.02 below the routed rows, so the loss of 0.05 is only 0.03 relative to them.
    history = analyze_periods([0.78, 0.8, 0.75], [100, 10, 10])

    (change,) = history.changes
    assert change.since_version == 2 and change.size == pytest.approx(-0.05, abs=0.003)
    assert history.shifts[1] == pytest.approx(logit(0.8) - logit(0.75), abs=0.02)


def test_gain_is_sized_by_all_earlier_periods():
    history = analyze_periods([0.8, 0.78, 0.9], [100, 10, 10])
    reference = analyze_periods([0.8, 0.8, 0.9], [100, 10, 10])

    (change,), (expected,) = history.changes, reference.changes
    assert change.since_version == 2 and change.size == pytest.approx(expected.size, abs=0.004)
