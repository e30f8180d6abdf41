"""The console's pages. Each loads its data in a store thread and renders a template with escaping on."""

import re
from collections.abc import Callable, Mapping
from datetime import UTC, datetime
from functools import lru_cache
from typing import Annotated, Any

import jinja2
import msgspec

from fedrouter.coordinator.console import charts
from fedrouter.coordinator.console.listing import PAGE_SIZE, Listing, filter_entries, normalize_name, select_page
from fedrouter.coordinator.rounds.advice import describe_next_step
from fedrouter.coordinator.rounds.rules import format_coverage
from fedrouter.coordinator.store.federation import get_status
from fedrouter.coordinator.store.members import list_firms
from fedrouter.coordinator.store.nodes import list_nodes
from fedrouter.coordinator.store.rounds import get_round, get_round_times, list_rounds
from fedrouter.coordinator.store.tables import find_table_at, list_tables, read_table_content
from fedrouter.coordinator.store.transactions import Store
from fedrouter.errors import InvalidInputError
from fedrouter.formats.admin_messages import Page, Request, RoundSelector
from fedrouter.formats.federation import MIN_COVERAGE_PERCENT, NonNegativeInteger
from fedrouter.formats.table import TableData, decode_table
from fedrouter.policy.comparison import compare_tables, describe_table
from fedrouter.policy.decision import DEFAULT_COST_WEIGHT

Context = dict[str, Any]

_MAX_LINEAGE_LENGTH = 10_000


class _Parameters(msgspec.Struct, frozen=True):
    round_id: NonNegativeInteger | None = None
    version: NonNegativeInteger | None = None
    compare_with: NonNegativeInteger | None = None
    cost_weight: float = DEFAULT_COST_WEIGHT
    search: str = ""
    is_editing: bool = False
    page: Annotated[int, msgspec.Meta(ge=1, le=100_000)] = 1


def _parse_parameters(values: Mapping[str, str]) -> _Parameters:
    try:
        # msgspec accepts only JSON's spelling of a number, and a browser sends ".5" as it was typed.
        cost_weight = float(values.get("cost_weight", DEFAULT_COST_WEIGHT))
        return msgspec.convert({**values, "cost_weight": cost_weight}, _Parameters, strict=False)
    except ValueError as error:
        raise InvalidInputError(f"invalid URL parameter: {error}") from error


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{max(seconds, 0):.0f} s"


_environment = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)
_environment.globals.update(
    charts=charts, describe_next_step=describe_next_step, min_coverage_percent=MIN_COVERAGE_PERCENT
)
_environment.filters.update(
    cause=lambda cause: re.sub(r"^(set-price \S+) (\S+)$", r"\1, to \2 times its first price", cause),
    count="{:,}".format,
    coverage=format_coverage,
    date=lambda time_ms: f"{datetime.fromtimestamp(time_ms / 1000, UTC):%Y-%m-%d}",
    duration=format_duration,
    percent="{:.1%}".format,
    time=lambda time_ms: f"{datetime.fromtimestamp(time_ms / 1000, UTC):%Y-%m-%d %H:%M:%S}",
    usd_per_thousand=lambda cost: f"${1000 * cost:,.2f}" if cost >= 1e-4 else f"${1000 * cost:.2g}",
)


def render_error(message: str) -> str:
    return _environment.get_template("error.html").render(message=message, status=None, section="")


class Console:
    """`pages` maps a route to (section, template, loader)."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._get_table = lru_cache(maxsize=2)(self._read_table)
        self.pages: dict[str, tuple[str, str, Callable[[_Parameters], Context]]] = {
            "/console": ("", "overview", self._load_overview),
            "/console/rounds": ("rounds", "rounds", lambda query: {"rounds": self._load_page(list_rounds, query)}),
            "/console/rounds/{round_id}": ("rounds", "round", self._load_round),
            "/console/tables": ("tables", "tables", lambda query: {"tables": self._load_page(list_tables, query)}),
            "/console/tables/{version}": ("tables", "table", self._load_table),
            "/console/firms": ("firms", "firms", self._load_firms),
            "/console/nodes": ("nodes", "nodes", self._load_nodes),
        }

    def render_page(self, route: str, values: Mapping[str, str]) -> str:
        """`values` holds the path and query parameters."""
        parameters = _parse_parameters(values)
        section, template, load_context = self.pages[route]
        context = {"status": self._store.run(get_status, Request()), "now_ms": self._store.clock(), "section": section}
        return _environment.get_template(f"{template}.html").render(
            context | load_context(parameters), search=parameters.search
        )

    def _list_recent(self, target: Any, limit: int) -> Any:
        return self._store.run(target, Page(limit))

    def _load_page(self, target: Any, parameters: _Parameters) -> Listing[Any]:
        return select_page(self._list_recent(target, parameters.page * PAGE_SIZE + 1), parameters.page)

    def _load_firms(self, parameters: _Parameters) -> Context:
        firms = filter_entries(self._store.run(list_firms, Request()), lambda firm: firm.name, parameters.search)
        firms.sort(key=lambda firm: normalize_name(firm.name))
        round_times = self._store.run(get_round_times)
        return {"firms": select_page(firms, parameters.page), "firm_count": len(firms), "round_times": round_times}

    def _load_nodes(self, parameters: _Parameters) -> Context:
        nodes = self._store.run(list_nodes, Request())
        nodes = filter_entries(
            nodes, lambda node: f"{node.firm or ''} {node.member_name} {node.node_name}", parameters.search
        )
        nodes.sort(key=lambda node: (node.state == "current", normalize_name(node.firm or node.member_name)))
        return {"nodes": select_page(nodes, parameters.page), "node_count": len(nodes)}

    def _read_table(self, version: int) -> TableData:
        return decode_table(self._store.run(read_table_content, version))[0]

    def _load_overview(self, parameters: _Parameters) -> Context:
        context = {"rounds": self._list_recent(list_rounds, 6), "nodes": self._store.run(list_nodes, Request())}
        if tables := self._list_recent(list_tables, 1):
            data = self._get_table(tables[0].version)
            description = describe_table(data, parameters.cost_weight)
            context["header"] = data.header
            context |= {"description": description, "chart": charts.create_frontier_chart(description)}
        return context

    def _load_round(self, parameters: _Parameters) -> Context:
        report = self._store.run(get_round, RoundSelector(parameters.round_id))
        firms = sorted((*report.missing_firms, *report.partly_credited_firms), key=lambda firm: firm.state != "active")
        return {
            "round": report,
            "firms": select_page(filter_entries(firms, lambda firm: firm.name, parameters.search), parameters.page),
            "table_in_force": self._store.run(find_table_at, report.finished_ms or self._store.clock()),
            # A reload would erase what was typed, so a page that reloads only links to the filter's form.
            "is_reloading": not report.is_finished and not parameters.is_editing,
        }

    def _load_table(self, parameters: _Parameters) -> Context:
        assert parameters.version is not None
        data, cost_weight = self._get_table(parameters.version), parameters.cost_weight
        records = self._list_recent(list_tables, _MAX_LINEAGE_LENGTH)
        earlier_records = [record for record in records if record.version < parameters.version]
        other_version = parameters.compare_with or next((record.version for record in earlier_records), 0)
        if other_version > parameters.version:
            raise InvalidInputError(f"compare_with={other_version} is later than version={parameters.version}")
        comparison = None
        if other_version and self._get_table(other_version).header.embedding_space == data.header.embedding_space:
            comparison = compare_tables(self._get_table(other_version), data, cost_weight)
        description = describe_table(data, cost_weight)
        return {
            "record": next((record for record in records if record.version == parameters.version), None),
            "description": description,
            "chart": charts.create_frontier_chart(description),
            "earlier_records": earlier_records,
            "other_version": other_version,
            "header": data.header,
            "comparison": comparison,
        }
