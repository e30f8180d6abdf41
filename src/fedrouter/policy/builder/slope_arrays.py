"""Stores the slopes, the linear terms and the curvatures as a few 8-bit feature vectors with coefficients.

A decision then costs one integer product per feature, whatever the number of models and fitted directions.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.model.regression import Regression
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.regions import Spectrum

# A feature is kept if it moves the mean model's score by this standard deviation.
MIN_FEATURE_EFFECT = 0.01
# Beyond their isotropic noise, single queries have about this multiple of the centroids' variance within regions.
_QUERY_VARIANCE_RATIO = 3.0


class SlopeArrays(NamedTuple):
    """The fields of TableArrays with these names. The last of the G groups is zero, and serves unfamiliar queries."""

    feature_vectors: NDArray[np.int8]  # [F, D]
    quality_slopes: NDArray[np.float32]  # [G, F, M]
    cost_slopes: NDArray[np.float32]  # [G, F, M]
    curvature_directions: NDArray[np.float32]  # [G, F, R]


def create_slope_arrays(
    spectrum: Spectrum,
    quality: Regression,
    cost: Regression,
    quality_coefficients: Floats,
    curvature_directions: Floats,
) -> SlopeArrays:
    """Return the low-rank approximation with the least squared error in the scores of single queries.

    `quality_coefficients` replace those of `quality.linear`.
    """
    design, settings, variances = quality.design, quality.settings, spectrum.variances
    linear_gains = variances / (variances + settings.min_linear_penalty * spectrum.query_variance)
    linear_map = linear_gains[:, None] * (spectrum.directions @ design.linear_directions.T)
    feature_map = spectrum.directions @ design.feature_directions.T
    parts = [
        feature_map @ (fit.slopes.slopes * design.feature_gains).mT + linear_map @ coefficients
        for fit, coefficients in ((quality, quality_coefficients), (cost, cost.linear.coefficients))
    ]
    deviations = np.sqrt(spectrum.query_variance + _QUERY_VARIANCE_RATIO * variances)[:, None]
    terms = np.concatenate([*parts, feature_map @ curvature_directions], axis=2) * deviations
    effects, components = np.linalg.eigh((terms @ terms.mT).mean(axis=0) / design.model_count)
    feature_count = min(np.count_nonzero(effects > MIN_FEATURE_EFFECT**2), settings.max_table_feature_count)
    components = components[:, ::-1][:, :feature_count]
    vectors, scales = quantize_features((components / deviations).T @ spectrum.directions)
    coefficients = np.pad(components.T @ terms / scales, ((0, 1), (0, 0), (0, 0))).astype(np.float32)
    splits = np.split(coefficients, [design.model_count, 2 * design.model_count], axis=2)
    return SlopeArrays(vectors, *map(np.ascontiguousarray, splits))


def quantize_features(directions: Floats) -> tuple[NDArray[np.int8], Floats]:
    """Return nonzero `directions` [F, D] as 8-bit vectors, and the factor [F, 1] by which each was scaled."""
    scales = 127 / np.abs(directions).max(axis=1, keepdims=True)
    return np.rint(directions * scales).astype(np.int8), scales
