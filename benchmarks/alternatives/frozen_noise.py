"""Gaussian noise on each group's embedding sum, drawn once when the ledger freezes it. See journal/frozen-noise.md.

python -m benchmarks.alternatives.frozen_noise disclosure 0.33 OUTPUT_DIRECTORY [--scenario unlabeled]
python -m benchmarks.alternatives.frozen_noise regret|membership 0,0.16,0.33,0.65

The number is the standard deviation per coordinate; a query's embedding has norm 1. It gives no differential privacy,
because the groups depend on the data. The draws are seeded here, and would have to be secret in a product.
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from unittest import mock

import numpy as np

from benchmarks.privacy import disclosure, membership, regret
from benchmarks.privacy.observations import create_uploads
from fedrouter.client.ledger.groups import GroupCutter
from fedrouter.client.ledger.state import FIXED_POINT_SCALE


@contextmanager
def add_frozen_noise(deviation: float, seed: int) -> Iterator[None]:
    """Make every ledger of this process store noisy means. Later uploads repeat them, so they cannot be averaged."""
    freeze_groups, rng = GroupCutter._freeze_groups, np.random.default_rng(seed)

    def freeze_noisy_groups(cutter, *arguments, **keywords):
        ledger = cutter._ledger
        start = ledger.groups.count
        freeze_groups(cutter, *arguments, **keywords)
        means, sizes = ledger.group_means.values[start:], ledger.groups.values["size"][start:, None]
        noisy_means = means / FIXED_POINT_SCALE + rng.normal(0, deviation, means.shape) / sizes
        # The summary format requires a norm of at most 1.
        means[:] = FIXED_POINT_SCALE * noisy_means / np.maximum(np.linalg.norm(noisy_means, axis=1, keepdims=True), 1)

    with mock.patch.object(GroupCutter, "_freeze_groups", freeze_noisy_groups):
        yield


def create_noisy_uploads(trial, path, deviation):
    with add_frozen_noise(deviation, trial.firm_index):
        create_uploads(trial, path)


def run_noisy_firm(world, firm_index, deviation):
    with add_frozen_noise(deviation, firm_index):
        return regret.run_firm(world, firm_index)


def main() -> None:
    _, measurement, deviations, *options = sys.argv
    if measurement == "disclosure":
        arguments = disclosure.create_parser(__doc__).parse_args(options)
        disclosure.measure_disclosure(arguments, partial(create_noisy_uploads, deviation=float(deviations)))
        return
    variants = {f"Noise {text}": partial(run_noisy_firm, deviation=float(text)) for text in deviations.split(",")}
    if measurement == "regret":
        regret.compare_variants(regret.create_parser(__doc__).parse_args(options), variants)
    else:
        for name, run_firm in variants.items():
            print(f"{name}: {membership.format_win_rates(run_firm)}", flush=True)


if __name__ == "__main__":
    main()
