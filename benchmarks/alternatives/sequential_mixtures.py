"""Two other treatments of centroids that mix topics. See journal/bug-mixtures-displace-topics.md.

python -m benchmarks.alternatives.sequential_mixtures
"""

import contextlib
from unittest import mock

import numpy as np

from fedrouter.policy.builder import incremental
from fedrouter.policy.builder.incremental import residuals, sequential
from tests.support import closed_loop


def keep_every_region(arrays, is_kept, *arguments):
    return sequential.add_new_estimates(arrays, np.ones_like(is_kept), *arguments)


def find_unmixed_new_topics(arrays, points, regions, *arguments, **options):
    """Only the call without a `min_share` selects the cells that are compared."""
    is_new = sequential.find_new_topics(arrays, points, regions, *arguments, **options)
    return is_new if arguments else is_new & ~residuals.find_topic_mixtures(arrays, points, regions)


def measure_regrets() -> list[int]:
    """Return 1,000 times each round's regret. The first model's quality falls before the fifth round."""
    loop = closed_loop.ClosedLoop(expired_round_count=0, quality=0.35 + 0.5 * np.eye(4)[np.arange(25) % 3])
    regrets = []
    for index in range(7):
        if index == 4:
            loop.quality[:, 0] = 0.15
        loop.route_period(100)
        if index:
            loop.logs = [log[log.table_version >= loop.table.version - 10] for log in loop.logs]
        loop.publish_table()
        regrets.append(round(1000 * loop.measure_regret()))
    return regrets


if __name__ == "__main__":
    for name, patch in (
        ("product", contextlib.nullcontext()),
        ("keep every region", mock.patch.object(incremental, "add_new_estimates", keep_every_region)),
        ("compare the mixtures", mock.patch.object(residuals, "find_new_topics", find_unmixed_new_topics)),
    ):
        with patch, mock.patch.multiple(closed_loop, TOPIC_COUNT=25, FIRM_COUNT=24):
            print(name, measure_regrets(), flush=True)
