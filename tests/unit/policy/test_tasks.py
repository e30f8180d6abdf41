"""Task tags from a log to a table. The tags are independent of the embeddings, so nothing else reveals them."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest
from scipy.special import expit

from fedrouter import RoutingTable, build_table, create_blend
from fedrouter.client.evaluation.sampling import read_rows
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.policy.builder import build_table_data
from tests.support.client_logs import create_rows

MODELS, TASKS, DIMENSION, FIRM_COUNT = ("a", "b", "c"), ("draft", "research", "review"), 32, 12
# Each model is the best on one task. An answer to the last task costs twice as much.
LOGITS, COST_FACTORS = np.where(np.eye(3), 1.0, -0.5), np.array([1, 1, 2])
QUERIES = create_rows(300, 99, dimension=DIMENSION).embedding


def create_log(seed, logits=LOGITS, cost_factors=COST_FACTORS, table=None, row_count=1500):
    """With `table`, that table has routed the rows by their tags."""
    rng, rows = np.random.default_rng([seed, 1]), create_rows(row_count, seed, models=MODELS, dimension=DIMENSION)
    tasks = rng.choice(3, row_count, p=(0.5, 0.3, 0.2))
    rows = rows.replace_columns(task=np.take(TASKS, tasks))
    if table:
        models = table.route_batch(rows.embedding, task=rows.task.tolist()).models
        rows = rows.replace_columns(model=np.array(models), table_version=table.version)
    quality = expit(logits[tasks, np.searchsorted(MODELS, rows.model)])
    return rows.replace_columns(
        quality=1.0 * (rng.random(row_count) < quality), cost=rows.cost * cost_factors[tasks] / 10
    )


def summarize_rows(firm, rows, ledger=None, table=None, tasks=TASKS):
    space = EmbeddingSpace(dimension=DIMENSION)
    return summarize_with_ledger(
        ledger or Ledger(),
        rows,
        firm_id=f"firm-{firm:03}",
        models=MODELS,
        embedding_space=space,
        table=table,
        tasks=tasks,
    )


@cache
def get_summaries():
    return [summarize_rows(firm, create_log(firm)) for firm in range(FIRM_COUNT)]


@cache
def get_table():
    return build_table(get_summaries(), MODELS, tasks=TASKS)


def estimate_tasks(table, name="quality"):
    """Return the mean estimate [task, model] over some queries."""
    estimates = [[table.estimate_models(query, task=task) for query in QUERIES[:40]] for task in TASKS]
    return np.mean([[[getattr(entry[model], name) for model in MODELS] for entry in row] for row in estimates], axis=1)


def test_each_tag_gets_its_best_model_and_its_cost():
    table = get_table()
    assert [set(table.route_batch(QUERIES, task=task).models) for task in TASKS] == [{"a"}, {"b"}, {"c"}]
    assert estimate_tasks(table) == pytest.approx(expit(LOGITS), abs=0.05)
    costs = estimate_tasks(table, "cost")
    assert costs[2] / costs[0] == pytest.approx(2, rel=0.1)


@pytest.mark.parametrize("sample_weight", [1000, 60_000])
def test_large_log_of_one_expensive_task_does_not_lower_the_costs_of_other_firms(sample_weight):
    factors, rows = np.array([1, 1, 4]), create_log(50, cost_factors=np.full(3, 4), row_count=60_000)
    logs = [*(create_log(firm, cost_factors=factors) for firm in range(8)), rows.replace_columns(task=TASKS[2])]
    summaries, weights = [summarize_rows(*entry) for entry in enumerate(logs)], {"firm-008": sample_weight}
    data = build_table_data(summaries, MODELS, None, version=1, sample_weights=weights, tasks=TASKS).data
    assert estimate_tasks(RoutingTable(data), "cost") / factors[:, None] == pytest.approx(0.00055, rel=0.15)


@pytest.mark.parametrize("firm_count", [1, 3])
def test_small_federation_learns_its_tags(firm_count):
    table = build_table(get_summaries()[:firm_count], MODELS, tasks=TASKS)
    assert np.array_equal(estimate_tasks(table) > 0.5, LOGITS > 0)


def test_request_without_a_tag_gets_the_estimates_of_logs_without_tags():
    summaries = [summarize_rows(firm, create_log(firm).replace_columns(task="")) for firm in range(FIRM_COUNT)]
    for untagged, tagged in zip(summaries, get_summaries(), strict=True):
        assert (untagged.tasks, tagged.tasks) == ((), TASKS)
        assert np.array_equal(untagged.centroids, tagged.centroids) and np.array_equal(untagged.counts, tagged.counts)
    table = build_table(summaries, MODELS, tasks=TASKS)
    for query in QUERIES[:40]:
        assert get_table().route(query).expected_quality == pytest.approx(table.route(query).expected_quality, abs=2e-3)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("firm_count", [2, FIRM_COUNT])
def test_uninformative_tags_change_no_decision(firm_count, seed):
    logs = [create_log(100 * seed + firm, np.tile([0.2, 0, 0.1], (3, 1)), np.ones(3)) for firm in range(firm_count)]
    table = build_table([summarize_rows(*entry) for entry in enumerate(logs)], MODELS, tasks=TASKS)
    assert table.header.tasks == TASKS and not table.data.arrays.task_scores.size


def test_two_firms_alone_cannot_give_a_tag_an_effect():
    logs = [create_log(firm, LOGITS * (2 if firm < 2 else 0), np.ones(3), row_count=600) for firm in range(100)]
    table = build_table([summarize_rows(*entry) for entry in enumerate(logs)], MODELS, tasks=TASKS)
    assert np.ptp(estimate_tasks(table), axis=0).max() < 0.03


def test_only_listed_tags_are_uploaded_and_a_longer_list_uses_the_earlier_cells():
    ledger, rows = Ledger(), create_log(0)
    summary = summarize_rows(0, rows, ledger, tasks=["review"])
    assert summary.tasks == ("review",) and b"draft" not in summary.to_bytes()
    assert 0 < summary.period_sums["task_count"].sum() <= np.count_nonzero(rows.task == "review")
    assert summarize_rows(0, rows, ledger).period_sums.tobytes() == get_summaries()[0].period_sums.tobytes()


def test_table_matches_tags_by_name_if_the_list_has_changed():
    table = build_table(get_summaries(), MODELS, tasks=["appeal", "research", "review"])
    assert [set(table.route_batch(QUERIES, task=task).models) for task in TASKS[1:]] == [{"b"}, {"c"}]


def test_list_of_tasks_changes_no_array_that_an_untagged_request_uses():
    arrays = get_table().data.arrays.remove_query_terms().get_mapping()
    for name, array in build_table(get_summaries(), MODELS).data.arrays.get_mapping().items():
        assert np.array_equal(array, arrays[name]), name


def test_rows_that_were_routed_by_their_tags_neither_raise_a_model_nor_weaken_the_effects():
    ledgers, logs = [Ledger() for _ in range(FIRM_COUNT)], [create_log(firm) for firm in range(FIRM_COUNT)]
    table = build_table(list(map(summarize_rows, range(FIRM_COUNT), logs, ledgers)), MODELS, tasks=TASKS)
    for round_index in range(1, 4):
        logs = [rows + create_log(1000 * round_index + firm, table=table) for firm, rows in enumerate(logs)]
        summaries = [summarize_rows(firm, rows, ledgers[firm], table, None) for firm, rows in enumerate(logs)]
        table = build_table(summaries, MODELS, table)
        assert table.header.model_changes == ()
        assert estimate_tasks(table) == pytest.approx(expit(LOGITS), abs=0.06)


def test_evaluation_of_a_log_uses_its_tags():
    log, table = create_log(500, row_count=60), get_table()
    (rows,) = read_rows(log, table.header.models, table.embedding_space)
    models = np.take(MODELS, rows.compute_estimates(table.data).quality.argmax(axis=1))
    assert models.tolist() == np.take(MODELS, np.searchsorted(TASKS, log.task)).tolist()


def test_blend_does_not_count_a_firms_mix_of_tasks_twice():
    rows = create_log(500, row_count=6000)
    rows = rows[rows.task == "review"]
    tagged, untagged = (
        estimate_tasks(get_table().apply_blend(create_blend(log, get_table())))[2]
        for log in (rows, replace(rows, task=None))
    )
    assert tagged == pytest.approx(expit(LOGITS[2]), abs=0.05)
    assert untagged[2] > tagged[2] + 0.03
