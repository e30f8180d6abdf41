"""A released row that comes back with an unrelated embedding is not released again."""

from dataclasses import replace

import numpy as np
import pytest

from fedrouter.client.ledger.state import Ledger
from tests.support.client_logs import create_rows, summarize_rows
from tests.unit.client.test_space_change import NEW_ROWS, OLD_ROWS, convert_rows


def round_values(rows):
    """Return `rows` with binary scores and one cost, so that no row's values are unique."""
    return rows.replace_columns(quality=np.rint(rows.quality), cost=0.01)


@pytest.mark.parametrize(
    ("convert", "row_count"),
    [
        (lambda rows: rows.replace_columns(query_id=""), 1),
        (lambda rows: round_values(rows).replace_columns(query_id=""), 200),
        (lambda rows: round_values(rows).replace_columns(query_id="", timestamp=np.arange(len(rows))), 1),
        (round_values, 1),
    ],
    ids=["values", "order", "timestamp", "query_id"],
)
def test_rows_that_were_absent_at_a_change_of_the_embedder_stay_withheld(convert, row_count):
    summarize_rows(convert(OLD_ROWS), ledger := Ledger())
    convert_rows(convert(NEW_ROWS)[:-row_count], ledger)
    summarize_rows(convert(NEW_ROWS) + create_rows(300, seed=2, dimension=32), ledger)
    assert ledger.queries.values["is_barred"][600:].tolist() == [1] * row_count + [0] * 300


def test_other_text_for_all_rows_of_a_cell_but_one_does_not_isolate_it():
    rows = create_rows(26, topics=[0], models=["small"]).replace_columns(query_id="")
    other_rows = create_rows(100, seed=1, topics=[1], models=["large"])
    summarize_rows(other_rows + rows, ledger := Ledger())
    relocated_rows = replace(rows, embedding=create_rows(26, seed=2, topics=[2]).embedding)[:-1]
    summary = summarize_rows(other_rows + relocated_rows, ledger)
    assert (summary.sizes.sum(), summary.counts.sum(axis=0).tolist()) == (100, [0, 0, 100])


@pytest.mark.parametrize("cost_count", [1, 50, 5000])
@pytest.mark.parametrize("is_sorted", [False, True])
def test_rotation_with_repeated_values_and_reused_ids_withholds_few_rows(cost_count, is_sorted):
    ledger = Ledger()
    for seed in range(3):
        rows = round_values(create_rows(2000, seed, dimension=64))
        rows = rows[np.argsort(rows.model, kind="stable")] if is_sorted else rows
        cost = (1 + np.random.default_rng(seed + 10).integers(cost_count, size=2000)) * 1e-5
        summarize_rows(rows.replace_columns(cost=cost, query_id=np.arange(2000).astype(str)), ledger)
    assert ledger.queries.values["is_barred"].sum() <= 4
