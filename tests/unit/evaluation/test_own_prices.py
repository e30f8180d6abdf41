"""The cost that `evaluate --budget --prices` predicts."""

import msgspec
import numpy as np
import pandas as pd
import pytest

from fedrouter import RoutingTable, create_blend
from fedrouter.client.evaluation.comparison import hold_out_rows
from fedrouter.client.evaluation.cost_weight import recommend_cost_weight
from fedrouter.client.logs import open_log
from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.formats.table import TableData
from fedrouter.policy.table.blend import apply_blend
from tests.support.samples import create_table_data

VERSION = 1_800_000_000_000
OWN_PRICES = [ModelSpec("a", input_price=2, output_price=8)]


def predict_cost(path, price_changes=(), **columns):
    data, rng = create_table_data(VERSION, ("a",), dimension=16), np.random.default_rng(0)
    model = ModelSpec("a", input_price=2.5, output_price=10, price_changes=price_changes)
    table = TableData(msgspec.structs.replace(data.header, models=(model,)), data.arrays)
    columns |= {"embedding": list(rng.normal(size=(2000, 16))), "model": "a", "quality": rng.random(2000)}
    pd.DataFrame(columns | {"timestamp": VERSION - 1000}).to_parquet(path)
    blended_table = apply_blend(table, create_blend(path, RoutingTable(table), prices=OWN_PRICES))
    rows = hold_out_rows(open_log(path), table).rows
    return recommend_cost_weight(blended_table, rows, 1000, None, prices=OWN_PRICES).expected_cost


def test_list_price_cut_does_not_lower_costs_at_own_prices(tmp_path):
    price_changes = (PriceChange(VERSION, 0.4, 1, 4),)
    assert predict_cost(tmp_path / "log.parquet", price_changes, cost=0.005) == pytest.approx(0.005, rel=0.05)


def test_own_prices_keep_the_cost_of_reasoning_tokens(tmp_path):
    token_counts = {"input_tokens": 500, "output_tokens": 500, "reasoning_tokens": 1000}
    assert predict_cost(tmp_path / "log.parquet", cost=0.013, **token_counts) == pytest.approx(0.013, rel=0.25)


@pytest.mark.parametrize("output_tokens", [500, 1500])
def test_logged_costs_do_not_cancel_own_prices(tmp_path, output_tokens):
    columns = {"cost": (500 * 2.5 + output_tokens * 10) / 1e6, "input_tokens": 500, "output_tokens": output_tokens}
    assert predict_cost(tmp_path / "log.parquet", **columns) == pytest.approx(0.8 * columns["cost"], rel=0.01)
