"""Converts the optional columns that describe a request's size and the decision that routed it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.log_source import NOT_ROUTED, UNKNOWN_TOKEN_COUNT
from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.report import Problem, mark_rows
from fedrouter.client.logs.scalars import parse_numbers

MAX_TOKEN_COUNT = 10**9
# Cells pass through float64, which holds every integer up to this one.
_MAX_EXACT_INTEGER = 2**53


def convert_optional_columns(batch: RawBatch, problems: NDArray[np.uint8]) -> dict[str, NDArray[Any]]:
    """Return the LogBatch fields whose columns `batch` has, and mark the rows with an invalid value in `problems`."""

    def parse_column(name: str, problem: Problem, max_integer: int | None = None) -> NDArray[np.float64]:
        """Return NaN for a missing or invalid value. With `max_integer`, a valid one is an integer from 0 to it."""
        values = parse_numbers(batch.cells[name])
        is_valid = np.isfinite(values)
        if max_integer is not None:
            is_valid = (values >= 0) & (values <= max_integer) & (values == np.floor(values))
        mark_rows(problems, ~is_valid & ~np.isnan(values), problem)
        return np.where(is_valid, values, np.nan)

    fields: dict[str, NDArray[Any]] = {}
    for name in ("input_tokens", "output_tokens"):
        if name in batch.cells:
            counts = parse_column(name, Problem.INVALID_TOKEN_COUNT, MAX_TOKEN_COUNT)
            # Exporters write 0 for a count that the provider did not report.
            fields[name] = np.where(counts > 0, counts, UNKNOWN_TOKEN_COUNT).astype(np.int64)
    if "table_version" in batch.cells:
        versions = parse_column("table_version", Problem.INVALID_DECISION, _MAX_EXACT_INTEGER)
        fields["table_versions"] = np.nan_to_num(versions, nan=NOT_ROUTED).astype(np.int64)
    if "is_exploration" in batch.cells:
        fields["is_exploration"] = parse_column("is_exploration", Problem.INVALID_DECISION, 1) == 1
    for name in ("expected_quality", "expected_cost"):
        if name in batch.cells:
            fields[name] = parse_column(name, Problem.INVALID_DECISION)
    return fields
