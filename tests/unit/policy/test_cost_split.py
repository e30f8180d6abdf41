"""The split of a cost into the prompt and the rest, where the uploads have had no token counts."""

import numpy as np
import pytest

from fedrouter.coordinator.prices import change_price
from fedrouter.formats.admin_messages import NewPrice
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import TableData
from fedrouter.policy.builder.incremental.joining import follow_costs
from fedrouter.policy.table.pricing import complete_input_costs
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
    arrays = follow_costs(previous.arrays, current.arrays, np.zeros(3, bool))
    assert arrays.costs + 200 * arrays.input_token_costs == pytest.approx(whole_cost)
    assert arrays.compute_typical_costs() == pytest.approx(whole_cost)


@pytest.mark.parametrize("new_prices", [(5, 10), (1.25, 2), (0, 10)])
def test_logged_costs_return_after_one_list_price_has_changed_without_token_counts(new_prices):
    changed = change_price(ModelSpec("b", None, (), 1.25, 10), NewPrice("b", None, None, *new_prices), 1000)
    models, logged_costs = (ModelSpec("a", None, (), 0.25, 2), changed), [0.002, 0.01]
    data = change_table(create_table_data(models=models), costs=np.divide(logged_costs, [1, changed.price_factor]))
    data = TableData(data.header, complete_input_costs(data.arrays, models))
    costs, token_costs = data.compute_current_costs()
    assert costs[-1] + data.arrays.typical_input_tokens[-1] * token_costs == pytest.approx(logged_costs, rel=0.05)
