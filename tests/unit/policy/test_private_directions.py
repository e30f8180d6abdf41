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


def remove_from_specialist(other_firm_count, template_norm=0.0, template_rows=slice(0), is_template_shared=False):
    """The first firm has a subject in half of its centroids, and `other_firm_count` firms have it in one each.

    Return the centroids before and after the rule. The first firm's `template_rows` also have a phrase,
    and so has the second firm's centroid if `is_template_shared`.
    """
    with ThreadPoolExecutor(1) as executor:
        evidence = stack_summaries(get_summaries("shared"), parse_model_pool(MODELS), {}, executor, ())
        centroids, firms = evidence.centroids.copy(), evidence.firms
        own_rows, other_rows = np.flatnonzero(firms == 0), np.searchsorted(firms, 1 + np.arange(other_firm_count))
        rows = np.r_[own_rows[::2], other_rows]
        centroids[rows] = 0.3 * centroids[rows] + 0.6 * PHRASES[0]
        centroids[np.r_[own_rows[template_rows], other_rows[: int(is_template_shared)]]] += template_norm * PHRASES[1]
        return centroids, remove_private_directions(replace(evidence, centroids=centroids), executor).centroids


@pytest.mark.parametrize(("other_firm_count", "expected_norm"), [(1, 0), (2, 0.6)])
def test_subject_of_a_specialist_is_kept_if_two_other_firms_have_it(other_firm_count, expected_norm):
    before, after = (rows @ PHRASES[0] for rows in remove_from_specialist(other_firm_count))
    assert after[before > 0.45].mean() == pytest.approx(expected_norm, abs=0.1)


@pytest.mark.parametrize(("other_firm_count", "expected_norm"), [(2, 0), (3, 0.6)])
def test_template_that_a_second_firm_has_in_one_centroid_does_not_return_with_its_subject(
    other_firm_count, expected_norm
):
    before, after = remove_from_specialist(other_firm_count, 0.4, slice(0, None, 2), True)
    center = after[np.flatnonzero(before @ PHRASES[0] > 0.45)[:-other_firm_count]].mean(axis=0)
    assert PHRASES[:2] @ center == pytest.approx([expected_norm, 0], abs=0.1)


@pytest.mark.parametrize("template_norm", [0.15, 0.2, 0.3])
def test_centroids_that_resemble_a_weak_template_by_chance_do_not_restore_it(template_norm):
    with ThreadPoolExecutor(1) as executor:
        evidence = stack_summaries(get_summaries("shared"), parse_model_pool(MODELS), {}, executor, ())
        is_own = evidence.firms == 0
        evidence = replace(
            evidence, centroids=evidence.centroids + np.float32(template_norm * np.outer(is_own, PHRASES[0]))
        )
        centroids = remove_private_directions(evidence, executor).centroids
    assert (centroids[is_own].mean(axis=0) - centroids.mean(axis=0)) @ PHRASES[0] < 0.15 * template_norm


@pytest.mark.parametrize("template_norm", [0.4, 0.7])
@pytest.mark.parametrize("template_rows", [slice(0, None, 2), slice(0, None, 4), slice(1, None, 2), slice(0, None, 3)])
def test_shared_subject_does_not_hide_a_template_of_its_specialist(template_norm, template_rows):
    before, after = remove_from_specialist(2, template_norm, template_rows)
    rows = np.flatnonzero((before != remove_from_specialist(2)[0]).any(axis=1))
    assert (after[rows] @ PHRASES[1]).mean() < 0.3 * template_norm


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


def measure_regret_ratio(world, firm_ids, row_count=None):
    """Return the regret with the rule over that without it. `row_count` limits each log."""

    def measure_regret():
        queries, table = [world.sample_queries(firm, 500) for firm in firms], build_table(summaries, world.models)
        utilities = np.concatenate([(entry.quality - 10 * entry.cost)[:, : len(world.models)] for entry in queries])
        models = table.route_batch(np.concatenate([entry.embeddings for entry in queries])).models
        return np.mean(utilities.max(axis=1) - utilities[np.arange(len(models)), list(map(world.models.index, models))])

    firms, keywords = range(world.firm_count), {"models": world.models, "embedding_space": world.embedding_space}
    summaries = [
        summarize_with_ledger(Ledger(), world.get_log(firm, row_count), firm_id=firm_ids[firm], **keywords)
        for firm in firms
    ]
    with mock.patch("fedrouter.policy.builder.remove_private_directions", lambda evidence, _: evidence):
        unprotected_regret = measure_regret()
    return measure_regret() / unprotected_regret


def test_removing_private_directions_raises_regret_by_at_most_5_percent():
    worlds = (create_world("nonlinear", seed, firm_count=30, scale=0.1, dimension=64) for seed in (0, 5, 6))
    assert np.mean([measure_regret_ratio(world, [f"f{firm}" for firm in range(30)], 6000) for world in worlds]) <= 1.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with the rule, this table has no curvatures")
def test_removing_private_directions_raises_the_regret_of_100_firms_by_at_most_5_percent(monkeypatch):
    # Without the rule, the curvatures have a significance of 5.3, which rounding errors could move below the usual 5.
    monkeypatch.setattr("fedrouter.policy.builder.model.curvature._MIN_SIGNIFICANCE", 3.0)
    world = create_world("nonlinear", 301, firm_count=100, scale=0.05)
    assert measure_regret_ratio(world, world.firm_ids) <= 1.05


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
