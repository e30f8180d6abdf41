"""A table's estimates at all centroids of a round."""

from concurrent.futures import Executor

import numpy as np

from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import run_on_chunks
from fedrouter.policy.table.reference import Estimates, estimate_located_centers, locate_centers

# The second step makes several calls per slope group. On smaller chunks, the threads would mostly wait for the GIL.
_CHUNK_ROW_COUNT = 32768


def estimate_centroids(table: TableData, centroids: Array, executor: Executor) -> Estimates:
    """Return the result of `compute_center_estimates` for at least one centroid."""

    def estimate_rows(rows: slice) -> Estimates:
        points = centroids[rows]
        parts = run_on_chunks(lambda chunk: locate_centers(table.arrays, points[chunk]), len(points), executor)
        return estimate_located_centers(table, *map(np.concatenate, zip(*parts, strict=True)))

    parts = run_on_chunks(estimate_rows, len(centroids), executor, _CHUNK_ROW_COUNT)
    return Estimates(*map(np.concatenate, zip(*parts, strict=True)))
