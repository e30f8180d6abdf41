"""The model of a firm's bills, and its fit on a log scale. See journal/bill-model.md.

    bill = paid * (input_price * prompt + answer)

`prompt` and `answer` are a row's tokens at the list prices of its time. Where the log lacks a count, the table's stands
in for it, times the firm's length. A group is one model during one contract. Its three factors are near 1 unless the
data reject that, so what all groups share is taken for the firm's lengths, and applies to untried models too.
"""

from typing import NamedTuple

import numpy as np

from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.elementary import compute_exp, compute_log
from fedrouter.numerics.linear_systems import sum_in_order, sum_pairwise

# The indices of the log factors. The firm has the first three, and each group the last three. UNLISTED_PRICE is on the
# input price that the table has assumed for the models without one.
PROMPT_LENGTH, ANSWER_LENGTH, UNLISTED_PRICE, INPUT_PRICE, PAID_SHARE, VERBOSITY = range(6)
FACTOR_COUNT, _FIRM_FACTOR_COUNT = 6, 3
# The negative log prior odds of a factor that is not near 1: of a discount, and of any other.
DISCOUNT_LOSS, EXCEPTION_LOSS = 2.0, 7.0
# The prior variances of a group's factors: the usual ones, and that of an exception.
_USUAL_VARIANCES, _EXCEPTION_VARIANCE = np.array([0.02, 0.01, 0.05]) ** 2, 1.0
# Of the Student t distribution of a bill's error.
_DEGREES_OF_FREEDOM = 4.0
# Exceptions are chosen again after each of the steps in between, for one kind of factor at a time.
_FIRST_STEP_COUNT, _SELECTION_STEP_COUNT, _LAST_STEP_COUNT = 4, 9, 2
_MAX_STEP, _NOISE_DEVIATION_COUNT = 1.0, 2.0
_LENGTH_GRID = np.arange(-80, 81) / 20


class Observations(NamedTuple):
    """B sums, each of which is expected to equal `sum(parts * exp(loadings @ factors))`."""

    groups: Array  # [B]
    values: Floats  # [B]
    variances: Floats  # [B]; of the logarithm.
    is_bill: Array  # [B]; the others are token counts.
    parts: Floats  # [2, B]; of the prompts and of the answers.
    loadings: Floats  # [2, B, FACTOR_COUNT]; 1 for each factor that applies.


class Prior(NamedTuple):
    firm_precision: Floats  # [3, 3]
    discount_losses: Floats  # [G]


class Fit(NamedTuple):
    factors: Floats  # [G, FACTOR_COUNT]; logarithms. The firm's are equal in all rows.
    loss: float  # The negative log posterior density, up to a constant.


def fit_factors(observations: Observations, prior: Prior) -> list[Fit]:
    """Return three local optima: from the likeliest lengths, from free paid shares, and from free input prices."""
    factors, has_other_price = _search_lengths(observations, prior)
    starts = np.zeros((3, len(factors), FACTOR_COUNT), np.bool_)
    starts[:, :, PAID_SHARE] = has_other_price
    starts[1, :, PAID_SHARE] = starts[2, :, INPUT_PRICE] = True
    return [_minimize_loss(observations, prior, factors, start[:, _FIRM_FACTOR_COUNT:]) for start in starts]


def compute_price_losses(log_shares: Floats, variances: Floats | float, discount_losses: Floats | float) -> Floats:
    """Return the loss of each observed log share of the list price, as noise or else as an exception."""
    squares = log_shares * log_shares / 2
    exception_losses = np.where(log_shares < 0, discount_losses, EXCEPTION_LOSS) + squares / _EXCEPTION_VARIANCE
    return np.asarray(np.minimum(squares / variances, exception_losses))


def _search_lengths(observations: Observations, prior: Prior) -> tuple[Floats, Array]:
    """Return factors with the lengths that leave the least loss, and the groups [G] that then pay another price."""
    groups, values, variances, is_bill, parts, loadings = observations
    group_count = len(prior.discount_losses)
    lengths, precisions = np.zeros(FACTOR_COUNT), np.ones(2)
    for part in (PROMPT_LENGTH, ANSWER_LENGTH):
        weights = (~is_bill & (parts[part] > 0)) / (variances + _USUAL_VARIANCES[-1] * part)
        precisions[part] += sum_pairwise(weights)
        lengths[part] = sum_pairwise(weights * compute_log(values / sum_in_order(parts.T))) / precisions[part]
    # The grid moves the length that the counts leave open, or both.
    directions = np.zeros(FACTOR_COUNT)
    directions[:2] = precisions.min() / precisions
    grid = lengths + _LENGTH_GRID[:, None] * directions
    weights = is_bill / (variances + _USUAL_VARIANCES[-1])
    scales = compute_exp(grid[:, :2].T)
    expected = sum(np.where(loadings[part, :, part], scales[part, :, None], 1) * parts[part] for part in range(2))
    totals = np.bincount(groups, weights, group_count) + 1e-30
    errors: Array = np.array(
        [np.bincount(groups, weights * row, group_count) for row in compute_log(values / expected)]
    )
    errors, variances = errors / totals, 1 / totals + _USUAL_VARIANCES[-1]
    losses = compute_price_losses(errors, variances, prior.discount_losses)
    best = (sum_pairwise(losses) + precisions.min() * _LENGTH_GRID * _LENGTH_GRID / 2).argmin()
    has_other_price = losses[best] < errors[best] * errors[best] / 2 / variances
    return np.tile(grid[best], (group_count, 1)), has_other_price


def _minimize_loss(observations: Observations, prior: Prior, factors: Floats, is_exception: Array) -> Fit:
    """Take Gauss-Newton steps from `factors`. `is_exception` [G, 3] marks the group factors that start as such."""
    for index in range(-_FIRST_STEP_COUNT, _SELECTION_STEP_COUNT + _LAST_STEP_COUNT):
        errors, gradients = _linearize_observations(observations, factors)
        # The first steps are far from the optimum, where every bill would pass for an outlier.
        squares = errors * errors * observations.is_bill * (index >= 0)
        variances = np.maximum(
            (_DEGREES_OF_FREEDOM * observations.variances + squares) / (_DEGREES_OF_FREEDOM + 1), observations.variances
        )
        prior_variances = np.where(is_exception, _EXCEPTION_VARIANCE, _USUAL_VARIANCES)
        targets = errors + sum_in_order(gradients * factors[observations.groups])
        means, posterior_variances = _solve_linear_model(
            observations.groups, gradients, targets, 1 / variances, prior.firm_precision, prior_variances
        )
        factors = factors + np.clip(means - factors, -_MAX_STEP, _MAX_STEP)
        if 0 <= index < _SELECTION_STEP_COUNT:
            # What the observations alone say about each factor, without its own prior.
            precisions = np.maximum(1 / posterior_variances - 1 / prior_variances, 1e-9)
            estimates = means[:, _FIRM_FACTOR_COUNT:] / posterior_variances / precisions
            gains = 1 / (1 / precisions + _USUAL_VARIANCES) - 1 / (1 / precisions + _EXCEPTION_VARIANCE)
            is_rejected = gains * estimates * estimates / 2 > _get_exception_losses(estimates, prior)
            is_exception = np.where(np.arange(3) == index % 3, is_rejected, is_exception)
    errors = _linearize_observations(observations, factors)[0]
    squares, (firm, own) = errors * errors / observations.variances, np.hsplit(factors, [_FIRM_FACTOR_COUNT])
    bill_losses = (_DEGREES_OF_FREEDOM + 1) * compute_log(1 + squares / _DEGREES_OF_FREEDOM)
    losses = (
        np.where(observations.is_bill, bill_losses, squares) / 2,
        firm[0] * prior.firm_precision * firm[0, :, None] / 2,
        own * own / prior_variances / 2 + is_exception * _get_exception_losses(own, prior),
    )
    loss = float(sum_pairwise(np.concatenate([entry.ravel() for entry in losses])))
    return Fit(_match_totals(observations, factors, errors), loss)


def _match_totals(observations: Observations, factors: Floats, errors: Floats) -> Floats:
    """Add to each paid share what the fit leaves of the group's total bill for counted tokens, beyond its noise.

    A few sums, such as those of prompts with a surcharge, can be outliers and yet hold much of the spend.
    """
    groups, values, variances, is_bill, _, loadings = observations
    values = values * is_bill * (loadings[0, :, PROMPT_LENGTH] + loadings[1, :, ANSWER_LENGTH] == 0)
    totals, expected, squares = (
        np.bincount(groups, column, len(factors)) + 1e-30
        for column in (values, values / compute_exp(errors), values * values * variances)
    )
    steps, noise = compute_log(totals / expected), _NOISE_DEVIATION_COUNT * np.sqrt(squares) / totals
    return np.asarray(factors + np.outer(steps - np.clip(steps, -noise, noise), np.arange(FACTOR_COUNT) == PAID_SHARE))


def _get_exception_losses(factors: Floats, prior: Prior) -> Floats:
    is_discount = (np.arange(_FIRM_FACTOR_COUNT, FACTOR_COUNT) == PAID_SHARE) & (factors < 0)
    return np.where(is_discount, prior.discount_losses[:, None], EXCEPTION_LOSS)


def _linearize_observations(observations: Observations, factors: Floats) -> tuple[Floats, Floats]:
    """Return the log ratios [B] of the values to the expected ones, and the latter's gradients [B, FACTOR_COUNT]."""
    parts = observations.parts * compute_exp(sum_in_order(observations.loadings * factors[observations.groups]))
    totals = parts[0] + parts[1]
    gradients = observations.loadings * (parts / totals)[..., None]
    return compute_log(observations.values / totals), gradients[0] + gradients[1]


def _solve_linear_model(
    groups: Array, gradients: Floats, targets: Floats, weights: Floats, firm_precision: Floats, prior_variances: Floats
) -> tuple[Floats, Floats]:
    """Return the posterior means [G, FACTOR_COUNT], and the variances [G, 3] of the groups' own factors."""
    group_count, size = len(prior_variances), FACTOR_COUNT * (FACTOR_COUNT + 1)
    products = (weights[:, None] * gradients)[:, :, None] * np.column_stack([gradients, targets])[:, None]
    sums: Array = np.bincount((groups[:, None] * size + np.arange(size)).ravel(), products.ravel(), group_count * size)
    firm_rows, own_rows = np.hsplit(sums.reshape(group_count, FACTOR_COUNT, -1), [_FIRM_FACTOR_COUNT])
    own_columns = slice(_FIRM_FACTOR_COUNT, FACTOR_COUNT)
    own_covariances = _invert_matrices(own_rows[..., own_columns] + np.eye(3) / prior_variances[:, None])
    # The groups' factors are eliminated from the normal equations.
    gains = _multiply_matrices(own_covariances, own_rows)
    reduced = sum_pairwise(np.moveaxis(firm_rows - _multiply_matrices(firm_rows[..., own_columns], gains), 0, -1))
    covariance = _invert_matrices(reduced[:, :_FIRM_FACTOR_COUNT] + firm_precision)
    firm_means, slopes = sum_in_order(covariance * reduced[:, -1]), gains[..., :_FIRM_FACTOR_COUNT]
    variances = own_covariances.diagonal(0, 1, 2) + sum_in_order(_multiply_matrices(slopes, covariance) * slopes)
    own_means = gains[..., -1] - sum_in_order(slopes * firm_means)
    return np.column_stack([np.tile(firm_means, (group_count, 1)), own_means]), variances


def _multiply_matrices(left: Floats, right: Floats) -> Floats:
    """Return `left @ right` for an inner size of 3, summed in order."""
    first, second, third = (left[..., index, None] * right[..., index, None, :] for index in range(3))
    return np.asarray(first + second + third)


def _invert_matrices(matrices: Floats) -> Floats:
    """Invert symmetric matrices [..., 3, 3] by their cofactors."""
    following, last = matrices[..., [1, 2, 0], :], matrices[..., [2, 0, 1], :]
    cofactors = following[..., [1, 2, 0]] * last[..., [2, 0, 1]] - following[..., [2, 0, 1]] * last[..., [1, 2, 0]]
    return np.asarray(cofactors / sum_in_order(cofactors[..., 0, :] * matrices[..., 0, :])[..., None, None])
