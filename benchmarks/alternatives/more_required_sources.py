"""Gives no traffic to a model with few sources, and prints the regret of true uploads with and without that rule.

See journal/bug-false-sources-decide-a-model.md.
"""

import argparse
from unittest import mock

import numpy as np

from benchmarks.policy.cache import summarize_firm
from fedrouter import build_table
from fedrouter.policy.builder.bound import compute_bounds
from fedrouter.simulation.scoring import score_table
from fedrouter.simulation.world import create_world


def require_sources(min_source_count):
    def compute_stricter_bounds(quality, *arguments):
        bounds, has_few_sources = compute_bounds(quality, *arguments), quality.design.firm_counts[-1] < min_source_count
        return bounds._replace(margins=np.where(has_few_sources, bounds.qualities, bounds.margins))

    return mock.patch("fedrouter.policy.builder.assembly.compute_bounds", compute_stricter_bounds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[301, 302, 303, 304])
    seeds = parser.parse_args().seeds
    for firm_count in (6, 12, 24):
        regrets = {count: [] for count in (1, 2, 4)}
        for seed in seeds:
            world = create_world("default", seed, firm_count, 0.02)
            summaries = [summarize_firm(world, index) for index in range(firm_count)]
            for min_source_count, values in regrets.items():
                with require_sources(min_source_count):
                    values.append(1000 * score_table(build_table(summaries, world.model_specs), world).mean_regret)
        for min_source_count, values in regrets.items():
            print(f"{firm_count=} {min_source_count=} regrets={np.round(values, 1)}", flush=True)


if __name__ == "__main__":
    main()
