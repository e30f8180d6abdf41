"""A free covariance across models for each level of the region tree, against the factor prior.

python -m benchmarks.alternatives.free_covariances --cache-directory DIR

It can learn that two models are of one family, but rarely tried models do not determine it. Regret is measured with and
without it on the tuning seed. See journal/factor-prior.md.
"""

import argparse
from pathlib import Path
from unittest.mock import patch

from benchmarks.policy.ablation import measure_case
from benchmarks.policy.cases import TUNING_SEEDS, Case
from fedrouter.policy.builder.model.effects import RegionEffects
from fedrouter.policy.builder.model.shrinkage import TreePosterior
from fedrouter.policy.builder.model.similarity import ModelCovariance
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS
from fedrouter.simulation.families import FAMILIES


def update_free_covariances(effects: RegionEffects, posterior: TreePosterior, _observed_models) -> None:
    for level, deviations in enumerate(posterior.deviations[:-1]):
        covariance = ModelCovariance(effects._design.similarity, 0, 0, DEFAULT_SETTINGS.covariance_prior_count)
        covariance.matrix = effects.covariances[level]
        covariance.update(deviations)
        effects.covariances[level] = covariance.matrix


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    cache_directory = parser.parse_args().cache_directory
    print("| Family | Factor prior | Free covariances |\n|---|---|---|")
    for family in FAMILIES:
        arguments = cache_directory, Case(family, "100-firms", TUNING_SEEDS[0]), {}
        with patch.object(RegionEffects, "_update_prior", update_free_covariances):
            free_regret = measure_case(*arguments)
        print(f"| {family} | {1000 * measure_case(*arguments):.2f} | {1000 * free_regret:.2f} |", flush=True)


if __name__ == "__main__":
    main()
