"""Matching pursuit on sums of phrase vectors. The generator shares no code with the simulator."""

from dataclasses import replace
from functools import cache
from unittest import mock

import numpy as np
import pytest
from scipy.special import expit

from fedrouter import build_table
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.period_sums import SumFlag
from fedrouter.formats.table import TableData
from fedrouter.numerics.task_pool import TaskPool
from fedrouter.policy.builder import atoms
from fedrouter.policy.builder.atoms import add_atom_arrays
from fedrouter.policy.builder.atoms.dictionary import learn_dictionary
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.client_logs import create_rows

MODELS, DIMENSION, FIRM_COUNT = ("a", "b", "c", "d"), 96, 80
# A query has one synonym of its subject, one of its task, and four of many phrases that say nothing about its quality.
LEVEL_COUNT, SYNONYM_COUNT, FILLER_COUNT = 8, 8, 400
_RNG = np.random.default_rng(0)
_PHRASES, _FILLERS = (
    _RNG.normal(size=(2, LEVEL_COUNT, SYNONYM_COUNT, DIMENSION)),
    _RNG.normal(size=(FILLER_COUNT, DIMENSION)),
)
_AFFINITIES = _RNG.normal(0, 0.6, (2, LEVEL_COUNT, SYNONYM_COUNT, len(MODELS)))
_SLOPES = _RNG.normal(size=(DIMENSION, len(MODELS)))


def sample_queries(firm, count, effects="shared", stream=0):
    """Return embeddings and true qualities. `effects` are "shared" by synonyms, each phrase's "own", or "linear"."""
    shares, rng = (
        np.random.default_rng(firm).dirichlet(np.ones(LEVEL_COUNT), 2),
        np.random.default_rng([firm, stream + 1]),
    )
    levels = np.array([rng.choice(LEVEL_COUNT, count, p=entry) for entry in shares]).T
    synonyms = rng.integers(SYNONYM_COUNT, size=(count, 2))
    embeddings = _PHRASES[(0, 1), levels, synonyms].sum(axis=1) + _FILLERS[
        rng.integers(FILLER_COUNT, size=(count, 4))
    ].sum(axis=1)
    embeddings = (embeddings / np.linalg.norm(embeddings, axis=1, keepdims=True)).astype(np.float32)
    logits = _AFFINITIES[(0, 1), levels, synonyms * (effects == "own")].sum(axis=1)
    return embeddings, expit(embeddings @ _SLOPES if effects == "linear" else logits)


@cache
def get_table(effects):
    return build_table(get_summaries(effects), MODELS)


@cache
def get_summaries(effects):
    summaries, space = [], EmbeddingSpace(dimension=DIMENSION)
    for firm in range(FIRM_COUNT):
        (embeddings, quality), rng = sample_queries(firm, 2000, effects), np.random.default_rng([firm, 0, 1])
        rows = create_rows(2000, firm, [0], MODELS, DIMENSION)
        means = quality[np.arange(2000), np.searchsorted(MODELS, rows.model)]
        rows = rows.replace_columns(embedding=embeddings, quality=1.0 * (rng.random(2000) < means), cost=0.001)
        summaries.append(
            summarize_with_ledger(Ledger(), rows, firm_id=f"firm-{firm}", models=MODELS, embedding_space=space)
        )
    return summaries


def measure_regrets(effects, table=None):
    """Return the regret with the atoms of `table`, by default `get_table(effects)`, and without them."""
    data, parts = (
        (table or get_table(effects)).data,
        (sample_queries(firm, 300, effects, 1) for firm in range(FIRM_COUNT)),
    )
    embeddings, quality = map(np.concatenate, zip(*parts, strict=True))
    tables = map(RoutingTable, (data, TableData(data.header, data.arrays.remove_query_terms())))
    choices = (np.searchsorted(MODELS, table.route_batch(embeddings).models) for table in tables)
    return [(quality.max(axis=1) - quality[np.arange(len(quality)), models]).mean() for models in choices]


def test_atoms_remove_the_noise_of_unrelated_phrases():
    regret, linear_regret = measure_regrets("shared")
    assert regret < 0.3 * linear_regret


def test_atoms_remain_if_most_regions_are_rare_subjects():
    """A large federation has enough firms for a region of each rare subject, and those lie far from the mean query."""
    subjects, summaries = np.random.default_rng(2).normal(size=(400, DIMENSION)), []
    subjects *= 0.85 / np.linalg.norm(subjects, axis=1, keepdims=True)
    for firm, summary in enumerate(get_summaries("shared")):
        centroids = summary.centroids.copy()
        centroids[:16] = subjects[(16 * firm + np.arange(16)) % len(subjects)] + 0.1 * centroids[:16]
        summaries.append(replace(summary, centroids=centroids))
    table = build_table(summaries, MODELS)
    assert np.median(np.linalg.norm(table.data.arrays.region_centers.astype(float), axis=1)) > 0.6
    regret, linear_regret = measure_regrets("shared", table)
    assert regret < 0.6 * linear_regret


def test_no_dictionary_is_learned_if_each_query_has_one_topic():
    rng = np.random.default_rng(3)
    topics = rng.normal(size=(40, DIMENSION)).astype(np.float32) / np.sqrt(2 * DIMENSION, dtype=np.float32)
    points, firms = topics[rng.integers(len(topics), size=800)], np.repeat(np.arange(20), 40)
    assert learn_dictionary(points, np.full(len(points), 50), firms, topics, 1.0, TaskPool(1)) is None


def test_atoms_cost_nothing_if_phrases_of_the_same_firms_have_unrelated_effects():
    regret, linear_regret = measure_regrets("own")
    assert regret <= linear_regret


def test_atoms_outlast_a_round_of_routed_rows_that_cannot_confirm_them():
    summaries = []
    for summary in get_summaries("shared"):
        entries = summary.list_entries()
        entries["flags"] |= SumFlag.ROUTED.value
        summaries.append(replace(summary, period_sums=entries))
    previous = get_table("shared")
    assert not build_table(summaries, MODELS).data.arrays.atom_vectors.size
    dampings = build_table(summaries, MODELS, previous).data.arrays.slope_dampings
    assert dampings[0] == previous.data.arrays.slope_dampings[0] > 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each round learns the dictionary from its own centroids")
def test_sequential_table_keeps_its_atoms_when_the_logs_shrink():
    previous, summaries = get_table("shared"), []
    options = {"models": MODELS, "embedding_space": EmbeddingSpace(dimension=DIMENSION), "table": previous}
    for firm in range(FIRM_COUNT):
        (embeddings, quality), rng = sample_queries(firm, 250, stream=5), np.random.default_rng([firm, 5, 1])
        models = previous.route_batch(embeddings).models
        scores = 1.0 * (rng.random(250) < quality[np.arange(250), np.searchsorted(MODELS, models)])
        rows = create_rows(250, firm, [0], MODELS, DIMENSION).replace_columns(
            embedding=embeddings, model=models, quality=scores, cost=0.001, table_version=previous.version
        )
        summaries.append(summarize_with_ledger(Ledger(), rows, firm_id=f"firm-{firm}", **options))
    regret, linear_regret = measure_regrets("shared", build_table(summaries, MODELS, previous))
    assert regret < 0.6 * linear_regret


def test_atoms_end_once_their_groups_no_longer_explain_the_qualities():
    previous = get_table("shared")
    assert previous.data.arrays.atom_vectors.size
    assert not build_table(get_summaries("linear"), MODELS, previous).data.arrays.atom_vectors.size


@pytest.mark.parametrize("has_support", [True, False])
def test_atoms_end_once_the_cells_give_them_no_weight(has_support, monkeypatch):
    monkeypatch.setattr(atoms, "_fit_cell_weight", lambda *_: (0.01 if has_support else -0.05, 0.02))
    arrays = build_table(get_summaries("shared"), MODELS, get_table("shared")).data.arrays
    assert bool(arrays.atom_vectors.size) == has_support


def test_phrase_of_two_firms_gets_no_atom():
    phrase, summaries = np.random.default_rng(1).normal(size=DIMENSION), list(get_summaries("shared"))
    phrase /= np.linalg.norm(phrase)
    for firm in (0, 1):
        centroids = summaries[firm].centroids.copy()
        centroids[:8] += 0.5 * phrase
        summaries[firm] = replace(summaries[firm], centroids=centroids)
    vectors = build_table(summaries, MODELS).data.arrays.atom_vectors.astype(float)
    assert (vectors @ phrase / np.linalg.norm(vectors, axis=1)).max() < 0.5


def test_expected_quality_is_unbiased_and_exaggerates_no_difference():
    embeddings, quality = map(
        np.concatenate, zip(*(sample_queries(firm, 20, stream=1) for firm in range(80)), strict=True)
    )
    estimates = np.array(
        [[entry.quality for entry in get_table("shared").estimate_models(row).values()] for row in embeddings]
    )
    assert estimates.mean(axis=0) == pytest.approx(quality.mean(axis=0), abs=0.025)
    assert np.polyfit(estimates.ravel(), quality.ravel(), 1)[0] > 1


@pytest.mark.parametrize("flagged_count", [3, None])
def test_cells_of_flagged_firms_do_not_move_the_atoms(flagged_count):
    summaries, inputs = get_summaries("shared"), []
    with mock.patch("fedrouter.policy.builder.add_atom_arrays", lambda *entry: inputs.extend(entry) or entry[0]):
        build_table(summaries, MODELS)
    table, evidence, encoding, _, _, settings, _ = inputs
    flagged_firms = evidence.firm_ids[:flagged_count]
    is_flagged = evidence.firms[evidence.cell_centroids] < len(flagged_firms)
    falsified = replace(evidence, cell_quality=np.where(is_flagged, evidence.cell_models == 0, evidence.cell_quality))
    scores, falsified_scores = (
        add_atom_arrays(table, entry, encoding, flagged_firms, 0.85, settings, TaskPool(1)).arrays.atom_scores
        for entry in (evidence, falsified)
    )
    assert len(scores) and np.array_equal(scores, falsified_scores)
