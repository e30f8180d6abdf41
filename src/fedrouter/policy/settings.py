"""The fixed settings of the table builder. Every variance and covariance is fitted from the uploads instead."""

from dataclasses import dataclass


@dataclass(frozen=True)
class PolicySettings:
    max_region_count: int = 1024
    centroids_per_region: float = 4.0
    size_exponent: float = 0.5
    whitening_ratio: float = 3.0
    merge_distance: float = 0.12
    max_feature_count: int = 32
    slope_floor: float = 0.1
    tree_count: int = 4
    branching: float = 5.0
    covariance_prior_count: float = 0.5
    iteration_count: int = 10
    min_firm_deviation: float = 0.03
    margin_deviations: float = 0.3
    has_firm_effects: bool = True
    has_grader_scale: bool = True
    has_mixture_variance: bool = True
    has_thin_margin: bool = True
    max_region_age: int = 3
    max_group_count: int = 48
    min_feature_gain: float = 0.3
    has_selection_term: bool = True
    upset_penalty: float = 4.0
    has_leverage_correction: bool = True
    min_derivative: float = 0.05
    full_reliability: float = 0.6
    slope_variance: float = 1e-5
    has_smoothing: bool = True
    clustering_passes: tuple[int, ...] = (1, 2)
    seed: int = 0


DEFAULT_SETTINGS = PolicySettings()
