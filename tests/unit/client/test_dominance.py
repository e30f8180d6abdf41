"""No cost or token sum consists almost entirely of one row."""

import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec
from tests.support.client_logs import create_rows, summarize_rows

ROWS = create_rows(20, topics=[0], models=["small"])


def test_extreme_cost_does_not_dominate_its_sum():
    rows = ROWS.replace_columns(cost=np.append(100, ROWS.cost[1:]))
    assert summarize_rows(rows).cost_sums.sum() != pytest.approx(100, rel=0.01)


@pytest.mark.parametrize("index", [0, 7, 19])
@pytest.mark.parametrize(("cost", "expected_sizes"), [(0.1, [5, 5, 10]), (100, [5, 5, 9])])
def test_extreme_cost_joins_a_larger_cell_or_waits_alone(index, cost, expected_sizes):
    summarize_rows(ROWS.replace_columns(cost=np.where(np.arange(20) == index, cost, 0.001)), ledger := Ledger())
    assert sorted(ledger.cells.values["size"]) == expected_sizes


def test_correction_to_an_extreme_cost_retires_its_cell():
    summarize_rows(ROWS, ledger := Ledger())
    cost = np.concatenate([[100, 0.011, 0.047, 0.023, 0.09], ROWS.cost[5:]])
    assert summarize_rows(ROWS.replace_columns(cost=cost), ledger).cost_sums.sum() == pytest.approx(cost[5:].sum())


def test_extreme_prompt_leaves_its_cell_without_a_token_sum():
    rows = ROWS.replace_columns(input_tokens=[100_000] + [100] * 19)
    summary = summarize_rows(rows, models=[ModelSpec("small", input_price=0.01)])
    assert (summary.counts.sum(), summary.period_sums["count"].sum()) == (20, 15)


@pytest.mark.parametrize("seed", range(3))
def test_cells_of_heavy_tailed_costs_keep_their_floor_and_model(seed):
    rows = create_rows(900, seed).replace_columns(cost=np.random.default_rng(seed).lognormal(-9, 3, 900))
    ledger = Ledger()
    for row_count in range(100, 1000, 100):
        summary = summarize_rows(rows[:row_count], ledger)
    assert summary.counts.sum() > 700
    for index, cell in enumerate(ledger.cells.values):
        members = ledger.evaluations.values[ledger.evaluations.values["cell"] == index]
        assert len(members) == cell["size"] >= 5 and (members["model"] == cell["model"]).all()
        assert members["cost"].max() <= 0.95 * members["cost"].sum()
