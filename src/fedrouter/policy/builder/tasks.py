"""What each task tag adds to a finished table's scores. See journal/task-tags.md.

The table's other terms are fitted without the tags, so a request without one loses nothing. Those terms already hold
what the embedding shows of the task. So a tag counts by how far it differs from the tags that those predict.
"""

from collections.abc import Collection
from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.numerics.clustering import center_clusters
from fedrouter.numerics.grouping import combine_keys, compute_group_means, compute_group_medians, find_first_rows
from fedrouter.policy.builder.bound import compute_pair_limit
from fedrouter.policy.builder.center_estimates import estimate_centroids
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.model.residual_regression import CellKeys, ResidualRegression, linearize_quality
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.model.similarity import Similarity
from fedrouter.policy.builder.settings import PolicySettings, compute_critical_score
from fedrouter.policy.builder.slope_arrays import MIN_FEATURE_EFFECT, quantize_features
from fedrouter.policy.builder.task_offsets import TaskMixes, estimate_task_mixes

_MAX_FEATURE_COUNT = 16
# The ridge penalty of the tags' prediction, in evaluations. It shrinks about as much as the prior of the linear term.
_PREDICTION_PENALTY = 300.0
_CHUNK_ROW_COUNT, _MAX_CELL_COUNT = 16384, 1 << 20
# Gauss-Newton steps. A cell's cost is linear in its tags' factors, and not in their logarithms.
_COST_STEP_COUNT = 5
# A cell's cost counts up to this multiple of its source's median.
_MAX_COST_RATIO = 5.0
# In a model's mix of tags, a source counts with at most this many evaluations.
_MAX_SOURCE_COUNT = 100


class _CostResiduals(NamedTuple):
    """Per cell."""

    ratios: Floats  # Of the cost to that of the usual mix of tags, up to a factor that gives each source a mean of 1.
    sources: NDArray[np.intp]
    answer_shares: Floats  # The share of the latter on which a tag acts.
    counts: Floats  # 0 without a cost.


def add_task_arrays(
    table: TableData, evidence: Evidence, flagged_firms: Collection[str], settings: PolicySettings, executor: Executor
) -> TableData:
    """Return `table` with the effects on quality and on cost that different firms' tags agree on, or else none."""
    cells, task_count = evidence.tagged_cells, len(table.header.tasks)
    cells = cells[~np.isin(evidence.firm_ids, list(flagged_firms))[evidence.firms[cells["centroid"]]]]
    if not len(cells):
        return table
    firm_weights = _compute_firm_weights(evidence)
    tagged_shares = _compute_tagged_shares(evidence, cells, firm_weights)
    model_counts, draws = np.bincount(cells["model"]), np.random.default_rng(settings.seed).random(len(cells))
    cells = cells[draws * model_counts[cells["model"]] < _MAX_CELL_COUNT / np.count_nonzero(model_counts)]
    rows, centroids = np.unique(cells["centroid"], return_inverse=True)
    points, firms, tasks = evidence.centroids[rows], evidence.firms[rows], cells["task"].astype(np.intp) - 1
    center, mean_shares, loadings = _fit_task_shares(
        points, firms, centroids, tasks, cells["count"], task_count, firm_weights
    )
    shares = (mean_shares + (points - center) @ loadings).astype(np.float32)[centroids]
    weights = firm_weights[firms[centroids]]
    mixes = estimate_task_mixes(cells, firms[centroids], weights, shares, mean_shares)
    surprises = mixes.shares - shares

    effects, similarity = np.zeros((task_count, 2, len(table.header.models))), Similarity(table.header.models)
    limit = compute_pair_limit(len(evidence.firm_ids), settings)
    keys = CellKeys(firms[centroids], cells["centroid"], cells["model"], tasks, has_flag(cells, SumFlag.ROUTED))
    quality, costs = _compute_residuals(table, evidence, cells, points, centroids, mixes, executor)

    def fit_effects(covariates: Floats, residuals: Floats, precisions: Floats) -> Floats:
        regression = ResidualRegression(
            keys, covariates, residuals, precisions, effects.shape[2], len(evidence.firm_ids), executor
        )
        if regression.agreement_score <= compute_critical_score():
            return np.zeros_like(effects[:, 0])
        return regression.fit_effects(similarity, mean_shares, limit)

    effects[:, 0] = fit_effects(surprises, *quality)
    for _ in range(_COST_STEP_COUNT):
        effects[:, 1] = fit_effects(*_linearize_costs(costs, shares, mixes.shares, effects[:, 1].T[cells["model"]]))
        if not effects[:, 1].any():
            break
    if not effects.any():
        return table
    flat_effects = effects.reshape(task_count, -1)
    directions, norms, slopes = np.linalg.svd(-loadings @ flat_effects, full_matrices=False)
    min_norm = MIN_FEATURE_EFFECT * np.sqrt(len(directions) * slopes.shape[1])
    kept = slice(min(int(np.count_nonzero(norms > min_norm)), _MAX_FEATURE_COUNT))
    vectors, scales = quantize_features(directions.T[kept])
    # A request without a tag costs the mean of the tags' costs, which is above their geometric mean.
    scores = effects - np.tensordot(mean_shares, effects, 1)
    sample = _normalize_shares(shares[:: len(shares) // _CHUNK_ROW_COUNT + 1])
    scores[:, 1] -= (np.log(sample @ np.exp(scores[:, 1])) - sample @ scores[:, 1]).mean(axis=0)
    quality_levels, cost_factors = _compute_mix_levels(
        cells["model"], mixes, shares, effects, weights * quality[1], weights * costs.counts, costs.sources
    )
    scores -= [tagged_shares * quality_levels, np.log1p(tagged_shares * (cost_factors - 1))]
    arrays = {
        "task_vectors": vectors,
        "task_scores": scores,
        "task_means": vectors @ center,
        "task_slopes": (slopes[kept] * norms[kept, None] / scales).reshape(len(vectors), *effects.shape[1:]),
    }
    return table.replace_arrays(arrays)


def _fit_task_shares(
    points: Floats, firms: NDArray[np.intp], centroids: NDArray[np.intp], tasks: NDArray[np.intp], counts: Floats,
    task_count: int, firm_weights: Floats,
) -> tuple[Floats, Floats, Floats]:  # fmt: skip
    """Return the mean of `points` [N, D], the tasks' shares [T] there, and their slopes [D, T] within firms.

    A cell's tag is that of an arbitrary member, so the cells' tags have the distribution of the queries' tags.
    """
    sums = np.bincount(centroids * task_count + tasks, counts, len(points) * task_count).reshape(-1, task_count)
    weights = sums.sum(axis=1)
    centered = center_clusters(points, firms, weights)
    gram = (centered.T * weights.astype(np.float32)) @ centered + _PREDICTION_PENALTY * np.eye(points.shape[1])
    factors = firm_weights[firms] / (firm_weights[firms] @ weights)
    return factors * weights @ points, factors @ sums, np.linalg.solve(gram, centered.T @ sums)


def _normalize_shares(shares: Floats) -> Floats:
    shares = np.maximum(shares, 1e-6)
    return np.asarray(shares / shares.sum(axis=1, keepdims=True))


def _compute_firm_weights(evidence: Evidence) -> Floats:
    """Return the factor [firm_count] that reduces a firm's uploaded counts to at most the median firm's.

    The table's other terms describe a typical firm, so a large log must not set the mix of tags that they hold.
    """
    totals = np.bincount(evidence.firms[evidence.cell_centroids], evidence.cell_counts, len(evidence.firm_ids))
    max_total = np.median(totals[totals > 0])
    return np.asarray(evidence.credits * max_total / np.maximum(totals, max_total))


def _compute_tagged_shares(evidence: Evidence, tagged_cells: NDArray[Any], firm_weights: Floats) -> Floats:
    """Return the share [M] of each model's evaluations that `tagged_cells` hold."""
    counts = tagged_cells["count"] * firm_weights[evidence.firms[tagged_cells["centroid"]]]
    weights = (firm_weights / evidence.credits)[evidence.firms[evidence.cell_centroids]]
    totals = np.bincount(evidence.cell_models, evidence.cell_counts * weights, evidence.model_count)
    return np.bincount(tagged_cells["model"], counts, evidence.model_count) / np.maximum(totals, 1e-30)


def _compute_mix_levels(
    models: NDArray[Any], mixes: TaskMixes, shares: Floats, effects: Floats, quality_precisions: Floats,
    cost_counts: Floats, sources: NDArray[np.intp],
) -> tuple[Floats, Floats]:  # fmt: skip
    """Return the logits [M] and cost factors [M] that the table's other terms hold for each model's own mix of tags.

    They are the `effects` of the tags in its cells, less those that the cells' offsets have already removed.
    """
    logits = ((mixes.shares - shares) * effects[:, 0].T[models]).sum(axis=1) - mixes.offset_logits
    factors, model_count = np.exp(effects[:, 1].T, dtype=np.float32)[models], effects.shape[2]
    ratios = (mixes.shares * factors).sum(axis=1) / (_normalize_shares(shares) * factors).sum(axis=1)
    logit_sums, precisions = (np.bincount(models, quality_precisions * values, model_count) for values in (logits, 1))
    counts, ratio_sums, offset_sums = (
        np.bincount(sources, cost_counts * values) for values in (1, ratios, mixes.offset_factors)
    )
    # A firm whose answers are far longer than the others' has an effect of its own, so the median source sets a level.
    # The lower median gives the higher cost.
    log_factors = np.log((ratio_sums + 1e-30) / (offset_sums + 1e-30))
    source_models = models[find_first_rows(sources)].astype(np.intp)
    levels = -compute_group_medians(-log_factors, source_models, np.minimum(counts, _MAX_SOURCE_COUNT))
    return logit_sums / (precisions + 1e-30), np.exp(np.pad(levels, (0, model_count - len(levels))))


def _linearize_costs(
    costs: _CostResiduals, shares: Floats, own_shares: Floats, effects: Floats
) -> tuple[Floats, Floats, Floats]:
    """Return the covariates, responses and precisions of the cells' log costs around `effects` [C, T]."""
    factors = np.exp(effects, dtype=np.float32)
    usual_parts, own_parts = (_normalize_shares(values) * factors for values in (shares, own_shares))
    answers = costs.answer_shares * own_parts.sum(axis=1) / usual_parts.sum(axis=1)
    totals = 1 - costs.answer_shares + answers
    covariates = (_normalize_shares(own_parts) - _normalize_shares(usual_parts)) * (answers / totals)[:, None]
    # A source whose tags are all cheap or all expensive has the mean ratio 1 too.
    totals /= np.maximum(compute_group_means(totals, costs.sources, costs.counts + 1e-30), 1e-30)[costs.sources]
    # A mean of logarithms is too low, and more so where a cell's tags differ more.
    return covariates, costs.ratios / totals - 1 + (covariates * effects).sum(axis=1), costs.counts


def _compute_residuals(
    table: TableData, evidence: Evidence, cells: NDArray[Any], points: Floats, centroids: NDArray[np.intp],
    mixes: TaskMixes, executor: Executor,
) -> tuple[tuple[Floats, Floats], _CostResiduals]:  # fmt: skip
    """Return the residuals in logits of quality with their precisions up to a factor, and those of the costs."""
    models, counts = cells["model"].astype(np.intp), cells["count"]
    estimates = estimate_centroids(table, points, executor)
    quality, whole_costs, margins, output_costs = (values[centroids, models].astype(float) for values in estimates[2:])
    counts = counts * (margins < NO_EVIDENCE_MARGIN)
    odds = quality / np.maximum(1 - quality, 1e-3) * np.exp(np.nan_to_num(cells["quality_offset"] / cells["count"]))
    quality = odds / (1 + odds)
    residuals, precisions = linearize_quality(cells["quality"] / cells["count"] - quality, quality, counts)
    # The unit cancels within a source, so output tokens stand for the answer's cost.
    has_tokens, has_net_cost = ~np.isnan(cells["output_tokens"]), ~np.isnan(cells["net_cost"])
    costs = np.select([has_tokens, has_net_cost], [cells["output_tokens"], cells["net_cost"]], cells["cost"])
    has_answers = has_tokens | has_net_cost
    prompt_costs = (whole_costs - output_costs) * ~has_answers
    is_scaled = table.arrays.has_assumed_split[models] > 0
    answer_costs = (
        (output_costs + prompt_costs * is_scaled)
        * np.exp(np.nan_to_num(cells["cost_offset"] / cells["count"]))
        / mixes.offset_factors
    )
    totals = answer_costs + prompt_costs * ~is_scaled
    counts, totals = counts * (costs > 0) * (totals > 0), np.maximum(totals, 1e-30)
    ratios = costs / cells["count"] / totals
    keys = combine_keys((evidence.firms[cells["centroid"]], models, has_tokens, has_net_cost))
    sources = np.unique(keys, return_inverse=True)[1]
    ratios = np.minimum(ratios, _MAX_COST_RATIO * compute_group_medians(ratios, sources, counts)[sources])
    ratios /= np.maximum(compute_group_means(ratios, sources, counts)[sources], 1e-30)
    return (residuals + mixes.offset_logits, precisions), _CostResiduals(
        ratios, sources, answer_costs / totals, 1.0 * counts
    )
