"""The decision function compiled with Numba. `fedrouter.policy.reference` is its specification.

`fastmath` stays off: reassociation and fused multiply-add would make results depend on the CPU.
"""

from typing import Any, NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.reference import MAX_CURVATURE_POSITION, MAX_LINK_SCORE

STATUS_OK = 0
STATUS_NOT_FINITE = 1
STATUS_ZERO_VECTOR = 2
STATUS_NO_ELIGIBLE_MODEL = 3
FLAG_UNFAMILIAR = 1
FLAG_EXPLORED = 2
# The chosen model and up to three fallbacks, padded with NO_MODEL.
RANKING_LENGTH = 4
NO_MODEL = 255
# ONNX Runtime multiplies unsigned queries by signed weights, so quantized queries are stored with this offset.
QUERY_ZERO_POINT = 128

# Bit i of `allowed_mask` allows model i. `explore` is 0 or 1. The struct format is "<dddQQ".
PARAMETER_DTYPE = np.dtype(
    [("cost_weight", "<f8"), ("min_quality", "<f8"), ("max_cost", "<f8"), ("allowed_mask", "<u8"), ("explore", "<u8")]
)
# Byte i of `ranking`, from the least significant, is the model of rank i. The struct format is "<BBHIff".
DECISION_DTYPE = np.dtype(
    [("status", "u1"), ("flags", "u1"), ("region", "<u2"), ("ranking", "<u4"), ("quality", "<f4"), ("cost", "<f4")]
)

# The slope rows are padded to a multiple of this length, so that their loops have no scalar remainder.
_SLOPE_ALIGNMENT = 32

Array = NDArray[Any]


class PackedTable(NamedTuple):
    """A table laid out so that one decision reads one row of `rows` and one block of `slopes`."""

    matrix: NDArray[np.int8]  # [K + F, D]: region vectors, then feature vectors.
    rows: NDArray[np.float32]  # [K + 1, 2 + F + 3 M]: min score, slope group, feature means, scores, costs, margins.
    slopes: NDArray[np.float32]  # [G, F, 2 M + R or more]: quality slopes, cost slopes, curvature directions, zeros.
    curvatures: NDArray[np.float32]  # [G, R, M]


def pack_table(table: TableData) -> PackedTable:
    arrays = table.arrays
    price_factors = np.array([model.price_factor for model in table.header.models], np.float32)
    columns = (
        np.append(arrays.min_region_scores, 0),
        arrays.slope_groups,
        arrays.feature_means,
        arrays.quality_scores,
        arrays.costs * price_factors,
        arrays.quality_margins,
    )
    slopes = np.concatenate([arrays.quality_slopes, arrays.cost_slopes, arrays.curvature_directions], axis=2)
    return PackedTable(
        np.concatenate([arrays.region_vectors, arrays.feature_vectors]),
        np.column_stack(columns).astype(np.float32, order="C"),
        np.ascontiguousarray(np.pad(slopes, ((0, 0), (0, 0), (0, -slopes.shape[2] % _SLOPE_ALIGNMENT)))),
        arrays.quality_curvatures.copy(),
    )


@njit(cache=True, error_model="numpy")
def quantize_queries(embeddings: Array, queries: Array, decisions: Array) -> None:
    """Fill `queries` (uint8) and each decision's status. An invalid embedding becomes the zero vector."""
    bits = embeddings.view(np.uint32)
    largest = np.empty(1, np.uint32)
    largest_value = largest.view(np.float32)
    for row in range(len(embeddings)):
        # Magnitudes order like their bit patterns, NaN above all, and an integer maximum vectorizes.
        largest_bits = np.uint32(0)
        for column in range(bits.shape[1]):
            largest_bits = max(largest_bits, np.uint32(bits[row, column] & np.uint32(0x7FFFFFFF)))
        largest[0] = largest_bits
        if largest_bits == 0 or largest_bits >= 0x7F800000:
            decisions[row].status = STATUS_ZERO_VECTOR if largest_bits == 0 else STATUS_NOT_FINITE
            queries[row] = QUERY_ZERO_POINT
            continue
        decisions[row].status = STATUS_OK
        scale = 127.0 / np.float64(largest_value[0])
        for column in range(bits.shape[1]):
            queries[row, column] = np.int32(np.rint(np.float64(embeddings[row, column]) * scale)) + QUERY_ZERO_POINT


@njit(cache=True, error_model="numpy")
def multiply_queries(queries: Array, matrix: Array) -> Array:
    """Return the exact products [n, K + F]. The casts keep Numba from widening the loop to int64."""
    products = np.empty((len(queries), len(matrix)), np.int32)
    query = np.empty(queries.shape[1], np.int16)
    for row in range(len(queries)):
        for column in range(len(query)):
            query[column] = np.int16(queries[row, column]) - QUERY_ZERO_POINT
        for index in range(len(matrix)):
            total = np.int32(0)
            for column in range(len(query)):
                total = np.int32(total + np.int32(np.int32(query[column]) * np.int32(matrix[index, column])))
            products[row, index] = total
    return products


@njit(cache=True, error_model="numpy", inline="always")
def _find_region(products: Array, row: int, region_count: int) -> tuple[int, Any]:
    """Return the first index of the largest product, and the product. Unlike an argmax, two reductions vectorize."""
    best_score = products[row, 0]
    for index in range(region_count):
        best_score = max(best_score, products[row, index])
    region = np.int32(region_count)
    for index in range(region_count):
        region = min(region, np.int32(index) if products[row, index] == best_score else np.int32(region_count))
    return int(region), best_score


@njit(cache=True, error_model="numpy", inline="always")
def _apply_cost_link(score: Any) -> Any:
    reduced = min(np.abs(score), np.float32(MAX_LINK_SCORE)) * np.float32(0.0625)
    magnitude = reduced + np.sqrt(np.float32(1) + reduced * reduced)
    for _ in range(4):
        magnitude = magnitude * magnitude
    return np.float32(1) / magnitude if score < 0 else magnitude


@njit(cache=True, error_model="numpy")
def _compute_scores(
    queries: Array, products: Array, rows: Array, slopes: Array, curvatures: Array, decisions: Array, estimates: Array
) -> None:
    """Set each decision's region and flags. Fill `estimates` [4, M, n]: quality score, cost score, cost and margin."""
    region_count, feature_count, model_count = len(rows) - 1, slopes.shape[1], estimates.shape[1]
    score_start = 2 + feature_count
    scores, offsets = np.zeros(slopes.shape[2], np.float32), np.empty(feature_count, np.float32)
    for row in range(len(queries)):
        decision = decisions[row]
        decision.flags = decision.region = 0
        if decision.status != STATUS_OK:
            estimates[:, :, row] = 0
            continue
        squared_norm = np.int32(0)
        for column in range(queries.shape[1]):
            value = np.int32(np.int32(queries[row, column]) - QUERY_ZERO_POINT)
            squared_norm = np.int32(squared_norm + np.int32(value * value))
        inverse_norm = 1.0 / np.sqrt(np.float64(squared_norm))
        region, best_score = _find_region(products, row, region_count)
        decision.region = region
        if best_score * inverse_norm < rows[region, 0]:
            decision.flags = FLAG_UNFAMILIAR
            region = region_count
        values = rows[region]
        group_slopes = slopes[int(values[1])]
        for index in range(len(scores)):
            scores[index] = 0
        for model in range(model_count):
            scores[model] = values[score_start + model]
        for feature in range(feature_count):
            offsets[feature] = np.float32(products[row, region_count + feature] * inverse_norm) - values[2 + feature]
        # Four features per pass, in the reference's order, keep the running sums in registers.
        for step in range(feature_count // 4):
            first = 4 * step
            offset_0, offset_1, offset_2, offset_3 = (
                offsets[first],
                offsets[first + 1],
                offsets[first + 2],
                offsets[first + 3],
            )
            for index in range(len(scores)):
                total = (
                    scores[index] + offset_0 * group_slopes[first, index] + offset_1 * group_slopes[first + 1, index]
                )
                scores[index] = (
                    total + offset_2 * group_slopes[first + 2, index] + offset_3 * group_slopes[first + 3, index]
                )
        for feature in range(feature_count // 4 * 4, feature_count):
            offset = offsets[feature]
            for index in range(len(scores)):
                scores[index] += offset * group_slopes[feature, index]
        for term in range(curvatures.shape[1]):
            position = min(np.abs(scores[2 * model_count + term]), np.float32(MAX_CURVATURE_POSITION))
            factor = position * position - np.float32(1)
            for model in range(model_count):
                scores[model] += factor * curvatures[int(values[1]), term, model]
        for model in range(model_count):
            estimates[0, model, row] = scores[model]
            estimates[1, model, row] = scores[model_count + model]
            estimates[2, model, row] = values[score_start + model_count + model]
            estimates[3, model, row] = values[score_start + 2 * model_count + model]


@njit(cache=True, error_model="numpy")
def _rank_models(qualities: Array, costs: Array, margins: Array, parameters: Array, decisions: Array) -> None:
    """Complete `decisions` from [M, n] estimates. The inner loops run across queries, so they vectorize."""
    model_count, row_count = qualities.shape
    limits, words = np.empty((4, row_count), np.float64), np.zeros((5, row_count), np.int64)
    cost_weights, min_qualities, max_costs, best_values = limits[0], limits[1], limits[2], limits[3]
    masks, has_evidence, best_models, explored_models, rankings = words[0], words[1], words[2], words[3], words[4]
    utilities = np.empty((model_count, row_count), np.float64)
    for row in range(row_count):
        entry = parameters[min(row, len(parameters) - 1)]
        cost_weights[row], min_qualities[row], max_costs[row] = entry.cost_weight, entry.min_quality, entry.max_cost
        masks[row], explored_models[row] = entry.allowed_mask, NO_MODEL
    for model in range(model_count):
        for row in range(row_count):
            quality, cost = np.float64(qualities[model, row]), np.float64(costs[model, row])
            is_known = margins[model, row] < NO_EVIDENCE_MARGIN
            is_eligible = (
                ((masks[row] >> model) & 1 != 0)
                & ((min_qualities[row] <= 0) | (is_known & (quality >= min_qualities[row])))
                & (cost <= max_costs[row])
            )
            utility = quality - cost_weights[row] * cost
            utilities[model, row] = utility if is_eligible else -np.inf
            has_evidence[row] |= is_eligible & is_known
    for row in range(row_count):
        if parameters[min(row, len(parameters) - 1)].explore:
            best_upper_bound = -np.inf
            for model in range(model_count):
                upper_bound = utilities[model, row] + margins[model, row]
                if upper_bound > best_upper_bound:
                    explored_models[row], best_upper_bound = model, upper_bound
    for model in range(model_count):
        for row in range(row_count):
            lower_bound = utilities[model, row] - margins[model, row]
            is_excluded = (has_evidence[row] != 0) & (margins[model, row] >= NO_EVIDENCE_MARGIN)
            utilities[model, row] = -np.inf if is_excluded else lower_bound
    for rank in range(RANKING_LENGTH):
        for row in range(row_count):
            best_models[row], best_values[row] = NO_MODEL, -np.inf
        for model in range(model_count):
            for row in range(row_count):
                utility, best_value, best_model = utilities[model, row], best_values[row], best_models[row]
                best_models[row] = model if utility > best_value else best_model
                best_values[row] = utility if utility > best_value else best_value
        for row in range(row_count):
            best_model = best_models[row]
            if rank == 0 and explored_models[row] != NO_MODEL and explored_models[row] != best_model:
                best_model = explored_models[row]
                decisions[row].flags |= FLAG_EXPLORED if decisions[row].status == STATUS_OK else 0
            if best_model != NO_MODEL:
                utilities[best_model, row] = -np.inf
            rankings[row] |= best_model << (8 * rank)
    for row in range(row_count):
        decision, chosen_model = decisions[row], rankings[row] & 255
        decision.ranking = rankings[row] if decision.status == STATUS_OK else 0
        decision.quality = decision.cost = 0
        if decision.status == STATUS_OK and chosen_model == NO_MODEL:
            decision.status = STATUS_NO_ELIGIBLE_MODEL
        elif decision.status == STATUS_OK:
            decision.quality, decision.cost = qualities[chosen_model, row], costs[chosen_model, row]


@njit(cache=True, error_model="numpy")
def choose_models(
    queries: Array, products: Array, parameters: Array, rows: Array, slopes: Array, curvatures: Array, decisions: Array
) -> None:
    """Complete each decision whose status is STATUS_OK. A single row of `parameters` applies to all queries."""
    model_count = (rows.shape[1] - 2 - slopes.shape[1]) // 3
    estimates = np.empty((4, model_count, len(queries)), np.float32)
    _compute_scores(queries, products, rows, slopes, curvatures, decisions, estimates)
    values, one = estimates.reshape(4, model_count * len(queries)), np.float32(1)
    for index in range(values.shape[1]):
        values[0, index] = one / (one + _apply_cost_link(-values[0, index]))
    for index in range(values.shape[1]):
        values[2, index] *= _apply_cost_link(values[1, index])
    _rank_models(estimates[0], estimates[2], estimates[3], parameters, decisions)


@njit(cache=True, error_model="numpy")
def decide_queries(
    embeddings: Array,
    parameters: Array,
    matrix: Array,
    rows: Array,
    slopes: Array,
    curvatures: Array,
    queries: Array,
    decisions: Array,
) -> None:
    """Run all three steps in one call, which is fastest for very small batches."""
    quantize_queries(embeddings, queries, decisions)
    choose_models(queries, multiply_queries(queries, matrix), parameters, rows, slopes, curvatures, decisions)


@njit(cache=True, error_model="numpy")
def decide_query(
    embedding: Array,
    cost_weight: float,
    min_quality: float,
    max_cost: float,
    allowed_mask: int,
    explore: bool,
    matrix: Array,
    rows: Array,
    slopes: Array,
    curvatures: Array,
) -> tuple[int, int, int, int, float, float]:
    """Return the fields of DECISION_DTYPE for one embedding, without arrays allocated by the interpreter."""
    parameters, decisions = np.empty(1, PARAMETER_DTYPE), np.empty(1, DECISION_DTYPE)
    entry, decision = parameters[0], decisions[0]
    entry.cost_weight, entry.min_quality, entry.max_cost = cost_weight, min_quality, max_cost
    entry.allowed_mask, entry.explore = allowed_mask, explore
    queries = np.empty((1, len(embedding)), np.uint8)
    decide_queries(embedding.reshape(1, -1), parameters, matrix, rows, slopes, curvatures, queries, decisions)
    return decision.status, decision.flags, decision.region, decision.ranking, decision.quality, decision.cost
