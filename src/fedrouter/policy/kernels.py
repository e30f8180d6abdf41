"""The decision function compiled with Numba. `fedrouter.policy.reference` is its specification.

`fastmath` stays off: reassociation and fused multiply-add would make results depend on the CPU.
"""

from typing import Any, NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.policy.reference import MAX_LINK_SCORE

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
    slopes: NDArray[np.float32]  # [G, F, 2 M or more]: quality slopes, cost slopes, then zeros.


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
    padding = np.zeros((*arrays.cost_slopes.shape[:2], -2 * len(price_factors) % _SLOPE_ALIGNMENT), np.float32)
    return PackedTable(
        np.concatenate([arrays.region_vectors, arrays.feature_vectors]),
        np.column_stack(columns).astype(np.float32, order="C"),
        np.ascontiguousarray(np.concatenate([arrays.quality_slopes, arrays.cost_slopes, padding], axis=2)),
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


@njit(cache=True, error_model="numpy", inline="always")
def _rank_models(estimates: Array, parameters: Any, utilities: Array, decision: Any) -> None:
    """Fill `decision` from `estimates` [3 M]: quality, cost and margin of each model."""
    model_count = len(utilities)
    has_evidence = False
    explored_model, best_upper_bound = NO_MODEL, -np.inf
    for model in range(model_count):
        quality, cost = np.float64(estimates[model]), np.float64(estimates[model_count + model])
        margin = np.float64(estimates[2 * model_count + model])
        is_known = margin < NO_EVIDENCE_MARGIN
        is_eligible = (
            (parameters.allowed_mask >> np.uint64(model)) & np.uint64(1) != 0
            and (parameters.min_quality <= 0 or (is_known and quality >= parameters.min_quality))
            and cost <= parameters.max_cost
        )
        utility = quality - parameters.cost_weight * cost
        utilities[model] = utility - margin if is_eligible else -np.inf
        has_evidence |= bool(is_eligible and is_known)
        if parameters.explore and is_eligible and utility + margin > best_upper_bound:
            explored_model, best_upper_bound = model, utility + margin
    if has_evidence:
        for model in range(model_count):
            if estimates[2 * model_count + model] >= NO_EVIDENCE_MARGIN:
                utilities[model] = -np.inf
    ranking = 0
    for rank in range(RANKING_LENGTH):
        best_model, best_utility = NO_MODEL, -np.inf
        for model in range(model_count):
            if utilities[model] > best_utility:
                best_model, best_utility = model, utilities[model]
        if rank == 0 and explored_model != NO_MODEL and explored_model != best_model:
            best_model = explored_model
            decision.flags |= FLAG_EXPLORED
        if best_model != NO_MODEL:
            utilities[best_model] = -np.inf
        ranking |= best_model << (8 * rank)
    decision.ranking = ranking
    chosen_model = ranking & 255
    if chosen_model == NO_MODEL:
        decision.status = STATUS_NO_ELIGIBLE_MODEL
    else:
        decision.quality, decision.cost = estimates[chosen_model], estimates[model_count + chosen_model]


@njit(cache=True, error_model="numpy")
def choose_models(
    queries: Array, products: Array, parameters: Array, rows: Array, slopes: Array, decisions: Array
) -> None:
    """Complete each decision whose status is STATUS_OK. A single row of `parameters` applies to all queries."""
    region_count, feature_count = len(rows) - 1, slopes.shape[1]
    score_start = 2 + feature_count
    model_count = (rows.shape[1] - score_start) // 3
    estimates, utilities = np.empty(3 * model_count, np.float32), np.empty(model_count, np.float64)
    one, scores = np.float32(1), np.zeros(slopes.shape[2], np.float32)
    for row in range(len(queries)):
        decision = decisions[row]
        decision.flags = decision.region = decision.ranking = 0
        decision.quality = decision.cost = 0
        if decision.status != STATUS_OK:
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
        group = int(values[1])
        for model in range(model_count):
            scores[model] = values[score_start + model]
        scores[model_count:] = 0
        for feature in range(feature_count):
            offset = np.float32(products[row, region_count + feature] * inverse_norm) - values[2 + feature]
            for index in range(len(scores)):
                scores[index] += offset * slopes[group, feature, index]
        # The quality link is 1 / (1 + cost link of -score), so one vectorized loop serves both.
        for model in range(model_count):
            scores[model] = -scores[model]
        for index in range(len(scores)):
            scores[index] = _apply_cost_link(scores[index])
        for model in range(model_count):
            estimates[model] = one / (one + scores[model])
            estimates[model_count + model] = values[score_start + model_count + model] * scores[model_count + model]
            estimates[2 * model_count + model] = values[score_start + 2 * model_count + model]
        _rank_models(estimates, parameters[min(row, len(parameters) - 1)], utilities, decision)


@njit(cache=True, error_model="numpy")
def decide_queries(
    embeddings: Array, parameters: Array, matrix: Array, rows: Array, slopes: Array, queries: Array, decisions: Array
) -> None:
    """Run all three steps in one call, which is fastest for very small batches."""
    quantize_queries(embeddings, queries, decisions)
    choose_models(queries, multiply_queries(queries, matrix), parameters, rows, slopes, decisions)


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
) -> tuple[int, int, int, int, float, float]:
    """Return the fields of DECISION_DTYPE for one embedding, without arrays allocated by the interpreter."""
    parameters, decisions = np.empty(1, PARAMETER_DTYPE), np.empty(1, DECISION_DTYPE)
    entry, decision = parameters[0], decisions[0]
    entry.cost_weight, entry.min_quality, entry.max_cost = cost_weight, min_quality, max_cost
    entry.allowed_mask, entry.explore = allowed_mask, explore
    queries = np.empty((1, len(embedding)), np.uint8)
    decide_queries(embedding.reshape(1, -1), parameters, matrix, rows, slopes, queries, decisions)
    return decision.status, decision.flags, decision.region, decision.ranking, decision.quality, decision.cost
