"""Curvature: quality that is a quadratic function of a few directions within a group of regions.

A cell's mean score depends on the second moment of its queries, which no upload holds. If a firm's clusters in one
region have equal covariances, that moment is the region's plus `x x'` minus the firm's mean of `x x'` there, where x is
a centroid's features. The residuals of the linear model are regressed on that difference.
"""

from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from fedrouter.numerics.clustering import compute_squared_norms, create_membership_matrix
from fedrouter.policy.builder.model.regression import Regression
from fedrouter.policy.builder.model.shrinkage import Floats

_FOLD_COUNT = 4
# Standard errors by which the folds of firms must agree on a curvature before any is fitted.
_MIN_SIGNIFICANCE = 5.0
_SUBSPACE_ITERATION_COUNT, _DIRECTION_ITERATION_COUNT = 5, 15
# Keeps two directions from converging to one, with large coefficients of opposite signs.
_RIDGE = 0.05
# Directions fitted to noisy matrices miss part of them. A share of 1 gave 3% more regret at a twentieth of the data.
_EXPLAINED_SHARE = 0.5


class Curvatures(NamedTuple):
    """R terms per slope group. Single queries have unit variance along each direction."""

    directions: Floats  # [G, F, R]
    coefficients: Floats  # [G, R, M]


class _Moments(NamedTuple):
    """`sums / precisions` is a noisy observation of each symmetric matrix of quadratic coefficients."""

    sums: Floats  # [..., G, M, F, F]
    precisions: Floats  # [..., G, M]


class _Sample(NamedTuple):
    """The n centroids whose firm has another one in the same region. Only they show a curvature."""

    features: NDArray[np.float32]  # [n, F]
    responses: Any  # Sparse [n, M]; residuals times their precisions.
    precisions: Any  # Sparse [n, M]
    firm_regions: NDArray[np.intp]  # [n]
    shares: NDArray[np.float32]  # [n]; of the firm's queries in the region.
    folds: NDArray[np.intp]  # [n]


def fit_curvatures(quality: Regression, executor: Executor) -> Curvatures:
    """Return the number of terms that best predicts held-out firms. Unless the evidence is strong, that is 0."""
    group_count, model_count, all_feature_count = quality.slopes.slopes.shape
    query_covariance = quality.design.spread.covariance
    feature_count = len(query_covariance)
    term_counts = range(1, min(quality.settings.max_curvature_count, feature_count) + 1)
    empty = Curvatures(np.zeros((group_count, all_feature_count, 0)), np.zeros((group_count, 0, model_count)))
    if not term_counts:
        return empty
    samples = _select_samples(quality, feature_count)
    folds = _Moments(*(np.stack(arrays, 1) for arrays in zip(*executor.map(_compute_moments, samples), strict=True)))
    covariance = _estimate_covariance(folds)
    if covariance is None:
        return empty
    total = _Moments(*(array.sum(axis=0) for array in folds))
    training = _Moments(total.sums - folds.sums, total.precisions - folds.precisions)

    def validate_terms(term_count: int) -> float:
        """Return the fall in the weighted squared error of held-out firms, with isotropic features assumed."""
        directions = _fit_directions(training, term_count, covariance, query_covariance)
        overlaps = (directions.mT @ directions) ** 2
        grams = training.precisions[..., None, None] * overlaps[..., None, :, :]
        coefficients = _fit_coefficients(training, directions, grams, covariance)
        squares = ((coefficients @ overlaps) * coefficients).sum(axis=-1)
        return float(
            2 * np.vdot(_project_sums(folds.sums, directions), coefficients) - np.vdot(folds.precisions, squares)
        )

    term_count = int(np.argmax([0.0, *executor.map(validate_terms, term_counts)]))
    if term_count == 0:
        return empty
    directions = _fit_directions(total, term_count, covariance, query_covariance)
    grams = np.stack(list(executor.map(_compute_grams, samples, directions)))
    coefficients = _fit_coefficients(total, directions, grams, covariance)
    return Curvatures(np.pad(directions, ((0, 0), (0, all_feature_count - feature_count), (0, 0))), coefficients.mT)


def _select_samples(quality: Regression, feature_count: int) -> list[_Sample]:
    """Return the sample of each slope group."""
    design = quality.design
    indices, weights = (design.centroids, design.models), quality.weights * ~design.is_routed
    responses, precisions = (
        sparse.csr_array((values, indices), (len(design.centroid_firms), design.model_count))
        for values in (quality.residuals * weights, weights)
    )
    groups = np.where(design.centroid_shares < 1, design.region_groups[design.centroid_regions], -1)
    return [
        _Sample(
            design.centroid_features[rows, :feature_count],
            responses[rows],
            precisions[rows],
            np.unique(design.centroid_firm_regions[rows], return_inverse=True)[1],
            design.centroid_shares[rows],
            design.centroid_firms[rows] % _FOLD_COUNT,
        )
        for rows in (np.flatnonzero(groups == group) for group in range(len(quality.slopes.slopes)))
    ]


def _center_values(sample: _Sample, values: Floats) -> Floats:
    """Subtract from `values` [n, k] their mean over each firm's queries in a region."""
    averaging = create_membership_matrix(sample.firm_regions, len(values), sample.shares)
    return np.asarray(values - (averaging @ values)[sample.firm_regions])


def _multiply_pairs(values: Floats) -> Floats:
    """Return the outer product of each row of `values` [n, k] with itself, as [n, k * k]."""
    return np.asarray((values[:, :, None] * values[:, None, :]).reshape(len(values), values.shape[1] ** 2))


def _compute_moments(sample: _Sample) -> _Moments:
    """Return the moments [fold_count, M, ...] of one group."""
    feature_count = sample.features.shape[1]
    products = _center_values(sample, _multiply_pairs(sample.features))
    energies = compute_squared_norms(products) / (feature_count * (feature_count + 1) / 2)
    selections = [sample.folds == fold for fold in range(_FOLD_COUNT)]
    responses, weights = sample.responses.toarray(), sample.precisions.toarray()
    sums = np.array([responses[rows].T @ products[rows] for rows in selections], np.float64)
    precisions = np.array([energies[rows] @ weights[rows] for rows in selections], np.float64)
    return _Moments(sums.reshape(*precisions.shape, feature_count, feature_count), precisions)


def _compute_grams(sample: _Sample, directions: Floats) -> Floats:
    """Return one group's weighted Gram matrices [M, R, R] of the squared positions along `directions` [F, R]."""
    products = _multiply_pairs(_center_values(sample, (sample.features @ directions) ** 2))
    return np.asarray((sample.precisions.T @ products).reshape(-1, directions.shape[1], directions.shape[1]))


def _estimate_covariance(folds: _Moments) -> Floats | None:
    """Return the shared and the own part of the squared norm of a model's matrix, or None if it is not significant.

    Only products between different folds are used. Their noise is independent, so it adds no bias.
    """
    feature_count = folds.sums.shape[3]
    # Equal weights on the well-observed matrices keep the busiest group and model from deciding alone.
    totals = folds.precisions.sum(axis=0)
    scales = 1 / (totals + totals.mean() + 1e-9)
    sums = folds.sums.reshape(*folds.precisions.shape, -1) * scales[..., None]

    def multiply_folds(vectors: Floats) -> Floats:
        total = vectors.sum(axis=0)
        return np.asarray((total @ total.mT).sum(axis=0) - (vectors @ vectors.mT).sum(axis=(0, 1)))

    products, weights = multiply_folds(sums), multiply_folds((folds.precisions * scales)[..., None])
    variance = 2 * np.trace(multiply_folds((sums**2).sum(axis=-1, keepdims=True)))
    variance /= feature_count * (feature_count + 1) / 2
    if np.trace(products) <= _MIN_SIGNIFICANCE * np.sqrt(variance):
        return None
    energy = np.trace(products) / np.trace(weights)
    shared_energy = (products.sum() - np.trace(products)) / max(weights.sum() - np.trace(weights), 1e-9)
    shared_energy = np.clip(shared_energy, 0, 0.99 * energy)
    return np.array([shared_energy, energy - shared_energy])


def _fit_coefficients(moments: _Moments, directions: Floats, grams: Floats, covariance: Floats) -> Floats:
    """Return the posterior means [..., G, M, R], given the Gram matrices [..., G, M, R, R] of the terms."""
    projections, identity = _project_sums(moments.sums, directions)[..., None], np.eye(directions.shape[-1])
    # The prior divides the explained part of a matrix's squared norm among the terms.
    squared_norm = np.average(((directions**2).sum(axis=-2) ** 2).sum(axis=-1), weights=moments.precisions.sum(axis=-1))
    shared_variance, own_variance = _EXPLAINED_SHARE * covariance / squared_norm
    gains = np.linalg.inv(identity + own_variance * grams)
    information, sums = ((gains @ values).sum(axis=-3, keepdims=True) for values in (grams, projections))
    means = np.linalg.solve(identity + shared_variance * information, shared_variance * sums)
    return np.asarray((gains @ (own_variance * projections + means))[..., 0])


def _fit_directions(moments: _Moments, term_count: int, covariance: Floats, query_covariance: Floats) -> Floats:
    """Return directions [..., G, F, R] whose outer products best span the models' matrices.

    Orthogonal iteration finds their subspace, and alternating least squares the directions within it.
    """
    matrices = moments.sums / np.sqrt(moments.precisions + term_count / covariance.sum())[..., None, None]
    products = matrices
    for _ in range(_SUBSPACE_ITERATION_COUNT):
        directions = np.linalg.eigh((products @ products.mT).sum(axis=-3))[1][..., -term_count:]
        products = matrices @ directions[..., None, :, :]
    identity = np.eye(term_count)
    for _ in range(_DIRECTION_ITERATION_COUNT):
        products, cosines = matrices @ directions[..., None, :, :], directions.mT @ directions
        coefficients = np.einsum("...mfr,...fr->...mr", products, directions)
        coefficients = coefficients @ np.linalg.inv(cosines**2 + _RIDGE * identity)
        grams = (coefficients.mT @ coefficients) * (cosines + _RIDGE * identity) + 1e-12 * identity
        solutions = np.einsum("...mfr,...mr->...fr", products, coefficients) @ np.linalg.inv(grams)
        # Each direction occurs twice in its term, so the full step would oscillate.
        directions = _normalize_columns(directions + _normalize_columns(solutions))
    return np.asarray(
        directions / np.sqrt((directions * (query_covariance @ directions)).sum(-2, keepdims=True) + 1e-9)
    )


def _project_sums(sums: Floats, directions: Floats) -> Floats:
    return np.asarray(np.einsum("...mfr,...fr->...mr", sums @ directions[..., None, :, :], directions))


def _normalize_columns(vectors: Floats) -> Floats:
    return np.asarray(vectors / np.maximum(np.linalg.norm(vectors, axis=-2, keepdims=True), 1e-20))
