"""The directions in embedding space along which the regression has slopes."""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.chunked import sum_chunks
from fedrouter.numerics.clustering import compute_cluster_means
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.regions import Spectrum
from fedrouter.policy.builder.settings import PolicySettings

_MIN_FEATURE_GAIN = 0.3
# These shares of the mean variance are added to each direction's, for whitening and for the final scale.
_WHITENING_RIDGE, _SCALE_RIDGE = 0.05, 0.3
# Firms with more queries than this weigh the same in the order of the linear directions.
_MAX_FIRM_WEIGHT = 5000
# Centroids of more queries than this weigh the same in the queries' covariance.
_MAX_CENTROID_WEIGHT, _MAX_COVARIANCE_ROW_COUNT = 200, 32_768


class Features(NamedTuple):
    """The leading directions of a spectrum. Each group of regions has its own slopes along them."""

    deviations: NDArray[np.float32]  # [F]; of the centroids.
    gains: NDArray[np.float32]  # [F]; the share of a slope that applies to single queries.


def select_features(spectrum: Spectrum, settings: PolicySettings) -> Features:
    """A slope fitted where centroids barely vary would amplify the much larger noise of single queries.

    Validation on centroids cannot detect that, so the gain falls with the ratio of centroid variance to query variance.
    """
    variances = spectrum.variances
    gains = variances**2 / (variances**2 + (settings.slope_floor * spectrum.query_variance) ** 2 + 1e-20)
    kept = slice(min(int(np.count_nonzero(gains >= _MIN_FEATURE_GAIN)), settings.max_feature_count))
    return Features(np.sqrt(variances[kept]), gains[kept].astype(np.float32))


def compute_linear_directions(
    evidence: Evidence, spectrum: Spectrum, settings: PolicySettings, executor: Executor
) -> NDArray[np.float32]:
    """Return directions [L, D] that are uncorrelated over queries, first those along which firms differ most.

    Firms differ in their mix of subjects and tasks, while wording averages out over a log. The leading directions
    therefore tend to measure subjects and tasks, and the fit gives them a wider prior if the scores bear that out.
    """
    variances, rotation = np.linalg.eigh(_estimate_query_covariance(evidence, spectrum, executor))
    variances = np.maximum(variances, 0) + _WHITENING_RIDGE * variances.mean() + 1e-9
    variances, rotation = (values[..., ::-1][..., : settings.max_linear_dimension] for values in (variances, rotation))
    whitening = (rotation * np.sqrt(variances.sum() / max(len(variances), 1) / variances)).T
    means = compute_cluster_means(evidence.centroids, evidence.firms, evidence.sizes, executor).centers
    means = means @ (whitening @ spectrum.directions).T
    weights = np.minimum(np.bincount(evidence.firms, evidence.sizes), _MAX_FIRM_WEIGHT)
    means = means - np.average(means, axis=0, weights=weights)
    # The ridge keeps the order of the spectrum in the directions that few firms leave undetermined.
    scatter = (means.T * weights) @ means / weights.sum() + np.diag(1e-6 * variances)
    directions = np.linalg.eigh(scatter)[1].T[::-1] @ whitening
    # Equal variances within regions keep the prior wide along the directions that separate distinct topics.
    shares = (spectrum.variances / (spectrum.variances.mean() + 1e-30) + _SCALE_RIDGE) / (1 + _SCALE_RIDGE)
    return np.asarray((directions / np.sqrt(directions**2 @ shares)[:, None]) @ spectrum.directions, np.float32)


def _estimate_query_covariance(evidence: Evidence, spectrum: Spectrum, executor: Executor) -> NDArray[np.float64]:
    """Return the covariance [B, B] of single queries along the spectrum's directions. See journal/query-covariance.md.

    It is that of the centroids plus that of the queries around them. A centroid's norm gives the latter's trace, and
    the centroids' scatter within regions gives its shape, because that scatter is mostly sampling noise.
    """
    rows = slice(None, None, 1 + len(evidence.sizes) // _MAX_COVARIANCE_ROW_COUNT)
    centroids, weights = evidence.centroids[rows], np.minimum(evidence.sizes[rows], _MAX_CENTROID_WEIGHT)
    weights /= weights.sum()
    mean = sum_chunks(lambda chunk: weights[chunk] @ centroids[chunk], len(weights), executor).astype(np.float32)

    def compute_scatter(chunk: slice) -> NDArray[np.float64]:
        deviations = ((centroids[chunk] - mean) @ spectrum.directions.T) * np.sqrt(weights[chunk, None])
        return np.asarray(deviations.T @ deviations)

    between = sum_chunks(compute_scatter, len(weights), executor)
    shares = spectrum.variances / (spectrum.variances.sum(dtype=float) + 1e-30)
    return np.asarray(between + np.diag(spectrum.query_variance * spectrum.directions.shape[1] * shares))
