"""Regret of the blend with one part changed at a time, on the tables and logs of a simulated year.

python -m benchmarks.alternatives.blend_variants --cases default/unchanged default/firms-differ --rounds 1 5

Each cell holds 1,000 times the mean regret, and the firms that lose to their own router: all, then significantly.
"""

import argparse
import tempfile
from dataclasses import replace
from pathlib import Path
from unittest import mock

import numpy as np
from scipy import stats

import fedrouter
from benchmarks.year import loop
from benchmarks.year.__main__ import SIZES
from benchmarks.year.refitted import score_own_router
from fedrouter.policy.table import blend
from fedrouter.policy.table.blend import planning, posterior, topics
from fedrouter.router.migration.blend_rules import apply_released_rules
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year


def replace_prior(change) -> tuple:
    return blend, "compute_prior", lambda table: change(posterior.compute_prior(table))


# Name -> (module, attribute, value).
VARIANTS = {
    "no cost factors": (blend, "correct_costs", lambda table, *_: table),
    "no linear term": (topics, "_MAX_LINEAR_MODEL_COUNT", 0),
    "no region effects": (topics, "_fit_cell_effects", lambda *arguments: 0 * arguments[-1]),
    "no correlations": replace_prior(lambda prior: prior._replace(covariance=np.diag(prior.covariance.diagonal()))),
    "wide leniency": replace_prior(lambda prior: prior._replace(leniency_variance=0.25)),
    "normal priors": (posterior, "_DEGREES_OF_FREEDOM", 1e9),
    "outliers count in full": (posterior, "_PLAUSIBLE_PREFERENCE", 100),
    "table's margins kept": (planning, "TRUSTED_ROW_COUNT", 1e18),
    "no risk margins": (planning, "_LEAD_DEVIATIONS", 1e-9),
    "a lead of 2.8 deviations": (planning, "_LEAD_DEVIATIONS", 2.8),
    "one aversion": (planning, "_AVERSION_RANGE", (33.0, 33.0)),
    "no exploration bonus": (planning, "_HORIZON", 0),
}


def score_variants(run: loop.Run, period: int, names: list[str], firm_index: int) -> dict[str, np.ndarray]:
    table = loop.load_table(run.get_table_path(period))
    firm_blend = fedrouter.create_blend(run.get_log_path(firm_index, 0).parent, table)
    tables = {"shared": table}
    for version, fields in enumerate(({"details": None}, {"format_version": 2}, {"format_version": 3}), 1):
        tables[f"version {version}"] = fedrouter.RoutingTable(
            apply_released_rules(table.data, replace(firm_blend, **fields))
        )
    tables["blend"] = table.apply_blend(firm_blend)
    for name in names:
        with mock.patch.object(*VARIANTS[name]):
            tables[name] = table.apply_blend(firm_blend)
    requests = run.year.sample_test_requests(firm_index, period, loop.TEST_REQUEST_COUNT)
    regrets, rows = loop.compute_regrets(run.year, firm_index, period, requests), np.arange(loop.TEST_REQUEST_COUNT)
    return {"own": score_own_router(run, period, firm_index)} | {
        name: regrets[rows, loop.get_models(loop.route_requests(run, entry, firm_index, requests, False))]
        for name, entry in tables.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["default/firms-differ"], help="FAMILY/EVENT")
    parser.add_argument("--rounds", nargs="+", type=int, default=[1])
    parser.add_argument("--variants", nargs="*", choices=VARIANTS, default=list(VARIANTS))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--workers", type=int)
    options, columns = parser.parse_args(), []

    def score_round(run: loop.Run, period: int, executor) -> dict:
        if period in options.rounds:
            firms = run.map_firms(score_variants, executor, period, options.variants)
            regrets = {name: np.stack([firm[name] for firm in firms]) for name in firms[0]}
            columns.append({name: format_cell(values, regrets["own"]) for name, values in regrets.items()})
        return {}

    with create_worker_pool(options.workers) as executor:
        for family, event in (case.split("/") for case in options.cases):
            year = create_year(create_world(family, options.seed, *SIZES[options.size]), EVENTS[event])
            with tempfile.TemporaryDirectory() as directory:
                list(loop.simulate_rounds(loop.Run(year, Path(directory), max(options.rounds)), executor, score_round))
    print("| |", " | ".join(f"{case}, round {number}" for case in options.cases for number in options.rounds), "|")
    for name in columns[0]:
        print(f"| {name:26} |", " | ".join(column[name] for column in columns), "|")


def format_cell(regrets: np.ndarray, own_regrets: np.ndarray) -> str:
    losses, errors = (regrets - own_regrets).mean(axis=1), stats.sem(regrets - own_regrets, axis=1)
    return f"{1000 * regrets.mean():5.1f} ({(losses > 0).sum()}, {(losses > 1.96 * errors).sum()})"


if __name__ == "__main__":
    main()
