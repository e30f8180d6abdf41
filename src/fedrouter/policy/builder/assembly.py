"""From fitted regressions to the arrays of a table: quantization, confidence margins and evidence counts."""

from concurrent.futures import Executor
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays
from fedrouter.policy.builder.curvature import fit_curvatures
from fedrouter.policy.builder.design import MIN_COST
from fedrouter.policy.builder.effects import count_evidence
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.margins import compute_margins, find_extrapolated_estimates
from fedrouter.policy.builder.regions import Metric, Regions
from fedrouter.policy.builder.regression import Regression
from fedrouter.policy.builder.shrinkage import Floats
from fedrouter.policy.builder.smoothing import fit_smoothing_matrix
from fedrouter.policy.table.reference import invert_quality_link

# A query is unfamiliar if its score is below this share of the mean score of its region's queries.
_FAMILIAR_SCORE_RATIO = 0.4
# This share of the mean region vector is subtracted from all. That changes no ranking and saves int8 range.
_CENTERING_SHARE = 0.9


def quantize_regions(centers: NDArray[np.float32], metric: Metric) -> tuple[NDArray[np.int8], NDArray[np.float32]]:
    """Return the region vectors and the scores below which a query is unfamiliar."""
    vectors = metric.transform(metric.compute_unit_points(centers))
    vectors -= _CENTERING_SHARE * vectors.mean(axis=0)
    vectors = np.rint(vectors * (127 / max(np.abs(vectors).max(), 1e-20)))
    mean_scores = np.einsum("ij,ij->i", vectors, centers)
    thresholds = mean_scores - (1 - _FAMILIAR_SCORE_RATIO) * np.abs(mean_scores)
    return vectors.astype(np.int8), thresholds.astype(np.float32)


def assemble_arrays(
    evidence: Evidence, regions: Regions, quality: Regression, cost: Regression, executor: Executor
) -> TableArrays:
    design = quality.design
    weights = np.bincount(regions.labels, evidence.sizes) / evidence.sizes.sum()
    sample_counts, firm_counts = count_evidence(design)
    tree_averages = executor.map(_average_trees, (quality, cost))
    curvatures = fit_curvatures(quality, executor)
    (scores, variances), (log_costs, _) = tree_averages
    smoothing_matrix = fit_smoothing_matrix(quality, regions.centers, weights)
    qualities, costs = smoothing_matrix @ expit(scores), np.exp(np.minimum(log_costs, 20))
    costs[costs < 2 * MIN_COST] = 0
    region_margins = compute_margins(
        quality, scores, variances, sample_counts, firm_counts, smoothing_matrix.diagonal()
    )
    region_margins = np.where(find_extrapolated_estimates(sample_counts), qualities, smoothing_matrix @ region_margins)
    margins = _append_mean_row(region_margins, weights)
    margins[:, sample_counts[-1] == 0] = NO_EVIDENCE_MARGIN

    scales = 127 / np.abs(design.feature_directions).max(axis=1, keepdims=True, initial=0)
    feature_vectors = np.rint(design.feature_directions * scales)
    region_vectors, min_region_scores = quantize_regions(regions.centers, regions.metric)

    def convert_slopes(regression: Regression) -> NDArray[np.float32]:
        return _append_zero_group(regression.slopes.compute_query_slopes().transpose(0, 2, 1) / scales)

    return TableArrays(
        region_vectors=region_vectors,
        min_region_scores=min_region_scores,
        feature_vectors=feature_vectors.astype(np.int8),
        feature_means=_append_mean_row(regions.centers @ feature_vectors.T, weights),
        slope_groups=np.append(design.region_groups, design.region_groups.max() + 1).astype(np.int32),
        quality_slopes=convert_slopes(quality),
        cost_slopes=convert_slopes(cost),
        curvature_directions=_append_zero_group(curvatures.directions / scales),
        quality_curvatures=_append_zero_group(curvatures.coefficients),
        quality_scores=invert_quality_link(_append_mean_row(qualities, weights).astype(np.float64)).astype(np.float32),
        quality_margins=margins,
        costs=_append_mean_row(costs, weights),
        sample_counts=np.minimum(np.rint(sample_counts), 2**32 - 1).astype(np.uint32),
        firm_counts=np.minimum(firm_counts, 2**16 - 1).astype(np.uint16),
        region_centers=regions.centers.astype(np.float16),
        region_weights=weights.astype(np.float32),
        region_ages=np.zeros(len(weights), np.uint8),
    )


def _append_mean_row(values: NDArray[Any], weights: NDArray[Any]) -> NDArray[np.float32]:
    return np.vstack([values, weights @ values]).astype(np.float32)


def _append_zero_group(values: Floats) -> NDArray[np.float32]:
    """Add the slope group that serves unfamiliar queries."""
    return np.concatenate([values, np.zeros_like(values[:1])]).astype(np.float32)


def _average_trees(regression: Regression) -> tuple[Floats, Floats]:
    """Return scores [K, M] averaged over the trees, and their variances."""
    effects = regression.regions
    posteriors = [
        effects.infer(index, effects.precisions, effects.weighted_sums) for index in range(len(regression.design.trees))
    ]
    covariances = np.mean([posterior.covariances for posterior in posteriors], axis=0)
    variances = np.einsum("kii->ki", covariances)
    return np.mean([posterior.means for posterior in posteriors], axis=0), np.maximum(variances, 0)
