"""Converts ledgers of earlier format versions, whose records have only the leading fields of the current ones."""

import numpy as np

from fedrouter.client.ledger.cells import count_current_rows, record_logged_values
from fedrouter.client.ledger.state import (
    CELL_DTYPE,
    EVALUATION_DTYPE,
    ROW_DTYPE,
    UNKNOWN_LABEL_BIT,
    UNKNOWN_ROW_COUNT,
    GrowableArray,
    Ledger,
    LedgerHeader,
)
from fedrouter.client.ledger.token_sums import mark_shared_queries
from fedrouter.numerics.arrays import Array

LEDGER_FORMAT_VERSION = 4
# Array name -> its current dtype, and the number of leading fields by format version.
_RECORD_TYPES = {
    "evaluations": (EVALUATION_DTYPE, {1: 8, 2: 13, 3: 18}),
    "rows": (ROW_DTYPE, {1: 3, 2: 4}),
    "cells": (CELL_DTYPE, {1: 7, 2: 10}),
}


def create_empty_ledger(header: LedgerHeader, format_version: int) -> Ledger:
    """Return a ledger with the record types of `format_version`. Fill it, then call `upgrade_ledger`."""
    ledger = Ledger(header)
    for name, (dtype, field_counts) in _RECORD_TYPES.items():
        if format_version in field_counts:
            setattr(ledger, name, GrowableArray(dtype.descr[: field_counts[format_version]]))
    return ledger


def upgrade_ledger(ledger: Ledger, format_version: int) -> None:
    if format_version == LEDGER_FORMAT_VERSION:
        return
    for name, (dtype, _) in _RECORD_TYPES.items():
        old_records, array = getattr(ledger, name).values, GrowableArray(dtype)
        array.replace(np.zeros(len(old_records), dtype))
        array.values[list(old_records.dtype.names)] = old_records
        setattr(ledger, name, array)
    ledger.evaluations.values["output_share"] = ledger.evaluations.values["frozen_mix_ratio"] = np.nan
    if format_version < 3:
        _fill_version_3_fields(ledger, format_version)
    # The next pass reads the whole log again, for the new fields.
    ledger.header.segments = []


def _fill_version_3_fields(ledger: Ledger, format_version: int) -> None:
    evaluations = ledger.evaluations.values
    if format_version == 1:
        evaluations["offsets"] = ledger.cells.values["offsets"] = np.nan
        evaluations["input_tokens"][evaluations["row_count"] > 0] = np.nan
    # These costs are divided by a price factor if one was in force. The next pass replaces those of present rows.
    evaluations["logged_quality"], evaluations["logged_cost"] = evaluations["quality"], evaluations["cost"]
    ledger.rows.values["logged_cost"] = ledger.rows.values["unclipped_cost"] = ledger.rows.values["cost"]
    record_logged_values(ledger)
    evaluations["frozen_logged_cost"] = np.nan
    evaluations["oldest_time_seconds"] = np.minimum(evaluations["time_ms"] // 1000, 2**32 - 1)
    is_labeled = np.isin(evaluations["query"], ledger.clients_and_matters.values["query"])
    evaluations["label_kinds"][is_labeled] = UNKNOWN_LABEL_BIT
    has_all_rows = evaluations["row_count"] == count_current_rows(ledger)
    evaluations["row_count"][is_labeled & has_all_rows & _has_equal_rows(ledger)] = UNKNOWN_ROW_COUNT
    mark_shared_queries(ledger)


def _has_equal_rows(ledger: Ledger) -> Array:
    """Return which evaluations have two rows with the same score and cost, as a row and its label copy had."""
    rows = ledger.rows.values
    rows = rows[np.lexsort((rows["cost"], rows["quality"], rows["evaluation"]))][["evaluation", "quality", "cost"]]
    return np.isin(np.arange(ledger.evaluations.count), rows["evaluation"][1:][rows[1:] == rows[:-1]])
