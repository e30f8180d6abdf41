"""The directions in embedding space along which the regression has slopes."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import compute_cluster_means
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.regions import Spectrum
from fedrouter.policy.builder.settings import PolicySettings

_MIN_FEATURE_GAIN = 0.3
# Whitening adds this share of the mean variance to each direction's.
_WHITENING_RIDGE = 0.3
# Firms with more queries than this weigh the same in the order of the linear directions.
_MAX_FIRM_WEIGHT = 5000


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


def compute_linear_directions(evidence: Evidence, spectrum: Spectrum, settings: PolicySettings) -> NDArray[np.float32]:
    """Return whitened directions [L, D], first those along which the firms' mean queries differ most.

    Firms differ in their mix of subjects and tasks, while wording averages out over a log. The leading directions
    therefore tend to measure subjects and tasks, and the fit gives them a wider prior if the scores bear that out.
    """
    kept = slice(settings.max_linear_dimension)
    variances = spectrum.variances[kept] + _WHITENING_RIDGE * spectrum.variances.mean() + 1e-9
    directions = spectrum.directions[kept] * np.sqrt(variances.sum() / max(len(variances), 1) / variances)[:, None]
    means = compute_cluster_means(evidence.centroids, evidence.firms, evidence.sizes).centers @ directions.T
    weights = np.minimum(np.bincount(evidence.firms, evidence.sizes), _MAX_FIRM_WEIGHT)
    means = means - np.average(means, axis=0, weights=weights)
    # The ridge keeps the order of the spectrum in the directions that few firms leave undetermined.
    scatter = (means.T * weights) @ means / weights.sum() + np.diag(1e-6 * variances)
    return np.asarray(np.linalg.eigh(scatter)[1].T[::-1] @ directions, np.float32)
