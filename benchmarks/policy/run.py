"""Run experiments on simulated worlds, and print one Markdown table for each.

python -m benchmarks.policy.run --cache-directory DIR --seeds reported
"""

import argparse
import ast
import dataclasses
import functools
import itertools
import sys
import time
from pathlib import Path

from benchmarks.policy import (
    blend,
    cache,
    few_sources,
    incremental,
    pool_changes,
    regret,
    results,
    robustness,
    thin_regions,
)
from benchmarks.policy.cases import REPORTED_SEEDS, SIZES, TUNING_SEEDS, Case, parse_seeds
from benchmarks.policy.context import Context
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS, PolicySettings
from fedrouter.simulation.families import FAMILIES
from fedrouter.simulation.workers import create_worker_pool

EXPERIMENTS = {
    "regret": regret.measure_regret,
    "firms": regret.measure_firm_gains,
    "blend": blend.measure_blend,
    "dropout": robustness.measure_dropout,
    "bad-firms": robustness.measure_bad_firms,
    "few-sources": few_sources.measure_few_sources,
    "few-sources-popular": functools.partial(few_sources.measure_few_sources, rank=-2),
    "discounts": few_sources.measure_discounts,
    "coverage": few_sources.measure_coverage,
    "thin-regions": thin_regions.measure_thin_regions,
    "pool-changes": pool_changes.measure_pool_changes,
    "incremental": incremental.measure_incremental_rounds,
}


def add_list_option(parser: argparse.ArgumentParser, name: str, choices: list[str], default: list[str]) -> None:
    def parse_names(text: str) -> list[str]:
        names = text.split(",") if text != "none" else []
        if not set(names) <= set(choices):
            raise argparse.ArgumentTypeError(f"expected 'none' or a comma-separated subset of {','.join(choices)}")
        return names

    parser.add_argument(name, type=parse_names, default=default, help=f"comma-separated subset of {', '.join(choices)}")


def add_settings_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="override a policy setting")


def parse_settings(assignments: list[str]) -> PolicySettings:
    pairs = (assignment.split("=", 1) for assignment in assignments)
    return dataclasses.replace(DEFAULT_SETTINGS, **{name: ast.literal_eval(value) for name, value in pairs})


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True, help="about 3 GB; filled on first use")
    parser.add_argument("--output-directory", type=Path, help="save each result here, and print all that it holds")
    parser.add_argument("--seeds", default="tuning", help="tuning, reported, or comma-separated integers")
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    add_list_option(parser, "--experiments", list(EXPERIMENTS), list(EXPERIMENTS))
    add_list_option(parser, "--families", list(FAMILIES), list(FAMILIES))
    add_list_option(parser, "--sizes", list(SIZES), list(SIZES))
    add_list_option(parser, "--fill-cache", ["summaries", *cache.BASELINE_NAMES], [])
    add_settings_option(parser)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    settings, seeds = parse_settings(arguments.set), parse_seeds(arguments.seeds, TUNING_SEEDS, REPORTED_SEEDS)
    rows_by_experiment = {name: [] for name in arguments.experiments}
    with create_worker_pool(arguments.workers) as executor:
        for size, family, seed in itertools.product(arguments.sizes, arguments.families, seeds):
            context = Context(Case(family, size, seed), arguments.cache_directory, executor, settings)
            for name in arguments.fill_cache:
                _ = context.summaries if name == "summaries" else context.load_baseline(name)
            for name, rows in rows_by_experiment.items():
                start_time = time.perf_counter()
                rows.append({"Size": size, "Family": family, "Seed": seed} | EXPERIMENTS[name](context))
                line = results.format_row(rows[-1].values())
                print(f"{name} {line} {time.perf_counter() - start_time:.0f} s", file=sys.stderr, flush=True)
                if arguments.output_directory:
                    results.save_row(arguments.output_directory, name, context.case.name, rows[-1])
    for name, rows in rows_by_experiment.items():
        if arguments.output_directory:
            rows = results.load_rows(arguments.output_directory, name)
        print(f"## {name}\n\n{results.format_table(rows)}\n")


if __name__ == "__main__":
    main()
