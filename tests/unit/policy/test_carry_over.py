from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose

from fedrouter import build_table
from fedrouter.formats.summary import Withdrawals, WithdrawnCentroids
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.policy.builder.succession.withdrawals import SummaryPair
from fedrouter.policy.table import reference
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.cooperative import MODELS, create_cooperative


@pytest.fixture
def cooperative():
    return create_cooperative()


@pytest.fixture
def summaries(cooperative):
    """Only the last 3 of 40 firms ask about topic 0."""
    return [cooperative.create_summary(index, topics=range(index < 37, 12 if index < 37 else 1)) for index in range(40)]


def get_age(table, center):
    return table.data.arrays.region_ages[table.route(center).region]


def test_full_round_carries_nothing(summaries):
    table = build_table(summaries, MODELS, build_table(summaries, MODELS))
    assert table.data.arrays.region_ages.tolist() == [0] * 12


def test_region_of_absent_firms_is_carried_unchanged_and_then_expires(cooperative, summaries):
    table = build_table(summaries, MODELS)
    expected = table.route(cooperative.centers[0])
    for age in (1, 2, 3):
        table = build_table(summaries[:37], MODELS, table)
        decision = table.route(cooperative.centers[0])
        assert decision.model == "cheap"
        assert decision.expected_quality == pytest.approx(expected.expected_quality, abs=0.002)
        assert get_age(table, cooperative.centers[0]) == age == table.data.arrays.region_ages.sum()
    table = build_table(summaries[:37], MODELS, table)
    assert table.region_count == 11
    assert table.route(cooperative.centers[0]).is_unfamiliar


def test_region_is_renewed_when_its_firms_return(summaries):
    table = build_table(summaries[:37], MODELS, build_table(summaries, MODELS))
    assert build_table(summaries, MODELS, table).data.arrays.region_ages.tolist() == [0] * 12


@pytest.mark.parametrize(("moved_firm_count", "expected_age"), [(2, 0), (6, 1)])
def test_full_round_carries_only_a_region_that_lost_most_evidence(cooperative, moved_firm_count, expected_age):
    summaries = cooperative.create_summaries(10)
    first = build_table(summaries, MODELS)
    summaries[:moved_firm_count] = cooperative.create_summaries(moved_firm_count, topics=range(1, 12))
    assert get_age(build_table(summaries, MODELS, first), cooperative.centers[0]) == expected_age


def test_dropout_of_a_fifth_of_the_firms_keeps_the_estimates(cooperative, summaries):
    first = build_table(summaries, MODELS)
    second = build_table(summaries[8:], MODELS, first)
    centers = cooperative.centers.astype(np.float32)
    old, new = (reference.compute_center_estimates(table.data, centers) for table in (first, second))
    assert_allclose(new.quality, old.quality, atol=0.001)
    assert second.data.arrays.sample_counts[-1].tolist() == [100 * (29 * 11 + 3)] * 3


def test_new_evidence_that_contradicts_a_region_replaces_it(cooperative):
    first = build_table(cooperative.create_summaries(10), MODELS)
    cooperative.quality[1] = [0.9, 0.3, 0.3]
    second = build_table(cooperative.create_summaries(7), MODELS, first)
    assert second.route_batch(cooperative.centers).models == cooperative.best_models
    assert [get_age(second, center) for center in cooperative.centers] == [1, 0, *[1] * 10]


def test_single_firm_does_not_contradict_a_region_of_several_firms(cooperative):
    counts = np.full((10, 12, 3), 1000)
    counts[1:7, 1, 0] = 0
    summaries = [cooperative.create_summary(index, counts[index]) for index in range(10)]
    cooperative.quality[1, 0] += 0.4
    summaries[0] = cooperative.create_summary(0, counts[0])
    first = build_table(summaries, MODELS)
    second = build_table(summaries[:7], MODELS, first)
    assert second.data.arrays.region_ages.tolist() == [1] * 12
    assert_allclose(second.data.arrays.quality_scores[:-1], first.data.arrays.quality_scores[:-1])


def test_other_region_borders_do_not_contradict_the_previous_regions(cooperative):
    cooperative.centers[1] = 0.92 * cooperative.centers[0] + 0.08 * cooperative.centers[1]
    cooperative.quality[:2] = [[0.8, 0.3, 0.3], [0.3, 0.3, 0.8]]
    summaries = cooperative.create_summaries(10, counts=1000)
    settings = replace(DEFAULT_SETTINGS, merge_distance=0.01, max_feature_count=0, max_outlier_count=0)
    first = build_table_data(summaries, MODELS, None, version=1, settings=settings).data
    # The second round merges topics 0 and 1.
    settings = replace(settings, merge_distance=0.12)
    cold, second = (
        RoutingTable(build_table_data(summaries[:7], MODELS, previous, version=2, settings=settings).data)
        for previous in (None, first)
    )
    assert cold.region_count == 11
    assert second.data.arrays.region_ages.tolist() == [1] * 12
    assert second.route_batch(cooperative.centers).models == cooperative.best_models


def test_carried_regions_use_a_new_model(cooperative):
    summaries = cooperative.create_summaries(10)
    first = build_table(summaries, MODELS[1:])
    second = build_table(summaries[:7], MODELS, first)
    assert second.data.arrays.region_ages.all()
    assert second.route_batch(cooperative.centers).models == cooperative.best_models


def test_carried_regions_follow_a_change_in_cost(cooperative):
    summaries = cooperative.create_summaries(10)
    changed = [replace(summary, cost_sums=summary.cost_sums * [1, 1, 1.3]) for summary in summaries[:7]]
    table = build_table(changed, MODELS, build_table(summaries, MODELS))
    assert table.route(cooperative.centers[1]).expected_cost == pytest.approx(1.3 * 0.012, rel=0.03)


def test_table_of_another_embedding_space_is_not_carried(summaries):
    previous = build_table(create_cooperative(dimension=32).create_summaries(50), MODELS)
    assert not build_table(summaries, MODELS, previous).data.arrays.region_ages.any()


def test_carried_region_does_not_take_an_estimate_from_the_samples_of_another_topic(cooperative):
    """The firms of topic 0 never tried `middle`. Without them, the nearest region is another topic with samples."""
    cooperative.quality[0] = [0.5, 0.2, 0.3]
    cooperative.quality[1:, 1] += 0.5
    summaries = cooperative.create_summaries(37, topics=range(1, 12))
    summaries += [cooperative.create_summary(index, [100, 0, 100], topics=[0]) for index in range(37, 40)]
    first = build_table(summaries, MODELS)
    second = build_table(summaries[:37], MODELS, first)
    old, new = (table.estimate_models(cooperative.centers[0])["middle"] for table in (first, second))
    assert get_age(second, cooperative.centers[0]) == 1
    assert second.data.arrays.sample_counts[second.route(cooperative.centers[0]).region].tolist() == [300, 0, 300]
    assert (new.quality, new.margin) == pytest.approx((old.quality, old.margin), abs=0.002)


@pytest.mark.parametrize("remaining_count", [0, 5])
def test_growth_in_other_topics_does_not_replace_carried_estimates(cooperative, summaries, remaining_count):
    first = build_table(summaries, MODELS)
    grown = cooperative.create_summaries(37, counts=130, topics=range(1, 12))
    if remaining_count:
        grown[:3] = cooperative.create_summaries(3, counts=np.array([remaining_count, *[130] * 11])[:, None])
    old, new = (table.estimate_models(cooperative.centers[0]) for table in (first, build_table(grown, MODELS, first)))
    for model in MODELS:
        assert (new[model].quality, new[model].margin) == pytest.approx(
            (old[model].quality, old[model].margin), abs=0.002
        )


def test_changed_model_is_shifted_in_the_topic_of_absent_firms(cooperative):
    cooperative.quality[:, 2] = [0.3, *[0.8] * 11]
    absent = [cooperative.create_summary(index, 1000, topics=[0]) for index in range(37, 40)]
    absent = [replace(summary, cost_sums=3 * summary.cost_sums) for summary in absent]
    first = build_table(cooperative.create_summaries(37, topics=range(1, 12)) + absent, MODELS)
    cooperative.quality[:, 2] = 0.6
    changed = cooperative.create_summaries(37, topics=range(1, 12))
    second = build_table([replace(entry, cost_sums=entry.cost_sums * [1, 1, 2]) for entry in changed], MODELS, first)
    old, new = (table.estimate_models(cooperative.centers[0])["dear"] for table in (first, second))
    # From 0.8 to 0.6 and from 0.3 to 0.14 are equal steps in logits.
    assert new.quality == pytest.approx(0.14, abs=0.03)
    assert new.cost == pytest.approx(2 * old.cost, rel=0.03)


def test_new_model_has_no_evidence_in_the_topic_of_absent_firms(cooperative, summaries):
    table = build_table(summaries[:37], MODELS, build_table(summaries, MODELS[:2]))
    assert table.data.arrays.sample_counts[table.route(cooperative.centers[0]).region].tolist() == [300, 300, 0]
    assert table.route_batch(cooperative.centers).models == cooperative.best_models


def test_model_of_absent_sources_stays_provisional_until_it_expires(cooperative):
    summaries = [cooperative.create_summary(index, [100, 100, 100 * (index < 2)]) for index in range(16)]
    table = build_table(summaries, MODELS)
    for expected in [(("dear",), 2)] * 3 + [((), 0)]:
        table = build_table(summaries[2:], MODELS, table)
        assert (table.header.provisional_models, table.data.arrays.firm_counts[-1, 2]) == expected


def test_round_without_absent_firms_carries_no_withdrawn_evidence(cooperative, summaries):
    first = build_table(summaries, MODELS).data
    summaries[37:] = [cooperative.create_summary(index, topics=range(1, 12)) for index in range(37, 40)]
    table = RoutingTable(build_table_data(summaries, MODELS, first, version=2, has_absent_firms=False).data)
    assert not table.data.arrays.region_ages.any() and table.route(cooperative.centers[0]).is_unfamiliar


def rebuild_after_change(cooperative, summaries, changed_summary, sequence_step, withdrawals=None):
    """Return the age of each topic's region after firm 0 uploads `changed_summary` and the last 8 firms are absent."""
    changed_summary = replace(changed_summary, ledger_sequence=summaries[0].ledger_sequence + sequence_step)
    pairs = [SummaryPair(replace(summaries[0], round_id=7), replace(changed_summary, withdrawals=withdrawals))]
    previous = build_table(summaries, MODELS).data
    result = build_table_data([changed_summary, *summaries[1:32]], MODELS, previous, version=2, summary_pairs=pairs)
    return [get_age(RoutingTable(result.data), center) for center in cooperative.centers]


@pytest.mark.parametrize(("sequence_step", "expected_age"), [(2, 0), (1, 1)], ids=["erasure", "rotation"])
def test_only_the_region_of_an_erased_cell_is_not_carried(cooperative, summaries, sequence_step, expected_age):
    counts = np.full((11, 3), 100)
    counts[0, 0] = 95
    changed = cooperative.create_summary(0, counts, range(1, 12))
    assert rebuild_after_change(cooperative, summaries, changed, sequence_step) == [1, expected_age, *[1] * 10]


def test_rows_of_a_later_period_do_not_hide_an_erasure(cooperative, summaries):
    changed = cooperative.create_summary(0, 100, range(1, 12))
    entries = changed.list_entries()[:1]
    entries["period"] = 1
    assert rebuild_after_change(cooperative, summaries, replace(changed, period_sums=entries), 2)[:3] == [1, 0, 1]


LEGACY_CLIENT = pytest.param(
    None,
    marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a client up to 0.3.1 states no withdrawals"),
)


@pytest.mark.parametrize("withdrawals", [Withdrawals(), Withdrawals((WithdrawnCentroids(8, 1, (0,)),)), LEGACY_CLIENT])
def test_failed_upload_of_a_rotated_log_does_not_end_the_carry_over(cooperative, summaries, withdrawals):
    changed = cooperative.create_summary(0, 90, range(1, 12))
    assert rebuild_after_change(cooperative, summaries, changed, 2, withdrawals) == [1] * 12


def test_centroid_that_moves_after_a_failed_upload_is_no_erasure(cooperative, summaries):
    changed = cooperative.create_summary(0, 100, [2, *range(2, 12)])
    assert rebuild_after_change(cooperative, summaries, changed, 2) == [1] * 12


@pytest.mark.parametrize("withdrawals", [Withdrawals((WithdrawnCentroids(7, 0, (0,)),)), LEGACY_CLIENT])
def test_erasure_that_late_rows_of_the_same_period_offset_ends_the_carry_over(cooperative, summaries, withdrawals):
    changed = cooperative.create_summary(0, 100, range(1, 12))
    assert rebuild_after_change(cooperative, summaries, changed, 2, withdrawals) == [1, 0, *[1] * 10]


def test_erasure_from_an_upload_of_an_earlier_release_is_located_by_its_losses(cooperative, summaries):
    changed = cooperative.create_summary(0, 100, range(2, 12))
    withdrawals = Withdrawals((WithdrawnCentroids(7, 0, None),))
    assert rebuild_after_change(cooperative, summaries, changed, 1, withdrawals) == [1, 0, *[1] * 10]
