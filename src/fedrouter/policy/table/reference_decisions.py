"""Whole decision records in plain NumPy. They specify the kernels' output, and replace it while the kernels compile."""

import numpy as np

from fedrouter.formats.table import EXTENDED_FORMAT_VERSION, TableData
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.policy.decision import NO_QUALITY_LOSS_LIMIT
from fedrouter.policy.table import exploration, kernels, reference


def decide_rows(table: TableData, embeddings: Array, parameters: Array) -> tuple[Array, Array, reference.Estimates]:
    """Return the quantized queries, DECISION_DTYPE records and estimates. `parameters` has 1 record or one per row."""
    row_count, model_count = len(embeddings), len(table.header.models)
    parameters, decisions = np.broadcast_to(parameters, row_count), np.zeros(row_count, kernels.DECISION_DTYPE)
    is_finite, ignores_embedding = np.all(np.isfinite(embeddings), axis=1), parameters["ignores_embedding"] != 0
    is_valid: Array = is_finite & embeddings.any(axis=1)
    embeddings = np.where(is_valid[:, None], embeddings, np.float32(1))
    queries = reference.quantize_embeddings(embeddings).astype(np.int64) * is_valid[:, None] + QUERY_ZERO_POINT
    estimates = reference.compute_estimates(
        table, embeddings, parameters["input_tokens"], ignores_embedding, parameters["cached_tokens"],
        task_numbers=parameters["task"],
    )  # fmt: skip
    is_valid |= ignores_embedding

    is_allowed = kernels.unpack_masks(parameters, model_count)
    limits = (parameters[name][:, None] for name in ("min_quality", "max_cost", "input_tokens"))
    is_eligible, is_candidate = reference.find_candidates(table, estimates, is_allowed & is_valid[:, None], *limits)
    utility = estimates.quality - parameters["cost_weight"][:, None] * estimates.cost
    quality = estimates.quality.astype(np.float64)
    lower_quality = quality - estimates.margins
    thresholds = _compute_thresholds(parameters, np.where(is_candidate, lower_quality, -np.inf), estimates.output_cost)
    beyond_bounds = kernels.BEYOND_LOSS_LIMIT_BOUND * (2 - lower_quality)
    bounds = np.where(lower_quality < thresholds, beyond_bounds, utility - estimates.margins)
    bounds = np.where(is_candidate, bounds, -np.inf)
    best_models, rows = bounds.argmax(axis=1), np.arange(row_count)
    bonuses = exploration.compute_bonuses(table)[np.where(estimates.is_unfamiliar, -1, estimates.regions)]
    factors = quality * (1 - quality) if table.header.format_version >= EXTENDED_FORMAT_VERSION else 1
    may_explore = is_eligible & (quality + bonuses * factors >= thresholds)
    models = np.where(may_explore, utility + bonuses * factors, -np.inf).argmax(axis=1)
    is_explored = (parameters["explore"] != 0) & (models != best_models)
    bounds[rows[is_explored], models[is_explored]] = np.inf

    bounds = np.pad(bounds, ((0, 0), (0, kernels.RANKING_LENGTH)), constant_values=-np.inf)
    order = np.argsort(-bounds, axis=1, kind="stable")[:, : kernels.RANKING_LENGTH]
    ranking = np.where(np.take_along_axis(bounds, order, axis=1) > -np.inf, order, kernels.NO_MODEL)
    has_model = is_eligible.any(axis=1)
    decisions["status"] = np.select(
        [has_model, is_valid, is_finite],
        [kernels.STATUS_OK, kernels.STATUS_NO_ELIGIBLE_MODEL, kernels.STATUS_ZERO_VECTOR],
        kernels.STATUS_NOT_FINITE,
    )
    is_unfamiliar = is_valid & estimates.is_unfamiliar
    decisions["flags"] = kernels.FLAG_UNFAMILIAR * is_unfamiliar + kernels.FLAG_EXPLORED * is_explored
    decisions["region"] = estimates.regions * (is_valid & ~ignores_embedding)
    decisions["ranking"] = is_valid * (ranking << kernels.RANK_BITS * np.arange(kernels.RANKING_LENGTH)).sum(axis=1)
    decisions["quality"] = has_model * estimates.quality[rows, order[:, 0]]
    decisions["cost"] = has_model * estimates.cost[rows, order[:, 0]]
    return queries.astype(np.uint8), decisions, estimates


def _compute_thresholds(parameters: Array, lower_quality: Array, output_cost: Array) -> Array:
    """Return [n, 1]: the lowest quality less margin within the loss limit. `lower_quality` is -inf for no candidate."""
    has_length_limit = (parameters["input_tokens"] > 0) & (parameters["max_length_loss"] < NO_QUALITY_LOSS_LIMIT)
    max_losses = np.where(has_length_limit, parameters["max_length_loss"], parameters["max_quality_loss"])[:, None]
    cost_weights = np.where(has_length_limit, parameters["cost_weight"], 0)[:, None]
    return reference.compute_loss_thresholds(lower_quality, cost_weights * output_cost, max_losses)
