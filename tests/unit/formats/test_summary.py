import dataclasses
import pickle

import numpy as np
import pytest

from fedrouter.errors import InvalidSummaryError
from fedrouter.formats.period_sums import PERIOD_SUM_DTYPE, SumFlag
from fedrouter.formats.summary import Summary
from tests.support.samples import create_summary


def replace_entry(summary, name, index, value):
    array = getattr(summary, name).copy()
    array[index] = value
    return dataclasses.replace(summary, **{name: array})


def test_summary_round_trips_to_identical_bytes():
    content = create_summary(round_id=7, ledger_sequence=3).to_bytes()
    decoded = Summary.from_bytes(content)
    assert (decoded.round_id, decoded.ledger_sequence, decoded.models) == (7, 3, ("a", "b", "c"))
    assert decoded.to_bytes() == content


def test_summary_can_be_passed_between_processes():
    summary = create_summary()
    assert pickle.loads(pickle.dumps(summary)).to_bytes() == summary.to_bytes()


def test_summarized_weight_is_the_larger_of_queries_and_evaluations():
    summary = create_summary(centroid_count=2)
    assert summary.summarized_weight == 200
    assert dataclasses.replace(summary, counts=summary.counts * 2).summarized_weight == 396


@pytest.mark.parametrize(
    ("flags", "expected"),
    [(SumFlag.ROUTED, 200), (SumFlag.POOLED, 218), (SumFlag.EXPIRED, 218), (SumFlag.POOLED | SumFlag.EXPIRED, 218)],
)
def test_summarized_weight_counts_each_evaluation_of_the_period_sums_once(flags, expected):
    entries = np.zeros(1, PERIOD_SUM_DTYPE)
    entries["flags"], entries["count"] = flags, 20
    assert dataclasses.replace(create_summary(centroid_count=2), period_sums=entries).summarized_weight == expected


@pytest.mark.parametrize(
    ("name", "index", "value", "message"),
    [
        ("sizes", 1, 19, r"sizes\[1\]=19, expected 20"),
        ("counts", (2, 1), 4, r"counts\[2, 1\]=4, expected 0 or 5"),
        ("counts", (2, 1), 0, r"quality_sums\[2, 1\]"),
        ("quality_sums", (0, 0), 34.0, r"quality_sums\[0, 0\]=34"),
        ("cost_sums", (0, 2), -1.0, r"cost_sums\[0, 2\]=-1"),
        ("cost_sums", (0, 2), np.inf, "cost_sums contains NaN or infinity"),
        ("centroids", (3, 0), 2.0, r"centroid norm\[3\]"),
        ("centroids", 3, 0.0, r"centroid norm\[3\]=0"),
    ],
)
def test_value_out_of_range_is_refused(name, index, value, message):
    with pytest.raises(InvalidSummaryError, match=message):
        Summary.from_bytes(replace_entry(create_summary(), name, index, value).to_bytes())


def test_floors_can_be_raised_but_not_lowered():
    with pytest.raises(InvalidSummaryError, match="expected 101"):
        create_summary().validate(min_centroid_size=101)
    with pytest.raises(InvalidSummaryError, match="expected 20"):
        replace_entry(create_summary(), "sizes", 0, 19).validate(min_centroid_size=1)


def test_more_than_256_centroids_are_refused():
    with pytest.raises(InvalidSummaryError, match="centroid_count=257"):
        Summary.from_bytes(create_summary(centroid_count=257).to_bytes())


def test_later_format_version_is_named_in_the_error():
    content = create_summary().to_bytes()
    with pytest.raises(InvalidSummaryError, match="format_version=5"):
        Summary.from_bytes(content[:8] + b"\x05\x00" + content[10:])
