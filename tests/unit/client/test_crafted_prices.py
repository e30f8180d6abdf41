"""No pool that the operator has crafted exposes a single row."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedrouter import summarize_log
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.coordinator.prices import change_price
from fedrouter.formats.admin_messages import NewPrice
from fedrouter.formats.federation import ModelSpec
from tests.support.client_logs import create_rows

START_MS = 1_700_000_000_000
ROWS = create_rows(20, topics=[0], models=["small"]).replace_columns(timestamp=START_MS + 1000 * np.arange(20))
TOKENS = np.random.default_rng(0).integers(200, 3000, (20, 2))
COSTS = TOKENS @ [1e-6, 4e-6]
MODEL = ModelSpec("small", input_price=1.0, output_price=4.0)


def change_prices(model, *changes):
    """Apply the coordinator's own rule. Each change is a row index, and a factor or two list prices."""
    for row_index, *values in changes:
        fields = dict(zip(["factor"] if len(values) == 1 else ["input_price", "output_price"], values, strict=True))
        model = change_price(
            model, NewPrice(name=model.name, effective_time_ms=START_MS + 1000 * row_index, **fields), 2 * START_MS
        )
    return model


@pytest.fixture
def release_cost(tmp_path):
    """Only the first five rows are of `small`, so the released sum is one cell."""
    columns = {"embedding": list(ROWS.embedding), "model": ["small"] * 5 + ["large"] * 15, "quality": ROWS.quality}
    columns |= {"cost": COSTS, "timestamp": pa.array(ROWS.timestamp, pa.timestamp("ms", "UTC"))}
    pq.write_table(
        pa.table(columns | {"input_tokens": TOKENS[:, 0], "output_tokens": TOKENS[:, 1]}),
        path := tmp_path / "log.parquet",
    )
    return lambda model: (
        summarize_log(path, firm_id="firm", models=[model, "large"], state_directory=tmp_path / "state")
        .cost_sums[:, 0]
        .sum()
    )


def test_list_prices_beyond_the_factor_limit_do_not_isolate_a_token_count(release_cost):
    model = ModelSpec("small", input_price=1e-9, output_price=0.0)
    cost_sum = release_cost(change_prices(model, (0, 2e5, 8e5), (2, 1.0, 4.0), (3, 2e5, 8e5)))
    assert round(cost_sum * 1e15) != TOKENS[2, 0]


def test_withdrawn_price_factors_do_not_isolate_a_cost(release_cost):
    model = change_prices(MODEL, (0, 3.90), (1, 3.98), (2, 0.26), (3, 3.94), (4, 3.86))
    first_sum, second_sum = release_cost(model), release_cost(change_prices(model, (0, 1.0)))
    assert (first_sum - second_sum / 3.92) / (1 / 0.26 - 1 / 3.92) != pytest.approx(COSTS[2], rel=0.01)


def test_median_ratio_does_not_expose_the_token_ratio_of_a_row(release_cost):
    first_sum, second_sum = release_cost(MODEL), release_cost(change_prices(MODEL, (0, 2.0, 8.008)))
    output_share = (first_sum / second_sum - 2) / 0.002
    assert np.abs(output_share - 4e-6 * TOKENS[:5, 1] / COSTS[:5]).min() > 2e-4


def test_large_backdated_price_change_does_not_expose_the_token_ratio_of_a_row(release_cost):
    first_sum, second_sum = release_cost(MODEL), release_cost(change_prices(MODEL, (0, 0.5, 4.0)))
    output_share = 2 * first_sum / second_sum - 1
    assert np.abs(output_share - 4e-6 * TOKENS[:5, 1] / COSTS[:5]).min() > 0.01


def test_list_price_for_the_time_of_one_row_does_not_expose_its_token_ratio(release_cost):
    model = change_prices(MODEL, (0, 0.7, 2.8), (2, 0.5, 4.0), (3, 0.7, 2.8))
    output_share = 2 * (release_cost(MODEL) / release_cost(model)) ** 5 / 0.7**4 - 1
    assert output_share != pytest.approx(4e-6 * TOKENS[2, 1] / COSTS[2], abs=0.04)


@pytest.mark.parametrize("prices", [(0.5, 4.0), (0.1, 4.0), (1.0, 1.0), (2.0, 2.0)])
def test_list_price_for_the_time_of_one_row_gives_the_same_sum_for_each_row(release_cost, tmp_path, prices):
    cost_sums = []
    for row in (1, 2, 3, 4):
        release_cost(MODEL)
        cost_sums.append(release_cost(change_prices(MODEL, (0, 0.7, 2.8), (row, *prices), (row + 1, 0.7, 2.8))))
        shutil.rmtree(tmp_path / "state")
    assert cost_sums == pytest.approx(cost_sums[:1] * 4, rel=1e-5)


def test_retirements_under_small_price_changes_do_not_bisect_a_cost(release_cost):
    """A cell retires while most of its rows differ by more than the tolerance."""
    release_cost(MODEL)
    low, high = 0.002, 0.010
    for _ in range(10):
        threshold = (low + high) / 2
        is_retired = release_cost(change_prices(MODEL, (0, 1 / (1.02 + 1e-6 / threshold)))) == 0
        low, high = (threshold, high) if is_retired else (low, threshold)
    assert low != pytest.approx(np.median(COSTS[:5]), rel=0.005)


def test_paid_rows_in_a_free_period_keep_their_cost(release_cost):
    assert release_cost(change_prices(MODEL, (0, 0.0, 0.0))) == pytest.approx(COSTS[:5].sum(), rel=1e-3)


@pytest.mark.parametrize("first_row", [0, 2])
def test_backdated_change_of_one_list_price_keeps_the_cell(release_cost, tmp_path, first_row):
    """With first_row=2, the cell spans the change. Its tokens are the same at any price."""
    release_cost(MODEL)
    model = change_prices(MODEL, (first_row, 0.5, 4.0))
    assert release_cost(model) == release_cost(model) == pytest.approx(COSTS[:5].sum())
    assert release_cost(change_prices(model, (0, 1.0))) == pytest.approx(COSTS[:5].sum(), rel=0.01)


def test_cell_that_an_earlier_release_froze_with_the_typical_factor_stays(release_cost, tmp_path):
    """Release 0.2.1 ignored token counts, and no earlier ledger has the logged costs of its cells."""
    model, store = change_prices(MODEL, (0, 0.1, 4.0)), LedgerStore(tmp_path / "state")
    release_cost(model)
    with store.update_ledger() as ledger:
        ledger.evaluations.values["cost"][:5] = COSTS[:5] / model.price_factor
        for name in ("frozen_logged_cost", "cached_tokens", "output_tokens"):
            ledger.evaluations.values[name] = np.nan
    for _ in range(2):
        assert release_cost(model) == pytest.approx(COSTS[:5].sum() / model.price_factor)


def test_costs_that_are_recomputed_a_round_after_a_backdated_price_keep_their_cells(tmp_path):
    tokens, path = np.vstack([[(30_000, 10)] * 3, TOKENS[3:]]), tmp_path / "log.parquet"
    columns = {"embedding": list(ROWS.embedding), "model": ["small"] * 20, "quality": ROWS.quality}
    columns |= {"input_tokens": tokens[:, 0], "output_tokens": tokens[:, 1]}
    changed_model = change_prices(MODEL, (0, 0.1, 4.0))
    for model, input_price in ((MODEL, 1e-6), (changed_model, 1e-6), *[(changed_model, 1e-7)] * 2):
        pq.write_table(pa.table(columns | {"cost": tokens @ [input_price, 4e-6]}), path)
        summary = summarize_log(path, firm_id="firm", models=[model], state_directory=tmp_path / "state")
        assert summary.counts.sum() == 20
    assert summary.cost_sums.sum() == pytest.approx((tokens @ [1e-6, 4e-6]).sum(), rel=0.01)


@pytest.mark.parametrize("digits", [4, 12])
@pytest.mark.parametrize("first_tokens", [(1000, 1000), (30_000, 10), (9300, 500)])
def test_costs_that_are_recomputed_at_a_new_input_price_keep_their_cell(tmp_path, first_tokens, digits):
    tokens, path = np.vstack([[first_tokens] * 3, TOKENS[3:]]), tmp_path / "log.parquet"
    columns = {"embedding": list(ROWS.embedding), "model": ["small"] * 20, "quality": ROWS.quality}
    columns |= {"timestamp": pa.array(ROWS.timestamp, pa.timestamp("ms", "UTC"))}
    columns |= {"input_tokens": tokens[:, 0], "output_tokens": tokens[:, 1]}
    for model, input_price in ((MODEL, 1e-6), *[(change_prices(MODEL, (0, 0.1, 4.0)), 1e-7)] * 2):
        pq.write_table(pa.table(columns | {"cost": (tokens @ [input_price, 4e-6]).round(digits)}), path)
        summary = summarize_log(path, firm_id="firm", models=[model], state_directory=tmp_path / "state")
        assert summary.counts.sum() == 20
        assert summary.cost_sums.sum() == pytest.approx((tokens @ [1e-6, 4e-6]).sum(), rel=1e-3)
