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
    return template.render(result=result, frontier_svg=_plot_frontiers(result), gains_svg=_plot_gains(result))


def _plot_frontiers(result: DemoResult) -> str:
    figure, axes = _create_chart("Mean cost per query (USD)", "Mean quality")
    for router, color in zip(result.routers, _COLORS, strict=True):
        axes.plot(router.costs, router.qualities, marker="o", markersize=4, color=color, label=router.name)
    axes.legend(frameon=False, loc="lower right")
    return _encode_svg(figure)


def _plot_gains(result: DemoResult) -> str:
    figure, axes = _create_chart("Evaluations in the firm's log", "Utility gained per query")
    row_counts, gains, error_bars = zip(
        *((firm.row_count, firm.gain, firm.error_bar) for firm in result.firms), strict=True
    )
    axes.errorbar(row_counts, gains, error_bars, fmt="o", markersize=3, elinewidth=0.8, color=_COLORS[1])
    axes.axhline(0, color=_COLORS[2], linewidth=1)
    return _encode_svg(figure)


def _create_chart(x_label: str, y_label: str) -> tuple[Figure, Axes]:
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.add_subplot(xlabel=x_label, ylabel=y_label, xscale="log")
    axes.xaxis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,.8g}"))
    axes.grid(alpha=0.25)
    axes.spines[["top", "right"]].set_visible(False)
    return figure, axes


def _encode_svg(figure: Figure) -> str:
    buffer = io.StringIO()
    figure.savefig(buffer, format="svg", metadata=dict.fromkeys(("Creator", "Date", "Format", "Type")))
    content = buffer.getvalue()
    return content[content.index("<svg") :]
