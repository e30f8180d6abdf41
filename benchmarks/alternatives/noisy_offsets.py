"""Gaussian noise on a cell's offsets, drawn once when the ledger freezes it. See journal/bug-crafted-table.md.

The draws are seeded here, and would have to be secret in a product.
"""

import argparse
from unittest import mock

import numpy as np
from scipy.stats import norm

from fedrouter.client.ledger import cells
from tests.support.closed_loop import ClosedLoop

# One of 5 members that counts with e times the cost at the center moves the cell's offset by this much.
MEMBER_EFFECT = np.log((4 + np.e) / 5)


def measure_loop(deviation, seed, round_count):
    """Return the mean regret, and the mean error of the models' overall quality."""
    sum_offsets, rng, results = cells._sum_offsets, np.random.default_rng(seed), []

    def sum_noisy_offsets(offsets, sizes):
        return sum_offsets(offsets + rng.normal(0, deviation, offsets.shape), sizes)

    with mock.patch.object(cells, "_sum_offsets", sum_noisy_offsets):
        loop = ClosedLoop()
        for _ in range(round_count):
            loop.run_rounds(1)
            estimates = [entry.quality for entry in loop.table.estimate_models(None).values()]
            results.append((loop.measure_regret(), np.abs(estimates - loop.quality[0, :3]).mean()))
    return np.mean(results, axis=0), len(loop.list_changes())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deviations", type=float, nargs="+", default=[0, 0.3, 0.8, 1.7])
    parser.add_argument("--rounds", type=int, default=6)
    arguments = parser.parse_args()
    for deviation in arguments.deviations:
        success = norm.cdf(MEMBER_EFFECT / (np.sqrt(2) * deviation)) if deviation else 1
        for seed in range(2 if deviation else 1):
            (regret, error), change_count = measure_loop(deviation, seed, arguments.rounds)
            print(
                f"deviation {deviation}: a member beats another query in {success:.0%}; regret x 1,000 "
                f"{1000 * regret:.1f}; error of the quality {error:.3f}; {change_count} false changes",
                flush=True,
            )


if __name__ == "__main__":
    main()
