from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from fedrouter import build_table
from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, InvalidSummaryError
from fedrouter.formats.period_sums import SumFlag
from fedrouter.formats.table import decode_table
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table import reference
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.cooperative import MODELS, PRICES, create_cooperative, invert_scores
from tests.support.samples import create_summary


def estimate_topics(data, cooperative):
    return reference.compute_center_estimates(data, cooperative.centers.astype(np.float32))


@pytest.mark.parametrize("firm_count", [1, 2, 3, 10])
def test_table_recovers_each_topic(firm_count):
    cooperative = create_cooperative()
    summaries = cooperative.create_summaries(firm_count, counts=2000)
    table = build_table(summaries, MODELS)
    assert table.region_count == 12
    assert table.route_batch(cooperative.centers).models == cooperative.best_models
    estimates = estimate_topics(table.data, cooperative)
    assert_allclose(estimates.quality, cooperative.quality, atol=0.04)
    assert_allclose(estimates.cost, np.tile(PRICES, (12, 1)), rtol=0.03)
    assert (table.data.arrays.sample_counts[:-1] == 2000 * firm_count).all()
    assert (table.data.arrays.firm_counts == firm_count).all()


def test_query_far_from_every_topic_is_unfamiliar():
    cooperative = create_cooperative(topic_count=13)
    table = build_table(cooperative.create_summaries(topics=range(12)), MODELS)
    assert [table.route(center).is_unfamiliar for center in cooperative.centers] == [False] * 12 + [True]


def test_result_depends_on_neither_order_nor_core_count(monkeypatch):
    summaries = [create_summary(f"firm-{index}", centroid_count=256, dimension=16, seed=index) for index in range(20)]
    expected = build_table_data(summaries, ["a", "b", "c"], None, version=1).data.to_bytes()
    monkeypatch.setattr("fedrouter.policy.builder.count_usable_cores", lambda: 1)
    assert build_table_data(summaries[::-1], ["a", "b", "c"], None, version=1).data.to_bytes() == expected


def test_table_names_its_parent_and_no_firm():
    summaries = create_cooperative().create_summaries()
    first = build_table(summaries, MODELS)
    second = build_table(summaries, MODELS, previous=first)
    assert second.version > first.version
    assert second.data.header.parent_digest == decode_table(first.to_bytes())[1].digest
    assert b"firm-" not in second.to_bytes()


def test_models_are_matched_by_name_and_one_without_evidence_gets_no_traffic():
    cooperative = create_cooperative()
    table = build_table(cooperative.create_summaries(), ["new", "dear", "cheap"])
    assert table.route_batch(cooperative.centers).models == cooperative.best_models
    for cost_weight in (0, 1e9):
        assert "new" not in table.route_batch(cooperative.centers, cost_weight).models


@pytest.mark.parametrize("private_topic_count", [1, 4])
def test_no_region_shows_a_topic_of_fewer_than_three_firms(private_topic_count):
    cooperative = create_cooperative(topic_count=12 + private_topic_count)
    summaries = [
        cooperative.create_summary(index, topics=[*range(12), *range(12, 12 + private_topic_count)[index : index + 1]])
        for index in range(8)
    ]
    arrays = build_table(summaries, MODELS).data.arrays
    assert arrays.firm_counts.min() >= 3
    centers = arrays.region_centers / np.linalg.norm(arrays.region_centers, axis=1, keepdims=True)
    assert (centers @ cooperative.centers[12:].T / 0.8).max() < 0.7


def test_lenient_graders_do_not_promote_the_models_that_they_tried():
    cooperative = create_cooperative()
    summaries = [
        cooperative.create_summary(
            index, [500, 500, 0] if index % 2 else [0, 500, 500], offset=0.3 * (index % 2) - 0.15
        )
        for index in range(12)
    ]
    quality = estimate_topics(build_table(summaries, MODELS).data, cooperative).quality
    # Pooled means would be 0.3 off.
    assert abs(np.mean((quality - cooperative.quality) @ [1, 0, -1])) < 0.05


def test_slopes_follow_variation_within_topics():
    cooperative, summaries = create_cooperative(topic_count=7), []
    direction = cooperative.centers[6] / 0.8
    for index in range(12):
        summary = cooperative.create_summary(index, topics=np.tile(range(6), 8))
        positions = cooperative.rng.normal(size=48)
        quality = expit(np.outer(positions, [0.8, 0, -0.8]))
        centroids = summary.centroids + np.float32(0.05 * np.outer(positions, direction))
        summaries.append(
            replace(summary, centroids=centroids, quality_sums=1.0 * cooperative.rng.binomial(100, quality))
        )
    table = build_table(summaries, MODELS)
    assert table.region_count == 6
    for sign, expected_model in ((1, "cheap"), (-1, "dear")):
        queries = cooperative.centers[:6] + sign * 0.08 * direction
        assert table.route_batch(queries, cost_weight=0).models == [expected_model] * 6


def test_selection_term_corrects_logs_that_sent_hard_queries_to_the_dear_model():
    cooperative, summaries = create_cooperative(topic_count=30), []
    rng, difficulties = cooperative.rng, np.linspace(-1.5, 1.5, 30)
    for index in range(40):
        query_difficulties = difficulties[:, None] + rng.normal(0, 0.7, (30, 600))
        log_odds = rng.uniform(0, 2) * query_difficulties[..., None] * np.array([-1, 0, 1])
        is_logged = np.eye(3)[(log_odds + rng.gumbel(size=log_odds.shape)).argmax(axis=2)]
        is_logged *= is_logged.sum(axis=1, keepdims=True) >= 5
        summary = cooperative.create_summary(index, is_logged.sum(axis=1))
        summaries.append(replace(summary, quality_sums=np.einsum("tq,tqm->tm", expit(-query_difficulties), is_logged)))

    def compute_bias(settings):
        """All three models are equally good."""
        data = build_table_data(summaries, MODELS, None, version=1, settings=settings).data
        return abs(np.mean(estimate_topics(data, cooperative).quality @ [1, 0, -1]))

    assert compute_bias(PolicySettings(has_selection_term=False)) > 0.1
    assert compute_bias(PolicySettings()) < 0.04


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("has_other_evidence", [True, False])
def test_cheap_model_with_15_perfect_samples_from_2_firms_gets_no_traffic(seed, has_other_evidence):
    cooperative, summaries = create_cooperative(seed=seed), []
    for index, sample_count in enumerate([7, 8, 0, 0, 0, 0]):
        counts = np.tile([100 * has_other_evidence, 100, 100], (12, 1))
        counts[1, 0] = sample_count
        summaries.append(cooperative.create_summary(index, counts))
        summaries[-1].quality_sums[1, 0] = sample_count
    assert build_table(summaries, MODELS).route(cooperative.centers[1]).model == "dear"


def test_thin_evidence_that_agrees_with_the_other_regions_is_not_penalized():
    cooperative, summaries = create_cooperative(topic_count=30), []
    cooperative.quality[:] = expit(cooperative.rng.normal([0, 0.3, 0.6], 0.3, (30, 3)))
    cooperative.quality[1] = expit([0, 0.3, 0.6])
    for index, sample_count in enumerate([7, 8, 0, 0, 0, 0]):
        counts = np.full((30, 3), 100)
        counts[1, 0] = sample_count
        summaries.append(cooperative.create_summary(index, counts))
        summaries[-1].quality_sums[1, 0] = sample_count / 2
    assert estimate_topics(build_table(summaries, MODELS).data, cooperative).margins[1, 0] < 0.04


def test_cheap_model_that_is_better_in_one_topic_on_500_samples_from_5_firms_wins_there():
    cooperative = create_cooperative()
    cooperative.quality[:] = [0.35, 0.5, 0.8]
    cooperative.quality[1, 0] = 0.8
    table = build_table(cooperative.create_summaries(5), MODELS)
    assert table.route_batch(cooperative.centers).models == ["dear", "cheap", *["dear"] * 10]


@pytest.mark.parametrize(
    ("corrupt", "reason"),
    [
        (invert_scores, "inverted"),
        (lambda summary: replace(summary, cost_sums=100 * summary.cost_sums), "costs of cheap, middle, dear"),
        (lambda summary: replace(summary, cost_sums=summary.cost_sums * [1, 1, 0]), "costs of dear"),
    ],
)
def test_very_large_bad_firm_is_flagged_and_contained(corrupt, reason):
    cooperative = create_cooperative()
    summaries = [*cooperative.create_summaries(6), corrupt(cooperative.create_summary(6, counts=100_000))]
    data, flagged_firms = build_table_data(summaries, MODELS, None, version=1)
    assert list(flagged_firms) == ["firm-06"]
    assert reason in flagged_firms["firm-06"]
    estimates = estimate_topics(data, cooperative)
    assert_allclose(estimates.quality, cooperative.quality, atol=0.05)
    assert_allclose(estimates.cost, np.tile(PRICES, (12, 1)), rtol=0.1)


def test_strict_or_expensive_firms_are_not_flagged():
    cooperative = create_cooperative()
    summaries = [cooperative.create_summary(index, offset=0.05 * index - 0.2) for index in range(9)]
    summaries[0] = replace(summaries[0], cost_sums=3 * summaries[0].cost_sums)
    assert build_table_data(summaries, MODELS, None, version=1).flagged_firms == {}


def test_claim_far_above_the_registered_weight_is_capped():
    cooperative = create_cooperative()
    summaries = [*cooperative.create_summaries(4), cooperative.create_summary(4, counts=10**6)]
    sample_weights = {summary.firm_id: 3600 for summary in summaries}
    data = build_table_data(summaries, MODELS, None, version=1, sample_weights=sample_weights).data
    assert data.arrays.sample_counts[-1].tolist() == [4 * 1200 + 4 * 1200] * 3


@pytest.mark.parametrize("flags", [SumFlag.POOLED, SumFlag.EXPIRED])
def test_claim_in_sums_outside_the_totals_is_capped(flags):
    cooperative = create_cooperative()
    summaries, entries = cooperative.create_summaries(5), cooperative.create_summary(4, counts=10**6).list_entries()
    entries["flags"] = flags
    summaries[4] = replace(summaries[4], period_sums=np.sort(entries, order=["model", "centroid"]))
    sample_weights = {summary.firm_id: 3600 for summary in summaries}
    data = build_table_data(summaries, MODELS, None, version=1, sample_weights=sample_weights).data
    assert data.arrays.sample_counts[-1].tolist() == [4 * 1200 + 4 * 1200] * 3


@pytest.mark.parametrize("quality", [0.0, 1.0])
@pytest.mark.parametrize("cost", [0.0, 10_000.0])
@pytest.mark.parametrize("count", [5, 2**40])
def test_extreme_valid_summaries_give_a_usable_table(quality, cost, count):
    counts = np.full((8, 3), count)
    arrays = {"counts": counts, "quality_sums": quality * counts, "cost_sums": cost * counts}
    arrays["centroids"] = np.tile(np.float32([1, 0]), (8, 1))
    summaries = [replace(create_summary(f"firm-{index}", dimension=2), **arrays) for index in range(4)]
    table = build_table(summaries, ["a", "b", "c"], build_table(summaries, ["a", "b", "c"]))
    decision = RoutingTable.from_bytes(table.to_bytes()).route([1, 0])
    assert decision.expected_quality == pytest.approx(quality, abs=0.02)
    assert decision.expected_cost == pytest.approx(cost, rel=0.01)


def test_invalid_summaries_are_refused_with_the_cause():
    summary = create_summary()
    for summaries, models, error, message in [
        ([], ["a"], InvalidInputError, "nonempty sequence"),
        ([summary.to_bytes()], ["a"], InvalidInputError, "Summary objects"),
        ([summary, summary], ["a"], InvalidInputError, "'firm-0' occurs twice"),
        ([summary], ["other"], InvalidInputError, "no evaluation"),
        ([summary, create_summary("firm-1", dimension=8)], ["a"], EmbeddingSpaceError, "'firm-1'.*dimension=8"),
        ([replace(summary, sizes=summary.sizes // 10)], ["a"], InvalidSummaryError, "'firm-0': sizes"),
    ]:
        with pytest.raises(error, match=message):
            build_table(summaries, models)
    with pytest.raises(InvalidInputError, match="previous has type=str"):
        build_table([summary], ["a"], "table.bin")


def test_smoothing_lowers_the_error_for_scattered_queries_on_a_continuum_and_leaves_distinct_topics():
    def compute_error_ratio(cooperative, summaries, noise_deviation):
        topics = np.arange(4800) % len(cooperative.centers)
        queries = cooperative.rng.normal(cooperative.centers[topics], noise_deviation).astype(np.float32)
        smoothed, fitted = (
            reference.compute_estimates(
                build_table_data(summaries, MODELS, None, version=1, settings=entry).data, queries
            )
            for entry in (PolicySettings(), PolicySettings(smoothing_scale=0.0))
        )
        expected = cooperative.quality[topics]
        return np.mean((smoothed.quality - expected) ** 2) / np.mean((fitted.quality - expected) ** 2)

    distinct, continuum = create_cooperative(), create_cooperative()
    assert compute_error_ratio(distinct, distinct.create_summaries(4, counts=7), 0.05) == pytest.approx(1, abs=1e-3)
    positions = continuum.rng.normal(size=(240, 4))
    positions /= np.linalg.norm(positions, axis=1, keepdims=True)
    continuum.centers, continuum.quality = positions @ continuum.centers[:4], expit(np.cos(4 * positions[:, :3]))
    summaries = [continuum.create_summary(index, 20, range(index, 240, 8)) for index in range(8)]
    assert compute_error_ratio(continuum, summaries, 0.3) < 0.95


def test_merged_centroids_of_a_large_round_keep_all_samples_and_the_estimates(monkeypatch):
    cooperative = create_cooperative()
    summaries = cooperative.create_summaries(counts=500, topics=np.arange(48) % 12)
    expected = build_table_data(summaries, MODELS, None, version=1).data.arrays
    monkeypatch.setattr("fedrouter.policy.builder.regions._MAX_FIT_ROW_COUNT", 400)
    settings = PolicySettings(max_region_centroid_count=10)
    merged = build_table_data(summaries, MODELS, None, version=1, settings=settings).data
    assert (merged.arrays.sample_counts == expected.sample_counts).all() and (merged.arrays.firm_counts == 10).all()
    assert_allclose(estimate_topics(merged, cooperative).quality, cooperative.quality, atol=0.02)
