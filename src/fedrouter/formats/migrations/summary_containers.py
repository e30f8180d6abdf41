"""Decodes the summaries of format versions 1 to 3, which releases up to 0.3.4 have stored.

Container version 1 lacks `period_sums`, and those of version 2 lack the token sums and the task sums.
Format version 3 is a container of version 1 or 2 with metadata about withdrawn centroids, which no build uses any more.
"""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.container import ContainerFormat, HeaderT
from fedrouter.formats.period_sums import PERIOD_SUM_DTYPE, TASK_SUM_FIELDS, TOKEN_FIELDS

_VERSION_2_DTYPE = np.dtype(
    [entry for entry in PERIOD_SUM_DTYPE.descr if entry[0] not in TOKEN_FIELDS + TASK_SUM_FIELDS]
)


def select_summary_format(content: bytes, current: ContainerFormat[HeaderT]) -> ContainerFormat[HeaderT]:
    """Return the container that decodes `content` to the header and the arrays of `current`."""
    for format_version in (1, 2):
        if content.startswith(current.magic + format_version.to_bytes(2, "little")):
            return replace(current, format_version=format_version)
    return current


def decode_period_sums(records: NDArray[Any], container: ContainerFormat[HeaderT]) -> NDArray[Any]:
    """Return the PERIOD_SUM_DTYPE entries of `records`, which has one row of bytes for each."""
    dtype = _VERSION_2_DTYPE if container.format_version <= 2 else PERIOD_SUM_DTYPE
    shape = (max(records.size // dtype.itemsize, 1), dtype.itemsize)
    container.check_arrays({"period_sums": records}, {"period_sums": (np.uint8, shape)})
    stored_entries = np.frombuffer(records.tobytes(), dtype)
    if dtype is PERIOD_SUM_DTYPE:
        return stored_entries
    entries = np.zeros(len(stored_entries), PERIOD_SUM_DTYPE)
    entries[list(dtype.names or ())], entries[list(TOKEN_FIELDS)] = stored_entries, np.nan
    return entries
