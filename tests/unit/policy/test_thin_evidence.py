"""Missing or thin evidence widens the margin, and `min_quality` allows for an estimate's error."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.special import expit, logit

from fedrouter import RoutingTable, build_table
from fedrouter.errors import NoEligibleModelError
from tests.support.cooperative import MODELS, create_cooperative
from tests.support.samples import change_table, create_table_data


def create_varied_cooperative(topic_count=60, seed=0):
    """Each model's quality varies by 0.4 logits between topics, and `cheap` is the weakest."""
    cooperative = create_cooperative(topic_count, dimension=max(topic_count, 64), seed=seed)
    cooperative.quality[:] = expit(logit([0.45, 0.55, 0.72]) + cooperative.rng.normal(0, 0.4, (topic_count, 3)))
    return cooperative


@pytest.fixture(scope="module")
def untried_topics():
    """Return the cooperative and a table for which no firm has tried `dear` on topics 0 to 19."""
    cooperative, counts = create_varied_cooperative(), np.full((60, 3), 100)
    counts[:20, 2] = 0
    return cooperative, build_table(cooperative.create_summaries(8, counts=counts), MODELS)


def test_margin_without_samples_is_about_one_standard_deviation(untried_topics):
    cooperative, table = untried_topics
    arrays, regions = table.data.arrays, [table.route(center).region for center in cooperative.centers]
    assert (arrays.quality_margins[regions[:20], 2] > 0.9 * arrays.quality_deviations[regions[:20], 2]).all()
    assert (arrays.quality_margins[regions[20:], 2] < 0.005).all()


def test_min_quality_without_an_embedding_allows_for_the_differences_between_topics():
    cooperative = create_cooperative()
    cooperative.quality[:, 1], cooperative.quality[:, 2] = np.tile([0.7, 0.98], 6), 0.85
    decision = build_table(cooperative.create_summaries(8), MODELS).route_without_embedding(min_quality=0.75)
    assert (decision.model, *decision.fallback_models) == ("dear",)


def test_min_quality_holds_in_topics_without_samples(untried_topics):
    cooperative, table = untried_topics

    def is_eligible(topic, min_quality):
        try:
            return bool(table.route(cooperative.centers[topic], allowed_models=["dear"], min_quality=min_quality))
        except NoEligibleModelError:
            return False

    quality = cooperative.quality[:, 2]
    assert sum(is_eligible(topic, quality[topic] + 0.01) for topic in range(20)) <= 1
    assert all(is_eligible(topic, quality[topic] - 0.08) for topic in range(20, 60))


@pytest.mark.parametrize("seed", range(3))
def test_few_samples_of_a_third_firm_do_not_confirm_a_lucky_model(seed):
    cooperative, summaries = create_varied_cooperative(seed=seed), []
    cooperative.quality[0] = [0.45, 0.5, 0.65]
    for index, sample_count in enumerate([7, 8, 6, 0, 0, 0]):
        counts = np.full((60, 3), 100)
        counts[0, 0] = sample_count
        summaries.append(cooperative.create_summary(index, counts))
        summaries[-1].quality_sums[0, 0] = sample_count * (0.95 if index < 2 else 0.5)
    assert build_table(summaries, MODELS).route(cooperative.centers[0]).model == "dear"


def test_min_quality_holds_for_a_hard_subject_that_every_firm_clusters_with_an_easy_one():
    cooperative = create_varied_cooperative()
    hard_subject, subject_qualities = cooperative.centers[0].copy(), [0.55, 0.95]
    cooperative.centers[0], cooperative.quality[0, 2] = cooperative.centers[:2].mean(axis=0), np.mean(subject_qualities)
    table = build_table(cooperative.create_summaries(8, topics=[0, *range(2, 60)]), MODELS)
    assert table.estimate_models(hard_subject)["dear"].cautious_quality <= subject_qualities[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the uploads equal those of one subject of mean quality")
def test_min_quality_holds_for_a_hard_subject_within_one_narrow_topic():
    cooperative, subject_qualities = create_varied_cooperative(), [0.55, 0.95]
    cooperative.quality[0, 2] = np.mean(subject_qualities)
    table = build_table(cooperative.create_summaries(8), MODELS)
    assert table.estimate_models(cooperative.centers[0])["dear"].cautious_quality <= subject_qualities[0]


def test_min_quality_holds_for_firms_that_a_model_serves_worse_than_the_typical_firm():
    cooperative, summaries = create_varied_cooperative(topic_count=12), []
    firm_qualities = expit(logit(cooperative.quality) + cooperative.rng.normal(0, 0.5, (40, 1, 3)))
    for index, quality in enumerate(firm_qualities):
        summaries.append(replace(cooperative, quality=quality).create_summary(index))
    table = build_table(summaries, MODELS)
    bounds = [table.estimate_models(center)["dear"].cautious_quality for center in cooperative.centers]
    assert (firm_qualities[:, :, 2] >= bounds).mean() > 0.9


def test_min_quality_accepts_an_almost_perfect_estimate_only_with_samples():
    data = change_table(create_table_data(), quality_scores=5, quality_deviations=0.004, sample_counts=[0, 10, 500])
    estimates = RoutingTable(data).estimate_models(data.arrays.region_centers[0])
    assert [entry.cautious_quality > 0.9 for entry in estimates.values()] == [False, False, True]


def test_samples_of_unrelated_rare_topics_do_not_confirm_a_lucky_model():
    cooperative, summaries = create_varied_cooperative(topic_count=61), []
    cooperative.quality[[0, 60]] = [[0.45, 0.5, 0.62], [0.8, 0.5, 0.62]]
    # Only two firms ask about topic 60, so it gets no region. Its cosine to topic 0 is 0.3.
    cooperative.centers[60] = 0.3 * cooperative.centers[0] + 0.95 * cooperative.centers[60]
    for index, sample_count in enumerate([7, 8, 0, 0, 0, 0]):
        counts = np.full((61, 3), 100)
        counts[0, 0], topic_count = sample_count, 60 + (index in (2, 3))
        summaries.append(cooperative.create_summary(index, counts[:topic_count], range(topic_count)))
        summaries[-1].quality_sums[0, 0] = 0.9 * sample_count
    assert build_table(summaries, MODELS).route(cooperative.centers[0]).model == "dear"


@pytest.mark.parametrize(("score", "difficulty"), [(0.85, 0.0), (0.85, 2.0)])
def test_model_with_only_thin_evidence_does_not_win_where_it_was_lucky(score, difficulty):
    """Quality rises with the price. The cheapest model's only samples are 15 from 2 firms in each of 12 topics."""
    cooperative, summaries = create_cooperative(topic_count=60), []
    models, prices = tuple(f"model-{index}" for index in range(10)), np.geomspace(5e-4, 1e-2, 10)
    qualities = expit(np.linspace(-0.5, 1, 10) + cooperative.rng.normal(0, 0.3, (60, 10)))
    qualities[0] = expit(logit(qualities[0]) - difficulty)
    for index in range(24):
        counts = np.tile([0, *[30] * 9], (60, 1))
        counts[index // 2, 0] = 7 + index % 2
        quality_sums = 1.0 * cooperative.rng.binomial(counts, qualities)
        quality_sums[:, 0] = score * counts[:, 0]
        sums = {"counts": counts, "quality_sums": quality_sums, "cost_sums": counts * prices}
        summaries.append(replace(cooperative.create_summary(index), models=models, **sums))
    assert "model-0" not in build_table(summaries, models).route_batch(cooperative.centers).models


def test_model_that_is_better_on_500_samples_spread_over_all_topics_wins():
    cooperative, summaries = create_cooperative(topic_count=100, dimension=128), []
    models, prices = tuple(f"model-{index}" for index in range(7)), 7.5e-4 * 2.0 ** np.array([0, *range(6)])
    qualities = np.array([0.88, *(0.4 + 0.07 * np.arange(6))]) + cooperative.rng.normal(0, 0.03, (100, 7))
    for index in range(8):
        counts = np.tile([0, *[30] * 6], (100, 1))
        counts[index::5, 0] = 5 * (index < 5)
        sums = {"quality_sums": 1.0 * cooperative.rng.binomial(counts, qualities), "cost_sums": counts * prices}
        summaries.append(replace(cooperative.create_summary(index), models=models, counts=counts, **sums))
    assert build_table(summaries, models).route_batch(cooperative.centers, 1).models.count("model-0") >= 94


@pytest.mark.parametrize("sample_counts", [[60], [15, 15]], ids=["60 from 1 firm", "30 from 2 firms"])
def test_weak_model_wins_the_topics_in_which_it_is_far_better_on_evidence_that_is_not_thin(sample_counts):
    cooperative, summaries = create_varied_cooperative(topic_count=40), []
    cooperative.quality[:8] = [0.9, 0.55, 0.7]
    for index, sample_count in enumerate(np.pad(sample_counts, (0, 6))):
        counts = np.full((40, 3), 100)
        counts[:8, 0] = sample_count
        summaries.append(cooperative.create_summary(index, counts))
    assert build_table(summaries, MODELS).route_batch(cooperative.centers[:8]).models.count("cheap") >= 7


@pytest.mark.parametrize(("seed", "score"), [(8, 0.35), (8, 0.95), (1, 0.85), (5, 0.7), (45, 1.0)])
def test_lucky_samples_in_one_of_few_topics_do_not_win_an_untried_topic(seed, score):
    """Nor do they win their own topic, as they did with seeds 1 and 5."""
    cooperative, summaries = create_varied_cooperative(topic_count=8, seed=seed), []
    cooperative.quality[:2] = [0.35, 0.5, 0.62]
    for index, sample_count in enumerate([7, 8, *[0] * 6]):
        counts = np.full((8, 3), 60)
        counts[:2, 0] = sample_count, 0
        summaries.append(cooperative.create_summary(index, counts))
        summaries[-1].quality_sums[0, 0] = score * sample_count
    assert "cheap" not in build_table(summaries, MODELS).route_batch(cooperative.centers[:2]).models


def test_cheap_model_that_is_almost_as_good_on_thin_evidence_in_all_of_few_topics_wins():
    cooperative = create_cooperative(topic_count=8)
    cooperative.quality[:] = [0.68, 0.55, 0.72]
    summaries = [cooperative.create_summary(index, [50 * (index == 0), 100, 100]) for index in range(8)]
    assert build_table(summaries, MODELS).route_batch(cooperative.centers).models == ["cheap"] * 8
