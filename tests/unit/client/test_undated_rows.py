"""Costs at the registered price, if the price changed between two uploads."""

import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec, PriceChange
from tests.support.client_logs import assert_same_content, create_rows, summarize_rows

START_MS, COST = 1_700_000_000_000, 0.0055
FIRST_ROWS, LATER_ROWS = (create_rows(1500, seed, models=["small"], dimension=32) for seed in range(2))


@pytest.fixture
def summarize_at(monkeypatch):
    ledger = Ledger()

    def summarize(offset_ms, rows, factor=None):
        for module in ("ledger.state", "summarize.summarizer"):
            monkeypatch.setattr(f"fedrouter.client.{module}.get_time_ms", lambda: START_MS + offset_ms)
        changes = (PriceChange(START_MS + 1000, factor),) if factor else ()
        return summarize_rows(rows, ledger, [ModelSpec("small", price_changes=changes)])

    summarize(0, FIRST_ROWS)
    return summarize


def compute_mean_cost(summary):
    return summary.cost_sums.sum() / summary.counts.sum()


def change_price(factor, first_index):
    return LATER_ROWS.replace_columns(cost=LATER_ROWS.cost * np.where(np.arange(1500) < first_index, 1, factor))


@pytest.mark.parametrize(
    "order",
    [np.arange(1500), np.arange(1500)[::-1], np.random.default_rng(0).permutation(1500)],
    ids=["oldest_first", "latest_first", "shuffled"],
)
@pytest.mark.parametrize("first_index", [0, 1000, 1500])
@pytest.mark.parametrize("factor", [3, 0.2])
def test_undated_rows_keep_their_mean_cost_in_every_later_upload(summarize_at, factor, first_index, order):
    rows = FIRST_ROWS + change_price(factor, first_index)[order]
    summary = summarize_at(2000, rows, factor)

    assert compute_mean_cost(summary) == pytest.approx(COST, rel=0.03)
    assert summary.counts.sum() > 0.9 * len(rows)
    assert_same_content(summarize_at(3000, rows, factor), summary)


@pytest.mark.parametrize("timestamps", [-1, START_MS + np.arange(1500)], ids=["undated", "dated"])
@pytest.mark.parametrize("factor", [3, 0.2])
def test_backdated_price_leaves_no_cell_with_rows_at_the_new_price(summarize_at, factor, timestamps):
    rows = FIRST_ROWS + change_price(factor, 1000).replace_columns(timestamp=timestamps)
    summarize_at(2000, rows)
    summary = summarize_at(3000, rows, factor)

    assert compute_mean_cost(summary) == pytest.approx((FIRST_ROWS + LATER_ROWS).cost.mean(), rel=0.012)
    assert summary.counts.sum() > 2400
    assert_same_content(summarize_at(4000, rows, factor), summary)
