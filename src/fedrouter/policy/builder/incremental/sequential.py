"""Corrects an earlier fit, the prior, with the uploads' later rows, in place of a fit to all uploads.

Routed rows hold only the models that a table chose. Once the varied rows behind that table have left the uploads, a
new fit would lose what is known about all other choices. Each round computes the correction anew, so it holds no row
that has left the uploads. Only a model's changes alter the prior. See journal/sequential-prior.md.
"""

from dataclasses import replace

import numpy as np

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.incremental.contrasts import QUALITY
from fedrouter.policy.builder.incremental.joining import (
    copy_cooperative_rows,
    follow_costs,
    join_tables,
    share_features,
)
from fedrouter.policy.builder.incremental.residuals import (
    TableResiduals,
    find_new_topics,
    find_regions,
    find_topic_mixtures,
)
from fedrouter.policy.builder.regions import Metric
from fedrouter.policy.table.reference import apply_quality_link

# In logits: the error of a prior score beyond its stated deviation.
_DRIFT_VARIANCE = 0.05**2
_MAX_REGION_COUNT = 2048
_PRIOR_NAMES = {f"quality_{name}": f"prior_{name}" for name in ("scores", "margins", "deviations")}


def restore_prior(table: TableData) -> TableData:
    """Return `table` without its correction."""
    arrays = table.arrays.get_mapping()
    has_prior = table.arrays.prior_deviations.any(axis=0)
    restored = {name: np.where(has_prior, arrays[prior], arrays[name]) for name, prior in _PRIOR_NAMES.items()}
    return TableData(table.header, replace(table.arrays, **restored))


def attach_prior(arrays: TableArrays, prior: TableArrays) -> TableArrays:
    return replace(arrays, **{prior_name: getattr(prior, name) for name, prior_name in _PRIOR_NAMES.items()})


def update_scores(residuals: TableResiduals, topic_steps: Array, first_periods: Array) -> tuple[TableArrays, ...]:
    """Return the prior with the changes `topic_steps`, and its posterior given the rows from `first_periods` [M] on."""
    arrays, region_count = residuals.table.arrays, len(residuals.topics.region_topics)
    quality_steps, cost_steps = topic_steps[:, :, residuals.topics.region_topics].transpose(0, 2, 1)
    comparison = residuals.compare_periods(QUALITY, np.arange(region_count))
    spans = (range(start, len(residuals.periods)) for start in first_periods)
    contrasts = [comparison.compare_with_table(model, span)(True) for model, span in enumerate(spans)]
    differences, precisions, _ = np.transpose(contrasts, (1, 2, 0))
    derivatives = QUALITY.compute_derivative(apply_quality_link(arrays.quality_scores[:-1]))
    variances = (arrays.quality_deviations[:-1] / derivatives) ** 2 + _DRIFT_VARIANCE
    gains = variances * precisions / (1 + variances * precisions)

    def append_mean(values: Array) -> Array:
        return np.vstack([values, arrays.region_weights @ values]).astype(np.float32)

    has_token_costs = residuals.evidence.has_token_costs
    prior = replace(
        arrays,
        quality_scores=arrays.quality_scores + append_mean(quality_steps),
        costs=arrays.costs * np.exp(append_mean(cost_steps)),
        input_token_costs=arrays.input_token_costs * np.exp(append_mean(cost_steps)[-1] * ~has_token_costs),
    )
    margin_factors = np.where(arrays.quality_margins < NO_EVIDENCE_MARGIN, append_mean(1 - gains), 1)
    return prior, replace(
        prior,
        quality_scores=prior.quality_scores + append_mean(gains * (differences - quality_steps)),
        quality_deviations=append_mean(derivatives * np.sqrt((1 - gains) * variances)),
        quality_margins=arrays.quality_margins * margin_factors,
    )


def add_new_estimates(
    arrays: TableArrays, is_kept: Array, fit: TableData, is_adopted: Array, metric: Metric
) -> TableArrays:
    """Return the `is_kept` regions of `arrays`, with the costs, the new topics and the `is_adopted` models of `fit`."""
    is_trusted = np.array([model.name not in fit.header.provisional_models for model in fit.header.models])
    arrays = follow_costs(arrays, fit.arrays, is_trusted)
    token_costs = np.where(is_adopted, fit.arrays.input_token_costs, arrays.input_token_costs)
    costs = fit.arrays.compute_typical_costs() - np.outer(fit.arrays.typical_input_tokens, token_costs)
    fitted = replace(fit.arrays, costs=np.maximum(costs, 0), input_token_costs=token_costs)
    arrays, fitted = share_features(arrays, fitted, is_adopted)
    centers = fitted.region_centers.astype(np.float32)
    regions = find_regions(arrays, centers)
    # A region for a mixture would take the next round's centroids from its topics' regions, which are then dropped.
    is_added = find_new_topics(arrays, centers, regions) & ~find_topic_mixtures(arrays, centers, regions)
    is_added |= ~is_kept[regions]
    is_added &= is_kept.sum() + is_added.cumsum() <= _MAX_REGION_COUNT
    joined = join_tables(fitted, arrays, is_added, is_kept, is_adopted, metric)
    copy_cooperative_rows(arrays, joined, ~is_adopted)
    if not fitted.has_measured_lengths():
        # An assumed length follows the costs of `fitted`, so it would alter the copied ones.
        joined.typical_input_tokens[-1] = arrays.typical_input_tokens[-1]
    return joined
