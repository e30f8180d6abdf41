"""No few firms decide a model's quality or price for the others."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.special import expit

from fedrouter import ModelSpec
from fedrouter.formats.period_sums import SumFlag
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.comparison import describe_table
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.cooperative import MODELS, PRICES, create_cooperative

LISTED_MODELS = [
    ModelSpec(name, input_price=price, output_price=4 * price) for name, price in zip(MODELS, (1, 4, 12), strict=True)
]


@pytest.fixture
def cooperative():
    """`middle` is never the best choice, and is within 0.06 of it on a third of the topics."""
    cooperative = create_cooperative()
    cooperative.quality[:, 1] = cooperative.quality[:, 2] - np.tile([0.2, 0.14, 0.2], 4)
    return cooperative


def create_summaries(cooperative, source_count, firm_count=100, model=1):
    """Only the first `source_count` firms tried `model`."""
    return [
        cooperative.create_summary(index, 400 * ((np.arange(3) != model) | (index < source_count)))
        for index in range(firm_count)
    ]


def change_model(summary, quality_shift=0.0, cost_factor=1.0, count_factor=1, model=1):
    counts, quality_sums, cost_sums = summary.counts.copy(), summary.quality_sums.copy(), summary.cost_sums.copy()
    quality_sums[:, model] = np.clip(quality_sums[:, model] + quality_shift * counts[:, model], 0, counts[:, model])
    cost_sums[:, model] *= cost_factor
    for values in (counts, quality_sums, cost_sums):
        values[:, model] *= count_factor
    return replace(summary, counts=counts, quality_sums=quality_sums, cost_sums=cost_sums)


def build_with_flags(summaries, models=MODELS):
    result = build_table_data(summaries, models, None, version=1)
    return RoutingTable(result.data), result.flagged_firms


CHANGES = {
    "slightly higher": {"quality_shift": 0.08},
    "higher": {"quality_shift": 0.3},
    "perfect and cheap, with large counts": {"quality_shift": 1.0, "cost_factor": 0.1, "count_factor": 10_000},
    "higher on some topics": {"quality_shift": np.tile([-0.15, 0.3, -0.15], 4)},
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize(("source_count", "bad_count"), [(1, 1), (2, 2), (3, 2), (6, 2)])
def test_two_firms_of_100_cannot_promote_a_model(cooperative, source_count, bad_count, change):
    summaries = create_summaries(cooperative, source_count)
    summaries[:bad_count] = [change_model(summary, **CHANGES[change]) for summary in summaries[:bad_count]]
    table, flags = build_with_flags(summaries)
    assert table.route_batch(cooperative.centers).models == cooperative.best_models
    assert flags.keys() <= {"firm-00", "firm-01"}
    assert not any("cheap" in reason or "dear" in reason for reason in flags.values())
    if source_count < 5:
        assert table.data.header.provisional_models == ("middle",)
        assert [model.is_provisional for model in describe_table(table.data).models] == [False, True, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the uploads equal those of a good model")
@pytest.mark.parametrize(("firm_count", "source_count", "bad_count"), [(100, 3, 3), (100, 5, 3), (20, 1, 1)])
def test_three_false_firms_or_a_sole_source_cannot_promote_a_model(cooperative, firm_count, source_count, bad_count):
    summaries = create_summaries(cooperative, source_count, firm_count)
    summaries[:bad_count] = [change_model(summary, quality_shift=0.3) for summary in summaries[:bad_count]]
    assert build_with_flags(summaries)[0].route_batch(cooperative.centers).models == cooperative.best_models


def test_fit_converges_from_a_start_that_false_sources_have_moved_far_off(cooperative):
    summaries = create_summaries(cooperative, 5)
    for index in range(2):
        summaries[index] = change_model(cooperative.create_summary(index, topics=[*range(12)] * 20), 1.0, 1.0, 1000)
    table, flags = build_with_flags(summaries)
    assert table.estimate_models(None)["middle"].quality == pytest.approx(cooperative.quality[:, 1].mean(), abs=0.02)
    assert list(flags) == ["firm-00", "firm-01"]


def test_five_of_eight_sources_that_overrate_a_model_are_flagged_and_not_used(cooperative):
    summaries = create_summaries(cooperative, 8)
    summaries[:5] = [change_model(summary, quality_shift=0.3) for summary in summaries[:5]]
    table, flags = build_with_flags(summaries)
    assert table.route_batch(cooperative.centers).models == cooperative.best_models
    assert table.estimate_models(None)["middle"].quality == pytest.approx(cooperative.quality[:, 1].mean(), abs=0.02)
    assert list(flags) == [summary.firm_id for summary in summaries[:5]]
    assert table.data.header.provisional_models == ("middle",)


@pytest.mark.parametrize("change", [{"quality_shift": -1.0, "count_factor": 10_000}, {"cost_factor": 20.0}])
def test_two_of_eight_sources_cannot_demote_a_model(cooperative, change):
    summaries = create_summaries(cooperative, 8, model=0)
    summaries[:2] = [change_model(summary, **change, model=0) for summary in summaries[:2]]
    table, flags = build_with_flags(summaries)
    assert table.route_batch(cooperative.centers).models == cooperative.best_models
    assert list(flags) == ["firm-00", "firm-01"]
    assert table.data.header.provisional_models == ()


@pytest.mark.parametrize(("firm_count", "source_count"), [(1, 1), (2, 1), (5, 1), (100, 3)])
def test_model_with_enough_sources_for_the_federation_size_gets_its_traffic(cooperative, firm_count, source_count):
    table, flags = build_with_flags(create_summaries(cooperative, source_count, firm_count, model=0))
    assert table.route_batch(cooperative.centers).models == cooperative.best_models
    assert flags == {}


@pytest.mark.parametrize(("source_count", "expected_model"), [(4, "model-7"), (12, "model-0")])
def test_cheapest_model_with_the_best_scores_wins_only_if_many_firms_report_them(source_count, expected_model):
    cooperative, models = create_cooperative(), tuple(f"model-{index}" for index in range(8))
    qualities, prices, summaries = np.append(0.9, np.linspace(0.45, 0.8, 7)), np.geomspace(1e-4, 2e-3, 8), []
    for index in range(40):
        counts = np.tile([100 * (index < source_count), *[100] * 7], (12, 1))
        sums = {"quality_sums": 1.0 * cooperative.rng.binomial(counts, qualities), "cost_sums": counts * prices}
        summaries.append(replace(cooperative.create_summary(index), models=models, counts=counts, **sums))
    table, _ = build_with_flags(summaries, models)
    assert table.route_batch(cooperative.centers).models == [expected_model] * 12
    assert table.data.header.provisional_models == (() if expected_model == "model-0" else ("model-0",))


POOL = tuple(f"model-{index}" for index in range(10))
POOL_PRICES, POOL_QUALITIES = np.geomspace(5e-4, 3e-2, 10), expit(np.linspace(-0.5, 2, 10))


def create_pool_summaries(source_count, false_count, topic_count=4, firm_count=20, **change):
    """Quality rises with the price. The first `source_count` firms tried model-5."""
    cooperative, summaries = create_cooperative(topic_count), []
    for index in range(firm_count):
        counts = np.tile(400 * ((np.arange(10) != 5) | (index < source_count)), (topic_count, 1))
        sums = {
            "quality_sums": 1.0 * cooperative.rng.binomial(counts, POOL_QUALITIES),
            "cost_sums": counts * POOL_PRICES,
        }
        summary = replace(cooperative.create_summary(index), models=POOL, counts=counts, **sums)
        summaries.append(change_model(summary, **change, model=5) if index < false_count else summary)
    return summaries


@pytest.mark.parametrize(
    ("source_count", "false_count", "change"),
    [
        (3, 2, {"quality_shift": -0.3}),
        (3, 2, {"quality_shift": 0.2}),
        (4, 2, {"cost_factor": 10.0}),
        (4, 2, {"quality_shift": -0.3, "cost_factor": 10.0}),
        (5, 2, {"quality_shift": 0.2, "cost_factor": 10.0}),
        (3, 2, {"quality_shift": -0.3, "cost_factor": 0.1}),
        (8, 7, {"cost_factor": 0.1}),
    ],
)
def test_other_models_decide_which_of_the_disagreeing_sources_are_right(source_count, false_count, change):
    table, flags = build_with_flags(create_pool_summaries(source_count, false_count, **change), POOL)
    estimate = table.estimate_models(None)["model-5"]
    assert estimate.quality == pytest.approx(POOL_QUALITIES[5], abs=0.03)
    assert estimate.cost == pytest.approx(POOL_PRICES[5], rel=0.03)
    assert table.data.header.provisional_models == ("model-5",)
    assert flags.keys() <= {f"firm-{index:02d}" for index in range(false_count)}


def test_two_sources_and_an_imprecise_third_get_no_firm_flagged():
    summaries = create_pool_summaries(4, 1, quality_shift=-0.3)
    assert list(build_with_flags(summaries, POOL)[1]) == ["firm-00"]
    summaries[3].counts[:, 5], summaries[3].quality_sums[:, 5] = [10, 0, 0, 0], [7, 0, 0, 0]
    summaries[3].cost_sums[:, 5] = summaries[3].counts[:, 5] * POOL_PRICES[5]
    assert build_with_flags(summaries, POOL)[1] == {}


@pytest.mark.parametrize(("source_count", "false_count", "cost_factor"), [(4, 2, 10.0), (8, 7, 0.1)])
def test_list_price_decides_which_of_the_disagreeing_sources_pay_in_full(
    cooperative, source_count, false_count, cost_factor
):
    summaries = create_summaries(cooperative, source_count, firm_count=12)
    summaries[:false_count] = [change_model(entry, cost_factor=cost_factor) for entry in summaries[:false_count]]
    table, _ = build_with_flags(summaries, LISTED_MODELS)
    assert table.estimate_models(None)["middle"].cost == pytest.approx(PRICES[1], rel=0.04)


def test_only_source_of_a_specialized_model_is_not_taken_for_noisy(cooperative):
    cooperative.quality[:, 0] = np.tile([0.97, 0.03], 6)
    table, _ = build_with_flags(create_summaries(cooperative, 1, firm_count=4, model=0))
    qualities = [table.estimate_models(center)["cheap"].quality for center in cooperative.centers]
    assert qualities == pytest.approx(cooperative.quality[:, 0], abs=0.06)


@pytest.mark.parametrize("cost_factor", [0.0, 0.01, 0.5])
@pytest.mark.parametrize(("source_count", "discount_count"), [(3, 2), (8, 5), (23, 12), (23, 20)])
def test_discount_of_the_majority_does_not_lower_the_price(cooperative, source_count, discount_count, cost_factor):
    summaries = create_summaries(cooperative, source_count, firm_count=40)
    summaries[:discount_count] = [change_model(entry, cost_factor=cost_factor) for entry in summaries[:discount_count]]
    table, flags = build_with_flags(summaries)
    assert [estimate.cost for estimate in table.estimate_models(None).values()] == pytest.approx(PRICES, rel=0.04)
    is_reported = cost_factor == 0 or (cost_factor == 0.01 and source_count > 3)
    assert list(flags) == [summary.firm_id for summary in summaries[: discount_count * is_reported]]


def test_firms_that_host_most_of_their_models_change_no_price(cooperative):
    summaries = cooperative.create_summaries(20)
    summaries[:12] = [replace(summary, cost_sums=summary.cost_sums * [0.02, 0.02, 1]) for summary in summaries[:12]]
    table, flags = build_with_flags(summaries)
    assert [estimate.cost for estimate in table.estimate_models(None).values()] == pytest.approx(PRICES, rel=0.04)
    assert list(flags) == [summary.firm_id for summary in summaries[:12]]


def test_majority_with_a_discount_on_most_or_all_of_its_models_changes_no_price(cooperative):
    summaries = [cooperative.create_summary(index, [100, 100, 100 * (index >= 6)]) for index in range(20)]
    for summary in summaries[:14]:
        summary.cost_sums[:, :2] *= 0.15
    table, _ = build_with_flags(summaries)
    assert [estimate.cost for estimate in table.estimate_models(None).values()] == pytest.approx(PRICES, rel=0.04)


@pytest.mark.parametrize(
    ("source_count", "cost_factor", "has_list_prices", "expected_cost"),
    [(6, 0.0, False, PRICES[2]), (6, 0.0, True, PRICES[1]), (6, 0.1, True, PRICES[1]), (20, 0.0, False, 0.0)],
)
def test_model_that_no_source_pays_for_is_free_only_if_most_firms_agree(
    cooperative, source_count, cost_factor, has_list_prices, expected_cost
):
    summaries = [
        change_model(entry, cost_factor=cost_factor) for entry in create_summaries(cooperative, source_count, 20)
    ]
    table, flags = build_with_flags(summaries, LISTED_MODELS if has_list_prices else MODELS)
    assert table.estimate_models(None)["middle"].cost == pytest.approx(expected_cost, rel=0.04)
    assert table.data.header.provisional_models == (("middle",) if expected_cost else ())
    assert flags == {}


def test_margin_and_deviation_grow_as_evidence_falls():
    cooperative = create_cooperative(topic_count=30)
    cooperative.quality[:] = cooperative.rng.uniform(0.3, 0.8, (30, 3))
    counts = np.full((30, 3), 100)
    counts[:8] = 0, 8, 100
    table, _ = build_with_flags(cooperative.create_summaries(3, counts=counts))
    arrays, regions = table.data.arrays, [table.route(center).region for center in cooperative.centers[:8]]
    # The prior's standard deviation is 0.144. Binomial samples of 24 and of 300 reduce it to 0.083 and 0.028.
    assert arrays.quality_deviations[regions].mean(axis=0) == pytest.approx([0.144, 0.083, 0.028], rel=0.35)
    margins = arrays.quality_margins[regions].mean(axis=0)
    assert margins[0] > 0.04
    assert margins[0] > 2 * margins[1] > 4 * margins[2]


def test_deviation_includes_the_standard_error_of_the_mean_grader(cooperative):
    cooperative.quality[:] = 0.5
    offsets = np.tile([-0.1, 0.1], 8)
    table, _ = build_with_flags([cooperative.create_summary(index, 5000, offset=offsets[index]) for index in range(16)])
    assert table.data.arrays.quality_deviations.mean() == pytest.approx(0.1 / np.sqrt(15), rel=0.15)


@pytest.mark.parametrize("cost_factor", [100, 1000])
def test_one_of_three_firms_that_logs_another_unit_is_flagged_and_sets_no_price(cooperative, cost_factor):
    summaries = cooperative.create_summaries(3)
    summaries[2] = replace(summaries[2], cost_sums=cost_factor * summaries[2].cost_sums)
    table, flags = build_with_flags(summaries, LISTED_MODELS)
    assert [estimate.cost for estimate in table.estimate_models(None).values()] == pytest.approx(PRICES, rel=0.04)
    assert list(flags) == ["firm-02"]


@pytest.mark.parametrize(("payer_count", "models"), [(2, MODELS), (0, LISTED_MODELS), (0, MODELS)])
def test_firms_with_half_prices_on_several_models_do_not_set_the_price_of_one(cooperative, payer_count, models):
    """Firms 0 to 9 pay half for `cheap` and `middle`. Of the other 20 firms, `payer_count` have tried `middle`."""
    summaries = create_summaries(cooperative, 10 + payer_count, firm_count=30)
    summaries[:10] = [replace(summary, cost_sums=summary.cost_sums * [0.5, 0.5, 1]) for summary in summaries[:10]]
    table, _ = build_with_flags(summaries, models)
    assert [estimate.cost for estimate in table.estimate_models(None).values()] == pytest.approx(PRICES, rel=0.04)


@pytest.mark.parametrize(
    ("cost_factor", "payer_count", "models"),
    [
        (0.5, 0, LISTED_MODELS),
        (1, 0, LISTED_MODELS),
        (1, 1, MODELS),
    ],
)
def test_discount_on_another_model_counts_only_where_it_applies(cooperative, cost_factor, payer_count, models):
    summaries = create_summaries(cooperative, 10 + payer_count, firm_count=30)
    summaries[:10] = [replace(entry, cost_sums=entry.cost_sums * [0.5, cost_factor, 1]) for entry in summaries[:10]]
    table, _ = build_with_flags(summaries, models)
    assert [estimate.cost for estimate in table.estimate_models(None).values()] == pytest.approx(PRICES, rel=0.04)
    assert table.data.header.provisional_models == (("middle",) if cost_factor < 1 else ())


def test_model_without_a_list_price_whose_sources_all_have_discounts_is_provisional_at_the_higher_price(cooperative):
    """The uploads equal those of a model that costs twice as much, and has the same discount."""
    summaries = create_summaries(cooperative, 10, firm_count=30)
    summaries[:10] = [change_model(entry, cost_factor=0.5, model=0) for entry in summaries[:10]]
    table, _ = build_with_flags(summaries)
    assert table.estimate_models(None)["middle"].cost == pytest.approx(2 * PRICES[1], rel=0.04)
    assert table.data.header.provisional_models == ("middle",)


def test_discount_that_all_sources_have_on_one_model_alone_gives_their_bills_and_moves_no_other_cost(cooperative):
    """The uploads equal those of requests with half the tokens."""
    summaries = [change_model(entry, cost_factor=0.5) for entry in create_summaries(cooperative, 10, firm_count=30)]
    table, flags = build_with_flags(summaries, LISTED_MODELS)
    costs = [estimate.cost for estimate in table.estimate_models(None).values()]
    assert costs == pytest.approx(np.multiply(PRICES, [1, 0.5, 1]), rel=0.04) and not flags


def test_two_firms_that_mark_their_rows_as_routed_remove_no_margin():
    cooperative = create_cooperative(topic_count=40)
    cooperative.quality[:, 1] = expit(cooperative.rng.normal(0, 0.5, 40))
    counts = np.full((40, 3), 100)
    counts[:10, 1] = 0
    summaries = [cooperative.create_summary(index, counts * [1, index < 5, 1]) for index in range(20)]
    margin = build_with_flags(summaries)[0].estimate_models(cooperative.centers[0])["middle"].margin
    for index in range(2):
        entries = summaries[index].list_entries()
        entries["flags"][entries["model"] == 1] = SumFlag.ROUTED.value
        summaries[index] = replace(summaries[index], period_sums=entries)
    estimate = build_with_flags(summaries)[0].estimate_models(cooperative.centers[0])["middle"]
    assert estimate.margin == pytest.approx(margin, rel=0.1) and margin > 0.03


def test_two_firms_that_invent_cells_in_every_region_do_not_displace_the_true_sources():
    """Each true source covers a quarter of the topics. The false ones are 0.15 too high or too low on each topic."""
    cooperative, quarters = create_cooperative(topic_count=60), np.arange(60)[:, None] // 15
    cooperative.quality[:, 1] = expit(cooperative.rng.normal(0, 0.5, 60))
    summaries = [
        cooperative.create_summary(index, 400 * ((np.arange(3) != 1) | (quarters == index))) for index in range(98)
    ]
    shifts = np.tile([0.15, -0.15], 30)
    false_summaries = [change_model(cooperative.create_summary(index, 100), shifts) for index in (98, 99)]
    errors = []
    for uploads in (summaries, summaries + false_summaries):
        table, _ = build_with_flags(uploads)
        qualities = [table.estimate_models(center)["middle"].quality for center in cooperative.centers]
        errors.append(np.abs(qualities - cooperative.quality[:, 1]).mean())
    assert errors[1] < 2 * errors[0]


@pytest.mark.parametrize(("models", "expected_factor"), [(LISTED_MODELS, 1), (MODELS, 3)])
def test_two_of_six_sources_that_triple_their_costs_raise_the_price_only_without_a_list_price(
    cooperative, models, expected_factor
):
    """The uploads equal those of four sources with a discount and two without."""
    summaries = create_summaries(cooperative, 6, firm_count=40)
    summaries[:2] = [change_model(entry, cost_factor=3) for entry in summaries[:2]]
    table, _ = build_with_flags(summaries, models)
    assert table.estimate_models(None)["middle"].cost == pytest.approx(expected_factor * PRICES[1], rel=0.04)
    assert table.data.header.provisional_models == ("middle",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the uploads equal those of four discounted sources")
def test_two_of_six_sources_that_triple_their_costs_take_no_traffic_from_an_unlisted_model(cooperative):
    cooperative.quality[:, 2] = cooperative.quality[:, :2].max(axis=1) + 0.2
    summaries = create_summaries(cooperative, 6, firm_count=40, model=2)
    summaries[:2] = [change_model(entry, cost_factor=3, model=2) for entry in summaries[:2]]
    assert build_with_flags(summaries)[0].route_batch(cooperative.centers).models == cooperative.best_models


def test_model_that_two_of_four_sources_find_outstanding_keeps_the_lower_quality():
    """Either pair may be false. See journal/builder-limits.md."""
    table, _ = build_with_flags(create_pool_summaries(4, 2, quality_shift=0.22), POOL)
    assert table.estimate_models(None)["model-5"].quality == pytest.approx(POOL_QUALITIES[5], abs=0.05)
    assert table.data.header.provisional_models == ("model-5",)


@pytest.mark.parametrize(
    ("seed", "deviation"),
    [
        (2, 0.1),
        (4, 0.1),
        (0, 0.1),
        pytest.param(
            0,
            0.15,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="three full prices spread as widely as a discount"
            ),
        ),
    ],
)
def test_half_prices_of_most_firms_do_not_pass_for_differences_in_length(seed, deviation):
    """Each firm tried 4 models, whose log costs vary by `deviation`. Three firms in five pay half for even models."""
    summaries, rng = create_pool_summaries(40, 0, firm_count=40), np.random.default_rng(seed)
    for index, summary in enumerate(summaries):
        untried_models = rng.permutation(10)[4:]
        summary.cost_sums[:] *= rng.lognormal(0, deviation, 10) * np.tile([0.5 if index % 5 < 3 else 1, 1], 5)
        for values in (summary.counts, summary.quality_sums, summary.cost_sums):
            values[:, untried_models] = 0
    estimates = build_with_flags(summaries, POOL)[0].estimate_models(None)
    assert [estimate.cost for estimate in estimates.values()] == pytest.approx(POOL_PRICES, rel=0.15)


@pytest.mark.parametrize("cost_factor", [0.03, 0.1, 0.2])
def test_majority_with_large_discounts_on_most_models_does_not_make_the_full_prices_surcharges(cost_factor):
    summaries, rng = create_pool_summaries(60, 0, firm_count=60), np.random.default_rng(0)
    for index, summary in enumerate(summaries):
        summary.cost_sums[:, :8] *= cost_factor if index % 5 < 3 else 1
        untried_models = rng.choice(10, 10, replace=False, p=np.repeat([0.115, 0.04], [8, 2]))[4:]
        for values in (summary.counts, summary.quality_sums, summary.cost_sums):
            values[:, untried_models] = 0
    estimates = build_with_flags(summaries, POOL)[0].estimate_models(None)
    assert [estimate.cost for estimate in estimates.values()] == pytest.approx(POOL_PRICES, rel=0.06)


def estimate_specialist_model(specialist_count, other_count, specialty_count, topic_count, qualities, seed):
    """The specialists tried `cheap` on the first `specialty_count` topics, and `other_count` firms on the rest."""
    cooperative, is_specialty = create_cooperative(topic_count, seed=seed), np.arange(topic_count) < specialty_count
    cooperative.quality[:, 0], counts = np.where(is_specialty, *qualities), np.full((20, topic_count, 3), 100)
    counts[:, :, 0] = 0
    counts[:specialist_count, is_specialty, 0], counts[-other_count:, ~is_specialty, 0] = 500, 200
    table, flags = build_with_flags([cooperative.create_summary(*entry) for entry in enumerate(counts)])
    return [table.estimate_models(center)["cheap"].quality for center in cooperative.centers], flags


def check_specialist_estimates(specialist_count, other_count, specialty_count, topic_count, qualities, seed=0):
    estimates, flags = estimate_specialist_model(
        specialist_count, other_count, specialty_count, topic_count, qualities, seed
    )
    assert estimates == pytest.approx(np.where(np.arange(topic_count) < specialty_count, *qualities), abs=0.08)
    assert flags == {}


@pytest.mark.parametrize(
    "case",
    [(3, 2, 1, 8, (0.3, 0.9)), (3, 2, 8, 30, (0.9, 0.3)), *((3, 2, 1, 8, (0.9, 0.3), seed) for seed in range(5))],
    ids=str,
)
def test_sources_without_a_common_topic_decide_their_own_topics(case):
    check_specialist_estimates(*case)


def test_two_specialists_that_report_a_failure_decide_their_own_topic():
    for seed in range(10):
        check_specialist_estimates(2, 3, 1, 8, (0.3, 0.9), seed)


@pytest.mark.parametrize("specialist_count", [1, 2])
def test_one_or_two_specialists_that_report_a_success_raise_no_other_topic(specialist_count):
    """Their uploads equal those of false sources. See journal/builder-limits.md."""
    for seed in range(10):
        estimates, flags = estimate_specialist_model(specialist_count, 5 - specialist_count, 1, 8, (0.9, 0.3), seed)
        assert estimates[1:] == pytest.approx([0.3] * 7, abs=0.08)
        assert flags.keys() <= {f"firm-{index:02}" for index in range(specialist_count)}


def test_three_specialists_do_not_decide_other_topics_if_a_region_merges_two_topics():
    """The clustering that fits the metric merges a specialty with another topic for about 3 seeds in 10."""
    for seed in range(20):
        check_specialist_estimates(3, 2, 8, 30, (0.9, 0.3), seed)


@pytest.mark.parametrize("false_count", [1, 2])
def test_false_specialists_are_flagged_and_do_not_win_their_topic(false_count):
    cooperative, is_first, summaries = create_cooperative(topic_count=8), np.arange(8) == 0, []
    cooperative.quality[:, 0] = np.where(is_first, 0.95, 0.3)
    for index in range(30):
        counts = np.full((8, 3), 100)
        counts[:, 0] = 200 * is_first if index < false_count else 100 * ~is_first * (index < 14)
        summaries.append(cooperative.create_summary(index, counts))
    table, flags = build_with_flags(summaries)
    assert list(flags) == [f"firm-{index:02}" for index in range(false_count)]
    assert table.route(cooperative.centers[0]).model != "cheap"


def test_three_sources_in_one_topic_do_not_displace_two_in_all_other_topics():
    cooperative, is_first = create_cooperative(topic_count=8), np.arange(8) == 0
    cooperative.quality[:, 0], summaries = np.where(is_first, 0.9, 0.3), []
    for index in range(20):
        counts = np.full((8, 3), 100)
        counts[:, 0] = 500 * is_first if index < 3 else 200 * ~is_first * (index < 5)
        summaries.append(cooperative.create_summary(index, counts))
    table, flags = build_with_flags(summaries)
    assert table.estimate_models(cooperative.centers[3])["cheap"].quality == pytest.approx(0.3, abs=0.06)
    assert flags == {}


def test_two_of_five_sources_that_report_ordinary_scores_do_not_hide_an_outstanding_model():
    summaries = create_pool_summaries(5, 3, firm_count=40, quality_shift=0.22)
    estimate = build_with_flags(summaries, POOL)[0].estimate_models(None)["model-5"]
    assert estimate.quality == pytest.approx(POOL_QUALITIES[5] + 0.22, abs=0.05)


def test_only_two_sources_attract_no_traffic_with_a_low_price_and_scores_that_suit_it():
    summaries = create_pool_summaries(2, 2, firm_count=100, quality_shift=-0.33, cost_factor=0.06)
    table, _ = build_with_flags(summaries, POOL)
    assert "model-5" not in [table.route_without_embedding(weight).model for weight in np.geomspace(3, 1000, 20)]


def test_two_of_three_sources_do_not_set_a_low_price_with_scores_that_suit_it():
    summaries = create_pool_summaries(3, 2, firm_count=100, quality_shift=-0.2, cost_factor=0.2)
    summaries[2].counts[:, 5], summaries[2].quality_sums[:, 5] = [16, 0, 0, 0], [10, 0, 0, 0]
    summaries[2].cost_sums[:, 5] = summaries[2].counts[:, 5] * POOL_PRICES[5]
    assert build_with_flags(summaries, POOL)[0].estimate_models(None)["model-5"].cost > 0.75 * POOL_PRICES[5]


def test_two_sources_with_large_errors_by_topic_do_not_get_four_true_sources_excluded():
    summaries = create_pool_summaries(6, 6, topic_count=60, firm_count=40, quality_shift=0.08)
    summaries[4:6] = [change_model(entry, np.tile([0.12, -0.33], 30), model=5) for entry in summaries[4:6]]
    estimate = build_with_flags(summaries, POOL)[0].estimate_models(None)["model-5"]
    assert estimate.quality == pytest.approx(POOL_QUALITIES[5] + 0.08, abs=0.02)


@pytest.mark.parametrize(
    ("source_count", "topic_count", "shift"), [(4, 4, 0.3), (4, 12, 0.3), (5, 4, 0.3), (6, 12, 0.15)]
)
def test_two_sources_with_errors_by_topic_attract_no_traffic(source_count, topic_count, shift):
    """They are too high by `shift` on even topics, and too low on odd ones, which the true sources have tried."""
    shifts = np.tile([shift, -shift], topic_count // 2)
    summaries = create_pool_summaries(source_count, 2, topic_count, firm_count=100, quality_shift=shifts)
    for summary in summaries[2:source_count]:
        for values in (summary.counts, summary.quality_sums, summary.cost_sums):
            values[::2, 5] = 0
    table, _ = build_with_flags(summaries, POOL)
    assert "model-5" not in table.route_batch(create_cooperative(topic_count).centers).models
