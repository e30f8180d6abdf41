from dataclasses import replace

import numpy as np
import pytest

from fedrouter.errors import InvalidInputError
from fedrouter.formats.table import TableData
from fedrouter.policy.comparison import compare_tables, describe_table
from fedrouter.policy.derivation import derive_table_data
from fedrouter.policy.table import reference
from tests.support.samples import create_table_data


@pytest.fixture
def data():
    """At a cost weight of 10, `a` wins a region with 75% of the traffic, and `b` the other on 15 samples."""
    data = create_table_data(models=("a", "b"), region_count=2, feature_count=0)
    arrays = replace(
        data.arrays,
        quality_scores=np.float32(reference.invert_quality_link(np.array([[0.8, 0.8], [0.4, 0.9], [0.7, 0.8]]))),
        costs=np.float32([[0.001, 0.01]] * 3),
        quality_margins=np.zeros((3, 2), np.float32),
        sample_counts=np.uint32([[100, 100], [100, 15], [200, 115]]),
        region_weights=np.float32([0.75, 0.25]),
    )
    return TableData(data.header, arrays)


def test_description_weights_regions_by_traffic(data):
    description = describe_table(data, 10)
    assert (description.expected_quality, description.expected_cost) == pytest.approx((0.825, 0.00325), rel=1e-4)
    assert [model.traffic_share for model in description.models] == [0.75, 0.25]
    assert description.models[1].spend_share == pytest.approx(0.0025 / 0.00325)
    assert (description.thin_region_count, description.thin_traffic_share) == (1, 0.25)
    assert description.frontier[-1].expected_quality == pytest.approx(0.7, rel=1e-4)


def test_comparison_shows_the_traffic_and_spend_of_a_retirement(data):
    new = derive_table_data(data, ["b", "new"], version=2, parent_digest="")
    comparison = compare_tables(data, new, 10)
    assert comparison.changed_traffic_share == 0.75
    assert comparison.spend_change == pytest.approx(0.01 / 0.00325 - 1)
    assert (comparison.added_models, comparison.removed_models) == (["new"], ["a"])
    assert describe_table(new).models[1].expected_quality is None


def test_negative_cost_weight_is_refused(data):
    with pytest.raises(InvalidInputError, match="cost_weight=-1"):
        describe_table(data, -1)
