"""Rounds a table's estimates so that it compresses. See journal/table-distribution.md."""

from dataclasses import replace

import numpy as np

from fedrouter.formats.table import ARRAY_SPECS, TableArrays, TableData

# The relative error is at most 0.05%.
_SIGNIFICANT_BIT_COUNT = 11
# Below the largest coordinate, as in the int8 vectors that decisions use.
_CENTER_BIT_COUNT = 7


def round_table(table: TableData) -> TableData:
    arrays = table.arrays.get_mapping()
    for name, spec in ARRAY_SPECS.items():
        if spec.dtype is np.float32 and len(spec.axes) > 1 and spec.axes[0] != "M":
            fractions, exponents = np.frexp(arrays[name])
            arrays[name] = np.ldexp(
                np.rint(np.ldexp(fractions, _SIGNIFICANT_BIT_COUNT)), exponents - _SIGNIFICANT_BIT_COUNT
            )
    centers = table.arrays.region_centers.astype(np.float32)
    step = np.ldexp(1.0, np.frexp(np.abs(centers).max(axis=1, keepdims=True))[1] - _CENTER_BIT_COUNT)
    arrays["region_centers"] = (np.rint(centers / step) * step).astype(np.float16)
    return replace(table, arrays=TableArrays(**arrays))
