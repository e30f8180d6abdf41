"""A table as an earlier release has read it, so that the audit log of that release replays."""

import msgspec
import numpy as np

from fedrouter.formats.table import (
    ARRAY_SPECS,
    EXTENDED_FORMAT_VERSION,
    MAX_MAGNITUDE,
    TableArrays,
    TableData,
    TableHeader,
    get_price_factors,
)

_VERSION_2_FIELDS = (
    "version", "models", "embedding_space", "parent_digest", "manifest_digest", "firm_count", "blend_digest",
)  # fmt: skip


def convert_to_version_2(table: TableData) -> TableData:
    """Return the table as a release up to 0.2.1 reads it, which prices every query at the typical length."""
    if table.header.format_version < EXTENDED_FORMAT_VERSION:
        return table
    # Such a release multiplies the whole cost by `price_factor`.
    ratios = (get_price_factors(table) / [model.price_factor for model in table.header.models]).astype(np.float32)
    input_costs = table.arrays.typical_input_tokens[:, None] * (table.arrays.input_token_costs * ratios[1])
    arrays = {name: getattr(table.arrays, name) for name, spec in ARRAY_SPECS.items() if not spec.is_optional}
    arrays["costs"] = np.minimum(table.arrays.costs * ratios[0] + input_costs, np.float32(MAX_MAGNITUDE))
    fields = {name: getattr(table.header, name) for name in _VERSION_2_FIELDS}
    return TableData(TableHeader(**fields, format_version=2), TableArrays(**arrays))


def limit_format_version(table: TableData, max_format_version: int) -> TableData:
    """Return the table as a release reads it that has the `min_quality` rule of `max_format_version`, 3 or later."""
    format_version = min(table.header.format_version, max_format_version)
    return TableData(msgspec.structs.replace(table.header, format_version=format_version), table.arrays)
