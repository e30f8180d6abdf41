"""Detects changes in a model's quality or cost, and restates older evidence at the model's present level.

A table records only when a model changed. Where and by how much is estimated anew in each round, so no evidence
counts twice, and evidence that has left the uploads has no effect. See journal/learning-in-operation.md.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy.special import expit, logsumexp

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.summary import RECENT_PERIOD_COUNT
from fedrouter.formats.table import ModelChange, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import fit_clusters
from fedrouter.policy.builder.contrasts import COST, QUALITY, Observations, PeriodComparison
from fedrouter.policy.builder.evidence import Evidence, merge_periods
from fedrouter.policy.builder.spatial_scan import SpatialScan
from fedrouter.policy.table.pricing import remove_input_costs
from fedrouter.policy.table.reference import compute_center_estimates

_MAX_TOPIC_COUNT = 64
# A centroid is a new topic, which has no history to compare with, if its projection on its region's center is less.
_MIN_PROJECTION_SHARE = 0.6
# The prior odds that one model changes in one period.
_CHANGE_LOG_ODDS = np.log(0.02)
# A change with less evidence is applied in proportion to its probability, but is neither recorded nor reported.
_MIN_RECORDED_LOG_BAYES_FACTOR = 6.0
# The most deviating firms add at most this much evidence, and have no part in the size of a change.
_MAX_TRIMMED_LOG_BAYES_FACTOR = 3.0
_MAX_CHANGES_PER_MODEL = 8
_MIN_FIRMS_PER_PERIOD = 3
# A cost is in another unit, or not paid, if it differs from its prediction by more than this factor.
_MAX_COST_RATIO = 50


class _Topics(NamedTuple):
    """Groups of the previous table's regions."""

    region_topics: Array
    query_shares: Array
    quality: Array  # [topic_count, model_count of the previous table]
    scan: SpatialScan


def follow_changes(
    evidence: Evidence, previous: TableData | None, pool: Sequence[ModelSpec], version: int
) -> tuple[Evidence, tuple[ModelChange, ...]]:
    """Return `evidence` at the models' present levels with its periods merged, and every change that is in force."""
    periods, cell_periods = np.unique(evidence.cell_periods, return_inverse=True)
    if previous is None or len(periods) == 1:
        return merge_periods(evidence, np.zeros_like(cell_periods)), ()
    topics, centroids = _group_regions(previous), evidence.cell_centroids
    names = [model.name for model in previous.header.models]
    columns = np.array([names.index(model.name) if model.name in names else -1 for model in pool])
    regions, quality, costs = _predict_cells(evidence, previous, columns[evidence.cell_models])
    keys = evidence.cell_models, evidence.firms[centroids], topics.region_topics[regions[centroids]], cell_periods
    is_known = _find_familiar_centroids(evidence, previous, regions)[centroids] & (columns[evidence.cell_models] >= 0)
    is_paid = (evidence.cell_costs * _MAX_COST_RATIO > costs) & (evidence.cell_costs < _MAX_COST_RATIO * costs)
    candidates = _select_candidate_periods(cell_periods, keys[1], len(evidence.firm_ids))
    shifts = np.zeros((2, len(pool), len(periods), len(topics.query_shares)))
    changes, epochs = [], np.zeros(shifts.shape[1:3], np.intp)
    for metric_shifts, metric, observed, predicted, is_used in (
        (shifts[0], QUALITY, evidence.cell_quality, quality, is_known),
        (shifts[1], COST, evidence.cell_costs, costs, is_known & is_paid),
    ):
        if not is_used.any():
            continue
        observations = Observations(*keys, evidence.cell_counts, observed, predicted).select_rows(is_used)
        comparison = PeriodComparison(observations, metric, len(topics.query_shares))
        for model in np.flatnonzero(columns >= 0).tolist():
            detected_versions = {
                int(periods.searchsorted(change.since_version)): change.detected_version
                for change in previous.header.model_changes
                if (change.model, change.metric) == (pool[model].name, metric.name)
                and periods[0] < change.since_version <= periods[-1]
            }
            history = _ModelHistory(comparison, topics.scan, model, metric_shifts[model])
            for period, steps in history.update_changes(sorted(detected_versions), candidates).items():
                epochs[model, period:] += metric is QUALITY
                present = topics.quality[:, columns[model]]
                sizes = present - expit(QUALITY.link(present) - steps) if metric is QUALITY else np.expm1(steps)
                shares = _select_changed_shares(steps, topics.query_shares)
                changes.append(
                    ModelChange(
                        model=pool[model].name,
                        metric=metric.name,
                        since_version=int(periods[period]),
                        detected_version=detected_versions.get(period, version),
                        size=round(float(np.average(sizes, weights=shares)), 3),
                        query_share=round(float(shares.sum()), 3),
                    )
                )
    quality_shifts, cost_shifts = shifts[:, evidence.cell_models, cell_periods, keys[2]]
    evidence = replace(
        evidence,
        cell_quality_offsets=evidence.cell_quality_offsets + quality_shifts,
        cell_costs=evidence.cell_costs * np.exp(-cost_shifts),
    )
    return merge_periods(evidence, epochs[evidence.cell_models, cell_periods]), tuple(changes)


class _ModelHistory:
    """Fills `shifts` [period_count, topic_count] with one model's score in each period minus its present score."""

    def __init__(self, comparison: PeriodComparison, scan: SpatialScan, model: int, shifts: Array) -> None:
        self._comparison, self._scan, self._model, self._shifts = comparison, scan, model, shifts

    def update_changes(self, change_periods: list[int], candidates: list[int]) -> dict[int, Array]:
        """Test for one more change. Return the step per topic of each recorded change, by its first period."""
        steps = self._estimate_steps(change_periods)
        candidates = [period for period in candidates if period not in change_periods]
        if not candidates:
            return steps
        contrasts = [self._comparison.compute_contrasts(self._model, period, 0, self._shifts) for period in candidates]
        pairs = np.array([[self._scan.compute_log_bayes_factor(entry) for entry in pair] for pair in contrasts])
        log_factors = np.minimum(pairs[:, 0], pairs[:, 1] + _MAX_TRIMMED_LOG_BAYES_FACTOR)
        best = int(log_factors.argmax())
        if log_factors[best] >= _MIN_RECORDED_LOG_BAYES_FACTOR:
            return self._estimate_steps(sorted([*change_periods, candidates[best]])[-_MAX_CHANGES_PER_MODEL:])
        if log_factors[best] > 0:
            probability = expit(_CHANGE_LOG_ODDS + logsumexp(log_factors))
            self._shifts[: candidates[best]] -= probability * self._scan.estimate_shifts(contrasts[best][1])
        return steps

    def _estimate_steps(self, change_periods: list[int]) -> dict[int, Array]:
        """Align the periods between two changes with all later ones, beginning with the latest."""
        self._shifts[:], steps = 0, {}
        for first_period, period in reversed(list(zip([0, *change_periods], change_periods, strict=False))):
            contrast = self._comparison.compute_contrasts(self._model, period, first_period, self._shifts)[1]
            steps[period] = self._scan.estimate_shifts(contrast)
            self._shifts[:period] -= steps[period]
        return steps


def _group_regions(table: TableData) -> _Topics:
    arrays = table.arrays
    centers, weights = arrays.region_centers.astype(np.float32), arrays.region_weights + 1e-9
    clustering = fit_clusters(centers, _MAX_TOPIC_COUNT, np.sqrt(weights))
    memberships = (clustering.labels == np.arange(len(clustering.centers))[:, None]) * weights / weights.sum()
    shares = memberships.sum(axis=1)
    quality = memberships @ expit(arrays.quality_scores[:-1]) / shares[:, None]
    # Directions from the mean: a center that averages several topics is short, and would be near every other.
    directions = clustering.centers - centers.mean(axis=0)
    directions /= np.linalg.norm(directions, axis=1, keepdims=True) + 1e-9
    return _Topics(clustering.labels, shares, quality, SpatialScan(directions))


def _predict_cells(evidence: Evidence, table: TableData, cell_columns: Array) -> tuple[Array, Array, Array]:
    """Return each centroid's region in `table`, and each cell's mean quality and cost at the registered prices."""
    arrays, estimates = table.arrays, compute_center_estimates(remove_input_costs(table), evidence.centroids)
    cells = evidence.cell_centroids, cell_columns
    quality = expit(QUALITY.link(estimates.quality[cells]) + evidence.cell_quality_offsets)
    typical_tokens = arrays.typical_input_tokens[estimates.regions[evidence.cell_centroids]]
    tokens = np.where(np.isnan(evidence.cell_input_tokens), typical_tokens, evidence.cell_input_tokens)
    costs = estimates.cost[cells] * np.exp(evidence.cell_cost_offsets) + tokens * arrays.input_token_costs[cell_columns]
    return estimates.regions, quality, costs


def _find_familiar_centroids(evidence: Evidence, table: TableData, regions: Array) -> Array:
    centers = table.arrays.region_centers.astype(np.float32)
    origin = centers.mean(axis=0)
    offsets = centers - origin
    products = np.einsum("ij,ij->i", evidence.centroids, offsets[regions]) - (offsets @ origin)[regions]
    return np.asarray(products >= _MIN_PROJECTION_SHARE * (offsets**2).sum(axis=1)[regions])


def _select_candidate_periods(cell_periods: Array, cell_firms: Array, firm_count: int) -> list[int]:
    """Return the latest periods that several firms report. One firm's invented periods cannot displace them."""
    is_reported = np.zeros((cell_periods.max() + 1, firm_count), np.bool_)
    is_reported[cell_periods, cell_firms] = True
    is_common = is_reported.sum(axis=1) >= min(_MIN_FIRMS_PER_PERIOD, (firm_count + 1) // 2)
    return [int(period) for period in np.flatnonzero(is_common)[-RECENT_PERIOD_COUNT - 1 :] if period > 0]


def _select_changed_shares(steps: Array, query_shares: Array) -> Array:
    """Return `query_shares`, with 0 for the topics whose step is under half of the typical step."""
    typical_step = np.average(np.abs(steps), weights=query_shares * steps**2 + 1e-30)
    return np.asarray(query_shares * (np.abs(steps) >= typical_step / 2))
