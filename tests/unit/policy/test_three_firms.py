"""One of three firms logs in cents or inverts its scores."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.special import expit

from fedrouter.policy.builder import build_table_data
from tests.support.cooperative import MODELS, PRICES, create_cooperative, invert_scores


@pytest.mark.parametrize("cost_factor", [100, 0.01])
def test_other_unit_is_flagged_although_no_model_has_three_sources(cost_factor):
    cooperative, counts = create_cooperative(), [[100, 100, 100], [0, 100, 0], [0, 0, 100]]
    summaries = list(map(cooperative.create_summary, range(3), counts))
    summaries[0] = replace(summaries[0], cost_sums=cost_factor * summaries[0].cost_sums)
    data, flags = build_table_data(summaries, MODELS, None, version=1)

    assert list(flags) == ["firm-00"]
    # The low cost of a model that no other firm has tried may be its price.
    assert data.arrays.compute_typical_costs()[-1] == pytest.approx(PRICES * [min(cost_factor, 1), 1, 1], rel=0.05)


@pytest.mark.parametrize("seed", range(3))
def test_inverted_firm_is_flagged_although_it_has_the_most_samples(seed):
    cooperative = create_cooperative(seed=seed)
    summaries = list(map(cooperative.create_summary, range(3), [40, 100, 40]))
    summaries[1] = invert_scores(summaries[1])
    assert list(build_table_data(summaries, MODELS, None, version=1).flagged_firms) == ["firm-01"]


def test_firms_with_other_subjects_in_the_same_regions_are_not_reversed():
    """Each firm's queries in a region have their own difficulty, which all models share."""
    reversal_count = 0
    for seed in range(30):
        cooperative, summaries = create_cooperative(topic_count=10, seed=seed), []
        for index in range(3):
            cooperative.quality[:] = expit(cooperative.rng.normal(0.5, 0.9, (10, 1)) + np.array([-0.1, 0, 0.1]))
            summaries.append(cooperative.create_summary(index, 300))
        reversal_count += len(build_table_data(summaries, MODELS, None, version=1).flagged_firms)
    assert reversal_count <= 1
