"""`fedrouter simulate`: write the logs of a simulated cooperative as files."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from fedrouter.cli.output import JsonOption, print_progress, print_result
from fedrouter.errors import ConflictError, InputTooLargeError
from fedrouter.formats.federation import DEFAULT_DIMENSION
from fedrouter.numerics.cores import count_usable_cores
from fedrouter.simulation.families import FAMILIES

app = typer.Typer()


class LogFormat(StrEnum):
    PARQUET = "parquet"
    CSV = "csv"
    JSONL = "jsonl"


# Approximate bytes per embedding value; a row's other columns count as 10 values.
_VALUE_SIZES = {LogFormat.PARQUET: 4, LogFormat.CSV: 12, LogFormat.JSONL: 12}
_THREAD_COUNT = min(count_usable_cores(), 8)


@app.command()
def write_logs(
    output_directory: Annotated[Path, typer.Option(help="Receives one log per firm.")],
    firm_count: Annotated[int, typer.Option("--firms", help="Number of firms in the cooperative.")] = 10,
    scale: Annotated[float, typer.Option(help="Factor on the log sizes of 20,000 to 2 million rows.")] = 0.05,
    log_format: Annotated[LogFormat, typer.Option("--format")] = LogFormat.PARQUET,
    family: Annotated[str, typer.Option(help=f"One of {', '.join(FAMILIES)}.")] = "default",
    seed: int = 0,
    dimension: int = DEFAULT_DIMENSION,
    firm_indices: Annotated[
        list[int] | None, typer.Option("--firm-index", help="Write only this firm's log; repeatable.")
    ] = None,
    row_count: Annotated[
        int | None, typer.Option("--rows", min=1, help="Rows per log. A longer log starts with a shorter one's rows.")
    ] = None,
    overwrite: Annotated[bool, typer.Option("--overwrite", help="Replace existing logs.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Write the logs of a simulated cooperative. The same options always give the same rows."""
    # Numba and PyArrow are slow to import, and --help needs neither.
    from fedrouter.simulation.log_files import write_log
    from fedrouter.simulation.world import create_world

    world = create_world(family, seed, firm_count, scale, dimension)
    logs_by_path = {}
    for index in firm_indices or range(firm_count):
        log = world.get_log(index, row_count)
        path = output_directory / f"{world.firm_ids[index]}.{log_format}"
        if path.exists() and not overwrite:
            raise ConflictError(f"{path} exists; pass --overwrite to replace it")
        logs_by_path[path] = log
    output_directory.mkdir(parents=True, exist_ok=True)
    size = sum(log.row_count for log in logs_by_path.values()) * (dimension + 10) * _VALUE_SIZES[log_format]
    free_size = shutil.disk_usage(output_directory).free
    if size > free_size:
        raise InputTooLargeError(
            f"the logs need about {size / 1e9:.1f} GB, and {output_directory} has {free_size / 1e9:.1f} GB free; "
            "lower --scale or --firms, or select firms with --firm-index"
        )
    firms = []
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        row_counts = executor.map(write_log, logs_by_path.values(), logs_by_path)
        for path, written_count in zip(logs_by_path, row_counts, strict=True):
            firms.append({"name": path.stem, "sample_weight": written_count, "path": path})
            print_progress(f"wrote {path} ({len(firms)} of {len(logs_by_path)})")
    print_result({"models": world.models, "held_back_model": world.held_back_model, "firms": firms}, as_json)
