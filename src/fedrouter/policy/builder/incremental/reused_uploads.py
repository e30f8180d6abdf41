"""Moves absent firms' earlier uploads to a model's present level, if no periods show the change.

See journal/latest-uploads.md.
"""

from concurrent.futures import Executor
from dataclasses import replace
from typing import Any

import numpy as np

from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.incremental.contrasts import COST, QUALITY, Metric
from fedrouter.policy.builder.incremental.residuals import TableResiduals

_MIN_FRESH_FIRM_COUNT, _MIN_STANDARD_SCORE = 5, 5.0
# In logits or log cost. A smaller difference can be the table's own error in the absent firms' topics.
_MIN_STEP = 0.2
_DEVIATIONS_PER_MEDIAN_DEVIATION = 1.48
_compute_medians: Any = np.ma.median


def shift_reused_uploads(evidence: Evidence, table: TableData, executor: Executor) -> Evidence:
    residuals = TableResiduals(evidence, table, False, executor)
    is_reused = evidence.is_reused[evidence.firms[evidence.cell_centroids]]
    quality_steps, cost_steps = (_measure_steps(residuals, metric)[evidence.cell_models] for metric in (QUALITY, COST))
    return replace(
        evidence,
        cell_quality_offsets=evidence.cell_quality_offsets - quality_steps * is_reused,
        cell_costs=evidence.cell_costs * np.exp(cost_steps * is_reused),
    )


def _measure_steps(residuals: TableResiduals, metric: Metric) -> Array:
    """Return by how much [M] the fresh uploads exceed the table more than the reused ones do, or 0."""
    is_reused, model_count = residuals.evidence.is_reused, residuals.evidence.model_count
    rows = residuals.list_observations(metric, residuals.topics.region_topics)
    rows = rows.select_rows((rows.observed * rows.predicted > 0) | (metric is QUALITY))
    # The table shrinks a thin topic toward the others, so its sources differ from it without any change.
    weights, table_variances = rows.counts * is_reused[rows.firms], residuals.topics.variances[rows.topics, rows.models]
    sums, totals = (np.bincount(rows.models, weights * values, model_count) for values in (table_variances, 1))
    table_variances = sums / np.maximum(totals, 1e-9) * (metric is QUALITY)
    rows, (levels, variances) = (
        rows.merge_rows(rows.firms, rows.models),
        np.ma.masked_array(np.zeros((2, len(is_reused), model_count)), True),
    )
    levels[rows.firms, rows.models] = metric.link(rows.observed) - metric.link(rows.predicted)
    variances[rows.firms, rows.models] = 1 / (rows.counts * metric.compute_information(rows.predicted))
    levels -= _compute_medians(levels[~is_reused], axis=0)
    # A firm's grader and its lengths move all of its models alike.
    levels -= _compute_medians(levels, axis=1, keepdims=True)
    spreads = _DEVIATIONS_PER_MEDIAN_DEVIATION * _compute_medians(np.ma.abs(levels[~is_reused]), axis=0)
    steps, precisions = (
        -_compute_medians(levels[is_reused], axis=0),
        (1 / (variances + spreads**2))[is_reused].sum(axis=0),
    )
    is_clear = np.ma.abs(steps) > np.ma.maximum(
        _MIN_STANDARD_SCORE * np.ma.sqrt(1 / precisions + table_variances), _MIN_STEP
    )
    return np.asarray(np.ma.filled(steps * is_clear * (levels[~is_reused].count(axis=0) >= _MIN_FRESH_FIRM_COUNT), 0))
