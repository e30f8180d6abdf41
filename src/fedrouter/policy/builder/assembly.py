"""From fitted regressions to the arrays of a table: quantization, margins and evidence counts."""

from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays
from fedrouter.policy.builder.bound import compute_bounds, refit_without_suspects
from fedrouter.policy.builder.model.curvature import fit_curvatures
from fedrouter.policy.builder.model.regression import QualityRegression, Regression
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.model.smoothing import Smoother
from fedrouter.policy.builder.regions import Metric, Regions
from fedrouter.policy.builder.screening import MAX_FAULTY_FIRM_COUNT, Screening, estimate_common_discounts
from fedrouter.policy.builder.screening.prices import InputCosts, complete_costs
from fedrouter.policy.builder.slope_arrays import create_slope_arrays
from fedrouter.policy.table.reference import invert_quality_link

# A query is unfamiliar if its score is below this share of the mean score of its region's queries.
_FAMILIAR_SCORE_RATIO = 0.4
# This share of the mean region vector is subtracted from all. That changes no ranking and saves int8 range.
_CENTERING_SHARE = 0.9
# The fit understates the linear term's error in a region without samples. See journal/linear-term.md.
_UNSAMPLED_VARIANCE_FACTOR = 3.0


def quantize_regions(centers: NDArray[np.float32], metric: Metric) -> tuple[NDArray[np.int8], NDArray[np.float32]]:
    """Return the region vectors and the scores below which a query is unfamiliar."""
    vectors = metric.transform(metric.compute_unit_points(centers))
    vectors -= _CENTERING_SHARE * vectors.mean(axis=0)
    vectors = np.rint(vectors * (127 / max(np.abs(vectors).max(), 1e-20)))
    mean_scores = np.einsum("ij,ij->i", vectors, centers)
    thresholds = mean_scores - (1 - _FAMILIAR_SCORE_RATIO) * np.abs(mean_scores)
    return vectors.astype(np.int8), thresholds.astype(np.float32)


class Assembly(NamedTuple):
    arrays: TableArrays
    is_provisional: NDArray[np.bool_]  # [M]; whether a model's quality or price rests on few firms.


def assemble_arrays(
    centroids: NDArray[np.float32],
    regions: Regions,
    input_costs: InputCosts,
    regressions: tuple[QualityRegression, Regression],
    screening: Screening,
    executor: Executor,
) -> Assembly:
    (quality, cost), design = regressions, regressions[0].design
    weights = np.bincount(regions.labels, design.centroid_sizes) / design.centroid_sizes.sum()
    sample_counts, firm_counts = design.sample_counts, design.firm_counts
    refits = executor.submit(refit_without_suspects, quality, weights, executor)
    smoother = executor.submit(Smoother, centroids, regions, weights, quality)
    tree_averages = [executor.submit(_average_trees, regression, executor) for regression in regressions]
    firm_covariance = executor.submit(quality.firms.fit_covariance, quality.get_included_sources())
    curvatures = fit_curvatures(quality, executor)
    (scores, variances), (log_costs, _) = (future.result() for future in tree_averages)
    fitted_costs = np.exp(np.minimum(log_costs, 20)) * cost.sources.precisions.any(axis=0)
    discounts = estimate_common_discounts(screening, cost.sources, input_costs.answer_discounts)
    costs, is_price_missing = complete_costs(fitted_costs, design, input_costs.list_prices, discounts)
    grader_counts, payer_counts = (fit.get_included_sources().count_sources() for fit in regressions)
    mean_costs = weights @ (costs + np.outer(input_costs.typical_tokens, input_costs.token_costs))
    bounds = compute_bounds(quality, refits.result(), smoother.result(), scores, variances, weights, mean_costs)
    qualities, margins = bounds.qualities, _append_mean_row(bounds.margins, weights)
    margins[:, sample_counts[-1] == 0] = NO_EVIDENCE_MARGIN
    # With this many sources, the suspect ones are a minority. A small federation needs half of its firms at most.
    min_source_count = min(2 * MAX_FAULTY_FIRM_COUNT + 1, design.firm_count / 2)
    is_price_provisional = is_price_missing | ((payer_counts < min_source_count) & (payer_counts > 0))
    is_provisional = is_price_provisional | bounds.is_limited | (grader_counts < min_source_count)
    is_provisional &= firm_counts[-1] > 0

    slope_arrays = create_slope_arrays(
        regions.spectrum, quality, cost, bounds.linear_coefficients, curvatures.directions
    )
    region_vectors, min_region_scores = quantize_regions(regions.centers, regions.metric)
    arrays = TableArrays(
        region_vectors=region_vectors,
        min_region_scores=min_region_scores,
        **slope_arrays._asdict(),
        feature_means=_append_mean_row(regions.centers @ slope_arrays.feature_vectors.T, weights),
        slope_groups=np.append(design.region_groups, design.region_groups.max() + 1).astype(np.int32),
        quality_curvatures=np.pad(curvatures.coefficients, ((0, 1), (0, 0), (0, 0))).astype(np.float32),
        quality_scores=invert_quality_link(_append_mean_row(qualities, weights).astype(np.float64)).astype(np.float32),
        quality_margins=margins,
        costs=_append_mean_row(costs, weights),
        sample_counts=np.minimum(np.rint(sample_counts), 2**32 - 1).astype(np.uint32),
        firm_counts=np.minimum(firm_counts, 2**16 - 1).astype(np.uint16),
        region_centers=regions.centers.astype(np.float16),
        region_weights=weights.astype(np.float32),
        region_ages=np.zeros(len(weights), np.uint8),
        input_token_costs=input_costs.token_costs.astype(np.float32),
        typical_input_tokens=_append_mean_row(input_costs.typical_tokens, weights),
        cached_shares=np.minimum(_append_mean_row(input_costs.cached_shares, weights), 1),
        has_token_costs=input_costs.list_prices.has_token_costs.astype(np.uint8),
        quality_deviations=_append_mean_row(bounds.deviations, weights),
        firm_covariance=firm_covariance.result().astype(np.float32),
    )
    return Assembly(arrays, is_provisional)


def _append_mean_row(values: NDArray[Any], weights: NDArray[Any]) -> NDArray[np.float32]:
    return np.concatenate([values, [weights @ values]]).astype(np.float32)


def _average_trees(regression: Regression, executor: Executor) -> tuple[Floats, Floats]:
    """Return scores [K, M] averaged over the trees, and their variances."""
    fit = regression.joint_fit
    scores, variances = regression.regions.average_trees(fit.precisions, fit.weighted_sums, executor)
    factors = np.where(fit.precisions > 0, 1, _UNSAMPLED_VARIANCE_FACTOR)
    return scores + regression.initial_scores + regression.trend, variances + factors * fit.trend_variances
