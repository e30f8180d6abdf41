"""The slope of a source's dollars on its prompts, which shows the input price that it pays.

See journal/bug-discount-passes-for-short-answers.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening import compute_medians
from fedrouter.policy.builder.settings import compute_critical_score

# A model has a discount if its slope is significantly below this share of the other models'.
_MAX_PAID_SHARE = 0.85
# The standard error of a median over that of a mean.
_MEDIAN_ERROR_RATIO = 1.25
_MIN_CELL_COUNT = 30


def compute_source_moments(design: Design, cells: NDArray[np.intp], prompts: Floats) -> Floats:
    """Return the sums [3, firm_count, M] of x * x, x * y and y * y in `cells`, for x `prompts` [C] and y the costs."""
    values, counts = np.array([prompts[cells], design.costs[cells]], np.float64), design.counts[cells]
    sources, shape = design.firm_models[cells], (design.firm_count, design.model_count)
    # Topics and firms differ in their answers too, so only the lengths within both show the price.
    regions = (
        design.centroid_regions[design.centroids[cells]].astype(np.intp) * design.model_count + design.models[cells]
    )
    for labels in (regions, sources) * 3:
        means = (
            np.array([np.bincount(labels, counts * row)[labels] for row in values])
            / np.bincount(labels, counts)[labels]
        )
        values -= means
    products = counts * values[[0, 0, 1]] * values[[0, 1, 1]]
    return np.array([np.bincount(sources, row, shape[0] * shape[1]).reshape(shape) for row in products])


def estimate_answer_discounts(design: Design, prompt_costs: Floats) -> Floats:
    """Return the log ratio [M] of each model's answer costs at its list price to those billed, or 0 if it is unclear.

    `prompt_costs` [C] are at the list prices, and 0 where a cell has no input tokens or is no dollar sum.
    """
    discounts, cells = np.zeros(design.model_count), np.flatnonzero((prompt_costs > 0) & (design.costs > 0))
    cell_counts = np.bincount(design.models[cells], minlength=design.model_count)
    if np.count_nonzero(cell_counts >= _MIN_CELL_COUNT) < 2:
        return discounts
    moments = compute_source_moments(design, cells, prompt_costs)
    prompts, costs = (
        np.bincount(design.models[cells], (design.counts * values)[cells], design.model_count)
        for values in (prompt_costs, design.costs)
    )
    # Prompts of one length leave only rounding errors.
    min_squares = 1e-6 * np.square(prompts) / np.maximum(design.source_counts.sum(axis=0), 1) / design.firm_count
    squares = np.ma.masked_less_equal(moments[0], min_squares)
    slopes, totals = compute_medians(moments[1] / squares), squares.sum(axis=0).filled(0)
    models = np.flatnonzero((cell_counts >= _MIN_CELL_COUNT) & (totals > 0))
    residual_squares = (moments[2] - np.square(moments[1]) / squares).sum(axis=0).filled(0).clip(0)
    for model in models if len(models) > 1 else ():
        # An unstated cache, or shorter answers to longer prompts, lower the slopes of all models.
        usual_slope = min(np.median(slopes[models[models != model]]), 1)
        error = _MEDIAN_ERROR_RATIO * np.sqrt(residual_squares[model] / cell_counts[model] / totals[model])
        if 0 < slopes[model] < _MAX_PAID_SHARE * usual_slope - compute_critical_score() * error:
            answer_costs = costs[model] * np.array([usual_slope / slopes[model], 1]) - prompts[model]
            discounts[model] = np.log(answer_costs[0] / answer_costs[1]) if answer_costs[1] > 0 else 0
    return discounts
