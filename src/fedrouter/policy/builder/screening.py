"""Detection of firms whose scores or costs contradict those of the other firms."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.design import Design
from fedrouter.policy.builder.effects import Cells
from fedrouter.policy.builder.shrinkage import Floats

# With fewer firms, there is no majority to contradict.
MIN_SCREENED_FIRM_COUNT = 3
MAX_COST_RATIO = 10.0
_MAX_INVERTED_SLOPE = -0.3
_MIN_STANDARD_SCORE = 4.0


def find_inverted_firms(design: Design, predictions: Cells, common_scores: Cells) -> NDArray[np.bool_]:
    """Return whether each firm's mean qualities fall where those of all firms rise.

    The first test uses `common_scores`, the mean logit over all models, which a firm cannot shape by dominating a
    rarely tried model. The second uses the predicted qualities and also works if all queries are equally hard. A firm
    that only prefers other models still agrees on which queries are hard, and passes both.
    """
    weights = np.minimum(design.counts, 100)
    difficulty_slopes, difficulty_agreement = _regress_by_firm(design, common_scores, weights, design.firm_models)
    slopes, overall_agreement = _regress_by_firm(design, predictions, weights, design.firms)
    # A firm that dominates its regions partly agrees with itself, so agreement also needs a typical slope.
    is_agreeing = (difficulty_agreement > 3) & (difficulty_slopes > 0.4 * np.median(difficulty_slopes))
    is_inverted = (difficulty_agreement < -_MIN_STANDARD_SCORE) | (
        (slopes < _MAX_INVERTED_SLOPE) & (overall_agreement < -_MIN_STANDARD_SCORE) & ~is_agreeing
    )
    firm_count = np.count_nonzero(np.bincount(design.firms))
    return np.asarray(is_inverted & (firm_count >= max(MIN_SCREENED_FIRM_COUNT, 2 * is_inverted.sum() + 1)))


def find_cost_errors(design: Design, log_ratios: Cells) -> Floats:
    """Return [firm_count, M] log ratios of a firm's costs to the median firm's; 0 where within MAX_COST_RATIO.

    `log_ratios` compare each cell's cost with a prediction that ignores the firm.
    """
    shape = design.firm_count, design.model_count
    cell_counts = np.bincount(design.firm_models, minlength=shape[0] * shape[1]).reshape(shape)
    means = np.bincount(design.firm_models, log_ratios, cell_counts.size).reshape(shape) / np.maximum(cell_counts, 1)
    has_cells, errors = cell_counts > 0, np.zeros(shape)
    firms = np.flatnonzero(has_cells.any(axis=1))
    if len(firms) < MIN_SCREENED_FIRM_COUNT:
        return errors

    def find_outliers(values: Floats) -> Floats:
        deviations = values - np.median(values)
        return np.where(np.abs(deviations) > np.log(MAX_COST_RATIO), deviations, 0)

    # Whole firms come first, because bad firms can be the majority of those that tried a rare model.
    errors[firms] = find_outliers(np.nanmedian(np.where(has_cells, means, np.nan)[firms], axis=1))[:, None]
    for model in np.flatnonzero(has_cells.sum(axis=0) >= MIN_SCREENED_FIRM_COUNT):
        peers = has_cells[:, model]
        errors[peers, model] += find_outliers((means - errors)[peers, model])
    return np.asarray(errors * has_cells)


def _regress_by_firm(
    design: Design, predictions: Cells, weights: Cells, groups: NDArray[np.intp]
) -> tuple[Floats, Floats]:
    """Return each firm's slope of quality on `predictions`, both centered within `groups`, and its t statistic."""
    totals = np.maximum(np.bincount(groups, weights), 1e-9)
    inputs, outputs = (
        values - (np.bincount(groups, weights * values) / totals)[groups] for values in (predictions, design.quality)
    )
    input_squares, products, output_squares = (
        np.bincount(design.firms, weights * values, design.firm_count)
        for values in (inputs * inputs, inputs * outputs, outputs * outputs)
    )
    slopes = products / (input_squares + 1e-9)
    freedom = np.maximum(np.bincount(design.firms, minlength=design.firm_count) - 2, 1)
    # The floor is a tenth of the variance of a fair binary score.
    residual_variances = np.maximum((output_squares - slopes * products) / freedom, 0.025)
    return slopes, slopes * np.sqrt(input_squares / residual_variances)
