"""Which of a firm's grades still count after the table has reported a change in their model's quality."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.policy.table.blend.predictions import Predictions
from fedrouter.policy.table.blend.rows import RowDetails

# A mean error is shrunk toward 0 as if this many further rows agreed with the table.
_PRIOR_ROW_COUNT = 20


def find_valid_grades(table: TableData, rows: Predictions, details: RowDetails) -> NDArray[np.bool_]:
    """Return the rows that follow every change of their model, and the earlier ones that no change explains.

    A table does not say in which topics a model changed. But a loss can only make earlier rows look better than later
    ones, and a gain only worse. If they differ the other way, they show a preference, and at most understate it.
    """
    indices = {model.name: index for index, model in enumerate(table.header.models)}
    min_versions, (has_loss, has_gain) = np.zeros(len(indices), np.uint64), np.zeros((2, len(indices)), np.bool_)
    for change in table.header.model_changes:
        if change.metric == "quality" and (index := indices.get(change.model)) is not None:
            min_versions[index] = max(int(min_versions[index]), change.since_version)
            (has_loss if change.size < 0 else has_gain)[index] = True
    # A version is the time of its publication, so it also dates a row that no table routed.
    row_versions = np.where(details.table_versions > 0, details.table_versions, details.times_ms)
    if (is_current := row_versions >= min_versions[rows.models]).all():
        return np.asarray(is_current)
    errors, sources = rows.observed_quality - rows.predicted_quality, (details.table_versions > 0).astype(np.intp)
    errors = errors - _compute_means(sources, errors, ~(has_loss | has_gain)[rows.models], 2)[sources]
    earlier, later = (_compute_means(rows.models, errors, mask, len(indices)) for mask in (~is_current, is_current))
    is_explained = np.where(earlier >= later, has_loss, has_gain)
    return np.asarray(is_current | ~is_explained[rows.models])


def _compute_means(groups: Array, values: Floats, is_used: Array, group_count: int) -> Floats:
    counts = np.bincount(groups[is_used], minlength=group_count)
    return np.asarray(np.bincount(groups[is_used], values[is_used], group_count) / (counts + _PRIOR_ROW_COUNT))
