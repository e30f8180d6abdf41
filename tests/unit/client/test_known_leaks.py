"""What sums still reveal about a single row. See journal/bug-what-sums-still-reveal.md."""

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.state import Ledger
from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import MODELS, create_rows, get_topic_centers, summarize_rows
from tests.support.samples import change_table, create_table_data

ROWS = create_rows(20, topics=[0], models=["small"]).replace_columns(timestamp=1000 * np.arange(1, 21))


def mark_known_leak(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_leak("an offset must depend on the members' predictions, and no noise is added")
def test_crafted_table_does_not_show_whether_a_known_query_is_in_a_sum():
    routed_rows = create_rows(6, seed=1, topics=[0], models=["large"]).replace_columns(table_version=101)
    vectors = np.rint(400 * np.vstack([routed_rows.embedding[:1], get_topic_centers(1)]))
    arrays = {"min_region_scores": 0, "cost_slopes": 0, "costs": np.array([[1], [1e-4], [1e-4]])}
    table = RoutingTable(change_table(create_table_data(101, MODELS, region_count=2), region_vectors=vectors, **arrays))
    with_query, without_query = (
        summarize_rows(ROWS + rows, table=table).period_sums["cost_offset"].sum()
        for rows in (routed_rows[:5], routed_rows[1:])
    )
    assert with_query == without_query


def test_known_query_moves_an_offset_by_a_bounded_amount_however_extreme_the_table():
    routed_rows = create_rows(6, seed=1, topics=[0], models=["large"]).replace_columns(table_version=101)
    vectors, differences = np.rint(400 * np.vstack([routed_rows.embedding[:1], get_topic_centers(1)])), []
    for cost in (0.01, 100):
        arrays = {"min_region_scores": 0, "cost_slopes": 0, "costs": np.array([[cost], [1e-4], [1e-4]])}
        data = change_table(create_table_data(101, MODELS, region_count=2), region_vectors=vectors, **arrays)
        with_query, without_query = (
            summarize_rows(ROWS + rows, table=RoutingTable(data)).period_sums["cost_offset"].sum()
            for rows in (routed_rows[:5], routed_rows[1:])
        )
        differences.append((with_query - without_query) / 5)
    # One of 5 members counts with at most e times the cost at the center.
    assert differences[0] == differences[1] == pytest.approx(np.log((4 + np.e) / 5), abs=1 / 16)


def test_backdated_prices_do_not_show_the_time_of_the_median_row_of_a_cell():
    """The two logs differ in the times of all rows, and have the same span after rounding."""
    for time_ms in (3000, 3001, 10_500, 18_000):
        cost_sums, pool = [], [ModelSpec("small", price_changes=(PriceChange(time_ms, 0.9),))]
        for times_ms in (ROWS.timestamp, [1001, *range(1002, 1020), 19_999]):
            summarize_rows(rows := ROWS.replace_columns(timestamp=times_ms), ledger := Ledger(), ["small"])
            cost_sums.append(summarize_rows(rows, ledger, pool).cost_sums.sum())
        assert cost_sums[0] == cost_sums[1] > ROWS.cost.sum()


@pytest.mark.parametrize("answer_cost", [0, 0.02])
def test_costs_of_two_models_do_not_isolate_a_prompt_if_all_outputs_have_one_length(answer_cost):
    errors = []
    for seed in range(30):
        rows = create_rows(20, seed, topics=[0], models=["small"])
        large_rows = rows[1:].replace_columns(model="large", cost=10 * rows.cost[1:] + answer_cost, quality=0.5)
        small_cost, _, large_cost = summarize_rows(rows + large_rows).cost_sums.sum(axis=0)
        assert large_cost == pytest.approx(large_rows.cost.sum(), rel=0.35)
        errors.append(small_cost - (large_cost - 19 * answer_cost) / 10 - rows.cost[0])
    # The difference is a worse estimate of that row than the mean of all rows.
    assert np.std(errors) > 2 * ROWS.cost.std()


def test_rows_that_change_their_model_score_and_cost_at_once_are_withheld():
    other_rows, values = create_rows(100, seed=2, topics=[0], models=["medium"]), create_rows(20, seed=1)
    summarize_rows(other_rows + ROWS, ledger := Ledger())
    rows = ROWS.replace_columns(model="large", quality=values.quality, cost=values.cost)
    assert not summarize_rows(other_rows + rows, ledger).counts[:, 2].any()


def test_erasure_finds_a_row_that_was_relabeled_and_then_deleted(tmp_path):
    rows, options = create_rows(400), {"firm_id": "f", "models": MODELS, "state_directory": tmp_path}
    summarize_log(rows, **options)
    erase_rows(tmp_path, {"client": ["new owner of the first row"]})
    assert summarize_log(rows[1:], **options).sizes.sum() < 400


@pytest.mark.parametrize("remedy", ["query_id", "returned_row"])
def test_relabeled_row_that_was_deleted_before_an_earlier_upload_is_unmatched_until_stated(tmp_path, remedy):
    """No pass has read the new label, so the log equals one that lost a row of the first client."""
    rows, options = create_rows(400), {"firm_id": "f", "models": MODELS, "state_directory": tmp_path}
    for start in (0, 1):
        summarize_log(rows[start:], **options)
    assert erase_rows(tmp_path, {"client": ["new owner of the first row"]}).unmatched_identifier_count == 1
    if remedy == "query_id":
        erase_rows(tmp_path, {"query_id": [rows.query_id[0]]})
    else:
        summarize_log(rows[:1].replace_columns(client="new owner of the first row") + rows[1:], **options)
    assert summarize_log(rows[1:], **options).sizes.sum() < 400
