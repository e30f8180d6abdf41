"""The shared table against the firm's own router and its best single model, on held-out rows."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.client.evaluation import local_router
from fedrouter.client.evaluation.estimator import (
    Estimate,
    OutcomeEstimator,
    compute_cluster_shares,
    estimate_propensities,
)
from fedrouter.client.evaluation.sampling import Rows, RowSampler, read_rows
from fedrouter.client.evaluation.shrinkage import Floats
from fedrouter.client.log_source import LogBatch, LogSource
from fedrouter.errors import InvalidLogError, NoEligibleModelError
from fedrouter.formats.table import TableData
from fedrouter.numerics.clustering import assign_clusters, fit_clusters
from fedrouter.policy.table.reference import Estimates
from fedrouter.policy.table.routing_table import check_parameters

ROUTER_NAMES = ("shared_table", "own_router", "best_single_model")
FRONTIER_COST_WEIGHTS = (0.0, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 3000.0)
MIN_ROW_COUNT = 400
MIN_LATER_ROW_COUNT = 2000
_MAX_SAMPLE_VALUE_COUNT = 100_000_000
_MAX_VALIDATION_ROW_COUNT = 20_000
_MIN_MODEL_ROW_COUNT = 10
_MIN_KNOWN_LENGTH_SHARE = 0.5
_CHUNK_ROW_COUNT = 20_000


class RouterResult(msgspec.Struct, frozen=True):
    """Means per query. `shared_table_gain` is the shared table's utility minus this router's, on the same rows."""

    router: str
    cost_weight: float
    quality: Estimate
    cost: Estimate
    utility: Estimate
    shared_table_gain: Estimate
    unmeasurable_share: float


class EvaluationReport(msgspec.Struct, frozen=True, kw_only=True):
    """All routers choose among `measured_models`. `untried_share` of the table's free decisions go to other models."""

    table_version: int
    row_count: int
    held_out_row_count: int
    held_out_rows: Literal["later_than_table", "random"]
    measured_models: list[str]
    best_single_model: str
    untried_share: float
    predicted_gain_from_untried_models: float
    results: list[RouterResult]
    frontier: list[RouterResult]


@dataclass(frozen=True, repr=False)
class HeldOutData:
    """Held-out rows with every router's estimates. `models` are the m tried models, as indices into the pool."""

    table: TableData
    row_count: int
    rows: Rows
    is_later_than_table: bool
    models: NDArray[np.intp]
    table_estimates: Estimates
    estimator: OutcomeEstimator
    own_estimates: Floats  # [2, n, m]; quality and cost.

    def choose_models(self, cost_weight: float, allowed_models: Collection[str] | None) -> list[NDArray[np.int64]]:
        """Return each router's choices [n] as indices into `models`."""
        names = self.get_measured_models(allowed_models)
        is_allowed = [self.table.header.models[index].name in names for index in self.models]
        utility = np.where(is_allowed, self.own_estimates[0] - cost_weight * self.own_estimates[1], -np.inf)
        shared_choices = np.searchsorted(
            self.models, self.rows.choose_models(self.table, self.table_estimates, cost_weight, names)
        )
        return [shared_choices, utility.argmax(axis=1), np.full(len(utility), utility.mean(axis=0).argmax())]

    def get_measured_models(self, allowed_models: Collection[str] | None) -> list[str]:
        tried_names = [self.table.header.models[index].name for index in self.models]
        names = [name for name in tried_names if allowed_models is None or name in allowed_models]
        if not names:
            raise NoEligibleModelError(f"allowed_models has none of the log's models {tried_names}")
        return names


def hold_out_rows(source: LogSource, table: TableData) -> HeldOutData:
    """Read the log twice: to sample the held-out rows, then to fit the firm's own router to all the others."""
    read_log = partial(read_rows, source, table.header.models, table.header.embedding_space)
    sample_size = min(_MAX_SAMPLE_VALUE_COUNT // table.header.embedding_space.dimension, 400_000)
    earlier_sampler, later_sampler, row_count = RowSampler(sample_size), RowSampler(sample_size // 4), 0
    for rows in read_log():
        # A version is no earlier than the time of publication, so the table cannot have seen a later row.
        is_later = rows.timestamps_ms > table.header.version
        earlier_sampler.add_rows(rows.select(~is_later))
        later_sampler.add_rows(rows.select(is_later))
        row_count += len(rows)
    sample, held_out = earlier_sampler.get_rows(), later_sampler.get_rows()
    is_later_than_table = len(held_out) >= MIN_LATER_ROW_COUNT and len(sample) >= MIN_ROW_COUNT
    if not is_later_than_table:
        earlier_sampler.add_rows(held_out)
        sample = earlier_sampler.get_rows()
        held_out, sample = sample.select(sample.keys % 4 == 0), sample.select(sample.keys % 4 != 0)
    validation = sample.select(np.flatnonzero((sample.keys >> 2) % 10 == 0)[:_MAX_VALIDATION_ROW_COUNT])
    models = np.flatnonzero(np.bincount(sample.model_indices) >= _MIN_MODEL_ROW_COUNT)
    held_out, validation = (rows.select(np.isin(rows.model_indices, models)) for rows in (held_out, validation))
    if row_count < MIN_ROW_COUNT or len(np.unique(held_out.keys)) < 20 or not len(validation):
        raise InvalidLogError(f"the log has row_count={row_count} usable rows, expected {MIN_ROW_COUNT} distinct ones")
    cluster_count = int(
        np.clip(len(sample) // local_router.MIN_ROWS_PER_CLUSTER, 1, local_router.MAX_LOCAL_CLUSTER_COUNT)
    )
    points = sample.select(slice(local_router.SAMPLE_ROWS_PER_CLUSTER * cluster_count)).compute_unit_queries()
    centers = fit_clusters(points, cluster_count).centers
    token_costs, mean_length = _estimate_input_costs(table, sample)

    def fill_lengths(rows: Rows) -> Floats:
        return np.where(rows.input_tokens > 0, rows.input_tokens, mean_length)

    def subtract_input_costs(rows: Rows) -> Rows:
        return replace(rows, cost=np.maximum(rows.cost - fill_lengths(rows) * token_costs[rows.model_indices], 0))

    def read_training_batches() -> Iterator[LogBatch]:
        reserved_keys = np.unique(np.concatenate([held_out.keys, validation.keys]))
        for rows in read_log():
            is_reserved = reserved_keys.take(np.searchsorted(reserved_keys, rows.keys), mode="clip") == rows.keys
            is_too_late = is_later_than_table & (rows.timestamps_ms > table.header.version)
            rows = subtract_input_costs(rows.select(~is_reserved & ~is_too_late & np.isin(rows.model_indices, models)))
            if len(rows):
                yield LogBatch(rows.compute_unit_queries(), rows.model_indices, rows.quality, rows.cost)

    assign = partial(assign_clusters, centers=centers)
    statistics = local_router.LogStatistics(read_training_batches(), models, centers, assign)
    own_estimates, clusters = _predict_own_outcomes(statistics, subtract_input_costs(validation), held_out)
    own_estimates[1] += np.outer(fill_lengths(held_out), token_costs[models])
    estimates = held_out.compute_estimates(table)
    shared_estimates = np.stack([estimates.quality[:, models], estimates.cost[:, models]])
    means = [entry.mean(axis=2) for entry in (own_estimates, shared_estimates)]
    features = np.column_stack([column for quality, cost in means for column in (quality, np.log(cost + 1e-12))])
    features = np.column_stack([features, _compute_discriminants(statistics, held_out)])
    logged_models = np.searchsorted(models, held_out.model_indices)
    training_shares = compute_cluster_shares(statistics.counts[clusters])
    # The held-out rows may have been routed by this table, or otherwise unlike the training rows.
    names = [table.header.models[index].name for index in models]
    frontier_choices = (held_out.choose_models(table, estimates, weight, names) for weight in FRONTIER_COST_WEIGHTS)
    model_features = [
        np.log(training_shares),
        np.log(compute_cluster_shares(_count_other_half(held_out, clusters, logged_models, statistics.counts.shape))),
        *(entry[:, None] == models for entry in frontier_choices),
    ]
    estimator = OutcomeEstimator(
        np.unique(held_out.keys, return_inverse=True)[1],
        logged_models,
        np.stack([held_out.quality, held_out.cost]),
        # Only the own router predicts outcomes: it has not seen these rows, and its errors do not favor the table.
        own_estimates,
        estimate_propensities(np.stack(model_features, axis=2), features, logged_models),
        training_shares * statistics.counts.sum(),
    )
    return HeldOutData(table, row_count, held_out, is_later_than_table, models, estimates, estimator, own_estimates)


def _count_other_half(
    rows: Rows, clusters: NDArray[np.integer], logged_models: NDArray[np.intp], shape: tuple[int, ...]
) -> Floats:
    """Return each model's rows [n, m] in the row's cluster, among the half of the queries that lacks the row."""
    halves, counts = (rows.keys >> 2 & 1).astype(np.intp), np.zeros((2, *shape))
    np.add.at(counts, (halves, clusters, logged_models), 1)
    return np.asarray(counts[1 - halves, clusters])


def _estimate_input_costs(table: TableData, rows: Rows) -> tuple[Floats, float]:
    """Return the costs per token [M] with which the own router prices a request by its length, and the mean length.

    They are the table's, lowered by any discount that the log shows. With few token counts, they are 0.
    """
    token_costs = table.compute_current_costs()[1].astype(np.float64)
    input_costs = rows.input_tokens * token_costs[rows.model_indices]
    if np.mean(is_known := input_costs > 0) < _MIN_KNOWN_LENGTH_SHARE:
        return np.zeros_like(token_costs), 0.0
    max_factor = float(np.quantile(rows.cost[is_known] / input_costs[is_known], 0.05))
    return token_costs * min(max_factor, 1), float(rows.input_tokens[is_known].mean())


def _predict_own_outcomes(
    statistics: local_router.LogStatistics, validation: Rows, rows: Rows
) -> tuple[Floats, NDArray[np.integer]]:
    """Return [2, n, m] estimates of the candidates with the least validation error, and each row's cluster."""
    cells = np.arange(len(validation)), np.searchsorted(statistics.models, validation.model_indices)
    qualities, costs = statistics.predict_candidates(validation.compute_unit_queries())
    quality_index = np.argmin([np.square(entry[cells] - validation.quality).sum() for entry in qualities])
    prices = statistics.prices[cells[1]]
    cost_index = np.argmin([np.square((entry[cells] - validation.cost) / prices).sum() for entry in costs])
    estimates, clusters = [], []
    for start in range(0, len(rows), _CHUNK_ROW_COUNT):
        queries = rows.select(slice(start, start + _CHUNK_ROW_COUNT)).compute_unit_queries()
        qualities, costs = statistics.predict_candidates(queries)
        estimates.append(np.stack([qualities[quality_index], costs[cost_index]]))
        clusters.append(statistics.assign_clusters(queries))
    return np.concatenate(estimates, axis=1), np.concatenate(clusters)


def _compute_discriminants(statistics: local_router.LogStatistics, rows: Rows) -> Floats:
    """Return [n, m] scores along the directions that tell each model's training queries from the others'."""
    counts, sums = statistics.counts.sum(axis=0), statistics.embedding_sums.sum(axis=0)
    gram = statistics.gram_matrices.sum(axis=0)
    penalty = (np.trace(gram) / counts.sum() + 1e-9) * np.eye(len(gram))
    directions = np.linalg.solve(gram + penalty, (sums - counts[:, None] * sums.sum(axis=0) / counts.sum()).T)
    return np.asarray(rows.compute_unit_queries() @ directions.astype(np.float32), np.float64)


def compare_routers(
    data: HeldOutData, cost_weight: float, allowed_models: Collection[str] | None = None
) -> EvaluationReport:
    check_parameters(cost_weight, 0, 0)
    table, estimates, names = data.table, data.table_estimates, data.get_measured_models(allowed_models)
    free_choices = data.rows.choose_models(table, estimates, cost_weight, allowed_models)
    shared_choices, _, single_choices = (data.models[choices] for choices in data.choose_models(cost_weight, names))
    utility, rows = estimates.quality - cost_weight * estimates.cost, np.arange(len(data.rows))
    return EvaluationReport(
        table_version=table.header.version,
        row_count=data.row_count,
        held_out_row_count=len(data.rows),
        held_out_rows="later_than_table" if data.is_later_than_table else "random",
        measured_models=names,
        best_single_model=table.header.models[single_choices[0]].name,
        untried_share=float(np.mean(~np.isin(free_choices, data.models))),
        predicted_gain_from_untried_models=float(np.mean(utility[rows, free_choices] - utility[rows, shared_choices])),
        results=_score_routers(data, cost_weight, names),
        frontier=[result for weight in FRONTIER_COST_WEIGHTS for result in _score_routers(data, weight, names)],
    )


def _score_routers(data: HeldOutData, cost_weight: float, names: list[str]) -> list[RouterResult]:
    estimator, all_choices = data.estimator, data.choose_models(cost_weight, names)
    return [
        RouterResult(
            name,
            cost_weight,
            estimator.estimate_outcome(choices, (1, 0)),
            estimator.estimate_outcome(choices, (0, 1)),
            estimator.estimate_outcome(choices, (1, -cost_weight)),
            estimator.estimate_gain(all_choices[0], choices, cost_weight),
            estimator.compute_unmeasurable_share(choices),
        )
        for name, choices in zip(ROUTER_NAMES, all_choices, strict=True)
    ]
