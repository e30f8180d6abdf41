"""Updates the previous table with one round's new evidence, in place of a fit to all uploads.

Routed rows hold only the models that a table chose. Once the varied rows behind that table have left the uploads, a
new fit would lose what is known about all other choices. See journal/expiring-logs.md.
"""

from dataclasses import replace

import numpy as np

from fedrouter.formats.table import ARRAY_SPECS, NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.assembly import quantize_regions
from fedrouter.policy.builder.carry_over import estimate_at_centers
from fedrouter.policy.builder.contrasts import QUALITY
from fedrouter.policy.builder.regions import Metric
from fedrouter.policy.builder.residuals import TableResiduals, find_new_topics
from fedrouter.policy.table.reference import apply_quality_link

# The variance that a score gains in each round, so that old evidence slowly loses its weight.
_DRIFT_VARIANCE = 0.02**2
_MAX_REGION_COUNT = 2048


def update_scores(residuals: TableResiduals, topic_steps: Array, first_period: int, token_costs: Array) -> TableArrays:
    """Add the changes `topic_steps` to the previous table, then apply a Kalman update from `first_period` on."""
    arrays, region_count = residuals.table.arrays, len(residuals.topics.region_topics)
    quality_steps, cost_steps = topic_steps[:, :, residuals.topics.region_topics].transpose(0, 2, 1)
    comparison = residuals.compare_periods(QUALITY, np.arange(region_count))
    periods, models = range(first_period, len(residuals.periods)), range(arrays.costs.shape[1])
    contrasts = [comparison.compare_with_table(model, periods).trimmed for model in models]
    differences, precisions, _ = np.transpose(contrasts, (1, 2, 0))
    derivatives = QUALITY.compute_derivative(apply_quality_link(arrays.quality_scores[:-1]))
    variances = (arrays.quality_deviations[:-1] / derivatives) ** 2 + _DRIFT_VARIANCE
    gains = variances * precisions / (1 + variances * precisions)

    def append_mean(values: Array) -> Array:
        return np.vstack([values, arrays.region_weights @ values]).astype(np.float32)

    costs = arrays.compute_typical_costs() * np.exp(append_mean(cost_steps))
    margin_factors = np.where(arrays.quality_margins < NO_EVIDENCE_MARGIN, append_mean(1 - gains), 1)
    return replace(
        arrays,
        quality_scores=arrays.quality_scores + append_mean(quality_steps + gains * (differences - quality_steps)),
        quality_deviations=append_mean(derivatives * np.sqrt((1 - gains) * variances)),
        quality_margins=arrays.quality_margins * margin_factors,
        costs=np.maximum(costs - arrays.typical_input_tokens[:, None] * token_costs, 0),
        input_token_costs=token_costs,
    )


def adopt_models(arrays: TableArrays, fitted: TableArrays, is_adopted: Array) -> TableArrays:
    """Return `arrays` with the estimates of this round's `fitted` table for the models that `is_adopted` selects."""
    centers = arrays.region_centers.astype(np.float32)
    regions = _find_regions(fitted, centers)
    adopted = {
        name: np.vstack([rows, getattr(fitted, name)[-1:]])
        for name, rows in estimate_at_centers(fitted, centers, regions).items()
    }
    # Each slope group gets the mean of its regions' fitted slopes, expressed in its own features by least squares.
    shares = np.zeros((len(arrays.quality_slopes), len(fitted.quality_slopes)))
    np.add.at(shares, (arrays.slope_groups[:-1], fitted.slope_groups[regions]), 1)
    shares /= np.maximum(shares.sum(axis=1, keepdims=True), 1)
    projection = fitted.feature_vectors @ np.linalg.pinv(arrays.feature_vectors.astype(np.float32))
    for name in ("quality_slopes", "cost_slopes"):
        adopted[name] = projection.T @ np.tensordot(shares, getattr(fitted, name), 1)
    adopted["input_token_costs"] = fitted.input_token_costs
    kept = arrays.get_mapping()
    return replace(
        arrays, **{name: np.where(is_adopted, adopted[name], kept[name]).astype(kept[name].dtype) for name in adopted}
    )


def add_new_regions(table: TableData, fitted: TableArrays, metric: Metric) -> TableArrays:
    """Return the arrays of `table` with the regions of `fitted` that lie in new topics."""
    arrays, fitted_centers = table.arrays, fitted.region_centers.astype(np.float32)
    nearest, region_count = _find_regions(arrays, fitted_centers), len(arrays.region_ages)
    added = np.flatnonzero(find_new_topics(table, fitted_centers, nearest))[: max(_MAX_REGION_COUNT - region_count, 0)]
    if not len(added):
        return arrays
    rows = {name: getattr(fitted, name)[added] for name, spec in ARRAY_SPECS.items() if spec.axes[0] in ("K", "K+1")}
    rows["slope_groups"] = arrays.slope_groups[nearest[added]]
    rows["feature_means"] = fitted_centers[added] @ arrays.feature_vectors.T
    joined = {name: np.insert(getattr(arrays, name), region_count, values, axis=0) for name, values in rows.items()}
    joined["region_weights"] /= joined["region_weights"].sum()
    centers = joined["region_centers"].astype(np.float32)
    joined["region_vectors"], joined["min_region_scores"] = quantize_regions(centers, metric)
    return replace(arrays, **joined)


def _find_regions(arrays: TableArrays, centers: Array) -> Array:
    return np.asarray((centers @ arrays.region_vectors.T.astype(np.float32)).argmax(axis=1))
