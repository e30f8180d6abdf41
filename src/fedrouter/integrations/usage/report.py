"""A month's spend by model, client, matter and user, and the estimated saving against one model."""

import csv
import io
import re
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from fedrouter.errors import InvalidInputError, NotFoundError
from fedrouter.firm_store import usage, usage_import
from fedrouter.firm_store.usage import Gap
from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.files import PathLike
from fedrouter.formats.pricing import Prices
from fedrouter.formats.usage import Outcome
from fedrouter.integrations.usage.call_log import list_directories
from fedrouter.integrations.usage.reading import list_gaps, read_totals
from fedrouter.integrations.usage.report_rows import LABEL_NAMES, ReportRow, ReportRows, TotalArray, TotalEncoder
from fedrouter.router.state.named_store import open_named_store

_EMPTY_ROW = ReportRow("", "", "", 0, 0, 0, 0, 0, 0.0, None, "", "", 0, 0.0)
# For a model without prices, whose rate comes from its own requests.
_RELATIVE_PRICES = Prices(input_price=1.0, cached_input_price=1.0, output_price=4.0)
_BILLED_OUTCOMES: tuple[Outcome, ...] = ("answer", "unanswered", "judge")
# Where the decimal separator is a comma, a spreadsheet also starts a cell at each semicolon.
_FORMULA_START_PATTERN = re.compile(r'(^|;)(?=[\s"]*[=+@-])')


class SpendReport(msgspec.Struct, frozen=True):
    """`rows` has one entry for each model, client, matter, user and team. All rows are in descending order of cost."""

    month: str
    baseline_model: str | None
    total: ReportRow
    models: list[ReportRow]
    clients: list[ReportRow]
    matters: list[ReportRow]
    users: list[ReportRow]
    teams: list[ReportRow]
    rows: ReportRows
    gaps: list[Gap]

    def describe_total(self) -> list[str]:
        total = self.total
        sentences = [f"In {self.month} (UTC), {total.request_count:,} requests cost {format_dollars(total.cost)}."]
        if total.saving is not None:
            sentences.append(
                f"With {self.baseline_model} alone, the same tokens would have cost about "
                f"{format_dollars(total.cost + total.saving)}: an estimated saving of {format_dollars(total.saving)}."
            )
        if total.estimated_count:
            sentences.append(
                f"The cost of {total.estimated_count:,} calls is an estimate, because the model lacks a price that "
                "applies, or the provider's usage was missing or inconsistent."
            )
        return [*sentences, *map(describe_gap, self.gaps)]

    def format_tables(self) -> dict[str, list[dict[str, str]]]:
        """Return the cells that the text shows, by title and column."""
        groups = ("By model", self.models, ("model",)), ("By client", self.clients, ("client",))
        by_team = "By team", self.teams * any(row.team for row in self.teams), ("team",)
        by_user = "By user", self.users * any(row.user for row in self.users), ("user",)
        return {
            title: [_format_cells(row, label_names) for row in rows]
            for title, rows, label_names in (
                *groups,
                ("By matter", self.matters, ("client", "matter")),
                by_team,
                by_user,
            )
            if rows
        }

    def iterate_csv(self) -> Iterator[str]:
        """Yield the header, and then the lines of `rows` a page at a time."""
        yield _format_csv_lines([("month", *ReportRow.__struct_fields__)])
        for rows in self.rows.iterate_pages():
            yield _format_csv_lines((self.month, *map(_format_csv_cell, msgspec.structs.astuple(row))) for row in rows)


def create_report(
    data_directory: PathLike | None, month: str, baseline_model: str | None = None, store_url: str | None = None
) -> SpendReport:
    """With `store_url`, the report covers the whole firm, and `data_directory` only adds what the store lacks."""
    month, directory = parse_month(month), None if data_directory is None else Path(data_directory)
    with open_named_store(store_url, directory, is_reader=True) as store:
        if directory and not store.is_shared and not any(map(Path.is_dir, list_directories(directory))):
            raise NotFoundError(f"data_directory={str(directory)!r} has no usage record of a gateway or plug-in")
        encoder = TotalEncoder(_BILLED_OUTCOMES)
        totals = TotalArray(month, read_totals(store, directory, [month], encoder.encode_totals), encoder.indices)
        prices_by_model, gaps = store.run(usage.get_prices), list_gaps(store, directory, month)
    if baseline_model and totals:
        prices = estimate_paid_prices(totals.sum_by_model(), baseline_model, prices_by_model)
        totals.set_savings(lambda total: estimate_saving(total, baseline_model, prices))
    groupings = (("model",), ("client",), ("client", "matter"), ("user",), ("team",))
    models, clients, matters, users, teams = (list(totals.group_rows(label_names)) for label_names in groupings)
    total, rows = next(iter(totals.group_rows(())), _EMPTY_ROW), totals.group_rows(LABEL_NAMES)
    return SpendReport(month, baseline_model, total, models, clients, matters, users, teams, rows, gaps)


def describe_gap(gap: Gap) -> str:
    if gap.writer_id == usage_import.WRITER_ID:
        return f"Gap: {gap.node or 'a node'} has not yet moved all of its earlier usage into the store."
    lease = f" Its lease of {format_dollars(gap.lease)} stays reserved." if gap.lease else ""
    return (
        f"Gap: a worker on {gap.node or 'an unnamed node'} (writer_id={gap.writer_id}) has not sent its records since "
        f"{datetime.fromtimestamp(gap.time, UTC):%Y-%m-%d %H:%M:%S}, so its later calls may be missing.{lease}"
    )


def parse_month(month: str) -> str:
    try:
        return datetime.strptime(month, "%Y-%m").strftime("%Y-%m")
    except ValueError:
        raise InvalidInputError(f"month={month!r}, expected YYYY-MM") from None


def estimate_paid_prices(totals: Sequence[UsageTotal], model: str, prices_by_model: dict[str, Prices]) -> Prices:
    """Scale the prices of `model` to what its own requests cost, which the provider may have reported."""
    prices = prices_by_model.get(model, _RELATIVE_PRICES)
    totals = [total for total in totals if total.outcome == "answer"]
    own_totals = [total for total in totals if total.model == model]
    if listed_cost := sum(_compute_cost(total, prices) for total in own_totals):
        factor = sum(total.cost for total in own_totals) / listed_cost
        return Prices(factor * prices.input_price, factor * prices.cached_input_price, factor * prices.output_price)
    if model not in prices_by_model:
        names = sorted({*prices_by_model, *(total.model for total in totals)})
        raise InvalidInputError(f"baseline_model={model!r} has no prices, expected one of {names}")
    return prices


def _compute_cost(total: UsageTotal, prices: Prices) -> float:
    return prices.compute_base_cost(total.input_tokens, total.cached_tokens, total.output_tokens)


def estimate_saving(total: UsageTotal, baseline_model: str | None, prices: Prices) -> float:
    """With the baseline model alone, there would have been no overhead."""
    if total.outcome != "answer":
        return -total.cost
    return 0.0 if total.model == baseline_model else _compute_cost(total, prices) - total.cost


def _format_cells(row: ReportRow, label_names: Sequence[str]) -> dict[str, str]:
    cells = {name: getattr(row, name) or "(none)" for name in label_names}
    cells |= {"requests": f"{row.request_count:,}", "cost": format_dollars(row.cost)}
    return cells if row.saving is None else cells | {"saving": format_dollars(row.saving)}


def format_dollars(amount: float) -> str:
    """Amounts below one dollar have four decimals, because one request often costs less than a cent."""
    return f"{'-' * (amount <= -0.00005)}${abs(amount):,.{4 if abs(amount) < 1 else 2}f}"


def _format_csv_lines(rows: Iterable[Iterable[object]]) -> str:
    csv.writer(output := io.StringIO()).writerows(rows)
    return output.getvalue()


def _format_csv_cell(value: object) -> object:
    """An apostrophe keeps a spreadsheet from running a label as a formula."""
    if isinstance(value, str):
        return _FORMULA_START_PATTERN.sub(r"\1'", value)
    return f"{value:z.6f}" if isinstance(value, float) else value
