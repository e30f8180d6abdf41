"""Collects the figures of the page from the firm store."""

import contextlib
import heapq
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from datetime import date, timedelta
from pathlib import Path

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage import Gap
from fedrouter.firm_store.usage_sums import sum_totals
from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import get_day
from fedrouter.integrations.report import comparisons, recipients
from fedrouter.integrations.report.comparisons import GradeDrop, HoldoutSummary, ShadowSummary
from fedrouter.integrations.report.recipients import Recipient
from fedrouter.integrations.usage.reading import list_gaps, read_logged_records
from fedrouter.integrations.usage.report import estimate_paid_prices, estimate_saving, parse_month

MONTH_COUNT = 12
# Shadow mode and the holdout are summed over this many months, so that a week can span two.
_TRIAL_MONTH_COUNT = 3
_MAX_ROW_COUNT = 25
_GROUPINGS = {"model": ("model",), "team": ("team",), "client": ("client",), "matter": ("client", "matter")}
_MIN_YEAR, _MAX_YEAR = 2000, 2999


class Figures(msgspec.Struct):
    """The sums of one period. `saving` is None without prices of the baseline model."""

    request_count: int = 0
    estimated_count: int = 0
    cost: float = 0.0
    saving: float | None = None
    grade_count: int = 0
    quality_sum: float = 0.0

    @property
    def quality(self) -> float | None:
        return self.quality_sum / self.grade_count if self.grade_count else None


Series = dict[str, Figures]


class Breakdown(msgspec.Struct, frozen=True):
    """`rows` has the monthly figures of those with the month's highest spend, and `rest` the month's of the others."""

    label_names: tuple[str, ...]
    rows: dict[tuple[str, ...], Series]
    rest_count: int
    rest: Figures


class Findings(msgspec.Struct, frozen=True):
    grade_drops: list[GradeDrop]
    shadow: ShadowSummary | None
    holdout: HoldoutSummary | None

    def describe_results(self) -> list[str]:
        parts = *self.grade_drops, self.shadow, self.holdout
        return [sentence for part in parts if part is not None for sentence in part.describe_results()]


class Overview(msgspec.Struct, frozen=True):
    """`recipients` covers all months, and only the labels of `client` if that is given."""

    month: str
    baseline_model: str | None
    months: Series
    days: Series
    breakdowns: dict[str, Breakdown]
    findings: Findings
    gaps: list[Gap]
    client: str | None
    recipients: list[Recipient]


class UsageReader:
    """Reads the months up to `month`. `data_directory` adds the calls that its logs have and the store lacks."""

    def __init__(self, store: FirmStore, data_directory: Path | None, month: str) -> None:
        self._store, self._data_directory, self._month = store, data_directory, parse_month(month)
        year, number = map(int, self._month.split("-"))
        if not _MIN_YEAR <= year <= _MAX_YEAR:
            raise InvalidInputError(f"month={month!r}, expected a year from {_MIN_YEAR} to {_MAX_YEAR}")
        indices = range(12 * year + number - MONTH_COUNT, 12 * year + number + 1)
        *self._months, next_month = (f"{index // 12}-{index % 12 + 1:02}" for index in indices)
        first_day, end_day = (
            date.fromisoformat(f"{name}-01") for name in (self._months[-_TRIAL_MONTH_COUNT], next_month)
        )
        self._days = [str(first_day + timedelta(index)) for index in range((end_day - first_day).days)]
        self._local_records = read_logged_records(data_directory)
        self._baseline_model: str | None = None
        self._prices_by_month: dict[str, Prices] = {}

    def read_findings(self) -> Findings:
        totals = self._sum_totals(("model", "routed_model"), {"period": self._days})
        days = [day for day in self._days if day <= max([get_day(time.time()), *(total.period for total in totals)])]
        return Findings(
            comparisons.find_grade_drops(totals, days),
            comparisons.summarize_shadow(totals),
            comparisons.summarize_holdout(self._sum_totals(("is_holdout", "trial_group"), {"period": self._days})),
        )

    def read_recipients(self, client: str | None) -> list[Recipient]:
        filters = {}
        if client:
            filters["client"] = recipients.select_labels(
                {total.client for total in self._sum_totals(["client"], {})}, client
            )
        return recipients.list_recipients(self._sum_totals(recipients.KEY_NAMES, filters))

    def read_overview(self, baseline_model: str | None, client: str | None) -> Overview:
        totals = self._sum_totals(["model"], {"period": self._months})
        self._baseline_model, prices_by_model = baseline_model, self._store.run(usage.get_prices)
        for month in self._months if baseline_model else ():
            with contextlib.suppress(InvalidInputError):  # The model has neither prices nor requests in that month.
                month_totals = [total for total in totals if total.period == month]
                self._prices_by_month[month] = estimate_paid_prices(month_totals, str(baseline_model), prices_by_model)
        first_month = min([self._month, *(total.period for total in totals)])
        months = [month for month in self._months if month >= first_month]
        days = [day for day in self._days if day.startswith(self._month)]
        return Overview(
            self._month, baseline_model, self._create_series(totals, months),
            self._create_series(self._sum_totals((), {"period": days}), days),
            {title: self._read_breakdown(names, months) for title, names in _GROUPINGS.items()}, self.read_findings(),
            list_gaps(self._store, self._data_directory, self._month), client, self.read_recipients(client),
        )  # fmt: skip

    def _read_breakdown(self, names: tuple[str, ...], months: Sequence[str]) -> Breakdown:
        groups = _group_totals(self._sum_totals(names, {"period": [self._month]}), names)
        keys = heapq.nlargest(_MAX_ROW_COUNT, sorted(groups), lambda key: sum(total.cost for total in groups[key]))
        filters = {"period": months[:-1], **{name: {key[index] for key in keys} for index, name in enumerate(names)}}
        earlier_groups = _group_totals(self._sum_totals(names, filters), names)
        rows = {key: self._create_series([*earlier_groups.get(key, ()), *groups.pop(key)], months) for key in keys}
        rest = self._create_series([total for group in groups.values() for total in group], [self._month])
        return Breakdown(names, rows, len(groups), rest[self._month])

    def _sum_totals(self, names: Collection[str], filters: Mapping[str, Collection[str]]) -> list[UsageTotal]:
        return self._store.run(sum_totals, names, filters, self._local_records, self._baseline_model)

    def _create_series(self, totals: Iterable[UsageTotal], periods: Iterable[str]) -> Series:
        series = {period: Figures() for period in periods}
        for total in totals:
            figures = series[total.period]
            figures.request_count += total.call_count * (total.outcome == "answer")
            figures.estimated_count += total.estimated_count
            figures.cost += total.cost
            figures.grade_count += total.grade_count
            figures.quality_sum += total.quality_sum
            if (prices := self._prices_by_month.get(total.period[:7])) is not None:
                figures.saving = (figures.saving or 0.0) + estimate_saving(total, self._baseline_model, prices)
        return series


def _group_totals(totals: Iterable[UsageTotal], names: Sequence[str]) -> dict[tuple[str, ...], list[UsageTotal]]:
    """A call that is neither an answer nor billed, such as a refusal, appears only among the recipients."""
    groups: dict[tuple[str, ...], list[UsageTotal]] = {}
    for total in totals:
        if total.cost or (total.call_count and total.outcome == "answer"):
            groups.setdefault(tuple(getattr(total, name) for name in names), []).append(total)
    return groups
