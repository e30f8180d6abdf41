"""A table's predictions for the rows of a blend."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import TableData
from fedrouter.formats.tasks import find_task_numbers
from fedrouter.numerics.arrays import Floats
from fedrouter.policy.table.blend.rows import Blend, RowDetails
from fedrouter.policy.table.projections import create_projector
from fedrouter.policy.table.reference import Estimates, compute_estimates

_CHUNK_ROW_COUNT = 4096


class Predictions(NamedTuple):
    """One entry for each row of a blend whose model is in the table's pool."""

    blend_rows: NDArray[np.intp]
    table_rows: NDArray[np.intp]  # Into the [K + 1, ...] arrays.
    models: NDArray[np.intp]  # Into the table's pool.
    predicted_quality: Floats
    predicted_costs: Floats  # At the typical length and the latest prices.
    predicted_output_costs: Floats
    observed_quality: Floats
    observed_costs: Floats

    def select_rows(self, selection: NDArray[np.bool_]) -> "Predictions":
        return Predictions._make(np.asarray(column)[selection] for column in self)


def predict_rows(table: TableData, blend: Blend) -> Predictions:
    indices = {model.name: index for index, model in enumerate(table.header.models)}
    models = np.array([indices.get(name, -1) for name in blend.header.models], np.intp)[blend.model_indices]
    rows = np.flatnonzero(models >= 0)
    chunks = np.array_split(rows, len(rows) // _CHUNK_ROW_COUNT + 1)
    tasks = find_task_numbers(blend.get_details().task_hashes, table.header.tasks)
    project = create_projector(table.arrays)
    parts = (
        compute_estimates(table, blend.queries[chunk], models=models[chunk], task_numbers=tasks[chunk], project=project)
        for chunk in chunks
    )
    estimates = Estimates(*(np.concatenate(column).ravel() for column in zip(*parts, strict=True)))
    table_rows = np.where(estimates.is_unfamiliar, len(table.arrays.region_vectors), estimates.regions)
    values = estimates.quality, estimates.cost, estimates.output_cost, blend.quality[rows], blend.costs[rows]
    return Predictions(rows, table_rows, models[rows], *np.array(values, np.float64))


def find_current_rows(table: TableData, metric: str, rows: Predictions, details: RowDetails) -> NDArray[np.bool_]:
    """Return whether each row is known to follow every change in its model's `metric` that the table reports."""
    min_versions = {model.name: 0 for model in table.header.models}
    for change in table.header.model_changes:
        if change.metric == metric and change.model in min_versions:
            min_versions[change.model] = max(min_versions[change.model], change.since_version)
    return details.table_versions >= np.fromiter(min_versions.values(), np.uint64)[rows.models]
