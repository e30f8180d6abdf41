from dataclasses import replace

import numpy as np
import pytest

from benchmarks.policy import cases, results, robustness, routerbench_protocol, thin_regions
from benchmarks.policy.context import Context
from benchmarks.policy.regret import measure_firm_gains
from fedrouter.coordinator.rounds.build_worker import finish_round
from fedrouter.coordinator.settings import initialize_coordinator
from fedrouter.coordinator.store import uploads
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.routing_table import DEFAULT_COST_WEIGHT
from fedrouter.simulation.world import create_world
from tests.support.coordinator import StoreDriver, get_caller


def test_shared_table_beats_local_routers_and_the_cache_gives_the_same_result(tmp_path, monkeypatch):
    monkeypatch.setitem(cases.SIZES, "tiny", (12, 0.02))
    case = cases.Case("default", "tiny", 1)
    row = measure_firm_gains(Context(case, tmp_path, None))
    assert row["Mean gain"] > 0
    monkeypatch.setattr("benchmarks.policy.cache.map_firms", None)
    assert measure_firm_gains(Context(case, tmp_path, None)) == row


@pytest.mark.parametrize("seed", [314, 323])
def test_absent_firms_with_unchanged_logs_get_the_table_of_a_full_round(tmp_path, monkeypatch, seed):
    monkeypatch.setitem(cases.SIZES, "tiny", (36, 0.005))
    context = Context(cases.Case("default", "tiny", seed), tmp_path, None)
    absent_indices, world = robustness.select_absent_firms(context.world)["Largest"].tolist(), context.world
    initialize_coordinator(tmp_path / "coordinator", world.models, ["http://127.0.0.1:1"])
    driver = StoreDriver(tmp_path / "coordinator")
    weights = {summary.firm_id: summary.summarized_weight for summary in context.summaries}
    # Without the largest firms, the others would lack the coverage.
    weights |= {world.firm_ids[index]: weights[world.firm_ids[index]] // 10 for index in absent_indices}
    driver.add_firms(**weights)
    tables = []
    for omitted_indices in ([], absent_indices):
        round_id = driver.open_round()
        for index, summary in enumerate(context.summaries):
            if index not in omitted_indices:
                content = replace(summary, round_id=round_id, ledger_sequence=0).to_bytes()
                upload = uploads.parse_upload(get_caller(summary.firm_id), round_id, content, driver.public_key)
                uploads.commit_uploads(driver.store, [upload])
        driver.seal_round()
        tables.append(driver.read_table(finish_round(driver.store, round_id).version)[0])
    driver.store.close()

    expected = build_table_data(context.summaries, world.models, tables[0], version=1, sample_weights=weights).data
    for name, array in expected.arrays.get_mapping().items():
        assert (getattr(tables[1].arrays, name) == array).all(), name


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the region has the slopes of its group")
def test_better_model_gets_94_percent_of_a_small_region_where_firms_differ(tmp_path, monkeypatch):
    monkeypatch.setitem(cases.SIZES, "tiny", (36, 0.02))
    monkeypatch.setattr(thin_regions, "TRIAL_COUNT", 12)
    context = Context(cases.Case("heterogeneous", "tiny", 305), tmp_path, None)
    assert thin_regions.compute_traffic_shares(context, is_better=True).mean() >= 0.94


def test_tuning_and_reported_seeds_are_disjoint():
    for module in (cases, routerbench_protocol):
        assert not set(module.TUNING_SEEDS) & set(module.REPORTED_SEEDS)


@pytest.mark.parametrize(("is_better", "sample_count", "firm_count"), [(False, 15, 2), (True, 500, 5)])
def test_cheap_model_looks_best_in_a_thin_region_trial(is_better, sample_count, firm_count):
    world = create_world(seed=1, firm_count=36, dimension=16)
    trial = thin_regions.create_trial(world, 0, is_better, np.zeros(16))
    counts, quality_sums, cost_sums = np.array([entry[2:] for entry in trial.centroids.values()]).swapaxes(0, 1)
    cheap_counts = counts[:, trial.model_index]
    assert (cheap_counts.sum(), np.count_nonzero(cheap_counts)) == (sample_count, firm_count)
    utilities = (quality_sums - DEFAULT_COST_WEIGHT * cost_sums).sum(axis=0) / np.maximum(counts.sum(axis=0), 1)
    assert utilities.argmax() == trial.model_index


def test_each_absent_set_has_a_fifth_of_the_firms():
    world = create_world(firm_count=40, dimension=8)
    absent_sets = robustness.select_absent_firms(world)
    assert [len(set(indices)) for indices in absent_sets.values()] == [8] * 4
    row_counts = np.array(world.row_counts)
    assert row_counts[absent_sets["Smallest"]].max() == np.sort(row_counts)[7]


def test_routerbench_score_is_the_mean_quality_over_log_spaced_budgets():
    data = routerbench_protocol.DataSet(None, np.array([[0.2, 0.8]]), np.array([[1, np.e]]), ("a", "b"), None)
    # The mean budget is e - 1, and quality is linear in the budget.
    expected_score = 0.2 + 0.6 * (np.e - 2) / (np.e - 1)
    score = routerbench_protocol.compute_score(data, np.arange(1), np.array([[0], [1]]))
    assert score == pytest.approx(expected_score, abs=1e-3)
    # With only the expensive model, a budget pays for a share of the queries.
    score = routerbench_protocol.compute_score(data, np.arange(1), np.array([[1]]))
    assert score == pytest.approx(0.8 * (np.e - 1) / np.e, abs=1e-3)


def test_report_marks_and_counts_missed_targets():
    table = results.format_table([{"Ratio": results.check_target(value, value <= 0.5)} for value in (0.4, 0.6)])
    assert table.splitlines()[2:] == ["| 0.40 |", "| **0.60** |", "", "1 of 2 targets met; misses are bold."]
