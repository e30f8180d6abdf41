"""What each task tag adds to a finished table's scores. See journal/task-tags.md.

The table's other terms are fitted without the tags, so a request without one loses nothing. Those terms already hold
what the embedding shows of the task. So a tag counts by how far it differs from the tags that those predict.
"""

from collections.abc import Collection
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.period_sums import TASK_OFFSET_FIELDS, SumFlag, has_flag
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.numerics.clustering import center_clusters
from fedrouter.policy.builder.bound import compute_pair_limit
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.model.residual_regression import CellKeys, ResidualRegression, linearize_quality
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.model.similarity import Similarity
from fedrouter.policy.builder.settings import PolicySettings, compute_critical_score
from fedrouter.policy.builder.slope_arrays import MIN_FEATURE_EFFECT, quantize_features
from fedrouter.policy.table.reference import compute_center_estimates

_MAX_FEATURE_COUNT = 16
# The ridge penalty of the tags' prediction, in evaluations. It shrinks about as much as the prior of the linear term.
_PREDICTION_PENALTY = 300.0
_CHUNK_ROW_COUNT, _MAX_CELL_COUNT = 16384, 1 << 20


def add_task_arrays(
    table: TableData, evidence: Evidence, flagged_firms: Collection[str], settings: PolicySettings
) -> TableData:
    """Return `table` with the effects on quality and on cost that different firms' tags agree on, or else none."""
    cells, task_count = evidence.tagged_cells, len(table.header.tasks)
    cells = cells[~np.isin(evidence.firm_ids, list(flagged_firms))[evidence.firms[cells["centroid"]]]]
    if not len(cells):
        return table
    model_counts, draws = np.bincount(cells["model"]), np.random.default_rng(settings.seed).random(len(cells))
    cells = cells[draws * model_counts[cells["model"]] < _MAX_CELL_COUNT / np.count_nonzero(model_counts)]
    rows, centroids = np.unique(cells["centroid"], return_inverse=True)
    points, firms, tasks = evidence.centroids[rows], evidence.firms[rows], cells["task"].astype(np.intp) - 1
    center, mean_shares, loadings = _fit_task_shares(points, firms, centroids, tasks, cells["count"], task_count)
    shares = (mean_shares + (points - center) @ loadings).astype(np.float32)[centroids]
    # The members without the cell's tag have the other tags in their usual proportions.
    own_shares = np.clip(shares[np.arange(len(cells)), tasks], 0, 0.9)
    purities = (cells["task_count"] / cells["count"] - own_shares) / (1 - own_shares)
    surprises = (np.eye(task_count, dtype=np.float32)[tasks] - shares) * purities[:, None].astype(np.float32)

    effects, similarity = np.zeros((task_count, 2, len(table.header.models))), Similarity(table.header.models)
    limit = compute_pair_limit(len(evidence.firm_ids), settings)
    keys = CellKeys(firms[centroids], cells["centroid"], cells["model"], tasks, has_flag(cells, SumFlag.ROUTED))
    for metric, (residuals, precisions) in enumerate(_compute_residuals(table, evidence, cells, points, centroids)):
        # A cell's offset includes what an earlier table has attributed to its tag.
        residuals += purities * cells[TASK_OFFSET_FIELDS[metric]] / cells["count"]
        regression = ResidualRegression(
            keys, surprises, residuals, precisions, effects.shape[2], len(evidence.firm_ids)
        )
        if regression.agreement_score > compute_critical_score():
            effects[:, metric] = regression.fit_effects(similarity, mean_shares, limit)
    if not effects.any():
        return table
    flat_effects = effects.reshape(task_count, -1)
    directions, norms, slopes = np.linalg.svd(-loadings @ flat_effects, full_matrices=False)
    min_norm = MIN_FEATURE_EFFECT * np.sqrt(len(directions) * slopes.shape[1])
    kept = slice(min(int(np.count_nonzero(norms > min_norm)), _MAX_FEATURE_COUNT))
    vectors, scales = quantize_features(directions.T[kept])
    arrays = {
        "task_vectors": vectors,
        "task_scores": effects - np.tensordot(mean_shares, effects, 1),
        "task_means": vectors @ center,
        "task_slopes": (slopes[kept] * norms[kept, None] / scales).reshape(len(vectors), *effects.shape[1:]),
    }
    return table.replace_arrays(arrays)


def _fit_task_shares(
    points: Floats, firms: NDArray[np.intp], centroids: NDArray[np.intp], tasks: NDArray[np.intp], counts: Floats,
    task_count: int,
) -> tuple[Floats, Floats, Floats]:  # fmt: skip
    """Return the mean of `points` [N, D], the tasks' shares [T] there, and their slopes [D, T] within firms.

    A cell's tag is that of an arbitrary member, so the cells' tags have the distribution of the queries' tags.
    """
    sums = np.bincount(centroids * task_count + tasks, counts, len(points) * task_count).reshape(-1, task_count)
    weights = sums.sum(axis=1)
    centered = center_clusters(points, firms, weights)
    gram = (centered.T * weights.astype(np.float32)) @ centered + _PREDICTION_PENALTY * np.eye(points.shape[1])
    return weights @ points / weights.sum(), sums.sum(axis=0) / weights.sum(), np.linalg.solve(gram, centered.T @ sums)


def _compute_residuals(
    table: TableData, evidence: Evidence, cells: NDArray[Any], points: Floats, centroids: NDArray[np.intp]
) -> list[tuple[Floats, Floats]]:
    """Return the cells' residuals and their precisions up to a factor, in logits of quality and in log cost."""
    models, counts, predictions = cells["model"].astype(np.intp), cells["count"], np.empty((4, len(cells)))
    for start in range(0, len(points), _CHUNK_ROW_COUNT):
        estimates = compute_center_estimates(table, points[start : start + _CHUNK_ROW_COUNT].astype(np.float32))
        rows = np.flatnonzero((centroids >= start) & (centroids < start + _CHUNK_ROW_COUNT))
        predictions[:, rows] = [values[centroids[rows] - start, models[rows]] for values in estimates[2:]]
    quality, whole_costs, margins, output_costs = predictions
    counts = counts * (margins < NO_EVIDENCE_MARGIN)
    odds = quality / np.maximum(1 - quality, 1e-3) * np.exp(np.nan_to_num(cells["quality_offset"] / cells["count"]))
    quality = odds / (1 + odds)
    quality_residuals = linearize_quality(cells["quality"] / cells["count"] - quality, quality, counts)
    # The unit cancels within a source, so output tokens stand for the answer's cost.
    has_tokens, has_net_cost = evidence.has_token_costs[models], ~np.isnan(cells["net_cost"])
    costs = np.select([has_tokens, has_net_cost], [cells["output_tokens"], cells["net_cost"]], cells["cost"])
    expected_costs = cells["count"] * np.where(has_tokens | has_net_cost, output_costs, whole_costs)
    is_paid = (costs > 0) & (expected_costs > 0)
    log_ratios = np.log(np.where(is_paid, costs, 1) / np.where(is_paid, expected_costs, 1))
    cost_residuals = log_ratios - np.nan_to_num(cells["cost_offset"] / cells["count"])
    return [quality_residuals, (cost_residuals, 1.0 * counts * is_paid)]
