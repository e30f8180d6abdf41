"""An estimate of the queries' spread that unit vectors cannot have is not used."""

from dataclasses import replace

import numpy as np
import pytest

from fedrouter import build_table
from tests.support.samples import create_summary

DIMENSION = 8
# The models in ascending order of cost, the centroids' count and norm, and a factor on their size of 100.
FIRMS = [("ab", 1, 0.999, 1), ("cb", 60, 0.6, 1), ("ab", 60, 0.999, 1), ("a", 1, 0.6, 1), ("ab", 1, 0.999, 1)]
FALSE_FIRM = ("ba", 60, 0.999, 1000)


def create_summaries(seed):
    rng, summaries = np.random.default_rng(seed), []
    topic = rng.normal(size=DIMENSION)
    for index, (models, count, norm, factor) in enumerate([*FIRMS, FALSE_FIRM]):
        summary = create_summary(f"firm-{index}", models, count, DIMENSION, 10 * seed + index)
        centroids = topic + 0.3 * rng.normal(size=(count, DIMENSION))
        centroids *= norm / np.linalg.norm(centroids, axis=1, keepdims=True)
        totals = {name: factor * getattr(summary, name) for name in ("sizes", "counts", "quality_sums", "cost_sums")}
        summaries.append(replace(summary, centroids=centroids.astype(np.float32), **totals))
    return summaries


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("seed", range(4))
def test_large_firm_whose_centroids_scatter_like_small_ones_does_not_make_the_costs_diverge(seed):
    costs = build_table(create_summaries(seed), ["a", "b"]).data.arrays.compute_typical_costs()
    assert costs[-1, 1] == pytest.approx(0.03, rel=0.1)
    assert 0.8 * 0.0005 < costs[-1, 0] < 1.2 * 0.03
