"""Carried regions take the measured prompt length once the uploads have token counts."""

import pytest

from fedrouter.policy.builder.succession.carry_over import split_costs
from tests.support.samples import change_table, create_table_data


@pytest.mark.parametrize("assumed_length", [0, 2000])
def test_assumed_length_gives_way_to_the_measured_one(assumed_length):
    data, whole_cost, token_cost = create_table_data(), 0.004, 1e-6
    previous = change_table(
        data,
        costs=whole_cost - assumed_length * token_cost,
        input_token_costs=token_cost * (assumed_length > 0),
        typical_input_tokens=assumed_length,
        has_assumed_split=assumed_length > 0,
    )
    current = change_table(data, input_token_costs=token_cost, typical_input_tokens=200)
    arrays = split_costs(previous.arrays, current.arrays)
    assert arrays.costs + 200 * arrays.input_token_costs == pytest.approx(whole_cost)
    assert arrays.compute_typical_costs() == pytest.approx(whole_cost)
