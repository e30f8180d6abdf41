"""A table in which absent firms are represented by their latest summaries."""

from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedrouter import build_table
from fedrouter.policy.table import reference
from tests.support.cooperative import MODELS, create_cooperative


@pytest.fixture
def cooperative():
    return create_cooperative()


@pytest.fixture
def summaries(cooperative):
    """Only the last 3 of 40 firms ask about topic 0."""
    return [cooperative.create_summary(index, topics=range(index < 37, 12 if index < 37 else 1)) for index in range(40)]


def get_sample_counts(table, center):
    return table.data.arrays.sample_counts[table.route(center).region].tolist()


def test_reused_summaries_count_once_in_each_of_several_rounds(cooperative, summaries):
    table, centers = build_table(summaries, MODELS), cooperative.centers.astype(np.float32)
    expected_quality = reference.compute_center_estimates(table.data, centers).quality
    for _ in range(4):
        table = build_table(summaries, MODELS, table)
        assert_allclose(reference.compute_center_estimates(table.data, centers).quality, expected_quality, atol=0.001)
        assert table.data.arrays.sample_counts[-1].tolist() == [100 * (37 * 11 + 3)] * 3


def test_topic_leaves_with_its_summaries_and_returns_with_them(cooperative, summaries):
    table = build_table(summaries[:37], MODELS, build_table(summaries, MODELS))
    assert table.region_count == 11 and table.route(cooperative.centers[0]).is_unfamiliar
    assert build_table(summaries, MODELS, table).route(cooperative.centers[0]).model == "cheap"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an expired upload may hold erased rows")
def test_absent_firms_keep_their_best_model_after_their_uploads_have_expired(cooperative, summaries):
    table = build_table(summaries[:37], MODELS, build_table(summaries, MODELS))
    assert table.route(cooperative.centers[0]).model == cooperative.best_models[0]


def test_new_evidence_of_most_firms_outweighs_reused_summaries(cooperative):
    old_summaries = cooperative.create_summaries(10)
    cooperative.quality[1] = [0.9, 0.3, 0.3]
    table = build_table(cooperative.create_summaries(7) + old_summaries[7:], MODELS, build_table(old_summaries, MODELS))
    assert table.route_batch(cooperative.centers).models == cooperative.best_models


def test_model_that_joins_the_pool_is_used(cooperative):
    summaries = cooperative.create_summaries(10)
    table = build_table(summaries, MODELS, build_table(summaries, MODELS[1:]))
    assert table.route_batch(cooperative.centers).models == cooperative.best_models


def test_cost_follows_the_firms_that_are_present(cooperative):
    summaries = cooperative.create_summaries(10)
    changed = [replace(summary, cost_sums=summary.cost_sums * [1, 1, 1.3]) for summary in summaries[:7]]
    table = build_table(changed + summaries[7:], MODELS, build_table(summaries, MODELS))
    assert table.route(cooperative.centers[1]).expected_cost == pytest.approx(1.3 * 0.012, rel=0.03)


def test_previous_table_of_another_embedding_space_has_no_effect(summaries):
    previous = build_table(create_cooperative(dimension=32).create_summaries(50), MODELS)
    tables = build_table(summaries, MODELS, previous), build_table(summaries, MODELS)
    assert_allclose(*(table.data.arrays.quality_scores for table in tables))


@pytest.mark.parametrize("added_count", [0, 5])
def test_growth_in_other_topics_keeps_the_estimates_of_absent_firms(cooperative, summaries, added_count):
    first = build_table(summaries, MODELS)
    grown = cooperative.create_summaries(37, counts=130, topics=range(1, 12))
    if added_count:
        grown[:3] = cooperative.create_summaries(3, counts=np.array([added_count, *[130] * 11])[:, None])
    second, fresh = (build_table(grown + summaries[37:], MODELS, previous) for previous in (first, None))
    old, new, expected = (table.estimate_models(cooperative.centers[0]) for table in (first, second, fresh))
    # The other topics' new rows change the fitted prior, and so the shrinkage of these 300 samples.
    for model, quality in zip(MODELS, cooperative.quality[0], strict=True):
        assert new[model] == expected[model]
        assert new[model].quality == pytest.approx(old[model].quality, abs=np.sqrt(quality * (1 - quality) / 300) / 3)
        assert new[model].margin == pytest.approx(old[model].margin, abs=0.002)
    assert get_sample_counts(second, cooperative.centers[0]) == [300 + 3 * added_count] * 3


def test_model_that_absent_firms_never_tried_has_no_samples_in_their_topic(cooperative):
    cooperative.quality[0] = [0.5, 0.2, 0.3]
    cooperative.quality[1:, 1] += 0.5
    absent = [cooperative.create_summary(index, [100, 0, 100], topics=[0]) for index in range(37, 40)]
    table = None
    for _ in range(2):
        table = build_table(cooperative.create_summaries(37, topics=range(1, 12)) + absent, MODELS, table)
        assert get_sample_counts(table, cooperative.centers[0]) == [300, 0, 300]


def test_model_of_two_absent_sources_stays_provisional_until_their_summaries_leave(cooperative):
    summaries = [cooperative.create_summary(index, [100, 100, 100 * (index < 2)]) for index in range(16)]
    table = build_table(summaries, MODELS)
    for first_index, expected in [(0, (("dear",), 2)), (2, ((), 0))]:
        table = build_table(summaries[first_index:], MODELS, table)
        assert (table.header.provisional_models, table.data.arrays.firm_counts[-1, 2]) == expected


def test_new_model_has_no_evidence_in_the_topic_of_absent_firms(cooperative, summaries):
    absent = [cooperative.create_summary(index, [100, 100, 0], topics=[0]) for index in range(37, 40)]
    table = build_table(summaries[:37] + absent, MODELS, build_table(summaries, MODELS[:2]))
    assert get_sample_counts(table, cooperative.centers[0]) == [300, 300, 0]
    assert table.route_batch(cooperative.centers).models == cooperative.best_models


def test_changed_model_is_shifted_in_the_topic_of_absent_firms(cooperative):
    cooperative.quality[:, 2] = [0.3, *[0.8] * 11]
    absent = [cooperative.create_summary(index, 1000, topics=[0]) for index in range(37, 40)]
    absent = [replace(summary, cost_sums=3 * summary.cost_sums) for summary in absent]
    first = build_table(cooperative.create_summaries(37, topics=range(1, 12)) + absent, MODELS)
    cooperative.quality[:, 2] = 0.6
    changed = cooperative.create_summaries(37, topics=range(1, 12))
    changed = [replace(summary, cost_sums=summary.cost_sums * [1, 1, 2], round_id=2) for summary in changed]
    second = build_table(changed + absent, MODELS, first)
    third = build_table(changed + absent, MODELS, second)
    old, new, later = (table.estimate_models(cooperative.centers[0])["dear"] for table in (first, second, third))
    assert (later.quality, later.cost) == (pytest.approx(new.quality, abs=0.02), pytest.approx(new.cost, rel=0.03))
    # From 0.8 to 0.6 and from 0.3 to 0.14 are equal steps in logits.
    assert new.quality == pytest.approx(0.14, abs=0.03)
    assert new.cost == pytest.approx(2 * old.cost, rel=0.03)


@pytest.mark.parametrize("seed", range(8))
def test_reused_uploads_of_unchanged_models_stay_as_they_are(seed):
    """The absent firms differ in their graders and lengths, and three of them have a topic of their own."""
    cooperative = create_cooperative(seed=seed)
    summaries = [cooperative.create_summary(index, 30, range(1, 12), 0.1 * (index % 3 - 1)) for index in range(20)]
    summaries += [cooperative.create_summary(index, 20, topics=[0]) for index in range(20, 23)]
    summaries[0] = replace(summaries[0], cost_sums=3 * summaries[0].cost_sums)
    first = build_table(summaries, MODELS)
    marked = [replace(summary, round_id=1 + (3 <= index < 20)) for index, summary in enumerate(summaries)]
    expected, arrays = (build_table(entries, MODELS, first).data.arrays for entries in (summaries, marked))
    assert np.array_equal(arrays.quality_scores, expected.quality_scores) and np.array_equal(
        arrays.costs, expected.costs
    )
