"""The fixed settings of the table builder. Every variance and covariance is fitted from the uploads instead.

`benchmarks.policy.ablation` changes one at a time; journal/table-builder.md lists what each gains.
"""

from dataclasses import dataclass
from statistics import NormalDist

# The probability that noise passes one test of the builder, such as that for a change of one model.
FALSE_POSITIVE_RATE = 1e-3


def compute_critical_score(test_count: float = 1) -> float:
    """Return the standard score that noise exceeds in any of `test_count` one-sided tests at FALSE_POSITIVE_RATE."""
    return -NormalDist().inv_cdf(FALSE_POSITIVE_RATE / max(test_count, 1))


@dataclass(frozen=True)
class PolicySettings:
    # Regions. The time of a decision is linear in the region count plus the feature count.
    max_region_count: int = 1024
    centroids_per_region: float = 4.0
    # A firm's total weight in the clustering is its query count to this power.
    size_exponent: float = 0.5
    # Seeding uses the weights to this power, so that a small topic far from all others gets a region.
    seeding_exponent: float = 0.2
    # The clustering metric caps the variance within regions at this multiple of that of a typical direction.
    whitening_ratio: float = 3.0
    # Regions merge below this squared distance, as a share of the variance of their queries.
    merge_distance: float = 0.12
    # A centroid at this multiple of the median squared distance has half its weight in its region's center.
    outlier_ratio: float = 10.0
    # The iteration count of each pass of seeding, k-means and merging.
    clustering_passes: tuple[int, ...] = (1, 2)
    # Missed topics are searched among the `max_outlier_count` centroids farthest from their regions, above
    # `min_outlier_ratio` times the median squared distance. Neighbors are within `neighbor_distance` times their own.
    max_outlier_count: int = 4096
    min_outlier_ratio: float = 3.0
    neighbor_distance: float = 0.3
    # In a round of over 131,072 centroids, a region keeps about this many, and one for each of its other firms.
    max_region_centroid_count: int = 400

    # Shrinkage: the number of trees averaged, and the mean number of children of a node.
    tree_count: int = 8
    branching: float = 4.0
    # A well-observed score this many standard deviations from its prediction gets a prior variance of its own.
    outlier_deviations: float = 2.5
    # The smoothing kernel's squared width, as a multiple of the centroids' variance toward neighboring regions.
    smoothing_scale: float = 35.0

    # Slopes. One is halved where centroids have `slope_floor` times the variance of single queries.
    max_feature_count: int = 32
    max_group_count: int = 48
    slope_floor: float = 0.1
    # Degrees of freedom of the Student t prior that gives each feature a scale of its own.
    slope_freedom: float = 4.0
    # Pseudo-observations that pull the slopes' covariance across models toward equal correlations.
    covariance_prior_count: float = 0.7
    # Quadratic terms per slope group. Validation on held-out firms chooses from 0 to this count.
    max_curvature_count: int = 4

    # The linear term. Each band's prior variance is fitted with `linear_prior_count` more coefficients of 0.
    max_linear_dimension: int = 256
    linear_prior_count: float = 6.5
    # Within a region, it is halved where centroids have this multiple of the variance of single queries.
    min_linear_penalty: float = 0.02
    # The rank at which the table stores the slopes and the linear term together.
    max_table_feature_count: int = 32

    # The atoms of matching pursuit that occur in the same firms form a group, and share their scores.
    max_atom_group_count: int = 64

    # Regression. It ends when an iteration changes the scores by less than `tolerance` standard deviations.
    tolerance: float = 0.05
    max_iteration_count: int = 30
    # In logits. A firm's weight in one region and model is at most the inverse of its square.
    min_firm_deviation: float = 0.03
    # Degrees of freedom of the Student t priors on firm effects.
    firm_freedom: float = 5.0
    has_query_variance: bool = True
    has_grader_scale: bool = True
    has_selection_term: bool = True

    # The bound. Two of 100 firms can raise a model by these logits, as a root mean square over the traffic.
    influence_limit: float = 0.2
    # All its sources can raise it this many standard deviations above what its cost predicts, however few they are.
    max_prior_deviations: float = 3.0
    # Logits of margin per unit of posterior variance.
    variance_penalty: float = 1.0
    # In logits. If thin evidence raises an estimate by this much, its margin grows by 1.
    thin_scale: float = 0.38

    seed: int = 0


DEFAULT_SETTINGS = PolicySettings()
