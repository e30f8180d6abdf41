"""The demo's self-contained HTML report."""

import io
from importlib import resources

import jinja2
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter

from fedrouter.simulation.demo.results import DemoResult

_COLORS = ("#8a8f98", "#1462c4", "#d9730d", "#4d8b55")


def render_report(result: DemoResult) -> str:
    source = resources.files(__package__).joinpath("report.html").read_text(encoding="utf-8")
    template: jinja2.Template = jinja2.Template(source, autoescape=True, undefined=jinja2.StrictUndefined)
    return template.render(
        result=result,
        firms=sorted(result.firms, key=lambda firm: firm.local_cost - firm.cost),
        frontier_svg=_plot_frontiers(result),
        spend_svg=_plot_spend(result),
        periods_svg=_plot_periods(result),
    )


def _plot_frontiers(result: DemoResult) -> str:
    figure, axes = _create_chart("Cost per 1,000 queries (logarithmic scale)", "Mean quality")
    axes.set_xscale("log")
    axes.xaxis.set_major_formatter(FuncFormatter(_format_cost))
    for router, color in zip(result.routers, _COLORS, strict=True):
        axes.plot(router.costs, router.qualities, marker="o", markersize=4, color=color, label=router.name)
    axes.legend(frameon=False, loc="lower right")
    return _encode_svg(figure)


def _plot_spend(result: DemoResult) -> str:
    figure, axes = _create_chart("Firms, ordered by what their own router spends", "Cost per 1,000 queries")
    firms, positions = sorted(result.firms, key=lambda firm: firm.local_cost), range(1, len(result.firms) + 1)
    axes.plot(positions, [firm.local_cost for firm in firms], ".", color=_COLORS[2], label="Own router")
    axes.plot(
        positions, [firm.cost for firm in firms], ".", color=_COLORS[1], label="Shared table, at the same quality"
    )
    axes.yaxis.set_major_formatter(FuncFormatter(_format_cost))
    axes.set_ylim(bottom=0)
    axes.legend(frameon=False)
    return _encode_svg(figure)


def _plot_periods(result: DemoResult) -> str:
    """Return regret by round above the traffic of the two models that changed, as SVG."""
    figure = Figure(figsize=(8, 5), layout="constrained")
    regret_axes = figure.add_subplot(211, ylabel="Regret (lower is better)")
    share_axes = figure.add_subplot(212, ylabel="Share of traffic (%)", xlabel="After round")
    series = (
        (regret_axes, "The first table, never updated", [period.first_table_regret for period in result.periods]),
        (regret_axes, "fedrouter", [period.regret for period in result.periods]),
        *(
            (share_axes, f"{model}, which {event}", [100 * period.shares[model] for period in result.periods])
            for model, event in ((result.degraded_model, "silently gets worse"), (result.new_model, "is new"))
        ),
    )
    for (axes, label, values), color in zip(series, _COLORS, strict=True):
        axes.plot(result.period_labels, values, marker="o", markersize=4, color=color, label=label)
    for axes in figure.axes:
        axes.set_ylim(bottom=0)
        axes.legend(frameon=False)
    return _encode_svg(figure)


def _format_cost(cost: float, position: int) -> str:
    return f"${1000 * cost:,.4g}"


def _create_chart(x_label: str, y_label: str) -> tuple[Figure, Axes]:
    figure = Figure(figsize=(8, 4), layout="constrained")
    return figure, figure.add_subplot(xlabel=x_label, ylabel=y_label)


def _encode_svg(figure: Figure) -> str:
    for axes in figure.axes:
        axes.grid(alpha=0.25)
        axes.spines[["top", "right"]].set_visible(False)
    buffer = io.StringIO()
    figure.savefig(buffer, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    content = buffer.getvalue()
    return content[content.index("<svg") :]
