"""Which of a firm's grades still count after the table has reported a change in their model's quality."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.policy.table.blend.predictions import Predictions
from fedrouter.policy.table.blend.rows import RowDetails

# A mean error is shrunk toward 0 as if this many further rows agreed with the table.
_PRIOR_ROW_COUNT = 20


def find_current_grades(table: TableData, rows: Predictions, details: RowDetails) -> NDArray[np.bool_]:
    """Return the rows that follow every change in their model's quality. Only they say how it varies by topic."""
    min_versions = {model.name: 0 for model in table.header.models}
    for change in table.header.model_changes:
        if change.metric == "quality" and change.model in min_versions:
            min_versions[change.model] = max(min_versions[change.model], change.since_version)
    # A version is the time of its publication, so it also dates a row that no table routed.
    row_versions = np.where(details.table_versions > 0, details.table_versions, details.times_ms)
    return np.asarray(row_versions >= np.fromiter(min_versions.values(), np.uint64)[rows.models])


def find_valid_grades(table: TableData, rows: Predictions, details: RowDetails) -> NDArray[np.bool_]:
    """Return the rows that follow every change of their model, and the earlier ones that no change explains.

    A table does not say in which topics a model changed. But a loss can only make earlier rows look better than later
    ones, and a gain only worse. If they differ the other way, their mean shows a preference, and understates it.
    """
    if (is_current := find_current_grades(table, rows, details)).all():
        return is_current
    indices = {model.name: index for index, model in enumerate(table.header.models)}
    has_loss, has_gain = np.zeros((2, len(indices)), np.bool_)
    for change in table.header.model_changes:
        if change.metric == "quality" and change.model in indices:
            (has_loss if change.size < 0 else has_gain)[indices[change.model]] = True
    errors, sources = rows.observed_quality - rows.predicted_quality, (details.table_versions > 0).astype(np.intp)
    errors = errors - _compute_means(sources, errors, ~(has_loss | has_gain)[rows.models], 2)[sources]
    earlier, later = (_compute_means(rows.models, errors, mask, len(indices)) for mask in (~is_current, is_current))
    is_explained = np.where(earlier >= later, has_loss, has_gain)
    return np.asarray(is_current | ~is_explained[rows.models])


def _compute_means(groups: Array, values: Floats, is_used: Array, group_count: int) -> Floats:
    counts = np.bincount(groups[is_used], minlength=group_count)
    return np.asarray(np.bincount(groups[is_used], values[is_used], group_count) / (counts + _PRIOR_ROW_COUNT))
