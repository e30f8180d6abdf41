"""Bayesian linear regression with one effect per model and a few coefficients that all models share."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Floats
from fedrouter.numerics.linear_systems import invert_matrix, sum_in_order

# Of the Student t prior on a firm's effects. Its heavy tails let enough rows show that a firm is unlike the others.
_DEGREES_OF_FREEDOM = 4
_SCALE_STEP_COUNT = 8
# The iteration starts above any plausible scale, because a small scale can be a local optimum.
_INITIAL_VARIANCE = 1.0


class Posterior(NamedTuple):
    effects: Floats  # [M]
    coefficients: Floats  # [C]
    covariance: Floats  # [M, M]; of `effects`.
    coefficient_variances: Floats  # [C]


def fit_effects(
    models: NDArray[np.intp], covariates: Floats, targets: Floats, weights: Floats, effect_covariance: Floats,
    coefficient_variances: Floats,
) -> Posterior:  # fmt: skip
    """Fit `targets = effects[models] + coefficients @ covariates`, for `covariates` [C, n] and precisions `weights`.

    The prior covariance of the effects is `effect_covariance` [M, M] times a fitted scale of at least 1.
    """
    model_count = len(effect_covariance)
    weighted = weights * np.vstack([covariates, targets])
    model_sums = np.array([np.bincount(models, values, model_count) for values in weighted])
    products = np.array([sum_in_order(values * covariates) for values in weighted])
    gram = np.block(
        [
            [np.diag(np.bincount(models, weights, model_count)), model_sums[:-1].T],
            [model_sums[:-1], products[:-1] + np.diag(1 / coefficient_variances)],
        ]
    )
    moments, effects = np.append(model_sums[-1], products[-1]), slice(model_count)
    precision = np.pad(invert_matrix(effect_covariance), (0, len(covariates)))
    scale = _INITIAL_VARIANCE / effect_covariance.diagonal().max()
    for _ in range(_SCALE_STEP_COUNT):
        covariance = invert_matrix(gram + precision / scale)
        means = sum_in_order(covariance * moments)
        # MacKay's update: the squared norm of the effects over the number of them that the rows determine.
        determined_count = model_count - sum_in_order((precision * covariance).ravel()) / scale
        squared_norm = sum_in_order(means * sum_in_order(precision * means))
        next_scale = max((_DEGREES_OF_FREEDOM + squared_norm) / (_DEGREES_OF_FREEDOM + determined_count), 1)
        if next_scale == scale:
            break
        scale = next_scale
    variances = covariance.diagonal()[model_count:]
    return Posterior(means[effects], means[model_count:], covariance[effects, effects], variances)
