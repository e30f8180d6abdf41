"""Regret and expected cost under hidden discounts, prompt caches, missing token counts and unentered prices.

python -m benchmarks.decisions.prices --kind vectors --seeds 301 302 303
python -m benchmarks.decisions.prices --kind text --firms 400 --scenarios all-at-once --price-factor 3

Regrets are in thousandths. `shared` is that of the shared table for a firm that pays list prices and has no cache. The
others are at each firm's own prices, with its blend: `hidden` without `prices`, and `stated` with the true ones.
`error` is the mean over firms of the relative error of the expected cost. `within` is the share of firms under 10%.

With `--price-factor`, the price of the most used model changes by that factor after round 2, and nobody enters it. Each
round adds 1% of a firm's first log. `move` is the share of the ideal change in that model's traffic.
"""

import argparse
import logging
import tempfile
from dataclasses import dataclass
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
import pyarrow.parquet

import fedrouter
from benchmarks.decisions.billing import Billing, Scenario, Source, create_source, grade_answers
from benchmarks.policy.results import format_table
from fedrouter.policy.table.reference import compute_estimates
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import get_model_indices
from fedrouter.simulation.workers import create_worker_pool

SCENARIOS = {
    "list-prices": Scenario(),
    "discounts": Scenario("logged"),
    "discounts-also-untried": Scenario("all"),
    "cache": Scenario(has_cache=True),
    "unlogged-cache": Scenario(has_cache=True, has_cached_column=False),
    "all-at-once": Scenario("logged", True),
    "half-with-tokens": Scenario("logged", True, token_firm_share=0.5),
    "tenth-with-tokens": Scenario("logged", True, token_firm_share=0.1),
    "no-tokens": Scenario("logged", True, token_firm_share=0),
    "no-tokens-list-prices": Scenario(token_firm_share=0),
}
_TEST_REQUEST_COUNT, _ROUND_SHARE, _EXPLORATION_RATE, _CHANGE_ROUND = 500, 0.01, 0.02, 2

_load_table = lru_cache(maxsize=1)(fedrouter.load_table)


@dataclass(frozen=True)
class Run:
    source: Source
    scenario: Scenario
    directory: Path
    # The index of a model, and the factor on its price for all firms.
    price_change: tuple[int, float] = (0, 1.0)

    def get_billing(self, firm_index: int, round_number: int) -> Billing:
        billing = Billing(self.source, self.scenario, firm_index, self.load_first_log(firm_index)["model"])
        billing.prices[self.price_change[0]] *= self.price_change[1] if round_number >= _CHANGE_ROUND else 1
        return billing

    def load_first_log(self, firm_index: int):
        if not (path := self.directory.parent / f"{firm_index}.npz").exists():
            np.savez(path, **self.source.create_first_log(firm_index))
        return np.load(path)

    def append_rows(self, firm_index: int, round_number: int, columns: dict) -> None:
        log = self.get_billing(firm_index, round_number).create_log(
            columns, np.random.default_rng([firm_index, round_number])
        )
        (directory := self.directory / f"log-{firm_index}").mkdir(exist_ok=True)
        pyarrow.parquet.write_table(log, directory / f"{round_number}.parquet", compression="none")


def summarize_firm(run: Run, round_number: int, firm_index: int) -> fedrouter.Summary:
    logging.getLogger("fedrouter").setLevel(logging.ERROR)
    if round_number == 1:
        run.append_rows(firm_index, 0, run.load_first_log(firm_index))
    return fedrouter.summarize_log(
        run.directory / f"log-{firm_index}",
        firm_id=f"firm-{firm_index}",
        models=run.source.pool,
        state_directory=run.directory / f"state-{firm_index}",
        table=_load_table(run.directory / f"{round_number - 1}.table") if round_number > 1 else None,
    )


def score_firm(run: Run, round_number: int, is_graded: bool, firm_index: int) -> dict:
    """Score the round's table. With `is_graded`, also route and log the period that follows."""
    shared_table, log_path = _load_table(run.directory / f"{round_number}.table"), run.directory / f"log-{firm_index}"
    billing, requests = (
        run.get_billing(firm_index, round_number),
        run.source.sample_requests(firm_index, _TEST_REQUEST_COUNT, 0),
    )
    list_billing, result = Billing(run.source, Scenario(), firm_index, np.zeros(0)), {}
    tables = {
        "shared": shared_table,
        "hidden": shared_table.apply_blend(fedrouter.create_blend(log_path, shared_table)),
    }
    if not is_graded:
        own_prices = billing.list_own_prices()
        tables["stated"] = shared_table.apply_blend(fedrouter.create_blend(log_path, shared_table, prices=own_prices))
    for name, table in tables.items():
        costs = (list_billing if name == "shared" else billing).compute_expected_costs(requests)
        utility = requests.quality - billing.cost_weight * costs
        decisions = table.route_batch(
            requests.embeddings, billing.cost_weight, input_tokens=requests.input_tokens, max_quality_loss=1
        )
        cells = np.arange(len(costs)), get_model_indices(decisions.models)
        expected_costs = compute_estimates(table.data, requests.embeddings, requests.input_tokens).cost
        result[name] = 1000 * (utility.max(axis=1) - utility[cells]).mean()
        result[f"{name} error"] = abs(expected_costs[cells].sum() / costs[cells].sum() - 1)
        for key, models in ((f"{name} shares", cells[1]), (f"{name} ideal shares", utility.argmax(axis=1))):
            result[key] = np.bincount(models, minlength=POOL_SIZE) / len(models)
    if is_graded:
        rng, count = np.random.default_rng([firm_index, round_number, 1]), len(run.load_first_log(firm_index)["model"])
        requests = run.source.sample_requests(firm_index, count := max(round(_ROUND_SHARE * count), 1), round_number)
        options = {"input_tokens": requests.input_tokens, "explore": rng.random(count) < _EXPLORATION_RATE}
        models = get_model_indices(
            tables["hidden"].route_batch(requests.embeddings, billing.cost_weight, max_quality_loss=1, **options).models
        )
        columns = grade_answers(requests, models, rng) | {"table_version": np.full(count, shared_table.version)}
        run.append_rows(firm_index, round_number, columns)
    return result


def run_round(run: Run, round_number: int, is_graded: bool, executor) -> dict:
    firms = range(run.source.firm_count)
    summaries = list(executor.map(partial(summarize_firm, run, round_number), firms))
    previous = fedrouter.load_table(run.directory / f"{round_number - 1}.table") if round_number > 1 else None
    fedrouter.build_table(summaries, run.source.pool, previous).save(run.directory / f"{round_number}.table")
    results = list(executor.map(partial(score_firm, run, round_number, is_graded), firms))
    return {name: np.array([result[name] for result in results]) for name in results[0]}


def measure_first_table(run: Run, executor) -> dict:
    results = run_round(run, 1, False, executor)
    figures = {name: results[name].mean() for name in ("shared", "hidden", "stated")}
    figures |= {f"{name} error %": 100 * results[f"{name} error"].mean() for name in ("hidden", "stated")}
    return figures | {"within %": 100 * (results["hidden error"] < 0.1).mean()}


def measure_price_change(run: Run, factor: float, executor) -> dict:
    before, figures = run_round(run, 1, True, executor), {}
    model = int(before["hidden shares"].mean(axis=0).argmax())
    run = Run(run.source, run.scenario, run.directory, (model, factor))
    shares = run_round(run, _CHANGE_ROUND, True, executor)["hidden shares"][:, model].mean()
    for count in (1, 2):
        results = run_round(run, _CHANGE_ROUND + count, True, executor)
        ideal_move = (results["hidden ideal shares"] - before["hidden ideal shares"])[:, model].mean()
        figures[f"move % after {count}"] = 100 * (results["hidden shares"][:, model].mean() - shares) / ideal_move
        figures[f"regret after {count}"] = results["hidden"].mean()
    return figures | {"regret before": before["hidden"].mean(), "error %": 100 * results["hidden error"].mean()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--kind", choices=("vectors", "text", "formulaic"), default="vectors")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="1 to 99 are for tuning")
    parser.add_argument("--firms", type=int, default=150)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--price-factor", type=float)
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    figures = {name: [] for name in options.scenarios}
    with create_worker_pool(options.workers) as executor:
        for seed in options.seeds:
            with tempfile.TemporaryDirectory() as seed_directory:
                for name in options.scenarios:
                    with tempfile.TemporaryDirectory(dir=seed_directory) as directory:
                        run = Run(create_source(options.kind, seed, options.firms), SCENARIOS[name], Path(directory))
                        if options.price_factor:
                            figures[name].append(measure_price_change(run, options.price_factor, executor))
                        else:
                            figures[name].append(measure_first_table(run, executor))
    rows = [
        {"Scenario": name} | {key: "; ".join(f"{entry[key]:.1f}" for entry in entries) for key in entries[0]}
        for name, entries in figures.items()
    ]
    print(format_table(rows))


if __name__ == "__main__":
    main()
