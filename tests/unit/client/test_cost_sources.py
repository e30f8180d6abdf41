"""Feedback whose cost is an estimate, or names the list price that produced it."""

import json
import time

import numpy as np
import pytest

from fedrouter import ModelSpec, build_table, create_blend, summarize_log
from fedrouter.formats.federation import PriceChange

FIRM_COUNT, DIMENSION = 4, 16
CENTER = np.ones(DIMENSION, np.float32)


def append_rows(directory, seed, fields_by_model, table_version=None):
    """Append 120 feedback rows for each model. `fields_by_model` has a list of fields, which the rows take in turn."""
    random, path = np.random.default_rng(seed), directory / "feedback" / "2027-01-01.jsonl"
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        for index in range(120):
            for model, entries in fields_by_model.items():
                row = {"query_id": f"{seed}-{index}-{model}", "model": model, "quality": random.uniform(0.6, 0.8)}
                row |= {"cost": 0, "timestamp": time.time(), "embedding_space": "default"}
                row |= {"table_version": table_version, **entries[index % len(entries)]}
                print(json.dumps(row | {"embedding": (CENTER + random.normal(size=DIMENSION)).tolist()}), file=file)


def run_round(directory, models, fields_by_model, previous=None, seed=0):
    summaries = []
    for index in range(FIRM_COUNT):
        firm_directory = directory / str(index)
        append_rows(firm_directory, [seed, index], fields_by_model, previous and previous.version)
        keywords = {"models": models, "state_directory": firm_directory / "state", "table": previous}
        summaries.append(summarize_log(firm_directory / "feedback", firm_id=f"firm-{index}", **keywords))
    return build_table(summaries, models, previous)


def get_costs(table):
    return {model: estimate.cost for model, estimate in table.estimate_models(CENTER).items()}


PAID, ESTIMATE = {"cost": 0.01, "cost_source": "provider"}, {"cost": 0.5, "cost_source": "estimate"}


def test_estimates_among_known_costs_count_as_grades_and_change_no_price(tmp_path):
    table = run_round(tmp_path, ["a", "b"], {"a": [PAID], "b": [PAID, ESTIMATE, PAID]})
    assert get_costs(table) == pytest.approx({"a": 0.01, "b": 0.01}, rel=0.02)
    assert table.data.arrays.sample_counts[-1, 1] >= 0.95 * table.data.arrays.sample_counts[-1, 0]


@pytest.mark.parametrize(("price", "expected_cost"), [(None, 0.01), (2, 0.02), (0, 0)])
def test_model_whose_cost_no_firm_knows_is_free_only_at_a_list_price_of_0(tmp_path, price, expected_cost):
    models = [ModelSpec("a", input_price=1, output_price=1), ModelSpec("b", input_price=price, output_price=price)]
    table = run_round(tmp_path, models, {"a": [PAID], "b": [ESTIMATE]})
    assert get_costs(table)["b"] == pytest.approx(expected_cost, rel=0.02, abs=1e-6)


@pytest.mark.parametrize("is_rotated", [False, True])
def test_rounds_of_estimates_keep_the_known_costs(tmp_path, is_rotated):
    table = run_round(tmp_path, ["a", "b"], {"a": [PAID], "b": [PAID | {"cost": 0.002}]})
    for seed in range(1, 6):
        for path in tmp_path.glob("*/feedback/*") if is_rotated else ():
            path.unlink()
        table = run_round(tmp_path, ["a", "b"], {"a": [ESTIMATE], "b": [ESTIMATE]}, table, seed)
        assert get_costs(table) == pytest.approx({"a": 0.01, "b": 0.002}, rel=0.05)


@pytest.mark.parametrize("is_uploaded_before", [False, True])
def test_costs_at_the_old_list_price_do_not_undo_a_price_that_is_entered_late(tmp_path, is_uploaded_before):
    old_rows, old_models = {"a": [PAID | {"cost_source": "list_price", "price_factor": 1}]}, [ModelSpec("a")]
    table = run_round(tmp_path, old_models, old_rows) if is_uploaded_before else None
    models = [ModelSpec("a", price_changes=(PriceChange(1, 0.25),))]
    new_rows = {"a": [old_rows["a"][0], {"cost": 0.0025, "cost_source": "list_price", "price_factor": 0.25}]}
    table = run_round(tmp_path, models, new_rows, table, 1)
    for entry in (table, table.apply_blend(create_blend(tmp_path / "0" / "feedback", table))):
        assert get_costs(entry)["a"] == pytest.approx(0.0025, rel=0.02)
