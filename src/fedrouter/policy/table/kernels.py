"""The records of the compiled decision function, and its last step: choosing the model within a query's region.

The steps before are `quantization`, then `region_search` or `region_products`. `reference` specifies the result.
"""

import functools
import struct
from collections.abc import Callable
from typing import Any

import numpy as np

from fedrouter.formats.federation import MAX_MODEL_COUNT
from fedrouter.formats.table import MAX_ATOM_COUNT, NO_EVIDENCE_MARGIN
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import allocate_arrays, compile_inline, define_kernel
from fedrouter.policy.decision import NO_QUALITY_LOSS_LIMIT
from fedrouter.policy.decision import UNKNOWN_CACHED_TOKENS as UNKNOWN_CACHED_TOKENS
from fedrouter.policy.table.packing import SLOPES_PER_PASS, PackedTable
from fedrouter.policy.table.reference import (
    ATOM_STEP_COUNT,
    ATOM_VALUE_SCALE,
    MAX_ATOM_VALUE,
    MAX_CURVATURE_POSITION,
    MAX_LINK_SCORE,
    OVERLAP_SHIFT,
)

STATUS_OK = 0
STATUS_NOT_FINITE = 1
STATUS_ZERO_VECTOR = 2
STATUS_NO_ELIGIBLE_MODEL = 3
FLAG_UNFAMILIAR = 1
FLAG_EXPLORED = 2
# The chosen model and up to three fallbacks, padded with NO_MODEL.
RANKING_LENGTH = 4
RANK_BITS = 12
NO_MODEL = (1 << RANK_BITS) - 1
MASK_SIZE = MAX_MODEL_COUNT // 8
# Times `2 - quality`, this ranks the models beyond `max_quality_loss` by quality, and after every other model.
BEYOND_LOSS_LIMIT_BOUND = -1e300

# Bit i of `allowed_mask` allows model i. A nonzero `explore` explores. An `input_tokens` of 0 stands for
# the typical length. With a nonzero `ignores_embedding`, the cooperative-wide estimates decide.
# `max_quality_loss` counts from the best model, and `max_length_loss` from the choice for an empty prompt.
# `task` is a task number in the list of the table's header.
PARAMETER_DTYPE = np.dtype(
    [
        ("cost_weight", "<f8"), ("min_quality", "<f8"), ("max_cost", "<f8"), ("max_quality_loss", "<f4"),
        ("max_length_loss", "<f4"), ("allowed_mask", "<u4", MASK_SIZE // 4),
        ("explore", "u1"), ("ignores_embedding", "u1"), ("task", "<u2"), ("cached_tokens", "<u4"),
        ("input_tokens", "<u4"),
    ]
)  # fmt: skip
PARAMETER_STRUCT = struct.Struct(f"<dddff{MASK_SIZE}sBBHII")
# `ranking` has RANK_BITS bits for each rank, starting at the least significant.
DECISION_DTYPE = np.dtype(
    [("status", "u1"), ("flags", "u1"), ("region", "<u2"), ("ranking", "<i8"), ("quality", "<f4"), ("cost", "<f4")]
)

_EMPTY_RANKING = (1 << RANK_BITS * RANKING_LENGTH) - 1
# The link functions run over this many queries at once, which hides the latency of square roots and divisions.
_CHUNK_ROW_COUNT = 16
# From this index on, a model rarely enters the ranking, so a branch is predicted well.
_MIN_SKIPPED_MODEL = 32


def unpack_masks(parameters: Array, model_count: int) -> Array:
    """Return [..., model_count]: whether each PARAMETER_DTYPE record allows each model."""
    masks = np.array(parameters["allowed_mask"], order="C").view(np.uint8)
    return np.unpackbits(masks, axis=-1, count=model_count, bitorder="little").view(bool)


def bind_model_choice(table: PackedTable, model_count: int) -> Callable[[Array, Array, int, Array, Array], None]:
    """Return the kernel for one table. It holds the GIL, so threads can share its scratch arrays."""
    scratch = allocate_arrays(
        (np.float32, (_CHUNK_ROW_COUNT, table.scores.shape[1])),
        (np.float64, (table.model_values.shape[1],)),
        (np.int32, table.atom_means.shape),
    )
    arrays = table.feature_means, table.slope_groups, table.scores, table.slopes, table.costs_and_margins
    later_arrays = table.typical_prompts, table.model_values, table.task_scores
    atom_arrays = table.atom_means, table.atom_overlaps, table.atom_ramps, table.atom_scores
    return functools.partial(load_model_choice(), *arrays, *later_arrays, *atom_arrays, model_count, *scratch)


@compile_inline
def _apply_cost_link(score: Any) -> Any:
    reduced = min(np.abs(score), np.float32(MAX_LINK_SCORE)) * np.float32(0.0625)
    magnitude = reduced + np.sqrt(np.float32(1) + reduced * reduced)
    for _ in range(4):
        magnitude = magnitude * magnitude
    return np.float32(1) / magnitude if score < 0 else magnitude


@compile_inline
def _add_terms(weights: tuple[Any, Any, Any, Any], slopes: Array, scores: Array) -> None:
    """Add SLOPES_PER_PASS terms to each score, in the reference's order."""
    for index in range(len(scores)):
        total = scores[index] + weights[0] * slopes[0, index] + weights[1] * slopes[1, index]
        scores[index] = total + weights[2] * slopes[2, index] + weights[3] * slopes[3, index]


@compile_inline
def _square_position(position: Any) -> Any:
    clipped = min(np.abs(position), np.float32(MAX_CURVATURE_POSITION))
    return clipped * clipped - np.float32(1)


@compile_inline
def _compute_scores(features: Array, means: Array, slopes: Array, model_count: int, scores: Array) -> None:
    for step in range(len(slopes)):
        if SLOPES_PER_PASS * step < len(means):
            x, mean = features[SLOPES_PER_PASS * step :], means[SLOPES_PER_PASS * step :]
            weights = x[0] - mean[0], x[1] - mean[1], x[2] - mean[2], x[3] - mean[3]
        else:
            y = scores[2 * model_count :]
            weights = _square_position(y[0]), _square_position(y[1]), _square_position(y[2]), _square_position(y[3])
        _add_terms(weights, slopes[step], scores)


@compile_inline
def start_pursuit(features: Array, means: Array, values: Array) -> Any:
    """Fill `values`, and return the best atom's key, which is positive if that atom is present.

    A key holds a value and the complement of its index, so that one vectorized maximum finds the best atom.
    """
    best_key, limit = np.int32(-(2**31)), np.float32(MAX_ATOM_VALUE)
    for atom in range(len(values)):
        value = (features[atom] - means[atom]) * np.float32(ATOM_VALUE_SCALE)
        values[atom] = np.int32(min(max(value, -limit), limit))
        best_key = max(best_key, np.int32(np.int32(values[atom] * MAX_ATOM_COUNT) - np.int32(atom)))
    return best_key


@compile_inline
def subtract_best_atom(key: Any, overlaps: Array, ramps: Array, values: Array) -> tuple[Any, Any, Any]:
    """Return the atom of a positive `key`, its presence, and the best key among the remaining `values`."""
    best_atom = np.uint64(-key % MAX_ATOM_COUNT)
    best_value, best_key = values[best_atom], np.int32(-(2**31))
    presence = (np.float32(best_value) - ramps[best_atom, 0]) * ramps[best_atom, 1]
    for atom in range(len(values)):
        values[atom] -= np.int32(np.int32(best_value * np.int32(overlaps[best_atom, atom])) >> OVERLAP_SHIFT)
        best_key = max(best_key, np.int32(np.int32(values[atom] * MAX_ATOM_COUNT) - np.int32(atom)))
    return best_atom, min(max(presence, np.float32(0)), np.float32(1)), best_key


@compile_inline
def _add_atom_scores(
    features: Array, means: Array, overlaps: Array, ramps: Array, atom_scores: Array, variant: int, values: Array,
    scores: Array,
) -> None:  # fmt: skip
    best_key = start_pursuit(features, means, values)
    for _ in range(ATOM_STEP_COUNT):
        if best_key <= 0:
            return
        atom, presence, best_key = subtract_best_atom(best_key, overlaps, ramps, values)
        for column in range(atom_scores.shape[2]):
            scores[column] += presence * atom_scores[atom, variant, column]


@compile_inline
def _compute_outcomes(
    factors: Array, values: Array, model_values: Array, model_count: int, typical_prompt: Array, entry: Any,
    outcomes: Array,
) -> None:  # fmt: skip
    """Fill `outcomes` with quality, cost, output cost, and the margin, which is infinite for an excluded model.

    `factors` holds the cost link of each score.
    """
    given_length, costs = np.float32(entry.input_tokens), values[0]
    typical_length, cached_share = typical_prompt[0], typical_prompt[1]
    cached_length, has_cached_length = np.float32(entry.cached_tokens), entry.cached_tokens != UNKNOWN_CACHED_TOKENS
    for model in range(len(costs)):
        outcomes[0, model] = np.float32(1) / (np.float32(1) + factors[model])
    for model in range(len(costs)):
        factor = factors[np.uint64(model_count) + np.uint64(model)]
        length_factor = factor if model_values[3, model] else np.float32(1)
        length = given_length if given_length else typical_length * length_factor
        length -= (min(cached_length, length) if has_cached_length else length * cached_share) * model_values[4, model]
        outcomes[2, model] = costs[model] * factor
        outcomes[1, model] = outcomes[2, model] + length * model_values[0, model]
    for model in range(len(costs)):
        is_too_long = given_length > model_values[1, model]
        outcomes[3, model] = values[1, model] + (np.float32(np.inf) if is_too_long else np.float32(0))
    for word in range((model_count + 31) >> 5):
        excluded_bits = np.int64(~entry.allowed_mask[word]) & (1 << min(32, model_count - 32 * word)) - 1
        for bit in range(32 if excluded_bits else 0):
            if excluded_bits >> bit & 1:
                outcomes[3, np.uint64(32 * word + bit)] = np.inf


@compile_inline
def _compute_bounds(outcomes: Array, entry: Any, max_margin: float, margin_sign: float, bounds: Array) -> None:
    """Set `utility + margin_sign * margin` for the eligible models with a margin below `max_margin`, and else -inf."""
    cost_weight, max_cost = entry.cost_weight, entry.max_cost
    max_margin = NO_EVIDENCE_MARGIN if entry.min_quality > 0 else max_margin
    for model in range(len(bounds)):
        quality, cost, margin = outcomes[0, model], outcomes[1, model], np.float64(outcomes[3, model])
        is_eligible = (margin < max_margin) & (cost <= max_cost)
        bounds[model] = quality - cost_weight * cost + margin_sign * margin if is_eligible else -np.inf


@compile_inline
def _apply_loss_limit(outcomes: Array, margins: Array, model_count: int, entry: Any, bounds: Array) -> Any:
    """Lower the bounds of the models beyond the loss limit, and return the lowest quality less margin within it."""
    has_length_limit = entry.input_tokens > 0 and entry.max_length_loss < NO_QUALITY_LOSS_LIMIT
    max_loss, cost_weight = entry.max_quality_loss, 0.0
    if has_length_limit:
        max_loss, cost_weight = entry.max_length_loss, entry.cost_weight
    best_bound = threshold = -np.inf
    if max_loss < NO_QUALITY_LOSS_LIMIT:
        for model in range(model_count):
            quality = np.float64(outcomes[0, model]) - margins[model]
            bound = quality - cost_weight * outcomes[2, model] if bounds[model] > -np.inf else -np.inf
            threshold = quality - max_loss if bound > best_bound else threshold
            best_bound = max(best_bound, bound)
        for model in range(model_count):
            quality = np.float64(outcomes[0, model]) - margins[model]
            is_beyond = (quality < threshold) & (bounds[model] > -np.inf)
            bounds[model] = BEYOND_LOSS_LIMIT_BOUND * (2 - quality) if is_beyond else bounds[model]
    return threshold


@compile_inline
def _rank_models(bounds: Array, model_count: int) -> int:
    # An insertion into the four highest bounds, with no branch to mispredict. The largest shift changes nothing.
    first = second = third = fourth = -np.inf
    ranking = _EMPTY_RANKING
    for model in range(model_count):
        bound = bounds[model]
        if model >= _MIN_SKIPPED_MODEL and bound <= fourth:
            continue
        shift = RANK_BITS * (np.int64(bound <= first) + (bound <= second) + (bound <= third) + (bound <= fourth))
        ranking = (ranking + ((NO_MODEL * (ranking >> shift) + model) << shift)) & _EMPTY_RANKING
        fourth, third = max(fourth, min(third, bound)), max(third, min(second, bound))
        second, first = max(second, min(first, bound)), max(first, bound)
    return ranking


@compile_inline
def _find_explored_model(
    outcomes: Array, bonuses: Array, is_in_logits: Array, min_quality: float, utilities: Array
) -> int:
    """`utilities` holds each eligible model's utility, and else -inf. `min_quality` applies after the bonus."""
    best_value, best_model = -np.inf, NO_MODEL
    for model in range(len(utilities)):
        quality = np.float64(outcomes[0, model])
        bonus = bonuses[model] * (quality * (1 - quality) if is_in_logits[model] else 1.0)
        if utilities[model] + bonus > best_value and quality + bonus >= min_quality:
            best_value, best_model = utilities[model] + bonus, model
    return best_model


@compile_inline
def _choose_model(
    outcomes: Array, values: Array, is_in_logits: Array, model_count: int, entry: Any, bounds: Array, decision: Any
) -> None:
    if entry.min_quality > 0:
        for model in range(model_count):
            if outcomes[0, model] - values[3, model] < entry.min_quality:
                outcomes[3, model] = np.inf
    ranking, threshold = _EMPTY_RANKING, -np.inf
    # Models without evidence are candidates only if no other is eligible.
    for max_margin in (NO_EVIDENCE_MARGIN, np.inf):
        if ranking == _EMPTY_RANKING:
            _compute_bounds(outcomes, entry, max_margin, -1.0, bounds)
            threshold = _apply_loss_limit(outcomes, values[1], model_count, entry, bounds)
            ranking = _rank_models(bounds, model_count)
    if entry.explore:
        _compute_bounds(outcomes, entry, np.inf, 0.0, bounds)
        explored_model = _find_explored_model(outcomes, values[2], is_in_logits, threshold, bounds[:model_count])
        if explored_model != ranking & NO_MODEL:
            fallbacks = ranking
            for shift in (2 * RANK_BITS, RANK_BITS, 0):
                if ranking >> shift & NO_MODEL == explored_model:
                    fallbacks = ranking >> shift + RANK_BITS << shift | ranking & (1 << shift) - 1
            ranking = (fallbacks << RANK_BITS | explored_model) & _EMPTY_RANKING
            decision.flags |= FLAG_EXPLORED
    decision.ranking = ranking
    if ranking == _EMPTY_RANKING:
        decision.status = STATUS_NO_ELIGIBLE_MODEL
    else:
        decision.quality, decision.cost = outcomes[0, ranking & NO_MODEL], outcomes[1, ranking & NO_MODEL]


@define_kernel(
    *((np.float32, 2), (np.int32, 1), (np.float32, 2), (np.float32, 4), (np.float32, 3)),
    *((np.float32, 2), (np.float32, 2), (np.float32, 2), (np.float32, 1), (np.int8, 2), (np.float32, 2)),
    *((np.float32, 3), int, (np.float32, 2), (np.float64, 1), (np.int32, 1)),
    *((np.float32, 2), (PARAMETER_DTYPE, 1), int, (DECISION_DTYPE, 1), (np.float32, 2)),
)
def load_model_choice(
    feature_means: Array, slope_groups: Array, scores: Array, slopes: Array, costs_and_margins: Array,
    typical_prompts: Array, model_values: Array, task_scores: Array, atom_means: Array, atom_overlaps: Array,
    atom_ramps: Array, atom_scores: Array, model_count: int, factors: Array, bounds: Array, atom_values: Array,
    features: Array, parameters: Array, row_count: int, decisions: Array,
    outcomes: Array,
) -> None:  # fmt: skip
    """Complete the first `row_count` decisions. A single row of `parameters` applies to all of them.

    `outcomes` [4, M'] ends with the result of `_compute_outcomes` for the last valid query.
    """
    if len(parameters) != 1 and len(parameters) < row_count:
        raise ValueError("parameters has neither 1 nor row_count rows")
    for start in range(0, row_count, _CHUNK_ROW_COUNT):
        chunk_size = min(_CHUNK_ROW_COUNT, row_count - start)
        for index in range(chunk_size):
            row = np.uint64(start + index)
            if parameters[np.uint64(min(start + index, len(parameters) - 1))].ignores_embedding:
                decisions[row].status, decisions[row].flags, decisions[row].region = STATUS_OK, FLAG_UNFAMILIAR, 0
                for column in range(feature_means.shape[1]):
                    features[row, column] = feature_means[-1, column]
        # A prefetch of the regions' rows: in this short loop their cache misses overlap. The sum is overwritten below.
        for index in range(chunk_size):
            region = decisions[np.uint64(start + index)].region
            total = scores[region, 0] + scores[region, -1] + costs_and_margins[region, 0, 0]
            total += costs_and_margins[region, 1, 0] + np.float32(slope_groups[region]) + typical_prompts[region, 0]
            factors[index, 0] = total + feature_means[region, 0] if feature_means.shape[1] else total
        for index in range(chunk_size):
            row = np.uint64(start + index)
            region = np.uint64(len(scores) - 1 if decisions[row].flags else decisions[row].region)
            for column in range(factors.shape[1]):
                factors[index, column] = scores[region, column]
            group, task = slope_groups[region], parameters[np.uint64(min(start + index, len(parameters) - 1))].task
            is_tagged = 0 < task <= len(task_scores)
            if is_tagged:
                group += len(slopes) >> 1
                for column in range(factors.shape[1]):
                    factors[index, column] += task_scores[np.uint64(task - 1), column]
            _compute_scores(features[row], feature_means[region], slopes[np.uint64(group)], model_count, factors[index])
            if len(atom_means) and not decisions[row].flags:
                _add_atom_scores(
                    features[row, feature_means.shape[1] :], atom_means, atom_overlaps, atom_ramps, atom_scores,
                    1 if is_tagged else 0, atom_values, factors[index],
                )  # fmt: skip
        for index in range(chunk_size):
            for column in range(factors.shape[1]):
                factors[index, column] = _apply_cost_link(factors[index, column])
        for index in range(chunk_size):
            decision = decisions[np.uint64(start + index)]
            decision.ranking = decision.quality = decision.cost = 0
            if decision.status == STATUS_OK:
                entry = parameters[np.uint64(min(start + index, len(parameters) - 1))]
                region = np.uint64(len(scores) - 1 if decision.flags else decision.region)
                values, prompt = costs_and_margins[region], typical_prompts[region]
                _compute_outcomes(factors[index], values, model_values, model_count, prompt, entry, outcomes)
                _choose_model(outcomes, values, model_values[2], model_count, entry, bounds, decision)
