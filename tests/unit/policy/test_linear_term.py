from dataclasses import replace

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from scipy.special import expit, logit

from fedrouter import create_blend
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.table import TableData
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.incremental.joining import share_features
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table import reference
from fedrouter.policy.table.routing_table import RoutingTable
from tests.support.factor_logs import DIMENSION, MODELS, create_log, measure_regret, sample_queries

FIRM_COUNT = 60


def summarize_rows(firm, log):
    options = {"embedding_space": EmbeddingSpace(dimension=DIMENSION), "settings": ReleaseSettings(thread_count=1)}
    return summarize_with_ledger(Ledger(), log, firm_id=f"firm-{firm:02d}", models=MODELS, **options)


def build_table(summaries, **settings):
    return RoutingTable(build_table_data(summaries, MODELS, None, version=1, settings=PolicySettings(**settings)).data)


@pytest.fixture(scope="module")
def summaries():
    return [summarize_rows(firm, create_log(firm)) for firm in range(FIRM_COUNT)]


@pytest.fixture(scope="module")
def table(summaries):
    return build_table(summaries)


def test_linear_term_lowers_the_regret_of_new_firms(summaries, table):
    regions_only = build_table(summaries, max_linear_dimension=0, max_atom_group_count=0)
    assert not table.data.arrays.atom_vectors.size
    assert measure_regret(table) < 0.6 * measure_regret(regions_only)


def test_regret_falls_with_more_firms(summaries, table):
    assert measure_regret(table) < 0.85 * measure_regret(build_table(summaries[:20]))


def test_table_needs_few_features(table):
    assert len(MODELS) <= len(table.data.arrays.feature_vectors) <= 3 * len(MODELS)


def test_kernel_matches_the_reference_at_every_batch_size(table):
    embeddings = sample_queries(100, 3000)[0]
    choices = reference.choose_models(table.data, reference.compute_estimates(table.data, embeddings), 10.0)
    expected = [MODELS[index] for index in choices]
    assert table.route_batch(embeddings, 10.0).models == expected
    assert [table.route(embedding, cost_weight=10.0).model for embedding in embeddings[:100]] == expected[:100]


def test_blend_keeps_the_gain(table):
    blended = table.apply_blend(create_blend(create_log(3), table))
    assert measure_regret(blended, [3]) < 1.1 * measure_regret(table, [3])


def test_rebuild_from_equal_uploads_gives_equal_estimates(summaries, table):
    arrays = build_table_data(summaries, MODELS, table.data, version=2).data.arrays
    for name in ("region_vectors", "feature_vectors", "quality_scores", "quality_slopes", "quality_margins"):
        assert_array_equal(getattr(arrays, name), getattr(table.data.arrays, name))


def test_two_firms_cannot_attract_traffic_with_a_false_slope(summaries):
    false_summaries = list(summaries)
    for firm in (0, 10):
        log, true_scores = create_log(firm, 60_000), logit(sample_queries(firm, 60_000)[1][:, -1])
        scores = np.where(log.model == MODELS[-1], expit(true_scores + 6 * log.embedding[:, 0]), log.quality)
        false_summaries[firm] = summarize_rows(firm, log.replace_columns(quality=scores))
    # Two of these firms get the limit of two among 100.
    settings = {"influence_limit": PolicySettings.influence_limit * (FIRM_COUNT / 100) ** 2}
    without_firms = build_table([summary for firm, summary in enumerate(summaries) if firm not in (0, 10)], **settings)
    assert measure_regret(build_table(false_summaries, **settings)) < measure_regret(without_firms)


def test_joined_tables_keep_the_old_slopes_and_those_of_a_new_model(summaries, table):
    previous = build_table([summary for firm, summary in enumerate(summaries) if firm % 10]).data
    embeddings, is_new = sample_queries(100, 500)[0], np.array([False, False, False, True])

    def estimate_quality(arrays):
        return reference.compute_estimates(TableData(previous.header, arrays), embeddings).quality

    old_arrays, new_arrays = share_features(previous.arrays, table.data.arrays, is_new)
    assert_array_equal(estimate_quality(old_arrays), estimate_quality(previous.arrays))
    assert_allclose(estimate_quality(new_arrays)[:, -1], estimate_quality(table.data.arrays)[:, -1], atol=0.02)
    # The next round replaces the new model's feature.
    slopes = np.where(is_new, new_arrays.quality_slopes[:1], old_arrays.quality_slopes)
    next_arrays = share_features(replace(old_arrays, quality_slopes=slopes), table.data.arrays, is_new)[0]
    assert len(next_arrays.feature_vectors) == len(old_arrays.feature_vectors) > len(previous.arrays.feature_vectors)
