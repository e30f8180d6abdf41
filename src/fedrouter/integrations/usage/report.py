"""A month's spend by model, client and matter, and the estimated saving against one model."""

import csv
import io
from collections import defaultdict
from collections.abc import Sequence
from datetime import datetime
from importlib import resources

import jinja2
import msgspec

from fedrouter.errors import InvalidInputError
from fedrouter.formats.files import PathLike
from fedrouter.integrations.usage.store import Prices, UsageTotal, open_usage_store

_LABEL_NAMES = ("model", "client", "matter")
_SUM_NAMES = UsageTotal.__struct_fields__[len(_LABEL_NAMES) :]
# For a model without prices, whose rate comes from its own requests: an output token costs this many input tokens.
_OUTPUT_PRICE_RATIO = 4.0
_FORMULA_PREFIXES = ("=", "+", "-", "@")


class ReportRow(UsageTotal, frozen=True):
    """`saving` is what the row's tokens would have cost on the baseline model, less `cost`."""

    saving: float | None


class SpendReport(msgspec.Struct, frozen=True):
    """`rows` has one entry for each model, client and matter. All lists are in descending order of cost."""

    month: str
    baseline_model: str | None
    total: ReportRow
    models: list[ReportRow]
    clients: list[ReportRow]
    matters: list[ReportRow]
    rows: list[ReportRow]

    def describe_total(self) -> list[str]:
        total = self.total
        sentences = [f"In {self.month} (UTC), {total.request_count:,} requests cost {_format_dollars(total.cost)}."]
        if total.saving is not None:
            sentences.append(
                f"With {self.baseline_model} alone, the same tokens would have cost about "
                f"{_format_dollars(total.cost + total.saving)}: an estimated saving of {_format_dollars(total.saving)}."
            )
        if total.estimated_count:
            sentences.append(
                f"The cost of {total.estimated_count:,} requests is an estimate, because the model has no prices or "
                "the provider reported no usage."
            )
        return sentences

    def format_tables(self) -> dict[str, list[dict[str, str]]]:
        """Return the cells that the text and the page show, by title and column."""
        groups = ("By model", self.models, ("model",)), ("By client", self.clients, ("client",))
        return {
            title: [_format_cells(row, label_names) for row in rows]
            for title, rows, label_names in (*groups, ("By matter", self.matters, ("client", "matter")))
            if rows
        }

    def format_csv(self) -> str:
        output = io.StringIO()
        writer = csv.writer(output)
        writer.writerow(("month", *ReportRow.__struct_fields__))
        writer.writerows((self.month, *map(_format_csv_cell, msgspec.structs.astuple(row))) for row in self.rows)
        return output.getvalue()

    def render_page(self) -> str:
        source = resources.files(__package__).joinpath("report.html").read_text(encoding="utf-8")
        template: jinja2.Template = jinja2.Template(source, autoescape=True, undefined=jinja2.StrictUndefined)
        return template.render(report=self, label_names=_LABEL_NAMES)


def create_report(data_directory: PathLike, month: str, baseline_model: str | None = None) -> SpendReport:
    try:
        month = datetime.strptime(month, "%Y-%m").strftime("%Y-%m")
    except ValueError:
        raise InvalidInputError(f"month={month!r}, expected YYYY-MM") from None
    with open_usage_store(data_directory) as store:
        totals, prices_by_model = store.list_totals(month), store.get_prices()
    prices = None
    if baseline_model is not None:
        prices = prices_by_model.get(baseline_model) or _infer_prices(totals, baseline_model)
        if prices is None:
            names = sorted({*prices_by_model, *(total.model for total in totals)})
            raise InvalidInputError(f"baseline_model={baseline_model!r} has no prices, expected one of {names}")
    groupings = (("model",), ("client",), ("client", "matter"), _LABEL_NAMES)
    models, clients, matters, rows = (_group_totals(totals, label_names, prices) for label_names in groupings)
    return SpendReport(month, baseline_model, _sum_totals(("", "", ""), totals, prices), models, clients, matters, rows)


def _infer_prices(totals: Sequence[UsageTotal], model: str) -> Prices | None:
    own_totals = [total for total in totals if total.model == model]
    token_count = sum(total.input_tokens + _OUTPUT_PRICE_RATIO * total.output_tokens for total in own_totals)
    if not token_count:
        return None
    price = 1e6 * sum(total.cost for total in own_totals) / token_count
    return Prices(price, price, _OUTPUT_PRICE_RATIO * price)


def _group_totals(totals: Sequence[UsageTotal], label_names: Sequence[str], prices: Prices | None) -> list[ReportRow]:
    groups = defaultdict(list)
    for total in totals:
        groups[tuple(getattr(total, name) if name in label_names else "" for name in _LABEL_NAMES)].append(total)
    return sorted((_sum_totals(*group, prices) for group in groups.items()), key=lambda row: -row.cost)


def _sum_totals(labels: tuple[str, ...], totals: Sequence[UsageTotal], prices: Prices | None) -> ReportRow:
    sums = {name: sum(getattr(total, name) for total in totals) for name in _SUM_NAMES}
    saving = None
    if prices is not None:
        saving = prices.compute_cost(sums["input_tokens"], sums["cached_tokens"], sums["output_tokens"]) - sums["cost"]
    return msgspec.convert({**dict(zip(_LABEL_NAMES, labels, strict=True)), **sums, "saving": saving}, ReportRow)


def _format_cells(row: ReportRow, label_names: Sequence[str]) -> dict[str, str]:
    cells = {name: getattr(row, name) or "(none)" for name in label_names}
    cells |= {"requests": f"{row.request_count:,}", "cost": _format_dollars(row.cost)}
    return cells if row.saving is None else cells | {"saving": _format_dollars(row.saving)}


def _format_dollars(amount: float) -> str:
    """Amounts below one dollar have four decimals, because one request often costs less than a cent."""
    return f"{'-' * (amount <= -0.00005)}${abs(amount):,.{4 if abs(amount) < 1 else 2}f}"


def _format_csv_cell(value: object) -> object:
    """An apostrophe keeps a spreadsheet from running a label as a formula."""
    if isinstance(value, str) and value.lstrip().startswith(_FORMULA_PREFIXES):
        return f"'{value}"
    return f"{value:z.6f}" if isinstance(value, float) else value
