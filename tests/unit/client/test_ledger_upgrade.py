"""The first passes after the upgrade of a version 2 ledger keep its evidence."""

import numpy as np
import pytest

from fedrouter.client.ledger.migration import create_empty_ledger, upgrade_ledger
from fedrouter.client.ledger.state import Ledger
from tests.support.client_logs import assert_same_content, create_rows, summarize_rows
from tests.unit.client.test_reweighted_sums import create_pool

ROWS = create_rows(200, topics=[0], models=["small"]).replace_columns(timestamp=1000)


def convert_through_version_2(ledger):
    """Drop the fields that version 2 lacks, and upgrade `ledger` in place."""
    old_ledger = create_empty_ledger(ledger.header, 2)
    for name in ("evaluations", "rows", "cells"):
        array, records = getattr(old_ledger, name), getattr(ledger, name).values
        array.extend(len(records))[:] = records[list(array.values.dtype.names)]
        setattr(ledger, name, array)
    upgrade_ledger(ledger, 2)


def create_repeats(seed):
    values = create_rows(len(ROWS), seed)
    return ROWS.replace_columns(quality=values.quality, cost=values.cost, timestamp=1000 * (seed + 1))


@pytest.mark.parametrize("has_equal_rows", [False, True])
def test_new_repeats_of_labeled_queries_are_no_edits(has_equal_rows):
    rows = ROWS + (ROWS if has_equal_rows else create_repeats(1))
    expected_summary = summarize_rows(rows, ledger := Ledger())
    convert_through_version_2(ledger)
    repeats = create_repeats(2).replace_columns(quality=1)[np.arange(200) % 5 < 3]
    for _ in range(2):
        assert_same_content(summarize_rows(rows + repeats, ledger), expected_summary)


def test_repeats_after_a_price_change_keep_their_cells():
    rows, pool = ROWS + create_repeats(1)[np.arange(200) % 5 < 3], create_pool((2000, 0.5))
    expected_summary = summarize_rows(rows, ledger := Ledger(), pool)
    convert_through_version_2(ledger)
    for _ in range(2):
        assert_same_content(summarize_rows(rows, ledger, pool), expected_summary)


def test_cost_correction_at_the_upgrade_applies_after_a_price_change():
    summarize_rows(ROWS, ledger := Ledger(), pool := create_pool((0, 0.8)))
    convert_through_version_2(ledger)
    rows = ROWS.replace_columns(cost=ROWS.cost + np.random.default_rng(1).uniform(0.005, 0.05, 200))
    assert summarize_rows(rows, ledger, pool).counts.sum() >= 175


@pytest.mark.parametrize(("change_time_ms", "slope", "max_addend"), [(0, 1, 0.05), (103, 100, 0)])
def test_upgrade_corrects_costs_as_a_current_ledger_does(change_time_ms, slope, max_addend):
    """With change_time_ms=103, one cell spans the price change."""
    rows, pool = ROWS.replace_columns(timestamp=np.arange(200)), create_pool((change_time_ms, 0.8))
    for ledger in (ledgers := (Ledger(), Ledger())):
        summarize_rows(rows, ledger, pool, max_centroid_count=1)
    convert_through_version_2(ledgers[0])
    rows = rows.replace_columns(cost=slope * rows.cost + np.random.default_rng(1).uniform(0, max_addend, 200))
    for _ in range(2):
        summary, expected = (summarize_rows(rows, ledger, pool, max_centroid_count=1) for ledger in ledgers)
        assert summary.cost_sums.sum() == pytest.approx(expected.cost_sums.sum(), rel=1e-5)


def test_prices_that_are_backdated_at_the_upgrade_give_no_row_its_own_weight():
    rows = ROWS[:20].replace_columns(timestamp=np.arange(20))
    summarize_rows(rows, ledger := Ledger(), create_pool((0, 0.8)))
    convert_through_version_2(ledger)
    summary = summarize_rows(rows, ledger, create_pool(*enumerate([1.1, 1.3, 1.5, 1.7, 0.3, 0.8])))
    assert (summary.counts.sum(), summary.cost_sums.sum()) == pytest.approx((20, rows.cost.sum() / 0.8))
