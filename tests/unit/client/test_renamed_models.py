"""Rows that are credited to another model are never cut into cells again."""

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.ledger.state import Ledger
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import create_rows, resolve_holds, summarize_new_rows, summarize_rows
from tests.support.samples import create_table_data
from tests.unit.client.test_space_change import NEW_ROWS, OLD_ROWS, convert_rows

POOL = ("small", "large", "huge")
ROWS = create_rows(21, topics=[0], models=["small"])


def rename_models(rows, *names):
    return rows.replace_columns(model=np.resize(np.array(names), len(rows.cost)))


def test_model_that_the_operator_adds_does_not_isolate_a_waiting_row(tmp_path):
    rows, path = rename_models(ROWS, "Small"), tmp_path / "log.parquet"
    for count, pool in ((20, ["small"]), (21, ["small"]), (21, ["small", "Small"])):
        summary = summarize_log(
            rows[:count].write_parquet(path), firm_id="firm", models=pool, state_directory=tmp_path / "state"
        )
    assert summary.quality_sums.sum(axis=0) == pytest.approx([0, rows.quality[:20].sum()])


def test_cells_follow_repeated_renamings_whole():
    summarize_rows(ROWS[:20], ledger := Ledger(), POOL)
    for model in ("large", "huge", "small"):
        summary = summarize_rows(rename_models(ROWS, model), ledger, POOL)
        expected_sums = [ROWS.cost[:20].sum() * (name == model) for name in POOL]
        assert summary.cost_sums.sum(axis=0) == pytest.approx(expected_sums)


def test_parts_of_cells_are_withheld():
    summarize_rows(ROWS[:20], ledger := Ledger(), POOL)
    summary = summarize_rows(rename_models(ROWS, "small", "small", "large"), ledger, POOL)
    assert summary.counts.sum(axis=0).tolist() == [20, 0, 0]


def test_new_evaluations_of_the_same_queries_are_released():
    summarize_rows(ROWS[:20], ledger := Ledger(), POOL)
    answers = create_rows(21, seed=1)
    rows = rename_models(ROWS, "large").replace_columns(quality=answers.quality, cost=answers.cost)
    assert summarize_new_rows(rows, ledger, POOL).quality_sums.sum(axis=0) == pytest.approx([0, rows.quality.sum(), 0])


def test_replay_on_another_model_that_keeps_the_timestamps_is_released():
    rows, answers = ROWS.replace_columns(timestamp=1000 * np.arange(1, 22)), create_rows(21, seed=1)
    summarize_rows(rows, ledger := Ledger(), POOL)
    rows = rows.replace_columns(model="large", quality=answers.quality, cost=answers.cost)
    assert summarize_new_rows(rows, ledger, POOL).counts.sum(axis=0).tolist() == [0, 21, 0]


def test_later_replay_on_another_model_needs_no_answer():
    rows, answers = ROWS.replace_columns(timestamp=1000), create_rows(21, seed=1)
    summarize_rows(rows, ledger := Ledger(), POOL)
    rows = rows.replace_columns(model="large", quality=answers.quality, cost=answers.cost, timestamp=2000)
    assert summarize_rows(rows, ledger, POOL).counts.sum(axis=0).tolist() == [0, 21, 0]


def test_binary_scores_of_a_model_that_replaces_another_are_released():
    rows, rng = create_rows(400, topics=[0], models=["small"]), np.random.default_rng(1)
    summarize_rows(rows.replace_columns(quality=np.rint(rows.quality)), ledger := Ledger(), POOL)
    quality = np.where(rng.random(400) < 0.8, np.rint(rows.quality), 1 - np.rint(rows.quality))
    summary = summarize_new_rows(rows.replace_columns(model="large", quality=quality, cost=0.5), ledger, POOL)
    assert summary.quality_sums.sum(axis=0).tolist() == [0, quality.sum(), 0]


@pytest.mark.parametrize("is_rounded_earlier", [False, True])
def test_rounded_rows_keep_their_cells(is_rounded_earlier):
    summarize_rows(ROWS[:20], ledger := Ledger(), POOL)
    rows = ROWS.replace_columns(quality=ROWS.quality.round(2), cost=ROWS.cost.round(6))
    if is_rounded_earlier:
        summarize_rows(rows[:20], ledger, POOL)
    summary = summarize_rows(rename_models(rows, "large"), ledger, POOL)
    assert summary.quality_sums.sum(axis=0) == pytest.approx([0, ROWS.quality[:20].sum(), 0])


def test_rows_that_are_renamed_at_a_change_of_the_embedder_keep_their_cells():
    summarize_rows(OLD_ROWS[:-1].replace_columns(model="small"), ledger := Ledger())
    summary = convert_rows(NEW_ROWS.replace_columns(model="large", query_id=""), ledger)
    assert summary.counts.sum(axis=0).tolist() == [0, 0, 599]


@pytest.mark.parametrize(
    "columns",
    [
        {"quality": ROWS.quality / 2},
        {"quality": 1 - ROWS.quality, "cost": 0.5},
        {"quality": create_rows(21, seed=1).quality},
        {"quality": np.where(np.arange(21) % 5, ROWS.quality, 0), "cost": 0.5},
        {"quality": create_rows(21, seed=1).quality, "cost": 0.92 * ROWS.cost},
    ],
    ids=["scaled", "inverted_with_new_cost", "regraded", "partly_regraded_with_new_cost", "regraded_with_cost_factor"],
)
@pytest.mark.parametrize("timestamp", [-1, 2000])
def test_rows_that_are_renamed_and_regraded_at_once_are_withheld(columns, timestamp):
    other_rows, columns = create_rows(100, seed=2, topics=[0], models=["huge"]), columns | {"timestamp": timestamp}
    summarize_rows(other_rows + ROWS[:20].replace_columns(timestamp=min(timestamp, 1000)), ledger := Ledger(), POOL)
    summary = summarize_rows(other_rows + rename_models(ROWS, "large").replace_columns(**columns), ledger, POOL)
    assert summary.counts.sum(axis=0).tolist() == [0, 0, 100]


def test_waiting_rows_that_return_to_their_first_model_are_not_released_again():
    rows, ledger, sums = create_rows(26, topics=[0], models=["small"]), Ledger(), []
    for count, model in ((20, "small"), (24, "small"), (25, "large"), (26, "small")):
        sums.append(summarize_rows(rows[:count].replace_columns(model=model), ledger).quality_sums.sum())
    assert sums[3] - sums[2] != pytest.approx(rows.quality[25] - rows.quality[24], abs=1e-4)


def test_copies_under_a_second_spelling_are_not_released_again():
    """Two exports of one log spell the model differently, and the second spelling joins the pool."""
    rows, ledger = create_rows(21, topics=[0], models=["small"]), Ledger()
    summarize_rows(rows[:20], ledger)
    sums = summarize_rows(rows + rows.replace_columns(model="large"), ledger).quality_sums.sum(axis=0)
    assert sums[2] - sums[0] != pytest.approx(rows.quality[20], abs=1e-4)


def test_cell_under_two_spellings_does_not_isolate_one_below_a_raised_floor():
    rows, ledger = create_rows(45, topics=[0], models=["small"]), Ledger()
    other_rows = create_rows(6, seed=1, topics=[0], models=["large"])
    for log in (rows + other_rows, rows + other_rows + rename_models(rows, "large")):
        summarize_rows(log, ledger, POOL, max_centroid_count=1)
    log += create_rows(20, seed=2, topics=[0], models=["huge"])
    sums = summarize_rows(log, ledger, POOL, max_centroid_count=1, min_cell_size=8).quality_sums.sum(axis=0)
    assert sums[1] - sums[0] != pytest.approx(other_rows.quality.sum(), abs=1e-4)


@pytest.mark.parametrize("is_flat_price", [False, True])
def test_successor_with_about_the_same_costs_is_released(is_flat_price):
    rows, ledger = create_rows(400, topics=[0]), Ledger()
    for seed, model in enumerate(("small", "large")):
        rng = np.random.default_rng(seed + 10)
        cost = 0.01 if is_flat_price else 100 * rows.cost * rng.uniform(1, 1.02, 400)
        quality = rng.random(400) < 0.7
        summary = summarize_new_rows(rows.replace_columns(model=model, quality=quality, cost=cost), ledger, POOL)
    assert summary.quality_sums.sum(axis=0).tolist() == [0, quality.sum(), 0]


@pytest.mark.parametrize("is_later", [False, True])
@pytest.mark.parametrize("keeps_first_model", [False, True])
@pytest.mark.parametrize("cost_spread", [0, 0.004])
def test_model_with_the_same_price_and_fewer_failures_loses_no_row(cost_spread, keeps_first_model, is_later):
    rows, rng = create_rows(1000, topics=[0], models=["small"]), np.random.default_rng(1)
    rows = rows.replace_columns(quality=rng.permutation(1000) >= 40, timestamp=1000)
    summarize_rows(rows, ledger := Ledger(), POOL, row_identity="query_id")
    columns = {"quality": rng.permutation(1000) >= 5, "cost": rows.cost * (1 + cost_spread * rng.uniform(-1, 1, 1000))}
    other_rows = rows.replace_columns(model="large", timestamp=1000 + is_later, **columns)
    summary = summarize_new_rows(rows[: 1000 * keeps_first_model] + other_rows, ledger, POOL, row_identity="query_id")
    assert (summary.counts[:, 1].sum(), summary.quality_sums[:, 1].sum()) == (1000, 995)
    assert bool(ledger.header.holds) != (is_later and keeps_first_model and cost_spread > 0)


def test_renamed_and_regraded_log_that_is_sorted_by_cost_is_not_cut_again():
    rng, cost = np.random.default_rng(1), 0.01 * 1.0005 ** np.arange(1000)
    rows = create_rows(1000, topics=[0], models=["small"]).replace_columns(quality=rng.random(1000) < 0.6, cost=cost)
    summarize_rows(rows, ledger := Ledger(), POOL)
    rows = rows.replace_columns(model="large", quality=rows.quality ^ (np.arange(1000) % 10 == 0))
    other_rows = create_rows(100, seed=2, topics=[0], models=["huge"])
    for _ in range(2):
        assert not summarize_rows(rows + other_rows, ledger, POOL, row_identity="query_id").counts[:, :2].any()
        resolve_holds(ledger, "rewritten")


def test_renamed_cells_do_not_stay_as_expired_sums_of_a_log_with_routed_rows():
    routed_rows = create_rows(20, seed=1, topics=[0], models=["huge"]).replace_columns(table_version=7)
    summarize_rows(ROWS, ledger := Ledger(), POOL)
    # In the last pass, a rotation drops the renamed rows.
    for model, row_count in (("small", 21), ("large", 21), ("small", 21), ("large", 21), ("large", 0)):
        entries = summarize_rows(rename_models(ROWS, model)[:row_count] + routed_rows, ledger, POOL).list_entries()
        expected_counts = [21 * (model == "small"), 21 * (model == "large"), 20]
        assert np.bincount(entries["model"], entries["count"]).tolist() == expected_counts


def test_renamed_rows_without_timestamps_keep_their_age():
    rows, ledger = create_rows(44, topics=[0], models=["small"]), Ledger()
    # The last four rows wait for a cell.
    for row_count in (40, 44):
        summarize_rows(rows[:row_count], ledger, POOL, max_centroid_count=1)
    ledger.evaluations.values["oldest_time_seconds"] -= 10 * 86_400
    rows = rename_models(rows, "large") + create_rows(30, seed=1, topics=[0], models=["large"])
    assert summarize_rows(rows, ledger, POOL, max_centroid_count=1, max_age_days=5).counts.sum() == 30


def test_cells_that_merged_under_another_model_return_merged():
    rows, ledger = create_rows(300, topics=[0, 1], models=["small"]), Ledger()
    summarize_rows(rows[:150], ledger, POOL)
    summarize_rows(rename_models(rows, "large"), ledger, POOL)
    expected = summarize_rows(rename_models(rows, "large"), ledger, POOL, min_cell_size=12)
    for column in (0, 1, 0):
        summary = summarize_rows(rename_models(rows, POOL[column]), ledger, POOL, min_cell_size=12)
        assert summary.counts.sum() == expected.counts.sum()
        assert summary.quality_sums[:, column] == pytest.approx(expected.quality_sums[:, 1])
    members = np.sort(ledger.evaluations.values[ledger.evaluations.values["cell"] >= 0], order=["query", "model"])
    cell_pairs = np.unique(members["cell"].reshape(-1, 2), axis=0)
    assert len(np.unique(cell_pairs)) == cell_pairs.size


@pytest.mark.parametrize("is_rotated_first", [False, True])
def test_expired_sums_return_with_their_retired_model(is_rotated_first):
    routed_rows = create_rows(20, seed=1, topics=[0], models=["huge"]).replace_columns(table_version=7)
    summarize_rows(ROWS, ledger := Ledger(), POOL)
    summarize_rows(routed_rows if is_rotated_first else ROWS + routed_rows, ledger, POOL)
    for pool, expected_count in ((POOL[1:], 20), (POOL[1:], 20), (POOL, 41), (POOL, 41)):
        assert summarize_rows(routed_rows, ledger, pool).list_entries()["count"].sum() == expected_count


@pytest.mark.parametrize("is_rotated", [False, True])
def test_cell_of_which_half_the_rows_return_to_their_first_model_is_sent_once(is_rotated):
    rows, ledger = create_rows(26, topics=[0], models=["small"]), Ledger()
    routed_rows = create_rows(20, seed=1, topics=[0], models=["huge"]).replace_columns(table_version=7)
    # The last cell has six rows.
    last_rows = rename_models(rows[: 0 if is_rotated else 23], "large") + rows[23:]
    for log in (rows, rename_models(rows, "large"), last_rows, last_rows):
        entries = summarize_rows(log + routed_rows, ledger, POOL, max_centroid_count=1).list_entries()
        assert entries["count"].sum() == 46


@pytest.mark.parametrize("has_timestamps", [False, True])
def test_rotation_after_a_rename_keeps_the_expired_sums(has_timestamps):
    numbers, table = np.arange(1, 901), RoutingTable(create_table_data(101, POOL))
    rows = create_rows(900, models=["small"]).replace_columns(
        timestamp=numbers if has_timestamps else -1, table_version=np.where(numbers > 300, 7, -1)
    )
    expected_count = summarize_rows(rows, ledger := Ledger(), POOL, table).list_entries()["count"].sum()
    for start in (0, 150, 300, 600):
        summary = summarize_rows(rename_models(rows, "large")[start:], ledger, POOL, table)
        assert summary.list_entries()["count"].sum() == expected_count
