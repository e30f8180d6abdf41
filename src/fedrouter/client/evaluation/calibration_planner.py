"""Chooses the models on which a firm's next grades are worth most. See journal/adaptive-calibration.md."""

from collections.abc import Collection, Sequence

import numpy as np
from numpy.typing import ArrayLike

from fedrouter.client.evaluation.sampling import compute_length_limits
from fedrouter.errors import InvalidInputError, check_type
from fedrouter.formats.table import NO_EVIDENCE_MARGIN
from fedrouter.numerics.arrays import Array
from fedrouter.policy.decision import NO_QUALITY_LOSS_LIMIT
from fedrouter.policy.table.blend import Blend, RowDetails, apply_costs
from fedrouter.policy.table.blend.posterior import (
    CRITICAL_SCORE,
    Grades,
    Posterior,
    compute_prior,
    fit_posterior,
    shift_quality,
)
from fedrouter.policy.table.blend.traffic import (
    Traffic,
    compute_grade_values,
    estimate_sample,
    list_cost_weights,
    select_sample,
)
from fedrouter.policy.table.blend.uncertainty import TRUSTED_ROW_COUNT
from fedrouter.policy.table.reference import compute_estimates
from fedrouter.policy.table.routing_table import RoutingTable

BATCH_SIZE = 20
# A sum over fewer grades of one model cannot be uploaded.
_GROUP_SIZE = 5
# About the variance of the mean of 30 grades, in log-odds. A run cannot resolve less, so under a narrower prior it is
# of use only if that prior is wrong.
_MIN_PRIOR_VARIANCE = 0.25**2
_CHUNK_ROW_COUNT = 1024


class CalibrationPlanner:
    """The firm's posterior under the shared `table`, given the rows of `blend` and those of `add_grades`.

    `embeddings` are a sample of the firm's queries, by default the blend's. `models` lists the models that can be
    chosen, which are those that the table has evidence on.
    """

    def __init__(self, table: RoutingTable, blend: Blend | None = None, *, embeddings: ArrayLike | None = None) -> None:
        check_type("table", table, RoutingTable)
        self._table, data = table, table.data
        self._grades = Grades(np.zeros(0, np.intp), np.zeros(0), np.zeros(0), np.zeros(0, bool))
        queries: Array = np.zeros((0, table.embedding_space.dimension))
        details, self._cost_weight = RowDetails.create_unknown(0), None
        if blend is not None:
            check_type("blend", blend, Blend)
            data, _, self._grades = apply_costs(data, blend)
            queries, details, self._cost_weight = blend.queries, blend.get_details(), blend.header.cost_weight
        if embeddings is not None:
            queries = self._convert_embeddings(embeddings)
            details = RowDetails.create_unknown(len(queries))
        if not len(queries):
            raise InvalidInputError("the planner has no query, expected a blend with rows or embeddings")
        prior, self._estimates = compute_prior(data), estimate_sample(data, queries, details)
        self._input_tokens = details.input_tokens[select_sample(len(queries))]
        added_variances = np.maximum(_MIN_PRIOR_VARIANCE - prior.covariance.diagonal(), 0)
        self._prior = prior._replace(covariance=prior.covariance + np.diag(added_variances))
        has_evidence = data.arrays.quality_margins[-1] < NO_EVIDENCE_MARGIN
        self.models = tuple(np.array(table.models, object)[has_evidence])

    def choose_models(
        self, count: int = BATCH_SIZE, *, allowed_models: Collection[str] | None = None,
        budget_per_grade: float = np.inf
    ) -> list[str]:  # fmt: skip
        """Return the models of the next `count` grades, or none if `allowed_models` has none of `models`.

        A model whose answers cost more than `budget_per_grade` USD is valued per dollar.
        """
        if not (isinstance(count, int | np.integer) and count >= 0 and budget_per_grade > 0):
            raise InvalidInputError(f"count={count!r} and budget_per_grade={budget_per_grade!r}, expected >= 0 and > 0")
        if isinstance(allowed_models, str):
            raise InvalidInputError("allowed_models is a string, expected a list of model names")
        names = set(self.models).intersection(self.models if allowed_models is None else allowed_models)
        is_allowed, estimates = np.array([name in names for name in self._table.models]), self._estimates
        posterior = fit_posterior(self._prior, self._grades)
        # The grades to come will also lower the table's margins.
        margins = estimates.margins * (TRUSTED_ROW_COUNT / (2 * TRUSTED_ROW_COUNT + posterior.row_counts))
        quality = shift_quality(estimates.quality.astype(np.float64), posterior.means).astype(np.float32)
        estimates = estimates._replace(quality=quality, margins=margins.astype(np.float32))
        traffic = self._apply_length_limits(Traffic.from_estimates(estimates, self._cost_weight), is_allowed)
        # Once the best model is clear, all values are tails of a density, in which a hopeless model can lead.
        if (is_contender := is_allowed & _find_contenders(posterior, traffic)).any():
            is_allowed = is_contender
        noise_variances = traffic.compute_noise_variances(posterior) / _GROUP_SIZE
        costs = np.maximum(estimates.cost.mean(axis=0) / budget_per_grade, 1)
        choices: list[str] = []
        while names and len(choices) < count:
            index = int(np.where(is_allowed, compute_grade_values(posterior, traffic) / costs, -1).argmax())
            choices += [self._table.models[index]] * _GROUP_SIZE
            # The covariance after these grades does not depend on their scores.
            column = posterior.covariance[index]
            reduction = np.outer(column, column) / (column[index] + noise_variances[index])
            posterior = posterior._replace(covariance=posterior.covariance - reduction)
        return choices[:count]

    def add_grades(
        self, embeddings: ArrayLike, models: Sequence[str], quality: ArrayLike, *, is_routed: bool = False
    ) -> None:
        """Add one score from 0 to 1 for each row of `embeddings`. Those of other models than `models` are ignored."""
        queries, indices = self._convert_embeddings(embeddings), {name: i for i, name in enumerate(self._table.models)}
        try:
            scores, known_names = np.asarray(quality, np.float64), set(self.models)
            columns = np.array([indices[name] if name in known_names else -1 for name in models], np.intp)
        except (TypeError, ValueError):
            raise InvalidInputError("models must be a list of names, and quality one of numbers") from None
        if not (scores.shape == columns.shape == (len(queries),) and ((scores >= 0) & (scores <= 1)).all()):
            raise InvalidInputError(f"expected one model and one quality in 0 to 1 for each of {len(queries)} rows")
        parts = [self._grades]
        for rows in np.array_split(np.flatnonzero(columns >= 0), len(columns) // _CHUNK_ROW_COUNT + 1):
            predicted = compute_estimates(self._table.data, queries[rows], models=columns[rows]).quality[:, 0]
            parts.append(Grades(columns[rows], predicted.astype(float), scores[rows], np.full(len(rows), is_routed)))
        self._grades = Grades(*map(np.concatenate, zip(*parts, strict=True)))

    def _apply_length_limits(self, traffic: Traffic, is_allowed: Array) -> Traffic:
        """Cap each model's saving against the best one for the bare question, so that it wins only within the limit."""
        weights, lower_quality = list_cost_weights(self._cost_weight), traffic.bounds + traffic.costs
        limits = np.array([compute_length_limits(self._table.data, self._input_tokens, entry) for entry in weights])
        output_costs = weights[:, None, None] * self._estimates.output_cost
        best_models = np.where(is_allowed, lower_quality - output_costs, -np.inf).argmax(axis=2, keepdims=True)
        best_costs, best_output_costs = (
            np.take_along_axis(values, best_models, axis=2) for values in (traffic.costs, output_costs)
        )
        # A model that saves more than the limit on its answer alone becomes the best one for the bare question.
        min_costs = best_costs - np.maximum(limits[..., None], best_output_costs - output_costs)
        added_costs = np.maximum(min_costs - traffic.costs, 0) * (limits[..., None] < NO_QUALITY_LOSS_LIMIT)
        return traffic._replace(costs=traffic.costs + added_costs, bounds=traffic.bounds - added_costs)

    def _convert_embeddings(self, embeddings: ArrayLike) -> Array:
        rows = self._table.convert_embeddings(embeddings, axis_count=2)
        if not (np.isfinite(rows).all() and rows.any(axis=1).all()):
            raise InvalidInputError("embeddings has a row that is zero or not finite", "invalid_embedding")
        return rows


def _find_contenders(posterior: Posterior, traffic: Traffic) -> Array:
    """Return which models [M] win some query if their preference is higher by CRITICAL_SCORE deviations."""
    deviations = np.sqrt(np.maximum(posterior.covariance.diagonal(), _MIN_PRIOR_VARIANCE))
    gains = shift_quality(traffic.quality, CRITICAL_SCORE * deviations) - traffic.quality
    return np.asarray((traffic.bounds + gains >= traffic.bounds.max(axis=2, keepdims=True)).any(axis=(0, 1)))
