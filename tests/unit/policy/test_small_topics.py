from dataclasses import replace

import numpy as np
import pytest
from scipy.special import expit, logit

from fedrouter import build_table
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.policy.table import reference
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.cooperative import MODELS, create_cooperative


def build_data(summaries, **changes):
    return build_table_data(summaries, MODELS, None, version=1, settings=replace(DEFAULT_SETTINGS, **changes)).data


def estimate_quality(data, cooperative, topic):
    return reference.compute_center_estimates(data, cooperative.centers.astype(np.float32)).quality[topic]


@pytest.mark.parametrize(("sharing_firm_count", "has_region"), [(2, False), (3, True)])
def test_topic_missed_by_seeding_gets_a_region_only_with_three_firms(sharing_firm_count, has_region):
    # 200 topics of one firm each compete with the 8 small shared topics for 32 seeds.
    cooperative = create_cooperative(topic_count=212, dimension=256)
    summaries = []
    for index in range(40):
        small_topics = [4 + index // 5] if index % 5 < sharing_firm_count else []
        topics = [*range(4)] * 4 + small_topics + [*range(12 + 5 * index, 17 + 5 * index)]
        summaries.append(cooperative.create_summary(index, topics=topics))
    arrays = build_data(summaries, centroids_per_region=1000).arrays
    centers = arrays.region_centers / np.linalg.norm(arrays.region_centers.astype(np.float32), axis=1, keepdims=True)
    cosines = (centers @ cooperative.centers[4:12].T / 0.8).max(axis=0)
    assert (cosines > 0.9).tolist() == [has_region] * 8
    assert arrays.firm_counts.min() >= 3


def test_well_observed_outlier_is_not_shrunk_to_the_other_regions():
    cooperative = create_cooperative(topic_count=200, dimension=256)
    cooperative.quality[:] = [0.3, 0.5, 0.6]
    cooperative.quality[0, 0] = 0.75
    summaries = [cooperative.create_summary(index, counts=40, topics=range(index >= 5, 200)) for index in range(10)]
    assert estimate_quality(build_data(summaries), cooperative, 0)[0] == pytest.approx(0.75, abs=0.06)


def compute_single_region_error(seed):
    cooperative = create_cooperative(topic_count=40, seed=seed)
    logits = logit(np.tile([0.3, 0.5, 0.6], (40, 1))) + cooperative.rng.normal(0, 0.3, (40, 3))
    logits[0, 0] = logit(0.8)
    summaries = []
    for index in range(60):
        # The first 8 firms have no model preferences and try `cheap` only on topic 0, the others only elsewhere.
        is_trial_firm = index < 8
        counts = np.full((40, 3), 2000)
        counts[slice(1, None) if is_trial_firm else 0, 0] = 0
        quality = expit(logits + (0 if is_trial_firm else cooperative.rng.normal(0, 0.5, 3)))
        summaries.append(replace(cooperative, quality=quality).create_summary(index, counts))
    return abs(estimate_quality(build_data(summaries), cooperative, 0)[0] - 0.8)


def test_model_that_firms_tried_in_one_region_is_estimated_there():
    # The error is 0.5 if the firms' effects absorb the region's.
    assert np.mean([compute_single_region_error(seed) for seed in range(3)]) < 0.1


def test_model_tried_only_in_small_topics_wins_only_there():
    cooperative = create_cooperative(topic_count=20)
    cooperative.quality[:] = [0.1, 0.4, 0.7]
    cooperative.quality[:3, 0] = 0.9
    counts = np.array([[100, 50, 50]] * 3 + [[0, 2000, 2000]] * 17)
    table = RoutingTable(build_data(cooperative.create_summaries(counts=counts)))
    assert table.route_batch(cooperative.centers).models == ["cheap"] * 3 + ["dear"] * 17


def test_similar_regions_with_lucky_samples_do_not_confirm_each_other():
    cooperative, summaries, lucky_count = create_cooperative(topic_count=60), [], 20
    cooperative.quality[:] = [0.35, 0.5, 0.7]
    # The lucky topics share a direction, so the tree of regions groups them.
    centers = cooperative.centers[:lucky_count] + cooperative.centers[:lucky_count].sum(axis=0) / 3
    cooperative.centers[:lucky_count] = 0.8 * centers / np.linalg.norm(centers, axis=1, keepdims=True)
    for index, sample_count in enumerate([7, 8, 0, 0, 0, 0]):
        counts = np.full((60, 3), 100)
        counts[:lucky_count, 0] = sample_count
        summaries.append(cooperative.create_summary(index, counts))
        summaries[-1].quality_sums[:lucky_count, 0] = 0.9 * sample_count
    assert set(build_table(summaries, MODELS).route_batch(cooperative.centers).models) == {"dear"}
