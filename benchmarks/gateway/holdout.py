"""How often the holdout's 95% intervals cover the truth, in simulated months.

python -m benchmarks.gateway.holdout --seeds 1000 2000
"""

import argparse
import math
from typing import NamedTuple

import numpy as np

from fedrouter.formats.usage import TRIAL_GROUP_COUNT
from fedrouter.integrations.report.intervals import Array, Interval, estimate_difference, estimate_ratio
from fedrouter.integrations.rules.conversations import TYPICAL_ANSWER_INPUT_TOKENS

DAY_COUNT = 28
TRUE_COST_RATIO, TRUE_QUALITY_DIFFERENCE = 0.55, -0.02


class Scenario(NamedTuple):
    """`size_sigma` is that of a conversation's log prompt size. `late_share` applies from the month's middle."""

    conversation_count: int
    holdout_share: float
    size_sigma: float
    grade_rate: float
    agent_share: float = 0.0
    late_share: float | None = None


SCENARIOS = {
    "small firm": Scenario(5000, 0.05, 1.0, 0.2),
    "large firm": Scenario(100_000, 0.02, 1.2, 0.01),
    "agent loops": Scenario(30_000, 0.02, 1.2, 0.05, agent_share=0.1),
    "very uneven sizes": Scenario(30_000, 0.02, 1.8, 0.05, agent_share=0.1),
    "share changes": Scenario(30_000, 0.1, 1.2, 0.05, late_share=0.01),
}


class Month(NamedTuple):
    """The axes are day, group and arm."""

    costs: Array
    sizes: Array
    quality_sums: Array
    grade_counts: Array
    request_counts: Array


def simulate_month(scenario: Scenario, seed: int) -> Month:
    """A conversation's requests share their size and difficulty. Both grow during the month, and grades are 0 or 1."""
    rng, count = np.random.default_rng(seed), scenario.conversation_count
    days, groups = rng.integers(DAY_COUNT, size=count), rng.integers(TRIAL_GROUP_COUNT, size=count)
    late_share = scenario.holdout_share if scenario.late_share is None else scenario.late_share
    is_holdout = rng.random(count) < np.where(days < DAY_COUNT // 2, scenario.holdout_share, late_share)
    is_agent = rng.random(count) < scenario.agent_share
    lengths = rng.geometric(np.where(is_agent, 1 / 30, 1 / 2))
    prompt_tokens = np.where(is_agent, 8000, 1000) * rng.lognormal(days / DAY_COUNT, scenario.size_sigma)
    # An agent reads most of its prompt from the cache, and an output token costs as much as four input tokens.
    costs = lengths * (np.where(is_agent, 0.15, 1) * prompt_tokens + 4 * 400 * rng.lognormal(0, 0.8, count))
    costs *= np.where(is_holdout, 1, TRUE_COST_RATIO * rng.exponential(size=count))
    mean_qualities = 0.9 - 0.15 * days / DAY_COUNT + TRUE_QUALITY_DIFFERENCE * ~is_holdout
    grade_counts = rng.binomial(lengths, scenario.grade_rate)
    quality_sums = rng.binomial(grade_counts, rng.beta(3 * mean_qualities, 3 * (1 - mean_qualities)))
    indices, shape = (days * TRIAL_GROUP_COUNT + groups) * 2 + is_holdout, (DAY_COUNT, TRIAL_GROUP_COUNT, 2)
    columns = costs, lengths * (prompt_tokens + TYPICAL_ANSWER_INPUT_TOKENS), quality_sums, grade_counts, lengths
    return Month(*(np.bincount(indices, values, math.prod(shape)).reshape(shape) for values in columns))


def measure_coverage(scenario: Scenario, seeds: range) -> dict[str, tuple[float, float, float]]:
    """Return for cost and quality the share of months with an interval, its coverage, and its median width.

    The cost per request is the design that lost.
    """
    months = [simulate_month(scenario, seed) for seed in seeds]
    return {
        "cost": _summarize_intervals([estimate_ratio(*month[:2]) for month in months], TRUE_COST_RATIO),
        "cost per request": _summarize_intervals(
            [estimate_ratio(month.costs, month.request_counts) for month in months], TRUE_COST_RATIO
        ),
        "quality": _summarize_intervals(
            [estimate_difference(*month[2:4]) for month in months], TRUE_QUALITY_DIFFERENCE
        ),
    }


def _summarize_intervals(intervals: list[Interval | None], truth: float) -> tuple[float, float, float]:
    bounds = np.array([interval[1:] for interval in intervals if interval is not None]).reshape(-1, 2)
    coverage = np.mean((bounds[:, 0] <= truth) & (truth <= bounds[:, 1]))
    return len(bounds) / len(intervals), float(coverage), float(np.median(np.diff(bounds)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=(1000, 2000), metavar=("FIRST", "END"))
    seeds = range(*parser.parse_args().seeds)
    for name, scenario in SCENARIOS.items():
        for subject, (share, coverage, width) in measure_coverage(scenario, seeds).items():
            print(f"{name:18} {subject:16} has an interval {share:6.1%}  covers {coverage:6.1%}  width {width:.3f}")


if __name__ == "__main__":
    main()
