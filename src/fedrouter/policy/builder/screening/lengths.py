"""The firms whose answers are far longer or shorter than the others'. See journal/bill-model.md."""

import numpy as np

from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.grouping import compute_group_means, compute_group_medians, find_first_rows, rank_keys
from fedrouter.policy.builder.model.design import MIN_COST, Design
from fedrouter.policy.builder.screening.discounts import MIN_DISCOUNT

_ITERATION_COUNT = 6


def estimate_firm_lengths(design: Design, answer_costs: Array, has_token_costs: Array) -> Floats:
    """Return the log ratio [firm_count] of each firm's answers to the median firm's, or 0 if it is small.

    `answer_costs` [C] of the models with token costs hold no discount, so screening must not take the ratio for one.
    Dollars may hold one, so their ratio counts only as far as the firm's counted prompts have it too.
    """
    has_cost, has_tokens = answer_costs > MIN_COST, has_token_costs[design.models]
    lengths = _fit_firm_effects(design, answer_costs, has_cost & has_tokens, design.cost_offsets)
    is_open = np.bincount(design.firms[has_cost & has_tokens], minlength=design.firm_count) == 0
    is_counted = has_cost & ~has_tokens & (design.input_tokens > 0)
    if is_open[design.firms[is_counted]].any():
        costs = _fit_firm_effects(design, answer_costs, is_counted, design.cost_offsets)
        if (np.abs(costs[is_open]) > MIN_DISCOUNT).any():
            prompts = _fit_firm_effects(design, design.input_tokens, is_counted, np.zeros(len(is_counted)))
            lengths[is_open] = np.clip(costs, np.minimum(prompts, 0), np.maximum(prompts, 0))[is_open]
    return lengths * (np.abs(lengths) > MIN_DISCOUNT)


def _fit_firm_effects(design: Design, cell_values: Array, is_used: Array, log_offsets: Array) -> Floats:
    """Return the log ratio [firm_count] of each firm's `cell_values` [C] to the median firm's.

    A difference that a firm's topics can explain is left to their regions.
    """
    lengths = np.zeros(design.firm_count)
    if not len(cells := np.flatnonzero(is_used)):
        return lengths
    log_values, cell_counts = np.log(cell_values[cells]) - log_offsets[cells], design.counts[cells]
    labels = rank_keys(design.contributions[cells])
    values, counts = compute_group_means(log_values, labels, cell_counts), np.bincount(labels, cell_counts)
    cells = cells[find_first_rows(labels)]
    sources = rank_keys(design.firm_models[cells])
    source_keys = design.firm_models[cells[find_first_rows(sources)]]
    (firms, models), regions = (
        np.divmod(source_keys, design.model_count),
        design.centroid_regions[design.centroids[cells]],
    )
    weights, region_values = np.ones(len(firms)), np.zeros(len(values))
    for _ in range(_ITERATION_COUNT):
        means = compute_group_means(values - region_values, sources, counts)
        levels = compute_group_medians(means - lengths[firms], models, weights)[models]
        # Without what a source has beyond its firm, or the medians and the means would drift apart in separate topics.
        excesses = means - levels - compute_group_medians(means - levels, firms, weights)[firms]
        offsets = levels + excesses
        region_values = compute_group_means(values - (offsets + lengths[firms])[sources], regions, counts)[regions]
        lengths[firms] = compute_group_means(values - region_values - offsets[sources], firms[sources], counts)[firms]
        lengths[firms] -= np.median(lengths[np.unique(firms)])
    return lengths
