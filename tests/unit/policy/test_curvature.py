from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from fedrouter import build_table
from fedrouter.policy.table import reference
from tests.support.cooperative import MODELS, create_cooperative

TOPIC_COUNT, LATENT_COUNT, LATENT_NORM, CLUSTER_COUNT = 6, 5, 0.05, 12
CENTERS = create_cooperative(topic_count=TOPIC_COUNT + LATENT_COUNT).centers
TOPIC_CENTERS, LATENT_BASIS = CENTERS[:TOPIC_COUNT], LATENT_NORM / 0.8 * CENTERS[TOPIC_COUNT:]
# Orthogonal to the topics and the latent directions. It completes a query to unit length.
NOISE_AXIS = np.linalg.svd(CENTERS)[2][-1]


def compute_quality(latents, curvatures, slopes=(0, 0, 0)):
    return expit(np.outer(latents[:, 0] ** 2 - 1, curvatures) + np.outer(latents[:, 1] + 1.5, slopes))


def create_summaries(curvatures, firm_count=48, firm_deviation=0.0, slopes=(0, 0, 0)):
    """Each firm splits its queries of each topic by the nearest of a few random points, as k-means would."""
    cooperative, summaries = create_cooperative(topic_count=TOPIC_COUNT), []
    rng = cooperative.rng
    for index in range(firm_count):
        topics = np.repeat(range(TOPIC_COUNT), 12_000 if index % 2 else 600)
        latents = rng.normal(size=(len(topics), LATENT_COUNT)) + rng.normal(0, firm_deviation, LATENT_COUNT)
        seeds = rng.normal(size=(LATENT_COUNT, CLUSTER_COUNT))
        labels = topics * CLUSTER_COUNT + (latents @ (seeds / np.linalg.norm(seeds, axis=0))).argmax(axis=1)
        membership = np.eye(TOPIC_COUNT * CLUSTER_COUNT)[:, labels]
        membership = membership[membership.sum(axis=1) >= 20]
        sizes = membership.sum(axis=1).astype(np.int64)
        summary = cooperative.create_summary(index, sizes[:, None], np.zeros(len(sizes), int))
        centroids = membership @ (TOPIC_CENTERS[topics] + latents @ LATENT_BASIS) / sizes[:, None]
        quality_sums = membership @ rng.binomial(1, compute_quality(latents, curvatures, slopes))
        summaries.append(replace(summary, centroids=np.float32(centroids), sizes=sizes, quality_sums=quality_sums))
    return summaries


def estimate_quality(table, latents):
    queries = TOPIC_CENTERS[0] + latents @ LATENT_BASIS
    queries += np.sqrt(1 - (queries**2).sum(axis=1, keepdims=True)) * NOISE_AXIS
    return reference.compute_estimates(table.data, np.float32(queries)).quality


@pytest.fixture(scope="module")
def summaries():
    return create_summaries([0.3, 0, -0.3])


@pytest.fixture(scope="module")
def table(summaries):
    return build_table(summaries, MODELS)


@pytest.fixture(scope="module")
def latents():
    return np.random.default_rng(1).normal(size=(500, LATENT_COUNT)).clip(-2.5, 2.5)


def test_quadratic_quality_is_recovered_for_single_queries(table, latents):
    expected = compute_quality(latents, [0.3, 0, -0.3])
    assert np.std(estimate_quality(table, latents) - expected) < 0.35 * np.std(expected)


def test_spread_of_queries_does_not_flatten_the_estimate_for_an_average_query():
    slopes, latents = (1, 0, -1), np.zeros((1, LATENT_COUNT))
    table = build_table(create_summaries([0, 0, 0], slopes=slopes), MODELS)
    assert_allclose(estimate_quality(table, latents), compute_quality(latents, [0, 0, 0], slopes), atol=0.01)


def test_constant_quality_gets_no_curvature():
    arrays = build_table(create_summaries([0, 0, 0]), MODELS).data.arrays
    assert arrays.feature_vectors.size == 0
    assert arrays.quality_curvatures.size == 0


def test_curvature_is_omitted_if_differences_between_firms_hide_the_spread_of_queries():
    arrays = build_table(create_summaries([0.3, 0, -0.3], firm_deviation=0.2), MODELS).data.arrays
    assert arrays.quality_curvatures.size == 0


def test_result_depends_on_neither_order_nor_core_count(summaries, table, monkeypatch):
    monkeypatch.setattr("fedrouter.policy.builder.count_usable_cores", lambda: 1)
    arrays = build_table(summaries[::-1], MODELS).data.arrays
    assert arrays.quality_curvatures.tolist() == table.data.arrays.quality_curvatures.tolist()
