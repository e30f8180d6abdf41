"""The blend recovers what is particular to a firm, and leaves the table alone where the firm is like the others."""

import dataclasses
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit, logit

from fedrouter import CalibrationPlanner, ModelSpec, RoutingTable, create_blend
from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import PriceChange
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.migrations.table_views import convert_to_version_2
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, ModelChange
from fedrouter.policy.table.blend import Blend, BlendHeader, apply_blend, load_blend
from fedrouter.policy.table.blend.posterior import Grades, Prior, fit_posterior
from fedrouter.policy.table.blend.predictions import predict_rows
from fedrouter.policy.table.reference import compute_estimates
from fedrouter.router.migration.blend_rules import apply_released_rules
from tests.support.samples import add_input_costs, change_table, create_table_data

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
POOL = tuple(ModelSpec(name, input_price=2.0, output_price=8.0) for name in ("a", "b", "c", "untried"))
TABLE = change_table(
    add_input_costs(create_table_data(models=POOL, dimension=16)),
    input_token_costs=[2e-6] * 4,
    has_assumed_split=0,
    quality_deviations=0,
    firm_covariance=0.1 + 0.02**2 * np.eye(4),
)
QUERY = np.ones(16)


def create_rows(offsets=(0, 0, 0), row_count=15_000, seed=0):
    """Return a log with binary scores whose log-odds differ from the table's by `offsets`."""
    rng = np.random.default_rng(seed)
    embeddings, models = rng.normal(size=(row_count, 16)).astype(np.float32), np.arange(row_count) % 3
    lengths, cells = rng.integers(100, 8000, row_count), (np.arange(row_count), models)
    estimates = compute_estimates(TABLE, embeddings, lengths)
    quality = rng.random(row_count) < expit(logit(estimates.quality[cells]) + np.take(offsets, models))
    columns = {"embedding": list(embeddings), "model": np.take(list("abc"), models), "quality": quality.astype(float)}
    return pd.DataFrame(columns | {"cost": estimates.cost[cells].astype(float), "input_tokens": lengths})


@pytest.fixture
def blend_table(tmp_path):
    def blend_table(rows, data=TABLE, **options):
        rows.to_parquet(tmp_path / "log.parquet")
        table = RoutingTable(data)
        return table.apply_blend(create_blend(tmp_path / "log.parquet", table, **options))

    return blend_table


def get_shifts(table):
    return (table.data.arrays.quality_scores - TABLE.arrays.quality_scores).mean(axis=0)


def get_cost_ratios(table, input_tokens, data=TABLE):
    blended, shared = (entry.estimate_models(QUERY, input_tokens) for entry in (table, RoutingTable(data)))
    return [blended[name].cost / shared[name].cost for name in table.models]


def test_firm_that_differs_is_followed_although_the_others_are_alike(blend_table):
    assert_allclose(get_shifts(blend_table(create_rows([0.6, -0.6, 0]))), [0.6, -0.6, 0, 0], atol=0.12)


@pytest.mark.parametrize(("firm_deviation", "offset", "expected"), [(0.02, 2, 1.2), (0.02, -2, -2), (0.5, 2, 2)])
def test_preference_far_above_those_of_other_firms_counts_in_part(blend_table, firm_deviation, offset, expected):
    data = change_table(TABLE, firm_covariance=firm_deviation**2 * np.eye(4))
    shifts = get_shifts(blend_table(create_rows([offset, 0, 0]), data))
    assert shifts[0] - shifts[1] == pytest.approx(expected, abs=0.2)


@pytest.mark.parametrize(
    "rows",
    [
        create_rows([0.8, 0.8, 0.8]),
        create_rows().eval("quality = 0.3 + 0.5 * quality"),
        create_rows(row_count=3),
        create_rows(row_count=60),
    ],
    ids=["lenient", "compressed", "3 rows", "60 rows"],
)
def test_grader_and_noise_cause_no_preference(blend_table, rows):
    assert_allclose(blend_table(rows).data.arrays.quality_scores, TABLE.arrays.quality_scores, atol=0.03)


@pytest.mark.parametrize("slope", [0, 0.4, 0.7])
@pytest.mark.parametrize("logits", [[1.6, 3.2], [0.5, 1.5, 2.2, 3]])
def test_scores_that_vary_less_than_predicted_keep_each_models_mean(logits, slope):
    for seed in range(5):
        rng, models = np.random.default_rng(seed), np.arange(30_000) % len(logits)
        means, deviations = np.take(logits, models), rng.normal(0, 0.6, len(models))
        scores = 1.0 * (rng.random(len(models)) < expit(means + slope * deviations))
        grades = Grades(models, expit(means + deviations), scores, np.zeros(len(models), bool))
        assert np.ptp(fit_posterior(Prior(0.05**2 * np.eye(len(logits)), 0.3**2), grades).means) < 0.3


@pytest.mark.parametrize("firm_deviation", [0.02, 0.6])
@pytest.mark.parametrize(("row_count", "min_share", "max_share"), [(15, 0, 0.01), (60, 0.9, 1)])
def test_few_outstanding_rows_win_a_poor_model_only_exploration(
    blend_table, firm_deviation, row_count, min_share, max_share
):
    fields = {"quality_scores": [0.6, 0.5, 0.4, -0.2], "quality_slopes": 0, "quality_margins": 0}
    data = change_table(TABLE, **fields, monitoring_bonuses=0, firm_covariance=firm_deviation**2 * np.eye(4))
    rows = create_rows(row_count=3000 + row_count).assign(quality=np.resize([0.4, 0.84], 3000 + row_count))
    rows.loc[3000:, ["model", "quality"]] = "untried", 1.0
    table, embeddings = blend_table(rows, data), np.stack(rows.embedding)
    assert min_share <= table.route_batch(embeddings, 0).models.count("untried") / len(rows) <= max_share
    assert table.route_batch(embeddings, 0, explore=True).models.count("untried") > 0.9 * len(rows)


def test_few_poor_rows_count_at_once(blend_table):
    rows = create_rows(row_count=3015)
    rows.loc[3000:, ["model", "quality"]] = "untried", 0.0
    assert get_shifts(blend_table(rows, change_table(TABLE, firm_covariance=0.36 * np.eye(4))))[3] < -0.5


def test_log_of_only_a_few_good_rows_changes_no_estimate(blend_table):
    data = change_table(TABLE, quality_scores=-3, quality_slopes=0, firm_covariance=np.eye(4) - 0.25)
    rows = create_rows(row_count=12).assign(model="a", quality=np.resize([1, 0.7], 12))
    assert (blend_table(rows, data).data.arrays.quality_scores == -3).all()


def test_untried_model_follows_the_model_that_similar_firms_rate_alike(blend_table):
    pattern = np.array([1, -1, -1, 1])
    data = change_table(TABLE, firm_covariance=0.25 * np.outer(pattern, pattern) + 0.003 * np.eye(4))
    rows = create_rows([0.5, -0.5, -0.5], row_count=30_000)
    assert_allclose(get_shifts(blend_table(rows, data)), 0.5 * pattern, atol=0.12)


def test_inverted_grader_is_refused(blend_table):
    with pytest.raises(InvalidInputError, match="reverse score_range"):
        blend_table(create_rows().eval("quality = 1 - quality"))


def test_rows_from_before_a_model_changed_do_not_undo_the_change(blend_table):
    change = ModelChange(model="a", metric="quality", since_version=7, detected_version=8, size=-0.2, query_share=1)
    old_rows, new_rows = create_rows([1, 0, 0]).assign(table_version=6), create_rows(seed=1).assign(table_version=7)
    rows = pd.concat([old_rows, new_rows])
    assert get_shifts(blend_table(rows))[0] > 0.2
    assert_allclose(get_shifts(blend_table(rows, change_table(TABLE, model_changes=(change,)))), 0, atol=0.03)


@pytest.mark.parametrize("sign", [-1, 1])
def test_earlier_rows_that_a_change_cannot_explain_keep_their_preference(blend_table, sign):
    change = ModelChange(
        model="a", metric="quality", since_version=7, detected_version=8, size=0.3 * sign, query_share=0.2
    )
    rows = create_rows([0.6 * sign, 0, 0])
    expected = get_shifts(blend_table(rows))
    assert sign * expected[0] > 0.2
    assert_allclose(get_shifts(blend_table(rows, change_table(TABLE, model_changes=(change,)))), expected, atol=0.01)


def test_earlier_rows_that_are_kept_do_not_undo_a_loss_in_some_topics(blend_table):
    change = ModelChange(model="a", metric="quality", since_version=7, detected_version=8, size=-0.3, query_share=0.2)
    rows = create_rows([-0.8, 0, 0], row_count=12_000)
    is_changed = (embeddings := np.stack(rows.embedding))[:, 0] > np.quantile(embeddings[:, 0], 0.85)
    rows["quality"] = rows.quality.mask(is_changed & (rows.model == "a"), 1.0)
    data = blend_table(rows, change_table(TABLE, model_changes=(change,))).data
    blended, shared = (compute_estimates(entry, embeddings[is_changed]).quality[:, 0].mean() for entry in (data, TABLE))
    assert blended < shared


def test_unrouted_rows_count_after_a_change_by_their_timestamps(blend_table):
    time_ms = 1_790_000_000_000
    versions = {"since_version": time_ms, "detected_version": time_ms + 1}
    change = ModelChange(model="a", metric="quality", **versions, size=-0.2, query_share=1)
    data, rows = change_table(TABLE, model_changes=(change,)), create_rows([1, 0, 0])
    assert_allclose(get_shifts(blend_table(rows.assign(timestamp=time_ms - 1000), data)), 0, atol=0.03)
    assert get_shifts(blend_table(rows.assign(timestamp=time_ms + 1000), data))[0] > 0.2


def test_own_rows_remove_the_margin_of_a_model_that_rests_on_few_firms(blend_table):
    data = change_table(TABLE, quality_margins=[0.7, 0, 0, 0.7], quality_deviations=0.02)
    assert_allclose(blend_table(create_rows(), data).data.arrays.quality_margins[0], [0, 0, 0, 0.7], atol=0.02)


@pytest.mark.parametrize(
    ("offset", "row_count", "min_share", "max_share"),
    [(2, 300, 0.8, 1), (9, 15, 0, 0), (9, 29, 0, 0), (-2, 300, 0, 0.01)],
)
def test_model_without_evidence_in_the_table_gets_traffic_from_enough_good_rows(
    blend_table, offset, row_count, min_share, max_share
):
    data = change_table(TABLE, quality_margins=[NO_EVIDENCE_MARGIN, 0, 0, 0])
    rows = create_rows([offset, 0, 0], row_count=3000).query(f"model != 'a' or index < {3 * row_count}")
    table = blend_table(rows, data)
    assert min_share <= table.route_batch(np.stack(rows.embedding), 0).models.count("a") / len(rows) <= max_share
    assert_allclose(get_shifts(table)[1:], 0, atol=0.03)


def test_costs_follow_the_firms_discount_and_typical_length(blend_table):
    rows = create_rows()
    rows.loc[rows.model == "a", "cost"] *= 0.5
    table = blend_table(rows)
    for input_tokens in (10, 50_000):
        assert_allclose(get_cost_ratios(table, input_tokens)[:3], [0.5, 1, 1], rtol=0.02)
    assert table.data.arrays.typical_input_tokens.mean() == pytest.approx(rows.input_tokens.mean(), rel=0.15)


@pytest.mark.parametrize(
    "arrays", [{"typical_input_tokens": 60}, {"typical_input_tokens": 240, "has_assumed_split": 1, "cost_slopes": 0}]
)
def test_short_answers_in_rows_with_input_tokens_do_not_lower_the_input_price(blend_table, arrays):
    """All rows are at list prices. The 20 with `input_tokens` have answers of 40% of the others' length."""
    data = change_table(TABLE, costs=8e-4, **arrays)
    rows = create_rows(row_count=1020)
    cells, has_length = (np.arange(len(rows)), np.arange(len(rows)) % 3), rows.index >= 1000
    estimates = compute_estimates(data, np.stack(rows.embedding))
    rows["cost"] = np.where(has_length, 0.4 * estimates.output_cost[cells] + 2e-6 * 55, estimates.cost[cells])
    rows["cost"] *= np.random.default_rng(0).uniform(0.8, 1.2, len(rows))
    rows["input_tokens"] = pd.Series(55, rows.index, "Int64").where(has_length)
    assert_allclose(get_cost_ratios(blend_table(rows, data), 18_000, data), 1, atol=0.1)


@pytest.mark.parametrize(("exponent", "noise"), [(0.3, 0), (1.5, 0), (2, 0.2)])
def test_answers_that_vary_unlike_the_tables_do_not_move_the_input_price(blend_table, exponent, noise):
    data, rows = change_table(TABLE, costs=8e-4, typical_input_tokens=60), create_rows(row_count=1000)
    output_costs = compute_estimates(data, np.stack(rows.embedding)).output_cost[rows.index, rows.index % 3]
    costs = 3e-4 * (output_costs.astype(float) / 8e-4) ** exponent + 2e-6 * 55
    rows = rows.assign(cost=costs * np.random.default_rng(0).uniform(1 - noise, 1 + noise, 1000), input_tokens=55)
    assert_allclose(get_cost_ratios(blend_table(rows, data), 18_000, data), 1, atol=0.1)


def test_cheap_long_prompts_of_one_model_do_not_lower_the_input_prices_of_the_others(blend_table):
    data, rows = change_table(TABLE, costs=8e-4, typical_input_tokens=60), create_rows(row_count=1200)
    is_long = (rows.model == "c") & (rows.index < 54)
    rows["input_tokens"] = np.where(is_long, 160_000, 55)
    output_costs = compute_estimates(data, np.stack(rows.embedding)).output_cost[rows.index, rows.index % 3]
    rows["cost"] = output_costs + 2e-6 * rows.input_tokens * np.where(is_long, 0.1, 1)
    ratios = get_cost_ratios(blend_table(rows, data), 160_000, data)
    assert 0.1 <= ratios.pop(2) < 0.35 and ratios == pytest.approx([1] * 3, abs=0.1)


@pytest.mark.parametrize("factor", [0, 100])
def test_unknown_costs_and_costs_in_cents_are_ignored(blend_table, factor):
    assert_allclose(get_cost_ratios(blend_table(create_rows().eval(f"cost = cost * {factor}")), 1000), 1, rtol=1e-5)


@pytest.mark.parametrize("columns", [{}, {"timestamp": "2026-01-01"}])
def test_rows_at_an_earlier_price_do_not_undo_a_price_change(blend_table, columns):
    cheaper_model = msgspec.structs.replace(POOL[0], price_changes=(PriceChange(1_790_000_000_000, 0.25),))
    data = change_table(TABLE, models=(cheaper_model, *POOL[1:]))
    assert_allclose(get_cost_ratios(blend_table(create_rows().assign(**columns), data), 1000, data), 1, rtol=1e-3)


def test_stated_prices_replace_the_list_prices(blend_table):
    prices = [ModelSpec("a", input_price=1, output_price=2), ModelSpec("untried", input_price=0, output_price=0)]
    table = blend_table(create_rows(), prices=prices)
    assert_allclose(get_cost_ratios(table, 0), [0.25, 1, 1, 0], rtol=0.01)
    assert_allclose(get_cost_ratios(table, 10**9), [0.5, 1, 1, 0], rtol=0.01)
    assert RoutingTable.from_bytes(table.to_bytes()).estimate_models(QUERY) == table.estimate_models(QUERY)


@pytest.mark.parametrize("price", [ModelSpec("a", input_price=1), ModelSpec("x", input_price=1, output_price=1)])
def test_incomplete_or_unknown_price_is_refused(blend_table, price):
    with pytest.raises(InvalidInputError, match=f"model='{price.name}'"):
        blend_table(create_rows(row_count=9), prices=[price])


def test_rows_are_erased_by_label_and_an_empty_blend_changes_no_estimate(tmp_path):
    create_rows(row_count=9).assign(matter=list("xxyyyyzzz")).to_parquet(tmp_path / "log.parquet")
    blend = create_blend(tmp_path / "log.parquet", RoutingTable(TABLE))
    assert blend.find_rows({hash_identifier("matter", "Y")}).sum() == 4
    table = RoutingTable(TABLE).apply_blend(Blend.from_bytes(blend.select_rows(np.zeros(9, bool)).to_bytes()))
    assert (get_shifts(table).tolist(), get_cost_ratios(table, None)) == ([0] * 4, [1] * 4)
    with pytest.raises(InvalidInputError, match="expected a shared table"):
        table.apply_blend(blend)


def test_uncertain_model_gets_a_limited_share_until_the_firm_has_graded_it(blend_table):
    scores, rows = TABLE.arrays.quality_scores.copy(), create_rows(row_count=3000)
    scores[:, 3] += 1.5
    data = change_table(TABLE, quality_scores=scores, firm_covariance=np.eye(4), quality_margins=0)
    grades = create_rows(row_count=1000, seed=1).assign(model="untried")
    estimates = compute_estimates(data, np.stack(grades.embedding), grades.input_tokens.to_numpy())
    grades["quality"] = (np.random.default_rng(2).random(len(grades)) < estimates.quality[:, 3]).astype(float)
    grades["cost"] = estimates.cost[:, 3].astype(float)
    logs = rows, rows.assign(table_version=1), pd.concat([rows, grades]).assign(table_version=1)
    shared_share, first_share, feedback_share, graded_share = (
        table.route_batch(np.stack(rows.embedding)).models.count("untried") / len(rows)
        for table in (RoutingTable(data), *(blend_table(log, data) for log in logs))
    )
    assert 0.03 < min(first_share, feedback_share) <= max(first_share, feedback_share) < 0.25 * shared_share
    # With ten grades per table, such a share would teach the firm nothing.
    table = blend_table(rows.assign(table_version=1 * (rows.index < 10)), data)
    assert table.route_batch(np.stack(rows.embedding)).models.count("untried") > 2 * feedback_share * len(rows)
    assert graded_share == pytest.approx(shared_share, abs=0.03)


def test_leading_model_with_few_grades_keeps_close_queries_that_an_own_router_would_give_it(blend_table):
    scores = np.where(np.arange(33)[:, None] % 4 == 0, [1.0, 1.08, -3, -3], [1.0, 0.3, -3, -3])
    fields = {"quality_slopes": 0, "quality_margins": 0, "firm_covariance": 0.25 * np.eye(4)}
    data, shares = change_table(TABLE, quality_scores=scores, **fields), []
    for row_count in (120, 12_000):
        rows = create_rows(row_count=row_count)
        quality = compute_estimates(data, np.stack(rows.embedding)).quality[rows.index, rows.index % 3]
        rows["quality"] = (quality + np.resize([0.2, -0.2], row_count)).clip(0, 1)
        table = blend_table(rows, data, cost_weight=0)
        shares.append(table.route_batch(np.stack(create_rows().embedding), 0).models.count("b") / 15_000)
    assert shares[0] == 0 and shares[1] > 0.15


@pytest.mark.parametrize("cost_weight", [-1, np.nan, "10"])
def test_invalid_cost_weight_is_refused(blend_table, cost_weight):
    with pytest.raises(InvalidInputError, match="cost_weight"):
        blend_table(create_rows(row_count=9), cost_weight=cost_weight)


def test_own_rows_count_in_a_direction_in_which_the_other_firms_do_not_differ(blend_table):
    pattern = np.array([1, -1, -1, 1])
    data = change_table(TABLE, firm_covariance=0.25 * np.outer(pattern, pattern), firm_counts=100)
    shifts = get_shifts(blend_table(create_rows([0, 0.5, -0.5], row_count=240), data))
    assert shifts[1] - shifts[2] > 0.4


def test_uncertain_model_without_traffic_gets_no_margin(blend_table):
    scores = TABLE.arrays.quality_scores - [0, 0, 0, 8]
    data = change_table(TABLE, quality_scores=scores, firm_covariance=np.eye(4), quality_margins=0)
    assert_allclose(blend_table(create_rows(row_count=3000), data).data.arrays.quality_margins, 0, atol=0.001)


def test_exploration_aims_at_a_preference_only_with_enough_grades(blend_table):
    data = change_table(TABLE, firm_covariance=0.25 * np.eye(4), monitoring_bonuses=0)
    rows = create_rows(row_count=3000)
    first, later = (
        blend_table(log, data).data.arrays.monitoring_bonuses.mean(axis=0)
        for log in (rows, rows.assign(table_version=1))
    )
    assert not first.any()
    assert later[3] > 0.25 > later[:3].max()


def test_preference_in_some_topics_stays_in_those_topics(blend_table):
    rows, is_preferred = create_rows(), np.arange(33) < 8
    estimates = compute_estimates(TABLE, np.stack(rows.embedding))
    is_changed = is_preferred[estimates.regions] & ~estimates.is_unfamiliar
    rows.loc[is_changed, "quality"] = create_rows([1.5, 0, 0]).quality
    shifts = blend_table(rows).data.arrays.quality_scores - TABLE.arrays.quality_scores
    advantages = shifts[:, 0] - shifts[:, 1]
    # A region has about 150 rows of each model, so its effect is shrunk.
    assert 1 < advantages[is_preferred].mean() < 1.5
    assert abs(advantages[~is_preferred].mean()) < 0.15


@pytest.mark.parametrize(
    ("name", "digest"), [("blend-v2.blend", "47a3adff14824de4"), ("blend-v3.blend", "bf6bffec2d98be4b")]
)
def test_stored_blend_gives_the_recorded_table(name, digest):
    """Audit replay depends on these exact bits, on every CPU and in every later release."""
    blend = load_blend(FIXTURE_DIRECTORY / name)
    assert blend.select_rows(slice(None)).to_bytes() == (FIXTURE_DIRECTORY / name).read_bytes()
    arrays = apply_released_rules(change_table(TABLE, quality_deviations=0.05), blend).arrays
    values = arrays.quality_scores, arrays.quality_margins, arrays.quality_deviations, arrays.compute_typical_costs()
    assert compute_digest(np.array(values).tobytes())[:16] == digest


@pytest.mark.parametrize("row_count", [60, 3000])
@pytest.mark.parametrize("factor", [30, 1000, 1e6])
def test_one_extreme_cost_hardly_changes_the_costs(blend_table, row_count, factor):
    rows = create_rows(row_count=row_count)
    rows.loc[0, "cost"] = min(rows.cost[0] * factor, 900)
    assert_allclose(get_cost_ratios(blend_table(rows), 4000), 1, rtol=0.25)


@pytest.mark.parametrize("models", [("a",), ("a", "b", "c")])
@pytest.mark.parametrize("quality", [0.0, 1.0])
def test_constant_scores_keep_the_choices_of_a_table_of_format_version_2(blend_table, models, quality):
    data, rows = convert_to_version_2(create_table_data(models=models, dimension=16)), create_rows(row_count=3000)
    blended, shared = (
        table.route_batch(np.stack(rows.embedding), 0).models
        for table in (blend_table(rows.assign(quality=quality), data), RoutingTable(data))
    )
    assert blended == shared


def test_min_quality_allows_for_a_preference_until_the_firm_has_graded_the_model(blend_table):
    data = change_table(TABLE, firm_covariance=0.25 * np.eye(4), quality_margins=0, quality_scores=[1, 1, 1, 0])
    estimates = blend_table(create_rows([0.7] * 3), data).estimate_models(data.arrays.region_centers[0])
    errors = [entry.quality - entry.cautious_quality for entry in estimates.values()]
    assert max(errors[:3]) < 0.08 and errors[3] > 0.18


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="no row shows that an untried model is far worse for this firm than for others",
)
def test_firm_is_not_behind_its_best_tried_models_if_an_untried_one_fails_only_for_this_firm(blend_table):
    scores, rows = TABLE.arrays.quality_scores + np.float32([0, 0, 0, 1.5]), create_rows()
    data = change_table(TABLE, quality_scores=scores, firm_covariance=0.25 * np.eye(4), quality_margins=0)
    embeddings = np.stack(create_rows(row_count=2000, seed=1).embedding)
    quality = expit(logit(compute_estimates(data, embeddings).quality) - [0, 0, 0, 2.5])
    table = blend_table(rows, data)
    choices = list(map(table.models.index, table.route_batch(embeddings, 0).models))
    assert quality[np.arange(2000), choices].mean() > quality[:, :3].max(axis=1).mean() - 0.005


def test_preference_that_is_linear_in_the_embedding_is_followed(blend_table):
    rows, rng = create_rows(), np.random.default_rng(3)
    embeddings = np.stack(rows.embedding)
    effects = 3 * embeddings[:, 5] / np.linalg.norm(embeddings, axis=1)
    shared_scores = logit(compute_estimates(TABLE, embeddings).quality)
    is_changed = (rows.model == "a").to_numpy()
    rows.loc[is_changed, "quality"] = 1.0 * (rng.random(len(rows)) < expit(shared_scores[:, 0] + effects))[is_changed]
    shifts = logit(compute_estimates(blend_table(rows).data, embeddings).quality) - shared_scores
    assert np.std(shifts[:, 0] - shifts[:, 1] - effects) < 0.35 * effects.std()
    assert len(blend_table(create_rows()).data.arrays.feature_vectors) == len(TABLE.arrays.feature_vectors)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a blend holds at most 32,768 rows")
def test_large_log_on_an_uninformative_table_is_not_behind_its_own_regression(blend_table):
    rows, rng = create_rows(row_count=130_000), np.random.default_rng(3)
    embeddings, models = np.stack(rows.embedding), rows.index.to_numpy() % 3
    quality = 0.5 + embeddings / np.linalg.norm(embeddings, axis=1, keepdims=True) @ rng.normal(0, 0.03, (16, 3))
    rows["quality"] = 1.0 * (rng.random(len(rows)) < quality[rows.index, models])
    slopes = [
        np.linalg.lstsq(embeddings[models == index], rows.quality[models == index] - 0.5)[0] for index in range(3)
    ]
    data = change_table(TABLE, quality_scores=[0, 0, 0, -9], quality_slopes=0, quality_margins=0)
    table = blend_table(rows, data)
    choices = list(map(table.models.index, table.route_batch(embeddings[:5000], 0).models))
    own_choices = (embeddings[:5000] @ np.transpose(slopes)).argmax(axis=1)
    losses = quality[np.arange(5000), own_choices] - quality[np.arange(5000), choices]
    assert losses.mean() < 1.96 * losses.std() / np.sqrt(5000)


def test_blend_with_a_flipped_bit_is_refused(tmp_path):
    create_rows(row_count=300).to_parquet(tmp_path / "log.parquet")
    blend = create_blend(tmp_path / "log.parquet", RoutingTable(TABLE))
    content = blend.to_bytes()
    assert Blend.from_bytes(content).digest == blend.digest
    for index in (content.index(blend.queries.tobytes()), *range(12), *range(12, len(content), 97), -1):
        for bit in (1, 4):
            (damaged_content := bytearray(content))[index] ^= bit
            with pytest.raises(InvalidInputError):
                Blend.from_bytes(bytes(damaged_content))


def test_untried_variant_follows_its_family(blend_table):
    pool = tuple(
        msgspec.structs.replace(model, family="x") if model.name in ("a", "untried") else model for model in POOL
    )
    data = change_table(TABLE, models=pool, firm_covariance=0)
    shifts = get_shifts(blend_table(create_rows([-1, 0, 0]), data))
    assert shifts[3] == pytest.approx(shifts[0] / 2, abs=0.02) and shifts[0] < -0.6


def test_blend_of_format_version_1_is_served_under_the_current_rules():
    blend = load_blend(FIXTURE_DIRECTORY / "blend-v1.blend")
    table = RoutingTable(TABLE).apply_blend(blend)
    assert table.blend_digest == blend.digest and get_shifts(table).any()


def test_firm_is_not_behind_after_calibration_if_an_untried_model_fails_only_for_this_firm(blend_table, tmp_path):
    scores, rows = TABLE.arrays.quality_scores + np.float32([0, 0, 0, 1.5]), create_rows()
    data = change_table(TABLE, quality_scores=scores, firm_covariance=0.25 * np.eye(4), quality_margins=0)
    sample, rng = create_rows(row_count=2000, seed=1), np.random.default_rng(2)
    embeddings = np.stack(sample.embedding)
    estimates = compute_estimates(data, embeddings, sample.input_tokens.to_numpy())
    quality = expit(logit(estimates.quality) - [0, 0, 0, 2.5])
    rows.to_parquet(tmp_path / "first.parquet")
    planner = CalibrationPlanner(RoutingTable(data), create_blend(tmp_path / "first.parquet", RoutingTable(data)))
    for indices in np.arange(200).reshape(10, 20):
        names = planner.choose_models(20)
        cells = indices, list(map(planner.models.index, names))
        grades = sample.loc[indices].assign(model=names, cost=estimates.cost[cells].astype(float))
        grades["quality"] = 1.0 * (rng.random(20) < quality[cells])
        planner.add_grades(embeddings[indices], names, grades.quality)
        rows = pd.concat([rows, grades])
    choices = list(map(planner.models.index, blend_table(rows, data).route_batch(embeddings, 0).models))
    assert quality[np.arange(2000), choices].mean() > quality[:, :3].max(axis=1).mean() - 0.005


def test_predictions_of_a_large_blend_equal_the_reference():
    data, rng = create_table_data(models=POOL, region_count=600, curvature_count=2), np.random.default_rng(0)
    queries, models = rng.integers(-127, 128, (4000, 256), np.int8), rng.integers(0, 4, 4000, np.uint16)
    queries[:, 0], header = 127, BlendHeader(tuple(model.name for model in POOL), data.header.embedding_space)
    predictions = predict_rows(data, Blend(header, queries, models, *np.ones((2, 4000), np.float32)))
    expected = compute_estimates(data, queries.astype(np.float32))
    assert np.array_equal(predictions.predicted_quality, expected.quality[np.arange(4000), models])
    assert np.array_equal(predictions.predicted_costs, expected.cost[np.arange(4000), models])


@pytest.mark.parametrize(
    ("has_audit_6_rules", "has_few_rows", "digest"),
    [(False, False, "bcca74bf02f23d6c"), (True, True, "87b0201446f978df"), (False, True, "a0d6bbf51cec7287")],
)
def test_current_rules_give_the_recorded_table(has_audit_6_rules, has_few_rows, digest):
    """Audit replay depends on these exact bits. The blend has routed rows, and a preference that is linear.

    With `has_few_rows`, it also has few good rows of one model.
    """
    rng, blend = np.random.default_rng(0), load_blend(FIXTURE_DIRECTORY / "blend-v3.blend")
    blend = blend.select_rows(np.arange(1500) % len(blend.quality))
    queries = rng.integers(-127, 128, blend.queries.shape, np.int8)
    quality = (rng.integers(-200, 200, 1500) < queries[:, 0] * (blend.model_indices == 0)).astype(np.float32)
    details = blend.details._replace(table_versions=rng.integers(0, 3, 1500, np.uint64) * (np.arange(1500) < 9))
    blend = dataclasses.replace(blend, queries=queries, quality=quality, details=details)
    if has_few_rows:
        blend = blend.select_rows((blend.model_indices != 0) | (np.cumsum(blend.model_indices == 0) <= 20))
        blend = dataclasses.replace(blend, quality=np.float32(blend.model_indices == 0))
    scores = TABLE.arrays.quality_scores - np.float32([3, 3, 3, 2])
    data = change_table(
        TABLE, quality_scores=scores, quality_deviations=0.05, quality_margins=0, firm_covariance=np.eye(4)
    )
    arrays = apply_blend(data, blend, has_audit_6_rules).arrays
    if not has_few_rows:
        assert arrays.quality_margins.any()
        assert len(arrays.feature_vectors) > len(TABLE.arrays.feature_vectors)
    values = arrays.quality_scores, arrays.quality_margins, arrays.monitoring_bonuses, arrays.quality_slopes
    assert compute_digest(b"".join(map(np.ndarray.tobytes, values)))[:16] == digest


@pytest.mark.parametrize("has_input_tokens", [False, True])
@pytest.mark.parametrize(("dollar_factor", "token_factor"), [(1, 0.5), (0.5, 0.5), (1, 1)])
@pytest.mark.parametrize("token_row_count", [30, 90, 2700])
def test_few_bills_with_tokens_among_many_dollar_rows_give_the_firms_prices(
    blend_table, token_row_count, dollar_factor, token_factor, has_input_tokens
):
    """The latest rows have token counts. Each kind of row paid its factor times the list prices."""
    data, rows = change_table(TABLE, typical_input_tokens=1000, costs=2.4e-3), create_rows(row_count=3000)
    output_costs = compute_estimates(data, np.stack(rows.embedding)).output_cost[rows.index, rows.index % 3]
    output_tokens = np.ceil(output_costs / 8e-6 * np.random.default_rng(0).uniform(0.7, 1.3, 3000))
    has_tokens, input_tokens = rows.index >= 3000 - token_row_count, rows.input_tokens // 4
    rows["cost"] = (2e-6 * input_tokens + 8e-6 * output_tokens) * np.where(has_tokens, token_factor, dollar_factor)
    rows["input_tokens"] = input_tokens.astype("Int64").where(has_tokens | has_input_tokens)
    rows["output_tokens"] = pd.Series(output_tokens, dtype="Int64").where(has_tokens)
    rows["timestamp"] = pd.Timestamp("2026-01-01") + pd.to_timedelta(rows.index, "h")
    table = blend_table(rows, data)
    for length in (None, 10, 50_000):
        assert_allclose(get_cost_ratios(table, length, data)[:3], token_factor, rtol=0.1)
