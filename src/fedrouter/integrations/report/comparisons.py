"""What shadow mode predicts, what the holdout measures, and whether grades have fallen. All come from daily totals."""

import math
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.usage import TRIAL_GROUP_COUNT
from fedrouter.integrations.report.intervals import MIN_GROUP_COUNT, Interval, estimate_difference, estimate_ratio
from fedrouter.integrations.usage.report import format_dollars

RECENT_DAY_COUNT, REFERENCE_DAY_COUNT = 7, 28
# The rule of the alert GatewayGradesFalling: a drop counts if it exceeds this by three of its largest standard errors.
_MIN_GRADE_DROP = 0.05
_MAX_GRADE_DEVIATION = 0.5


class ShadowSummary(msgspec.Struct, frozen=True):
    """The requests that shadow mode has seen. Both qualities are the table's estimates."""

    first_day: str
    last_day: str
    request_count: int
    cost: float
    routed_cost: float
    expected_quality: float
    routed_quality: float
    request_counts_by_model: dict[str, int]

    def describe_results(self) -> list[str]:
        saving = self.cost - self.routed_cost
        share = f" ({saving / self.cost:.0%})" if self.cost else ""
        return [
            f"In shadow mode from {self.first_day} to {self.last_day}, {self.request_count:,} requests cost "
            f"{format_dollars(self.cost)}. Routing would have spent about {format_dollars(self.routed_cost)} on the "
            f"same tokens: a saving of {format_dollars(saving)}{share}.",
            f"The expected quality is {self.routed_quality:.3f} with routing, and {self.expected_quality:.3f} without. "
            "These are estimates; a holdout measures the difference.",
        ]


class HoldoutSummary(msgspec.Struct, frozen=True):
    """Each pair is for routing and for the holdout. `saving` is a share of the holdout's cost for the same prompts."""

    first_day: str
    last_day: str
    request_counts: tuple[int, int]
    grade_counts: tuple[int, int]
    saving: Interval | None
    quality_difference: Interval | None

    def describe_results(self) -> list[str]:
        counts = [f"{count:,}" for count in (*self.request_counts, *self.grade_counts)]
        return [
            f"From {self.first_day} to {self.last_day}, {counts[0]} routed requests with {counts[2]} grades were "
            f"compared with a random holdout of {counts[1]} requests with {counts[3]} grades.",
            _describe_interval("saving", self.saving, ".0%", "conversations"),
            _describe_interval("change in quality", self.quality_difference, "+.3f", "graded conversations"),
        ]


class GradeDrop(msgspec.Struct, frozen=True):
    """`model` is "" for all models together."""

    model: str
    grade_count: int
    quality: float
    earlier_quality: float

    def describe_results(self) -> list[str]:
        return [
            f"Grades{f' of {self.model}' if self.model else ''} have fallen: {self.grade_count:,} grades of the last "
            f"{RECENT_DAY_COUNT} days average {self.quality:.2f}, against {self.earlier_quality:.2f} in the "
            f"{REFERENCE_DAY_COUNT} days before."
        ]


def summarize_shadow(totals: Sequence[UsageTotal]) -> ShadowSummary | None:
    totals = [total for total in totals if total.routed_model and total.outcome == "answer" and total.call_count]
    if not totals:
        return None
    counts, days = Counter[str](), [total.period for total in totals]
    for total in totals:
        counts[total.routed_model] += total.call_count
    cost, routed_cost, quality_sum, routed_quality_sum = (
        sum(getattr(total, name) for total in totals)
        for name in ("cost", "routed_cost", "expected_quality", "routed_quality")
    )
    count = counts.total()
    return ShadowSummary(
        min(days), max(days), count, cost, routed_cost, quality_sum / count, routed_quality_sum / count,
        dict(counts.most_common()),
    )  # fmt: skip


def summarize_holdout(totals: Sequence[UsageTotal]) -> HoldoutSummary | None:
    """A failed or hedged call is part of its arm's cost. The judge is part of neither."""
    if not (totals := [total for total in totals if total.trial_group and total.outcome in ("answer", "unanswered")]):
        return None
    days = {day: index for index, day in enumerate(sorted({total.period for total in totals}))}
    values = np.zeros((5, len(days), TRIAL_GROUP_COUNT, 2))
    for total in totals:
        size, count = (total.trial_size, total.call_count) if total.outcome == "answer" else (0, 0)
        index = days[total.period], total.trial_group - 1, int(total.is_holdout)
        values[:, *index] += total.cost, size, total.quality_sum, count, total.grade_count
    ratio, (request_counts, grade_counts) = (
        estimate_ratio(*values[:2]),
        values[3:].sum(axis=(1, 2)).astype(int).tolist(),
    )
    saving = ratio and Interval(1 - ratio.estimate, 1 - ratio.high, 1 - ratio.low)
    difference = estimate_difference(values[2], values[4])
    return HoldoutSummary(min(days), max(days), tuple(request_counts), tuple(grade_counts), saving, difference)


def find_grade_drops(totals: Sequence[UsageTotal], days: Sequence[str]) -> list[GradeDrop]:
    """Compare the last of `days` with those before. A bad table lowers the mean, but no single model's."""
    windows = days[-RECENT_DAY_COUNT:], days[-RECENT_DAY_COUNT - REFERENCE_DAY_COUNT : -RECENT_DAY_COUNT]
    counts, sums = Counter[tuple[str, int]](), dict[tuple[str, int], float]()
    for total in (total for total in totals if total.grade_count):
        for key in (
            (model, index) for model in ("", total.model) for index in (0, 1) if total.period in windows[index]
        ):
            counts[key], sums[key] = counts[key] + total.grade_count, sums.get(key, 0.0) + total.quality_sum
    drops = []
    for model in sorted({model for model, _ in counts if counts[model, 0] and counts[model, 1]}):
        quality, earlier_quality = (sums[model, index] / counts[model, index] for index in (0, 1))
        max_error = _MAX_GRADE_DEVIATION * math.sqrt(1 / counts[model, 0] + 1 / counts[model, 1])
        if earlier_quality - quality > _MIN_GRADE_DROP + 3 * max_error:
            drops.append(GradeDrop(model, counts[model, 0], quality, earlier_quality))
    return drops


def _describe_interval(subject: str, interval: Interval | None, number_format: str, unit: str) -> str:
    if interval is None:
        return f"The {subject} cannot be measured yet: the holdout needs about {MIN_GROUP_COUNT * 4 // 3} {unit}."
    estimate, low, high = (format(value, number_format) for value in interval)
    return f"The measured {subject} is {estimate} (95% interval: {low} to {high})."
