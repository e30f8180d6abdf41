"""Converts the optional columns that describe a request: its ID, time and size, and the decision that routed it."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.log_source import NOT_ROUTED, UNKNOWN_TOKEN_COUNT
from fedrouter.client.logs.columns import RawBatch
from fedrouter.client.logs.report import Problem, mark_rows
from fedrouter.client.logs.scalars import (
    INVALID_TIMESTAMP,
    hash_query_ids,
    map_cells,
    parse_integers,
    parse_numbers,
    parse_timestamps,
)
from fedrouter.formats.identifiers import parse_hash
from fedrouter.formats.tasks import hash_task

MAX_TOKEN_COUNT = 10**9
# Cells pass through float64, which holds every integer up to this one.
_MAX_EXACT_INTEGER = 2**53


def convert_optional_columns(
    batch: RawBatch, timestamp_format: str | None, problems: NDArray[np.uint8]
) -> dict[str, NDArray[Any]]:
    """Return the LogBatch fields whose columns `batch` has, and mark the rows with an invalid value in `problems`."""

    def parse_column(name: str, problem: Problem, max_integer: int | None = None) -> NDArray[np.float64]:
        """Return NaN for a missing or invalid value. With `max_integer`, a valid one is an integer from 0 to it."""
        values = (parse_numbers if max_integer is None else parse_integers)(batch.cells[name])
        is_valid = np.isfinite(values)
        if max_integer is not None:
            is_valid = (values >= 0) & (values <= max_integer) & (values == np.floor(values))
        mark_rows(problems, ~is_valid & ~np.isnan(values), problem)
        return np.where(is_valid, values, np.nan)

    fields: dict[str, NDArray[Any]] = {}
    if "query_id" in batch.cells:
        fields["query_id_hashes"] = hash_query_ids(batch.cells["query_id"])
    if "timestamp" in batch.cells:
        fields["timestamps_ms"] = parse_timestamps(batch.cells["timestamp"], timestamp_format)
        mark_rows(problems, fields["timestamps_ms"] == INVALID_TIMESTAMP, Problem.INVALID_TIMESTAMP)
    for name in ("input_tokens", "output_tokens"):
        if name in batch.cells:
            counts = parse_column(name, Problem.INVALID_TOKEN_COUNT, MAX_TOKEN_COUNT)
            # Exporters write 0 for a count that the provider did not report.
            fields[name] = np.where(counts > 0, counts, UNKNOWN_TOKEN_COUNT).astype(np.int64)
    if "cached_tokens" in batch.cells:
        counts = parse_column("cached_tokens", Problem.INVALID_TOKEN_COUNT, MAX_TOKEN_COUNT)
        fields["cached_tokens"] = np.nan_to_num(counts, nan=UNKNOWN_TOKEN_COUNT).astype(np.int64)
    for name, part_name in (("input_tokens", "cached_tokens"), ("output_tokens", "reasoning_tokens")):
        if name in fields and part_name in batch.cells:
            # A part that exceeds its total was counted apart from it.
            counts = np.clip(np.nan_to_num(parse_numbers(batch.cells[part_name])), 0, MAX_TOKEN_COUNT).astype(np.int64)
            is_apart = (counts > fields[name]) & (fields[name] > 0)
            fields[name] = np.minimum(fields[name] + counts * is_apart, MAX_TOKEN_COUNT)
    if "table_version" in batch.cells:
        versions = parse_column("table_version", Problem.INVALID_DECISION, _MAX_EXACT_INTEGER)
        fields["table_versions"] = np.nan_to_num(versions, nan=NOT_ROUTED).astype(np.int64)
    if "is_exploration" in batch.cells:
        fields["is_exploration"] = parse_column("is_exploration", Problem.INVALID_DECISION, 1) == 1
    for name in ("expected_quality", "expected_cost"):
        if name in batch.cells:
            fields[name] = parse_column(name, Problem.INVALID_DECISION)
    if "cost_source" in batch.cells:
        fields["is_estimate"] = find_estimates(batch)
    if "price_factor" in batch.cells:
        factors = parse_numbers(batch.cells["price_factor"])
        fields["price_factors"] = np.where((factors > 0) & (factors < np.inf), factors, 0)
    if "text_digest" in batch.cells:
        fields["text_digests"] = map_cells(batch.cells["text_digest"], parse_hash, np.uint64)
    if "task" in batch.cells:
        fields["task_hashes"] = map_cells(batch.cells["task"], hash_task, np.uint32)
    return fields


def find_estimates(batch: RawBatch) -> NDArray[np.bool_]:
    if "cost_source" not in batch.cells:
        return np.zeros(len(batch.row_numbers), np.bool_)
    return map_cells(batch.cells["cost_source"], "estimate".__eq__, np.bool_)


def find_unpriced_reasoning(batch: RawBatch) -> NDArray[np.bool_]:
    """Return the rows with reasoning tokens that have no price, or that are more than the priced output tokens."""
    is_unpriced = parse_numbers(batch.get_cells("unpriced_tokens")) > 0
    if "reasoning_tokens" in batch.cells:
        is_unpriced |= parse_numbers(batch.cells["reasoning_tokens"]) > parse_numbers(batch.get_cells("output_tokens"))
    return is_unpriced
