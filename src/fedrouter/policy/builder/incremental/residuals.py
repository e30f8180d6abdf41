"""One round's cells beside the previous table's predictions for them, by period and topic."""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from scipy.special import expit

from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.formats.table import TableArrays, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import fit_clusters, run_on_chunks
from fedrouter.policy.builder.center_estimates import estimate_centroids
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.incremental.contrasts import QUALITY, Metric, Observations, PeriodComparison
from fedrouter.policy.builder.incremental.periods import list_common_periods
from fedrouter.policy.builder.incremental.spatial_scan import SpatialScan
from fedrouter.policy.table.pricing import remove_input_costs

_MAX_TOPIC_COUNT = 64
# A point is in a new topic if its projection on the center of its region is less than this share of that center.
_MIN_PROJECTION_SHARE = 0.6
# Below this share, a centroid mixes the topic of its region with others.
_MIN_UNMIXED_SHARE = 0.8
# If mixed centroids hold more than this share of the routed evaluations, the rest may not show a change.
_MAX_OMITTED_SHARE = 0.5
# A cost is in another unit, or not paid, if it differs from its prediction by more than this factor.
_MAX_COST_RATIO = 50


class Topics(NamedTuple):
    """Groups of a table's regions."""

    region_topics: Array
    query_shares: Array
    quality: Array  # [topic_count, model_count]
    variances: Array  # [topic_count, model_count]; of the quality's logit.
    scan: SpatialScan


class TableResiduals:
    """`table` is the previous table for this round's pool. `cell_periods` are indices into the sorted `periods`."""

    def __init__(self, evidence: Evidence, table: TableData, is_sequential: bool, executor: Executor) -> None:
        self.table = table
        # A period that few firms report joins the one before it.
        self.periods = np.append(INITIAL_PERIOD, list_common_periods(evidence))
        self.cell_periods = self.periods.searchsorted(evidence.cell_periods, "right") - 1
        self.topics, self.evidence, arrays = _group_regions(self.table), evidence, self.table.arrays
        estimates = estimate_centroids(remove_input_costs(self.table), evidence.centroids, executor)
        cells = centroids, models = evidence.cell_centroids, evidence.cell_models
        self.cell_regions = estimates.regions[centroids]
        self._quality = expit(QUALITY.link(estimates.quality[cells]) + evidence.cell_quality_offsets)
        self._costs = estimates.cost[cells] * np.exp(evidence.cell_cost_offsets)
        # As in a decision, an assumed prompt grows with its answer.
        region_costs = arrays.costs[self.cell_regions, models]
        factors = np.divide(
            self._costs, region_costs, np.ones(len(models)), where=region_costs * arrays.has_assumed_split[models] > 0
        )
        tokens = evidence.cell_input_tokens
        tokens = np.where(np.isnan(tokens), arrays.typical_input_tokens[self.cell_regions] * factors, tokens)
        self._costs += tokens * (arrays.input_token_costs * ~evidence.has_token_costs)[models]
        is_new_topic = find_new_topics(arrays, evidence.centroids, estimates.regions, executor=executor)
        # A model cannot have changed in a group of regions in which it was never evaluated.
        is_evaluated = np.zeros((len(arrays.quality_slopes), evidence.model_count), bool)
        np.logical_or.at(is_evaluated, arrays.slope_groups[:-1], arrays.sample_counts[:-1] > 0)
        self._is_predicted = ~is_new_topic[centroids] & is_evaluated[arrays.slope_groups[self.cell_regions], models]
        # A firm that has deleted its first logs may have merged clusters of different topics to keep the floor. The
        # offsets of their routed cells refer to the earlier centers.
        # See journal/bug-merged-clusters-cause-false-changes.md.
        may_have_merged = is_sequential | ~np.isin(evidence.firms, evidence.firms[centroids[~evidence.cell_is_routed]])
        # The routed cells of mixed centroids that are compared nevertheless. They overstate their models' quality.
        self.is_overstated = np.zeros(len(models), bool)
        if may_have_merged.any():
            is_mixed = find_new_topics(arrays, evidence.centroids, estimates.regions, _MIN_UNMIXED_SHARE, executor)
            is_omitted = (may_have_merged & is_mixed)[centroids] & evidence.cell_is_routed
            counts = evidence.cell_counts * (self._is_predicted & evidence.cell_is_routed)
            if counts @ is_omitted <= _MAX_OMITTED_SHARE * counts.sum():
                self._is_predicted &= ~is_omitted
            self.is_overstated = is_omitted & self._is_predicted

    def compare_periods(self, metric: Metric, region_labels: Array, omits_overstated: bool = False) -> PeriodComparison:
        """Return the comparison whose topics are the `region_labels`."""
        rows = self.list_observations(metric, region_labels)
        if omits_overstated:
            rows = rows.select_rows(~self.is_overstated[self._is_predicted])
        if metric is not QUALITY:
            is_paid = rows.observed * _MAX_COST_RATIO > rows.predicted
            rows = rows.select_rows(is_paid & (rows.observed < _MAX_COST_RATIO * rows.predicted))
        return PeriodComparison(rows, metric, len(self.evidence.firm_ids), int(region_labels.max()) + 1)

    def list_observations(self, metric: Metric, region_labels: Array, periods: Array | None = None) -> Observations:
        """Return the cells that the table can predict, with the `region_labels` as topics."""
        evidence = self.evidence
        observed, predicted = evidence.cell_quality, self._quality
        if metric is not QUALITY:
            observed, predicted = evidence.cell_costs, self._costs
        firms, topics = evidence.firms[evidence.cell_centroids], region_labels[self.cell_regions]
        periods = self.cell_periods if periods is None else periods
        observations = Observations(
            evidence.cell_models, firms, topics, periods, evidence.cell_counts, observed, predicted
        )
        return observations.select_rows(self._is_predicted)


def find_regions(arrays: TableArrays, points: Array, executor: Executor | None = None) -> Array:
    vectors, regions = arrays.region_vectors.T.astype(np.float32), np.empty(len(points), np.intp)
    points = points.astype(np.float32, copy=False)
    run_on_chunks(lambda rows: (points[rows] @ vectors).argmax(axis=1, out=regions[rows]), len(points), executor)
    return regions


def find_new_topics(
    arrays: TableArrays, points: Array, regions: Array, min_share: float = _MIN_PROJECTION_SHARE,
    executor: Executor | None = None,
) -> Array:  # fmt: skip
    """Return which means of queries lie outside the topics of their `regions`."""
    centers = arrays.region_centers.astype(np.float32)
    origin = centers.mean(axis=0)
    offsets, products = centers - origin, np.empty(len(points), np.result_type(points, centers))
    run_on_chunks(
        lambda rows: np.einsum("ij,ij->i", points[rows], offsets[regions[rows]], out=products[rows]),
        len(points),
        executor,
    )
    products -= (offsets @ origin)[regions]
    return np.asarray(products < min_share * (offsets**2).sum(axis=1)[regions])


def find_topic_mixtures(arrays: TableArrays, points: Array, regions: Array) -> Array:
    """Return which `points` the centers of their `regions` project on, as on a mean of several topics.

    Such a mean is short, so `find_new_topics` takes it for a new topic. See journal/bug-mixtures-displace-topics.md.
    """
    centers = arrays.region_centers.astype(np.float32)
    origin = centers.mean(axis=0)
    offsets = points - origin
    products = ((centers[regions] - origin) * offsets).sum(axis=1)
    # Queries have unit length, so a mixture's squared norm is lower than its main topic's by at least their squared
    # distance. That of a single topic between others is not lower. The limit is the midpoint.
    is_short = (centers[regions] ** 2 - points**2).sum(axis=1) > ((centers[regions] - points) ** 2).sum(axis=1) / 2
    return np.asarray(is_short & (products >= _MIN_PROJECTION_SHARE * (offsets**2).sum(axis=1)))


def _group_regions(table: TableData) -> Topics:
    arrays = table.arrays
    centers, weights = arrays.region_centers.astype(np.float32), arrays.region_weights + 1e-9
    clustering = fit_clusters(centers, _MAX_TOPIC_COUNT, np.sqrt(weights))
    memberships = (clustering.labels == np.arange(len(clustering.centers))[:, None]) * weights / weights.sum()
    shares = memberships.sum(axis=1)
    quality = memberships @ expit(arrays.quality_scores[:-1]) / shares[:, None]
    deviations = arrays.quality_deviations / QUALITY.compute_derivative(expit(arrays.quality_scores))
    # Directions from the mean: a center that averages several topics is short, and would be near every other.
    directions = clustering.centers - centers.mean(axis=0)
    directions /= np.linalg.norm(directions, axis=1, keepdims=True) + 1e-9
    variances = memberships @ deviations[:-1] ** 2 / shares[:, None]
    return Topics(clustering.labels, shares, quality, variances, SpatialScan(directions, shares))
