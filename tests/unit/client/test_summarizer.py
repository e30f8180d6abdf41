"""One round: sums, floors, distinct queries and input forms."""

import itertools
import pickle

import numpy as np
import pytest

from fedrouter import FedRouterError, summarize_log
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize import ingestion
from fedrouter.errors import EmbeddingSpaceError, InvalidInputError, InvalidLogError, LedgerError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, PriceChange
from fedrouter.formats.summary import Summary
from tests.support.client_logs import (
    MODELS,
    assert_same_content,
    create_rows,
    get_topic_centers,
    summarize_new_rows,
    summarize_rows,
)


def add_noise(rows, standard_deviation, seed=1):
    noise = np.random.default_rng(seed).normal(0, standard_deviation, rows.embedding.shape)
    return rows.replace_columns(embedding=rows.embedding + noise)


def test_sums_match_hand_computed_values():
    rows = create_rows(24).replace_columns(model=["small"] * 20 + ["large"] * 4, quality=0.5, cost=0.25)
    summary = summarize_rows(rows)
    assert summary.sizes.tolist() == [24]
    # The four evaluations of `large` are below the floor of five.
    assert summary.counts.tolist() == [[20, 0, 0]]
    assert summary.quality_sums.tolist() == [[10.0, 0, 0]]
    assert summary.cost_sums.tolist() == [[5.0, 0, 0]]
    np.testing.assert_allclose(summary.centroids[0], rows.embedding.mean(axis=0), atol=3e-5)


def test_log_of_several_windows_is_covered_completely():
    rows = create_rows(70_000, topics=range(30), dimension=64)
    summary = summarize_rows(rows, max_centroid_count=40, thread_count=1)
    assert (len(summary.sizes), summary.sizes.sum(), summary.counts.sum()) == (40, 70_000, 70_000)
    np.testing.assert_allclose(summary.sizes @ summary.centroids, rows.embedding.sum(axis=0), atol=0.1)
    np.testing.assert_allclose(summary.cost_sums.sum(axis=0), [rows.cost[rows.model == m].sum() for m in MODELS], 1e-6)
    assert_same_content(summarize_rows(rows, max_centroid_count=40, thread_count=3), summary)


def test_log_sorted_by_topic_gets_a_centroid_for_every_topic():
    rows = create_rows(70_000, topics=range(30), dimension=64)
    summary = summarize_rows(rows[np.argsort(rows.client)], max_centroid_count=40)
    directions = summary.centroids / np.linalg.norm(summary.centroids, axis=1, keepdims=True)
    assert (get_topic_centers(30, 64) @ directions.T).max(axis=1).min() > 0.99


@pytest.mark.parametrize("scale", [1e-30, 1e-3, 1e30])
def test_embedding_length_is_ignored(scale):
    rows = create_rows(30)
    scaled_summary = summarize_rows(rows.replace_columns(embedding=rows.embedding * scale))
    np.testing.assert_allclose(scaled_summary.centroids, summarize_rows(rows).centroids, atol=5e-5)


@pytest.mark.parametrize("standard_deviation", [0, 1e-4])
def test_nineteen_queries_are_refused_however_often_they_are_evaluated(standard_deviation):
    rows = create_rows(19)[np.tile(np.arange(19), 30)].replace_columns(model=np.repeat(MODELS, 190), query_id="")
    with pytest.raises(InvalidLogError, match="distinct_query_count=19"):
        summarize_rows(add_noise(rows, standard_deviation))


def test_repeated_evaluations_have_one_vote_and_are_averaged():
    rows = create_rows(20).replace_columns(model="small", quality=0.0, query_id="")
    summary = summarize_rows(rows + rows[[0] * 99].replace_columns(quality=1.0))
    assert (summary.sizes.tolist(), summary.counts.tolist()) == ([20], [[20, 0, 0]])
    assert summary.quality_sums[0, 0] == pytest.approx(0.99)
    np.testing.assert_allclose(summary.centroids[0], rows.embedding.mean(axis=0), atol=3e-5)


def test_one_query_repeated_on_one_model_does_not_fill_a_cell():
    rows = create_rows(30).replace_columns(model="small")
    assert summarize_rows(rows + rows[[0] * 50].replace_columns(model="large")).counts.tolist() == [[30, 0, 0]]


def test_query_id_identifies_a_query_whose_embedding_changed():
    rows = create_rows(30)
    assert summarize_rows(rows + add_noise(rows, 0.015)).sizes.sum() == 30
    assert summarize_rows((rows + add_noise(rows, 0.015)).replace_columns(query_id="")).sizes.sum() == 60


def test_query_id_reused_for_an_unrelated_query_is_a_new_query():
    rows = create_rows(30)
    other_rows = create_rows(30, seed=1, topics=[5]).replace_columns(query_id=rows.query_id)
    assert summarize_rows(rows + other_rows).sizes.sum() == 60


def test_queries_with_a_large_shared_mean_stay_distinct():
    rows = create_rows(5000)
    shifted_rows = rows.replace_columns(embedding=rows.embedding + 2 * get_topic_centers(9)[8], query_id="")
    assert summarize_rows(shifted_rows, row_identity="embedding").sizes.sum() == 5000
    # 4,833 at the time of writing.
    assert summarize_rows(shifted_rows, ledger := Ledger()).sizes.sum() >= 4800
    assert np.count_nonzero(ledger.queries.values["group"] >= 0) == 5000
    # Groups that mostly consist of held near copies wait for the answer.
    assert summarize_new_rows(shifted_rows, ledger).sizes.sum() == 5000


def test_variants_of_one_template_are_not_released_alone():
    with pytest.raises(InvalidLogError, match="nothing to release"):
        summarize_rows(create_rows(500, topics=[0], noise=0.12))


@pytest.mark.parametrize("template_count", [20, 200, 2000])
def test_no_frozen_group_is_within_cosine_099_of_a_member(template_count):
    rows = create_rows(template_count, topics=[0], noise=0.12) + create_rows(60, seed=1, topics=[0, 1])
    rows, ledger = rows[np.random.default_rng(0).permutation(len(rows))], Ledger()
    summary = summarize_rows(rows, ledger)
    groups = ledger.queries.values["group"][ledger.evaluations.values["query"][ledger.rows.values["evaluation"]]]
    means = ledger.group_means.values[groups[groups >= 0]].astype(float)
    assert ((rows.embedding[groups >= 0] * means).sum(axis=1) / np.linalg.norm(means, axis=1)).max() < 0.99
    assert summary.sizes.sum() >= 40


def test_raised_floors_apply():
    summary = summarize_rows(create_rows(2000), min_centroid_size=100, min_cell_size=40)
    assert summary.sizes.min() >= 100 and summary.sizes.sum() == 2000
    assert summary.counts[summary.counts > 0].min() >= 40


@pytest.mark.parametrize("settings", [{"min_centroid_size": 19}, {"min_cell_size": 4}, {"max_centroid_count": 257}])
def test_limits_cannot_be_relaxed(settings):
    with pytest.raises(InvalidInputError, match=next(iter(settings))):
        ReleaseSettings(**settings)


def test_costs_are_stated_at_the_registered_price():
    model = ModelSpec("small", price_changes=(PriceChange(1000, 2.0), PriceChange(2000, 0.5)))
    timestamps, costs = np.repeat([999, 1000, 2000, -1], 5), np.repeat([1.0, 2.0, 0.5, 0.5], 5)
    rows = create_rows(20).replace_columns(model="small", timestamp=timestamps, cost=costs)
    assert summarize_rows(rows, models=[model]).cost_sums.tolist() == [[20.0]]


def test_parquet_path_gives_a_valid_picklable_summary(tmp_path):
    rows = create_rows(300, dimension=64)
    path = rows.write_parquet(tmp_path / "log.parquet", row_group_size=70)
    summary = summarize_log(path, firm_id="firm", models=MODELS, state_directory=tmp_path / "state")
    assert summary.embedding_space == EmbeddingSpace(dimension=64)
    assert_same_content(Summary.from_bytes(summary.to_bytes()), summarize_rows(rows))
    assert_same_content(pickle.loads(pickle.dumps(summary)), summary)


@pytest.mark.parametrize(
    "arguments", [{"firm_id": ""}, {"firm_id": 7}, {"models": "small"}, {"models": ["other"]}, {"log": 7}, {"log": "x"}]
)
def test_invalid_arguments_leave_no_ledger(tmp_path, arguments):
    defaults = {"log": create_rows(50), "firm_id": "firm", "models": MODELS, "state_directory": tmp_path}
    with pytest.raises(FedRouterError):
        summarize_log(**defaults | arguments)
    assert not (tmp_path / "ledger").exists()


def test_ledger_is_bound_to_its_firm_and_embedding_space(tmp_path):
    rows, options = create_rows(50), {"models": MODELS, "state_directory": tmp_path}
    summarize_log(rows, firm_id="firm", **options)
    with pytest.raises(LedgerError, match="firm_id='firm'"):
        summarize_log(rows, firm_id="other", **options)
    with pytest.raises(EmbeddingSpaceError):
        summarize_log(rows, firm_id="firm", embedding_space=EmbeddingSpace("other"), **options)


def test_pipeline_matches_one_thread_with_repeats_across_windows_and_merges():
    """Topics arrive in order, so clusters merge while earlier windows are still being grouped."""
    parts = [create_rows(30_000, seed, range(6 * seed, 6 * seed + 6), dimension=32) for seed in range(5)]
    rows = parts[0]
    for previous, part in itertools.pairwise(parts):
        rows = rows + part + previous[::7] + part[:500]
    ledgers = Ledger(), Ledger()
    summaries = [
        summarize_rows(rows, ledger, max_centroid_count=12, thread_count=thread_count)
        for ledger, thread_count in zip(ledgers, (1, 4), strict=True)
    ]
    assert_same_content(*summaries)
    assert summaries[0].sizes.sum() == 150_000
    for field in ("cluster", "group"):
        np.testing.assert_array_equal(*(ledger.queries.values[field] for ledger in ledgers))


def test_reading_a_log_again_keeps_each_identifier_once(monkeypatch):
    monkeypatch.setattr(ingestion, "_PART_RECORD_COUNT", 64)
    rows, ledger = create_rows(600), Ledger()
    summarize_rows(rows[:400], ledger)
    first_records = ledger.clients_and_matters.values.copy()
    summarize_rows(rows + rows[:50].replace_columns(client="other"), ledger)
    records = ledger.clients_and_matters.values
    assert (ledger.query_ids.count, len(records), len(set(records.tolist()))) == (600, 650, 650)
    np.testing.assert_array_equal(records[:400], first_records)
