"""Rounds a table's estimates so that it compresses. See journal/table-distribution.md."""

from dataclasses import replace

import numpy as np

from fedrouter.formats.table import ARRAY_SPECS, TableArrays, TableData
from fedrouter.formats.table_compression import compute_center_steps

# The relative error is at most 0.05%.
_SIGNIFICANT_BIT_COUNT = 11


def round_table(table: TableData) -> TableData:
    arrays = table.arrays.get_mapping()
    for name, spec in ARRAY_SPECS.items():
        if spec.dtype is np.float32 and len(spec.axes) > 1 and spec.axes[0] != "M":
            fractions, exponents = np.frexp(arrays[name])
            arrays[name] = np.ldexp(
                np.rint(np.ldexp(fractions, _SIGNIFICANT_BIT_COUNT)), exponents - _SIGNIFICANT_BIT_COUNT
            )
    steps = compute_center_steps(table.arrays.region_centers)
    arrays["region_centers"] = (np.rint(table.arrays.region_centers / steps) * steps).astype(np.float16)
    return replace(table, arrays=TableArrays(**arrays))
