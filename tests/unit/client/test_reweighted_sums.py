"""Neither a price change nor a correction gives one evaluation a weight that sets it apart from its cell."""

import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec, PriceChange
from tests.support.client_logs import create_rows, summarize_rows

# Four cells, of which the last has six evaluations.
ROWS = create_rows(21, topics=[0], models=["small"]).replace_columns(timestamp=1000 * np.arange(1, 22))


def create_pool(*changes):
    return [ModelSpec("small", price_changes=tuple(PriceChange(*change) for change in changes))]


def test_nearly_equal_price_factors_do_not_isolate_a_cost():
    first_sum = summarize_rows(ROWS, ledger := Ledger(), create_pool()).cost_sums.sum()
    second_sum = summarize_rows(ROWS, ledger, create_pool((0, 2.0), (21_000, 2.001))).cost_sums.sum()
    assert (2 * second_sum - first_sum) / (2 / 2.001 - 1) == pytest.approx(0, abs=ROWS.cost[-1] / 100)


def test_known_price_factors_within_a_cell_do_not_correct_it():
    summarize_rows(ROWS, ledger := Ledger(), create_pool())
    pool = create_pool((1000, 1.1), (2000, 1.102), (3000, 1.104), (4000, 1.106), (5000, 0.3), (6000, 1.0))
    summary = summarize_rows(ROWS, ledger, pool)
    scale = summary.cost_sums.sum() / ROWS.cost.sum()
    other_costs = create_rows(21, seed=1).cost
    summarize_rows(rows := ROWS.replace_columns(cost=other_costs), ledger := Ledger(), create_pool())
    assert summarize_rows(rows, ledger, pool).cost_sums.sum() == pytest.approx(scale * other_costs.sum())
    assert summary.counts.sum() == 21 and scale == pytest.approx(1, abs=0.05)


def test_row_under_a_briefly_mistyped_price_waits():
    summary = summarize_rows(ROWS, models=create_pool((3000, 1e-3), (4000, 1.0)))
    assert (summary.counts.sum(), summary.cost_sums.sum()) == pytest.approx((18, ROWS.cost[3:].sum()))


def test_repeat_under_a_briefly_mistyped_price_does_not_dominate():
    rows = ROWS + ROWS[:1].replace_columns(timestamp=50_000)
    summary = summarize_rows(rows, models=create_pool((50_000, 1e-6), (51_000, 1.0)))
    assert summary.cost_sums.sum() == pytest.approx(ROWS.cost.sum())


@pytest.mark.parametrize(("slope", "intercept"), [(-1, 1), (0.5, 0.5), (0, 0)])
def test_rescaling_all_scores_of_a_cell_but_one_retires_it(slope, intercept):
    summarize_rows(ROWS, ledger := Ledger())
    quality = np.append(slope * ROWS.quality[:-1] + intercept, ROWS.quality[-1])
    summary = summarize_rows(ROWS.replace_columns(quality=quality), ledger)
    assert (summary.counts.sum(), summary.quality_sums.sum()) == pytest.approx((15, quality[:15].sum()))


def test_rescaling_part_of_a_merged_cell_is_not_released():
    """If a cell of five was once sent alone, the change of six costs would give the sixth."""
    summarize_rows(ROWS, ledger := Ledger())
    rows = ROWS.replace_columns(cost=ROWS.cost * np.repeat([100, 1], [11, 10]))
    extra_rows = create_rows(20, seed=1, topics=[0], models=["large"])
    summarize_rows(ROWS + extra_rows, ledger, min_cell_size=20)
    assert summarize_rows(rows + extra_rows, ledger).counts.sum(axis=0).tolist() == [0, 0, 20]


def test_backdated_factor_that_makes_costs_invalid_does_not_fail_the_upload():
    rows = ROWS.replace_columns(cost=0.05) + create_rows(20, seed=1, topics=[0], models=["large"])
    summary = summarize_rows(rows, models=[*create_pool((0, 1e-6)), "large"])
    assert summary.counts.sum(axis=0).tolist() == [0, 20]


@pytest.mark.parametrize(
    ("name", "slope", "intercept", "digits"),
    [
        ("cost", 0.2, 0, 5),
        ("quality", 0.5, 0.5, 2),
        ("cost", 0.2, 0, 4),
    ],
)
def test_rescaling_and_rounding_all_values_of_a_cell_but_one_retires_it(name, slope, intercept, digits):
    for seed in range(20):
        values = np.round(getattr(create_rows(21, seed), name), digits)
        summarize_rows(ROWS.replace_columns(**{name: values}), ledger := Ledger())
        values[15:20] = np.round(slope * values[15:20] + intercept, digits)
        assert summarize_rows(ROWS.replace_columns(**{name: values}), ledger).counts.sum() == 15


def test_rescaling_and_rounding_all_costs_but_a_far_smaller_one_retires_the_cell():
    for seed in range(20):
        cost = np.append(50 * create_rows(20, seed).cost, 0.001).round(3)
        summarize_rows(ROWS.replace_columns(cost=cost), ledger := Ledger())
        cost[15:20] = np.round(0.2 * cost[15:20], 3)
        assert summarize_rows(ROWS.replace_columns(cost=cost), ledger).counts.sum() == 15


def test_rescaling_and_rounding_all_costs_corrects_every_cell():
    summarize_rows(ROWS.replace_columns(cost=ROWS.cost.round(5)), ledger := Ledger())
    cost = np.round(0.92 * ROWS.cost.round(5), 5)
    assert summarize_rows(ROWS.replace_columns(cost=cost), ledger).cost_sums.sum() == pytest.approx(
        cost.sum(), rel=1e-3
    )


def test_no_cell_spans_a_known_price_change():
    pool = create_pool((16_000, 0.8))
    summary = summarize_rows(ROWS, ledger := Ledger(), pool)
    assert ledger.cells.values["size"].tolist() == [5, 5, 5, 6]
    assert summary.cost_sums.sum() == pytest.approx(ROWS.cost[:15].sum() + ROWS.cost[15:].sum() / 0.8)
    summarize_rows(ROWS, ledger := Ledger(), create_pool((18_000, 0.8)))
    assert np.flatnonzero(ledger.evaluations.values["cell"] < 0).tolist() == [17, 18, 19, 20]


def test_logged_costs_that_follow_a_backdated_price_keep_every_cell_on_one_side_of_it():
    summarize_rows(ROWS, ledger := Ledger(), create_pool())
    rows = ROWS.replace_columns(cost=ROWS.cost * np.where(ROWS.timestamp >= 3000, 0.5, 1))
    for _ in range(2):
        summary = summarize_rows(rows, ledger, create_pool((3000, 0.5)))
        assert summary.counts.sum() == 16
        assert summary.cost_sums.sum() == pytest.approx(ROWS.cost[5:].sum())
