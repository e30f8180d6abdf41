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
from fedrouter.numerics.clustering import center_clusters, create_membership_matrix
from fedrouter.policy.builder.bound import compute_excess_shares, compute_pair_limit
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.model.shrinkage import Floats, TreeSolver
from fedrouter.policy.builder.model.similarity import ModelCovariance, Similarity
from fedrouter.policy.builder.screening import MAX_FAULTY_FIRM_COUNT
from fedrouter.policy.builder.settings import PolicySettings, compute_critical_score
from fedrouter.policy.builder.slope_arrays import MIN_FEATURE_EFFECT, quantize_features
from fedrouter.policy.table.reference import compute_center_estimates

_MAX_FEATURE_COUNT, _ITERATION_COUNT = 16, 30
# The ridge penalty of the tags' prediction, in evaluations. It shrinks about as much as the prior of the linear term.
_PREDICTION_PENALTY = 300.0
# Of one source's own effect of a task. Its inverse caps the source's weight.
_SOURCE_VARIANCE = 0.1**2
# Fewer firms could never agree significantly.
_MIN_PART_COUNT = 8
_MIN_DERIVATIVE, _MAX_RESIDUAL = 0.05, 3.5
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
    limit, part_count = (
        compute_pair_limit(len(evidence.firm_ids), settings),
        -(-_MIN_PART_COUNT // len(evidence.firm_ids)),
    )
    for metric, (residuals, precisions) in enumerate(_compute_residuals(table, evidence, cells, points, centroids)):
        # A cell's offset includes what an earlier table has attributed to its tag.
        residuals += purities * cells[TASK_OFFSET_FIELDS[metric]] / cells["count"]
        regression = _TaskRegression(
            cells, firms[centroids], surprises, residuals, precisions, effects.shape[2], part_count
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
    derivatives = np.maximum(odds / (1 + odds) ** 2, _MIN_DERIVATIVE)
    quality_residuals = (cells["quality"] / cells["count"] - odds / (1 + odds)) / derivatives
    # The unit cancels within a source, so output tokens stand for the answer's cost.
    has_tokens, has_net_cost = evidence.has_token_costs[models], ~np.isnan(cells["net_cost"])
    costs = np.select([has_tokens, has_net_cost], [cells["output_tokens"], cells["net_cost"]], cells["cost"])
    expected_costs = cells["count"] * np.where(has_tokens | has_net_cost, output_costs, whole_costs)
    is_paid = (costs > 0) & (expected_costs > 0)
    log_ratios = np.log(np.where(is_paid, costs, 1) / np.where(is_paid, expected_costs, 1))
    cost_residuals = log_ratios - np.nan_to_num(cells["cost_offset"] / cells["count"])
    return [(quality_residuals, counts * derivatives), (cost_residuals, 1.0 * counts * is_paid)]


class _TaskRegression:
    """The normal equations of one metric's effects [T, M]. A source's routed and other cells each have an intercept.

    `agreement_score` is the standard score of the products of different firms' gradients. Noise gives a mean of 0.
    Each firm counts as `part_count` firms there, by a split of its centroids.
    """

    def __init__(
        self, cells: NDArray[Any], firms: NDArray[np.intp], surprises: Floats, residuals: Floats, precisions: Floats,
        model_count: int, part_count: int,
    ) -> None:  # fmt: skip
        task_count = surprises.shape[1]
        # With all sources, and without each model's most influential ones.
        self._grams = np.zeros((2, model_count, task_count, task_count))
        self._moments, agreement, variance = np.zeros(self._grams.shape[:3]), 0.0, 1e-30
        for model in np.unique(cells["model"][precisions > 0]):
            rows = np.flatnonzero((cells["model"] == model) & (precisions > 0))
            sources, weights = np.unique(firms[rows], return_inverse=True)[1], precisions[rows]
            groups = 2 * sources + has_flag(cells[rows], SumFlag.ROUTED)
            values = center_clusters(np.column_stack([residuals[rows], surprises[rows]]), groups, weights)
            responses, covariates = np.clip(values[:, 0], -_MAX_RESIDUAL, _MAX_RESIDUAL), values[:, 1:]
            weights = weights * max(len(rows) - len(np.unique(groups)), 1) / (weights @ responses**2 + 1e-3)
            keys = sources * (task_count + 1) + cells["task"][rows]
            weights /= 1 + _SOURCE_VARIANCE * np.bincount(keys, weights * (covariates**2).sum(axis=1))[keys]
            parts = sources * part_count + cells["centroid"][rows] % part_count
            gradients = (
                create_membership_matrix(parts, (sources.max() + 1) * part_count, weights * responses) @ covariates
            )
            squares = (gradients**2).sum(axis=1)
            agreement += (gradients.sum(axis=0) ** 2).sum() - squares.sum()
            variance += 2 * max(((gradients.T @ gradients) ** 2).sum() - squares @ squares, 1e-6 * squares @ squares)
            influences = (gradients.reshape(-1, part_count, task_count).sum(axis=1) ** 2).sum(axis=1)
            is_trusted = ~np.isin(sources, np.argsort(-influences, kind="stable")[:MAX_FAULTY_FIRM_COUNT])
            for index, weighted in enumerate((covariates.T * weights, covariates.T * (weights * is_trusted))):
                self._grams[index, model], self._moments[index, model] = weighted @ covariates, weighted @ responses
        self.agreement_score = agreement / np.sqrt(variance)

    def fit_effects(self, similarity: Similarity, task_shares: Floats, limit: float) -> Floats:
        """Return the posterior means, less what two sources add to a model beyond a root mean square of `limit`."""
        covariance, effects = ModelCovariance(similarity, 0.03, 0.03, 20.0), np.zeros_like(self._moments.mT)
        for _ in range(_ITERATION_COUNT):
            for index in (1, 0):
                # The tasks are nearly uncorrelated, so damped Jacobi steps converge.
                precisions = np.einsum("mtt->tm", self._grams[index])
                sums = self._moments[index].T - np.einsum("mst,tm->sm", self._grams[index], effects[index])
                solver = TreeSolver([], [covariance.matrix], precisions, similarity)
                posterior = solver.compute_posterior(sums + precisions * effects[index])
                effects[index] += 0.7 * (posterior.means - effects[index])
            covariance.update(posterior.deviations[0])
        gains = effects[0] - effects[1]
        return np.asarray(effects[0] - gains * compute_excess_shares(task_shares @ gains**2, limit))
