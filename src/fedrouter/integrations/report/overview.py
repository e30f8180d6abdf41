"""Collects the figures of the page from the firm store."""

import contextlib
import math
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from datetime import date, timedelta
from pathlib import Path

import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.firm_store.usage import Gap
from fedrouter.firm_store.usage_sums import list_clients, list_deliveries, sum_totals
from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.identifiers import parse_labels
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import get_day
from fedrouter.integrations.report import comparisons, recipients
from fedrouter.integrations.report.comparisons import GradeDrop, HoldoutSummary, ShadowSummary
from fedrouter.integrations.report.recipients import Recipient
from fedrouter.integrations.usage.reading import list_gaps, read_logged_records
from fedrouter.integrations.usage.report import estimate_paid_prices, estimate_saving, parse_month
from fedrouter.integrations.usage.spellings import fold_spelling, unify_spellings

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


class ClientSearch(msgspec.Struct, frozen=True):
    """Why a client's text may have reached providers that are not listed under its label.

    An erasure removes all labels of a call. `possible_providers` then has the further ones of calls without a client.
    """

    is_erased: bool
    similar_labels: list[str]
    possible_providers: list[str]

    def describe_results(self, may_name_labels: bool = True) -> list[str]:
        sentences = ["This client was erased, so its calls are among those without a label."] * self.is_erased
        if self.possible_providers:
            sentences.append(
                "This list may be incomplete: an erasure removes all labels of a call, also those of a client that was "
                f"not erased. Calls without a client also went to {', '.join(self.possible_providers)}."
            )
        if labels := self.similar_labels:
            names = ", ".join(labels[:_MAX_ROW_COUNT]) + ", ..." * (len(labels) > _MAX_ROW_COUNT)
            sentences.append(f"Similar labels have calls of their own{f': {names}' if may_name_labels else ''}.")
        return sentences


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
    recipients: list[Recipient] | None
    search: ClientSearch | None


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
        labels = recipients.select_labels(self._list_clients(), client) if client else None
        return recipients.list_recipients(self._store.run(list_deliveries, labels, self._local_records), client)

    def search_client(self, client: str) -> ClientSearch:
        erased_set, providers = ErasedSet(self._store.run(load_erasures, needs_texts=False)), set[str]()
        if erased_set:
            providers = {entry.provider for entry in self._store.run(list_deliveries, [""], self._local_records)}
            providers -= {"", *(entry.provider for entry in self.read_recipients(client))}
        similar_labels = recipients.select_similar_labels(self._list_clients(), client)
        return ClientSearch(erased_set.has_labels(parse_labels(client, None)), similar_labels, sorted(providers))

    def read_overview(
        self, baseline_model: str | None, client: str | None, max_client_count: float = math.inf
    ) -> Overview:
        """Without `client`, the recipients are left out if the month has more than `max_client_count` clients."""
        totals = unify_spellings(self._sum_totals(("model", "team"), {"period": self._months}), self._month)
        self._baseline_model, prices_by_model = baseline_model, self._store.run(usage.get_prices)
        for month in self._months if baseline_model else ():
            with contextlib.suppress(InvalidInputError):  # The model has neither prices nor requests in that month.
                month_totals = [total for total in totals if total.period == month]
                self._prices_by_month[month] = estimate_paid_prices(month_totals, str(baseline_model), prices_by_model)
        first_month = min([self._month, *(total.period for total in totals)])
        months = [month for month in self._months if month >= first_month]
        days = [day for day in self._days if day.startswith(self._month)]
        matter_totals = self._read_matter_totals(months)
        breakdowns = {
            title: self._create_breakdown(matter_totals if "client" in names else totals, names, months)
            for title, names in _GROUPINGS.items()
        }
        is_listed = client or len(breakdowns["client"].rows) + breakdowns["client"].rest_count <= max_client_count
        return Overview(
            self._month, baseline_model, self._create_series(totals, months),
            self._create_series(self._sum_totals((), {"period": days}), days), breakdowns, self.read_findings(),
            list_gaps(self._store, self._data_directory, self._month, is_unbounded=bool(client)), client,
            self.read_recipients(client) if is_listed else None, self.search_client(client) if client else None,
        )  # fmt: skip

    def _read_matter_totals(self, months: Sequence[str]) -> list[UsageTotal]:
        """Return all of this month, and those of earlier months whose client has a row on the page."""
        totals = self._sum_totals(_GROUPINGS["matter"], {"period": [self._month]})
        unified_totals = unify_spellings(totals, self._month)
        folded_clients = {
            fold_spelling(key[0])
            for title in ("client", "matter")
            for key in self._rank_labels(unified_totals, _GROUPINGS[title])[:_MAX_ROW_COUNT]
        }
        clients = [label for label in self._list_clients() if fold_spelling(label) in folded_clients]
        totals += self._sum_totals(_GROUPINGS["matter"], {"period": months[:-1], "client": clients})
        return unify_spellings(totals, self._month)

    def _list_clients(self) -> set[str]:
        return {*self._store.run(list_clients), *(record.client for record in self._local_records)}

    def _rank_labels(self, totals: Iterable[UsageTotal], names: Sequence[str]) -> list[tuple[str, ...]]:
        """Return this month's labels by descending cost. A free call without an answer has only a recipient."""
        costs: dict[tuple[str, ...], float] = {}
        for total in totals:
            if total.period == self._month and (total.cost or (total.call_count and total.outcome == "answer")):
                key = _get_labels(total, names)
                costs[key] = costs.get(key, 0.0) + total.cost
        return sorted(costs, key=lambda key: (-costs[key], key))

    def _create_breakdown(
        self, totals: Sequence[UsageTotal], names: tuple[str, ...], months: Sequence[str]
    ) -> Breakdown:
        keys = self._rank_labels(totals, names)
        groups, rest = {key: list[UsageTotal]() for key in keys[:_MAX_ROW_COUNT]}, list[UsageTotal]()
        for total in totals:
            groups.get(_get_labels(total, names), rest).append(total)
        rows = {key: self._create_series(group, months) for key, group in groups.items()}
        return Breakdown(names, rows, len(keys) - len(rows), self._create_series(rest, months)[self._month])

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


def _get_labels(total: UsageTotal, names: Sequence[str]) -> tuple[str, ...]:
    return tuple([getattr(total, name) for name in names])
