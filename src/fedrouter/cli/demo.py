"""`fedrouter demo`."""

import signal
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedrouter.cli.output import JsonOption, print_progress, print_result
from fedrouter.errors import InvalidInputError
from fedrouter.simulation.demo.report import render_report
from fedrouter.simulation.demo.scenario import MIN_FIRM_COUNT, run_demo
from fedrouter.simulation.firms import MAX_ROW_COUNT, MIN_ROW_COUNT
from fedrouter.simulation.legal import LegalWorld

app = typer.Typer()
# The smallest log then has 100 rows.
_MIN_SCALE = 0.005


@app.command()
def run_demo_command(
    firms: Annotated[
        int | None, typer.Option(min=MIN_FIRM_COUNT, help="Number of firms.", show_default="60; 400 with --full")
    ] = None,
    scale: Annotated[
        float | None,
        typer.Option(help="Log sizes, as a share of 20,000 to 2 million rows.", show_default="0.05; 1 with --full"),
    ] = None,
    full: Annotated[bool, typer.Option("--full", help="Run 400 firms at full log sizes.")] = False,
    output_directory: Annotated[Path, typer.Option(help="Where report.html is written.")] = Path("demo-output"),
    seed: Annotated[int, typer.Option(help="Seed of the simulated cooperative.")] = 1000,
    as_json: JsonOption = False,
) -> None:
    """Run a simulated cooperative on a real local cluster and write a report."""
    start_time = time.monotonic()
    default_firm_count, default_scale = (400, 1.0) if full else (60, 0.05)
    scale = default_scale if scale is None else scale
    if not _MIN_SCALE <= scale <= 1:
        raise InvalidInputError(f"scale={scale}, expected {_MIN_SCALE} to 1")
    row_counts = round(scale * MIN_ROW_COUNT), round(scale * MAX_ROW_COUNT)
    world = LegalWorld(seed, firms or default_firm_count, *row_counts, discount_share=0.5)
    output_directory.mkdir(parents=True, exist_ok=True)
    # The cluster's processes outlive this one unless the clean-up runs.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    result = run_demo(world, output_directory, print_progress if as_json else print)
    report_path = (output_directory / "report.html").resolve()
    report_path.write_text(render_report(result), encoding="utf-8")
    wall_seconds = time.monotonic() - start_time
    fields = {**msgspec.structs.asdict(result), "wall_seconds": wall_seconds, "report_path": report_path}
    print_result(fields, as_json, f"Finished in {wall_seconds:.0f} s. Report: {report_path}")
