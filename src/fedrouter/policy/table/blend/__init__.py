"""The blend: a shared table corrected, inside a firm, by its errors on a sample of the firm's log.

A blend holds rows and no region, so it applies to any table of its embedding space. This package uses only operations
that round identically on every CPU, in a fixed order, so audit replay reproduces its decisions. A change to its
arithmetic therefore needs a new format version. See journal/local-blend.md.
"""

from dataclasses import replace

import msgspec
import numpy as np
import xxhash
from threadpoolctl import threadpool_limits

from fedrouter.errors import InvalidInputError
from fedrouter.formats.table import EXTENDED_FORMAT_VERSION, TableData
from fedrouter.policy.table.blend.costs import apply_prices, correct_costs
from fedrouter.policy.table.blend.predictions import predict_rows
from fedrouter.policy.table.blend.quality import correct_quality
from fedrouter.policy.table.blend.risk import RISK_SETTINGS, add_preference_errors
from fedrouter.policy.table.blend.rows import Blend, BlendHeader, RowDetails, load_blend
from fedrouter.policy.table.blend.version_1 import correct_arrays
from fedrouter.policy.table.exploration import select_firm_bonuses

__all__ = ["Blend", "BlendHeader", "RowDetails", "apply_blend", "load_blend"]


def apply_blend(table: TableData, blend: Blend) -> TableData:
    """Return `table` with the firm's offsets in quality, factors in cost and own prices. The version stays the same."""
    table.header.embedding_space.check_match(blend.header.embedding_space, "the blend")
    if table.header.blend_digest:
        raise InvalidInputError(f"table already has blend_digest={table.header.blend_digest}, expected a shared table")
    header = msgspec.structs.replace(table.header, blend_digest=blend.digest, word_mask=blend.header.word_mask)
    if blend.header.word_mask and not (len(blend.quality) or blend.header.prices):
        return TableData(header, table.arrays)
    with threadpool_limits(1):
        predictions = predict_rows(table, blend)
    if blend.details is None:
        return TableData(header, correct_arrays(table, predictions))
    # A minimum over the rows seldom changes, so the firm monitors the same models for several rounds.
    seed = xxhash.xxh32_intdigest(min(map(bytes, blend.queries), default=b""))
    bonuses = select_firm_bonuses(table.arrays.monitoring_bonuses, _count_period_rows(blend.details), seed)
    header = msgspec.structs.replace(header, format_version=max(header.format_version, EXTENDED_FORMAT_VERSION))
    table = TableData(header, replace(table.arrays, monitoring_bonuses=bonuses))
    details = blend.details.select_rows(predictions.blend_rows)
    table, errors = correct_quality(table, predictions, details, RISK_SETTINGS[blend.format_version])
    table = apply_prices(correct_costs(table, predictions, details, blend.header.prices), blend.header.prices)
    return add_preference_errors(table, blend, errors, _count_period_rows(blend.details))


def _count_period_rows(details: RowDetails) -> int:
    """Return the largest number of rows that one table has routed."""
    versions = details.table_versions
    return int(np.unique(versions[versions > 0], return_counts=True)[1].max(initial=0))
