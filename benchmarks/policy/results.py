"""Rows of measurements with their targets, stored as JSON and printed as Markdown."""

import json
from collections.abc import Iterable
from pathlib import Path

from benchmarks.policy.cases import SIZES
from fedrouter.simulation.families import FAMILIES


def check_target(value: float, is_met: bool, number_format: str = ".2f") -> dict:
    """Return a cell that has a target."""
    return {"value": float(value), "is_met": bool(is_met), "format": number_format}


def describe_value(value: float, number_format: str) -> dict:
    """Return a cell without a target."""
    return {"value": float(value), "format": number_format}


def format_cell(cell: object) -> str:
    """A missed target is bold."""
    if not isinstance(cell, dict):
        return f"{cell:.4f}" if isinstance(cell, float) else str(cell)
    text = format(cell["value"], cell["format"])
    return text if cell.get("is_met", True) else f"**{text}**"


def format_row(cells: Iterable[object]) -> str:
    return f"| {' | '.join(map(format_cell, cells))} |"


def format_table(rows: list[dict]) -> str:
    columns = list(dict.fromkeys(column for row in rows for column in row))
    lines = [format_row(columns), "|" + "---|" * len(columns)]
    lines += [format_row(row.get(column, "") for column in columns) for row in rows]
    outcomes = [cell["is_met"] for row in rows for cell in row.values() if isinstance(cell, dict) and "is_met" in cell]
    if outcomes:
        lines.append(f"\n{sum(outcomes)} of {len(outcomes)} targets met; misses are bold.")
    return "\n".join(lines)


def save_row(directory: Path, experiment: str, case_name: str, row: dict) -> None:
    (directory / experiment).mkdir(parents=True, exist_ok=True)
    (directory / experiment / f"{case_name}.json").write_text(json.dumps(row))


def load_rows(directory: Path, experiment: str) -> list[dict]:
    """Return the saved rows, the largest worlds first."""
    rows = [json.loads(path.read_text()) for path in (directory / experiment).glob("*.json")]
    return sorted(rows, key=lambda row: (-list(SIZES).index(row["Size"]), list(FAMILIES).index(row["Family"])))
