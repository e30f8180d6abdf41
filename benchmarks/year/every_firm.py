"""Every firm against its own router on the first table, without grades and after an adaptive calibration run.

python -m benchmarks.year.every_firm --families heterogeneous --seeds 301 302 303 --firms 400 --scale 0.01

A firm is behind if its mean loss on the test requests exceeds 1.96 standard errors. Its own router is the best of 63
estimators by the truth of those requests. Regrets are in thousandths.
"""

import argparse
import logging
import shutil
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
from scipy import stats

import fedrouter
from benchmarks.policy.results import format_table
from benchmarks.year import loop
from benchmarks.year.refitted import score_own_router
from fedrouter.client.evaluation.calibration_planner import BATCH_SIZE
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.firms import MIN_ROW_COUNT
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year

_CALIBRATION_STREAM = 100


def summarize_firm(run: loop.Run, firm_index: int) -> fedrouter.Summary:
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    loop.write_first_log(run, firm_index)
    summary = loop.summarize_firm(run, 1, firm_index)
    shutil.rmtree(run.directory / f"state-{firm_index}")
    return summary


def calibrate_firm(run: loop.Run, table, blend, grade_count: int, firm_index: int) -> None:
    """Add the grades to the firm's log. As in `client calibrate`, all models take the queries in one order."""
    planner, counts, rows, models = fedrouter.CalibrationPlanner(table, blend), Counter[str](), [], []
    requests = run.year.sample_requests(firm_index, 1, grade_count)
    scores = [
        run.year.grade_answers(firm_index, 1, requests, np.full(grade_count, model), _CALIBRATION_STREAM + model)
        for model in range(len(table.models))
    ]
    for start in range(0, grade_count, BATCH_SIZE):
        names = planner.choose_models(min(BATCH_SIZE, grade_count - start))
        for name in names:
            rows.append(counts[name])
            models.append(table.models.index(name))
            counts[name] += 1
        quality = [scores[model]["quality"][row] for row, model in zip(rows, models, strict=True)]
        planner.add_grades(requests.embeddings[rows[start:]], names, quality[start:])
    selected = type(requests)(*(column[rows] for column in vars(requests).values()))
    columns = run.year.grade_answers(firm_index, 1, selected, np.array(models)) | {"quality": quality}
    loop.write_period(run, firm_index, 1, columns)


def score_firm(run: loop.Run, grade_count: int, states_weight: bool, firm_index: int) -> dict[str, np.ndarray]:
    table, log = loop.load_table(run.get_table_path(1)), run.get_log_path(firm_index, 0).parent
    cost_weight = run.year.get_cost_weight(firm_index) if states_weight else None
    blend = fedrouter.create_blend(log, table, cost_weight=cost_weight)
    regrets = {"own": score_own_router(run, 1, firm_index)}
    tables = {"shared": table, "0.3.4": loop.apply_blend(table, blend, True), "blend": table.apply_blend(blend)}
    if grade_count:
        calibrate_firm(run, table, blend, grade_count, firm_index)
        tables["calibrated"] = table.apply_blend(fedrouter.create_blend(log, table, cost_weight=cost_weight))
        regrets["own, same grades"] = score_own_router(run, 1, firm_index)
    shutil.rmtree(log)
    requests = run.year.sample_test_requests(firm_index, 1, loop.TEST_REQUEST_COUNT)
    model_regrets = loop.compute_regrets(run.year, firm_index, 1, requests)
    for name, entry in tables.items():
        choices = loop.get_models(loop.route_requests(run, entry, firm_index, requests, False))
        regrets[name] = model_regrets[np.arange(len(choices)), choices]
    return regrets


def list_rows(family: str, worlds: list[dict], is_large: np.ndarray) -> list[dict]:
    regrets = {name: np.concatenate([world[name] for world in worlds]) for name in worlds[0]}

    def find_losers(name: str, baseline: str) -> np.ndarray:
        losses = regrets[name] - regrets[baseline]
        return losses.mean(axis=1) > 1.96 * stats.sem(losses, axis=1)

    return [
        {
            "Family": family,
            "Router": name,
            "Regret": f"{1000 * values.mean():.2f}",
            "Worst firm": f"{1000 * np.mean([world[name].mean(axis=1).max() for world in worlds]):.1f}",
            "Behind": f"{find_losers(name, 'own').sum()} of {len(values)}",
            f"From {MIN_ROW_COUNT} rows": f"{find_losers(name, 'own')[is_large].sum()} of {is_large.sum()}",
            "With the same grades": find_losers(name, "own, same grades").sum() if name == "calibrated" else "",
        }
        for name, values in regrets.items()
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="1 to 99 are for tuning")
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--scale", type=float, default=0.01, help="1 gives 20,000 to 2 million rows per firm")
    parser.add_argument("--grades", type=int, default=200)
    parser.add_argument("--state-weight", action="store_true", help="each firm states its cost weight")
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with create_worker_pool(options.workers) as executor:
        for family in options.families:
            worlds, row_counts = [], []
            for seed in options.seeds:
                year = create_year(create_world(family, seed, options.firms, options.scale), EVENTS["unchanged"])
                with tempfile.TemporaryDirectory() as directory:
                    run = loop.Run(year, Path(directory))
                    table = fedrouter.build_table(run.map_firms(summarize_firm, executor), models=year.get_pool(1))
                    table.save(run.get_table_path(1))
                    firms = run.map_firms(score_firm, executor, options.grades, options.state_weight)
                    worlds.append(loop.stack_results(firms))
                row_counts += year.world.row_counts
            print(format_table(list_rows(family, worlds, np.array(row_counts) >= MIN_ROW_COUNT)), flush=True)


if __name__ == "__main__":
    main()
