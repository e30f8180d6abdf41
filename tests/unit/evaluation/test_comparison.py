from dataclasses import replace

import msgspec
import numpy as np
import pandas as pd
import pytest
from threadpoolctl import threadpool_limits

from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.client.evaluation.comparison import compare_routers, hold_out_rows
from fedrouter.client.evaluation.cost_weight import recommend_cost_weight
from fedrouter.client.evaluation.estimator import OutcomeEstimator
from fedrouter.client.logs import open_log
from fedrouter.embedders.loading import DEFAULT_EMBEDDER
from fedrouter.errors import InvalidInputError, InvalidLogError
from fedrouter.formats.federation import PriceChange
from fedrouter.formats.table import ModelChange, TableData
from fedrouter.policy.table.reference import choose_models, compute_estimates
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.samples import add_input_costs, change_table, create_table_data

VERSION = 1_800_000_000_000
MODELS = ("a", "untried", "b", "c")
TABLE = create_table_data(VERSION, MODELS, dimension=16)


def compute_true_quality(embeddings):
    """The table is right, except that queries with a positive first value are harder for every model."""
    return compute_estimates(TABLE, embeddings).quality * np.where(embeddings[:, :1] > 0, 0.4, 1)


def create_log(path, row_count, later_row_count=0, reverse=False):
    """Hard queries mostly went to model c, so plain means per model are misleading."""
    rng = np.random.default_rng(1)
    embeddings = rng.normal(size=(row_count, 16)).astype(np.float32)
    prefers_c = (embeddings[:, 0] > 0) & (rng.random(row_count) < 0.7)
    cells = np.arange(row_count), np.where(prefers_c, 3, rng.choice([0, 2, 3], row_count, p=[0.45, 0.45, 0.1]))
    columns = {
        "embedding": list(embeddings),
        "model": np.array(MODELS)[cells[1]],
        "quality": rng.random(row_count) < compute_true_quality(embeddings)[cells],
        "cost": compute_estimates(TABLE, embeddings).cost[cells],
        "timestamp": VERSION + np.arange(row_count) + 1 - (row_count - later_row_count),
    }
    pd.DataFrame(columns)[:: -1 if reverse else 1].to_parquet(path)
    return open_log(path)


@pytest.fixture(scope="module", autouse=True)
def limit_blas_threads():
    """Spinning BLAS threads slow down the other test workers."""
    with threadpool_limits(1):
        yield


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    return hold_out_rows(create_log(tmp_path_factory.mktemp("log") / "log.parquet", 50_000, 30_000), TABLE)


def test_estimator_matches_a_hand_computed_value():
    estimator = OutcomeEstimator(
        query_indices=np.arange(2),
        logged_models=np.array([0, 1]),
        observed=np.array([[1.0, 0.0], [0.1, 0.1]]),
        predicted=np.full((2, 2, 2), 0.5),
        propensities=np.array([[0.25, 0.75], [0.005, 0.995]]),
        training_counts=np.ones((2, 2)),
    )
    expected_quality = [2.5, 0.5]  # 0.5 + (1 - 0.5) / 0.25; the second row used another model.
    assert estimator.estimate_outcomes(np.array([0, 0]))[0].tolist() == expected_quality
    assert estimator.compute_unmeasurable_share(np.array([0, 0])) == 0.5


def test_intervals_cover_the_truth_in_a_confounded_log(data):
    report = compare_routers(data, 10)
    assert (report.held_out_rows, report.held_out_row_count) == ("later_than_table", 30_000)
    true_quality = compute_true_quality(data.rows.queries.astype(np.float32))[:, data.models]
    for result, choices in zip(report.results, data.choose_models(10, None), strict=True):
        assert (
            abs(result.quality.mean - true_quality[np.arange(30_000), choices].mean())
            < 1.5 * result.quality.margin
            < 0.03
        )
    assert all(result.shared_table_gain.mean > result.shared_table_gain.margin for result in report.results[1:])
    mean_of_c = data.estimator.estimate_outcomes(np.full(30_000, 2))[0].mean()
    assert abs(mean_of_c - true_quality[:, 2].mean()) < 0.03
    assert data.rows.quality[data.rows.model_indices == 3].mean() < true_quality[:, 2].mean() - 0.08


def test_intervals_cover_the_truth_in_logs_that_the_table_routed(tmp_path):
    """The table decides deterministically, so most choices of the other routers have no held-out row."""
    errors = []
    for seed in range(12):
        rng = np.random.default_rng(seed)
        embeddings = rng.normal(size=(12_000, 16)).astype(np.float32)
        estimates, is_later = compute_estimates(TABLE, embeddings), np.arange(12_000) >= 2000
        cells = np.arange(12_000), np.where(is_later, choose_models(TABLE, estimates, 10), rng.integers(4, size=12_000))
        columns = {"embedding": list(embeddings), "model": np.array(MODELS)[cells[1]], "cost": estimates.cost[cells]}
        columns |= {
            "quality": rng.random(12_000) < estimates.quality[cells],
            "timestamp": VERSION - 1000 + 2000 * is_later,
        }
        pd.DataFrame(columns).to_parquet(tmp_path / "log.parquet")
        data = hold_out_rows(open_log(tmp_path / "log.parquet"), TABLE)
        utilities = (data.table_estimates.quality - 10 * data.table_estimates.cost)[:, data.models]
        truths = [utilities[np.arange(10_000), choices].mean() for choices in data.choose_models(10, None)]
        table, *others = compare_routers(data, 10).results
        errors.append(abs(table.utility.mean - truths[0]) / table.utility.margin)
        for result, truth in zip(others, truths[1:], strict=True):
            errors.append(abs(result.shared_table_gain.mean - (truths[0] - truth)) / result.shared_table_gain.margin)
    # An exact 95% interval gives 0.51.
    assert np.sqrt(np.mean(np.square(errors))) < 0.7 and max(errors) < 1.5


def test_untried_share_respects_allowed_models(data):
    expected_share = np.mean(choose_models(TABLE, data.table_estimates, 10) == 1)
    assert compare_routers(data, 10).untried_share == expected_share > 0.1
    restricted = compare_routers(data, 10, ["b"])
    assert (restricted.untried_share, restricted.best_single_model) == (0, "b")


def test_budget_and_quality_floor_give_the_limiting_cost_weight(data):
    outcome = recommend_cost_weight(TABLE, data.rows, 0.009, None)
    choices = choose_models(TABLE, data.table_estimates, outcome.cost_weight)
    assert 0.0085 < data.table_estimates.cost[np.arange(30_000), choices].mean() < 0.0091
    floor_outcome = recommend_cost_weight(TABLE, data.rows, None, outcome.expected_quality)
    assert floor_outcome.cost_weight == outcome.cost_weight
    for budget, min_quality in [(1e-6, None), (None, 0.99), (0.009, outcome.expected_quality + 0.02)]:
        with pytest.raises(InvalidInputError, match="no cost_weight meets"):
            recommend_cost_weight(TABLE, data.rows, budget, min_quality)


def test_recommended_weight_has_its_predicted_cost_on_a_node_behind_long_prompts(data):
    table, rows = RoutingTable(add_input_costs(TABLE)), data.rows.select(slice(2000))
    rows = replace(rows, input_tokens=np.resize([100, 30_000], 2000))
    estimates, indices = rows.compute_estimates(table.data), np.arange(2000)
    rows = replace(rows, cost=estimates.cost[indices, rows.model_indices].astype(float))

    def compute_cost(cost_weight):
        models = table.route_batch(rows.queries.astype(np.float32), cost_weight, input_tokens=rows.input_tokens).models
        return estimates.cost[indices, list(map(MODELS.index, models))].mean()

    outcome = recommend_cost_weight(table.data, rows, compute_cost(10), None)
    assert outcome.expected_cost == pytest.approx(compute_cost(outcome.cost_weight), rel=0.001)


@pytest.mark.parametrize("has_embedder", [False, True])
def test_recommended_weight_allows_for_the_length_of_a_text_request_if_the_log_has_no_tokens(data, has_embedder):
    table = change_table(add_input_costs(TABLE), typical_input_tokens=30_000, has_assumed_split=0)
    header = msgspec.structs.replace(table.header, embedder=DEFAULT_EMBEDDER if has_embedder else None)
    rows, indices = replace(data.rows.select(slice(2000)), input_tokens=np.zeros(2000, np.int64)), np.arange(2000)
    costs = rows.compute_estimates(table).cost
    rows = replace(rows, cost=costs[indices, rows.model_indices].astype(float))

    def compute_cost(cost_weight):
        queries, input_tokens = rows.queries.astype(np.float32), 30_000 if has_embedder else None
        models = RoutingTable(table).route_batch(queries, cost_weight, input_tokens=input_tokens).models
        return costs[indices, list(map(MODELS.index, models))].mean()

    outcome = recommend_cost_weight(replace(table, header=header), rows, compute_cost(10), None)
    assert outcome.expected_cost == pytest.approx(compute_cost(outcome.cost_weight), rel=0.001)


@pytest.mark.parametrize("cost_weight", [10, 30])
def test_comparison_scores_the_choices_of_a_node_behind_long_prompts(data, cost_weight):
    table, input_tokens = add_input_costs(TABLE), np.resize([100, 30_000], len(data.rows))
    rows = replace(data.rows, input_tokens=input_tokens)
    data = replace(data, table=table, rows=rows, table_estimates=rows.compute_estimates(table))
    names, queries = data.get_measured_models(None), rows.queries.astype(np.float32)
    tried_models, free_models = (
        RoutingTable(table).route_batch(queries, cost_weight, allowed_models=entry, input_tokens=input_tokens).models
        for entry in (names, None)
    )
    assert np.mean(np.array(names)[data.choose_models(cost_weight, None)[0]] == tried_models) > 0.999
    expected_share = free_models.count("untried") / len(rows)
    assert compare_routers(data, cost_weight).untried_share == pytest.approx(expected_share, abs=0.001)


def test_quality_floor_that_the_cheapest_models_meet_gives_a_moderate_cost_weight(data):
    def compute_cost(cost_weight):
        choices = choose_models(TABLE, data.table_estimates, cost_weight)
        return data.table_estimates.cost[np.arange(20_000), choices[:20_000]].mean()

    cost_weight = recommend_cost_weight(TABLE, data.rows, None, 0.01).cost_weight
    assert compute_cost(cost_weight) <= 1.01 * compute_cost(1e8) < compute_cost(0.9 * cost_weight)


def test_small_logs(tmp_path):
    assert not hold_out_rows(create_log(tmp_path / "log.parquet", 500), TABLE).is_later_than_table
    with pytest.raises(InvalidLogError, match="row_count=100"):
        hold_out_rows(create_log(tmp_path / "log.parquet", 100), TABLE)


def test_blend_sample_is_bounded_and_independent_of_row_order(tmp_path):
    logs = [create_log(tmp_path / f"{reverse}.parquet", 3000, reverse=reverse) for reverse in (False, True)]
    first, second = (create_blend(log, RoutingTable(TABLE), 500) for log in logs)
    assert (len(first.quality), first.digest) == (500, second.digest)


def test_blend_sample_keeps_a_short_calibration_run(tmp_path):
    path = tmp_path / "log.parquet"
    create_log(path, 20_000)
    frame = pd.read_parquet(path)
    frame.loc[frame.index[-30:], "model"] = "untried"
    frame.to_parquet(path)
    blend = create_blend(open_log(path), RoutingTable(TABLE), 500)
    assert (len(blend.quality), np.count_nonzero(blend.model_indices == 1)) == (500, 30)


def test_both_routers_and_the_budget_use_the_rows_lengths(tmp_path):
    path, table = tmp_path / "log.parquet", change_table(TABLE, input_token_costs=[1e-6, 9e-6, 2e-6, 8e-6])
    create_log(path, 8000)
    frame = pd.read_parquet(path).assign(input_tokens=np.tile([100, 40_000], 4000))
    frame["cost"] += frame.input_tokens * frame.model.map({"a": 1e-6, "b": 2e-6, "c": 8e-6})
    frame.to_parquet(path)
    data = hold_out_rows(open_log(path), table)
    is_long = data.rows.input_tokens > 100
    shared_choices, own_choices, _ = data.choose_models(10, None)
    assert np.mean(own_choices[is_long] == 2) == 0 < np.mean(own_choices[~is_long] == 2)
    options = {"allowed_models": data.get_measured_models(None), "input_tokens": data.rows.input_tokens}
    node_models = RoutingTable(table).route_batch(data.rows.queries.astype(np.float32), 10, **options).models
    assert [MODELS[index] for index in data.models[shared_choices]] == node_models
    assert np.mean(shared_choices[is_long] == 2) < np.mean(shared_choices[~is_long] == 2)
    # Half of the rows cost at least 40,000 tokens at 1 USD per million.
    with pytest.raises(InvalidInputError, match="no cost_weight meets"):
        recommend_cost_weight(table, data.rows, 0.019, None)


def change_header(**fields):
    return TableData(msgspec.structs.replace(TABLE.header, **fields), TABLE.arrays)


def assert_cost_is_the_tables(table, rows, factor=1):
    outcome = recommend_cost_weight(table, rows, 1000, None, ["c"])
    assert outcome.expected_cost == pytest.approx(factor * rows.compute_estimates(table).cost[:, 3].mean(), rel=0.01)


@pytest.mark.parametrize("price_factor", [3, 1 / 3])
@pytest.mark.parametrize("follows_change", [False, True])
@pytest.mark.parametrize(("changed_models", "firm_factor"), [(["c"], 1), (["c"], 2), (MODELS, 1)])
def test_undated_rows_do_not_cancel_a_price_change(data, price_factor, follows_change, changed_models, firm_factor):
    changes = {name: (PriceChange(VERSION, price_factor),) for name in changed_models}
    pool = [msgspec.structs.replace(model, price_changes=changes.get(model.name, ())) for model in TABLE.header.models]
    rows = data.rows.select(slice(2000))
    is_new = np.isin(MODELS, changed_models)[rows.model_indices] & follows_change
    rows = replace(rows, timestamps_ms=np.full(2000, -1), cost=rows.cost * firm_factor * price_factor**is_new)
    if changed_models == MODELS and price_factor < 1 and not follows_change:
        firm_factor /= price_factor  # Longer requests at the new price give the same log, and must keep the budget.
    assert_cost_is_the_tables(change_header(models=tuple(pool)), rows, firm_factor)


def test_earlier_rows_do_not_cancel_a_detected_change(data):
    fields = {"since_version": VERSION + 15_000, "detected_version": VERSION, "size": 1, "query_share": 1}
    changes = [ModelChange(model=name, metric=metric, **fields) for name in MODELS for metric in ("cost", "quality")]
    table, rows = change_header(model_changes=tuple(changes)), data.rows.select(slice(4000))
    is_current = rows.timestamps_ms >= VERSION + 15_000
    expected_quality = recommend_cost_weight(TABLE, rows, 1000, None).expected_quality
    rows = replace(rows, cost=rows.cost * is_current, quality=rows.quality * is_current)
    assert_cost_is_the_tables(table, rows)
    assert recommend_cost_weight(table, rows, 1000, None).expected_quality == pytest.approx(expected_quality, abs=0.02)
