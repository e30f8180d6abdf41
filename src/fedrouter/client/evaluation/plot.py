"""The quality-cost frontier of an evaluation as an image."""

from pathlib import Path

from matplotlib.figure import Figure

from fedrouter.client.evaluation.comparison import ROUTER_NAMES, EvaluationReport

_STYLES = (("#0072b2", "o", "-"), ("#d55e00", "s", "-"), ("#666666", "D", ":"))


def save_frontier_plot(report: EvaluationReport, path: Path) -> None:
    figure = Figure(figsize=(7.5, 4.8), dpi=130, layout="constrained")
    axes = figure.subplots()
    for name, (color, marker, line_style) in zip(ROUTER_NAMES, _STYLES, strict=True):
        points = [result for result in report.frontier if result.router == name]
        costs, qualities = [1000 * point.cost.mean for point in points], [point.quality.mean for point in points]
        margins = [point.quality.margin for point in points]
        label = name.replace("_", " ").capitalize()
        axes.errorbar(
            costs, qualities, margins, color=color, marker=marker, linestyle=line_style, capsize=2, label=label
        )
        if name == ROUTER_NAMES[0]:
            labelled_cost = float("inf")
            for point, cost, quality in zip(points, costs, qualities, strict=True):
                if cost < 0.85 * labelled_cost:  # Closer labels would overlap.
                    labelled_cost, text = cost, f"{point.cost_weight:g}"
                    axes.annotate(text, (cost, quality), (-6, 6), textcoords="offset points", ha="right", color=color)
    if min(result.cost.mean for result in report.frontier) > 0:
        axes.set_xscale("log", base=2)
        axes.xaxis.set_major_formatter("{x:g}")
    axes.set(xlabel="USD per 1,000 queries", ylabel="Mean quality, with 95% interval")
    axes.set_title(
        f"{report.held_out_row_count:,} held-out rows, {len(report.measured_models)} models; labels give cost_weight"
    )
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(path)
