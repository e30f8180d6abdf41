"""The spans of time that uploads keep apart follow the evidence, and not the number of rounds."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedrouter.policy.builder.incremental.periods import list_common_periods, select_period_starts


def create_evidence(periods, firms=0, counts=5.0):
    periods, firms, counts = np.broadcast_arrays(periods, firms, counts)
    return SimpleNamespace(
        firm_ids=range(10), firms=np.arange(10), cell_centroids=firms, cell_periods=periods, cell_counts=counts
    )


@pytest.mark.parametrize(
    ("periods", "firms", "expected"),
    [
        ([0, 10, 20, 30, 40, 50], [0, 1, 2, 3, 1, 2], [10]),
        ([10, 20, 20, 20, 30], [0, 1, 2, 3, 4], [20]),
        ([10, 20, 30, 40], [0, 0, 1, 1], []),
        ([0], [0], []),
    ],
)
def test_span_needs_three_firms(periods, firms, expected):
    assert list_common_periods(create_evidence(periods, firms)).tolist() == expected


def test_change_in_any_of_1000_rounds_keeps_most_of_its_evidence_at_some_boundary():
    starts = np.array([0])
    for version in range(1, 1001):
        starts = np.append(starts, version)
        evidence = create_evidence(starts, counts=np.diff([*starts, version + 1]))
        starts = np.array([0, *select_period_starts(evidence, starts, 0)])
        assert len(starts) <= 25
        changed_counts, later_counts = np.arange(1, version + 1)[:, None], version + 1 - starts[1:]
        # The squared standard score of a comparison at a boundary, relative to that at the change itself.
        shares = np.minimum(changed_counts / later_counts, later_counts / changed_counts).max(axis=1)
        assert shares.min() >= 1 / 1.5


def test_large_rounds_need_only_six_spans():
    periods = np.arange(50)
    assert len(select_period_starts(create_evidence(periods, counts=50_000), periods, 0)) == 6


def test_first_period_that_a_prior_lacks_stays_apart():
    periods = np.arange(0, 500, 10)
    assert 30 not in select_period_starts(create_evidence(periods), periods, 0)
    assert 30 in select_period_starts(create_evidence(periods), periods, 21)
