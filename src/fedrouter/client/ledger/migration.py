"""Converts a ledger of format version 1, whose records lack token counts, periods and offsets."""

import numpy as np

from fedrouter.client.ledger.state import (
    CELL_DTYPE,
    EVALUATION_DTYPE,
    ROW_DTYPE,
    GrowableArray,
    Ledger,
    LedgerHeader,
)

# Array name -> its current dtype, and the number of leading fields that version 1 has.
_RECORD_TYPES = {"evaluations": (EVALUATION_DTYPE, 8), "rows": (ROW_DTYPE, 3), "cells": (CELL_DTYPE, 7)}


def create_version_1_ledger(header: LedgerHeader) -> Ledger:
    """Return an empty ledger with the record types of version 1. Fill it, then call `upgrade_ledger`."""
    ledger = Ledger(header)
    for name, (dtype, field_count) in _RECORD_TYPES.items():
        setattr(ledger, name, GrowableArray(dtype.descr[:field_count]))
    return ledger


def upgrade_ledger(ledger: Ledger) -> None:
    for name, (dtype, _) in _RECORD_TYPES.items():
        old_records, array = getattr(ledger, name).values, GrowableArray(dtype)
        array.replace(np.zeros(len(old_records), dtype))
        array.values[list(old_records.dtype.names)] = old_records
        setattr(ledger, name, array)
    evaluations = ledger.evaluations.values
    evaluations["offsets"] = ledger.cells.values["offsets"] = np.nan
    evaluations["input_tokens"][evaluations["row_count"] > 0] = np.nan
    # The next pass reads the whole log again, for its token counts.
    ledger.header.segments = []
