"""A table must not publish a phrase that fewer than three firms have."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from fedrouter import build_table
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import parse_model_pool
from fedrouter.policy.builder.atoms.dictionary import learn_dictionary
from fedrouter.policy.builder.evidence import stack_summaries
from fedrouter.policy.builder.private_directions import remove_private_directions
from fedrouter.policy.builder.regions import normalize_rows
from fedrouter.simulation.world import create_world
from tests.unit.policy.test_atoms import DIMENSION, MODELS, get_summaries

PHRASES = normalize_rows(np.random.default_rng(1).normal(size=(3, DIMENSION)))


def add_templates(firm_count, phrase_count=1):
    """Return summaries in which the first `firm_count` firms have each phrase in a quarter of their centroids."""
    summaries = list(get_summaries("shared"))
    for firm in range(firm_count):
        centroids = summaries[firm].centroids.copy()
        for index, phrase in enumerate(PHRASES[:phrase_count]):
            centroids[index::4] = 0.7 * centroids[index::4] + 0.7 * phrase
        summaries[firm] = replace(summaries[firm], centroids=centroids)
    return summaries


@pytest.mark.parametrize(("firm_count", "phrase_count"), [(1, 1), (2, 1), (1, 3)])
def test_template_of_fewer_than_three_firms_is_in_no_vector_of_the_table(firm_count, phrase_count):
    arrays = build_table(add_templates(firm_count, phrase_count), MODELS).data.arrays
    for name in ("region_centers", "region_vectors", "feature_vectors", "atom_vectors"):
        cosines = normalize_rows(getattr(arrays, name).astype(float)) @ PHRASES[:phrase_count].T
        assert np.abs(cosines).max() < 0.5, name


@pytest.mark.parametrize(("firm_count", "expected_firms"), [(0, set()), (1, {0}), (2, {0, 1}), (3, set())])
def test_only_the_firms_with_a_private_direction_change(firm_count, expected_firms):
    with ThreadPoolExecutor(1) as executor:
        evidence = stack_summaries(add_templates(firm_count), parse_model_pool(MODELS), {}, executor, ())
        centroids = remove_private_directions(evidence, executor).centroids
    firms = evidence.firms[(centroids != evidence.centroids).any(axis=1)]
    assert {evidence.firm_ids[firm] for firm in firms} == {f"firm-{firm}" for firm in expected_firms}


def test_sampling_noise_of_a_small_firm_is_no_private_direction():
    rng, firms = np.random.default_rng(0), np.repeat(np.arange(40), 30)
    sizes = np.where(firms == 0, 20, 20_000)
    noise = rng.normal(size=(len(firms), DIMENSION)) * np.sqrt(0.5 / (DIMENSION * sizes[:, None]))
    centroids = (np.sqrt(0.5) * PHRASES[rng.integers(3, size=len(firms))] + noise).astype(np.float32)
    with ThreadPoolExecutor(1) as executor:
        evidence = stack_summaries(get_summaries("shared")[:40], parse_model_pool(MODELS), {}, executor, ())
        evidence = replace(evidence, centroids=centroids, sizes=sizes, firms=firms)
        assert np.array_equal(remove_private_directions(evidence, executor).centroids, centroids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: few centroids cannot tell it from noise")
def test_template_of_one_firm_is_in_no_region_center_of_a_small_federation():
    centers = build_table(add_templates(1)[:4], MODELS).data.arrays.region_centers.astype(float)
    assert (normalize_rows(centers) @ PHRASES[0]).max() < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: a subject is removed like a template")
def test_removing_private_directions_raises_regret_by_at_most_5_percent():
    def measure_regret():
        queries, table = [world.sample_queries(firm, 500) for firm in range(30)], build_table(summaries, world.models)
        utilities = np.concatenate([(entry.quality - 10 * entry.cost)[:, : len(world.models)] for entry in queries])
        models = table.route_batch(np.concatenate([entry.embeddings for entry in queries])).models
        return np.mean(utilities.max(axis=1) - utilities[np.arange(len(models)), list(map(world.models.index, models))])

    ratios = []
    for seed in (0, 5, 6):
        world = create_world("nonlinear", seed, firm_count=30, scale=0.1, dimension=64)
        keywords = {"models": world.models, "embedding_space": world.embedding_space}
        summaries = [
            summarize_with_ledger(Ledger(), world.get_log(firm, 6000), firm_id=f"f{firm}", **keywords)
            for firm in range(30)
        ]
        with mock.patch("fedrouter.policy.builder.remove_private_directions", lambda evidence, _: evidence):
            unprotected_regret = measure_regret()
        ratios.append(measure_regret() / unprotected_regret)
    assert np.mean(ratios) <= 1.05


def test_dictionary_has_no_atom_for_a_phrase_that_overlaps_the_centroids_of_other_firms_only_weakly():
    summaries = add_templates(1)
    for firm in (1, 2):
        centroids = summaries[firm].centroids.copy()
        centroids[0] += 0.17 * PHRASES[0]
        summaries[firm] = replace(summaries[firm], centroids=centroids)
    with ThreadPoolExecutor(1) as executor:
        evidence = stack_summaries(summaries, parse_model_pool(MODELS), {}, executor, ())
        points = evidence.centroids - evidence.centroids.mean(axis=0)
        whitening, atoms, _ = learn_dictionary(points, evidence.sizes, evidence.firms, points[::40], 1.0, executor)
    assert (normalize_rows(atoms @ np.linalg.inv(whitening)) @ PHRASES[0]).max() < 0.5
